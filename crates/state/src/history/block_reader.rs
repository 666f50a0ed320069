//! The history as the executor reads it during one block.

use std::cell::RefCell;
use std::collections::BTreeMap;

use bytes::Bytes;
use heronfield_ledger::HistoryReader;

use super::ReadError;
use crate::context::Context;

/// Reads announced records in parallel, so that a block waits for the disk about once.
pub struct BlockReader<'a> {
    context: &'a Context,
    prefetched: RefCell<BTreeMap<u64, Result<Bytes, ReadError>>>,
}

impl<'a> BlockReader<'a> {
    pub fn new(context: &'a Context) -> Self {
        Self {
            context,
            prefetched: RefCell::default(),
        }
    }
}

impl HistoryReader for BlockReader<'_> {
    type Error = ReadError;

    fn read_record(&self, record_index: u64, output: &mut Vec<u8>) -> Result<(), ReadError> {
        match self.prefetched.borrow().get(&record_index).cloned() {
            Some(record) => record.map(|bytes| output.extend_from_slice(&bytes)),
            None => self.context.history.read_record(record_index, output),
        }
    }

    fn prefetch_records(&self, record_indexes: &[u64]) {
        if record_indexes.len() < 2 {
            return;
        }
        let history = &self.context.history;
        // A copy, because the result would keep its whole page in memory.
        let read_record = |index| {
            let record = history.get_record(index);
            (index, record.map(|bytes| Bytes::copy_from_slice(&bytes)))
        };
        let records = self.context.map_all(record_indexes.to_vec(), read_record);
        self.prefetched.borrow_mut().extend(records);
    }
}
