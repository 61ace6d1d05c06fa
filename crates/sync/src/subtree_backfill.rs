//! Keeping the roots of all subtrees of the log: copying them from this node's own segments, and
//! fetching those of its gaps. Pruning does not limit this.
//!
//! The subtrees are scanned in batches of one page. Peers are asked for the newest roots first,
//! because releases up to 0.5.0 kept none of what they pruned, so the oldest may be lost.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_storage::{
    History, PageError, SUBTREE_PAGE_LENGTH, StorageError, SubtreeGap, SubtreePage,
};

use crate::Request;
use crate::gap_search::GapSearch;
use crate::requests::{Context, Requests};
use crate::synchronizer::LocalState;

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
        let start = batch * SUBTREE_PAGE_LENGTH;
        let gap = self.history.scan_subtrees(start..start + SUBTREE_PAGE_LENGTH)?;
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

    /// Scans the next batch with a new subtree, if there is one.
    pub fn scan_new_subtrees(&mut self, now: Duration) -> Result<(), StorageError> {
        let (count, batch) =
            (self.history.count_subtrees(), self.scanned_count / SUBTREE_PAGE_LENGTH);
        if self.scanned_count < count {
            self.scanned_count = count.min((batch + 1) * SUBTREE_PAGE_LENGTH);
            self.scan_batch(batch, now)?;
        }
        Ok(())
    }

    /// Scans one batch again, to find damage and the roots that backfilled entries supply.
    pub fn scrub_batch(&mut self, now: Duration) -> Result<(), StorageError> {
        let batch_count = self.scanned_count.div_ceil(SUBTREE_PAGE_LENGTH);
        let Some(batch) = (self.scrubbed_batch + 1).checked_rem(batch_count) else { return Ok(()) };
        self.scrubbed_batch = batch;
        self.scan_batch(batch, now)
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
            && let Some(gap) = self.gaps.values().nth_back(index)
            && let Some(peer) = self.search.select_peer(None, local, requests, context)
        {
            requests.send_request(peer, build_request(gap), context);
            self.requested_gap = Some(gap.clone());
            self.request_count += 1;
        }
    }

    /// Returns false if `page` is no valid response to `request`.
    pub fn store_page(
        &mut self,
        request: Request,
        page: &SubtreePage,
        now: Duration,
    ) -> Result<bool, StorageError> {
        // The response to an earlier request cannot be verified.
        let Some(gap) = self.requested_gap.clone().filter(|gap| build_request(gap) == request)
        else {
            return Ok(true);
        };
        match self.history.insert_subtree_page(page, &gap) {
            Err(PageError::Storage(error)) => Err(error),
            Err(PageError::Invalid { .. }) => Ok(false),
            Ok(()) => self.scan_batch(gap.indices.start / SUBTREE_PAGE_LENGTH, now).map(|()| true),
        }
    }
}
