//! A hint for loops over a block that another thread has written, and that exceeds the L2 cache.

const CACHE_LINE_BYTES: usize = 64;

/// Starts to load item `index` of `items` into the CPU caches, if it exists.
#[inline]
#[cfg_attr(target_arch = "x86_64", expect(unsafe_code, reason = "the hint is an intrinsic"))]
pub fn prefetch_item<T>(items: &[T], index: usize) {
    let Some(item) = items.get(index) else { return };
    for offset in (0..size_of::<T>()).step_by(CACHE_LINE_BYTES) {
        let _address = std::ptr::from_ref(item).cast::<i8>().wrapping_add(offset);
        #[cfg(target_arch = "x86_64")]
        // SAFETY: Every x86-64 CPU has SSE, and a prefetch never faults.
        unsafe {
            std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(_address);
        }
    }
}
