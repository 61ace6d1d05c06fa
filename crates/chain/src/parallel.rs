//! Spreading the loading of a large state over temporary threads, which inherit the caller's priority.

use std::collections::VecDeque;
use std::sync::mpsc::{self, SyncSender};

use parking_lot::Mutex;

/// About 5 ms of work. A smaller state starts no thread.
const MIN_ITEMS_PER_THREAD: usize = 100_000;
/// [`map_in_parallel`] reads this many inputs ahead for each thread.
const INPUTS_PER_THREAD: usize = 4;

fn count_threads(item_count: usize) -> usize {
    match item_count / MIN_ITEMS_PER_THREAD {
        0 | 1 => 1,
        limit => std::thread::available_parallelism().map_or(1, usize::from).min(limit),
    }
}

/// Calls `process_part` with the start index and the elements of each part of `elements`.
/// `item_count` is the number of accounts or ids that all parts together process.
pub fn process_in_parallel<T: Send>(
    elements: &mut [T],
    item_count: usize,
    process_part: impl Fn(usize, &mut [T]) + Sync,
) {
    let thread_count = count_threads(item_count);
    if thread_count == 1 || elements.is_empty() {
        return process_part(0, elements);
    }
    let part_length = elements.len().div_ceil(thread_count);
    std::thread::scope(|scope| {
        for (part, start) in elements.chunks_mut(part_length).zip((0..).step_by(part_length)) {
            let process_part = &process_part;
            scope.spawn(move || process_part(start, part));
        }
    });
}

/// Passes the result of `map_input` for each of `inputs` to `consume_output`, in order, and stops at
/// its first error. Only `map_input` runs on other threads, and only a few inputs are in memory.
/// `item_count` estimates the number of accounts or ids in all inputs together.
pub fn map_in_parallel<I: Send, O: Send, E>(
    inputs: impl IntoIterator<Item = I>,
    item_count: usize,
    map_input: impl Fn(I) -> O + Sync,
    mut consume_output: impl FnMut(O) -> Result<(), E>,
) -> Result<(), E> {
    let (mut inputs, thread_count) = (inputs.into_iter().fuse(), count_threads(item_count));
    if thread_count == 1 {
        return inputs.map(map_input).try_for_each(consume_output);
    }
    let (job_sender, jobs) = mpsc::channel::<(I, SyncSender<O>)>();
    let jobs = Mutex::new(jobs);
    let receive_job = || jobs.lock().recv();
    std::thread::scope(|scope| {
        for _ in 0..thread_count {
            scope.spawn(|| {
                while let Ok((input, output_sender)) = receive_job() {
                    // The receiver is gone if `consume_output` has failed.
                    _ = output_sender.send(map_input(input));
                }
            });
        }
        // The threads end when this closure drops `job_sender`.
        let (job_sender, mut outputs) = (job_sender, VecDeque::new());
        loop {
            for input in inputs.by_ref().take(thread_count * INPUTS_PER_THREAD - outputs.len()) {
                let (output_sender, output) = mpsc::sync_channel(1);
                job_sender.send((input, output_sender)).expect("`jobs` outlives the scope");
                outputs.push_back(output);
            }
            let Some(output) = outputs.pop_front() else { return Ok(()) };
            consume_output(output.recv().expect("`map_input` has not panicked"))?;
        }
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn outputs_keep_their_order_and_an_error_stops_an_endless_input() {
        for item_count in [0, 4 * MIN_ITEMS_PER_THREAD] {
            let mut outputs = Vec::new();
            let consume_output = |output| {
                outputs.push(output);
                if output < 1998 { Ok(()) } else { Err(output) }
            };
            assert_eq!(
                map_in_parallel(0.., item_count, |input| 2 * input, consume_output),
                Err(1998)
            );
            assert!(outputs.into_iter().eq((0..1000).map(|input| 2 * input)));
        }
    }
}
