//! Mutation, recombination and generation of any value that has a Borsh encoding.
//!
//! Borsh writes and reads one primitive in each call: a tag, a length, a number, a hash or a
//! signature. So an encoder splits a value into its *fields*, and a decoder asks for the fields that
//! its type needs. A field's width stands for its type. No code here names a message.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{Randomness, decode};

use crate::sampler::Sampler;

const MAX_ATTEMPTS: usize = 16;
/// The most fields in a list element that is repeated or removed.
const MAX_ELEMENT_FIELDS: usize = 96;
/// The most fields that one value takes from the pool.
const MAX_BORROWED_FIELDS: usize = 512;

type Field = Vec<u8>;

struct FieldWriter(Vec<Field>);

impl Write for FieldWriter {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.0.push(bytes.to_vec());
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn split_fields(value: &impl BorshSerialize) -> Vec<Field> {
    let mut writer = FieldWriter(Vec::new());
    value.serialize(&mut writer).expect("the writer does not fail");
    writer.0
}

/// Responds to a decoder with `fields` while their widths match, and otherwise with consecutive fields
/// of an observed value, which keeps structures such as certificates whole.
struct FieldReader<'a> {
    fields: &'a [Field],
    borrowed_fields: &'a [Field],
    borrowed_count: usize,
    pool: &'a FieldPool,
    randomness: &'a mut Randomness,
}

fn take_field<'a>(fields: &mut &'a [Field], width: usize) -> Option<&'a Field> {
    fields.first().filter(|field| field.len() == width)?;
    fields.split_off_first()
}

impl Read for FieldReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let width = buffer.len();
        let field = take_field(&mut self.fields, width).or_else(|| {
            self.borrowed_count += 1;
            take_field(&mut self.borrowed_fields, width).or_else(|| {
                self.borrowed_fields = self.pool.sample_suffix(width, self.randomness);
                self.borrowed_fields.split_off_first()
            })
        });
        if self.borrowed_count > MAX_BORROWED_FIELDS || width > MAX_PAYLOAD_BYTES {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        match field {
            Some(field) => buffer.copy_from_slice(field),
            None => buffer.fill(0),
        }
        Ok(width)
    }
}

/// Replaces a little-endian number with a near or a boundary value. Of a wider field, it changes
/// the first 16 bytes.
fn mutate_number(field: &mut [u8], randomness: &mut Randomness) {
    let (mut bytes, width) = ([0; 16], field.len().min(16));
    bytes[..width].copy_from_slice(&field[..width]);
    let (value, upper_unit) = (u128::from_le_bytes(bytes), 1_u128 << (4 * width));
    let bit = 1 << randomness.sample_index(8 * width);
    let distance = randomness.sample_choice([1, 1, 1, 2, 3, upper_unit, bit]);
    let boundary = randomness.sample_choice([0, 1, u128::MAX, value | (upper_unit - 1), bit]);
    let [above, below] = [value.wrapping_add(distance), value.wrapping_sub(distance)];
    let result = randomness.sample_choice([above, above, below, boundary, value ^ 1]);
    field[..width].copy_from_slice(&result.to_le_bytes()[..width]);
}

/// Removes, repeats or splits the first element of a list. The decoder shows where it ends.
fn resize_list<T: BorshDeserialize>(fields: &[Field], randomness: &mut Randomness) -> Option<T> {
    let read_length = |(index, field): (usize, &Field)| {
        Some((index, u32::from_le_bytes(field[..].try_into().ok()?).checked_sub(1)?))
    };
    let lists: Vec<_> = fields.iter().enumerate().filter_map(read_length).collect();
    let (index, other_count) = randomness.sample_item(&lists)?;
    let replace_element = |end: usize, element_count: usize, elements: Vec<u8>| {
        let length = other_count.checked_add(element_count as u32)?.to_le_bytes().to_vec();
        let (prefix, suffix) = (fields[..index].concat(), fields[end..].concat());
        decode::<T>(&[prefix, length, elements, suffix].concat()).ok()
    };
    let get_element = |end: usize| fields[index + 1..end].concat();
    let mut ends = (index + 2..=fields.len()).take(MAX_ELEMENT_FIELDS);
    let end = ends.find(|end| replace_element(*end, 2, get_element(*end).repeat(2)).is_some())?;
    let element = get_element(end);
    if randomness.sample_chance(25) {
        // If the element ends in a bitmap, the two parts together mean the same as it did.
        let ((last_byte, start), [mask]) = (element.split_last()?, randomness.sample_bytes());
        let parts = [start, &[last_byte & mask], start, &[last_byte & !mask]];
        return replace_element(end, 2, parts.concat());
    }
    let max_count = MAX_PAYLOAD_BYTES / element.len();
    let copy_count =
        randomness.sample_choice([0, 0, 0, 2, 2, 3, 17, 300, max_count]).min(max_count);
    replace_element(end, copy_count, element.repeat(copy_count))
}

/// The fields of recently observed values.
#[derive(Default)]
pub(super) struct FieldPool {
    values: BTreeMap<u64, Vec<Field>>,
}

impl FieldPool {
    /// Replaces the value that has the same `key`.
    pub fn insert_value(&mut self, key: u64, value: &impl BorshSerialize) {
        self.values.insert(key, split_fields(value));
    }

    /// Returns the fields of an observed value from one of `width` bytes onward, or no fields.
    fn sample_suffix(&self, width: usize, randomness: &mut Randomness) -> &[Field] {
        let suffixes = self.values.values().flat_map(|fields| {
            let starts = (0..fields.len()).filter(move |index| fields[*index].len() == width);
            starts.map(|index| &fields[index..])
        });
        randomness.sample_item(&suffixes.collect::<Vec<_>>()).unwrap_or_default()
    }

    fn join_fields<T: BorshDeserialize>(
        &self,
        fields: &[Field],
        randomness: &mut Randomness,
    ) -> Option<T> {
        let mut reader =
            FieldReader { fields, borrowed_fields: &[], borrowed_count: 0, pool: self, randomness };
        T::deserialize_reader(&mut reader).ok()
    }

    /// Returns `value` with one mutation, or `None` if no attempt decodes. A changed tag yields
    /// another variant, even one that has never been observed.
    pub fn mutate_value<T: BorshSerialize + BorshDeserialize>(
        &self,
        value: &T,
        randomness: &mut Randomness,
    ) -> Option<T> {
        let original_fields = split_fields(value);
        (0..MAX_ATTEMPTS).find_map(|_| {
            let mut fields = original_fields.clone();
            let index = randomness.sample_index(fields.len());
            match randomness.sample_index(8) {
                0 => return resize_list(&fields, randomness),
                1 => {
                    let mut tags = fields.iter_mut().filter(|field| field.len() == 1);
                    tags.nth(randomness.sample_index(3))?[0] = randomness.sample_index(32) as u8;
                }
                2 | 3 => {
                    let donors = self.sample_suffix(fields[index].len(), randomness);
                    let pairs = fields[index..].iter_mut().zip(donors);
                    (pairs.take(randomness.sample_choice([1, 5, usize::MAX])))
                        .take_while(|(field, donor)| field.len() == donor.len())
                        .for_each(|(field, donor)| field.clone_from(donor));
                }
                4 => {
                    // Equal fields stay equal, as the epochs of a header and of its parent must.
                    let mut replacement = fields[index].clone();
                    mutate_number(&mut replacement, randomness);
                    (fields.iter_mut().filter(|field| **field == original_fields[index]))
                        .for_each(|field| field.clone_from(&replacement));
                }
                _ => mutate_number(&mut fields[index], randomness),
            }
            self.join_fields(&fields, randomness)
        })
    }
}

#[cfg(test)]
mod tests {
    use borsh::{BorshDeserialize, BorshSerialize};
    use handoff_types::Randomness;

    use super::FieldPool;

    #[derive(Debug, PartialEq, BorshSerialize, BorshDeserialize)]
    enum Example {
        List { items: Vec<(u16, [u8; 32])>, counter: u64 },
        Unobserved([u8; 48]),
    }

    #[test]
    fn mutations_reach_boundaries_list_sizes_observed_values_and_other_variants() {
        let (mut pool, mut randomness) = (FieldPool::default(), Randomness::from_seed(0));
        pool.insert_value(0, &([7_u8; 32], [8_u8; 48]));
        let item = (5, [1; 32]);
        let original = Example::List { items: vec![item], counter: 9 };
        let mutants: Vec<_> =
            (0..2000).filter_map(|_| pool.mutate_value(&original, &mut randomness)).collect();
        for expected in [
            Example::List { items: vec![item], counter: 10 },
            Example::List { items: vec![item], counter: u64::MAX },
            Example::List { items: Vec::new(), counter: 9 },
            Example::List { items: vec![item; 300], counter: 9 },
            Example::List { items: vec![(5, [7; 32])], counter: 9 },
            Example::Unobserved([8; 48]),
        ] {
            assert!(mutants.contains(&expected), "no mutant is {expected:?}");
        }
    }
}
