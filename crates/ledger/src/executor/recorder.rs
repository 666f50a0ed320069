//! Collects the output of a block. It is the single path from a decided event to the tables, the
//! index, the record bytes and the live feeds.

use heronfield_protocol::bank_message::AddressedMessage;
use heronfield_protocol::record::MAX_RECORD_BYTES;
use heronfield_protocol::{
    AccountId, AccountState, ActivityQuery, Compact, Event, Record, Timestamp,
};

use super::plan::BlockPlan;
use super::{BlockOutput, Executor, RequestContent};
use crate::activity::{PageJob, ReadPosition, Subscriptions};
use crate::reply_address::ReplyAddress;
use crate::{ApplyError, HistoryIndex, Tables};

/// The record size for which the output is allocated.
const EXPECTED_RECORD_BYTES: usize = 96;
/// How much of the output is zeroed at a time.
const GROWTH_BYTES: usize = 2048;

pub(super) struct Recorder<'a> {
    tables: &'a mut Tables,
    pub index: &'a mut HistoryIndex,
    pub timestamp: Timestamp,
    pub records: BlockRecords,
    pub replies: Vec<AddressedMessage>,
    page_jobs: Vec<PageJob>,
    subscriptions: &'a mut Subscriptions,
}

/// The records of the current block.
pub(super) struct BlockRecords {
    pub first_record_index: u64,
    /// Initialized beyond `byte_count`, so that a record is encoded in place.
    bytes: Vec<u8>,
    byte_count: usize,
    offsets: Vec<usize>,
}

impl BlockRecords {
    /// Appends `record` and returns its encoding.
    #[inline]
    fn push_record(&mut self, record: &Record<'_>) -> &[u8] {
        let offset = self.byte_count;
        if self.bytes.len() < offset + MAX_RECORD_BYTES {
            self.bytes
                .resize(offset + MAX_RECORD_BYTES + GROWTH_BYTES, 0);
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
        Record::decode(&mut &self.bytes[offset..]).expect("this block encoded the record")
    }
}

impl<'a> Recorder<'a> {
    pub fn new(executor: &'a mut Executor, timestamp: Timestamp, plan: &BlockPlan<'_>) -> Self {
        let Executor {
            tables,
            index,
            subscriptions,
            ..
        } = executor;
        let operation_count = plan.operations.len();
        let records = BlockRecords {
            first_record_index: tables.get_record_count(),
            bytes: Vec::with_capacity(
                operation_count * EXPECTED_RECORD_BYTES + MAX_RECORD_BYTES + GROWTH_BYTES,
            ),
            byte_count: 0,
            offsets: Vec::with_capacity(operation_count),
        };
        Self {
            tables,
            index,
            timestamp,
            records,
            replies: Vec::with_capacity(plan.requests.len()),
            page_jobs: Vec::new(),
            subscriptions,
        }
    }

    #[inline]
    pub fn get_tables(&self) -> &Tables {
        self.tables
    }

    /// See [`Tables::prefetch_accounts`].
    #[inline]
    pub fn prefetch_accounts<T>(
        &mut self,
        upcoming: &[T],
        is_start: bool,
        get_accounts: impl Fn(&T) -> Option<[AccountId; 2]>,
    ) {
        self.tables
            .prefetch_accounts(upcoming, is_start, get_accounts);
    }

    /// Applies and encodes the record of `event`, and returns its index.
    #[inline(always)]
    pub fn record_event(&mut self, event: Event<'_>) -> Result<u64, ApplyError> {
        self.append_record(&Record {
            sequence: self.tables.get_sequence() + u64::from(matches!(event, Event::Write(_))),
            timestamp: self.timestamp,
            event,
        })
    }

    fn append_record(&mut self, record: &Record<'_>) -> Result<u64, ApplyError> {
        let record_index = self.tables.get_record_count();
        self.tables.apply_record(record)?;
        let encoded = self.records.push_record(record);
        self.index
            .get_summaries()
            .add_record(record_index, record.get_header(), encoded.len());
        self.subscriptions
            .publish_record(record, encoded, self.tables, &mut self.replies);
        Ok(record_index)
    }

    /// Starts an authorized `query` at the current position. `account` is the one that it names.
    pub fn start_query(
        &mut self,
        request: &RequestContent<'_>,
        query: ActivityQuery,
        account: Option<AccountState>,
    ) {
        let address = ReplyAddress::new(request);
        let position = ReadPosition {
            sequence: self.tables.get_sequence(),
            timestamp: self.timestamp,
            first_retained_index: self.tables.get_first_retained_index(),
            record_count: self.tables.get_record_count(),
            segment_record_count: self.index.get_summaries().get_segment_record_count(),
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
                account_id,
                start_index..end_index,
                max_entry_count,
            ),
            ActivityQuery::GetReceipt { record_index } => {
                PageJob::build_receipt_job(address, position, record_index)
            }
            ActivityQuery::Subscribe {
                interval_us,
                duration_us,
            } => {
                let (sender, timing) = (
                    (address, request.header.public_key),
                    (interval_us, duration_us),
                );
                return self.subscriptions.add_subscription(
                    sender,
                    timing,
                    self.tables,
                    self.timestamp,
                    &mut self.replies,
                );
            }
        };
        self.page_jobs.push(job);
    }

    pub fn finish_block(mut self) -> BlockOutput {
        self.subscriptions
            .send_due_pages(self.tables, self.timestamp, &mut self.replies);
        self.records.bytes.truncate(self.records.byte_count);
        BlockOutput {
            first_record_index: self.records.first_record_index,
            record_count: self.records.offsets.len() as u64,
            records: self.records.bytes,
            replies: self.replies,
            page_jobs: self.page_jobs,
        }
    }
}
