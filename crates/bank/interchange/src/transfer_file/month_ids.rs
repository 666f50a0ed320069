//! Finds the rows whose id a spreadsheet may have made of a paid month, as `adr.27` of `2027-03`.
//!
//! No list has the months of every language, and `inv.27` has the same shape. But the originals are few, so the
//! ledger is asked for each.

use std::collections::{BTreeMap, BTreeSet, HashSet};

use heronfield_client::ClientError;
use jiff::tz::Offset;

use super::TransferRow;
use crate::execution::get_stored_write;
use crate::id_index::IndexedClient;
use crate::identity::derive_id;
use crate::reencoded_ids::look_up_ids;
use crate::respelled_ids::{TextIdPayment, get_movement, select_new_payments};
use crate::table::is_subject_word;
use crate::time::format_time;

/// A number that is further from the year of `created_at` is a serial number.
const MAX_YEAR_DISTANCE: u16 = 2;

/// Returns the year in the id of `row`, if the rest may name a month: one word without another known meaning.
/// An upper-case prefix is a code.
fn find_id_year(row: &TransferRow) -> Option<i16> {
    let (name, digits) = row.source_id.rsplit_once(['.', '-', '/', ' '])?;
    let year = match digits.len() {
        2 => 2000 + digits.parse::<i16>().ok()?,
        4 => digits.parse().ok()?,
        _ => return None,
    };
    let is_name = !name
        .trim_end_matches('.')
        .contains(|next: char| next.is_numeric() || next == ' ' || next.is_ascii_punctuation())
        && name.contains(|next: char| next.is_alphabetic() && !next.is_uppercase());
    let row_year = Offset::UTC.to_datetime(format_time(row.created_at)).year();
    (is_name && year.abs_diff(row_year) <= MAX_YEAR_DISTANCE && !is_subject_word(name))
        .then_some(year)
}

/// Lists the texts that a spreadsheet reads as a month of `year`.
fn list_numeric_months(year: i16) -> BTreeSet<String> {
    let mut texts = BTreeSet::new();
    for month in (1..=12).flat_map(|month| [format!("{month}"), format!("{month:02}")]) {
        for separator in ['-', '/', '.'] {
            texts.insert(format!("{year}{separator}{month}"));
            texts.insert(format!("{month}{separator}{year}"));
        }
    }
    texts
}

/// Returns the indexes of the new `rows` whose accounts and amount another file had under a month of their year.
pub(super) async fn find_renamed_months(
    client: &IndexedClient,
    rows: &[TransferRow],
) -> Result<BTreeSet<usize>, ClientError> {
    let candidates = rows
        .iter()
        .enumerate()
        .filter_map(|(index, row)| Some((find_id_year(row)?, index)));
    let candidates = Vec::from_iter(candidates);
    let mut months = BTreeMap::new();
    // A used id is found under any date.
    for (year, index) in BTreeMap::from_iter(candidates.iter().copied()) {
        let ids = list_numeric_months(year)
            .into_iter()
            .map(|text| derive_id(&text));
        months.extend(ids.map(|id| (id, (year, rows[index].created_at))));
    }
    for row in rows {
        months.remove(&row.id);
    }
    let ids = Vec::from_iter(months.iter().map(|(&id, &(_, date))| (id, date)));
    let answers = look_up_ids(client, ids).await?;
    let executed = months
        .values()
        .zip(&answers)
        .filter_map(|(&(year, _), answer)| {
            Some((
                year,
                get_movement(get_stored_write(answer)?.transfer.as_ref()?),
            ))
        });
    let executed = HashSet::<_>::from_iter(executed);
    let indexes = candidates.into_iter().filter_map(|(year, index)| {
        executed
            .contains(&(year, rows[index].get_movement()?))
            .then_some(index)
    });
    select_new_payments(client, rows, indexes.collect()).await
}
