//! Filling a long gap from several peers in parallel.
//!
//! The gap is divided at the boundaries of the subtrees. Each page is verified against this node's own
//! log root, and each complete part becomes one sealed segment. A restore handles only pages that
//! peers serve promptly: when it stalls, it ends, and backfill continues one page at a time.

mod sources;

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use borsh::BorshDeserialize;
use handoff_storage::{Gap, History, LogPage, SUBTREE_LENGTH, StorageError, VerifiedPage};
use handoff_types::merkle::Frontier;
use handoff_types::{ChainId, Position, PublicKey, TokenBucket, decode};

use crate::message::LOG_PAGE_BYTES;
use crate::requests::{Context, Requests, SentRequest};
use crate::worker_pool::WorkerPool;
use crate::{Request, Response};
use sources::Sources;

/// A shorter gap takes backfill about a second.
pub const MIN_RESTORED_LENGTH: u64 = SUBTREE_LENGTH;
/// Each takes about 14 MB of memory until it is stored.
const MAX_PART_COUNT: u64 = 8;
/// Two parts overlap the transfer with the write. A gap gets a further one for this many entries, so the
/// gap of a short outage takes little memory.
const ENTRIES_PER_FURTHER_PART: u64 = 32 * SUBTREE_LENGTH;
/// Backfill takes a part of larger entries, since it stores each page at once.
const MAX_PART_BYTES: usize = 32 << 20;
/// A thread decodes and verifies about a million entries a second, and the network thread decrypts
/// about five million.
const MAX_VERIFIER_THREAD_COUNT: usize = 6;
const WRITER_THREAD_COUNT: usize = 2;
/// How often the results of the threads are collected.
const POLL_INTERVAL: Duration = Duration::from_millis(2);
const STALL_TIMEOUT: Duration = Duration::from_secs(3);
/// About [`LOG_PAGE_BYTES`] of transfers without a reference.
const INITIAL_PAGE_LENGTH: u64 = 2560;
/// The rate of backfill, which is below the rate at which archives confirm entries for pruning.
const PACED_TIME_PER_ENTRY: Duration = Duration::from_micros(20);
const MAX_PACED_BURST: Duration = Duration::from_millis(200);

struct PageRequest {
    end: u64,
    peer: PublicKey,
    sent_at: Duration,
}

/// The positions of one future segment.
struct Part {
    end: u64,
    missing_count: u64,
    received_bytes: usize,
    pages: Vec<VerifiedPage>,
}

pub struct Restore {
    history: History,
    chain_id: ChainId,
    gap: Gap,
    /// The entries below this position are due for pruning, and are charged to `pacing_budget`.
    paced_end: u64,
    pacing_budget: TokenBucket,
    /// The start of the next part.
    next_position: u64,
    /// The incomplete parts, by their starts.
    parts: BTreeMap<u64, Part>,
    /// The start and the end of each range of those parts that is due for a request.
    unrequested: BTreeMap<u64, u64>,
    /// By first position.
    requested: BTreeMap<u64, PageRequest>,
    /// The number of entries that fit in a response.
    page_length: u64,
    sources: Sources,
    verifiers: WorkerPool<(SentRequest, Range<u64>, Option<VerifiedPage>)>,
    writers: WorkerPool<(u64, Result<bool, StorageError>)>,
    last_progress_at: Duration,
    /// The end of a part that is too large, or that the history did not accept.
    refused_end: Option<u64>,
}

pub enum Progress {
    /// The task is due again at this time at the latest.
    Running(Duration),
    /// No other restore should begin below this position.
    Ended(u64),
}

impl Restore {
    /// `sent` is the request with which a peer has just delivered the page before `gap`.
    pub fn new(
        (history, chain_id): (History, ChainId),
        (gap, paced_end): (Gap, u64),
        sent: &SentRequest,
        max_thread_count: usize,
        now: Duration,
    ) -> Self {
        Self {
            history,
            chain_id,
            next_position: gap.positions.start,
            gap,
            paced_end,
            pacing_budget: TokenBucket::default(),
            parts: BTreeMap::new(),
            unrequested: BTreeMap::new(),
            requested: BTreeMap::new(),
            page_length: INITIAL_PAGE_LENGTH,
            sources: Sources::new(sent.peer, INITIAL_PAGE_LENGTH, now - sent.sent_at),
            verifiers: WorkerPool::new(
                "restore-verify",
                max_thread_count.min(MAX_VERIFIER_THREAD_COUNT),
            ),
            writers: WorkerPool::new("restore-write", max_thread_count.min(WRITER_THREAD_COUNT)),
            last_progress_at: now,
            refused_end: None,
        }
    }

    pub fn get_positions(&self) -> &Range<u64> {
        &self.gap.positions
    }

    /// Collects the threads' results and, unless `is_paused`, fills the window of requests.
    pub fn run_step(
        &mut self,
        is_paused: bool,
        requests: &mut Requests,
        context: &mut Context,
    ) -> Result<Progress, StorageError> {
        let now = context.now.monotonic;
        self.collect_pages(requests, now);
        while let Some((end, result)) = self.writers.take_result() {
            self.refused_end = self.refused_end.max((!result?).then_some(end));
        }
        let has_jobs = self.verifiers.count_pending() + self.writers.count_pending() > 0;
        if is_paused || self.writers.count_pending() > 0 {
            self.last_progress_at = now;
        }
        let is_stalled = now >= self.last_progress_at + STALL_TIMEOUT;
        if !is_paused && !is_stalled && self.refused_end.is_none() {
            self.request_pages(requests, context);
        }
        let is_complete = self.parts.is_empty() && self.next_position == self.gap.positions.end;
        Ok(if has_jobs {
            Progress::Running(now + POLL_INTERVAL)
        } else if is_complete || is_stalled || self.refused_end.is_some() {
            let stalled_end = self.parts.values().next().map(|part| part.end);
            Progress::Ended(self.refused_end.max(stalled_end).unwrap_or(0))
        } else {
            Progress::Running(self.last_progress_at + STALL_TIMEOUT)
        })
    }

    fn collect_pages(&mut self, requests: &mut Requests, now: Duration) {
        while let Some((sent, positions, page)) = self.verifiers.take_result() {
            let Some(page) = page else {
                self.reject_response(&sent, positions, requests, now);
                continue;
            };
            requests.record_success(&sent.peer);
            self.last_progress_at = now;
            let (&start, part) =
                self.parts.range_mut(..=positions.start).next_back().expect("each page has a part");
            part.missing_count -= positions.end - positions.start;
            part.received_bytes += sent.response_bytes;
            if part.received_bytes > MAX_PART_BYTES {
                self.refused_end = self.refused_end.max(Some(part.end));
            }
            part.pages.push(page);
            if part.missing_count == 0 {
                let Part { end, mut pages, .. } = self.parts.remove(&start).expect("it was found");
                pages.sort_by_key(|page| page.get_positions().start);
                let history = self.history.clone();
                self.writers.submit_job(move || (end, history.import_pages(&pages)));
            }
        }
    }

    fn request_pages(&mut self, requests: &mut Requests, context: &mut Context) {
        let mut busy_peers: Vec<_> = self.requested.values().map(|request| request.peer).collect();
        let mut entry_count = self.requested.iter().map(|(from, request)| request.end - from).sum();
        let now = context.now.monotonic;
        while let Some((&from, &range_end)) = self.find_unrequested_range()
            && self.pacing_budget.get_deficit(now) < MAX_PACED_BURST
            && let Some(peer) =
                self.sources.select_peer((&busy_peers, entry_count), requests, context)
        {
            let end =
                range_end.min(from + self.page_length.min(self.sources.get_max_page_length()));
            entry_count += end - from;
            let paced_count = end.min(self.paced_end).saturating_sub(from);
            self.pacing_budget.charge_cost(PACED_TIME_PER_ENTRY * paced_count as u32, now);
            self.unrequested.remove(&from);
            self.queue_range(end..range_end);
            self.requested.insert(from, PageRequest { end, peer, sent_at: now });
            let (from, size) = (Position(from), self.gap.trusted_size);
            requests.send_request(peer, Request::LogRange { from, end, size }, context);
            busy_peers.push(peer);
        }
    }

    /// Returns the lowest range that is due for a request. It begins a new part if there is none.
    fn find_unrequested_range(&mut self) -> Option<(&u64, &u64)> {
        let start = self.next_position;
        let end = (start + 1).next_multiple_of(SUBTREE_LENGTH).min(self.gap.positions.end);
        let part_count = self.parts.len() + self.writers.count_pending();
        let gap_length = self.gap.positions.end - self.gap.positions.start;
        let max_part_count = MAX_PART_COUNT.min(2 + gap_length / ENTRIES_PER_FURTHER_PART);
        if self.unrequested.is_empty() && start < end && part_count < max_part_count as usize {
            self.parts.insert(
                start,
                Part { end, missing_count: end - start, received_bytes: 0, pages: Vec::new() },
            );
            self.queue_range(start..end);
            self.next_position = end;
        }
        self.unrequested.first_key_value()
    }

    fn queue_range(&mut self, positions: Range<u64>) {
        self.unrequested
            .extend((!positions.is_empty()).then_some((positions.start, positions.end)));
    }

    /// Removes the request in transit that `sent` is, and returns its positions.
    fn take_request(&mut self, sent: &SentRequest) -> Option<Range<u64>> {
        let Request::LogRange { from: Position(from), .. } = sent.request else { return None };
        let request = self.requested.get(&from)?;
        if (request.peer, request.sent_at) != (sent.peer, sent.sent_at) {
            return None;
        }
        Some(from..self.requested.remove(&from)?.end)
    }

    pub fn handle_timeout(&mut self, sent: &SentRequest) {
        if let Some(positions) = self.take_request(sent) {
            self.sources.record_timeout(sent.peer);
            self.queue_range(positions);
        }
    }

    /// Handles any response but a page.
    pub fn handle_refusal(
        &mut self,
        sent: &SentRequest,
        response: &Response,
        requests: &mut Requests,
        now: Duration,
    ) {
        let Some(positions) = self.take_request(sent) else { return };
        match response {
            Response::Busy => {
                requests.defer_peer(sent.peer, now);
                self.queue_range(positions);
            }
            Response::Unavailable => {
                self.sources.exclude_peer(sent.peer);
                self.queue_range(positions);
            }
            _ => self.reject_response(sent, positions, requests, now),
        }
    }

    /// Ignores the response to a request that has timed out, or that belongs to an earlier restore.
    pub fn handle_page(
        &mut self,
        sent: &SentRequest,
        encoded_page: &[u8],
        requests: &mut Requests,
        now: Duration,
    ) {
        let Some(Range { start, end }) = self.take_request(sent) else { return };
        // A page begins with its frontier and the number of its entries.
        let prefix = <(Frontier, u32)>::deserialize(&mut &*encoded_page).ok();
        let prefix = prefix.filter(|(frontier, _)| frontier.get_size() == start);
        let count = prefix.map_or(0, |(_, count)| u64::from(count));
        if !(1..=end - start).contains(&count) {
            return self.reject_response(sent, start..end, requests, now);
        }
        if sent.response_bytes >= LOG_PAGE_BYTES / 2 {
            // The margin covers the variation of the entries' sizes.
            let fitting_count =
                count * (LOG_PAGE_BYTES * 31 / 32) as u64 / sent.response_bytes as u64;
            self.page_length = fitting_count.max(INITIAL_PAGE_LENGTH / 4);
        } else if count < end - start {
            // The peer has a gap, or would delay the restore with tiny pages.
            self.sources.exclude_peer(sent.peer);
            return self.queue_range(start..end);
        }
        self.sources.record_page(sent.peer, count, sent.sent_at..now);
        self.queue_range(start + count..end);
        let (sent, chain_id, encoded_page) = (*sent, self.chain_id, encoded_page.to_vec());
        let Gap { trusted_size, trusted_root, .. } = self.gap;
        self.verifiers.submit_job(move || {
            let page = decode::<LogPage>(&encoded_page).ok().and_then(|page| {
                VerifiedPage::new(&chain_id, &page, trusted_size, trusted_root).ok()
            });
            (sent, start..start + count, page)
        });
    }

    fn reject_response(
        &mut self,
        sent: &SentRequest,
        positions: Range<u64>,
        requests: &mut Requests,
        now: Duration,
    ) {
        tracing::warn!(peer = %sent.peer, request = ?sent.request, "discarding an invalid response");
        requests.record_invalid_response(sent, now);
        self.sources.exclude_peer(sent.peer);
        self.queue_range(positions);
    }
}
