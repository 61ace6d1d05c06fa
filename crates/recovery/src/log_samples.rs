//! The times of selected log entries, which show a fork after its blocks are pruned.
//!
//! Chain time never decreases along one log. A history that resumed from an older state has a time
//! span without entries, in which the discarded history has some, so the samples enclose the longest spans.

use std::collections::BinaryHeap;
use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_storage::StorageError;

/// The samples take at most 512 KiB of a report's file.
const MAX_SAMPLE_COUNT: usize = 1 << 14;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize)]
pub(crate) struct LogSample {
    pub position: u64,
    pub timestamp_ms: u64,
}

impl LogSample {
    /// Whether no log has both this entry and exactly `log_size` entries at chain time `timestamp_ms`.
    pub fn contradicts_state(&self, log_size: u64, timestamp_ms: u64) -> bool {
        if self.position < log_size {
            self.timestamp_ms > timestamp_ms
        } else {
            self.timestamp_ms < timestamp_ms
        }
    }

    /// Whether no log has both entries.
    pub fn contradicts_sample(&self, other: &Self) -> bool {
        self.contradicts_state(other.position, other.timestamp_ms)
            || other.contradicts_state(self.position, self.timestamp_ms)
    }
}

/// Returns samples of the increasing, nonempty `ranges`, ordered by position. `read_timestamp` returns
/// `None` for an unreadable entry.
///
/// It samples the ends of each range, and then repeatedly bisects the interval whose duration is the
/// largest fraction of its age at `head_timestamp_ms`.
pub(crate) fn select_log_samples(
    ranges: &[Range<u64>],
    head_timestamp_ms: u64,
    read_timestamp: impl Fn(u64) -> Result<Option<u64>, StorageError>,
) -> Result<Vec<LogSample>, StorageError> {
    let read_sample = |position| -> Result<_, StorageError> {
        Ok(read_timestamp(position)?.map(|timestamp_ms| LogSample { position, timestamp_ms }))
    };
    let build_interval = |first: LogSample, last: LogSample| {
        let duration_ms = last.timestamp_ms.saturating_sub(first.timestamp_ms);
        let age_ms = head_timestamp_ms.saturating_sub(first.timestamp_ms).max(1);
        let priority = (u128::from(duration_ms) << 64) / u128::from(age_ms);
        (duration_ms > 0 && last.position - first.position > 1).then_some((priority, first, last))
    };
    let (mut samples, mut intervals) = (Vec::new(), BinaryHeap::new());
    for range in ranges.iter().rev().take(MAX_SAMPLE_COUNT / 2) {
        let (first, last) = (read_sample(range.start)?, read_sample(range.end - 1)?);
        samples.extend(first.into_iter().chain(last));
        intervals.extend(first.zip(last).and_then(|(first, last)| build_interval(first, last)));
    }
    while samples.len() < MAX_SAMPLE_COUNT
        && let Some((_, first, last)) = intervals.pop()
    {
        if let Some(middle) = read_sample(first.position.midpoint(last.position))? {
            samples.push(middle);
            intervals.extend(build_interval(first, middle));
            intervals.extend(build_interval(middle, last));
        }
    }
    samples.sort();
    samples.dedup();
    Ok(samples)
}

#[cfg(test)]
mod tests {
    use super::*;

    const DAY_MS: u64 = 86_400_000;

    /// A year of 4,000 entries a second has one outage, which lasts for 0.5% of its age.
    #[test]
    fn the_samples_of_a_long_log_contradict_one_discarded_entry() -> Result<(), StorageError> {
        let log_size = 4 * 365 * DAY_MS;
        for age_ms in [60_000, DAY_MS, 300 * DAY_MS] {
            let (fork_position, outage_ms) = (log_size - 4 * age_ms + 1, age_ms / 200);
            let get_timestamp =
                |position: u64| position / 4 + u64::from(position >= fork_position) * outage_ms;
            let samples =
                select_log_samples(&[0..1, 64..log_size], get_timestamp(log_size), |position| {
                    Ok(Some(get_timestamp(position)))
                })?;
            assert!(samples.len() <= MAX_SAMPLE_COUNT);
            let is_contradicted = |size, timestamp_ms| {
                samples.iter().any(|sample| sample.contradicts_state(size, timestamp_ms))
            };
            let backup_time_ms = get_timestamp(fork_position - 1) + 1;
            assert!(is_contradicted(fork_position + 1, backup_time_ms), "age_ms {age_ms}");
            assert!(!is_contradicted(fork_position, backup_time_ms), "age_ms {age_ms}");
            for size in (fork_position - 9..fork_position + 9).chain(log_size - 9..log_size) {
                assert!(!is_contradicted(size, get_timestamp(size - 1)), "size {size}");
                assert!(!is_contradicted(size, get_timestamp(size)), "size {size}");
            }
        }
        Ok(())
    }

    #[test]
    fn an_unreadable_entry_is_no_sample() -> Result<(), StorageError> {
        let read_timestamp = |position| Ok((position != 0 && position != 5).then_some(position));
        let samples = select_log_samples(&[0..2, 4..7], 10, read_timestamp)?;
        assert_eq!(Vec::from_iter(samples.iter().map(|sample| sample.position)), [1, 4, 6]);
        Ok(())
    }
}
