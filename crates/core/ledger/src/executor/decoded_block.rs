//! Decodes the requests of a block, and probes the id index and the account look-up for them.

use std::cmp::Reverse;
use std::convert::Infallible;
use std::ops::Range;

use heronfield_prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::operation::decode_versioned_operations;
use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{
    AccountId, BankId, BlockContext, Command, Operation, OperationId, Permissions, ResultCode,
    Roles, Write,
};

use super::RequestContent;
use super::links::get_link;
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
    /// By ascending operation index, then by kind, and then newest first.
    pub candidates: Vec<Candidate>,
}

pub(super) struct RequestPlan<'a> {
    pub content: RequestContent<'a>,
    /// The index of the bank's row, or the result of every operation.
    pub admission: Result<u32, ResultCode>,
    /// Those of its key, if it is admitted.
    pub permissions: Permissions,
    /// The request's part of [`DecodedBlock::operations`]; empty if it is refused.
    pub operation_indexes: Range<usize>,
    /// Whether one of them satisfies [`may_cost_query`].
    pub may_cost_queries: bool,
    /// Whether one of them has a [link](get_link).
    pub has_link: bool,
}

/// What the history before the block says about the id of one operation.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// The operation has no id.
    NoId,
    /// No retained record has the id.
    Absent(KeyHash, ProbeEnd),
    /// No retained record has the id, but the id index has it.
    Expired(KeyHash),
    /// The newest record with the id, at `offset` in the plan's `found_records`.
    Found { record_index: u64, offset: usize },
    /// The bank's read budget is exhausted.
    Throttled,
    /// The key lacks the role for the operation, which therefore reads no history and costs no budget.
    Forbidden,
}

/// A record that may have the id of an operation, or may end the hold or offer that it names.
pub(super) struct Candidate {
    pub operation_index: usize,
    pub kind: CandidateKind,
    /// Unknown, and 0, for an entry of the id index.
    pub record_index: u64,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum CandidateKind {
    /// A retained write or repeat.
    Write,
    /// An entry of the id index.
    Expired,
    /// An end record.
    End,
    /// A retained link record.
    Link,
    /// A link in the id index.
    ExpiredLink,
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
        block
    }

    pub fn sort_candidates(&mut self) {
        self.candidates.sort_unstable_by_key(|candidate| {
            (
                candidate.operation_index,
                candidate.kind,
                Reverse(candidate.record_index),
            )
        });
    }

    fn add_request(
        &mut self,
        tables: &Tables,
        index: &HistoryIndex,
        context: BlockContext,
        request: &RequestContent<'a>,
    ) {
        let (header, start) = (request.header, self.operations.len());
        let key = tables.authorize_key(header.bank_id, header.public_key, context.timestamp);
        let permissions = key.map_or(Permissions::UNRESTRICTED, |key| key.get_permissions());
        let admission = key.ok_or(ResultCode::Unauthorized).and_then(|key| {
            decode_versioned_operations(
                context.rules,
                request.payload,
                count_operations(request),
                &mut self.operations,
            )
            .map_or(Err(ResultCode::Malformed), |()| Ok(key.bank_index))
        });
        let (mut may_cost_queries, mut has_end_key, mut has_link) = (false, false, false);
        self.steps
            .extend(self.operations[start..].iter().map(|operation| {
                may_cost_queries |= may_cost_query(operation);
                has_link |= get_link(header.bank_id, operation).is_some();
                has_end_key |= get_end_key(header.bank_id, operation).is_some();
                get_id(header.bank_id, operation).map_or(Step::NoId, |(bank_id, id)| {
                    Step::Absent(index.hash_id(bank_id, id), ProbeEnd::default())
                })
            }));
        if let Some(delegate) = key.and_then(|key| tables.find_delegate(key.bank_index)) {
            let role = delegate.get_role();
            self.mark_forbidden_operations(start, |command| role.permits_command(command));
        } else if permissions.roles != Roles::ALL {
            self.mark_forbidden_operations(start, |command| {
                permissions.roles.permits_command(command)
            });
        }
        if has_end_key && context.rules.get_switches().reports_hold_ends {
            self.probe_ends(tables, index, header.bank_id, start);
        }
        self.requests.push(RequestPlan {
            content: *request,
            admission,
            permissions,
            operation_indexes: start..self.operations.len(),
            may_cost_queries,
            has_link,
        });
    }

    /// Marks the operations from `start` that the key may not send.
    fn mark_forbidden_operations(
        &mut self,
        start: usize,
        permits_command: impl Fn(&Command<'_>) -> bool,
    ) {
        for (operation, step) in self.operations[start..]
            .iter()
            .zip(&mut self.steps[start..])
        {
            let is_permitted = match operation {
                Operation::Write(write) => permits_command(&write.command),
                // It is charged like a write, so a key that only reads could throttle the bank's payments.
                Operation::RequireWrite { .. } => permits_command(&Command::Marker),
                _ => true,
            };
            if !is_permitted {
                *step = Step::Forbidden;
            }
        }
    }

    /// Collects the end candidates of the holds and offers that the operations from `start` name, unless they are open.
    fn probe_ends(&mut self, tables: &Tables, index: &HistoryIndex, bank_id: BankId, start: usize) {
        for (operation_index, operation) in self.operations.iter().enumerate().skip(start) {
            if let Some(key) = get_end_key(bank_id, operation)
                && !matches!(self.steps[operation_index], Step::Forbidden)
                && !tables.has_hold_row(key.bank_id, key.id, key.is_offer)
            {
                let retained_indexes = tables.get_first_retained_index()..tables.get_record_count();
                let record_indexes =
                    index.list_end_candidates(key.bank_id, key.id, retained_indexes);
                self.candidates
                    .extend(record_indexes.into_iter().map(|record_index| Candidate {
                        operation_index,
                        kind: CandidateKind::End,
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
                        kind: CandidateKind::Write,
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
        Operation::Write(write) => write.command.costs_query(),
        _ => matches!(operation, Operation::CheckOwner { .. }),
    }
}

/// Names the end record of a hold or an offer.
#[derive(Clone, Copy)]
pub(super) struct EndKey {
    bank_id: BankId,
    id: OperationId,
    is_offer: bool,
}

impl EndKey {
    pub fn matches_header(self, header: RecordHeader) -> bool {
        (header.ended_write, header.is_payment_end)
            == (Some((self.bank_id, self.id)), self.is_offer)
    }
}

/// Returns the hold or the offer that `operation` of `sender_id` reads or ends.
#[inline]
pub(super) fn get_end_key(sender_id: BankId, operation: &Operation<'_>) -> Option<EndKey> {
    let (bank_id, id, is_offer) = match operation {
        Operation::GetPayment(key)
        | Operation::GetPaymentState(key)
        | Operation::Write(Write {
            command: Command::AnswerPayment { key, .. },
            ..
        }) => (key.debit_bank_id, key.id, true),
        Operation::Write(Write {
            command: Command::CancelQueued(id) | Command::SetUrgent { id, .. },
            ..
        }) => (sender_id, *id, true),
        Operation::Write(write) => (sender_id, write.command.get_hold_id()?, false),
        Operation::GetHold(hold_id) => (sender_id, *hold_id, false),
        _ => return None,
    };
    Some(EndKey {
        bank_id,
        id,
        is_offer,
    })
}

/// Returns the id that `operation` of `sender_id` uses or looks up, after the bank that has it.
#[inline]
pub(super) fn get_id(
    sender_id: BankId,
    operation: &Operation<'_>,
) -> Option<(BankId, OperationId)> {
    match operation {
        Operation::Write(write) => Some((sender_id, write.id)),
        Operation::GetTransfer { id, .. } | Operation::RequireWrite { id, .. } => {
            Some((sender_id, *id))
        }
        Operation::GetPayment(key) => Some((key.debit_bank_id, key.id)),
        _ => None,
    }
}
