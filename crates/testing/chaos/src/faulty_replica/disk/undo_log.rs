//! A file of the changes to one file or directory that have not been synced.
//!
//! It begins with two little-endian `u64` offsets, between which lie the borsh-encoded records.
//! A record is written before the offsets cover it, and the offsets change in one write, so the
//! log is valid whenever its writer is killed. It is never synced: the real kernel keeps running.

use std::fs::File;
use std::io;
use std::marker::PhantomData;
use std::os::unix::fs::FileExt;
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};

const HEADER_SIZE: u64 = 16;

/// The unsynced changes of type `T`, oldest first.
#[derive(Debug)]
pub(super) struct UndoLog<T> {
    file: File,
    start_offset: u64,
    end_offset: u64,
    /// Bytes of records ever dropped by this process, which makes a [`Mark`] independent of offsets.
    dropped_size: u64,
    record_type: PhantomData<fn(T)>,
}

/// The end of the log when a sync began. That sync covers exactly the records before it.
#[derive(Clone, Copy, Debug)]
pub(super) struct Mark(u64);

impl<T: BorshSerialize + BorshDeserialize> UndoLog<T> {
    /// Opens the log at `path`, or creates an empty one.
    pub fn open_log(path: &Path) -> io::Result<Self> {
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(path)?;
        let (start_offset, end_offset) = match file.metadata()?.len() {
            0 => (HEADER_SIZE, HEADER_SIZE),
            _ => BorshDeserialize::deserialize_reader(&mut &file)?,
        };
        let log = Self {
            file,
            start_offset,
            end_offset,
            dropped_size: 0,
            record_type: PhantomData,
        };
        log.write_header()?;
        Ok(log)
    }

    pub fn is_empty(&self) -> bool {
        self.start_offset == self.end_offset
    }

    pub fn append_record(&mut self, record: &T) -> io::Result<()> {
        let bytes = borsh::to_vec(record)?;
        self.file.write_all_at(&bytes, self.end_offset)?;
        self.end_offset += bytes.len() as u64;
        self.write_header()
    }

    pub fn get_mark(&self) -> Mark {
        Mark(self.dropped_size + self.end_offset - self.start_offset)
    }

    /// Returns the records before `mark`.
    pub fn read_records(&self, mark: Mark) -> io::Result<Vec<T>> {
        let mut bytes = vec![0; mark.0.saturating_sub(self.dropped_size) as usize];
        self.file.read_exact_at(&mut bytes, self.start_offset)?;
        let (mut remaining, mut records) = (&bytes[..], Vec::new());
        while !remaining.is_empty() {
            records.push(T::deserialize(&mut remaining)?);
        }
        Ok(records)
    }

    /// Drops the records before `mark`, because their changes are durable.
    pub fn drop_records(&mut self, mark: Mark) -> io::Result<()> {
        let size = mark.0.saturating_sub(self.dropped_size);
        self.dropped_size += size;
        self.start_offset += size;
        if self.is_empty() {
            (self.start_offset, self.end_offset) = (HEADER_SIZE, HEADER_SIZE);
        }
        self.write_header()
    }

    fn write_header(&self) -> io::Result<()> {
        self.file
            .write_all_at(&borsh::to_vec(&(self.start_offset, self.end_offset))?, 0)
    }
}
