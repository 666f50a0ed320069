//! Turns a page of a bank's feed into the details of its records.

use heronfield_protocol::details::MAX_DETAILS_PAGE_BYTES;
use heronfield_protocol::{DetailsPage, Page};

use super::PageSource;

/// Returns the details that `source` has of the first records of `page`.
pub(super) fn build_details_page(
    source: &impl PageSource,
    page: &Page,
    includes_ends: bool,
) -> DetailsPage {
    let (mut references, mut byte_count, mut end_index) = (Vec::new(), 0, page.end_index);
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
        references.push((record_index, write_index, reference));
    }
    let entries = source.map_all(&references, |(record_index, write_index, reference)| {
        Some((*record_index, source.read_details(*write_index, reference)?))
    });
    DetailsPage {
        end_index,
        entries: entries.into_iter().flatten().collect(),
    }
}
