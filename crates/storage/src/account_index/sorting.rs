//! Sorting and merging records, whose keys are uniformly distributed and may recur.

use super::run::Record;

/// Distributes the records by the high bits of their keys, which leaves little to compare. That step
/// is stable, so the records of a busy account stay in the order of their positions.
pub fn sort_records(records: &[Record]) -> Vec<Record> {
    let bit_count = records.len().max(4).ilog2() - 1;
    let select_group = |(key, _): &Record| (key >> (u64::BITS - bit_count)) as usize;
    let mut starts = vec![0_u32; (1 << bit_count) + 1];
    records.iter().for_each(|record| starts[select_group(record) + 1] += 1);
    (1..starts.len()).for_each(|index| starts[index] += starts[index - 1]);
    let (mut sorted, mut next_indices) = (vec![(0, 0); records.len()], starts.clone());
    for record in records {
        let index = &mut next_indices[select_group(record)];
        sorted[*index as usize] = *record;
        *index += 1;
    }
    starts
        .windows(2)
        .for_each(|group| sorted[group[0] as usize..group[1] as usize].sort_unstable());
    sorted
}

/// Merges inputs that each yield consecutive nonempty parts of their sorted records. The positions of
/// each input precede those of the next, so all records of a key leave an input together.
pub fn merge_records(
    mut inputs: Vec<impl Iterator<Item = Vec<Record>>>,
) -> impl Iterator<Item = Record> {
    let mut parts = Vec::from_iter(inputs.iter().map(|_| Vec::new().into_iter()));
    // The input of the previous record, and its key.
    let mut current: Option<(usize, u64)> = None;
    let get_key =
        |part: &std::vec::IntoIter<Record>| part.as_slice().first().map(|record| record.0);
    inputs
        .iter_mut()
        .zip(&mut parts)
        .for_each(|(input, part)| *part = input.next().unwrap_or_default().into_iter());
    std::iter::from_fn(move || {
        current =
            current.filter(|(index, key)| get_key(&parts[*index]) == Some(*key)).or_else(|| {
                let heads = parts
                    .iter()
                    .enumerate()
                    .filter_map(|(index, part)| Some((index, get_key(part)?)));
                heads.min_by_key(|(_, key)| *key)
            });
        let index = current?.0;
        let record = parts[index].next();
        if parts[index].len() == 0 {
            parts[index] = inputs[index].next().unwrap_or_default().into_iter();
        }
        record
    })
}

#[cfg(test)]
mod tests {
    use handoff_types::Randomness;

    use super::*;

    #[test]
    fn sorting_and_merging_equal_a_comparison_sort() {
        let mut randomness = Randomness::from_seed(1);
        for (length, key_count) in [(0, 1), (1, 1), (300, 1), (300, 7), (5000, 3000)] {
            let keys = Vec::from_iter((0..key_count).map(|_| randomness.sample_u64()));
            let sample_record = |index: u64| (keys[randomness.sample_index(key_count)], index / 2);
            let mut records = Vec::from_iter((0..length).map(sample_record));
            let runs = Vec::from_iter(records.chunks(70).map(sort_records));
            let sorted = sort_records(&records);
            let inputs = runs.iter().map(|run| run.chunks(9).map(<[Record]>::to_vec));
            records.sort_unstable();
            assert!(sorted == records, "{length} records");
            assert!(merge_records(inputs.collect()).eq(records), "{length} records");
        }
    }
}
