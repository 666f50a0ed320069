//! Builds the Merkle path from a record to the newest certified summary.

use heronfield_ledger::PageSource;
use heronfield_protocol::merkle::{FAN_OUT, MerklePath, hash_level, hash_records};
use heronfield_protocol::record::split_records;
use heronfield_protocol::{Digest, Receipt};
use heronfield_state_files::history::ReadError;

use crate::source::HistorySource;

/// Returns `None` if the record is not stored, or no certificate covers it yet.
pub fn build_receipt(
    source: &HistorySource,
    record_index: u64,
) -> Result<Option<Receipt>, ReadError> {
    let (context, geometry) = (&source.context, source.context.store.geometry);
    let number = geometry.get_segment_number(record_index);
    let Some(certified) = context
        .store
        .get_certified()
        .filter(|state| record_index < state.summary.record_count)
    else {
        return Ok(None);
    };
    let (summary, page_size) = (certified.summary, geometry.get_page_size());
    let segment = geometry.get_record_range(number, summary.record_count);
    let page_start = record_index - record_index % page_size;
    let page = source.read_records(page_start..segment.end.min(page_start + page_size))?;
    let (Some(page), Some(table), Some(certificate)) =
        (page, source.get_page_table(number), &certified.certificate)
    else {
        return Ok(None);
    };

    let offset_in_page = (record_index - page_start) as usize;
    let mut leaves = Vec::new();
    hash_records(&page, &mut leaves).map_err(|_| ReadError::Damaged(number))?;
    let mut path = MerklePath::default();
    extend_path(&mut path, leaves, offset_in_page, geometry.page_height);

    let sealed_count = geometry.get_segment_number(summary.record_count);
    let page_hashes = if number < sealed_count {
        table.get_page_hashes().to_vec()
    } else {
        context
            .store
            .history
            .read_page_hashes(number, segment.end - segment.start)?
    };
    let page_index = ((page_start - segment.start) / page_size) as usize;
    extend_path(
        &mut path,
        page_hashes,
        page_index,
        geometry.segment_height - geometry.page_height,
    );
    if number < sealed_count {
        // A view reset may have withdrawn `certified` since it was read.
        let Some(tree) = context.store.get_sealed_tree(sealed_count) else {
            return Ok(None);
        };
        path.siblings
            .extend(tree.build_path(0, number as usize).siblings);
    }
    let record = split_records(&page).flatten().nth(offset_in_page);
    Ok(record.map(|record| Receipt {
        format_version: Default::default(),
        record_index,
        record: record.to_vec(),
        path,
        summary,
        certificate: certificate.clone(),
        epoch_proofs: Vec::new(),
    }))
}

/// Appends the `height` levels of siblings above `level[index]`.
fn extend_path(path: &mut MerklePath, mut level: Vec<Digest>, mut index: usize, height: usize) {
    for _ in 0..height {
        path.push_siblings(&level, index);
        level = hash_level(&level);
        index /= FAN_OUT;
    }
}
