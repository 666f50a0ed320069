//! The first phase of a block: decode its requests and find the earlier records of their ids.

use std::ops::Range;

use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{BankId, Operation, OperationId, Timestamp};

use super::budget::ReadBudgets;
use super::plan_part::{Candidate, PlanPart, Step, count_operations, get_id};
use super::{ExecutionError, Executor, HistoryReader, RequestContent};
use crate::Tables;

/// Fewer operations than this are not worth waking a thread.
const MIN_PART_OPERATION_COUNT: usize = 1000;

pub(super) struct BlockPlan<'a> {
    /// In the order of their requests.
    pub parts: Vec<PlanPart<'a>>,
    /// The records that the steps refer to.
    pub found_records: Vec<u8>,
    pub budgets: ReadBudgets,
}

impl<'a> BlockPlan<'a> {
    pub fn build_plan<R: HistoryReader>(
        executor: &Executor,
        timestamp: Timestamp,
        requests: &[RequestContent<'a>],
        reader: &R,
    ) -> Result<Self, ExecutionError<R::Error>> {
        let tables = &executor.tables;
        let mut plan = Self {
            parts: Vec::new(),
            found_records: Vec::new(),
            budgets: ReadBudgets::new(executor.parameters, tables, timestamp),
        };
        let mut parts = build_parts(executor, timestamp, requests);
        let old_indexes = plan.select_old_reads(tables, &parts);
        if !old_indexes.is_empty() {
            reader.prefetch_records(&old_indexes);
        }
        for part in &mut parts {
            plan.confirm_candidates(tables, part, reader)?;
        }
        Ok(Self { parts, ..plan })
    }

    /// Returns the candidates that are not recent and that the budgets allow, if all are hits.
    fn select_old_reads(&self, tables: &Tables, parts: &[PlanPart<'_>]) -> Vec<u64> {
        let mut budgets = self.budgets.clone();
        let mut record_indexes = Vec::new();
        let candidates = (parts.iter())
            .flat_map(|part| {
                part.candidates
                    .iter()
                    .map(move |candidate| (part, candidate))
            })
            .filter(|(_, candidate)| !self.budgets.is_recent(candidate.record_index));
        for (
            part,
            &Candidate {
                operation_index,
                record_index,
            },
        ) in candidates
        {
            let request_index = (part.requests)
                .partition_point(|request| request.operation_indexes.end <= operation_index);
            let request = &part.requests[request_index];
            if let Ok(bank_index) = request.admission
                && budgets.admit_operation(
                    request.content.header,
                    budgets.get_debt(tables, bank_index),
                    &part.operations[operation_index],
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
        part: &mut PlanPart<'_>,
        reader: &R,
    ) -> Result<(), ExecutionError<R::Error>> {
        let mut candidates = part.candidates.iter().peekable();
        for request in &part.requests {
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
                let (operation, step) = (&part.operations[index], &mut part.steps[index]);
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

/// Builds one part, or for a large block one per thread.
fn build_parts<'a>(
    executor: &Executor,
    timestamp: Timestamp,
    mut requests: &[RequestContent<'a>],
) -> Vec<PlanPart<'a>> {
    let (tables, index) = (&executor.tables, &executor.index);
    let build_part = |requests| PlanPart::build_part(tables, index, timestamp, requests);
    let operation_count: usize = requests.iter().map(count_operations).sum();
    let max_part_count = operation_count / MIN_PART_OPERATION_COUNT;
    let Some(pool) = executor.helper_pool.as_ref().filter(|_| max_part_count > 1) else {
        return vec![build_part(requests)];
    };
    let part_count = max_part_count.min(pool.current_num_threads() + 1);
    let mut parts: Vec<_> = (0..part_count).map(|_| PlanPart::default()).collect();
    let (own_part, other_parts) = parts.split_last_mut().expect("there are several parts");
    pool.in_place_scope(|scope| {
        for part in other_parts {
            // A request belongs to the share that holds its middle.
            let mut taken_count = 0;
            let fits_in_share = |request: &&RequestContent<'_>| {
                taken_count += count_operations(request);
                taken_count - count_operations(request) / 2 < operation_count / part_count
            };
            let (first, rest) =
                requests.split_at(requests.iter().take_while(fits_in_share).count());
            requests = rest;
            scope.spawn(|_| *part = build_part(first));
        }
        *own_part = build_part(requests);
    });
    parts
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
