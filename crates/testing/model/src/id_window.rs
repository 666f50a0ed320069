//! The ids that the ledger remembers after their records have left the retention.

use std::collections::BTreeMap;

use heronfield_protocol::record::RecordHeader;
use heronfield_protocol::{BankId, OperationId, Parameters, RulesVersion, Timestamp};

/// The content of the replicas' id index, in plain maps.
#[derive(Clone)]
pub struct IdWindow {
    parameters: Parameters,
    /// The oldest record whose id is remembered.
    first_index: Option<u64>,
    expired_count: u64,
    /// By their numbers.
    spans: BTreeMap<u64, IdSpan>,
}

#[derive(Clone, Default)]
struct IdSpan {
    record_indexes: BTreeMap<(BankId, OperationId), u64>,
    last_timestamp: Timestamp,
}

impl IdWindow {
    /// Returns the window of an opening state.
    pub fn new(parameters: Parameters) -> Self {
        Self {
            parameters,
            first_index: None,
            expired_count: 0,
            spans: BTreeMap::new(),
        }
    }

    /// Starts again from `first_segment`, at the next [`Self::expire_records`].
    pub fn import_ids(&mut self, first_segment: u64) {
        self.expired_count = first_segment * self.parameters.segment_record_count;
        self.first_index = Some(self.expired_count);
    }

    /// Takes the encoding of every record that has left the retention since genesis, after a block with `rules`.
    pub fn expire_records(&mut self, records: &[Vec<u8>], rules: RulesVersion) {
        let start = std::mem::replace(&mut self.expired_count, records.len() as u64);
        if rules < RulesVersion::V4 {
            return;
        }
        let Parameters {
            id_span_segment_count: segment_count,
            segment_record_count: segment_size,
            ..
        } = self.parameters;
        let span_size = segment_count * segment_size;
        for (index, record) in (start..).zip(&records[start as usize..]) {
            let header = RecordHeader::decode_prefix(record).expect("the record is valid");
            let span = self.spans.entry(index / span_size).or_default();
            span.last_timestamp = header.timestamp;
            if let Some((bank_id, id, _)) = header.write {
                span.record_indexes.entry((bank_id, id)).or_insert(index);
            }
            if let Some(link_id) = header.link_id {
                span.record_indexes
                    .entry((BankId::OPERATORS, link_id))
                    .or_insert(index);
            }
            self.first_index.get_or_insert(index);
            while (index + 1).is_multiple_of(segment_size)
                && let span_count @ 2.. = self.spans.len() as u64
                && let Some(oldest) = self.spans.first_entry()
                && index / segment_size >= (oldest.key() + 1) * segment_count + segment_count / 8
                && (header.timestamp.0 - oldest.get().last_timestamp.0
                    >= self.parameters.id_retention_us
                    || span_count > Parameters::MAX_ID_SPAN_COUNT)
            {
                self.first_index = Some((oldest.remove_entry().0 + 1) * span_size);
            }
        }
    }

    /// Returns the index of the oldest record whose id is remembered.
    pub fn get_first_index(&self) -> Option<u64> {
        self.first_index
    }

    /// Returns the index of the oldest remembered record with `id`.
    pub fn find_record_index(&self, id: (BankId, OperationId)) -> Option<u64> {
        self.spans
            .values()
            .find_map(|span| span.record_indexes.get(&id).copied())
    }
}
