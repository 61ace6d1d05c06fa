//! The product's table and index, used as the ledger uses them.

use std::collections::{HashMap, VecDeque};
use std::path::Path;

use anyhow::{Context, Result};
use handoff_chain::{BalanceRow, BalanceTable, BufferedTable, HashIndex};
use handoff_types::{AccountId, Hash};

use crate::State;

const ROWS_PER_CHUNK: usize = 4096;
const RETAINED_CHECKPOINT_COUNT: usize = 4;

pub struct MemoryState {
    table: BufferedTable,
    index: HashIndex,
    checkpoints: VecDeque<BufferedTable>,
}

impl MemoryState {
    pub fn new(rows: &[BalanceRow]) -> Self {
        let (table, mut index) = (BalanceTable::from(rows), HashIndex::with_capacity(rows.len()));
        index.insert_items(0..rows.len(), |start| rows[start..].iter().map(|row| &row.0.0));
        table.hash_chunks();
        Self { table: table.into(), index, checkpoints: VecDeque::new() }
    }
}

impl State for MemoryState {
    fn execute_block(&mut self, changes: &[(AccountId, i128)]) -> Result<()> {
        let mut rows = HashMap::with_capacity(changes.len());
        let candidates = self.index.list_candidates(changes.iter().map(|(account, _)| &account.0));
        self.table.visit_items(candidates, |index, row| _ = rows.insert(row.0, (index, *row)));
        for (account, amount) in changes {
            let read_match =
                |index| Some((index, self.table.get_item(index).filter(|row| row.0 == *account)?));
            let row =
                rows.get(account).copied().or_else(|| self.index.find_item(&account.0, read_match));
            let (index, (_, mut balance)) = row.context("the account is absent")?;
            balance.0 = balance.0.strict_add_signed(*amount);
            rows.insert(*account, (index, (*account, balance)));
        }
        self.table.write_batch(rows.into_values().collect());
        Ok(())
    }

    fn compute_root(&mut self) -> Result<()> {
        self.table.apply_changes();
        self.checkpoints.push_front(self.table.clone());
        self.checkpoints.truncate(RETAINED_CHECKPOINT_COUNT);
        Ok(())
    }

    fn evict_caches(self, _directory: &Path) -> Result<Self> {
        Ok(self)
    }

    fn list_branch_hashes(&self) -> Vec<Hash> {
        let starts = (0..).step_by(ROWS_PER_CHUNK);
        let proofs = starts.map_while(|index| self.table.apply_changes().prove_row(index));
        proofs.flat_map(|(_, branches)| branches[2].clone()).collect()
    }
}
