//! The memory of a shard's buckets.

use std::marker::PhantomData;
use std::ops::{Index, IndexMut};
use std::sync::Arc;

use memmap2::{MmapOptions, MmapRaw};
use zerocopy::FromBytes;

/// The consecutive buckets of one shard that are adjacent in memory.
const RUN_LENGTH: usize = 32;

/// An array of buckets whose length changes only when it is cleared.
pub(crate) trait BucketArray<B>: IndexMut<usize, Output = B> + Sized {
    /// Returns `array_count` arrays of length zero, each of which may grow to `max_length`.
    fn create_arrays(array_count: usize, max_length: usize) -> Vec<Self>;

    fn get_length(&self) -> usize;

    /// Replaces the content with `length` zeroed buckets.
    fn reset_buckets(&mut self, length: usize);
}

impl<B: FromBytes + Clone> BucketArray<B> for Vec<B> {
    fn create_arrays(array_count: usize, _max_length: usize) -> Vec<Self> {
        vec![Vec::new(); array_count]
    }

    #[inline]
    fn get_length(&self) -> usize {
        self.len()
    }

    fn reset_buckets(&mut self, length: usize) {
        *self = vec![B::new_zeroed(); length];
    }
}

/// One of several arrays of similar length that share a mapping and grow in place.
///
/// The mapping holds the first run of every array, then the second run of every array, and so on.
/// Its resident part is therefore a prefix, which huge pages cover without waste. Separate
/// allocations of this size would each be rounded up by an eighth, and leave holes as they grow.
pub(crate) struct InterleavedArray<B> {
    mapping: Arc<MmapRaw>,
    /// The address of bucket 0, whose provenance is exposed.
    address: usize,
    /// The number of buckets from the start of one run to the start of the next.
    stride: usize,
    length: usize,
    /// No bucket at or after this index has been written.
    peak_length: usize,
    bucket_type: PhantomData<B>,
}

impl<B> InterleavedArray<B> {
    #[inline]
    fn get_pointer(&self, index: usize) -> *mut B {
        assert!(index < self.length, "the bucket index is out of bounds");
        let offset = (index / RUN_LENGTH).wrapping_mul(self.stride);
        std::ptr::with_exposed_provenance_mut::<B>(self.address)
            .wrapping_add(offset | (index % RUN_LENGTH))
    }
}

impl<B: FromBytes> BucketArray<B> for InterleavedArray<B> {
    fn create_arrays(array_count: usize, max_length: usize) -> Vec<Self> {
        const { assert!(align_of::<B>() <= 4096) };
        // With a power of two, all runs of an array would map to the same cache sets.
        let stride = (array_count | 1) * RUN_LENGTH;
        let byte_count = max_length.div_ceil(RUN_LENGTH) * stride * size_of::<B>();
        let mut options = MmapOptions::new();
        let mapping = options.len(byte_count).no_reserve_swap().map_anon();
        let mapping = Arc::new(MmapRaw::from(mapping.unwrap_or_else(|error| {
            panic!(
                "cannot reserve {byte_count} bytes of address space for the retained ids: {error}; \
                 raise `ulimit -v` or `LimitAS=`, and set vm.overcommit_memory to 0"
            )
        })));
        // A single shard is smaller than a huge page. Failure only costs speed.
        #[cfg(target_os = "linux")]
        if array_count > 1 {
            let _ = mapping.advise(memmap2::Advice::HugePage);
        }
        let create_array = |index: usize| Self {
            address: mapping.as_mut_ptr().expose_provenance() + index * RUN_LENGTH * size_of::<B>(),
            mapping: Arc::clone(&mapping),
            stride,
            length: 0,
            peak_length: 0,
            bucket_type: PhantomData,
        };
        (0..array_count).map(create_array).collect()
    }

    #[inline]
    fn get_length(&self) -> usize {
        self.length
    }

    fn reset_buckets(&mut self, length: usize) {
        let max_length = self.mapping.len() / size_of::<B>() / self.stride * RUN_LENGTH;
        assert!(
            length <= max_length,
            "a shard needs {length} buckets, but has address space for {max_length}"
        );
        self.length = length;
        // The rest is still zero. Not touching it lets a load fault its pages in from many threads.
        // The first run is always touched, or the first block of a new ledger would fault 32 MB in.
        (0..length.min(self.peak_length.max(1))).for_each(|index| self[index].zero());
        self.peak_length = self.peak_length.max(length);
    }
}

impl<B: FromBytes> Index<usize> for InterleavedArray<B> {
    type Output = B;

    #[inline]
    fn index(&self, index: usize) -> &B {
        // SAFETY: `reset_buckets` keeps every bucket inside the mapping, which is page-aligned and
        // outlives `self`. No other array has this bucket, and any bytes are a valid `B`.
        unsafe { &*self.get_pointer(index) }
    }
}

impl<B: FromBytes> IndexMut<usize> for InterleavedArray<B> {
    #[inline]
    fn index_mut(&mut self, index: usize) -> &mut B {
        // SAFETY: as in `index`, and `self` is borrowed exclusively.
        unsafe { &mut *self.get_pointer(index) }
    }
}
