//! The content of the database: the bank's writes by record index, and a hash table of their ids.
//!
//! SQLite has no checksums, and an id that damage hides would be paid again. So every row has a
//! checksum, and the buckets cover the whole range of hashes: an intact bucket proves that an id is absent.

use std::ops::Range;

use heronfield_protocol::{Compact, Digest, OperationId, RecordedWrite, Timestamp};
use rusqlite::{Connection, OptionalExtension, TransactionBehavior};

use super::IndexError;

/// Four full buckets fit in a page.
const MAX_BUCKET_LENGTH: usize = 60;
/// An update deletes at most this many rows more than it inserts, which bounds its duration.
const MAX_EXTRA_DELETION_COUNT: usize = 100_000;
/// Keys are non-negative 64-bit integers.
const HASH_END: u64 = 1 << 63;

/// The statements of a table whose rows are `key, value ‖ checksum`.
struct Table {
    select: &'static str,
    replace: &'static str,
}

/// One row: the [`Coverage`] of the other tables.
const COVERAGE: Table = Table {
    select: "SELECT key, value FROM coverage WHERE key <= ? ORDER BY key DESC LIMIT 1",
    replace: "REPLACE INTO coverage VALUES (?, ?)",
};
/// By first hash: the range of hashes, then pairs of a hash and a key of [`WRITES`].
const BUCKETS: Table = Table {
    select: "SELECT key, value FROM buckets WHERE key <= ? ORDER BY key DESC LIMIT 1",
    replace: "REPLACE INTO buckets VALUES (?, ?)",
};
const WRITES: Table = Table {
    select: "SELECT key, value FROM writes WHERE key <= ? ORDER BY key DESC LIMIT 1",
    replace: "REPLACE INTO writes VALUES (?, ?)",
};

impl Table {
    /// Returns the row with the highest key up to `max_key`.
    fn find_row(
        &self,
        connection: &Connection,
        max_key: u64,
    ) -> Result<Option<(u64, Vec<u8>)>, IndexError> {
        let row = (connection.prepare_cached(self.select)?)
            .query_row([max_key.cast_signed()], |row| row.try_into())
            .optional()?;
        let Some((key, mut value)): Option<(i64, Vec<u8>)> = row else {
            return Ok(None);
        };
        let key = key.cast_unsigned();
        match value.split_last_chunk() {
            Some((content, checksum)) if *checksum == compute_checksum(key, content) => {
                value.truncate(content.len());
                Ok(Some((key, value)))
            }
            _ => Err(IndexError::Damaged("a row has a wrong checksum")),
        }
    }

    fn write_row(&self, connection: &Connection, key: u64, value: &[u8]) -> Result<(), IndexError> {
        let value = [value, &compute_checksum(key, value)].concat();
        (connection.prepare_cached(self.replace)?).execute((key.cast_signed(), value))?;
        Ok(())
    }
}

fn compute_checksum(key: u64, value: &[u8]) -> [u8; 8] {
    (crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, value) ^ key).to_le_bytes()
}

fn encode_pairs<'a>(pairs: impl IntoIterator<Item = &'a [u64; 2]>) -> Vec<u8> {
    let pairs = pairs.into_iter().map(|pair| pair.map(u64::to_le_bytes));
    Vec::from_iter(pairs).into_flattened().into_flattened()
}

fn decode_pairs(value: &[u8]) -> impl Iterator<Item = [u64; 2]> {
    let pairs = value.as_chunks().0.as_chunks().0.iter();
    pairs.map(|pair| pair.map(u64::from_le_bytes))
}

fn hash_id(id: OperationId) -> u64 {
    let digest = Digest::hash_bytes("heronfield/id-index", &id.0);
    u64::from_le_bytes(*digest.0.first_chunk().expect("a digest has 32 bytes")) % HASH_END
}

/// The first write with an id, kept encoded.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct IndexEntry {
    /// The index of the write's record, or of a later record that repeats it.
    pub(super) record_index: u64,
    encoded_write: Vec<u8>,
}

impl IndexEntry {
    pub(super) fn new(record_index: u64, write: &RecordedWrite<'_>) -> Self {
        Self {
            record_index,
            encoded_write: write.encode_to_vec(),
        }
    }

    fn from_row((record_index, encoded_write): (u64, Vec<u8>)) -> Result<Self, IndexError> {
        RecordedWrite::decode_exact(&encoded_write)
            .or(Err(IndexError::Damaged("a write does not decode")))?;
        Ok(Self {
            record_index,
            encoded_write,
        })
    }

    pub(crate) fn decode_write(&self) -> RecordedWrite<'_> {
        RecordedWrite::decode_exact(&self.encoded_write).expect("the encoding was validated")
    }
}

struct Bucket {
    hashes: Range<u64>,
    /// The hash of an id and the record index of its entry.
    slots: Vec<[u64; 2]>,
}

impl Bucket {
    /// Reads the bucket of `hash`, without the slots that are pruned.
    fn read_row(connection: &Connection, hash: u64, start_index: u64) -> Result<Self, IndexError> {
        let (_, value) = BUCKETS.find_row(connection, hash)?.unwrap_or_default();
        let mut pairs = decode_pairs(&value);
        let hashes = (pairs.next().map(|[start, end]| start..end))
            .filter(|hashes| hashes.contains(&hash))
            .ok_or(IndexError::Damaged("a bucket is missing"))?;
        let mut slots = Vec::from_iter(pairs);
        slots.retain(|&[_, record_index]| record_index >= start_index);
        Ok(Self { hashes, slots })
    }

    /// Writes the bucket, split in halves until each part fits.
    fn write_rows(self, connection: &Connection) -> Result<(), IndexError> {
        let Range { start, end } = self.hashes;
        if self.slots.len() <= MAX_BUCKET_LENGTH || end - start == 1 {
            let value = encode_pairs([&[start, end]].into_iter().chain(&self.slots));
            return BUCKETS.write_row(connection, start, &value);
        }
        let middle = start.midpoint(end);
        let (lower, upper) = self.slots.iter().partition(|[hash, _]| *hash < middle);
        [(start..middle, lower), (middle..end, upper)]
            .into_iter()
            .try_for_each(|(hashes, slots)| Self { hashes, slots }.write_rows(connection))
    }
}

/// Fails for the index of another bank or network, whose coverage says nothing about `owner`.
pub(super) fn check_owner(connection: &Connection, owner: &[u8]) -> Result<(), IndexError> {
    let stored: Vec<u8> = connection.query_row("SELECT name FROM owner", [], |row| row.get(0))?;
    (stored == owner).then_some(()).ok_or(IndexError::Damaged(
        "the file belongs to another bank or network",
    ))
}

/// Fills a new database. `owner` identifies the network and the bank.
pub(super) fn create_tables(connection: &Connection, owner: &[u8]) -> Result<(), IndexError> {
    connection.execute("CREATE TABLE owner AS SELECT ? AS name", [owner])?;
    for name in ["coverage", "buckets", "writes"] {
        connection.execute_batch(&format!(
            "CREATE TABLE {name} (key INTEGER PRIMARY KEY, value BLOB NOT NULL)"
        ))?;
    }
    COVERAGE.write_row(connection, 0, &encode_pairs(&[[0, 0]; 2]))?;
    BUCKETS.write_row(connection, 0, &encode_pairs(&[[0, HASH_END]]))
}

/// The range of record indexes that the index covers.
#[derive(Clone, Copy, Debug, Default)]
pub(super) struct Coverage {
    pub start: u64,
    pub end: u64,
    /// The latest time inside a UUIDv7 of that range.
    max_id_time: Timestamp,
}

impl Coverage {
    /// Returns whether `id` is a UUIDv7 that is newer than all in the index, and so needs no search.
    pub fn excludes_id(&self, id: OperationId) -> bool {
        id.get_created_at() > Some(self.max_id_time)
    }
}

pub(super) fn read_coverage(connection: &Connection) -> Result<Coverage, IndexError> {
    let (_, value) = COVERAGE.find_row(connection, 0)?.unwrap_or_default();
    let mut pairs = decode_pairs(&value);
    let ([start, end], [_, max_id_time]) =
        (pairs.next().zip(pairs.next())).ok_or(IndexError::Damaged("the coverage is missing"))?;
    Ok(Coverage {
        start,
        end,
        max_id_time: Timestamp(max_id_time),
    })
}

pub(super) fn read_last_entry(connection: &Connection) -> Result<Option<IndexEntry>, IndexError> {
    let row = WRITES.find_row(connection, HASH_END - 1)?;
    row.map(IndexEntry::from_row).transpose()
}

/// Returns the entry of `id`. `start_index` is the start of the coverage in the same transaction.
pub(super) fn find_entry(
    connection: &Connection,
    id: OperationId,
    start_index: u64,
) -> Result<Option<IndexEntry>, IndexError> {
    let hash = hash_id(id);
    let slots = Bucket::read_row(connection, hash, start_index)?.slots;
    for [_, record_index] in slots.into_iter().filter(|slot| slot[0] == hash) {
        let row = (WRITES.find_row(connection, record_index)?)
            .filter(|(key, _)| *key == record_index)
            .ok_or(IndexError::Damaged("a write is missing"))?;
        let entry = IndexEntry::from_row(row)?;
        if entry.decode_write().write.id == id {
            return Ok(Some(entry));
        }
    }
    Ok(None)
}

/// One step of the index through the history.
pub(super) struct Update {
    /// The records that `entries` come from.
    pub record_indexes: Range<u64>,
    /// In the order of their record indexes.
    pub entries: Vec<IndexEntry>,
    /// The entries below this record index are pruned.
    pub first_kept_index: u64,
}

/// Applies the part of `update` that no other process has applied, atomically.
/// An update that does not adjoin the coverage changes nothing.
pub(super) fn apply_update(connection: &mut Connection, update: &Update) -> Result<(), IndexError> {
    let transaction = connection.transaction_with_behavior(TransactionBehavior::Immediate)?;
    let coverage = read_coverage(&transaction)?;
    if !update.record_indexes.contains(&coverage.end) {
        return Ok(());
    }
    let start_index = coverage.start.max(update.first_kept_index);
    let (mut slots, mut max_id_time) = (Vec::new(), coverage.max_id_time);
    for entry in (update.entries.iter()).filter(|entry| entry.record_index >= coverage.end) {
        WRITES.write_row(&transaction, entry.record_index, &entry.encoded_write)?;
        let id = entry.decode_write().write.id;
        max_id_time = max_id_time.max(id.get_created_at().unwrap_or_default());
        slots.push([hash_id(id), entry.record_index]);
    }
    slots.sort_unstable();
    let mut remaining_slots = slots.as_slice();
    while let Some(&[hash, _]) = remaining_slots.first() {
        let mut bucket = Bucket::read_row(&transaction, hash, start_index)?;
        let slot_count = remaining_slots.partition_point(|slot| slot[0] < bucket.hashes.end);
        bucket.slots.extend(&remaining_slots[..slot_count]);
        bucket.write_rows(&transaction)?;
        remaining_slots = &remaining_slots[slot_count..];
    }
    transaction.execute(
        "DELETE FROM writes WHERE key IN (SELECT key FROM writes WHERE key < ? ORDER BY key LIMIT ?)",
        [start_index.cast_signed(), (slots.len() + MAX_EXTRA_DELETION_COUNT) as i64],
    )?;
    let end_index = update.record_indexes.end;
    COVERAGE.write_row(
        &transaction,
        0,
        &encode_pairs(&[[start_index, end_index], [0, max_id_time.0]]),
    )?;
    Ok(transaction.commit()?)
}
