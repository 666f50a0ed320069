//! Tables whose rows have checksums, which SQLite itself lacks.

use rusqlite::{Connection, OptionalExtension};

use super::IndexError;

/// Keys are non-negative 64-bit integers.
pub(crate) const KEY_END: u64 = 1 << 63;

/// The statements of a table whose rows are `key, value ‖ checksum`.
pub(crate) struct Table {
    select: &'static str,
    select_from: &'static str,
    replace: &'static str,
}

macro_rules! define_table {
    ($name:literal) => {
        Table {
            select: concat!(
                "SELECT key, value FROM ",
                $name,
                " WHERE key <= ? ORDER BY key DESC LIMIT 1"
            ),
            select_from: concat!(
                "SELECT key, value FROM ",
                $name,
                " WHERE key >= ? ORDER BY key"
            ),
            replace: concat!("REPLACE INTO ", $name, " VALUES (?, ?)"),
        }
    };
}

/// One row: the [`Coverage`](super::tables::Coverage) of the other tables.
pub(crate) const COVERAGE: Table = define_table!("coverage");
/// The inner nodes of the [hash tree](super::hash_tree).
pub(crate) const BRANCHES: Table = define_table!("branches");
/// Its leaves, by first hash: pairs of a hash and a key of [`WRITES`].
pub(crate) const BUCKETS: Table = define_table!("buckets");
/// The bank's writes by record index.
pub(crate) const WRITES: Table = define_table!("writes");

/// A row whose checksum is right.
#[derive(Default)]
pub(crate) struct Row {
    pub key: u64,
    pub value: Vec<u8>,
    pub checksum: u64,
}

impl Row {
    fn verify_checksum((key, mut value): (i64, Vec<u8>)) -> Result<Self, IndexError> {
        let key = key.cast_unsigned();
        let (content, checksum) = value
            .split_last_chunk()
            .map(|(content, checksum)| (content, u64::from_le_bytes(*checksum)))
            .filter(|(content, checksum)| *checksum == compute_checksum(key, content))
            .ok_or(IndexError::Damaged("a row has a wrong checksum"))?;
        value.truncate(content.len());
        Ok(Self {
            key,
            value,
            checksum,
        })
    }
}

impl Table {
    /// Returns the row with the highest key up to `max_key`.
    pub fn find_row(
        &self,
        connection: &Connection,
        max_key: u64,
    ) -> Result<Option<Row>, IndexError> {
        let row = connection
            .prepare_cached(self.select)?
            .query_row([max_key.cast_signed()], |row| row.try_into())
            .optional()?;
        row.map(Row::verify_checksum).transpose()
    }

    /// Passes the rows from `min_key` to `visit` in order, while that returns `true`.
    pub fn visit_rows(
        &self,
        connection: &Connection,
        min_key: u64,
        mut visit: impl FnMut(Row) -> Result<bool, IndexError>,
    ) -> Result<(), IndexError> {
        let mut statement = connection.prepare_cached(self.select_from)?;
        for row in statement.query_map([min_key.cast_signed()], |row| row.try_into())? {
            if !visit(Row::verify_checksum(row?)?)? {
                break;
            }
        }
        Ok(())
    }

    /// Returns the checksum of the new row.
    pub fn write_row(
        &self,
        connection: &Connection,
        key: u64,
        value: &[u8],
    ) -> Result<u64, IndexError> {
        let checksum = compute_checksum(key, value);
        let value = [value, &checksum.to_le_bytes()].concat();
        connection
            .prepare_cached(self.replace)?
            .execute((key.cast_signed(), value))?;
        Ok(checksum)
    }
}

fn compute_checksum(key: u64, value: &[u8]) -> u64 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, value) ^ key
}

pub(crate) fn encode_numbers(numbers: &[u64]) -> Vec<u8> {
    Vec::from_iter(numbers.iter().map(|number| number.to_le_bytes())).into_flattened()
}

/// Splits `value` into arrays of `N` numbers.
pub(crate) fn decode_numbers<const N: usize>(value: &[u8]) -> impl Iterator<Item = [u64; N]> {
    let arrays = value.as_chunks().0.as_chunks().0.iter();
    arrays.map(|array| array.map(u64::from_le_bytes))
}
