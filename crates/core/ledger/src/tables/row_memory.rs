//! The bytes of one table, in one mapping that its snapshots read while the owner goes on writing.
//!
//! Invariant: the owner adds a word to every snapshot's [`UndoLog`] before it gets a mutable reference to
//! that word, and a snapshot reads from the mapping only the words that its log lacks, under the log's
//! lock. So no byte is read and written at the same time.

use std::ops::Range;
use std::sync::Arc;

use heronfield_prefetch::LINE_BYTES;
use memmap2::{MmapOptions, MmapRaw};
use parking_lot::Mutex;

use crate::parallel::map_items;

/// The size of a Merkle leaf. Four accounts per leaf keep the tree at 11 bytes per account.
pub(crate) const LEAF_BYTES: usize = 256;
pub(crate) const LEAF_LINE_COUNT: usize = LEAF_BYTES / LINE_BYTES;
pub(crate) const WORD_BYTES: usize = 8;
/// A table of this size is copied, hashed and indexed on the rayon pool. In a virtual machine, the page
/// faults of new memory alone can take 4 s per GB.
const MIN_PARALLEL_BYTES: usize = 16 << 20;

/// The address space of a small table.
const SMALL_CAPACITY: usize = 1 << 20;
/// That of any other: 500 million accounts. A table that outgrows its mapping is copied.
const LARGE_CAPACITY: usize = 32 << 30;
const HEADROOM_FACTOR: usize = 8;
/// Four huge pages.
const COPY_PART_BYTES: usize = 8 << 20;

pub(crate) type Leaf = [u8; LEAF_BYTES];
pub(crate) type Line = [u8; LINE_BYTES];
pub(crate) type Word = [u8; WORD_BYTES];

/// A byte array that only grows, by zeros.
#[derive(Default)]
pub(crate) struct RowMemory {
    /// Absent while `length` is 0.
    mapping: Option<Arc<MmapRaw>>,
    /// The start of `mapping`, whose provenance is exposed.
    address: usize,
    /// A multiple of [`LEAF_BYTES`].
    length: usize,
    undo_logs: Vec<Arc<UndoLog>>,
}

impl RowMemory {
    /// Returns `leaf_count` zeroed leaves.
    pub fn with_leaves(leaf_count: usize) -> Self {
        let mut memory = Self::default();
        memory.reserve_leaves(leaf_count);
        memory
    }

    /// Appends zeroed leaves until there are at least `leaf_count`.
    #[inline]
    pub fn reserve_leaves(&mut self, leaf_count: usize) {
        let length = self.length.max(leaf_count * LEAF_BYTES);
        if length > self.mapping.as_ref().map_or(0, |mapping| mapping.len()) {
            // Snapshots keep the old mapping, which no longer changes.
            *self = self.copy_memory_into(length);
        }
        self.length = length;
    }

    /// Returns an independent copy.
    pub fn copy_memory(&self) -> Self {
        self.copy_memory_into(self.length)
    }

    /// Like [`Self::copy_memory`], but into the pages of `spare` unless that is longer or has a snapshot.
    /// Page faults are most of the cost of a copy.
    pub fn copy_memory_over(&self, mut spare: Self) -> Self {
        if spare.length > self.length || !spare.undo_logs.is_empty() {
            return self.copy_memory();
        }
        spare.reserve_leaves(self.length / LEAF_BYTES);
        spare.overwrite_prefix(self);
        spare
    }

    fn overwrite_prefix(&mut self, source: &Self) {
        let destination = self.get_bytes_mut(0..source.length);
        let parts = destination
            .chunks_mut(COPY_PART_BYTES)
            .zip(source.get_bytes(0..source.length).chunks(COPY_PART_BYTES));
        map_items(source.is_large(), parts, |(destination, source)| {
            destination.copy_from_slice(source)
        });
    }

    #[cold]
    fn copy_memory_into(&self, length: usize) -> Self {
        let mapping = match length {
            0 => return Self::default(),
            1..=SMALL_CAPACITY => reserve_mapping(SMALL_CAPACITY, SMALL_CAPACITY),
            _ => reserve_mapping(LARGE_CAPACITY, 2 * length),
        };
        // Failure only costs speed.
        #[cfg(target_os = "linux")]
        if mapping.len() > SMALL_CAPACITY {
            let _ = mapping.advise(memmap2::Advice::HugePage);
        }
        let mut copy = Self {
            address: mapping.as_mut_ptr().expose_provenance(),
            mapping: Some(Arc::new(mapping)),
            length,
            undo_logs: Vec::new(),
        };
        copy.overwrite_prefix(self);
        copy
    }

    /// Returns whether work on all rows belongs on the rayon pool.
    pub fn is_large(&self) -> bool {
        self.length >= MIN_PARALLEL_BYTES
    }

    #[inline(always)]
    fn get_pointer(&self, range: &Range<usize>) -> *mut u8 {
        assert!(range.start <= range.end && range.end <= self.length);
        // An empty slice needs an address that is not null.
        std::ptr::with_exposed_provenance_mut(self.address.wrapping_add(range.start).max(1))
    }

    #[inline(always)]
    pub fn get_bytes(&self, range: Range<usize>) -> &[u8] {
        // SAFETY: the range lies in the mapping, which `self` keeps. Writes need `&mut self`, or a
        // `MemoryPart`, which borrows `self` exclusively and reads only its own range.
        unsafe { std::slice::from_raw_parts(self.get_pointer(&range), range.len()) }
    }

    /// Returns `range`, which consists of whole words, for writing.
    #[inline(always)]
    pub fn get_bytes_mut(&mut self, range: Range<usize>) -> &mut [u8] {
        if !self.undo_logs.is_empty() {
            self.remove_finished_logs();
        }
        // SAFETY: `self` is borrowed exclusively.
        unsafe { self.open_range(range) }
    }

    #[inline(never)]
    fn remove_finished_logs(&mut self) {
        self.undo_logs.retain(|log| Arc::strong_count(log) > 1);
    }

    /// Logs `range` for every snapshot, and returns it.
    ///
    /// # Safety
    ///
    /// No other reference to `range` may exist while the result does.
    #[inline(always)]
    #[expect(
        clippy::mut_from_ref,
        reason = "the caller guarantees exclusive access"
    )]
    unsafe fn open_range(&self, range: Range<usize>) -> &mut [u8] {
        let pointer = self.get_pointer(&range);
        for log in &self.undo_logs {
            log.save_words(range.clone());
        }
        // SAFETY: the range lies in the mapping, no snapshot reads it any more, and the caller excludes other references.
        unsafe { std::slice::from_raw_parts_mut(pointer, range.len()) }
    }

    #[inline(always)]
    pub fn get_leaf(&self, leaf_index: usize) -> &Leaf {
        &self.get_bytes(get_range::<Leaf>(leaf_index)).as_chunks().0[0]
    }

    #[inline(always)]
    pub fn get_line(&self, line_index: usize) -> &Line {
        &self.get_bytes(get_range::<Line>(line_index)).as_chunks().0[0]
    }

    /// Splits the memory into parts of `part_bytes`, which different threads can write.
    pub fn split_parts(&mut self, part_bytes: usize) -> impl Iterator<Item = MemoryPart<'_>> {
        self.remove_finished_logs();
        let memory = &*self;
        (0..memory.length)
            .step_by(part_bytes)
            .map(move |start| MemoryPart {
                memory,
                range: start..memory.length.min(start + part_bytes),
            })
    }

    /// Returns the present content in chunks of `chunk_bytes`, a power of two, without copying any.
    pub fn take_snapshot(&mut self, chunk_bytes: usize) -> MemorySnapshot {
        let chunks = (0..self.length.div_ceil(chunk_bytes)).map(|_| Mutex::default());
        let log = Arc::new(UndoLog {
            mapping: self.mapping.clone(),
            length: self.length,
            chunk_bits: chunk_bytes.ilog2(),
            chunks: chunks.collect(),
        });
        self.remove_finished_logs();
        self.undo_logs.push(Arc::clone(&log));
        MemorySnapshot(log)
    }
}

/// Maps at least `min_capacity` bytes, and `preferred_capacity` if the kernel would grant [`HEADROOM_FACTOR`] times that.
/// Under `ulimit -v` or strict overcommit, the spare capacity would take what later allocations need.
fn reserve_mapping(preferred_capacity: usize, min_capacity: usize) -> MmapRaw {
    let map_bytes = |capacity| {
        MmapOptions::new()
            .len(capacity)
            .no_reserve_swap()
            .map_anon()
    };
    let has_headroom = preferred_capacity > min_capacity
        && map_bytes(HEADROOM_FACTOR * preferred_capacity).is_ok();
    let capacity = if has_headroom {
        preferred_capacity
    } else {
        min_capacity
    };
    MmapRaw::from(map_bytes(capacity).unwrap_or_else(|error| {
        panic!("cannot reserve {capacity} bytes of address space for a table: {error}")
    }))
}

/// Returns the bytes of item `index` in an array of `T`.
#[inline(always)]
pub(crate) fn get_range<T>(index: usize) -> Range<usize> {
    let start = index.wrapping_mul(size_of::<T>());
    start..start.wrapping_add(size_of::<T>())
}

/// Exclusive access to one range of a [`RowMemory`]. Offsets count from the start of the whole memory.
pub(crate) struct MemoryPart<'a> {
    memory: &'a RowMemory,
    range: Range<usize>,
}

impl MemoryPart<'_> {
    pub fn get_range(&self) -> Range<usize> {
        self.range.clone()
    }

    #[inline(always)]
    fn check_range(&self, range: Range<usize>) -> Range<usize> {
        assert!(self.range.start <= range.start && range.end <= self.range.end);
        range
    }

    #[inline(always)]
    pub fn get_bytes(&self, range: Range<usize>) -> &[u8] {
        self.memory.get_bytes(self.check_range(range))
    }

    /// See [`RowMemory::get_bytes_mut`].
    #[inline(always)]
    pub fn get_bytes_mut(&mut self, range: Range<usize>) -> &mut [u8] {
        // SAFETY: the parts are disjoint and borrow the memory exclusively, and `self` is borrowed exclusively.
        unsafe { self.memory.open_range(self.check_range(range)) }
    }
}

/// What the owner has overwritten since one snapshot, in the chunks that are still needed.
struct UndoLog {
    mapping: Option<Arc<MmapRaw>>,
    length: usize,
    chunk_bits: u32,
    chunks: Box<[Mutex<ChunkLog>]>,
}

enum ChunkLog {
    /// Offsets in the chunk with the words that were overwritten there, oldest first.
    Words(Vec<(u32, Word)>),
    /// The whole chunk, once the words would take a similar size.
    Copy(Vec<u8>),
    Released,
}

impl Default for ChunkLog {
    fn default() -> Self {
        Self::Words(Vec::new())
    }
}

impl UndoLog {
    fn get_chunk_range(&self, chunk_index: usize) -> Range<usize> {
        chunk_index << self.chunk_bits..self.length.min((chunk_index + 1) << self.chunk_bits)
    }

    /// Returns `range` of the mapping.
    ///
    /// # Safety
    ///
    /// The range must be below `length`, and not be written while the result exists.
    unsafe fn read_mapping(&self, range: Range<usize>) -> &[u8] {
        let mapping = self.mapping.as_ref().expect("a chunk has a mapping");
        // SAFETY: the mapping has at least `length` bytes, and the caller excludes writes.
        unsafe { std::slice::from_raw_parts(mapping.as_ptr().add(range.start), range.len()) }
    }

    /// Only the thread that is about to write `range` may call this.
    #[inline(never)]
    fn save_words(&self, range: Range<usize>) {
        assert!((range.start | range.end).is_multiple_of(WORD_BYTES));
        for offset in (range.start..range.end.min(self.length)).step_by(WORD_BYTES) {
            let chunk_index = offset >> self.chunk_bits;
            let mut log = self.chunks[chunk_index].lock();
            let ChunkLog::Words(words) = &mut *log else {
                continue;
            };
            let chunk_range = self.get_chunk_range(chunk_index);
            // SAFETY: the offset is below `length`, and only the caller writes this word.
            let word = unsafe { self.read_mapping(offset..offset + WORD_BYTES) };
            words.push(((offset - chunk_range.start) as u32, word.as_chunks().0[0]));
            // The limit differs by chunk, or uniform writes would copy all chunks at the same moment.
            if size_of_val(&words[..]) > chunk_range.len() * (16 + chunk_index % 16) / 64 {
                let mut copy = Vec::with_capacity(chunk_range.len());
                self.restore_chunk(chunk_range, words, &mut copy);
                *log = ChunkLog::Copy(copy);
            }
        }
    }

    /// Appends the chunk at `range` to `output`, as it was before `words` were overwritten. Those must
    /// be the chunk's locked log.
    fn restore_chunk(
        &self,
        range: Range<usize>,
        words: &mut Vec<(u32, Word)>,
        output: &mut Vec<u8>,
    ) {
        // The sort is stable, so the oldest value of each word stays.
        words.sort_by_key(|&(offset, _)| offset);
        words.dedup_by_key(|&mut (offset, _)| offset);
        let mut start = range.start;
        for (offset, word) in words.iter() {
            let end = range.start + *offset as usize;
            // SAFETY: these words are not in the log, and a write would first need its lock.
            output.extend_from_slice(unsafe { self.read_mapping(start..end) });
            output.extend_from_slice(word);
            start = end + WORD_BYTES;
        }
        // SAFETY: as above.
        output.extend_from_slice(unsafe { self.read_mapping(start..range.end) });
    }
}

/// The content of a [`RowMemory`] at one moment. Any thread can read it.
pub(crate) struct MemorySnapshot(Arc<UndoLog>);

impl MemorySnapshot {
    /// Appends chunk `chunk_index`, which must not be released, to `output`.
    pub fn read_chunk(&self, chunk_index: usize, output: &mut Vec<u8>) {
        let log = &self.0;
        match &mut *log.chunks[chunk_index].lock() {
            ChunkLog::Words(words) => {
                log.restore_chunk(log.get_chunk_range(chunk_index), words, output)
            }
            ChunkLog::Copy(bytes) => output.extend_from_slice(bytes),
            ChunkLog::Released => panic!("chunk_index {chunk_index} is released"),
        }
    }

    /// Ends the logging of chunk `chunk_index`, and frees its log.
    pub fn release_chunk(&self, chunk_index: usize) {
        *self.0.chunks[chunk_index].lock() = ChunkLog::Released;
    }

    /// Returns the memory that the snapshot needs in addition to that of the table.
    pub fn count_logged_bytes(&self) -> usize {
        let count_bytes = |log: &Mutex<ChunkLog>| match &*log.lock() {
            ChunkLog::Words(words) => words.capacity() * size_of::<(u32, Word)>(),
            ChunkLog::Copy(bytes) => bytes.len(),
            ChunkLog::Released => 0,
        };
        self.0.chunks.iter().map(count_bytes).sum()
    }
}

impl Drop for MemorySnapshot {
    /// The owner drops the log only at its next write.
    fn drop(&mut self) {
        (0..self.0.chunks.len()).for_each(|chunk_index| self.release_chunk(chunk_index));
    }
}

#[cfg(test)]
mod tests;
