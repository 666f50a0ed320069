//! One immutable file of sorted entries.
//!
//! The file is `body ‖ page digests`, with one digest per [`PAGE_BYTES`] of the body. The body is
//! `entries ‖ filter ‖ fences`, where a fence is the first entry of a page. Everything but the entries
//! stays in memory, and each page is verified when it is read.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use bytes::Bytes;
use heronfield_protocol::Digest;
use heronfield_storage::{AlignedBuffer, IoError};
use parking_lot::{Mutex, RwLock};

use super::entry::{ENTRY_BYTES, Entry};
use super::filter::Filter;
use super::{IdKey, PartitionName, PartitionRef};
use crate::directory::{Directory, StateFile};

/// The unit of reading and verification.
pub const PAGE_BYTES: usize = 8192;
const PAGE_ENTRY_COUNT: usize = PAGE_BYTES / ENTRY_BYTES;

/// Why a page was not read. That says nothing about the ids in it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PartitionError {
    /// The page is unreadable, or does not match its digest.
    #[error("{} is damaged", StateFile::IdPartition(*.0).get_name())]
    Damaged(PartitionName),
    /// A [transient](IoError::is_transient) error has prevented the read.
    #[error("{} is temporarily unreadable", StateFile::IdPartition(*.0).get_name())]
    Unavailable(PartitionName),
}

impl PartitionRef {
    /// Returns the name of the file.
    pub fn get_file(&self) -> StateFile {
        StateFile::IdPartition(self.name)
    }

    fn get_filter_range(&self) -> Range<usize> {
        let start = self.entry_count as usize * ENTRY_BYTES;
        start..start + Filter::get_byte_count(self.entry_count as usize)
    }

    pub(super) fn get_entry_page_count(&self) -> usize {
        (self.entry_count as usize).div_ceil(PAGE_ENTRY_COUNT)
    }

    /// Returns the size of the file without its page digests.
    pub fn get_body_length(&self) -> usize {
        self.get_filter_range().end + self.get_entry_page_count() * ENTRY_BYTES
    }

    /// Returns the number of pages in the body. The last may be short.
    pub fn get_page_count(&self) -> usize {
        self.get_body_length().div_ceil(PAGE_BYTES)
    }

    /// Returns the size of the file.
    pub fn get_file_length(&self) -> usize {
        self.get_body_length() + self.get_page_count() * size_of::<Digest>()
    }

    /// Returns the position of `pages` in the file.
    pub fn get_byte_range(&self, pages: Range<usize>) -> Range<usize> {
        pages.start * PAGE_BYTES..self.get_body_length().min(pages.end * PAGE_BYTES)
    }

    /// Returns whether `page_digests` are the end of the file.
    pub fn verify_page_digests(&self, page_digests: &[u8]) -> bool {
        hash_page_digests(page_digests) == self.digest
    }

    /// Returns whether `bytes` are the pages `pages`. `page_digests` must be verified.
    pub fn verify_pages(&self, page_digests: &[u8], pages: Range<usize>, bytes: &[u8]) -> bool {
        let digests = &page_digests.as_chunks().0[pages.clone()];
        bytes.len() == self.get_byte_range(pages).len()
            && bytes
                .chunks(PAGE_BYTES)
                .map(hash_page)
                .eq(digests.iter().copied())
    }

    /// Returns the file as it is. A missing or unreadable one is empty.
    pub fn read_unverified_file(&self, directory: &Directory) -> Result<AlignedBuffer, IoError> {
        let (max_length, mut contents) = (self.get_file_length() as u64, AlignedBuffer::default());
        directory.read_file(self.get_file(), max_length, &mut contents)?;
        Ok(contents)
    }

    /// Returns the file if every byte of it is intact.
    pub fn read_intact_file(
        &self,
        directory: &Directory,
    ) -> Result<Option<AlignedBuffer>, IoError> {
        let contents = self.read_unverified_file(directory)?;
        let is_intact = self.verify_suffix(0, &contents).is_some();
        Ok(is_intact.then_some(contents))
    }

    /// If `suffix` is the file from `first_page` on, returns its part of the body and the page digests.
    fn verify_suffix<'a>(&self, first_page: usize, suffix: &'a [u8]) -> Option<[&'a [u8]; 2]> {
        let pages = first_page..self.get_page_count();
        let (body, digests) = suffix.split_at_checked(self.get_byte_range(pages.clone()).len())?;
        (self.verify_page_digests(digests) && self.verify_pages(digests, pages, body))
            .then_some([body, digests])
    }

    /// Returns the first page with a byte that stays in memory.
    fn get_first_resident_page(&self) -> usize {
        self.get_filter_range().start / PAGE_BYTES
    }
}

fn hash_page(page: &[u8]) -> [u8; 32] {
    Digest::hash_bytes("heronfield/ids/page", page).0
}

fn hash_page_digests(page_digests: &[u8]) -> Digest {
    Digest::hash_bytes("heronfield/ids/partition", page_digests)
}

/// A partition whose filter, fences and page digests are verified and in memory.
pub struct Partition {
    pub(super) filter: Filter,
    /// What the manifest says about it.
    pub reference: PartitionRef,
    fences: Box<[Entry]>,
    page_digests: Bytes,
    directory: Directory,
    /// The whole file, until it is written. A small partition is often merged before that.
    unwritten_contents: RwLock<Option<Bytes>>,
    /// Held while the file is written.
    write_lock: Mutex<()>,
    is_damaged: AtomicBool,
    /// Whether a read error has been logged since the file was last written.
    has_logged_error: AtomicBool,
}

impl fmt::Debug for Partition {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.reference.fmt(formatter)
    }
}

impl Partition {
    /// Builds an unwritten partition from `entries`, which have ascending keys, unless there are none.
    pub(super) fn from_entries(
        directory: &Directory,
        name: PartitionName,
        entries: &[Entry],
    ) -> Option<Self> {
        let mut reference = PartitionRef {
            name,
            entry_count: entries.len() as u32,
            first_key: entries.first()?.get_key(),
            last_key: entries.last()?.get_key(),
            digest: Digest::default(),
        };
        let filter = Filter::from_keys(entries.iter().map(|entry| entry.get_key()));
        let fences = Box::from_iter(entries.iter().copied().step_by(PAGE_ENTRY_COUNT));
        let mut contents = Vec::with_capacity(reference.get_file_length());
        encode_entries(entries, &mut contents);
        filter.encode_into(&mut contents);
        encode_entries(&fences, &mut contents);
        let page_digests = Vec::from_iter(contents.chunks(PAGE_BYTES).map(hash_page));
        let page_digests = page_digests.into_flattened();
        contents.extend_from_slice(&page_digests);
        reference.digest = hash_page_digests(&page_digests);
        Some(Self {
            filter,
            reference,
            fences,
            page_digests: page_digests.into(),
            directory: directory.clone(),
            unwritten_contents: Some(contents.into()).into(),
            write_lock: Mutex::default(),
            is_damaged: false.into(),
            has_logged_error: false.into(),
        })
    }

    /// Reads the part of the file that stays in memory. Returns `None` if that is missing or damaged.
    pub fn open_file(
        directory: &Directory,
        reference: PartitionRef,
    ) -> Result<Option<Self>, IoError> {
        let Some(file) = directory.open_file(reference.get_file())? else {
            return Ok(None);
        };
        let start = reference.get_first_resident_page() * PAGE_BYTES;
        match directory.read_open_range(&*file, start..reference.get_file_length()) {
            Ok(suffix) => Ok(Self::from_suffix(directory, reference, &suffix)),
            Err(error) if error.is_damage() || error.is_end_of_file() => Ok(None),
            Err(error) => Err(error),
        }
    }

    /// Like [`Self::open_file`], from the `contents` of the file.
    pub(super) fn from_contents(
        directory: &Directory,
        reference: PartitionRef,
        contents: &[u8],
    ) -> Option<Self> {
        let suffix = contents.get(reference.get_first_resident_page() * PAGE_BYTES..)?;
        Self::from_suffix(directory, reference, suffix)
    }

    fn from_suffix(directory: &Directory, reference: PartitionRef, suffix: &[u8]) -> Option<Self> {
        let first_page = reference.get_first_resident_page();
        let [body, page_digests] = reference.verify_suffix(first_page, suffix)?;
        let filter_range = reference.get_filter_range();
        let (filter, fences) =
            body[filter_range.start - first_page * PAGE_BYTES..].split_at(filter_range.len());
        Some(Self {
            filter: Filter::from_bytes(filter),
            reference,
            fences: decode_entries(fences).collect(),
            page_digests: Bytes::copy_from_slice(page_digests),
            directory: directory.clone(),
            unwritten_contents: RwLock::default(),
            write_lock: Mutex::default(),
            is_damaged: false.into(),
            has_logged_error: false.into(),
        })
    }

    /// Returns the concatenated digests of the pages.
    pub fn get_page_digests(&self) -> Bytes {
        self.page_digests.clone()
    }

    /// Returns the memory that the partition takes once it is written.
    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>()
            + self.reference.get_filter_range().len()
            + size_of_val(&*self.fences)
            + self.page_digests.len()
    }

    /// Returns whether a read has failed since the file was last written.
    pub fn is_damaged(&self) -> bool {
        self.is_damaged.load(Ordering::Relaxed)
    }

    /// Reads and verifies `pages`, which must exist.
    pub fn read_pages(&self, pages: Range<usize>) -> Result<Bytes, PartitionError> {
        let reference = &self.reference;
        self.read_range(reference.get_byte_range(pages.clone()))?
            .filter(|bytes| reference.verify_pages(&self.page_digests, pages, bytes))
            .ok_or_else(|| self.mark_damaged())
    }

    /// Verifies the page digests in the file, which only the next start would read.
    pub fn scrub_page_digests(&self) -> Result<(), PartitionError> {
        let range = self.reference.get_body_length()..self.reference.get_file_length();
        match self.read_range(range)? {
            Some(bytes) if bytes == self.page_digests => Ok(()),
            _ => Err(self.mark_damaged()),
        }
    }

    /// Returns `None` if the file is unreadable.
    fn read_range(&self, range: Range<usize>) -> Result<Option<Bytes>, PartitionError> {
        if let Some(contents) = &*self.unwritten_contents.read() {
            return Ok(Some(contents.slice(range)));
        }
        let result = self.directory.read_range(self.reference.get_file(), range);
        // Execution repeats the look-ups of a block for as long as it waits.
        if let Err(error) = &result
            && !self.has_logged_error.swap(true, Ordering::Relaxed)
        {
            tracing::warn!(%error, "cannot read the id index");
        }
        match result {
            Err(error) if error.is_transient() => {
                Err(PartitionError::Unavailable(self.reference.name))
            }
            result => Ok(result.ok()),
        }
    }

    fn mark_damaged(&self) -> PartitionError {
        self.is_damaged.store(true, Ordering::Relaxed);
        PartitionError::Damaged(self.reference.name)
    }

    /// Returns the page that would hold `key`, which must not be below the first key.
    pub(super) fn find_page(&self, key: IdKey) -> usize {
        self.fences.partition_point(|fence| fence.get_key() <= key) - 1
    }

    /// Returns the entries in `pages`, which must have some.
    pub(super) fn read_entries(&self, pages: Range<usize>) -> Result<Bytes, PartitionError> {
        let max_length = self.reference.get_filter_range().start - pages.start * PAGE_BYTES;
        let mut bytes = self.read_pages(pages)?;
        bytes.truncate(max_length);
        Ok(bytes)
    }

    /// Returns the entry of `key`, which must not be below the first key.
    pub(super) fn find_entry(&self, key: IdKey) -> Result<Option<Entry>, PartitionError> {
        let page = self.find_page(key);
        let bytes = self.read_entries(page..page + 1)?;
        let entries = bytes.as_chunks().0;
        let index = entries.binary_search_by_key(&key, |&entry| Entry::from_bytes(entry).get_key());
        Ok(index.ok().map(|index| Entry::from_bytes(entries[index])))
    }

    /// Returns the size of the file if it is not yet written, and otherwise 0.
    pub(super) fn count_unwritten_bytes(&self) -> usize {
        self.unwritten_contents
            .read()
            .as_ref()
            .map_or(0, Bytes::len)
    }

    /// Writes and syncs the files of `partitions` in `directory`, unless that was done. Their entries are not synced.
    pub(super) fn write_files<'a>(
        directory: &Directory,
        partitions: impl Iterator<Item = &'a Arc<Self>>,
    ) -> Result<(), IoError> {
        let mut partitions =
            Vec::from_iter(partitions.filter(|partition| partition.count_unwritten_bytes() > 0));
        // Every caller takes the locks in this order.
        partitions.sort_by_key(|partition| partition.reference.name);
        let _guards = Vec::from_iter(
            partitions
                .iter()
                .map(|partition| partition.write_lock.lock()),
        );
        directory.commit_files(partitions.iter().filter_map(|partition| {
            let contents = partition.unwritten_contents.read().clone()?;
            Some(
                partition
                    .directory
                    .write_replacement(partition.reference.get_file(), &contents),
            )
        }))?;
        for partition in &partitions {
            *partition.unwritten_contents.write() = None;
        }
        Ok(())
    }

    /// Replaces the file with the verified `contents`. Its directory entry is not synced.
    pub(super) fn repair_file(&self, contents: &[u8]) -> Result<(), IoError> {
        let _guard = self.write_lock.lock();
        self.directory
            .replace_file(self.reference.get_file(), contents)?;
        *self.unwritten_contents.write() = None;
        self.is_damaged.store(false, Ordering::Relaxed);
        self.has_logged_error.store(false, Ordering::Relaxed);
        Ok(())
    }
}

fn encode_entries(entries: &[Entry], output: &mut Vec<u8>) {
    for entry in entries {
        output.extend_from_slice(&entry.to_bytes());
    }
}

pub(super) fn decode_entries(bytes: &[u8]) -> impl Iterator<Item = Entry> {
    bytes.as_chunks().0.iter().copied().map(Entry::from_bytes)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use heronfield_storage::OsFileSystem;

    use super::*;

    #[test]
    fn log_one_read_error_until_the_file_is_repaired() {
        let root = tempfile::tempdir().unwrap();
        let directory = Directory::new(Arc::new(OsFileSystem), root.path());
        let (name, entry) = (
            PartitionName { step: 0, level: 0 },
            Entry::from_bytes([1; _]),
        );
        let partition = Partition::from_entries(&directory, name, &[entry]).unwrap();
        let contents = partition.unwritten_contents.read().clone().unwrap();
        let log_path = root.path().join("log");
        let subscriber =
            tracing_subscriber::fmt().with_writer(std::fs::File::create(&log_path).unwrap());
        let _guard = tracing::subscriber::set_default(subscriber.finish());
        for expected_count in 1..=2 {
            partition.repair_file(&contents).unwrap();
            directory
                .remove_file(partition.reference.get_file())
                .unwrap();
            for _ in 0..3 {
                assert!(partition.read_pages(0..1).is_err());
            }
            let log = std::fs::read_to_string(&log_path).unwrap();
            assert_eq!(
                log.matches("cannot read the id index").count(),
                expected_count
            );
        }
    }
}
