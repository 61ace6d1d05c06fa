//! Finds an encoding of each variant at each depth. A decoder gets the start of an earlier sample, and
//! then random bytes.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::io::{self, Read};

use handoff_types::{Randomness, encode};

use crate::{Format, list_names};

const ATTEMPT_COUNT: usize = 1_000_000;
const MAX_SAMPLE_BYTES: usize = 3000;
const MAX_TAG: usize = 40;
/// A validator set decodes only with valid addresses.
const ADDRESS: &str = "a:1";

struct RandomReader<'a> {
    randomness: &'a mut Randomness,
    pending_bytes: VecDeque<u8>,
    read_count: usize,
}

impl Read for RandomReader<'_> {
    /// Borsh reads a tag as one byte and a length as four, so those get small values.
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let is_rare_value = self.randomness.sample_index(6) == 0;
        if self.pending_bytes.is_empty() {
            let range = match buffer.len() {
                1 if is_rare_value => MAX_TAG,
                1 | 4 => 2,
                _ => 128,
            };
            self.pending_bytes.push_back(self.randomness.sample_index(range) as u8);
            self.pending_bytes.resize(buffer.len(), 0);
            if buffer.len() == 4 && is_rare_value {
                self.pending_bytes = encode(&ADDRESS).into();
            }
        }
        self.read_count += buffer.len();
        if self.read_count > MAX_SAMPLE_BYTES { Ok(0) } else { self.pending_bytes.read(buffer) }
    }
}

/// Returns the shortest sample with each name, and with each sequence of the first two names. The
/// search continues from every sample in which one name follows another for the first time.
pub fn generate_samples<T: Format>() -> Vec<Vec<u8>> {
    let randomness = &mut Randomness::from_seed(0);
    let (mut samples, mut known_pairs) = (vec![Vec::new()], BTreeSet::new());
    let mut shortest_samples = BTreeMap::<Vec<String>, Vec<u8>>::new();
    for attempt in 0..ATTEMPT_COUNT {
        let parent = &samples[randomness.sample_index(samples.len()) * (attempt % 2)];
        let pending_bytes = parent[..randomness.sample_index(parent.len() + 1)].to_vec().into();
        let mut reader = RandomReader { randomness, pending_bytes, read_count: 0 };
        let Ok(value) = T::deserialize_reader(&mut reader) else { continue };
        let (names, bytes) = (list_names(&value.describe()), encode(&value));
        for key in names.chunks(1).chain(names.get(..2)) {
            if shortest_samples.get(key).is_none_or(|shortest| shortest.len() > bytes.len()) {
                shortest_samples.insert(key.to_vec(), bytes.clone());
            }
        }
        let previous_count = known_pairs.len();
        known_pairs.extend(names.array_windows::<2>().cloned());
        samples.extend((known_pairs.len() > previous_count).then_some(bytes));
    }
    BTreeSet::from_iter(shortest_samples.into_values()).into_iter().collect()
}
