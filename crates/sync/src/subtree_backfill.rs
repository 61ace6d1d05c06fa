//! Keeping the roots of all subtrees of the log: copying them from this node's own segments, and
//! fetching those of its gaps. Pruning does not limit this.
//!
//! The subtrees are scanned in batches, and a page has the roots of several. Peers are asked for the newest roots first,
//! because releases up to 0.5.0 kept none of what they pruned, so the oldest may be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_storage::{
    History, PageError, SUBTREE_LENGTH, SUBTREE_PAGE_LENGTH, StorageError, SubtreeGap, SubtreePage,
};
use handoff_types::PublicKey;

use crate::Request;
use crate::gap_search::GapSearch;
use crate::requests::{Context, Requests, SentRequest};
use crate::synchronizer::LocalState;

/// The scan of a batch may read the index of a segment for each of its subtrees.
const BATCH_LENGTH: u64 = 1024;
const BATCHES_PER_PAGE: usize = (SUBTREE_PAGE_LENGTH / BATCH_LENGTH) as usize;

pub struct SubtreeBackfill {
    history: History,
    /// The subtrees below this index have been scanned since the start.
    scanned_count: u64,
    /// The batch that was last scanned for damage.
    scrubbed_batch: u64,
    /// The missing roots of each batch.
    gaps: BTreeMap<u64, SubtreeGap>,
    /// The gap of the last request, which names the root that verifies its page.
    requested_gap: Option<SubtreeGap>,
    /// The search begins again whenever a gap appears or shrinks.
    search: GapSearch,
    request_count: usize,
    /// The peer that delivered the whole last page in time.
    preferred_peer: Option<PublicKey>,
}

fn build_request(gap: &SubtreeGap) -> Request {
    let (start, end) = (gap.indices.start, gap.indices.end);
    Request::SubtreeRoots { start, end, subtree_count: gap.trusted_count }
}

impl SubtreeBackfill {
    pub fn new(history: History) -> Self {
        Self {
            history,
            scanned_count: 0,
            scrubbed_batch: 0,
            gaps: BTreeMap::new(),
            requested_gap: None,
            search: GapSearch::default(),
            request_count: 0,
            preferred_peer: None,
        }
    }

    /// Whether subtrees remain to be scanned, or a peer may still supply a missing root.
    pub fn is_active(&self) -> bool {
        self.scanned_count < self.history.count_subtrees() || self.expects_pages()
    }

    pub fn expects_pages(&self) -> bool {
        !self.gaps.is_empty() && !self.search.is_exhausted
    }

    fn scan_batch(&mut self, batch: u64, now: Duration) -> Result<(), StorageError> {
        let start = batch * BATCH_LENGTH;
        let gap = self.history.scan_subtrees(start..start + BATCH_LENGTH)?;
        let indices = gap.as_ref().map(|gap| gap.indices.clone());
        let previous = match gap {
            Some(gap) => self.gaps.insert(batch, gap),
            None => self.gaps.remove(&batch),
        };
        if previous.map(|gap| gap.indices) != indices {
            (self.search, self.request_count) = (GapSearch::new(now), 0);
        }
        Ok(())
    }

    /// Scans the next batches with a new subtree: those of one page, or up to one with stored entries.
    pub fn scan_new_subtrees(&mut self, now: Duration) -> Result<(), StorageError> {
        let count = self.history.count_subtrees();
        for _ in 0..BATCHES_PER_PAGE {
            if self.scanned_count >= count {
                break;
            }
            let batch = self.scanned_count / BATCH_LENGTH;
            self.scanned_count = count.min((batch + 1) * BATCH_LENGTH);
            self.scan_batch(batch, now)?;
            let [start, end] =
                [batch * BATCH_LENGTH, self.scanned_count].map(|index| index * SUBTREE_LENGTH);
            if self
                .history
                .list_stored()
                .iter()
                .any(|stored| stored.start < end && start < stored.end)
            {
                break;
            }
        }
        Ok(())
    }

    /// Scans one batch again, to find damage and the roots that backfilled entries supply.
    pub fn scrub_batch(&mut self, now: Duration) -> Result<(), StorageError> {
        let batch_count = self.scanned_count.div_ceil(BATCH_LENGTH);
        let Some(batch) = (self.scrubbed_batch + 1).checked_rem(batch_count) else { return Ok(()) };
        self.scrubbed_batch = batch;
        self.scan_batch(batch, now)
    }

    /// Returns the gap that is `index` before the last, together with the adjacent earlier ones of one page.
    /// Without a preferred peer it joins none, since the link may be too slow for a whole page.
    fn join_gaps(&self, index: usize) -> Option<SubtreeGap> {
        let batch_count = if self.preferred_peer.is_some() { BATCHES_PER_PAGE } else { 1 };
        let mut gaps = self.gaps.values().rev().skip(index).take(batch_count);
        let mut joined = gaps.next()?.clone();
        for gap in gaps {
            if gap.indices.end != joined.indices.start {
                break;
            }
            joined.indices.start = gap.indices.start;
        }
        Some(joined)
    }

    /// The gaps rotate, so that one that no peer can fill does not block the others.
    pub fn request_page(
        &mut self,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let is_outstanding = requests
            .iter_outstanding()
            .any(|sent| matches!(sent.request, Request::SubtreeRoots { .. }));
        if !is_outstanding
            && let Some(index) = self.request_count.checked_rem(self.gaps.len())
            && let Some(gap) = self.join_gaps(index)
            && let Some(peer) =
                self.search.select_peer(self.preferred_peer.take(), local, requests, context)
        {
            requests.send_request(peer, build_request(&gap), context);
            self.requested_gap = Some(gap);
            self.request_count += 1;
        }
    }

    /// Returns false if `page` is no valid response to `sent`.
    pub fn store_page(
        &mut self,
        sent: &SentRequest,
        page: &SubtreePage,
        now: Duration,
    ) -> Result<bool, StorageError> {
        // The response to an earlier request cannot be verified.
        let Some(gap) = self.requested_gap.clone().filter(|gap| build_request(gap) == sent.request)
        else {
            return Ok(true);
        };
        match self.history.insert_subtree_page(page, &gap) {
            Err(PageError::Storage(error)) => Err(error),
            Err(PageError::Invalid { .. }) => Ok(false),
            Ok(()) => {
                let end = page.frontier.get_size() + page.roots.len() as u64;
                let start = page.frontier.get_size().max(gap.indices.start);
                let mut batches = start / BATCH_LENGTH..end.div_ceil(BATCH_LENGTH);
                batches.try_for_each(|batch| self.scan_batch(batch, now))?;
                // A peer with short pages would otherwise slow the whole fetch.
                self.preferred_peer =
                    (start == gap.indices.start && !sent.has_timed_out).then_some(sent.peer);
                Ok(true)
            }
        }
    }
}
