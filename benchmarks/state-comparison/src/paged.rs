//! The state in an engine, with the product's Merkle tree.
//!
//! The engine maps each account to its row index, and each page index to its eight rows. The hashes
//! stay in memory, and so do the pages that changed since the last checkpoint. There is only one
//! version, although a node needs several. All of that favors the engine.

use std::collections::{BTreeMap, HashMap};
use std::path::Path;

use anyhow::Result;
use handoff_chain::BalanceRow;
use handoff_crypto::hash_messages;
use handoff_types::{AccountId, Hash, encode};

use crate::State;
use crate::engines::Engine;

const FAN_OUT: usize = 8;
const ROW_BYTES: usize = 48;
const PAGE_TAG: u8 = 2;
const BRANCH_TAG: u8 = 3;

fn build_account_key(account: &AccountId) -> Vec<u8> {
    [&[0][..], &account.0].concat()
}

fn build_page_key(page_index: usize) -> Vec<u8> {
    [&[1][..], &(page_index as u32).to_be_bytes()].concat()
}

fn hash_pages(pages: impl Iterator<Item = impl AsRef<[u8]>>) -> Vec<Hash> {
    hash_messages(pages, |page, buffer| {
        buffer.push(PAGE_TAG);
        buffer.extend_from_slice(page.as_ref());
    })
}

fn hash_branches<'a>(branches: impl Iterator<Item = &'a [Hash]>) -> Vec<Hash> {
    hash_messages(branches, |children, buffer| {
        buffer.push(BRANCH_TAG);
        children.iter().for_each(|child| buffer.extend_from_slice(&child.0));
    })
}

pub struct PagedState<E> {
    engine: E,
    /// The hashes of the pages, and of each level above them up to the chunks.
    levels: Vec<Vec<Hash>>,
    row_indices: HashMap<AccountId, usize>,
    changed_pages: BTreeMap<usize, Vec<u8>>,
}

impl<E: Engine> PagedState<E> {
    pub fn new(rows: &[BalanceRow], directory: &Path) -> Result<Self> {
        let engine = E::open_directory(directory)?;
        let mut accounts: Vec<_> = rows.iter().map(|row| row.0).zip(0u32..).collect();
        accounts.sort_unstable();
        let accounts =
            accounts.iter().map(|(account, index)| (build_account_key(account), encode(index)));
        let pages = rows.chunks(FAN_OUT).map(|rows| Vec::from_iter(rows.iter().flat_map(encode)));
        engine.load_entries(accounts.chain((0..).map(build_page_key).zip(pages.clone())))?;
        let mut levels = vec![hash_pages(pages)];
        for height in 0..3 {
            levels.push(hash_branches(levels[height].chunks(FAN_OUT)));
        }
        Ok(Self { engine, levels, row_indices: HashMap::new(), changed_pages: BTreeMap::new() })
    }
}

fn evict_files(directory: &Path) -> Result<()> {
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        if path.is_dir() {
            evict_files(&path)?;
        } else {
            rustix::fs::fadvise(std::fs::File::open(path)?, 0, None, rustix::fs::Advice::DontNeed)?;
        }
    }
    Ok(())
}

impl<E: Engine> State for PagedState<E> {
    fn execute_block(&mut self, changes: &[(AccountId, i128)]) -> Result<()> {
        for (account, amount) in changes {
            if !self.row_indices.contains_key(account) {
                let bytes = self.engine.read_value(&build_account_key(account))?;
                self.row_indices
                    .insert(*account, u32::from_le_bytes(bytes[..].try_into()?) as usize);
            }
            let row_index = self.row_indices[account];
            let page = self.changed_pages.entry(row_index / FAN_OUT).or_default();
            if page.is_empty() {
                *page = self.engine.read_value(&build_page_key(row_index / FAN_OUT))?;
            }
            let bytes =
                &mut page[row_index % FAN_OUT * ROW_BYTES..][size_of::<AccountId>()..ROW_BYTES];
            let balance = u128::from_le_bytes(bytes[..].try_into()?).strict_add_signed(*amount);
            bytes.copy_from_slice(&balance.to_le_bytes());
        }
        Ok(())
    }

    fn compute_root(&mut self) -> Result<()> {
        self.row_indices.clear();
        let pages = std::mem::take(&mut self.changed_pages);
        let (mut indices, mut hashes) =
            (Vec::from_iter(pages.keys().copied()), hash_pages(pages.values()));
        for level in &mut self.levels {
            indices.iter().zip(&hashes).for_each(|(index, hash)| level[*index] = *hash);
            indices.iter_mut().for_each(|index| *index /= FAN_OUT);
            indices.dedup();
            hashes =
                hash_branches(indices.iter().filter_map(|index| level.chunks(FAN_OUT).nth(*index)));
        }
        self.engine.write_entries(
            pages.into_iter().map(|(index, page)| (build_page_key(index), page)).collect(),
        )
    }

    fn evict_caches(self, directory: &Path) -> Result<Self> {
        drop(self.engine);
        evict_files(directory)?;
        Ok(Self { engine: E::open_directory(directory)?, ..self })
    }

    fn list_branch_hashes(&self) -> Vec<Hash> {
        self.levels[2].clone()
    }
}
