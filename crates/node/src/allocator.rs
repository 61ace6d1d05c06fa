//! One heap for the larger buffers of all threads, in front of the system's allocator.
//!
//! glibc gives each thread an arena, which keeps its own peak. At a high load, most of those peaks are
//! blocks, shards and batches that live for milliseconds. Fewer arenas would share their locks with threads
//! of low priority, and a mapping for each buffer would cost its page faults. This heap has no lock.
//! `journal/decisions/memory-allocator.md` has the measurements.

#![expect(unsafe_code, reason = "an allocator hands out raw memory")]

use std::alloc::{GlobalAlloc, Layout, System};
use std::cell::UnsafeCell;
use std::mem::MaybeUninit;
use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};

const UNIT_BYTES: usize = 8 << 10;
const UNITS_PER_WORD: usize = u64::BITS as usize;
/// The heap keeps at most this much resident, and only as much as was in use at once.
const HEAP_BYTES: usize = 192 << 20;
const WORD_COUNT: usize = HEAP_BYTES / UNIT_BYTES / UNITS_PER_WORD;
/// Rounding to units wastes at most a third.
const MIN_BUFFER_BYTES: usize = 2 * UNIT_BYTES;
const MAX_BUFFER_BYTES: usize = 4 << 20;
/// A smaller buffer gets only the first half of the heap, which the tables of a large state fill.
const MIN_LARGE_BUFFER_BYTES: usize = 128 << 10;

#[repr(align(4096))]
struct Memory(UnsafeCell<MaybeUninit<[u8; HEAP_BYTES]>>);

/// A `#[global_allocator]` for a node. It must be a `static`, since its buffers point into it.
pub struct BufferAllocator {
    memory: Memory,
    /// A set bit is a unit in use. A buffer is a run of units, which may span several words.
    used_units: [AtomicU64; WORD_COUNT],
}

// SAFETY: only the owner of a unit's bit accesses its memory.
unsafe impl Sync for BufferAllocator {}

fn count_units(size: usize) -> usize {
    size.div_ceil(UNIT_BYTES)
}

/// Yields the index of each word that has some of `units`, with their mask in it.
fn iter_masks(units: Range<usize>) -> impl Iterator<Item = (usize, u64)> {
    let indices = units.start / UNITS_PER_WORD..units.end.div_ceil(UNITS_PER_WORD);
    indices.map(move |index| {
        let [start, end] = [units.start, units.end]
            .map(|unit| u64::MAX.unbounded_shl(unit.saturating_sub(index * UNITS_PER_WORD) as u32));
        (index, start & !end)
    })
}

/// Returns the mask of the bits at which `word` begins a run of `length` zeros.
fn find_zero_runs(word: u64, length: usize) -> u64 {
    let (mut starts, mut covered) = (!word, 1);
    while covered < length && starts != 0 {
        let step = covered.min(length - covered);
        (starts, covered) = (starts & starts.unbounded_shr(step as u32), covered + step);
    }
    starts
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
        (MIN_BUFFER_BYTES..=MAX_BUFFER_BYTES).contains(&layout.size())
            && layout.align() <= align_of::<Memory>()
    }

    /// Returns the first `unit_count` consecutive units that were free while it read them.
    fn find_free_units(&self, unit_count: usize) -> Option<Range<usize>> {
        // The free run that ends at the present word begins here.
        let mut run_start = 0;
        let is_large = unit_count >= count_units(MIN_LARGE_BUFFER_BYTES);
        let word_count = if is_large { WORD_COUNT } else { WORD_COUNT / 2 };
        for (index, word) in self.used_units[..word_count].iter().enumerate() {
            let (word, offset) = (word.load(Ordering::Relaxed), index * UNITS_PER_WORD);
            if offset + word.trailing_zeros() as usize >= run_start + unit_count {
                return Some(run_start..run_start + unit_count);
            }
            if word == 0 {
                continue;
            }
            if let starts @ 1.. = find_zero_runs(word, unit_count) {
                let start = offset + starts.trailing_zeros() as usize;
                return Some(start..start + unit_count);
            }
            run_start = offset + UNITS_PER_WORD - word.leading_zeros() as usize;
        }
        None
    }

    /// Takes all of `units`, or none if one is in use or outside the heap.
    fn claim_units(&self, units: Range<usize>) -> bool {
        let is_refused = |&(index, mask): &(usize, u64)| {
            let set_bits = |word| (word & mask == 0).then_some(word | mask);
            (self.used_units.get(index)).is_none_or(|word| {
                word.fetch_update(Ordering::Acquire, Ordering::Relaxed, set_bits).is_err()
            })
        };
        let Some((index, _)) = iter_masks(units.clone()).find(is_refused) else { return true };
        self.release_units(units.start..units.start.max(index * UNITS_PER_WORD));
        false
    }

    fn release_units(&self, units: Range<usize>) {
        for (index, mask) in iter_masks(units).filter(|(_, mask)| *mask != 0) {
            self.used_units[index].fetch_and(!mask, Ordering::Release);
        }
    }

    /// Takes the first run of units that fits `size`. It searches again only if another thread has
    /// taken a unit meanwhile, so it never waits for one.
    fn take_units(&self, size: usize) -> Option<*mut u8> {
        let mut runs = std::iter::from_fn(|| self.find_free_units(count_units(size)));
        let units = runs.find(|units| self.claim_units(units.clone()))?;
        Some(self.get_start().wrapping_add(units.start * UNIT_BYTES))
    }

    /// Returns the first unit of `pointer`, if it is in this heap.
    #[inline]
    fn locate_buffer(&self, pointer: *mut u8) -> Option<usize> {
        let offset = pointer.addr().wrapping_sub(self.get_start().addr());
        (offset < HEAP_BYTES).then_some(offset / UNIT_BYTES)
    }

    /// Shrinks or extends the buffer at unit `start`. Returns `false` if the next units are in use.
    fn resize_buffer(&self, start: usize, old_size: usize, new_size: usize) -> bool {
        let [old_end, new_end] = [old_size, new_size].map(|size| start + count_units(size));
        if new_end > old_end {
            return self.claim_units(old_end..new_end);
        }
        self.release_units(new_end..old_end);
        true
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
            Some(start) => self.release_units(start..start + count_units(layout.size())),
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
            Some(start)
                if Self::is_eligible(new_layout)
                    && self.resize_buffer(start, layout.size(), new_size) =>
            {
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
        let sizes = [1, MIN_BUFFER_BYTES, 9 * UNIT_BYTES, 100 * UNIT_BYTES, MAX_BUFFER_BYTES];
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
    fn the_first_free_run_is_found_and_a_refused_claim_takes_nothing() {
        static ALLOCATOR: BufferAllocator = BufferAllocator::new();
        let (mut randomness, mut are_used) = (Randomness::from_seed(1), [false; 2000]);
        for _ in 0..5000 {
            let max_count = [3, 70, 300][randomness.sample_index(3)];
            let (start, count) =
                (randomness.sample_index(1000), 1 + randomness.sample_index(max_count));
            let first = are_used.windows(count).position(|run| !run.contains(&true));
            assert_eq!(ALLOCATOR.find_free_units(count), first.map(|first| first..first + count));
            let run = &mut are_used[start..start + count];
            if randomness.sample_index(8) == 0 {
                ALLOCATOR.release_units(start..start + count);
                run.fill(false);
            } else {
                let is_free = !run.contains(&true);
                assert_eq!(ALLOCATOR.claim_units(start..start + count), is_free);
                run.iter_mut().for_each(|is_used| *is_used |= is_free);
            }
        }
        let last_unit = HEAP_BYTES / UNIT_BYTES - 1;
        assert!(!ALLOCATOR.claim_units(last_unit..last_unit + 2));
        assert!(ALLOCATOR.claim_units(last_unit..last_unit + 1));
    }

    #[test]
    fn small_buffers_leave_half_of_the_heap_to_large_ones() {
        static ALLOCATOR: BufferAllocator = BufferAllocator::new();
        let counts = [MIN_BUFFER_BYTES, MAX_BUFFER_BYTES]
            .map(|size| size * std::iter::from_fn(|| ALLOCATOR.take_units(size)).count());
        assert_eq!(counts, [HEAP_BYTES / 2; 2]);
    }

    #[test]
    fn a_full_heap_falls_back_to_the_system_and_a_freed_buffer_is_reused() {
        static ALLOCATOR: BufferAllocator = BufferAllocator::new();
        const BUFFER_COUNT: usize = HEAP_BYTES / MAX_BUFFER_BYTES;
        let layout = Layout::from_size_align(MAX_BUFFER_BYTES, 1).unwrap();
        let pointers = [(); BUFFER_COUNT + 1].map(|()| unsafe { ALLOCATOR.alloc(layout) });
        let are_own = pointers.map(|pointer| ALLOCATOR.locate_buffer(pointer).is_some());
        assert_eq!(are_own, std::array::from_fn(|index| index < BUFFER_COUNT));
        assert!(!pointers[BUFFER_COUNT].is_null());
        for index in [BUFFER_COUNT, 5] {
            unsafe { ALLOCATOR.dealloc(pointers[index], layout) };
        }
        assert_eq!(unsafe { ALLOCATOR.alloc(layout) }, pointers[5]);
    }
}
