//! Cache prefetching, which overlaps the misses of upcoming items with the work on the current one.

/// The size of a cache line.
pub const LINE_BYTES: usize = 64;

/// How many items' lines are requested together. A prefetch that misses the TLB holds up later
/// instructions, so only adjacent prefetches overlap their page walks.
pub const PREFETCH_BURST_SIZE: usize = 32;

/// Starts loading the cache line at the start of `value`.
#[inline]
pub fn prefetch_line<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// Starts loading a cache line for every [`LINE_BYTES`] of `value`.
#[inline]
pub fn prefetch_lines<T: ?Sized>(value: &T) {
    let start = std::ptr::from_ref(value).cast::<u8>();
    for line_index in 0..size_of_val(value).div_ceil(LINE_BYTES) {
        prefetch_address(start.wrapping_add(line_index.wrapping_mul(LINE_BYTES)));
    }
}

/// Starts loading the cache line at `address`, which need not be valid. Does nothing except on x86-64.
#[inline(always)]
pub fn prefetch_address(address: *const u8) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch of any address affects only the cache.
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T0, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T0>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}
