//! The records of a difference between two versions of a table's chunk.
//!
//! A record has a `u16` header, the account if it is new, and the balance in little-endian order.
//!
//! | Bits of the header | Content |
//! | --- | --- |
//! | 0 to 11 | The row's offset in the chunk |
//! | 12 to 14 | The number of the balance's 16-bit words, minus 1 |
//! | 15 | Whether the account follows |

use std::any::Any;
use std::io::{self, Read};

use borsh::BorshDeserialize;
use handoff_types::{AccountId, Amount, Hash};

use super::ROWS_PER_PAGE;
use super::chunk::{CHUNK_LENGTH, TableChunk};
use super::hashing::get_cached_hash;
use super::leaf::LEAF_LENGTH;
use crate::difference::{ChunkItems, check_offset};

const WORD_COUNT_SHIFT: u32 = CHUNK_LENGTH.ilog2();
const ACCOUNT_FLAG: u16 = 1 << 15;

fn encode_record(bytes: &mut Vec<u8>, offset: usize, account: Option<&AccountId>, balance: Amount) {
    let last_word = (balance.0 | 1).ilog2() / u16::BITS;
    let flag = account.map_or(0, |_| ACCOUNT_FLAG);
    bytes.extend((flag | (last_word as u16) << WORD_COUNT_SHIFT | offset as u16).to_le_bytes());
    bytes.extend(account.map_or(&[][..], |account| &account.0));
    bytes.extend(&balance.0.to_le_bytes()[..2 * (last_word as usize + 1)]);
}

fn decode_record(bytes: &mut &[u8]) -> io::Result<(usize, Option<AccountId>, Amount)> {
    let (header, mut balance) = (u16::deserialize(bytes)?, [0; size_of::<Amount>()]);
    let account =
        (header & ACCOUNT_FLAG != 0).then(|| AccountId::deserialize(bytes)).transpose()?;
    let last_word = usize::from((header & !ACCOUNT_FLAG) >> WORD_COUNT_SHIFT);
    bytes.read_exact(&mut balance[..2 * (last_word + 1)])?;
    Ok((usize::from(header) % CHUNK_LENGTH, account, Amount(u128::from_le_bytes(balance))))
}

impl ChunkItems for TableChunk {
    fn get_item_count(&self) -> usize {
        self.get_accounts().len()
    }

    fn list_page_hashes(&self) -> Vec<Hash> {
        self.compute_root();
        let caches =
            self.iter_leaves().flat_map(|(leaf, accounts)| leaf.get_page_hash_caches(accounts));
        caches.map(get_cached_hash).collect()
    }

    fn encode_difference(&self, earlier: &dyn Any) -> Option<Vec<u8>> {
        let (earlier, mut bytes) = (earlier.downcast_ref::<Self>()?, Vec::new());
        if self.is_shared_with(earlier) {
            return Some(bytes);
        }
        let (accounts, earlier_accounts) = (self.get_accounts(), earlier.get_accounts());
        if !self.shares_accounts_with(earlier) && !accounts.starts_with(earlier_accounts) {
            return None;
        }
        let leaves = self.iter_leaves().zip(earlier.iter_leaves()).zip((0..).step_by(LEAF_LENGTH));
        for (((leaf, _), (earlier_leaf, accounts)), start) in leaves {
            if leaf.is_shared_with(earlier_leaf) {
                continue;
            }
            for offset in 0..accounts.len() {
                if leaf.get_balance(offset) != earlier_leaf.get_balance(offset) {
                    encode_record(&mut bytes, start + offset, None, leaf.get_balance(offset));
                }
            }
        }
        for offset in earlier_accounts.len()..accounts.len() {
            let (account, balance) = self.get_row(offset);
            encode_record(&mut bytes, offset, Some(&account), balance);
        }
        Some(bytes)
    }

    fn encode_pages(&self, earlier_count: usize, is_changed: &dyn Fn(usize) -> bool) -> Vec<u8> {
        let mut bytes = Vec::new();
        for (offset, account) in self.get_accounts().iter().enumerate() {
            let new_account = (offset >= earlier_count).then_some(account);
            if new_account.is_some() || is_changed(offset / ROWS_PER_PAGE) {
                let balance = self.get_leaf(offset).get_balance(offset % LEAF_LENGTH);
                encode_record(&mut bytes, offset, new_account, balance);
            }
        }
        bytes
    }

    fn apply_difference(&mut self, mut bytes: &[u8]) -> io::Result<()> {
        while !bytes.is_empty() {
            let (offset, account, balance) = decode_record(&mut bytes)?;
            check_offset(offset, self.get_item_count() + usize::from(account.is_some()))?;
            match account {
                Some(account) => self.set_row(offset, (account, balance)),
                None => self.set_balance(offset, balance),
            }
        }
        Ok(())
    }

    fn share_data(&mut self, earlier: &dyn Any) {
        if let Some(earlier) = earlier.downcast_ref() {
            self.share_equal_parts(earlier);
        }
    }
}
