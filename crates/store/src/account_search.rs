//! An account's entries, from the tree of indexes that `catalog.rs` describes.
//!
//! A query reads fewer than 64 indexes of each level, and those of the children that have the account.

use std::ops::Range;
use std::time::Instant;

use handoff_storage::{AccountIndex, AccountPage, MAX_ENTRY_PAGE_BYTES, ReadError, SUBTREE_LENGTH};
use handoff_types::{AccountId, Hash, LogEntry, Position};

use crate::StoredLog;
use crate::catalog::{NodeId, compute_account_key, find_covering_subtrees, get_subtree_positions};
use crate::error::Result;
use crate::id_search::{CONCURRENT_INDEX_COUNT, QueryBudget};
use crate::log::QUERY_TIMEOUT;
use crate::table::TableReader;
use crate::threads::map_concurrently;

/// The entries in an aligned run of this many positions take one request.
const SPAN_LENGTH: u64 = 1024;

enum Matches {
    Positions(Vec<u64>),
    /// Ranges of subtrees, for the indexes of the next lower level.
    Children(Vec<Range<u64>>),
}

struct AccountSearch<'a> {
    log: &'a StoredLog,
    account: &'a AccountId,
    key: u64,
    limit: usize,
    end: u64,
    /// From then on, the search ends as soon as it has an entry.
    deadline: Instant,
    budget: QueryBudget,
    /// The page has all of the account's entries up to its `next_position`.
    page: AccountPage,
    /// The bytes of the applications' data in `page`.
    page_bytes: usize,
}

impl AccountSearch<'_> {
    fn is_complete(&self) -> bool {
        let count = self.page.entries.len();
        count >= self.limit
            || self.page_bytes >= MAX_ENTRY_PAGE_BYTES
            || (count > 0 && Instant::now() >= self.deadline)
    }

    fn has_account(&self, entry: &LogEntry) -> bool {
        entry.iter_accounts().any(|account| account == self.account)
    }

    /// Returns the highest node up to `max_level` that covers the subtree `index` and has a hash in
    /// the catalog, with that hash. Otherwise it returns the subtree.
    fn select_node(&self, index: u64, max_level: u32) -> Result<(NodeId, Option<Hash>)> {
        for node in (1..=max_level).rev().map(|level| self.log.get_ancestor(index, level)) {
            if let Some(record) = self.log.find_record(node)? {
                return Ok((node, Some(record.accounts_hash)));
            }
        }
        Ok((NodeId::from_subtree(index), None))
    }

    fn find_matches(&self, &(node, merged_hash): &(NodeId, Option<Hash>)) -> Result<Matches> {
        let Self { log, key, budget, .. } = self;
        let Some(hash) = merged_hash else {
            let has_account = |entry: &LogEntry| self.has_account(entry);
            let positions = log.find_candidates(
                node.index,
                (|record| record.accounts_hash, *key),
                has_account,
                budget,
            );
            return positions.map(Matches::Positions);
        };
        budget.charge_index(log.get_subtrees(node).start * SUBTREE_LENGTH)?;
        match (TableReader { log, node }).find_values(hash, *key) {
            Ok(offsets) => {
                let children =
                    log.iter_children(node).zip(0..).filter(|(_, offset)| offsets.contains(offset));
                Ok(Matches::Children(children.map(|(child, _)| log.get_subtrees(child)).collect()))
            }
            Err(error) if error.is_damage() => Ok(Matches::Children(vec![log.get_subtrees(node)])),
            Err(error) => Err(error),
        }
    }

    fn add_entries(&mut self, mut positions: Vec<u64>) -> Result<()> {
        positions.retain(|position| (self.page.next_position.0..self.end).contains(position));
        let (log, mut positions) = (self.log, &positions[..]);
        while !positions.is_empty() && !self.is_complete() {
            let runs =
                positions.chunk_by(|first, second| first / SPAN_LENGTH == second / SPAN_LENGTH);
            let count = CONCURRENT_INDEX_COUNT.min(self.limit - self.page.entries.len());
            let mut spans =
                Vec::from_iter(runs.take(count).map(|run| run[0]..run[run.len() - 1] + 1));
            log.limit_spans(&mut spans);
            let results =
                map_concurrently(&spans, spans.len(), |span| log.read_positions(span.clone()));
            for (span, entries) in spans.into_iter().zip(results) {
                let entries = entries?;
                let read_end = span.start + entries.len() as u64;
                for entry in entries {
                    let has_capacity = self.page.entries.len() < self.limit
                        && self.page_bytes < MAX_ENTRY_PAGE_BYTES;
                    if has_capacity && self.has_account(&entry) {
                        self.page.next_position = entry.position.next();
                        self.page_bytes += entry.count_application_bytes();
                        self.page.entries.push(entry);
                    }
                }
                positions =
                    &positions[positions.partition_point(|position| *position < read_end)..];
                // The rest of a span of large entries precedes the later spans.
                if read_end < span.end {
                    break;
                }
            }
        }
        Ok(())
    }

    /// Extends the page to the end of `subtrees`, unless it is complete before that.
    fn search_subtrees(&mut self, subtrees: Range<u64>, max_level: u32) -> Result<()> {
        let mut index = subtrees.start.max(self.page.next_position.0 / SUBTREE_LENGTH);
        let end_index = subtrees.end.min(self.end.div_ceil(SUBTREE_LENGTH));
        // The first index fills the page of an active account.
        let mut batch_length = 1;
        while index < end_index && !self.is_complete() {
            let mut nodes = Vec::new();
            while index < end_index && nodes.len() < batch_length {
                let (node, hash) = self.select_node(index, max_level)?;
                index = self.log.get_subtrees(node).end;
                nodes.push((node, hash));
            }
            let results = map_concurrently(&nodes, batch_length, |node| self.find_matches(node));
            for ((node, _), matches) in nodes.into_iter().zip(results) {
                match matches? {
                    Matches::Positions(positions) => self.add_entries(positions)?,
                    Matches::Children(children) => (children.into_iter())
                        .try_for_each(|child| self.search_subtrees(child, node.level - 1))?,
                }
                if self.is_complete() {
                    return Ok(());
                }
                let node_end = get_subtree_positions(self.log.get_subtrees(node).end - 1).end;
                self.page.next_position = Position(node_end.min(self.end));
            }
            batch_length = CONCURRENT_INDEX_COUNT;
        }
        Ok(())
    }
}

impl StoredLog {
    /// Like [`AccountIndex::read_page`], and searches the stores wherever the history lacks entries.
    pub fn read_account_page(
        &self,
        local_index: &AccountIndex,
        account: &AccountId,
        positions: Range<u64>,
        limit: usize,
    ) -> Result<AccountPage> {
        let mut search = AccountSearch {
            log: self,
            account,
            key: compute_account_key(account),
            limit,
            end: positions.start,
            deadline: Instant::now() + QUERY_TIMEOUT / 2,
            budget: QueryBudget::default(),
            page_bytes: 0,
            page: AccountPage { entries: Vec::new(), next_position: Position(positions.start) },
        };
        while search.page.entries.is_empty() {
            let from = search.page.next_position.0;
            let storable_size = self.get_storable_size();
            let absent_position = match local_index.read_page(account, from..positions.end, limit) {
                Err(ReadError::Pruned { .. }) if from < storable_size => from,
                Err(ReadError::Gap { position }) if position.0.max(from) < storable_size => {
                    position.0.max(from)
                }
                result => return Ok(result?),
            };
            let next =
                self.history.list_present().into_iter().find(|range| range.end > absent_position);
            // Backfill may have closed the gap since that read.
            let gap_end = next.map_or(u64::MAX, |range| range.start.max(absent_position + 1));
            search.end = gap_end.min(positions.end).min(storable_size);
            if search.end <= from {
                break;
            }
            match search
                .search_subtrees(find_covering_subtrees(&(from..search.end)), self.get_top_level())
            {
                Err(error) if search.page.entries.is_empty() => return Err(error),
                _ => {}
            }
        }
        Ok(search.page)
    }
}
