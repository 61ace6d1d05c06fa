//! One heap for the block-sized buffers of all threads, in front of the system's allocator.
//!
//! glibc gives each thread an arena, which keeps its own peak. At a high load, most of those peaks are
//! buffers of a block's size that live for milliseconds. Fewer arenas would share their locks with threads
//! of low priority, and a mapping for each buffer would cost its page faults. This heap has no lock.
//! `journal/decisions/memory-allocator.md` has the measurements.

#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::sync::atomic::{AtomicU64, Ordering};

const UNIT_BYTES: usize = 64 << 10;
/// A buffer is a run of units within one segment, which has one bit for each.
const SEGMENT_BYTES: usize = UNIT_BYTES * u64::BITS as usize;
/// The heap keeps at most 128 MiB resident, and only as much as was in use at once.
const SEGMENT_COUNT: usize = 32;
/// Rounding to units wastes at most a third.
const MIN_BUFFER_BYTES: usize = 2 * UNIT_BYTES;

#[repr(align(4096))]
struct Memory(UnsafeCell<MaybeUninit<[u8; SEGMENT_COUNT * SEGMENT_BYTES]>>);

/// A `#[global_allocator]` for a node. It must be a `static`, since its buffers point into it.
pub struct BufferAllocator {
    memory: Memory,
    /// A set bit is a unit in use.
    used_units: [AtomicU64; SEGMENT_COUNT],
}

// SAFETY: only the owner of a unit's bit accesses its memory.
unsafe impl Sync for BufferAllocator {}

/// Returns the mask of the lowest units that hold `size` bytes, which is from 1 to [`SEGMENT_BYTES`].
fn build_mask(size: usize) -> u64 {
    u64::MAX >> (u64::BITS as usize - size.div_ceil(UNIT_BYTES))
}

/// Returns the lowest shift at which `mask` has no bit of `used_units`.
fn find_free_run(used_units: u64, mask: u64) -> Option<u32> {
    let starts =
        (0..mask.count_ones()).fold(u64::MAX, |starts, shift| starts & (!used_units >> shift));
    (starts != 0).then(|| starts.trailing_zeros())
}

impl BufferAllocator {
    #[expect(clippy::new_without_default, reason = "the value would overflow a stack")]
    pub const fn new() -> Self {
        let memory = Memory(UnsafeCell::new(MaybeUninit::uninit()));
        Self { memory, used_units: [const { AtomicU64::new(0) }; _] }
    }

    fn get_start(&self) -> *mut u8 {
        self.memory.0.get().cast()
    }

    #[inline]
    fn is_eligible(layout: Layout) -> bool {
        (MIN_BUFFER_BYTES..=SEGMENT_BYTES).contains(&layout.size())
            && layout.align() <= align_of::<Memory>()
    }

    /// Takes the first run of units that fits `size`.
    fn take_units(&self, size: usize) -> Option<*mut u8> {
        let mask = build_mask(size);
        self.used_units.iter().enumerate().find_map(|(index, units)| {
            let mut shift = 0;
            let take_run = |used_units| {
                shift = find_free_run(used_units, mask)?;
                Some(used_units | mask << shift)
            };
            units.fetch_update(Ordering::Acquire, Ordering::Relaxed, take_run).ok()?;
            Some(self.get_start().wrapping_add(index * SEGMENT_BYTES + shift as usize * UNIT_BYTES))
        })
    }

    /// Returns the segment and the first unit of `pointer`, if it is in this heap.
    #[inline]
    fn locate_buffer(&self, pointer: *mut u8) -> Option<(&AtomicU64, usize)> {
        let offset = pointer.addr().wrapping_sub(self.get_start().addr());
        Some((self.used_units.get(offset / SEGMENT_BYTES)?, offset % SEGMENT_BYTES / UNIT_BYTES))
    }
}

// SAFETY: a buffer's units are exclusively its own from `take_units` until their bits are cleared, and
// they cover its size and alignment. Every other pointer belongs to `System`.
unsafe impl GlobalAlloc for BufferAllocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let buffer = Self::is_eligible(layout).then(|| self.take_units(layout.size()));
        // SAFETY: the caller's guarantees are the same.
        buffer.flatten().unwrap_or_else(|| unsafe { System.alloc(layout) })
    }

    #[inline]
    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match Self::is_eligible(layout).then(|| self.take_units(layout.size())).flatten() {
            // SAFETY: the buffer has that size.
            Some(buffer) => unsafe {
                buffer.write_bytes(0, layout.size());
                buffer
            },
            // SAFETY: the caller's guarantees are the same.
            None => unsafe { System.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, pointer: *mut u8, layout: Layout) {
        match self.locate_buffer(pointer) {
            Some((units, shift)) => {
                units.fetch_and(!(build_mask(layout.size()) << shift), Ordering::Release);
            }
            // SAFETY: the caller's guarantees are the same.
            None => unsafe { System.dealloc(pointer, layout) },
        }
    }

    #[inline]
    unsafe fn realloc(&self, pointer: *mut u8, layout: Layout, new_size: usize) -> *mut u8 {
        // SAFETY: the caller guarantees that the size is valid for the alignment.
        let new_layout = unsafe { Layout::from_size_align_unchecked(new_size, layout.align()) };
        match self.locate_buffer(pointer) {
            // SAFETY: the caller's guarantees are the same.
            None if !Self::is_eligible(new_layout) => unsafe {
                System.realloc(pointer, layout, new_size)
            },
            Some((units, shift))
                if Self::is_eligible(new_layout)
                    && build_mask(new_size) <= build_mask(layout.size()) =>
            {
                let surplus = build_mask(layout.size()) ^ build_mask(new_size);
                units.fetch_and(!(surplus << shift), Ordering::Release);
                pointer
            }
            // SAFETY: both allocations cover the copied bytes, and the old one has `layout`.
            _ => unsafe {
                let new_pointer = self.alloc(new_layout);
                if !new_pointer.is_null() {
                    new_pointer.copy_from_nonoverlapping(pointer, layout.size().min(new_size));
                    self.dealloc(pointer, layout);
                }
                new_pointer
            },
        }
    }
}

#[cfg(test)]
#[expect(clippy::undocumented_unsafe_blocks, reason = "each call has its buffer's layout")]
mod tests {
    use handoff_types::Randomness;

    use super::*;

    struct Buffer {
        pointer: *mut u8,
        layout: Layout,
        value: u8,
    }

    impl Buffer {
        fn get_bytes(&mut self) -> &mut [u8] {
            unsafe { std::slice::from_raw_parts_mut(self.pointer, self.layout.size()) }
        }

        /// Reads the last byte, and one of each page.
        fn assert_value(&mut self, length: usize) {
            let (value, bytes) = (self.value, &self.get_bytes()[..length]);
            assert!(bytes.iter().step_by(4096).chain(bytes.last()).all(|byte| *byte == value));
        }
    }

    fn sample_size(randomness: &mut Randomness) -> usize {
        let sizes = [1, MIN_BUFFER_BYTES, 3 * UNIT_BYTES, 20 * UNIT_BYTES, SEGMENT_BYTES];
        sizes[randomness.sample_index(sizes.len())] + randomness.sample_index(3) * 2 / 3
    }

    fn use_buffers(allocator: &BufferAllocator, seed: u64) {
        let (mut randomness, mut buffers) = (Randomness::from_seed(seed), Vec::<Buffer>::new());
        for step in 0..300 {
            let alignment = [1, 64, 4096, 1 << 16][randomness.sample_index(4)];
            let layout = Layout::from_size_align(sample_size(&mut randomness), alignment).unwrap();
            let mut buffer = if buffers.len() < 12 {
                Buffer { pointer: unsafe { allocator.alloc_zeroed(layout) }, layout, value: 0 }
            } else {
                buffers.swap_remove(randomness.sample_index(buffers.len()))
            };
            buffer.assert_value(buffer.layout.size());
            if step % 3 == 0 {
                unsafe { allocator.dealloc(buffer.pointer, buffer.layout) };
                continue;
            }
            let (old, new_size) = (buffer.layout, sample_size(&mut randomness));
            buffer.pointer = unsafe { allocator.realloc(buffer.pointer, old, new_size) };
            buffer.layout = Layout::from_size_align(new_size, old.align()).unwrap();
            assert!(buffer.pointer.addr().is_multiple_of(old.align()), "seed {seed}");
            buffer.assert_value(new_size.min(old.size()));
            let value = randomness.sample_u64() as u8;
            buffer.value = value;
            buffer.get_bytes().fill(value);
            buffers.push(buffer);
        }
        for Buffer { pointer, layout, .. } in buffers {
            unsafe { allocator.dealloc(pointer, layout) };
        }
    }

    #[test]
    fn the_buffers_of_concurrent_threads_keep_their_bytes_and_release_every_unit() {
        static ALLOCATOR: BufferAllocator = BufferAllocator::new();
        std::thread::scope(|scope| {
            (0..4).for_each(|seed| _ = scope.spawn(move || use_buffers(&ALLOCATOR, seed)));
        });
        assert!(ALLOCATOR.used_units.iter().all(|units| units.load(Ordering::Relaxed) == 0));
    }

    #[test]
    fn a_full_heap_falls_back_to_the_system_and_a_freed_buffer_is_reused() {
        static ALLOCATOR: BufferAllocator = BufferAllocator::new();
        let layout = Layout::from_size_align(SEGMENT_BYTES, 1).unwrap();
        let pointers = [(); SEGMENT_COUNT + 1].map(|()| unsafe { ALLOCATOR.alloc(layout) });
        let are_own = pointers.map(|pointer| ALLOCATOR.locate_buffer(pointer).is_some());
        assert_eq!(are_own, std::array::from_fn(|index| index < SEGMENT_COUNT));
        assert!(!pointers[SEGMENT_COUNT].is_null());
        for index in [SEGMENT_COUNT, 5] {
            unsafe { ALLOCATOR.dealloc(pointers[index], layout) };
        }
        assert_eq!(unsafe { ALLOCATOR.alloc(layout) }, pointers[5]);
    }
}
