//! A multimap from a 32-bit hash tag to a 32-bit value, at about 10 bytes per entry.
//!
//! It stores no keys: the caller confirms each candidate value against the row or record it names.
//! A large map is split into shards of this type by the low bits of the hash, so growth rebuilds
//! one small shard at a time and never pauses execution. Nothing is deleted in place; a rebuild
//! drops the entries that the caller declares dead.
//!
//! Buckets of 16 entries are probed linearly, and fill from the front. A miss reads only tags.

use crate::prefetch::prefetch_line;

const BUCKET_SIZE: usize = 16;
const EMPTY_TAG: u32 = 0;
/// A shard of this many entries is rebuilt in about 0.1 ms.
const TARGET_SHARD_SIZE: u64 = 1 << 15;
const MAX_SHARD_COUNT: u64 = 1 << 15;
/// The load factor that triggers a rebuild, in thousandths.
const MAX_LOAD: usize = 900;
/// The load factors after a rebuild. They differ by shard, so shards do not all grow at once.
const INITIAL_LOADS: std::ops::Range<usize> = 760..824;

#[derive(Clone, Copy, Default)]
#[repr(C, align(64))]
struct Bucket {
    tags: [u32; BUCKET_SIZE],
    values: [u32; BUCKET_SIZE],
}

impl Bucket {
    /// Returns a bit mask of the slots that hold `tag`.
    #[inline]
    fn match_tag(&self, tag: u32) -> u32 {
        (self.tags.iter().enumerate()).fold(0, |mask, (slot, &other)| {
            mask | u32::from(other == tag) << slot
        })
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
        self.0 as usize & (shard_count - 1)
    }

    #[inline]
    fn get_tag(self) -> u32 {
        ((self.0 >> 32) as u32).max(EMPTY_TAG + 1)
    }
}

/// One shard. At least one bucket is never full, which ends every probe.
#[derive(Clone)]
pub(crate) struct TagTable {
    buckets: Box<[Bucket]>,
    /// The number of insertions left before the next rebuild.
    free_count: u32,
    initial_load: u16,
}

impl TagTable {
    /// Builds the shards of a map with room for `entry_count` that may grow to `max_entry_count`.
    pub fn build_shards(entry_count: u64, max_entry_count: u64) -> impl Iterator<Item = Self> {
        let shard_count = (entry_count.max(max_entry_count) / TARGET_SHARD_SIZE)
            .clamp(1, MAX_SHARD_COUNT)
            .next_power_of_two();
        (INITIAL_LOADS.cycle().take(shard_count as usize))
            .map(move |load| Self::with_capacity((entry_count / shard_count) as usize, load as u16))
    }

    fn with_capacity(entry_count: usize, initial_load: u16) -> Self {
        let bucket_count = entry_count * 1000 / usize::from(initial_load) / BUCKET_SIZE + 1;
        Self {
            buckets: vec![Bucket::default(); bucket_count].into(),
            free_count: (bucket_count * BUCKET_SIZE * MAX_LOAD / 1000) as u32,
            initial_load,
        }
    }

    pub fn get_memory_bytes(&self) -> usize {
        size_of::<Self>() + size_of_val(&*self.buckets)
    }

    /// Returns the first bucket to probe. The mapping is monotonic, so a rebuild is sequential.
    #[inline]
    fn get_home_index(&self, tag: u32) -> usize {
        ((u64::from(tag) * self.buckets.len() as u64) >> 32) as usize
    }

    #[inline]
    fn get_next_index(&self, index: usize) -> usize {
        if index + 1 == self.buckets.len() {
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
        prefetch_line(&self.buckets[index].values);
        prefetch_line(&self.buckets[self.get_next_index(index)].tags);
    }

    /// Passes each value stored under the tag of `hash` to `confirm`, until that returns `Some`.
    #[inline]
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
        self.buckets[index].tags[slot] = tag;
        self.buckets[index].values[slot] = value;
        self.free_count -= 1;
    }

    #[cold]
    fn rebuild_buckets(&mut self, is_live: impl Fn(u32) -> bool) {
        // Compact the live entries without a branch, which expired entries would mispredict.
        let mut entries = vec![(EMPTY_TAG, 0); self.buckets.len() * BUCKET_SIZE];
        let mut live_count = 0;
        for bucket in &self.buckets {
            for (&tag, &value) in bucket.tags.iter().zip(&bucket.values) {
                entries[live_count] = (tag, value);
                live_count += usize::from((tag != EMPTY_TAG) & is_live(value));
            }
        }
        *self = Self::with_capacity(live_count + 1, self.initial_load);
        let mut lengths = vec![0_u8; self.buckets.len()];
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
