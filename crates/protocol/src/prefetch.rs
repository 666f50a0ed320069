//! Cache prefetching, which overlaps the misses of upcoming items with the work on the current one.

/// How many items before its use a cache line is requested. That is about one memory latency.
pub const PREFETCH_DISTANCE: usize = 8;

/// Returns the items to prefetch before `upcoming[0]` is processed: the one at `distance`, and at
/// the start of a sequence the ones before it too.
#[inline]
pub fn select_ahead<T>(upcoming: &[T], distance: usize, is_start: bool) -> &[T] {
    let end = upcoming.len().min(distance + 1);
    &upcoming[if is_start { 0 } else { distance.min(end) }..end]
}

/// Starts loading the cache line at the start of `value`. Does nothing except on x86-64.
#[inline]
pub fn prefetch_line<T>(value: &T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch has no effect other than on the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(std::ptr::from_ref(value).cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = value;
}
