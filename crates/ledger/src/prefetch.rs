//! Cache prefetching. A transfer touches five random cache lines; prefetching overlaps the misses.

/// How many operations or records have their cache misses in flight together.
pub(crate) const PREFETCH_BATCH_SIZE: usize = 32;

/// Starts loading the cache line at the start of `value`. Does nothing except on x86-64.
#[inline]
pub(crate) fn prefetch_line<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch has no effect other than on the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
