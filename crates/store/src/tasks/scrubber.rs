//! Finding and repairing damage in one store.
//!
//! The scrubber repairs what a read has found, and what another node has asked for. It also samples the log, from
//! a random position so that many nodes share the work.

use std::time::{Duration, Instant};

use bytes::Bytes;
use handoff_types::Randomness;

use super::cursor::ScrubCursor;
use super::verifier::VerifiedSubtree;
use super::{IDLE_INTERVAL, RETRY_BACKOFF};
use crate::catalog::IndexBuilder;
use crate::catalog::NodeId;
use crate::error::Result;
use crate::stores::{Store, Task};
use crate::{StoredLog, names};

/// With each download, the existence of this many subtrees is checked.
const EXISTENCE_BATCH_LENGTH: u64 = 256;
const REQUEST_POLL_INTERVAL: Duration = Duration::from_secs(10);
/// One page of a listing.
const MAX_LISTED_REQUESTS: usize = 1000;
const MAX_REQUESTS_PER_POLL: usize = 8;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Outcome {
    Intact,
    Repaired,
    Damaged,
}

pub struct Scrubber<'a> {
    log: &'a StoredLog,
    store: &'a Store,
    download_cursor: ScrubCursor,
    existence_cursor: ScrubCursor,
    next_scrub_at: Instant,
    next_poll_at: Instant,
}

impl<'a> Scrubber<'a> {
    pub fn new(log: &'a StoredLog, store: &'a Store) -> Self {
        let now = Instant::now();
        let [download_cursor, existence_cursor] =
            [(); 2].map(|()| ScrubCursor::new(Randomness::from_os()));
        Self {
            log,
            store,
            download_cursor,
            existence_cursor,
            next_scrub_at: now,
            next_poll_at: now,
        }
    }

    /// Verifies the entries and the indexes of a subtree. Returns whether it wrote any of them again.
    fn repair_objects(&self, index: u64) -> Result<bool> {
        let (node, bucket) = (NodeId::from_subtree(index), &self.store.bucket);
        let Some(root) = self.log.find_root(node)? else { return Ok(false) };
        let add_entries = |builder: &mut IndexBuilder, entries: &[_]| {
            builder.add_entries(&self.log.settings.chain_id, entries)
        };
        let VerifiedSubtree { output: builder, mut is_repaired, .. } =
            self.log.verify_subtree(self.store, index, root, add_entries)?;
        let (record, parts) = builder.finish();
        let was_published = self.store.state.lock().is_published(index);
        for part in parts {
            if bucket.repair_object(&names::format_index_part(part.hash), part.bytes)? {
                self.store.state.lock().repair_count += u64::from(was_published);
                is_repaired = true;
            }
        }
        if self.log.find_record(node)?.is_none() {
            self.log.store_record(node, root, &record);
        }
        Ok(is_repaired)
    }

    fn repair_subtree(&self, index: u64) -> Result<Outcome> {
        let Store { bucket, state } = self.store;
        let (request_name, started_at) = (names::format_repair_request(index), Instant::now());
        match self.repair_objects(index) {
            Ok(is_repaired) => {
                state.lock().clear_damage(index, started_at);
                Ok(if is_repaired { Outcome::Repaired } else { Outcome::Intact })
            }
            Err(error) if error.is_damage() => {
                let mut state = state.lock();
                let damage = state.record_damage(index);
                damage.retry_at =
                    Instant::now() + RETRY_BACKOFF.get_delay(damage.failed_repair_count);
                damage.failed_repair_count += 1;
                let is_first_failure = damage.failed_repair_count == 1;
                drop(state);
                if is_first_failure {
                    tracing::warn!(%error, "cannot repair an object");
                }
                if !bucket.config.read_only {
                    bucket.publish_object(&request_name, Bytes::new())?;
                }
                Ok(Outcome::Damaged)
            }
            Err(error) => Err(error),
        }
    }

    /// A request is only a hint, and names a subtree by its index.
    fn serve_repair_requests(&self) -> Result<()> {
        let bucket = &self.store.bucket;
        let (requests, local_subtrees) = (
            bucket.list_names(names::REPAIR_DIRECTORY, MAX_LISTED_REQUESTS)?,
            self.log.list_local_subtrees(),
        );
        let indices = requests.iter().filter_map(|name| name.parse().ok());
        let local =
            indices.filter(|index| local_subtrees.iter().any(|range| range.contains(index)));
        for index in local.take(MAX_REQUESTS_PER_POLL) {
            if self.repair_subtree(index)? != Outcome::Damaged {
                bucket.remove_object(&names::format_repair_request(index))?;
            }
        }
        Ok(())
    }

    fn is_missing(&self, name: &str) -> Result<bool> {
        match self.store.bucket.check_existence(name) {
            Err(error) if error.is_damage() => Ok(true),
            result => result.map(|()| false),
        }
    }

    /// Returns whether the subtree is missing, and schedules each missing merged index that ends with it.
    fn check_existence(&self, index: u64) -> Result<bool> {
        let ancestors =
            (1..=self.log.get_top_level()).map(|level| self.log.get_ancestor(index, level));
        for node in ancestors.filter(|node| self.log.get_subtrees(*node).end == index + 1) {
            if !self.store.bucket.config.read_only
                && let Some(record) = self.log.find_record(node)?
                && self.is_missing(&names::format_index_part(record.accounts_hash))?
            {
                self.log.schedule_merge(node);
            }
        }
        let root = self.log.find_root(NodeId::from_subtree(index))?;
        root.map_or(Ok(false), |root| self.is_missing(&names::format_subtree(index, root)))
    }

    /// Samples the first `count` subtrees. Returns whether it repaired one. A cursor stays on a subtree
    /// whose check or repair fails, so that the error lasts as long as its cause.
    fn scrub_subtrees(&mut self, count: u64) -> Result<bool> {
        for _ in 0..EXISTENCE_BATCH_LENGTH.min(count) {
            let index = self.existence_cursor.get_index(count);
            let is_missing = self.check_existence(index)?;
            let outcome = is_missing.then(|| self.repair_subtree(index)).transpose()?;
            self.existence_cursor.advance_index();
            match outcome {
                None => {}
                Some(Outcome::Damaged) => {
                    // A long run of subtrees that nobody has published would otherwise hold the cursor.
                    self.existence_cursor.end_pass();
                    break;
                }
                Some(_) => return Ok(true),
            }
        }
        let index = self.download_cursor.get_index(count);
        let outcome = self.repair_subtree(index)?;
        self.download_cursor.advance_index();
        Ok(outcome == Outcome::Repaired)
    }

    pub fn run_step(&mut self) -> Result<Duration> {
        let (now, config) = (Instant::now(), &self.store.bucket.config);
        let state = self.store.state.lock();
        if state.identity.is_none() || state.errors.contains_key(&Task::Verifier) {
            return Ok(IDLE_INTERVAL);
        }
        let due_index =
            state.damage.iter().find(|(_, damage)| damage.retry_at <= now).map(|(index, _)| *index);
        // The publishers of a read-only store may have yet to write the newest subtree.
        let count = (state.find_first_unpublished())
            .unwrap_or(state.examined_count.saturating_sub(config.read_only.into()));
        drop(state);
        if let Some(index) = due_index {
            self.repair_subtree(index)?;
        }
        if now >= self.next_poll_at && !config.read_only {
            self.serve_repair_requests()?;
            self.next_poll_at = now + REQUEST_POLL_INTERVAL;
        }
        if now >= self.next_scrub_at && count > 0 {
            // Damage is rarely alone, so an emptied or new store is filled without a delay.
            if self.scrub_subtrees(count)? {
                return Ok(Duration::ZERO);
            }
            self.next_scrub_at = now + config.get_scrub_interval();
        }
        Ok(IDLE_INTERVAL)
    }
}
