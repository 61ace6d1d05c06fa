//! The `x` coordinates of recently used public keys, which spare their square roots.
//!
//! A value is only a hint: decompression checks it against the curve equation, and computes the root
//! if it fails. So a collision or a concurrent write costs time and changes no result, and the
//! threads of a process share the cache without a lock.

use std::sync::atomic::{AtomicU16, AtomicU64, Ordering};

/// The cache takes 2.1 MiB once all slots have been written.
const SLOT_COUNT: usize = 1 << 16;

#[repr(align(32))]
struct Root([AtomicU64; 4]);

/// The tag of an unused slot is 0.
static TAGS: [AtomicU16; SLOT_COUNT] = [const { AtomicU16::new(0) }; _];
static ROOTS: [Root; SLOT_COUNT] = [const { Root([const { AtomicU64::new(0) }; 4]) }; _];

/// Returns the slot index and the tag of `key`.
fn locate_key(key: &[u8; 32]) -> (usize, u16) {
    let [index, tag, ..]: [u16; 16] = bytemuck::must_cast(*key);
    (usize::from(index) % SLOT_COUNT, tag | 1)
}

pub fn find_root(key: &[u8; 32]) -> Option<[u8; 32]> {
    let (index, tag) = locate_key(key);
    let load_words = || ROOTS[index].0.each_ref().map(|word| word.load(Ordering::Relaxed));
    (TAGS[index].load(Ordering::Relaxed) == tag).then(|| bytemuck::must_cast(load_words()))
}

pub fn insert_root(key: &[u8; 32], root: [u8; 32]) {
    let ((index, tag), words): (_, [u64; 4]) = (locate_key(key), bytemuck::must_cast(root));
    for (slot, word) in ROOTS[index].0.iter().zip(words) {
        slot.store(word, Ordering::Relaxed);
    }
    TAGS[index].store(tag, Ordering::Relaxed);
}
