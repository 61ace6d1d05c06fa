//! Fetching the history that a snapshot skipped, or that corruption destroyed.
//!
//! Log pages are verified against this node's own log root, that of a handoff or that of whole
//! subtrees, and blobs against the hashes in its epoch summaries. At most one page is requested in
//! each [`PAGE_INTERVAL`], until a peer delivers the start of a long gap and a [`Restore`] takes it over.
//! Blobs are small, so [`MAX_BLOB_REQUESTS`] of them are requested at a time,
//! and each one that arrives frees a slot.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::{Bound, Range};
use std::time::Duration;

use handoff_crypto::Transcript;
use handoff_storage::{Gap, LogPage, PageError, Scrubber, Storage, StorageError};
use handoff_types::*;

use crate::gap_search::GapSearch;
use crate::message::{HistoryExtent, LOG_PAGE_BYTES};
use crate::requests::{Context, Requests, SentRequest};
use crate::restore::{MIN_RESTORED_LENGTH, Progress, Restore};
use crate::subtree_backfill::SubtreeBackfill;
use crate::synchronizer::LocalState;
use crate::{HistoryReport, Request, Response};

/// With pages of 512 KiB, this is about 10 MB or 55,000 entries a second.
const PAGE_INTERVAL: Duration = Duration::from_millis(50);
/// How often a complete history is checked for new gaps, and a gap that no peer can fill is retried.
const SCAN_INTERVAL: Duration = Duration::from_secs(1);
/// One pass checks the blobs of this many epochs, and stops early after reading this many blobs.
const MAX_SCANNED_EPOCHS: usize = 1024;
const MAX_READ_BLOBS: usize = 16;
const MAX_BLOB_REQUESTS: usize = 32;

pub struct Backfill {
    storage: Storage,
    /// The entries below this position are not requested.
    pub min_position: u64,
    /// The log size of the newest downloaded snapshot, which the history may not have reached yet.
    snapshot_log_size: u64,
    /// As of the last pass, including the entries below `min_position`.
    missing_entry_count: u64,
    gaps: Vec<Gap>,
    /// The gap of the last request, which names the root that verifies its page.
    requested_gap: Option<Gap>,
    /// The search for each gap, by its first position.
    searches: BTreeMap<u64, GapSearch>,
    /// The peer that delivered the last full page.
    preferred_peer: Option<PublicKey>,
    page_request_count: usize,
    /// Blob requests since the last blob arrived.
    blob_attempt_count: usize,
    restore: Option<Restore>,
    /// The further threads that a restore may use.
    pub max_thread_count: usize,
    /// A restore paces the entries before this many newest ones, since it would outrun pruning.
    pub retained_log_entries: u64,
    /// The last restore stalled below this position, so no other one begins there.
    stalled_end: u64,
    subtrees: SubtreeBackfill,
    scrubber: Scrubber,
    next_scrub_at: Duration,
    has_unsynced_pages: bool,
    /// The blobs of the epochs before this one are stored or in `missing_blobs`.
    scanned_epoch: Epoch,
    missing_blobs: BTreeSet<Hash>,
    requested_blob: Hash,
    next_pass_at: Duration,
}

/// Returns the canonical encoding if `bytes` are the set or the transcript with hash `key`.
fn verify_blob(key: Hash, bytes: &[u8]) -> Option<Vec<u8>> {
    let set = decode::<ValidatorSet>(bytes).ok().filter(|set| set.get_hash() == key);
    set.map(|set| encode(&set)).or_else(|| {
        decode::<Transcript>(bytes)
            .ok()
            .filter(|transcript| transcript.get_hash() == key)
            .map(|transcript| encode(&transcript))
    })
}

impl Backfill {
    pub fn new(storage: Storage) -> Self {
        Self {
            scrubber: Scrubber::new(storage.history.clone()),
            subtrees: SubtreeBackfill::new(storage.history.clone()),
            restore: None,
            max_thread_count: 0,
            retained_log_entries: u64::MAX,
            stalled_end: 0,
            next_scrub_at: Duration::ZERO,
            searches: BTreeMap::new(),
            preferred_peer: None,
            blob_attempt_count: 0,
            storage,
            min_position: 0,
            snapshot_log_size: 0,
            missing_entry_count: 0,
            gaps: Vec::new(),
            requested_gap: None,
            page_request_count: 0,
            has_unsynced_pages: false,
            scanned_epoch: Epoch(0),
            missing_blobs: BTreeSet::new(),
            requested_blob: Hash::default(),
            next_pass_at: Duration::ZERO,
        }
    }

    /// Makes the next pass due, and lets it count what the snapshot of `log_size` entries skips.
    pub fn record_download(&mut self, log_size: u64) {
        (self.snapshot_log_size, self.next_pass_at) = (log_size, Duration::ZERO);
    }

    pub fn count_missing_entries(&self) -> u64 {
        self.missing_entry_count
    }

    pub fn count_missing_blobs(&self) -> usize {
        self.missing_blobs.len()
    }

    fn iter_searches(&self) -> impl Iterator<Item = (&Gap, &GapSearch)> {
        self.gaps.iter().map(|gap| (gap, &self.searches[&gap.positions.start]))
    }

    pub fn list_permanent_gaps(&self) -> Vec<Range<u64>> {
        let permanent = self.iter_searches().filter(|(_, search)| search.is_permanent);
        permanent.map(|(gap, _)| gap.positions.clone()).collect()
    }

    /// Reports how far this node's history extends, if it has every blob and every unpruned entry.
    pub fn build_report(
        &mut self,
        local: &LocalState,
        queried_at_ms: u64,
    ) -> Result<HistoryReport, StorageError> {
        self.scan_blobs(local)?;
        let history = &self.storage.history;
        // A snapshot that is installed meanwhile raises the size and adds a gap, so the size comes first.
        let extent = HistoryExtent { epoch: self.scanned_epoch, log_size: history.get_size() };
        let (first_retained, gaps) = (history.get_first_retained(), history.list_gaps()?);
        // The log of a node that joined after every peer had pruned begins at their horizon.
        let has_pruned_peers = matches!(&gaps[..], [gap] if gap.positions.start <= first_retained.0
            && self.list_permanent_gaps().contains(&gap.positions));
        let summary = local.snapshot.get_epoch_summary(self.scanned_epoch);
        let is_complete = summary
            .is_some_and(|summary| history.get_size() >= summary.start_position.0)
            && self.missing_blobs.is_empty()
            && !self.has_unsynced_pages
            && !history.has_unchecked_files()
            && history.find_first_unproven(first_retained.0..u64::MAX).is_none()
            && !self.subtrees.expects_pages()
            && (gaps.is_empty() || has_pruned_peers);
        let start = if has_pruned_peers { Position(gaps[0].positions.end) } else { first_retained };
        let pruning_horizon = (start > Position(0)).then_some(start);
        Ok(HistoryReport { queried_at_ms, extent: is_complete.then_some(extent), pruning_horizon })
    }

    /// Looks for missing data and, unless `is_paused`, requests some. Returns when to call again.
    pub fn run_pass(
        &mut self,
        is_paused: bool,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) -> Result<Duration, StorageError> {
        let step = |restore: &mut Restore| restore.run_step(is_paused, requests, context);
        let mut restore_deadline = Duration::MAX;
        match self.restore.as_mut().map(step).transpose()? {
            Some(Progress::Running(deadline)) => restore_deadline = deadline,
            Some(Progress::Ended(stalled_end)) => {
                (self.restore, self.stalled_end) = (None, stalled_end);
                (self.has_unsynced_pages, self.next_pass_at) = (true, Duration::ZERO);
            }
            None => {}
        }
        Ok(self.scan_history(is_paused, local, requests, context)?.min(restore_deadline))
    }

    pub fn handle_timeout(&mut self, sent: &SentRequest) {
        self.restore.iter_mut().for_each(|restore| restore.handle_timeout(sent));
    }

    pub fn handle_restored_page(
        &mut self,
        sent: &SentRequest,
        encoded_page: &[u8],
        requests: &mut Requests,
        now: Duration,
    ) {
        if let Some(restore) = &mut self.restore {
            restore.handle_page(sent, encoded_page, requests, now);
        }
    }

    /// Begins a restore of the gap from `position`, if it is long. `sent` has delivered the page before it.
    fn start_restore(
        &mut self,
        position: u64,
        sent: &SentRequest,
        local: &LocalState,
        now: Duration,
    ) -> Result<(), StorageError> {
        let history = &self.storage.history;
        if self.restore.is_some() || sent.has_timed_out || position < self.stalled_end {
            return Ok(());
        }
        let is_long = |Gap { positions, .. }: &Gap| {
            positions.start == position && positions.end - position >= MIN_RESTORED_LENGTH
        };
        // The entries of a damaged segment return to their file, one page at a time.
        let is_in_file = history.list_stored().iter().any(|stored| stored.contains(&position));
        if let Some(gap) = history.list_gaps()?.into_iter().find(is_long).filter(|_| !is_in_file) {
            let target = (history.clone(), local.view.session.chain_id);
            let paced_end = history.get_stored_size().saturating_sub(self.retained_log_entries);
            self.restore =
                Some(Restore::new(target, (gap, paced_end), sent, self.max_thread_count, now));
        }
        Ok(())
    }

    fn scan_history(
        &mut self,
        is_paused: bool,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) -> Result<Duration, StorageError> {
        let now = context.now.monotonic;
        if now < self.next_pass_at {
            return Ok(self.next_pass_at);
        }
        if now >= self.next_scrub_at {
            self.next_scrub_at = now + SCAN_INTERVAL;
            self.storage.journal.check_files()?;
            self.scrubber.run_step()?;
            self.subtrees.scrub_batch(now)?;
            // Pruning and the end of a read error can release a range too.
            self.storage.history.release_unproven()?;
        }
        self.storage.history.check_cataloged_files()?;
        self.subtrees.scan_new_subtrees(now)?;
        // The installation of a snapshot may add a gap at any time, so the size comes first.
        let stored_size = self.storage.history.get_stored_size();
        self.gaps = self.storage.history.list_gaps()?;
        let earlier_gaps = self.gaps.iter().filter(|gap| gap.positions.start < stored_size);
        self.missing_entry_count = self.snapshot_log_size.saturating_sub(stored_size)
            + earlier_gaps.map(|gap| gap.positions.end - gap.positions.start).sum::<u64>();
        self.gaps.retain_mut(|Gap { positions, .. }| {
            positions.start = positions.start.max(self.min_position);
            positions.start < positions.end
        });
        let mut previous_searches = std::mem::take(&mut self.searches);
        for start in self.gaps.iter().map(|gap| gap.positions.start) {
            let search = previous_searches.remove(&start).unwrap_or_else(|| GapSearch::new(now));
            self.searches.insert(start, search);
        }
        let has_unscanned_epochs = self.scan_blobs(local)?;
        let expects_pages = self.searches.values().any(|search| !search.is_exhausted);
        if self.has_unsynced_pages && !expects_pages {
            self.storage.history.sync_backfilled()?;
            self.has_unsynced_pages = false;
        }
        if !is_paused {
            self.subtrees.request_page(local, requests, context);
            self.request_page(local, requests, context);
            self.request_blobs(requests, context);
        }
        let expects_blobs =
            !self.missing_blobs.is_empty() && self.blob_attempt_count <= 8 * MAX_BLOB_REQUESTS;
        let is_active = has_unscanned_epochs
            || expects_pages
            || expects_blobs
            || self.subtrees.is_active()
            || self.storage.history.has_unchecked_files();
        self.next_pass_at = now + if is_active { PAGE_INTERVAL } else { SCAN_INTERVAL };
        Ok(self.next_pass_at)
    }

    /// The archive stores the current epoch's blobs. Returns whether ended epochs remain.
    fn scan_blobs(&mut self, local: &LocalState) -> Result<bool, StorageError> {
        let (epoch, mut read_count) = (local.snapshot.get_view().get_epoch(), 0);
        for key in self.storage.blobs.take_lost_keys() {
            // The read that missed the blob may have preceded its write.
            self.missing_blobs.extend((!self.storage.blobs.contains(key)?).then_some(key));
        }
        let mut scanned_keys = BTreeSet::new();
        let summaries = local.snapshot.iter_epoch_summaries(self.scanned_epoch);
        for summary in
            summaries.take_while(|summary| summary.epoch < epoch).take(MAX_SCANNED_EPOCHS)
        {
            // Consecutive epochs often have the same set.
            let keys = [summary.validator_set_hash, summary.transcript_hash];
            for key in keys.into_iter().filter(|key| scanned_keys.insert(*key)) {
                if self.storage.blobs.contains(key)? {
                    read_count += 1;
                } else {
                    self.missing_blobs.insert(key);
                }
            }
            self.scanned_epoch = summary.epoch.next();
            if read_count >= MAX_READ_BLOBS {
                break;
            }
        }
        Ok(self.scanned_epoch < epoch)
    }

    /// The gaps rotate, so that one that no peer can fill does not block the others.
    fn request_page(&mut self, local: &LocalState, requests: &mut Requests, context: &mut Context) {
        let is_exhausted = self.searches.values().all(|search| search.is_exhausted);
        let due = self.iter_searches().filter(|(_, search)| search.is_exhausted == is_exhausted);
        let mut gaps: Vec<_> = due.map(|(gap, _)| gap).collect();
        if let Some(restored) = self.restore.as_ref().map(Restore::get_positions) {
            gaps.retain(|gap| !restored.contains(&gap.positions.start));
        }
        if gaps.is_empty()
            || requests
                .iter_outstanding()
                .any(|sent| matches!(sent.request, Request::LogPage { .. }))
        {
            return;
        }
        let gap = gaps[self.page_request_count % gaps.len()].clone();
        self.page_request_count += 1;
        let (from, size) = (Position(gap.positions.start), gap.trusted_size);
        let search = self.searches.get_mut(&from.0).expect("each gap has a search");
        if let Some(peer) = search.select_peer(self.preferred_peer.take(), local, requests, context)
        {
            let is_exact = search.requires_exact_page();
            requests.send_request(peer, Request::LogPage { from, size, is_exact }, context);
            self.requested_gap = Some(gap);
        }
    }

    /// Fills the window. The keys rotate, so that blobs that no peer has do not block the others.
    fn request_blobs(&mut self, requests: &mut Requests, context: &mut Context) {
        let get_key = |sent: &SentRequest| match sent.request {
            Request::Blob(key) => Some(key),
            _ => None,
        };
        let requested: BTreeSet<_> = requests.iter_outstanding().filter_map(get_key).collect();
        let later =
            self.missing_blobs.range((Bound::Excluded(self.requested_blob), Bound::Unbounded));
        let keys = later.chain(self.missing_blobs.range(..=self.requested_blob));
        let free_count = MAX_BLOB_REQUESTS.saturating_sub(requested.len());
        for key in keys.filter(|key| !requested.contains(key)).take(free_count) {
            let Some(peer) = requests.sample_peer(|_| false, context) else { return };
            requests.send_request(peer, Request::Blob(*key), context);
            self.requested_blob = *key;
            self.blob_attempt_count += 1;
        }
    }

    fn record_refusal(&mut self, from: Position, peer: &Peer) {
        if let Some(search) = self.searches.get_mut(&from.0) {
            search.record_refusal(peer.get_identities());
        }
    }

    /// Returns whether `page` matches `sent` and belongs to the log of `size` entries with `root`.
    fn store_page(
        &mut self,
        (peer, sent): (&Peer, &SentRequest),
        page: &LogPage,
        (size, root): (u64, Hash),
        local: &LocalState,
    ) -> Result<bool, StorageError> {
        let Request::LogPage { from, size: requested_size, is_exact } = sent.request else {
            return Ok(false);
        };
        if size > requested_size || (is_exact && page.frontier.get_size() != from.0) {
            return Ok(false);
        }
        let history = &self.storage.history;
        let list_gap_ranges = || -> Result<Vec<_>, StorageError> {
            Ok(history.list_gaps()?.into_iter().map(|gap| gap.positions).collect())
        };
        let previous_gaps = list_gap_ranges()?;
        match history.insert_page(&local.view.session.chain_id, page, size, root) {
            Err(PageError::Storage(error)) => return Err(error),
            Err(PageError::Invalid { .. }) => return Ok(false),
            Ok(()) => {}
        }
        let gaps = list_gap_ranges()?;
        self.has_unsynced_pages |= gaps != previous_gaps;
        if gaps.iter().any(|gap| gap.start == from.0 && previous_gaps.contains(gap)) {
            self.record_refusal(from, peer);
        } else if sent.response_bytes >= LOG_PAGE_BYTES / 2 {
            self.preferred_peer = Some(sent.peer);
        }
        Ok(true)
    }

    pub fn handle_response(
        &mut self,
        (peer, sent): (&Peer, &SentRequest),
        response: Response,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) -> Result<(), StorageError> {
        let now = context.now.monotonic;
        let is_valid = match (sent.request, response) {
            (Request::LogRange { .. }, response) => {
                if let Some(restore) = &mut self.restore {
                    restore.handle_refusal(sent, &response, requests, now);
                }
                return Ok(());
            }
            (request, response @ (Response::Unavailable | Response::Busy)) => {
                if let (Request::LogPage { from, .. }, Response::Unavailable) = (request, response)
                {
                    self.record_refusal(from, peer);
                }
                requests.defer_peer(sent.peer, now);
                return Ok(());
            }
            (Request::Blob(key), Response::Bytes(bytes)) => {
                let blob = verify_blob(key, &bytes);
                if let Some(blob) = &blob {
                    self.storage.blobs.put(key, blob)?;
                    self.missing_blobs.remove(&key);
                    self.blob_attempt_count = 0;
                    self.request_blobs(requests, context);
                }
                blob.is_some()
            }
            (Request::LogPage { size, .. }, Response::LogPage(page)) => {
                let gap = self.requested_gap.as_ref().filter(|gap| gap.trusted_size == size);
                let Some(root) = gap.map(|gap| gap.trusted_root) else { return Ok(()) };
                let is_valid = self.store_page((peer, sent), &page, (size, root), local)?;
                if is_valid && sent.response_bytes >= LOG_PAGE_BYTES / 2 {
                    let end = page.frontier.get_size() + page.entries.len() as u64;
                    self.start_restore(end, sent, local, now)?;
                }
                is_valid
            }
            (Request::LogPage { .. }, Response::HandoffLogPage { epoch, page }) => {
                let summary = local.snapshot.get_epoch_summary(epoch);
                match summary.and_then(|summary| summary.handoff.as_ref()) {
                    Some(SignedHandoff { statement, .. }) => {
                        let log = (statement.log_size, statement.log_root);
                        self.store_page((peer, sent), &page, log, local)?
                    }
                    None => false,
                }
            }
            (Request::LogPage { from, .. }, Response::SubtreeLogPage { size, page }) => {
                let Some(gap) = &self.requested_gap else { return Ok(()) };
                let Some(root) = self.storage.history.find_prefix_root(size, gap)? else {
                    // The search repeats the request, and this node may then have the roots.
                    self.record_refusal(from, peer);
                    return Ok(());
                };
                self.store_page((peer, sent), &page, (size, root), local)?
            }
            (Request::SubtreeRoots { .. }, Response::SubtreeRoots(page)) => {
                self.subtrees.store_page(sent, &page, now)?
            }
            _ => false,
        };
        if is_valid {
            requests.record_success(&sent.peer);
        } else {
            tracing::warn!(peer = %sent.peer, request = ?sent.request, "discarding an invalid response");
            requests.record_invalid_response(sent, now);
        }
        Ok(())
    }
}
