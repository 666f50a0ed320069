//! Copies the payment details of a segment between a replica and a store, which has one object for them.

use anyhow::{Result, ensure};
use heronfield_state_files::details::DetailsSpan;
use heronfield_storage::is_media_error;

use super::store::{DirectoryStore, Store, read_prefix};
use super::{SegmentSource, write_verified_object};
use crate::{StoredState, format_details_name};

/// Returns the length of the details file of `records`, a verified segment.
pub fn compute_details_length(records: &[u8]) -> usize {
    let last_span = DetailsSpan::list_spans(records).pop();
    last_span.map_or(0, |span| span.get_byte_range().end as usize)
}

/// Returns the first `length` bytes of the object with the details of segment `number`, as far as it can be read.
pub fn read_details(store: &dyn Store, number: u64, length: usize) -> Result<Vec<u8>> {
    Ok(try_read_details(store, number, length)?.unwrap_or_default())
}

/// Like [`read_details`], but returns a media error as the inner one. That may be transient, so only complete details may
/// replace such an object.
fn try_read_details(store: &dyn Store, number: u64, length: usize) -> Result<Result<Vec<u8>>> {
    if length == 0 {
        return Ok(Ok(Vec::new()));
    }
    let name = format_details_name(number);
    let contents = store.open_object(&name).and_then(|reader| {
        reader.map_or(Ok(Vec::new()), |mut reader| {
            read_prefix(&mut reader, &name, length)
        })
    });
    match contents {
        Err(error) if error.downcast_ref().is_some_and(is_media_error) => Ok(Err(error)),
        result => result.map(Ok),
    }
}

/// Gives `store` a durable copy of its own of the details of `records`, the verified segment `number`.
/// Fails if some are intact neither there nor in the replica, so that the segment is not pruned.
pub fn export_details(
    state: &StoredState,
    archive: &DirectoryStore,
    store: &dyn Store,
    number: u64,
    records: &[u8],
) -> Result<()> {
    let name = format_details_name(number);
    let (mut contents, media_error) =
        match try_read_details(store, number, compute_details_length(records))? {
            Ok(contents) => (contents, None),
            Err(error) => (Vec::new(), Some(error)),
        };
    let (initial_count, missing_count) = state.complete_details(number, records, &mut contents)?;
    if let Some(error) = media_error.filter(|_| missing_count > 0) {
        return Err(error.context(format!(
            "{name} is not replaced, because the replica lacks {missing_count} of its payment details"
        )));
    }
    if initial_count > missing_count
        || (initial_count == 0
            && !contents.is_empty()
            && store.is_link(&name, &archive.0.join(&name))?)
    {
        write_verified_object(store, &name, &contents)?;
    } else if initial_count == 0 && !contents.is_empty() {
        store.sync_object(&name)?;
    }
    check_missing_count(missing_count, &name)
}

/// Gives `archive` the details of `records`, the verified segment `number`, that only `source` has. The replica
/// lacks `missing_count` of them. Fails if it still lacks some.
pub fn fetch_details(
    state: &StoredState,
    archive: &DirectoryStore,
    source: &mut dyn SegmentSource,
    (number, records): (u64, &[u8]),
    mut missing_count: usize,
) -> Result<()> {
    let name = format_details_name(number);
    source.read_details(
        number,
        compute_details_length(records),
        &mut |mut contents| {
            let (_, remaining_count) = state.complete_details(number, records, &mut contents)?;
            if (1..missing_count).contains(&remaining_count) {
                // `complete_details` skips an unreadable file, which may hold the remaining details.
                let Ok(archived_contents) = try_read_details(archive, number, contents.len())?
                else {
                    return Ok(false);
                };
                copy_intact_details(records, &archived_contents, &mut contents);
            }
            if remaining_count < std::mem::replace(&mut missing_count, remaining_count) {
                write_verified_object(archive, &name, &contents)?;
            }
            Ok(missing_count == 0)
        },
    )?;
    check_missing_count(missing_count, &name)
}

/// Copies the details of `records` that are intact in `source` into `destination`, which has the file's full length.
fn copy_intact_details(records: &[u8], source: &[u8], destination: &mut [u8]) {
    for mut span in DetailsSpan::list_spans(records) {
        let span_bytes = source.get(span.get_byte_range().start as usize..);
        for (offset, bytes) in span.take_intact_runs(span_bytes.unwrap_or_default()) {
            destination[offset as usize..][..bytes.len()].copy_from_slice(bytes);
        }
    }
}

fn check_missing_count(missing_count: usize, name: &str) -> Result<()> {
    ensure!(
        missing_count == 0,
        "{missing_count} payment details of {name} are missing or damaged"
    );
    Ok(())
}
