//! Spreading the loading of a large state over temporary threads.
//!
//! The threads only fill memory that the caller allocated. glibc would not let the caller reuse
//! memory from their arenas (`journal/measurements/large-data.md`).

const MAX_THREAD_COUNT: usize = 8;
/// About 5 ms of work. A smaller state starts no thread.
const MIN_ITEMS_PER_THREAD: usize = 100_000;

/// Calls `process_part` with the start index and the elements of each part of `elements`.
/// `item_count` is the number of accounts or ids that all parts together process.
pub fn process_in_parallel<T: Send>(
    elements: &mut [T],
    item_count: usize,
    process_part: impl Fn(usize, &mut [T]) + Sync,
) {
    let thread_count = MAX_THREAD_COUNT.min(item_count / MIN_ITEMS_PER_THREAD);
    if thread_count <= 1 || elements.is_empty() {
        return process_part(0, elements);
    }
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let part_length = elements.len().div_ceil(thread_count.min(core_count));
    std::thread::scope(|scope| {
        for (part, start) in elements.chunks_mut(part_length).zip((0..).step_by(part_length)) {
            let process_part = &process_part;
            scope.spawn(move || process_part(start, part));
        }
    });
}
