//! Turns a page of a bank's feed into the details of its records.

use heronfield_protocol::details::MAX_DETAILS_PAGE_BYTES;
use heronfield_protocol::{DetailsPage, Page};

use super::PageSource;

/// One thread reads this many details, because opening their file costs more than a cached read.
const CHUNK_LENGTH: usize = 64;

/// Returns the details that `source` has of the first records of `page`.
pub(super) fn build_details_page(
    source: &impl PageSource,
    page: &Page,
    includes_ends: bool,
) -> DetailsPage {
    let (mut record_indexes, mut references) = (Vec::new(), Vec::new());
    let (mut byte_count, mut end_index) = (0, page.end_index);
    for (record_index, record) in page.entries.iterate_records() {
        let location = record.locate_details(record_index);
        let Some((write_index, reference)) =
            location.filter(|location| includes_ends || location.0 == record_index)
        else {
            continue;
        };
        byte_count += reference.length as usize;
        if byte_count > MAX_DETAILS_PAGE_BYTES {
            end_index = record_index;
            break;
        }
        record_indexes.push(record_index);
        references.push((write_index, reference));
    }
    let chunks = Vec::from_iter(references.chunks(CHUNK_LENGTH));
    let details = source.map_all(&chunks, |chunk| source.read_details(chunk));
    let entries = record_indexes
        .into_iter()
        .zip(details.into_iter().flatten());
    DetailsPage {
        end_index,
        entries: entries
            .filter_map(|(index, bytes)| Some((index, bytes?)))
            .collect(),
    }
}
