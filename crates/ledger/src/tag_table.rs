//! A multimap from a 32-bit hash tag to a 32-bit value.
//!
//! It stores no keys: the caller confirms each candidate value against the row or record it names.
//! A large map is split into shards of this type by the low bits of the hash, so growth rebuilds
//! one small shard at a time and never pauses execution. Nothing is deleted in place; a rebuild
//! drops the entries that the caller declares dead.
//!
//! Buckets are probed linearly, and fill from the front. A miss reads only tags.

mod bucket_array;

use heronfield_protocol::prefetch::prefetch_line;
use wide::u32x4;
use zerocopy::FromBytes;

use self::bucket_array::{BucketArray, InterleavedArray};

/// For many entries and mostly misses: about 9.3 bytes per entry, and one line of tags per bucket.
pub(crate) type DenseTable = TagTable<16, 920, InterleavedArray<Bucket<16>>>;
/// For hits: about 16 bytes per entry, and nearly every probe reads a single cache line.
pub(crate) type SparseTable = TagTable<8, 560, Vec<Bucket<8>>>;

const EMPTY_TAG: u32 = 0;
/// At 60 GB of history a shard then has 100,000 entries, and is rebuilt in under a millisecond.
const MAX_SHARD_COUNT: u64 = 1 << 13;
/// The address space of a dense map (24 GiB): half as much again as the most retained records.
const MAX_SLOT_COUNT: u64 = 3 << 30;
/// How full a shard is after a rebuild, in thousandths of its capacity. The value differs by shard,
/// so that shards do not all grow at once.
const INITIAL_FILLS: std::ops::Range<u16> = 944..960;
/// A rebuild also leaves room for the entries to double, up to this many in the whole map (90 MB).
/// That makes rebuilds several times rarer in a small map, and adds under 2% at 600 million entries.
const MAX_SPARE_COUNT: u64 = 10 << 20;

/// All zeros when empty.
#[derive(Clone, Copy, FromBytes)]
#[repr(C, align(64))]
pub(crate) struct Bucket<const BUCKET_SIZE: usize> {
    tags: [u32; BUCKET_SIZE],
    values: [u32; BUCKET_SIZE],
}

impl<const BUCKET_SIZE: usize> Bucket<BUCKET_SIZE> {
    /// Returns a bit mask of the slots that hold `tag`.
    #[inline]
    fn match_tag(&self, tag: u32) -> u32 {
        let match_lanes = |tags: &[u32; 4]| {
            u32x4::from_array(*tags)
                .simd_eq(u32x4::splat(tag))
                .to_bitmask()
        };
        (self.tags.as_chunks().0.iter().rev()).fold(0, |mask, tags| mask << 4 | match_lanes(tags))
    }

    #[inline]
    fn is_full(&self) -> bool {
        self.tags[BUCKET_SIZE - 1] != EMPTY_TAG
    }
}

/// The 64-bit hash of a key: the low bits select a shard, and the high half is the tag.
#[derive(Clone, Copy, Default)]
pub(crate) struct KeyHash(pub u64);

impl KeyHash {
    /// Returns the index of the key's shard. `shard_count` is a power of two.
    #[inline]
    pub fn get_shard_index(self, shard_count: usize) -> usize {
        self.0 as usize & shard_count.wrapping_sub(1)
    }

    #[inline]
    fn get_tag(self) -> u32 {
        ((self.0 >> 32) as u32).max(EMPTY_TAG + 1)
    }
}

/// One shard. Its capacity is `MAX_LOAD` thousandths of its slots, so at least one bucket is never
/// full, which ends every probe.
#[derive(Clone)]
pub(crate) struct TagTable<const BUCKET_SIZE: usize, const MAX_LOAD: usize, Array> {
    buckets: Array,
    /// The number of insertions left before the next rebuild.
    free_count: u32,
    max_spare_count: u32,
    initial_fill: u16,
}

impl<const BUCKET_SIZE: usize, const MAX_LOAD: usize, Array> TagTable<BUCKET_SIZE, MAX_LOAD, Array>
where
    Array: BucketArray<Bucket<BUCKET_SIZE>>,
{
    /// Builds the shards of a map with room for `entry_count` that may grow to `max_entry_count`.
    /// A shard then has at most about `shard_size` entries, unless that takes too many shards.
    pub fn build_shards(
        entry_count: u64,
        max_entry_count: u64,
        shard_size: u64,
    ) -> impl Iterator<Item = Self> {
        let shard_count = (entry_count.max(max_entry_count) / shard_size)
            .clamp(1, MAX_SHARD_COUNT)
            .next_power_of_two();
        let max_bucket_count = (MAX_SLOT_COUNT / shard_count) as usize / BUCKET_SIZE;
        let arrays = Array::create_arrays(shard_count as usize, max_bucket_count);
        (arrays.into_iter().zip(INITIAL_FILLS.cycle())).map(move |(buckets, initial_fill)| {
            let mut shard = Self {
                buckets,
                free_count: 0,
                max_spare_count: (MAX_SPARE_COUNT / shard_count) as u32,
                initial_fill,
            };
            shard.reset_capacity((entry_count / shard_count) as usize, 0);
            shard
        })
    }

    /// Empties the shard and sizes it for `entry_count` entries and `spare_count` further ones.
    fn reset_capacity(&mut self, entry_count: usize, spare_count: usize) {
        let capacity = entry_count * 1000 / usize::from(self.initial_fill) + spare_count + 1;
        let bucket_count = (capacity * 1000).div_ceil(MAX_LOAD * BUCKET_SIZE);
        self.buckets.reset_buckets(bucket_count);
        self.free_count = (bucket_count * BUCKET_SIZE * MAX_LOAD / 1000) as u32;
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + self.buckets.get_length() * size_of::<Bucket<BUCKET_SIZE>>()
    }

    /// Returns the first bucket to probe. The mapping is monotonic, so a rebuild is sequential.
    #[inline]
    fn get_home_index(&self, tag: u32) -> usize {
        (u64::from(tag).wrapping_mul(self.buckets.get_length() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.buckets.get_length() {
            0
        } else {
            index + 1
        }
    }

    /// Prefetches the lines that most probes for `hash` read.
    #[inline]
    pub fn prefetch_bucket(&self, hash: KeyHash) {
        let index = self.get_home_index(hash.get_tag());
        prefetch_line(&self.buckets[index].tags);
        if size_of::<Bucket<BUCKET_SIZE>>() > 64 {
            prefetch_line(&self.buckets[index].values);
            prefetch_line(&self.buckets[self.get_next_index(index)].tags);
        }
    }

    /// Passes each value stored under the tag of `hash` to `confirm`, until that returns `Some`.
    #[inline(always)]
    pub fn find_value<T>(
        &self,
        hash: KeyHash,
        mut confirm: impl FnMut(u32) -> Option<T>,
    ) -> Option<T> {
        let tag = hash.get_tag();
        let mut index = self.get_home_index(tag);
        loop {
            let bucket = &self.buckets[index];
            let mut mask = bucket.match_tag(tag);
            while mask != 0 {
                if let Some(found) = confirm(bucket.values[mask.trailing_zeros() as usize]) {
                    return Some(found);
                }
                mask &= mask - 1;
            }
            if !bucket.is_full() {
                return None;
            }
            index = self.get_next_index(index);
        }
    }

    /// Adds an entry. If the shard is full, first rebuilds it with the values that pass `is_live`.
    #[inline]
    pub fn insert_value(&mut self, hash: KeyHash, value: u32, is_live: impl Fn(u32) -> bool) {
        if self.free_count == 0 {
            self.rebuild_buckets(is_live);
        }
        let tag = hash.get_tag();
        let mut index = self.get_home_index(tag);
        while self.buckets[index].is_full() {
            index = self.get_next_index(index);
        }
        let slot = self.buckets[index].match_tag(EMPTY_TAG).trailing_zeros();
        self.write_entry(index, slot as usize, tag, value);
    }

    #[inline]
    fn write_entry(&mut self, index: usize, slot: usize, tag: u32, value: u32) {
        let bucket = &mut self.buckets[index];
        (bucket.tags[slot], bucket.values[slot]) = (tag, value);
        self.free_count -= 1;
    }

    #[cold]
    fn rebuild_buckets(&mut self, is_live: impl Fn(u32) -> bool) {
        // Compact the live entries without a branch, which expired entries would mispredict.
        let mut entries = vec![(EMPTY_TAG, 0); self.buckets.get_length() * BUCKET_SIZE];
        let mut live_count = 0;
        for index in 0..self.buckets.get_length() {
            let bucket = &self.buckets[index];
            for (&tag, &value) in bucket.tags.iter().zip(&bucket.values) {
                entries[live_count] = (tag, value);
                live_count += usize::from((tag != EMPTY_TAG) & is_live(value));
            }
        }
        let spare_count = live_count.min(self.max_spare_count as usize);
        self.reset_capacity(live_count + 1, spare_count);
        let mut lengths = vec![0_u8; self.buckets.get_length()];
        for &(tag, value) in &entries[..live_count] {
            let mut index = self.get_home_index(tag);
            while usize::from(lengths[index]) == BUCKET_SIZE {
                index = self.get_next_index(index);
            }
            self.write_entry(index, lengths[index].into(), tag, value);
            lengths[index] += 1;
        }
    }
}

#[cfg(test)]
mod tests;
