//! The `x` coordinates of recently used public keys, which spare their square roots.
//!
//! A value is only a hint: decompression checks it against the curve equation, and computes the root
//! if it fails. So a collision or a concurrent write costs time and changes no result, and the
//! threads of a process share the cache without a lock.

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};

/// The cache takes 4.3 MiB once all slots have been written.
const SET_COUNT: usize = 1 << 15;
const SET_LENGTH: usize = 4;

#[repr(align(32))]
struct Root([AtomicU64; 4]);

type Sets<T> = [[T; SET_LENGTH]; SET_COUNT];

/// The tag of an unused slot is 0.
static TAGS: Sets<AtomicU16> = [const { [const { AtomicU16::new(0) }; _] }; _];
static ROOTS: Sets<Root> = [const { [const { Root([const { AtomicU64::new(0) }; 4]) }; _] }; _];

/// Returns the set index and the tag of `key`.
fn locate_key(key: &[u8; 32]) -> (usize, u16) {
    let [index, tag, ..]: [u16; 16] = bytemuck::must_cast(*key);
    (usize::from(index) % SET_COUNT, tag | 1)
}

fn find_slot(set_index: usize, tag: u16) -> Option<usize> {
    TAGS[set_index].iter().position(|other| other.load(Ordering::Relaxed) == tag)
}

pub fn find_root(key: &[u8; 32]) -> Option<[u8; 32]> {
    let (set_index, tag) = locate_key(key);
    let Root(words) = &ROOTS[set_index][find_slot(set_index, tag)?];
    Some(bytemuck::must_cast(words.each_ref().map(|word| word.load(Ordering::Relaxed))))
}

/// In a full set, `random_number` selects the slot.
pub fn insert_root(key: &[u8; 32], root: [u8; 32], random_number: u32) {
    let ((set_index, tag), words): (_, [u64; 4]) = (locate_key(key), bytemuck::must_cast(root));
    let slot_index = (find_slot(set_index, tag).or_else(|| find_slot(set_index, 0)))
        .unwrap_or(random_number as usize % SET_LENGTH);
    for (slot, word) in ROOTS[set_index][slot_index].0.iter().zip(words) {
        slot.store(word, Ordering::Relaxed);
    }
    TAGS[set_index][slot_index].store(tag, Ordering::Relaxed);
}
