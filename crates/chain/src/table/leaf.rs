//! The balances of 64 consecutive accounts, with the hashes of their eight pages.
//!
//! A leaf is the unit that a write copies. Many threads allocate the leaves of a loaded state, and
//! another one copies them. glibc would not let that thread reuse the memory of the originals
//! (`journal/decisions/balance-table.md`), so dropped leaves go to a pool.

use std::sync::{Arc, OnceLock};

use handoff_types::{AccountId, Amount, Hash};
use parking_lot::Mutex;

use super::ROWS_PER_PAGE;
use crate::vector::FAN_OUT;

pub(super) const LEAF_LENGTH: usize = ROWS_PER_PAGE * FAN_OUT;

/// The pool never holds more leaves than were once in use at the same time.
static POOL: Mutex<Vec<Arc<Content>>> = Mutex::new(Vec::new());

/// The order of the fields puts `hash` beside the reference count. A parent's copy reads both.
#[derive(Clone)]
#[repr(C)]
struct Content {
    hash: OnceLock<Hash>,
    /// `high_words` is `None` until a balance needs more than 64 bits.
    high_words: Option<Box<[u64; LEAF_LENGTH]>>,
    low_words: [u64; LEAF_LENGTH],
    page_hashes: [OnceLock<Hash>; FAN_OUT],
}

/// The option is `None` only during the drop.
#[derive(Clone)]
pub(super) struct Leaf(Option<Arc<Content>>);

impl Drop for Leaf {
    fn drop(&mut self) {
        if let Some(content) = self.0.take_if(|content| Arc::strong_count(content) == 1) {
            POOL.lock().push(content);
        }
    }
}

impl Content {
    fn set_balance(&mut self, offset: usize, Amount(balance): Amount) {
        let high_word = (balance >> u64::BITS) as u64;
        self.low_words[offset] = balance as u64;
        if high_word != 0 || self.high_words.is_some() {
            self.high_words.get_or_insert_with(|| Box::new([0; LEAF_LENGTH]))[offset] = high_word;
        }
    }
}

impl Leaf {
    /// The balances after those of `balances` are 0.
    pub fn new(balances: impl Iterator<Item = Amount>) -> Self {
        let (hash, high_words, page_hashes) = Default::default();
        let mut content = Content { hash, high_words, low_words: [0; LEAF_LENGTH], page_hashes };
        balances.enumerate().for_each(|(offset, balance)| content.set_balance(offset, balance));
        Self::copy_content(&content)
    }

    fn copy_content(source: &Content) -> Self {
        let Some(mut recycled) = POOL.lock().pop() else {
            return Self(Some(Arc::new(source.clone())));
        };
        let content = Arc::make_mut(&mut recycled);
        content.hash.clone_from(&source.hash);
        content.high_words.clone_from(&source.high_words);
        content.low_words = source.low_words;
        content.page_hashes.clone_from(&source.page_hashes);
        Self(Some(recycled))
    }

    fn get_content(&self) -> &Arc<Content> {
        self.0.as_ref().expect("the leaf has not been dropped")
    }

    pub fn is_shared_with(&self, other: &Self) -> bool {
        Arc::ptr_eq(self.get_content(), other.get_content())
    }

    pub fn has_equal_balances(&self, other: &Self) -> bool {
        (0..LEAF_LENGTH).all(|offset| self.get_balance(offset) == other.get_balance(offset))
    }

    #[inline]
    pub fn get_balance(&self, offset: usize) -> Amount {
        let content = self.get_content();
        let high_word = content.high_words.as_ref().map_or(0, |words| words[offset]);
        Amount(u128::from(high_word) << u64::BITS | u128::from(content.low_words[offset]))
    }

    /// Copies the leaf if it is shared, and clears the hashes that cover the row at `offset`.
    pub fn set_balance(&mut self, offset: usize, balance: Amount) {
        if Arc::strong_count(self.get_content()) > 1 {
            *self = Self::copy_content(self.get_content());
        }
        let content = Arc::make_mut(self.0.as_mut().expect("the leaf has not been dropped"));
        content.set_balance(offset, balance);
        content.hash.take();
        content.page_hashes[offset / ROWS_PER_PAGE].take();
    }

    /// Reads the reference count, only to load it into the CPU cache.
    pub fn read_header(&self) -> usize {
        Arc::strong_count(self.get_content())
    }

    /// Reads a word of each cache line, only to load them into the CPU cache.
    pub fn read_content(&self) -> usize {
        let content = self.get_content();
        let words = content.low_words.iter().step_by(8).fold(0, |sum, word| sum ^ *word as usize);
        words ^ content.page_hashes.iter().filter(|hash| hash.get().is_some()).count()
    }

    /// `accounts` are those of the leaf.
    pub fn get_page_hash_caches(&self, accounts: &[AccountId]) -> &[OnceLock<Hash>] {
        &self.get_content().page_hashes[..accounts.len().div_ceil(ROWS_PER_PAGE)]
    }

    pub fn get_hash_cache(&self) -> &OnceLock<Hash> {
        &self.get_content().hash
    }
}
