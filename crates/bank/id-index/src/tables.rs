//! The content of the database: the bank's writes by record index, a [hash tree](super::hash_tree) of
//! their ids, and one row that binds the root of that tree to a range of the ledger's history.

use std::ops::Range;

use heronfield_protocol::{Compact, OperationId, RecordedWrite, Timestamp};
use rusqlite::{Connection, TransactionBehavior};

use super::IndexError;
use super::hash_tree::{Link, Slot, hash_id};
use super::rows::{COVERAGE, Row, WRITES, decode_numbers, encode_numbers};

/// An update deletes at most this many rows more than it inserts, which bounds its duration.
const MAX_EXTRA_DELETION_COUNT: usize = 100_000;

/// The first write with an id, kept encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct IndexEntry {
    /// The index of the write's record, or of a later record that repeats it.
    pub record_index: u64,
    encoded_write: Vec<u8>,
    is_confirmed: bool,
}

impl IndexEntry {
    /// Encodes `write`, which the record at `record_index` contains or repeats.
    pub fn new(record_index: u64, write: &RecordedWrite<'_>) -> Self {
        Self {
            record_index,
            encoded_write: write.encode_to_vec(),
            is_confirmed: true,
        }
    }

    pub(crate) fn from_row(row: Row) -> Result<Self, IndexError> {
        RecordedWrite::decode_exact(&row.value)
            .or(Err(IndexError::Damaged("a write does not decode")))?;
        Ok(Self {
            record_index: row.key,
            encoded_write: row.value,
            is_confirmed: true,
        })
    }

    pub(crate) fn compute_slot(&self) -> Slot {
        [hash_id(self.decode_write().write.id), self.record_index]
    }

    /// Returns `false` if the history may no longer have the write. Its id must then neither be answered
    /// with that outcome nor be executed.
    pub fn is_confirmed(&self) -> bool {
        self.is_confirmed
    }

    /// Returns the write with its outcome.
    pub fn decode_write(&self) -> RecordedWrite<'_> {
        RecordedWrite::decode_exact(&self.encoded_write).expect("the encoding was validated")
    }
}

/// Fails for the index of another bank or network, whose coverage says nothing about `owner`.
pub(crate) fn check_owner(connection: &Connection, owner: &[u8]) -> Result<(), IndexError> {
    let stored: Vec<u8> = connection.query_row("SELECT name FROM owner", [], |row| row.get(0))?;
    (stored == owner).then_some(()).ok_or(IndexError::Damaged(
        "the file belongs to another bank or network",
    ))
}

/// Fills a new database. `owner` identifies the network and the bank.
pub(crate) fn create_tables(connection: &Connection, owner: &[u8]) -> Result<(), IndexError> {
    connection.execute("CREATE TABLE owner AS SELECT ? AS name", [owner])?;
    for name in ["coverage", "branches", "buckets", "writes"] {
        connection.execute_batch(&format!(
            "CREATE TABLE {name} (key INTEGER PRIMARY KEY, value BLOB NOT NULL)"
        ))?;
    }
    let coverage = Coverage {
        root: Link::create_tree(connection)?,
        ..Coverage::default()
    };
    write_coverage(connection, coverage)
}

/// A position in the ledger's history: a read at the block time `timestamp` followed `record_count` records.
///
/// The ledger's list of resets tells whether one has dropped the position. The time shows the replacements
/// that leave no such record: a restart from the genesis file, older copies of all disks, and a reset under
/// rules before version 4. Their records have later block times than those that they replace.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Anchor {
    /// The block time of the position.
    pub timestamp: Timestamp,
    /// The number of records before the position.
    pub record_count: u64,
    /// At most that of the replicas' view at the time. Only a reset drops records.
    pub reset_number: u64,
}

/// The range of record indexes that the index covers.
#[derive(Clone, Copy, Debug, Default)]
pub struct Coverage {
    /// The first record index covered.
    pub start: u64,
    /// The record index after the last one covered.
    pub end: u64,
    /// Identifies the history that was read. Its `record_count` is at least `end`.
    pub anchor: Anchor,
    /// If it has skipped records that the replicas had discarded, a block time after all of them.
    pub omitted_at: Option<Timestamp>,
    /// The entries below this record index are not [confirmed](IndexEntry::is_confirmed).
    pub unconfirmed_end: u64,
    /// The latest time inside a UUIDv7 of that range.
    max_id_time: Timestamp,
    pub(crate) root: Link,
}

impl Coverage {
    /// Returns whether `id` is a UUIDv7 that is newer than all in the index, and so needs no search.
    pub fn excludes_id(&self, id: OperationId) -> bool {
        id.get_created_at() > Some(self.max_id_time)
    }
}

pub(crate) fn read_coverage(connection: &Connection) -> Result<Coverage, IndexError> {
    let row = COVERAGE.find_row(connection, 0)?.unwrap_or_default();
    let [
        start,
        end,
        timestamp,
        record_count,
        reset_number,
        omitted_at,
        max_id_time,
        root,
        unconfirmed_end,
    ] = decode_numbers(&row.value)
        .next()
        .ok_or(IndexError::Damaged("the coverage is missing"))?;
    Ok(Coverage {
        start,
        end,
        anchor: Anchor {
            timestamp: Timestamp(timestamp),
            record_count,
            reset_number,
        },
        omitted_at: (omitted_at != 0).then_some(Timestamp(omitted_at)),
        max_id_time: Timestamp(max_id_time),
        root: Link(root),
        unconfirmed_end,
    })
}

fn write_coverage(connection: &Connection, coverage: Coverage) -> Result<(), IndexError> {
    let Coverage {
        start,
        end,
        anchor,
        omitted_at,
        max_id_time,
        root,
        unconfirmed_end,
    } = coverage;
    let numbers = [
        start,
        end,
        anchor.timestamp.0,
        anchor.record_count,
        anchor.reset_number,
        omitted_at.map_or(0, |time| time.0.max(1)),
        max_id_time.0,
        root.0,
        unconfirmed_end,
    ];
    COVERAGE
        .write_row(connection, 0, &encode_numbers(&numbers))
        .map(drop)
}

/// Returns the entry of `id`. `coverage` is from the same transaction.
pub(crate) fn find_entry(
    connection: &Connection,
    id: OperationId,
    coverage: Coverage,
) -> Result<Option<IndexEntry>, IndexError> {
    let mut slots = coverage.root.find_slots(connection, hash_id(id))?;
    // An id whose write was dropped may have been used again.
    slots.sort_by_key(|slot| slot[1] < coverage.unconfirmed_end);
    for slot in slots.into_iter().filter(|slot| slot[1] >= coverage.start) {
        let entry = WRITES
            .find_row(connection, slot[1])?
            .map(IndexEntry::from_row)
            .transpose()?
            .filter(|entry| entry.compute_slot() == slot)
            .ok_or(IndexError::Damaged("a write is missing"))?;
        if entry.decode_write().write.id == id {
            let is_confirmed = entry.record_index >= coverage.unconfirmed_end;
            return Ok(Some(IndexEntry {
                is_confirmed,
                ..entry
            }));
        }
    }
    Ok(None)
}

/// One step of the index through the history.
pub struct Update {
    /// The records that `entries` come from.
    pub record_indexes: Range<u64>,
    /// In the order of their record indexes.
    pub entries: Vec<IndexEntry>,
    /// Whether `entries` lack those of records that the replicas have discarded.
    pub has_omissions: bool,
    /// The entries below this record index may be of writes that a view reset has dropped.
    pub unconfirmed_end: u64,
    /// The entries below this record index are pruned.
    pub first_kept_index: u64,
    /// The anchor of the index, which the history of `entries` was found to have.
    pub verified_anchor: Anchor,
    /// The anchor after the update.
    pub anchor: Anchor,
}

/// Applies the part of `update` that no other process has applied, atomically. An update that does not
/// adjoin the coverage, or whose history may differ from the coverage's, changes nothing.
pub(crate) fn apply_update(connection: &mut Connection, update: &Update) -> Result<(), IndexError> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let mut coverage = read_coverage(&transaction)?;
    if !update.record_indexes.contains(&coverage.end)
        || ![update.verified_anchor, update.anchor].contains(&coverage.anchor)
    {
        return Ok(());
    }
    if update.has_omissions {
        coverage.omitted_at = coverage.omitted_at.max(Some(update.anchor.timestamp));
    }
    coverage.unconfirmed_end = coverage.unconfirmed_end.max(update.unconfirmed_end);
    coverage.start = coverage.start.max(update.first_kept_index);
    let mut slots = Vec::new();
    for entry in update
        .entries
        .iter()
        .filter(|entry| entry.record_index >= coverage.end)
    {
        WRITES.write_row(&transaction, entry.record_index, &entry.encoded_write)?;
        let id_time = entry.decode_write().write.id.get_created_at();
        coverage.max_id_time = coverage.max_id_time.max(id_time.unwrap_or_default());
        slots.push(entry.compute_slot());
    }
    coverage.root = coverage
        .root
        .insert_slots(&transaction, &mut slots, coverage.start)?;
    transaction.execute(
        "DELETE FROM writes WHERE key IN (SELECT key FROM writes WHERE key < ? ORDER BY key LIMIT ?)",
        [coverage.start.cast_signed(), (slots.len() + MAX_EXTRA_DELETION_COUNT) as i64],
    )?;
    (coverage.end, coverage.anchor) = (update.record_indexes.end, update.anchor);
    write_coverage(&transaction, coverage)?;
    Ok(transaction.commit()?)
}
