//! The first phase of a block: decode its requests and find the earlier records of their ids.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{BankId, BlockContext, Operation, OperationId};

use super::budget::{Bucket, ReadBudgets, Requester};
use super::decoded_block::{Candidate, CandidateKind, DecodedBlock, Step, get_end_key, get_id};
use super::expired_ids::{add_expired_candidates, may_have_expired};
use super::id_import::PendingImport;
use super::links::{add_link_candidates, get_link_key, needs_link};
use super::repeats::needs_record;
use super::{ExecutionError, Executor, HistoryReader, RequestContent};
use crate::Tables;
use crate::history_index::SegmentSummaries;

pub(super) struct BlockPlan<'a> {
    pub context: BlockContext,
    pub block: DecodedBlock<'a>,
    /// The records that the steps refer to.
    pub found_records: Vec<u8>,
    /// By operation index: the index and the offset in `found_records` of the end record of its hold or offer.
    pub found_ends: BTreeMap<usize, (u64, usize)>,
    /// By operation index: the record that the id index names for an id without a retained outcome.
    pub expired_records: BTreeMap<usize, u64>,
    /// By operation index: the link record of the payment that it names.
    pub found_links: BTreeMap<usize, u64>,
    /// The index of the oldest record whose id is retained or in the id index.
    pub first_id_index: u64,
    pub pending_import: Option<PendingImport>,
    pub budgets: ReadBudgets,
    pub throttled_bank_ids: BTreeSet<BankId>,
    /// An estimate until the candidates are confirmed.
    pub old_read_prices_us: BTreeMap<BankId, u64>,
}

impl<'a> BlockPlan<'a> {
    pub fn build_plan<R: HistoryReader>(
        executor: &Executor,
        context: BlockContext,
        requests: &[RequestContent<'a>],
        reader: &R,
    ) -> Result<Self, ExecutionError<R::Error>> {
        let mut plan = Self::announce_reads(executor, context, requests, reader);
        let summaries = executor.index.get_finished_summaries();
        plan.confirm_candidates(&executor.tables, summaries, reader)?;
        Ok(plan)
    }

    /// Returns the plan with unconfirmed candidates, whose reads it has announced to `reader`.
    pub fn announce_reads(
        executor: &Executor,
        context: BlockContext,
        requests: &[RequestContent<'a>],
        reader: &impl HistoryReader,
    ) -> Self {
        let tables = &executor.tables;
        let mut plan = Self {
            context,
            block: DecodedBlock::decode_requests(tables, &executor.index, context, requests),
            found_records: Vec::new(),
            found_ends: BTreeMap::new(),
            expired_records: BTreeMap::new(),
            found_links: BTreeMap::new(),
            first_id_index: reader
                .get_first_id_index()
                .unwrap_or(tables.get_first_retained_index()),
            pending_import: PendingImport::find_import(executor, context, reader),
            budgets: ReadBudgets::new(executor.parameters, tables, context),
            throttled_bank_ids: BTreeSet::new(),
            old_read_prices_us: BTreeMap::new(),
        };
        if reader.get_first_id_index().is_some() {
            add_expired_candidates(&mut plan.block, reader);
        }
        if context.rules.get_switches().links_payments {
            add_link_candidates(&mut plan.block, executor, reader);
        }
        plan.block.sort_candidates();
        let summaries = executor.index.get_finished_summaries();
        if !plan.block.candidates.is_empty() {
            plan.budgets.limit_recent_bytes(summaries);
            let (record_indexes, ids) = plan.select_reads(tables, summaries);
            reader.prefetch_records(&record_indexes, plan.budgets.first_recent_index);
            reader.prefetch_expired_ids(&ids);
        }
        plan
    }

    /// Returns the records and the ids of the banks' candidates that the budgets allow, if all are hits, and estimates
    /// their prices.
    fn select_reads(
        &mut self,
        tables: &Tables,
        summaries: &SegmentSummaries,
    ) -> (Vec<u64>, Vec<(BankId, OperationId)>) {
        let mut budgets = self.budgets.clone();
        let (mut record_indexes, mut ids) = (Vec::new(), Vec::new());
        for &Candidate {
            operation_index,
            kind,
            record_index,
        } in &self.block.candidates
        {
            let request_index = self
                .block
                .requests
                .partition_point(|request| request.operation_indexes.end <= operation_index);
            let request = &self.block.requests[request_index];
            if let Ok(bank_index) = request.admission
                && request.content.header.bank_id != BankId::OPERATORS
                && let requester = budgets.start_request(summaries, &request.content)
                && budgets.admit_operation(
                    requester,
                    budgets.get_debt(tables, bank_index),
                    &self.block.operations[operation_index],
                )
            {
                let operation = &self.block.operations[operation_index];
                let bucket = budgets.select_bucket(operation);
                let initial_cost_us = budgets.shared_cost_us;
                if kind == CandidateKind::Expired {
                    budgets.charge_expired_id(bank_index, bucket);
                    ids.extend(get_id(request.content.header.bank_id, operation));
                } else if kind == CandidateKind::ExpiredLink {
                    budgets.charge_expired_id(bank_index, bucket);
                    ids.extend(get_link_key(request.content.header.bank_id, operation));
                } else {
                    budgets.charge_read(summaries, bank_index, bucket, record_index);
                    record_indexes.push(record_index);
                }
                let price_us = budgets.shared_cost_us - initial_cost_us;
                add_price(
                    &mut self.old_read_prices_us,
                    requester,
                    request.content.header.bank_id,
                    price_us,
                );
            }
        }
        (record_indexes, ids)
    }

    /// Reads the candidates in operation order, charging each hit to its bank's budget.
    fn confirm_candidates<R: HistoryReader>(
        &mut self,
        tables: &Tables,
        summaries: &SegmentSummaries,
        reader: &R,
    ) -> Result<(), ExecutionError<R::Error>> {
        self.old_read_prices_us.clear();
        let mut candidates = self.block.candidates.iter().peekable();
        for request in &self.block.requests {
            let Ok(bank_index) = request.admission else {
                continue;
            };
            let requester = self.budgets.start_request(summaries, &request.content);
            let mut debt = self.budgets.get_debt(tables, bank_index);
            let initial_debt_us = debt.total_us;
            let initial_shared_cost_us = self.budgets.shared_cost_us;
            let Range { start, end } = request.operation_indexes;
            // Nothing is charged without a candidate, `may_cost_queries` or a query, which is alone in its request.
            if end - start > 1
                && !request.may_cost_queries
                && candidates
                    .peek()
                    .is_none_or(|next| next.operation_index >= end)
                && self.budgets.is_unrestricted(requester, debt.total_us)
            {
                continue;
            }
            for index in start..end {
                let (operation, step) =
                    (&self.block.operations[index], &mut self.block.steps[index]);
                if matches!(step, Step::Forbidden) {
                    continue;
                }
                let bucket = self.budgets.select_bucket(operation);
                if !self.budgets.admit_operation(requester, debt, operation) {
                    *step = Step::Throttled;
                    if bucket == Bucket::Lookups && requester.is_original_of_bank() {
                        self.throttled_bank_ids
                            .insert(request.content.header.bank_id);
                    }
                } else if self.budgets.costs_query(tables, operation) {
                    self.budgets.charge_query(bank_index, bucket, operation);
                    debt = self.budgets.get_debt(tables, bank_index);
                }
                while let Some(candidate) = candidates.next_if(|next| next.operation_index == index)
                {
                    let (record_index, offset) = (candidate.record_index, self.found_records.len());
                    if candidate.kind == CandidateKind::Expired {
                        if may_have_expired(*step, &self.found_records)
                            && let Some(id) = get_id(request.content.header.bank_id, operation)
                            && let Some(record_index) = reader
                                .find_expired_id(id)
                                .map_err(ExecutionError::IdIndex)?
                        {
                            if let Step::Absent(hash, _) = *step {
                                *step = Step::Expired(hash);
                            }
                            self.expired_records.insert(index, record_index);
                            self.budgets.charge_expired_id(bank_index, bucket);
                            debt = self.budgets.get_debt(tables, bank_index);
                        }
                    } else if matches!(
                        candidate.kind,
                        CandidateKind::Link | CandidateKind::ExpiredLink
                    ) {
                        let is_needed = needs_link(*step) && !self.found_links.contains_key(&index);
                        let key = get_link_key(request.content.header.bank_id, operation);
                        let Some(key) = key.filter(|_| is_needed) else {
                            continue;
                        };
                        if candidate.kind == CandidateKind::Link {
                            let header = read_header(
                                summaries,
                                reader,
                                record_index,
                                &mut self.found_records,
                            )?;
                            if header.get_link_key() == Some(key) {
                                self.found_links.insert(index, record_index);
                                self.budgets.charge_read(
                                    summaries,
                                    bank_index,
                                    bucket,
                                    record_index,
                                );
                            }
                        } else if let Some(record_index) = reader
                            .find_expired_id(key)
                            .map_err(ExecutionError::IdIndex)?
                        {
                            self.found_links.insert(index, record_index);
                            self.budgets.charge_expired_id(bank_index, bucket);
                        }
                        debt = self.budgets.get_debt(tables, bank_index);
                    } else if candidate.kind == CandidateKind::End {
                        let bank_id = request.content.header.bank_id;
                        // A repeated write is answered from its own record.
                        let needs_end = match *step {
                            Step::Found { .. } => matches!(operation, Operation::GetPayment(_)),
                            Step::Expired(_) | Step::Throttled | Step::Forbidden => false,
                            Step::Absent(..) | Step::NoId => true,
                        };
                        if needs_end
                            && !self.found_ends.contains_key(&index)
                            && let Some(key) = get_end_key(bank_id, operation)
                            && key.matches_header(read_header(
                                summaries,
                                reader,
                                record_index,
                                &mut self.found_records,
                            )?)
                        {
                            self.found_ends.insert(index, (record_index, offset));
                            self.budgets
                                .charge_read(summaries, bank_index, bucket, record_index);
                            debt = self.budgets.get_debt(tables, bank_index);
                        }
                    } else if matches!(step, Step::Absent(..))
                        && let Some((bank_id, id, created_at)) =
                            read_header(summaries, reader, record_index, &mut self.found_records)?
                                .write
                        && Some((bank_id, id)) == get_id(request.content.header.bank_id, operation)
                    {
                        *step = Step::Found {
                            record_index,
                            offset,
                        };
                        if bank_id == BankId::OPERATORS {
                            continue;
                        }
                        self.budgets
                            .charge_read(summaries, bank_index, bucket, record_index);
                        if let Operation::Write(write) = operation
                            && needs_record(
                                self.context.rules.get_switches(),
                                write.created_at,
                                created_at,
                            )
                        {
                            let byte_count = self.found_records.len() - offset;
                            self.budgets.charge_repeat(bank_index, byte_count);
                        }
                        debt = self.budgets.get_debt(tables, bank_index);
                    }
                }
            }
            let price_us = self.budgets.shared_cost_us - initial_shared_cost_us;
            add_price(
                &mut self.old_read_prices_us,
                requester,
                request.content.header.bank_id,
                price_us,
            );
            if debt.total_us > initial_debt_us {
                self.budgets
                    .finish_charged_request(requester, debt.total_us);
            }
        }
        Ok(())
    }
}

/// A copy that a faulty replica has ordered does not count for its bank.
fn add_price(
    prices_us: &mut BTreeMap<BankId, u64>,
    requester: Requester<'_>,
    bank_id: BankId,
    price_us: u64,
) {
    if price_us > 0 && requester.is_original_of_bank() {
        let total_us = prices_us.entry(bank_id).or_default();
        *total_us = total_us.saturating_add(price_us);
    }
}

/// Appends a record to `buffer` and returns its header.
fn read_header<R: HistoryReader>(
    summaries: &SegmentSummaries,
    reader: &R,
    record_index: u64,
    buffer: &mut Vec<u8>,
) -> Result<RecordHeader, ExecutionError<R::Error>> {
    let offset = buffer.len();
    match summaries.get_operator_records().get(&record_index) {
        Some(encoded) => buffer.extend_from_slice(encoded),
        None => reader
            .read_record(record_index, buffer)
            .map_err(|error| ExecutionError::Read {
                record_index,
                error,
            })?,
    }
    RecordHeader::decode_prefix(&buffer[offset..]).map_err(|error| ExecutionError::Format {
        record_index,
        error,
    })
}
