//! The first phase of a block: decode its requests and find the earlier records of their ids.

use std::convert::Infallible;
use std::ops::Range;

use heronfield_protocol::operation::decode_operations;
use heronfield_protocol::prefetch::PREFETCH_BURST_SIZE;
use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{BankId, Operation, OperationId, ResultCode, Timestamp};

use super::budget::ReadBudgets;
use super::{ExecutionError, Executor, HistoryReader, RequestContent};
use crate::tag_table::{KeyHash, ProbeEnd};
use crate::{HistoryIndex, Tables};

pub(super) struct BlockPlan<'a> {
    pub requests: Vec<RequestPlan<'a>>,
    /// The operations of the accepted requests, in order.
    pub operations: Vec<Operation<'a>>,
    /// One per operation.
    pub steps: Vec<Step>,
    /// The records that `steps` refer to.
    pub found_records: Vec<u8>,
    pub budgets: ReadBudgets,
}

pub(super) struct RequestPlan<'a> {
    pub content: RequestContent<'a>,
    /// The index of the bank's row, or the result of every operation.
    pub admission: Result<u32, ResultCode>,
    /// The request's part of [`BlockPlan::operations`]; empty if it is refused.
    pub operation_indexes: Range<usize>,
}

/// What the history before the block says about the id of one operation.
#[derive(Clone, Copy)]
pub(super) enum Step {
    /// The operation has no id.
    NoId,
    /// No retained record has the id.
    Absent(KeyHash, ProbeEnd),
    /// The record with the id, at `offset` in [`BlockPlan::found_records`].
    Found { record_index: u64, offset: usize },
    /// The bank's read budget is exhausted.
    Throttled,
}

/// A record that may have the id of an operation.
struct Candidate {
    operation_index: usize,
    record_index: u64,
}

impl<'a> BlockPlan<'a> {
    pub fn build_plan<R: HistoryReader>(
        executor: &mut Executor,
        timestamp: Timestamp,
        requests: &[RequestContent<'a>],
        reader: &R,
    ) -> Result<Self, ExecutionError<R::Error>> {
        let mut plan = Self::decode_requests(executor, timestamp, requests);
        let candidates = plan.probe_index(&mut executor.index, &executor.tables);
        let old_indexes = plan.select_old_reads(&executor.tables, &candidates);
        if !old_indexes.is_empty() {
            reader.prefetch_records(&old_indexes);
        }
        plan.confirm_candidates(&executor.tables, &candidates, reader)?;
        Ok(plan)
    }

    fn decode_requests(
        executor: &Executor,
        timestamp: Timestamp,
        requests: &[RequestContent<'a>],
    ) -> Self {
        let count_operations =
            |request: &RequestContent<'_>| usize::from(request.header.operation_count);
        let operation_count = requests.iter().map(count_operations).sum();
        let mut plan = Self {
            requests: Vec::with_capacity(requests.len()),
            operations: Vec::with_capacity(operation_count),
            steps: Vec::with_capacity(operation_count),
            found_records: Vec::new(),
            budgets: ReadBudgets::new(executor.parameters, &executor.tables, timestamp),
        };
        for request @ &RequestContent {
            header, payload, ..
        } in requests
        {
            let start = plan.operations.len();
            let admission = (executor.tables)
                .authorize_key(header.bank_id, header.public_key, timestamp)
                .ok_or(ResultCode::Unauthorized)
                .and_then(|bank_index| {
                    decode_operations(payload, count_operations(request), &mut plan.operations)
                        .map_or(Err(ResultCode::Malformed), |()| Ok(bank_index))
                });
            let operation_indexes = start..plan.operations.len();
            plan.requests.push(RequestPlan {
                content: *request,
                admission,
                operation_indexes,
            });
        }
        plan
    }

    /// Fills in `steps`, and returns the candidates of all operations by ascending operation index.
    fn probe_index(&mut self, index: &mut HistoryIndex, tables: &Tables) -> Vec<Candidate> {
        for request in &self.requests {
            let bank_id = request.content.header.bank_id;
            let operations = self.operations[request.operation_indexes.clone()].iter();
            self.steps.extend(operations.map(|operation| {
                get_id(operation).map_or(Step::NoId, |id| {
                    Step::Absent(index.hash_id(bank_id, id), ProbeEnd::default())
                })
            }));
        }
        let retained_indexes = tables.get_first_retained_index()..tables.get_record_count();
        let mut candidates = Vec::new();
        for (burst_index, steps) in self.steps.chunks_mut(PREFETCH_BURST_SIZE).enumerate() {
            for step in &*steps {
                if let Step::Absent(hash, _) = *step {
                    index.prefetch_id(hash);
                }
            }
            for (step, operation_index) in steps.iter_mut().zip(burst_index * PREFETCH_BURST_SIZE..)
            {
                if let Step::Absent(hash, end) = step {
                    let add_candidate = |record_index| {
                        candidates.push(Candidate {
                            operation_index,
                            record_index,
                        });
                        None::<Infallible>
                    };
                    Err(*end) =
                        index.find_candidate(*hash, retained_indexes.clone(), add_candidate);
                }
            }
        }
        candidates
    }

    /// Returns the candidates that are not recent and that the budgets allow, if all are hits.
    fn select_old_reads(&self, tables: &Tables, candidates: &[Candidate]) -> Vec<u64> {
        let mut budgets = self.budgets.clone();
        let mut record_indexes = Vec::new();
        for &Candidate {
            operation_index,
            record_index,
        } in candidates
            .iter()
            .filter(|candidate| !self.budgets.is_recent(candidate.record_index))
        {
            let request_index = (self.requests)
                .partition_point(|request| request.operation_indexes.end <= operation_index);
            let request = &self.requests[request_index];
            if let Ok(bank_index) = request.admission
                && budgets.admit_operation(
                    request.content.header,
                    budgets.get_debt(tables, bank_index),
                    &self.operations[operation_index],
                )
            {
                budgets.charge_read(bank_index, record_index);
                record_indexes.push(record_index);
            }
        }
        record_indexes
    }

    /// Reads the candidates in operation order, charging each hit to its bank's budget.
    fn confirm_candidates<R: HistoryReader>(
        &mut self,
        tables: &Tables,
        candidates: &[Candidate],
        reader: &R,
    ) -> Result<(), ExecutionError<R::Error>> {
        let mut candidates = candidates.iter().peekable();
        for request in &self.requests {
            let Ok(bank_index) = request.admission else {
                continue;
            };
            let mut debt_us = self.budgets.get_debt(tables, bank_index);
            let Range { start, end } = request.operation_indexes;
            // Nothing is charged without a candidate or a query, and a query is alone in its request.
            if end - start > 1
                && candidates
                    .peek()
                    .is_none_or(|next| next.operation_index >= end)
                && self
                    .budgets
                    .is_unrestricted(request.content.header, debt_us)
            {
                continue;
            }
            for index in start..end {
                let (operation, step) = (&self.operations[index], &mut self.steps[index]);
                if !self
                    .budgets
                    .admit_operation(request.content.header, debt_us, operation)
                {
                    *step = Step::Throttled;
                } else if matches!(operation, Operation::Query(_)) {
                    self.budgets.charge_query(bank_index);
                }
                while let Some(candidate) = candidates.next_if(|next| next.operation_index == index)
                {
                    let (record_index, offset) = (candidate.record_index, self.found_records.len());
                    if matches!(step, Step::Absent(..))
                        && read_id(reader, record_index, &mut self.found_records)?
                            == get_id(operation).map(|id| (request.content.header.bank_id, id))
                    {
                        *step = Step::Found {
                            record_index,
                            offset,
                        };
                        self.budgets.charge_read(bank_index, record_index);
                        debt_us = self.budgets.get_debt(tables, bank_index);
                    }
                }
            }
        }
        Ok(())
    }
}

/// Appends a record to `buffer` and returns its bank and id, if it is a write.
fn read_id<R: HistoryReader>(
    reader: &R,
    record_index: u64,
    buffer: &mut Vec<u8>,
) -> Result<Option<(BankId, OperationId)>, ExecutionError<R::Error>> {
    let offset = buffer.len();
    (reader.read_record(record_index, buffer)).map_err(|error| ExecutionError::Read {
        record_index,
        error,
    })?;
    let header =
        RecordHeader::decode_prefix(&buffer[offset..]).map_err(|error| ExecutionError::Format {
            record_index,
            error,
        })?;
    Ok(header.write.map(|(bank_id, id, _)| (bank_id, id)))
}

#[inline]
fn get_id(operation: &Operation<'_>) -> Option<OperationId> {
    match operation {
        Operation::Write(write) => Some(write.id),
        Operation::GetTransfer { id, .. } | Operation::RequireWrite { id, .. } => Some(*id),
        _ => None,
    }
}
