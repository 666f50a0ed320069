//! Cache prefetching, which overlaps the misses of upcoming items with the work on the current one.

use zerocopy::{Immutable, IntoBytes};

/// The size of a cache line.
pub const LINE_BYTES: usize = 64;

/// How many items' lines are requested together. A prefetch that misses the TLB holds up later
/// instructions, so only adjacent prefetches overlap their page walks.
pub const PREFETCH_BURST_SIZE: usize = 32;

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

/// Starts loading every cache line of `value`, which starts at a line or lies within one.
#[inline]
pub fn prefetch_lines(value: &(impl IntoBytes + Immutable)) {
    value
        .as_bytes()
        .iter()
        .step_by(LINE_BYTES)
        .for_each(prefetch_line);
}
