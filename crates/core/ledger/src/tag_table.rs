//! A multimap from a 32-bit hash tag to a 32-bit value.
//!
//! It stores no keys: the caller confirms each candidate value against the row or record it names.
//! A large map is split into shards of this type by the low bits of the hash, so growth rebuilds
//! one small shard at a time and never pauses execution. Nothing is deleted in place; a rebuild
//! drops the entries that the caller declares dead.
//!
//! Buckets are probed linearly, and fill from the front. A miss reads only tags.

mod bucket_array;

use heronfield_prefetch::{prefetch_line, prefetch_lines};
use wide::u32x4;
use zerocopy::FromBytes;

use self::bucket_array::{BucketArray, InterleavedArray};

/// For many entries and mostly misses: about 9.3 bytes per entry, and one line of tags per bucket.
pub(crate) type DenseTable = TagTable<16, 920, InterleavedArray<Bucket<16>>>;
/// For hits: about 16 bytes per entry, and nearly every probe reads a single cache line.
pub(crate) type SparseTable = TagTable<8, 560, Vec<Bucket<8>>>;

const EMPTY_TAG: u32 = 0;
/// In buckets. The hardware does not prefetch from one run of a shard to the next.
const REBUILD_PREFETCH_DISTANCE: usize = 24;
/// At 60 GB of history a shard then has 100,000 entries, and is rebuilt in under a millisecond.
const MAX_SHARD_COUNT: u64 = 1 << 13;
/// The address space of a dense map (24 GiB): half as much again as the most retained records.
const MAX_SLOT_COUNT: u64 = 3 << 30;
/// How full a shard is after a rebuild, in thousandths of its capacity. The value differs by shard,
/// so that shards do not all grow at once.
const INITIAL_FILLS: std::ops::Range<u16> = 944..960;
/// A rebuild also leaves room for the entries to double, up to this many in the whole map (55 MB).
/// That makes rebuilds several times rarer in a small map, and adds under 2% at 600 million entries.
const MAX_SPARE_COUNT: u64 = 6 << 20;

/// Beyond this load, in thousandths, a probe for an absent key often reads more than two buckets.
const MAX_FAST_LOAD: usize = 780;
/// A map that stays below this many entries can afford slots that keep it near [`MAX_FAST_LOAD`].
const MAX_SMALL_ENTRY_COUNT: u64 = 1 << 27;
/// The most such slots in the whole map (100 MB).
const MAX_RESERVE_COUNT: u64 = 12 << 20;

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
        self.tags
            .as_chunks()
            .0
            .iter()
            .rev()
            .fold(0, |mask, tags| mask << 4 | match_lanes(tags))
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

/// Where the probe for a hash ended. Until the shard is rebuilt, a later entry with that hash is in
/// this bucket unless the bucket is full.
#[derive(Clone, Copy, Default)]
pub(crate) struct ProbeEnd {
    bucket_index: u32,
    rebuild_count: u16,
}

/// An empty slot for a hash. Any insertion into the map invalidates it.
pub(crate) struct FreeSlot {
    hash: KeyHash,
    bucket_index: usize,
    slot_index: usize,
}

impl FreeSlot {
    #[inline]
    pub fn get_hash(&self) -> KeyHash {
        self.hash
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
    max_reserve_count: u32,
    initial_fill: u16,
    /// Wraps around; a [`ProbeEnd`] is kept for fewer insertions than that takes.
    rebuild_count: u16,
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
        let is_small = entry_count.max(max_entry_count) < MAX_SMALL_ENTRY_COUNT;
        let max_reserve_count = if is_small {
            MAX_RESERVE_COUNT / shard_count
        } else {
            0
        };
        let max_bucket_count = (MAX_SLOT_COUNT / shard_count) as usize / BUCKET_SIZE;
        let arrays = Array::create_arrays(shard_count as usize, max_bucket_count);
        arrays
            .into_iter()
            .zip(INITIAL_FILLS.cycle())
            .map(move |(buckets, initial_fill)| {
                let mut shard = Self {
                    buckets,
                    free_count: 0,
                    max_spare_count: (MAX_SPARE_COUNT / shard_count) as u32,
                    max_reserve_count: max_reserve_count as u32,
                    initial_fill,
                    rebuild_count: 0,
                };
                shard.reset_capacity((entry_count / shard_count) as usize, 0);
                shard
            })
    }

    /// Empties the shard and sizes it for `entry_count` entries and `spare_count` further ones.
    pub fn reset_capacity(&mut self, entry_count: usize, spare_count: usize) {
        let capacity = entry_count * 1000 / usize::from(self.initial_fill) + spare_count + 1;
        let reserve_count = (capacity * MAX_LOAD.saturating_sub(MAX_FAST_LOAD) / MAX_FAST_LOAD)
            .min(self.max_reserve_count as usize);
        let bucket_count = ((capacity + reserve_count) * 1000).div_ceil(MAX_LOAD * BUCKET_SIZE);
        self.buckets.reset_buckets(bucket_count);
        // Each shard fills another part of its reserve, up to half, which spreads the rebuilds over time.
        let unfilled_count = reserve_count
            - reserve_count * usize::from(self.initial_fill - INITIAL_FILLS.start)
                / (2 * INITIAL_FILLS.len());
        self.free_count = (bucket_count * BUCKET_SIZE * MAX_LOAD / 1000 - unfilled_count) as u32;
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

    /// Prefetches the lines that most probes and insertions for `hash` read.
    #[inline]
    pub fn prefetch_bucket(&self, hash: KeyHash) {
        let index = self.get_home_index(hash.get_tag());
        prefetch_line(&self.buckets[index].tags);
        if size_of::<Bucket<BUCKET_SIZE>>() > 64 {
            prefetch_line(&self.buckets[index].values);
            prefetch_line(&self.buckets[self.get_next_index(index)].tags);
        }
    }

    /// Prefetches the lines that most probes for an absent `hash` read.
    #[inline]
    pub fn prefetch_tags(&self, hash: KeyHash) {
        let mut index = self.get_home_index(hash.get_tag());
        for _ in 0..3 {
            prefetch_line(&self.buckets[index].tags);
            index = self.get_next_index(index);
        }
    }

    /// Prefetches the bucket at `end`.
    #[inline]
    pub fn prefetch_end(&self, end: ProbeEnd) {
        if end.rebuild_count == self.rebuild_count {
            let bucket = &self.buckets[end.bucket_index as usize];
            prefetch_line(&bucket.tags);
            prefetch_line(&bucket.values);
        }
    }

    /// Passes each value stored under the tag of `hash` to `confirm`, until that returns `Some`.
    #[inline(always)]
    pub fn find_value<T>(&self, hash: KeyHash, confirm: impl FnMut(u32) -> Option<T>) -> Option<T> {
        self.probe_buckets(hash, confirm).ok()
    }

    /// Like [`Self::find_value`], but tells where an unsuccessful probe ended.
    #[inline(always)]
    pub fn probe_buckets<T>(
        &self,
        hash: KeyHash,
        mut confirm: impl FnMut(u32) -> Option<T>,
    ) -> Result<T, ProbeEnd> {
        let tag = hash.get_tag();
        let mut index = self.get_home_index(tag);
        loop {
            let bucket = &self.buckets[index];
            let mut mask = bucket.match_tag(tag);
            while mask != 0 {
                if let Some(found) = confirm(bucket.values[mask.trailing_zeros() as usize]) {
                    return Ok(found);
                }
                mask &= mask - 1;
            }
            if !bucket.is_full() {
                return Err(ProbeEnd {
                    bucket_index: index as u32,
                    rebuild_count: self.rebuild_count,
                });
            }
            index = self.get_next_index(index);
        }
    }

    /// Returns the slot for `hash` in the bucket at `end`, if that bucket shows that `hash` has not
    /// been inserted since the probe, and an insertion needs no rebuild.
    #[inline(always)]
    pub fn find_free_slot(&self, hash: KeyHash, end: ProbeEnd) -> Option<FreeSlot> {
        if end.rebuild_count != self.rebuild_count || self.free_count == 0 {
            return None;
        }
        let bucket_index = end.bucket_index as usize;
        let bucket = &self.buckets[bucket_index];
        (!bucket.is_full() && bucket.match_tag(hash.get_tag()) == 0).then(|| FreeSlot {
            hash,
            bucket_index,
            slot_index: bucket.match_tag(EMPTY_TAG).trailing_zeros() as usize,
        })
    }

    #[inline(always)]
    pub fn fill_slot(&mut self, slot: FreeSlot, value: u32) {
        self.write_entry(
            slot.bucket_index,
            slot.slot_index,
            slot.hash.get_tag(),
            value,
        );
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

    /// Replaces `old_value` under the tag of `hash` with `new_value`, and returns whether it was there.
    pub fn replace_value(&mut self, hash: KeyHash, old_value: u32, new_value: u32) -> bool {
        let tag = hash.get_tag();
        let mut index = self.get_home_index(tag);
        loop {
            let bucket = &mut self.buckets[index];
            let is_match =
                |&slot: &usize| (bucket.tags[slot], bucket.values[slot]) == (tag, old_value);
            if let Some(slot) = (0..BUCKET_SIZE).find(is_match) {
                bucket.values[slot] = new_value;
                return true;
            }
            if !bucket.is_full() {
                return false;
            }
            index = self.get_next_index(index);
        }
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
        let bucket_count = self.buckets.get_length();
        let mut entries = vec![(EMPTY_TAG, 0); bucket_count * BUCKET_SIZE];
        let mut live_count = 0;
        for index in 0..bucket_count {
            prefetch_lines(
                &self.buckets[(index + REBUILD_PREFETCH_DISTANCE).min(bucket_count - 1)],
            );
            let (bucket, mut count) = (&self.buckets[index], 0_usize);
            let output = &mut entries[live_count..][..BUCKET_SIZE];
            for (&tag, &value) in bucket.tags.iter().zip(&bucket.values) {
                output[count % BUCKET_SIZE] = (tag, value);
                count += usize::from((tag != EMPTY_TAG) & is_live(value));
            }
            live_count += count;
        }
        self.rebuild_count = self.rebuild_count.wrapping_add(1);
        let spare_count = live_count.min(self.max_spare_count as usize);
        self.reset_capacity(live_count + 1, spare_count);
        self.free_count -= live_count as u32;
        let mut lengths = vec![0_u8; self.buckets.get_length()];
        for &(tag, value) in &entries[..live_count] {
            let mut index = self.get_home_index(tag);
            while usize::from(lengths[index]) == BUCKET_SIZE {
                index = self.get_next_index(index);
            }
            let (bucket, slot) = (&mut self.buckets[index], usize::from(lengths[index]));
            lengths[index] = slot as u8 + 1;
            (bucket.tags[slot], bucket.values[slot]) = (tag, value);
        }
    }
}

#[cfg(test)]
mod tests;
