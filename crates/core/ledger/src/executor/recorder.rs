//! Collects the output of a block. It is the single path from a decided event to the tables, the
//! index and the record bytes.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::ManuallyDrop;

use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_protocol::{
    AccountState, ActivityQuery, ApprovedProposal, BankId, Command, Committee, Compact, Detail,
    Details, DetailsRef, Event, IdImport, ListQuery, Outcome, PaymentKey, PaymentLink, Record,
    ResultCode, Timestamp, WriteEvent,
};

use super::epochs::to_replica_change;
use super::id_import::{PendingImport, to_id_import};
use super::plan::BlockPlan;
use super::{BlockOutput, DetailsRun, Executor, RequestContent};
use crate::activity::{
    FeedBlockBuilder, FeedPosition, PageJob, ReadPosition, Subject, Subscription,
};
use crate::reply_address::{LedgerReply, ReplyAddress};
use crate::tables::RowHints;
use crate::{ApplyError, HistoryIndex, Tables};

pub(super) struct Recorder<'a> {
    tables: &'a mut Tables,
    pub index: &'a mut HistoryIndex,
    pub timestamp: Timestamp,
    links_payments: bool,
    /// The committee of the epoch, until a record ends that.
    pub committee: &'a mut Option<Committee>,
    replica_change: Option<ApprovedProposal>,
    /// That before this block. An import takes effect in the next.
    pub pending_import: Option<PendingImport>,
    pub id_import: Option<IdImport>,
    pub records: &'a mut BlockRecords,
    pub replies: Vec<LedgerReply>,
    details: Vec<DetailsRun>,
    page_jobs: Vec<PageJob>,
    feed_builder: &'a mut FeedBlockBuilder,
    start: FeedPosition,
}

/// The records of the current block. The buffers are reused, so they stay in the CPU cache.
#[derive(Default)]
pub(super) struct BlockRecords {
    pub first_record_index: u64,
    /// Initialized beyond `byte_count`, so that a record is encoded in place.
    bytes: Vec<u8>,
    byte_count: usize,
    offsets: Vec<usize>,
}

impl BlockRecords {
    /// Appends `record` and returns its encoding.
    #[inline(always)]
    fn push_record(&mut self, record: &Record<'_>) -> &[u8] {
        let offset = self.byte_count;
        if self.bytes.len() < offset + MAX_RECORD_BYTES {
            self.bytes.resize(offset + 2 * MAX_RECORD_BYTES, 0);
        }
        let buffer = self.bytes[offset..]
            .first_chunk_mut()
            .expect("the buffer was extended above");
        self.byte_count += record.write_encoding(buffer);
        self.offsets.push(offset);
        &self.bytes[offset..self.byte_count]
    }

    pub fn get_record(&self, record_index: u64) -> Record<'_> {
        let offset = self.offsets[(record_index - self.first_record_index) as usize];
        Record::decode_from(&mut &self.bytes[offset..]).expect("this block encoded the record")
    }
}

impl<'a> Recorder<'a> {
    pub fn new(executor: &'a mut Executor, timestamp: Timestamp, plan: &BlockPlan<'_>) -> Self {
        let Executor {
            tables,
            index,
            feed_builder,
            records,
            committee,
            ..
        } = executor;
        (records.first_record_index, records.byte_count) = (tables.get_record_count(), 0);
        records.offsets.clear();
        Self {
            start: FeedPosition {
                record_count: tables.get_record_count(),
                sequence: tables.get_sequence(),
                timestamp,
                is_time_ahead: plan.context.calendar_time < timestamp,
                replier: None,
            },
            tables,
            index,
            timestamp,
            links_payments: plan.context.rules.get_switches().links_payments,
            records,
            replies: Vec::with_capacity(plan.block.requests.len()),
            details: Vec::new(),
            page_jobs: Vec::new(),
            committee,
            replica_change: None,
            pending_import: plan.pending_import,
            id_import: None,
            feed_builder,
        }
    }

    #[inline]
    pub fn get_tables(&self) -> &Tables {
        self.tables
    }

    /// See [`Tables::find_funded_queued`].
    pub fn find_funded_queued(&mut self, due_time: Option<Timestamp>) -> Option<PaymentKey> {
        self.tables.find_funded_queued(due_time)
    }

    /// Applies and encodes the record of `event`, and returns its index.
    pub fn record_event(&mut self, event: Event<'_>) -> Result<u64, ApplyError> {
        if let Event::PaymentEnded(ended) = &event {
            self.record_link(ended.get_link())?;
        }
        let record = self.build_record(event);
        self.tables.apply_record(&record)?;
        if let Event::Write(write) = &record.event
            && let Some(change) = to_replica_change(write, record.timestamp)
        {
            (*self.committee, self.replica_change) = (None, Some(change));
        }
        if let Event::Write(write) = &record.event {
            self.id_import = self.id_import.or(to_id_import(write));
        }
        let record_index = self.append_record(&record);
        let header = record.get_header();
        if let Some((bank_id, id)) = header.ended_write.or(header.get_link_key()) {
            let hash = self.index.hash_end(bank_id, id);
            self.index.insert_id(hash, record_index);
        }
        Ok(record_index)
    }

    /// Makes `link` lead to the next record, if the rules have links.
    pub fn record_link(&mut self, link: PaymentLink) -> Result<(), ApplyError> {
        if self.links_payments {
            self.record_event(Event::Link(link.derive_id()))?;
        }
        Ok(())
    }

    /// Adds the details of the next record to the output, and returns what that record holds of them.
    pub fn add_details(&mut self, details: &Details<'_>) -> DetailsRef {
        let segment_size = self
            .index
            .get_finished_summaries()
            .get_segment_record_count();
        let offset = self.tables.get_next_details_offset(segment_size);
        if offset == 0 || self.details.is_empty() {
            self.details.push(DetailsRun {
                first_record_index: self.tables.get_record_count(),
                offset: offset.into(),
                bytes: Vec::new(),
            });
        }
        let run = self.details.last_mut().expect("a run was added above");
        run.bytes.extend_from_slice(details.as_bytes());
        DetailsRef::new(details, offset)
    }

    /// Like [`Self::record_event`] for an accepted transfer that borrows its text, with confirmed `hints`.
    #[inline(always)]
    pub fn record_transfer(
        &mut self,
        write: WriteEvent<'_>,
        hints: RowHints,
    ) -> Result<u64, ApplyError> {
        let record = ManuallyDrop::new(self.build_record(Event::Write(write)));
        let Event::Write(WriteEvent {
            command: Command::Transfer(transfer),
            ..
        }) = &record.event
        else {
            unreachable!("the command is a transfer")
        };
        self.tables
            .apply_located_transfer(&record, transfer, hints)?;
        Ok(self.append_record(&record))
    }

    #[inline(always)]
    fn build_record<'text>(&self, event: Event<'text>) -> Record<'text> {
        Record {
            sequence: self.tables.get_sequence() + u64::from(matches!(event, Event::Write(_))),
            timestamp: self.timestamp,
            event,
        }
    }

    /// Adds the record that was just applied to the output, and returns its index.
    #[inline(always)]
    fn append_record(&mut self, record: &Record<'_>) -> u64 {
        let record_index = self.tables.get_record_count() - 1;
        let encoded = self.records.push_record(record);
        self.index
            .add_to_summaries(record_index, record.get_header(), encoded);
        record_index
    }

    /// Answers a query that reads only the tables.
    fn reply_to_query(&mut self, request: &RequestContent<'_>, detail: Detail) {
        if request.should_reply {
            let outcome = Outcome {
                detail,
                ..Outcome::new(ResultCode::Ok, self.tables.get_sequence())
            };
            self.replies
                .push(ReplyAddress::new(request).build_single_reply(outcome));
        }
    }

    fn reply_with_listing(
        &mut self,
        request: &RequestContent<'_>,
        bank_id: BankId,
        query: ListQuery,
    ) {
        if request.should_reply {
            let listing = self.tables.list_entries(bank_id, query, self.timestamp);
            self.reply_to_query(request, Detail::Listing(Box::new(listing)));
        }
    }

    /// Starts an authorized `query` at the current position. `account` is the one that it names.
    /// With `can_supervise`, the sender sees the records of all banks.
    pub fn start_query(
        &mut self,
        request: &RequestContent<'_>,
        query: ActivityQuery,
        account: Option<AccountState>,
        can_supervise: bool,
    ) {
        let (address, bank_id) = (ReplyAddress::new(request), request.header.bank_id);
        let position = ReadPosition {
            sequence: self.tables.get_sequence(),
            timestamp: self.timestamp,
            first_retained_index: self.tables.get_first_retained_index(),
            record_count: self.tables.get_record_count(),
            segment_record_count: self.index.get_summaries().get_segment_record_count(),
        };
        let feed = match can_supervise {
            true => Subject::AllBanks,
            false => Subject::Bank(bank_id),
        };
        let job = match query {
            ActivityQuery::FindRange { from, to, .. } => {
                PageJob::build_range_job(address, position, account, (from, to), None)
            }
            ActivityQuery::OpenStatement {
                from,
                to,
                max_entry_count,
                ..
            } => PageJob::build_range_job(
                address,
                position,
                account,
                (from, to),
                Some(max_entry_count),
            ),
            ActivityQuery::ReadPage {
                account_id,
                start_index,
                end_index,
                max_entry_count,
            } => PageJob::build_page_job(
                address,
                position,
                account_id.map_or(feed, Subject::Account),
                start_index..end_index,
                max_entry_count,
            ),
            ActivityQuery::ReadWrites {
                start_index,
                end_index,
                max_entry_count,
            } => PageJob::build_page_job(
                address,
                position,
                Subject::Sender(bank_id),
                start_index..end_index,
                max_entry_count.max(1),
            ),
            ActivityQuery::ReadDetails {
                start_index,
                end_index,
                includes_ends,
                repliers,
            } => PageJob::build_details_job(
                address,
                position,
                start_index..end_index,
                includes_ends,
                repliers,
            ),
            ActivityQuery::GetReceipt { record_index } => {
                PageJob::build_receipt_job(address, position, record_index, can_supervise)
            }
            ActivityQuery::ListResets => {
                let list = self.tables.list_resets();
                return self.reply_to_query(request, Detail::Resets(Box::new(list)));
            }
            ActivityQuery::List(query) => return self.reply_with_listing(request, bank_id, query),
            ActivityQuery::ListOfBank { bank_id, query } => {
                return self.reply_with_listing(request, bank_id, query);
            }
            ActivityQuery::Subscribe {
                interval_us,
                duration_us,
                standby_replicas,
            } => {
                let options = (interval_us, duration_us, standby_replicas);
                let subscription = Subscription::new(
                    request,
                    options,
                    can_supervise,
                    position.record_count,
                    self.timestamp,
                );
                return self.feed_builder.add_subscription(subscription);
            }
        };
        self.page_jobs.push(job);
    }

    pub fn finish_block(
        self,
        throttled_bank_ids: BTreeSet<BankId>,
        old_read_prices_us: BTreeMap<BankId, u64>,
    ) -> BlockOutput {
        BlockOutput {
            feed_block: self.feed_builder.finish_block(self.start, self.tables),
            first_record_index: self.records.first_record_index,
            record_count: self.records.offsets.len() as u64,
            records: self.records.bytes[..self.records.byte_count].to_vec(),
            details: self.details,
            replies: self.replies,
            page_jobs: self.page_jobs,
            replica_change: self.replica_change,
            id_import: self.id_import,
            throttled_bank_ids,
            old_read_prices_us,
        }
    }
}
