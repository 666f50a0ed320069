//! Decodes the requests of a block, and probes the id index and the account look-up for them.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::ops::Range;

use heronfield_prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::operation::decode_versioned_operations;
use heronfield_protocol::{
    AccountId, BankId, BlockContext, Command, Operation, OperationId, ResultCode,
};

use super::RequestContent;
use crate::tables::{RowHints, get_transfer_accounts};
use crate::tag_table::{KeyHash, ProbeEnd};
use crate::{HistoryIndex, Tables};

pub(super) struct DecodedBlock<'a> {
    pub requests: Vec<RequestPlan<'a>>,
    /// The operations of the accepted requests, in order.
    pub operations: Vec<Operation<'a>>,
    /// One per operation.
    pub steps: Vec<Step>,
    /// One per operation.
    pub hints: Vec<RowHints>,
    /// By ascending operation index, then end records last, and then newest first.
    pub candidates: Vec<Candidate>,
}

pub(super) struct RequestPlan<'a> {
    pub content: RequestContent<'a>,
    /// The index of the bank's row, or the result of every operation.
    pub admission: Result<u32, ResultCode>,
    /// The request's part of [`DecodedBlock::operations`]; empty if it is refused.
    pub operation_indexes: Range<usize>,
    /// Whether one of them satisfies [`may_cost_query`].
    pub may_cost_queries: bool,
}

/// What the history before the block says about the id of one operation.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// The operation has no id.
    NoId,
    /// No retained record has the id.
    Absent(KeyHash, ProbeEnd),
    /// The newest record with the id, at `offset` in the plan's `found_records`.
    Found { record_index: u64, offset: usize },
    /// The bank's read budget is exhausted.
    Throttled,
}

/// A record that may have the id of an operation, or may end the hold that it names.
pub(super) struct Candidate {
    pub operation_index: usize,
    pub is_end: bool,
    pub record_index: u64,
}

impl<'a> DecodedBlock<'a> {
    pub fn decode_requests(
        tables: &Tables,
        index: &HistoryIndex,
        context: BlockContext,
        requests: &[RequestContent<'a>],
    ) -> Self {
        let operation_count = requests.iter().map(count_operations).sum();
        let mut block = Self {
            requests: Vec::with_capacity(requests.len()),
            operations: Vec::with_capacity(operation_count),
            steps: Vec::with_capacity(operation_count),
            hints: Vec::with_capacity(operation_count),
            candidates: Vec::new(),
        };
        for request in requests {
            block.add_request(tables, index, context, request);
        }
        let retained_indexes = tables.get_first_retained_index()..tables.get_record_count();
        for start in (0..block.steps.len()).step_by(PREFETCH_BURST_SIZE) {
            let burst = start..block.steps.len().min(start + PREFETCH_BURST_SIZE);
            for step in &block.steps[burst.clone()] {
                if let Step::Absent(hash, _) = *step {
                    index.prefetch_id(hash);
                }
            }
            tables.append_row_hints(
                &block.operations[burst.clone()],
                get_accounts,
                &mut block.hints,
            );
            block.probe_index(index, burst, &retained_indexes);
        }
        block.candidates.sort_unstable_by_key(|candidate| {
            (
                candidate.operation_index,
                candidate.is_end,
                Reverse(candidate.record_index),
            )
        });
        block
    }

    fn add_request(
        &mut self,
        tables: &Tables,
        index: &HistoryIndex,
        context: BlockContext,
        request: &RequestContent<'a>,
    ) {
        let (header, start) = (request.header, self.operations.len());
        let admission = tables
            .authorize_key(header.bank_id, header.public_key, context.timestamp)
            .ok_or(ResultCode::Unauthorized)
            .and_then(|bank_index| {
                decode_versioned_operations(
                    context.rules,
                    request.payload,
                    count_operations(request),
                    &mut self.operations,
                )
                .map_or(Err(ResultCode::Malformed), |()| Ok(bank_index))
            });
        let (mut may_cost_queries, mut has_hold_id) = (false, false);
        self.steps
            .extend(self.operations[start..].iter().map(|operation| {
                may_cost_queries |= may_cost_query(operation);
                has_hold_id |= get_hold_id(operation).is_some();
                get_id(operation).map_or(Step::NoId, |id| {
                    Step::Absent(index.hash_id(header.bank_id, id), ProbeEnd::default())
                })
            }));
        if has_hold_id && context.rules.get_switches().reports_hold_ends {
            self.probe_ends(tables, index, header.bank_id, start);
        }
        self.requests.push(RequestPlan {
            content: *request,
            admission,
            operation_indexes: start..self.operations.len(),
            may_cost_queries,
        });
    }

    /// Collects the end candidates of the holds that the operations from `start` name, unless they are open.
    fn probe_ends(&mut self, tables: &Tables, index: &HistoryIndex, bank_id: BankId, start: usize) {
        for (operation_index, operation) in self.operations.iter().enumerate().skip(start) {
            if let Some(hold_id) = get_hold_id(operation)
                && tables.find_hold(bank_id, hold_id).is_none()
            {
                let retained_indexes = tables.get_first_retained_index()..tables.get_record_count();
                let record_indexes = index.list_end_candidates(bank_id, hold_id, retained_indexes);
                self.candidates
                    .extend(record_indexes.into_iter().map(|record_index| Candidate {
                        operation_index,
                        is_end: true,
                        record_index,
                    }));
            }
        }
    }

    /// Collects the candidates of the operations at `operation_indexes`, and notes where each probe ends.
    fn probe_index(
        &mut self,
        index: &HistoryIndex,
        operation_indexes: Range<usize>,
        retained_indexes: &Range<u64>,
    ) {
        for operation_index in operation_indexes {
            if let Step::Absent(hash, end) = &mut self.steps[operation_index] {
                let add_candidate = |record_index| {
                    self.candidates.push(Candidate {
                        operation_index,
                        is_end: false,
                        record_index,
                    });
                    None::<Infallible>
                };
                Err(*end) = index.find_candidate(*hash, retained_indexes.clone(), add_candidate);
            }
        }
    }
}

fn count_operations(request: &RequestContent<'_>) -> usize {
    request.header.operation_count.into()
}

#[inline]
fn get_accounts(operation: &Operation<'_>) -> Option<[AccountId; 2]> {
    match operation {
        Operation::Write(write) => get_transfer_accounts(&write.command),
        Operation::GetAccount(account_id) => Some([*account_id; 2]),
        _ => None,
    }
}

/// Returns whether `operation`, which is no query, can be charged to the read budget like one.
#[inline]
fn may_cost_query(operation: &Operation<'_>) -> bool {
    match operation {
        Operation::Write(write) => matches!(write.command, Command::AddKey(_)),
        _ => matches!(operation, Operation::CheckOwner { .. }),
    }
}

/// Returns the sender's hold that `operation` reads, posts or voids.
#[inline]
pub(super) fn get_hold_id(operation: &Operation<'_>) -> Option<OperationId> {
    match operation {
        Operation::Write(write) => write.command.get_hold_id(),
        Operation::GetHold(hold_id) => Some(*hold_id),
        _ => None,
    }
}

#[inline]
pub(super) fn get_id(operation: &Operation<'_>) -> Option<OperationId> {
    match operation {
        Operation::Write(write) => Some(write.id),
        Operation::GetTransfer { id, .. } | Operation::RequireWrite { id, .. } => Some(*id),
        _ => None,
    }
}
