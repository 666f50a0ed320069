//! Copies the payment details of a segment between a replica and a store, which has one object for them.

use anyhow::{Result, ensure};
use heronfield_state_files::details::DetailsSpan;
use heronfield_storage::is_media_error;

use super::store::{DirectoryStore, Store, read_prefix};
use super::write_verified_object;
use crate::{StoredState, format_details_name};

/// Returns the object with the details of `records`, the verified segment `number`, as far as it can be read.
fn read_details(store: &dyn Store, number: u64, records: &[u8]) -> Result<Vec<u8>> {
    let (name, Some(span)) = (
        format_details_name(number),
        DetailsSpan::list_spans(records).pop(),
    ) else {
        return Ok(Vec::new());
    };
    let contents = store.open_object(&name).and_then(|reader| {
        let length = span.get_byte_range().end as usize;
        reader.map_or(Ok(Vec::new()), |mut reader| {
            read_prefix(&mut reader, &name, length)
        })
    });
    match contents {
        Err(error) if error.downcast_ref().is_some_and(is_media_error) => Ok(Vec::new()),
        result => result,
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
    let (name, mut contents) = (
        format_details_name(number),
        read_details(store, number, records)?,
    );
    let (initial_count, missing_count) = state.complete_details(number, records, &mut contents)?;
    if initial_count > missing_count
        || (initial_count == 0
            && !contents.is_empty()
            && store.is_link(&name, &archive.0.join(&name))?)
    {
        write_verified_object(store, &name, &contents)?;
    } else if initial_count == 0 && !contents.is_empty() {
        store.sync_object(&name)?;
    }
    ensure!(
        missing_count == 0,
        "{missing_count} payment details of {name} are missing or damaged"
    );
    Ok(())
}

/// Gives `archive` the details of `records`, the verified segment `number`, that only `store` has.
pub fn fetch_details(
    state: &StoredState,
    archive: &DirectoryStore,
    store: &dyn Store,
    number: u64,
    records: &[u8],
) -> Result<()> {
    let (_, local_missing_count) = state.complete_details(number, records, &mut Vec::new())?;
    if local_missing_count == 0 {
        return Ok(());
    }
    let (name, mut contents) = (
        format_details_name(number),
        read_details(store, number, records)?,
    );
    let (_, missing_count) = state.complete_details(number, records, &mut contents)?;
    if missing_count < local_missing_count {
        write_verified_object(archive, &name, &contents)?;
    }
    ensure!(
        missing_count == 0,
        "{missing_count} payment details of {name} are missing or damaged"
    );
    Ok(())
}
