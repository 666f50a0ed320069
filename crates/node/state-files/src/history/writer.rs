//! Appends records to the open segment and maintains the history's Merkle roots.
//!
//! Small writes go through the page cache, so that free memory serves the look-ups of ids that are minutes old, and
//! those do not compete with the WAL for the disk. All cover whole sectors, which spares the kernel a read. So
//! the last sector of the open segment ends with zeros and is rewritten as it fills. The rewrite keeps the earlier
//! bytes of that sector, so tearing it damages nothing that was synced.
//!
//! The writer keeps the whole open segment in memory. Its newest records are not certified, so no peer
//! could repair its file.
//!
//! Small segments are written when they fill, and synced in batches. Readers see a segment only once it is synced.

use std::sync::Arc;

use heronfield_protocol::merkle::MerkleTree;
use heronfield_protocol::{Digest, StateSummary};
use heronfield_storage::{AlignedBuffer, File, IoError, SECTOR_SIZE};

use super::{Geometry, HistoryStore, SegmentIndex};
use crate::directory::{Directory, StateFile};

/// A sync has this much from about 800,000 transfers/s. At such rates the copy into the page cache adds latency.
const MIN_DIRECT_WRITE_BYTES: usize = 1 << 20;

/// The only writer of the open segment.
#[derive(Debug)]
pub struct HistoryWriter {
    geometry: Geometry,
    directory: Directory,
    store: Arc<HistoryStore>,
    sealed_tree: MerkleTree,
    history_bytes: u64,
    open_index: SegmentIndex,
    /// `None` until the open segment has a record.
    open_file: Option<Arc<dyn File>>,
    /// The records of the open segment.
    buffer: AlignedBuffer,
    /// The length of the prefix of `buffer` that is synced.
    synced_length: usize,
    /// The newest sealed segments, which are written but not yet synced.
    unsynced_segments: Vec<(Arc<dyn File>, SegmentIndex)>,
    /// Whether a segment file was created since the directory was last synced.
    has_unsynced_entries: bool,
}

impl HistoryWriter {
    /// Continues a history of `history_bytes` whose open segment holds `open_records`.
    ///
    /// Rewrites that segment, which drops whatever followed the records and unshares the file. The new directory
    /// entry is durable after [`Directory::sync_entries`].
    pub fn open_history(
        geometry: Geometry,
        directory: Directory,
        store: Arc<HistoryStore>,
        sealed_roots: Vec<Digest>,
        open_records: &[u8],
        history_bytes: u64,
    ) -> Result<Self, IoError> {
        let mut writer = Self {
            geometry,
            directory,
            store,
            sealed_tree: MerkleTree::new(sealed_roots),
            history_bytes,
            open_index: SegmentIndex::scan_records(
                geometry,
                open_records,
                geometry.get_segment_size(),
            ),
            open_file: None,
            buffer: AlignedBuffer::default(),
            synced_length: 0,
            unsynced_segments: Vec::new(),
            has_unsynced_entries: false,
        };
        writer.buffer.extend_from_slice(open_records);
        writer.replace_open_file()?;
        Ok(writer)
    }

    /// Replaces the file of the open segment with a durable copy of every appended record, if there is one.
    pub fn rewrite_open_segment(&mut self) -> Result<(), IoError> {
        self.sync_segments(None)?;
        self.replace_open_file()?;
        self.directory.sync_entries()
    }

    fn replace_open_file(&mut self) -> Result<(), IoError> {
        if self.buffer.is_empty() {
            return Ok(());
        }
        let file = StateFile::Segment(self.get_open_number());
        self.open_file = Some(self.directory.replace_file(file, &self.buffer)?);
        self.synced_length = self.buffer.len();
        self.publish_open_segment();
        Ok(())
    }

    /// Hashes and buffers whole, well-formed `records`. A segment that fills is written, and synced with its batch.
    pub fn append_records(&mut self, mut records: &[u8]) -> Result<(), IoError> {
        self.history_bytes += records.len() as u64;
        while !records.is_empty() {
            let start = records;
            let segment_size = self.geometry.get_segment_size();
            self.open_index.append_records(&mut records, segment_size);
            assert!(records.len() < start.len(), "execution wrote a bad record");
            self.buffer
                .extend_from_slice(&start[..start.len() - records.len()]);
            if self.open_index.is_sealed() {
                self.seal_segment()?;
            }
        }
        Ok(())
    }

    /// Makes every appended record durable and readable from its file.
    pub fn sync_records(&mut self) -> Result<(), IoError> {
        let open_file = self.write_open_segment()?;
        let has_new_records = open_file.is_some();
        self.sync_segments(open_file)?;
        if has_new_records {
            self.synced_length = self.buffer.len();
            self.publish_open_segment();
        }
        if std::mem::take(&mut self.has_unsynced_entries) {
            self.directory.sync_entries()?;
        }
        Ok(())
    }

    /// Syncs `open_file` together with the unsynced sealed segments, and publishes those.
    fn sync_segments(&mut self, open_file: Option<Arc<dyn File>>) -> Result<(), IoError> {
        let first_number = self.get_synced_segment_count();
        let (mut files, indexes): (Vec<_>, Vec<_>) = self.unsynced_segments.drain(..).unzip();
        files.extend(open_file);
        self.directory.file_system.sync_files(&files)?;
        for (number, index) in (first_number..).zip(indexes) {
            let root = self.sealed_tree.get_level(0)[number as usize];
            self.store.publish_segment(number, Arc::new(index));
            self.store.set_sealed_roots(number as usize, &[root]);
        }
        Ok(())
    }

    /// Writes the records of the open segment that are not synced, and returns its file if there were any.
    fn write_open_segment(&mut self) -> Result<Option<Arc<dyn File>>, IoError> {
        let length = self.buffer.len();
        if self.synced_length == length {
            return Ok(None);
        }
        self.has_unsynced_entries |= self.open_file.is_none();
        let file = match &self.open_file {
            Some(file) => Arc::clone(file),
            None => {
                let file = StateFile::Segment(self.get_open_number());
                self.store.spare_files.create_file(&self.directory, file)?
            }
        };
        let offset = self.synced_length - self.synced_length % SECTOR_SIZE;
        self.buffer.set_length(length.next_multiple_of(SECTOR_SIZE));
        self.buffer[length..].fill(0);
        let sectors = &self.buffer[offset..];
        match sectors.len() < MIN_DIRECT_WRITE_BYTES {
            true => file.write_at(offset as u64, sectors)?,
            false => file.write_bulk_at(offset as u64, sectors)?,
        }
        if self.open_index.is_sealed() {
            file.set_length(length as u64)?;
        }
        self.buffer.set_length(length);
        self.open_file = Some(Arc::clone(&file));
        Ok(Some(file))
    }

    /// Returns the number of appended records.
    pub fn get_record_count(&self) -> u64 {
        self.get_open_number() * self.geometry.get_segment_size()
            + self.open_index.get_record_count()
    }

    /// Sets the fields of `summary` that describe the history.
    pub fn fill_summary(&self, summary: &mut StateSummary) {
        summary.record_count = self.get_record_count();
        summary.history_bytes = self.history_bytes;
        summary.sealed_root = self.sealed_tree.get_root();
        summary.open_root = self.open_index.compute_root();
    }

    fn seal_segment(&mut self) -> Result<(), IoError> {
        let file = self.write_open_segment()?.expect("the last record is new");
        let index = std::mem::replace(&mut self.open_index, SegmentIndex::new(self.geometry));
        let number = self.get_open_number() as usize;
        self.sealed_tree
            .set_leaves([(number, index.compute_root())]);
        self.unsynced_segments.push((file, index));
        self.open_file = None;
        self.buffer.set_length(0);
        self.synced_length = 0;
        if self.unsynced_segments.len() == self.geometry.get_batch_segment_count() {
            self.sync_segments(None)?;
        }
        Ok(())
    }

    /// Returns the number of sealed segments whose contents are synced.
    pub fn get_synced_segment_count(&self) -> u64 {
        self.get_open_number() - self.unsynced_segments.len() as u64
    }

    /// Returns the number of the open segment.
    pub fn get_open_number(&self) -> u64 {
        self.sealed_tree.get_level(0).len() as u64
    }

    fn publish_open_segment(&self) {
        let index = Arc::new(self.open_index.clone());
        self.store.publish_segment(self.get_open_number(), index);
    }
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use heronfield_protocol::Parameters;
    use heronfield_storage::OsFileSystem;

    use super::*;

    /// Returns the `read_bytes` line of this thread's I/O statistics, if the kernel keeps them.
    fn read_device_bytes() -> Option<String> {
        let text = std::fs::read_to_string("/proc/thread-self/io").ok()?;
        let line = text.lines().find(|line| line.starts_with("read_bytes"));
        line.map(str::to_owned)
    }

    #[test]
    fn read_new_records_without_reading_the_device() {
        let root = tempfile::tempdir().unwrap();
        let geometry = Geometry::new(&Parameters::default());
        let directory = Directory::new(Arc::new(OsFileSystem), root.path());
        let store = Arc::new(HistoryStore::new(geometry, directory.clone()));
        let mut writer =
            HistoryWriter::open_history(geometry, directory, store.clone(), Vec::new(), &[], 0)
                .unwrap();
        // 63 encodes a length of 31.
        let record = [63; 32];
        // A first read loads the code, whose page faults would count too.
        let mut read_new_record = |record_index| {
            writer.append_records(&record.repeat(1024)).unwrap();
            writer.sync_records().unwrap();
            let bytes_before = read_device_bytes();
            let records = store.read_records(record_index..record_index + 1).unwrap();
            let bytes_after = read_device_bytes();
            assert_eq!(records[..], record);
            (bytes_before, bytes_after)
        };
        read_new_record(500);
        let (bytes_before, bytes_after) = read_new_record(1500);
        assert_eq!(bytes_before, bytes_after);
    }
}
