//! Selects the operations of a block whose ids must be searched for in the id index.

use heronfield_protocol::{Command, Compact, Record};

use super::HistoryReader;
use super::decoded_block::{Candidate, CandidateKind, DecodedBlock, Step, get_id};

/// Adds a candidate for each id that passes the filters of the id index.
pub(super) fn add_expired_candidates(block: &mut DecodedBlock<'_>, reader: &impl HistoryReader) {
    let mut operation_indexes = Vec::with_capacity(block.operations.len());
    let mut ids = Vec::with_capacity(block.operations.len());
    for request in &block.requests {
        for index in request.operation_indexes.clone() {
            if let Some(id) = get_id(request.content.header.bank_id, &block.operations[index])
                && !matches!(block.steps[index], Step::Forbidden)
            {
                operation_indexes.push(index);
                ids.push(id);
            }
        }
    }
    let build_candidate = |id_index: usize| Candidate {
        operation_index: operation_indexes[id_index],
        kind: CandidateKind::Expired,
        record_index: 0,
    };
    let id_indexes = reader.filter_expired_ids(&ids);
    block
        .candidates
        .extend(id_indexes.into_iter().map(build_candidate));
}

/// Returns whether the retained history lacks the outcome of the id of `step`. A tombstone has none.
pub(super) fn may_have_expired(step: Step, found_records: &[u8]) -> bool {
    match step {
        Step::Absent(..) => true,
        Step::Found {
            record_index,
            offset,
        } => Record::decode_from(&mut &found_records[offset..])
            .ok()
            .and_then(|record| record.into_recorded_write(record_index))
            .is_some_and(|first| matches!(first.write.command, Command::Tombstone)),
        Step::NoId | Step::Expired(_) | Step::Throttled | Step::Forbidden => false,
    }
}
