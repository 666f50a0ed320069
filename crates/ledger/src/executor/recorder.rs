//! The single path from a decided event to the tables, the index and the block's record bytes.

use heronfield_protocol::{Compact, Event, Record, Timestamp};

use super::BlockOutput;
use crate::{ApplyError, HistoryIndex, Tables};

/// The record size for which the output is allocated.
const EXPECTED_RECORD_BYTES: usize = 96;

pub(super) struct Recorder<'a> {
    tables: &'a mut Tables,
    pub index: &'a mut HistoryIndex,
    pub timestamp: Timestamp,
    pub records: BlockRecords,
}

/// The records of the current block.
pub(super) struct BlockRecords {
    pub first_record_index: u64,
    bytes: Vec<u8>,
    offsets: Vec<usize>,
}

impl BlockRecords {
    pub fn get_record(&self, record_index: u64) -> Record<'_> {
        let offset = self.offsets[(record_index - self.first_record_index) as usize];
        Record::decode(&mut &self.bytes[offset..]).expect("this block encoded the record")
    }
}

impl<'a> Recorder<'a> {
    pub fn new(
        tables: &'a mut Tables,
        index: &'a mut HistoryIndex,
        timestamp: Timestamp,
        operation_count: usize,
    ) -> Self {
        let records = BlockRecords {
            first_record_index: tables.get_record_count(),
            bytes: Vec::with_capacity(operation_count * EXPECTED_RECORD_BYTES),
            offsets: Vec::with_capacity(operation_count),
        };
        Self {
            tables,
            index,
            timestamp,
            records,
        }
    }

    #[inline]
    pub fn get_tables(&self) -> &Tables {
        self.tables
    }

    /// Applies and encodes the record of `event`, and returns its index.
    #[inline]
    pub fn record_event(&mut self, event: Event<'_>) -> Result<u64, ApplyError> {
        let record_index = self.tables.get_record_count();
        let record = Record {
            sequence: self.tables.get_sequence() + u64::from(matches!(event, Event::Write(_))),
            timestamp: self.timestamp,
            event,
        };
        self.tables.apply_record(&record)?;
        let offset = self.records.bytes.len();
        self.records.offsets.push(offset);
        record.encode(&mut self.records.bytes);
        let byte_count = self.records.bytes.len() - offset;
        self.index
            .get_summaries()
            .add_record(record_index, &record, byte_count);
        Ok(record_index)
    }

    pub fn finish_block<Reply>(self, replies: Vec<Reply>) -> BlockOutput<Reply> {
        BlockOutput {
            first_record_index: self.records.first_record_index,
            record_count: self.records.offsets.len() as u64,
            records: self.records.bytes,
            replies,
        }
    }
}
