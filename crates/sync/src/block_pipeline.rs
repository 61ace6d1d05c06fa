//! Fetching consecutive pages of blocks from several peers, while the replica executes earlier ones.
//!
//! One page for each round trip may be less than the chain commits meanwhile. So the pipeline requests
//! ranges of heights, up to a window of bytes. A page stays compressed until the replica needs it.
//!
//! The window converges to the size at which a page takes two fifths of its timeout. So it fills
//! a slow link without the timeouts whose repeated requests would waste that link.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_types::*;

use crate::message::MAX_RANGE_LENGTH;
use crate::requests::{Context, Requests, SentRequest};
use crate::server::BLOCK_PAGE_BYTES;
use crate::synchronizer::LocalState;
use crate::{BlockRange, Request, Response, SyncEvent};

/// The bounds of the uncompressed bytes that are requested or wait for the replica. The upper one is
/// 48 MB/s, or 290,000 transfers a second, if a page takes 350 ms.
const MIN_WINDOW_BYTES: usize = 128 << 10;
const MAX_WINDOW_BYTES: usize = 16 << 20;
const INITIAL_WINDOW_BYTES: usize = 2 * BLOCK_PAGE_BYTES;
/// A page has this part of the window, up to [`MAX_PAGE_BYTES`].
const MIN_PAGES_PER_WINDOW: usize = 4;
/// A response may have twice the expected size, since blocks differ.
const MAX_PAGE_BYTES: usize = BLOCK_PAGE_BYTES / 2;
/// Limits the requested and the received pages, whatever their peers put in them.
const MAX_PAGE_COUNT: usize = MAX_WINDOW_BYTES / MAX_PAGE_BYTES;
/// The weight of the earlier pages in the mean size of a block.
const AVERAGED_BLOCK_COUNT: usize = 8;
/// The replica executes one page and holds the next, so it never waits for this thread.
const MAX_POSTED_COUNT: usize = 2;
/// Few connections keep their congestion windows, and no peer serves more than a part of the chain's rate.
const MAX_SOURCE_COUNT: usize = 4;
/// An estimate of the time to read and to send a page.
const PAGE_SERVING_TIME: Duration = Duration::from_millis(100);
/// After this many peers have lacked the next block, a snapshot is the likelier remedy.
const MAX_REFUSAL_COUNT: usize = 8;
/// How long the replica may take for a page before its peer counts as failed, unless it is executing.
const APPLY_TIMEOUT: Duration = Duration::from_millis(250);
const APPLY_TIMEOUT_PER_TRANSACTION: Duration = Duration::from_micros(20);
/// In each such interval, the head's timestamp must advance by a tenth more than the clock.
const GAIN_INTERVAL: Duration = Duration::from_secs(3);
const INSTALLATION_TIMEOUT: Duration = Duration::from_secs(2);

/// A page, or without `peer` a snapshot, that the replica has yet to apply.
struct PostedPage {
    peer: Option<PublicKey>,
    last_height: Height,
    timeout: Duration,
}

pub enum PipelineState {
    /// The pipeline is due again at this time, or else after a response.
    Running(Option<Duration>),
    /// The replica has every block that the pipeline's peers are known to have, or will supply.
    Finished { has_more: bool },
    /// The blocks do not arrive faster than the chain grows. The last came from this peer.
    Outpaced(Option<PublicKey>),
    /// The replica has not applied a page in time.
    Failed,
}

pub struct BlockPipeline {
    /// By first height.
    received: BTreeMap<Height, (SentRequest, Box<BlockRange>)>,
    posted: VecDeque<PostedPage>,
    /// The height of the replica's head, and since when that or the first of `posted` is unchanged.
    progress: (Height, Duration),
    /// Whether the replica has applied anything since the pipeline last ended.
    pub has_progressed: bool,
    /// When the present [`GAIN_INTERVAL`] began, and the head's timestamp then.
    interval_start: Option<(Duration, u64)>,
    /// Whether the pipeline has ended as [`PipelineState::Outpaced`], and no page or snapshot has followed.
    is_outpaced: bool,
    last_peer: Option<PublicKey>,
    /// The greatest height that a peer claims to have.
    claimed_height: Height,
    /// The replica holds the committed blocks from this height on.
    pub first_held_height: Option<Height>,
    /// Whether the replica has accepted a page, or waits for its executor or its disk.
    pub is_replica_busy: bool,
    sources: Vec<PublicKey>,
    /// The peers to try before a sample.
    candidates: Vec<PublicKey>,
    /// The peers that lack the next block.
    refusals: BTreeSet<PublicKey>,
    window_bytes: usize,
    /// When the newest request with a prompt page was sent.
    prompt_request_at: Option<Duration>,
    /// A moving average of the blocks' sizes, or 1 if it is unknown.
    block_bytes: usize,
}

fn get_last_height(from: Height, count: usize) -> Height {
    Height(from.0.saturating_add(count as u64 - 1))
}

impl BlockPipeline {
    pub fn new() -> Self {
        Self {
            received: BTreeMap::new(),
            posted: VecDeque::new(),
            progress: Default::default(),
            has_progressed: false,
            interval_start: None,
            is_outpaced: false,
            last_peer: None,
            claimed_height: Height(0),
            first_held_height: None,
            is_replica_busy: false,
            sources: Vec::new(),
            candidates: Vec::new(),
            refusals: BTreeSet::new(),
            window_bytes: INITIAL_WINDOW_BYTES,
            prompt_request_at: None,
            block_bytes: 1,
        }
    }

    /// Continues after the snapshot at `height`. `peers` have served it, and so keep the following blocks.
    pub fn follow_snapshot(&mut self, height: Height, peers: Vec<PublicKey>, now: Duration) {
        self.push_posted(
            PostedPage { peer: None, last_height: height, timeout: INSTALLATION_TIMEOUT },
            now,
        );
        (self.claimed_height, self.candidates, self.block_bytes) = (height.next(), peers, 1);
        self.sources.clear();
    }

    /// Continues after `page`, which has at least one block. With `has_more`, it expects as many again.
    pub fn follow_page(
        &mut self,
        (peer, page): (PublicKey, Box<CommittedBlocks>),
        has_more: bool,
        now: Duration,
    ) -> SyncEvent {
        let expected_count = if has_more { page.blocks.len() as u64 } else { 0 };
        let event = self.post_page(peer, page, now);
        let height = self.posted.back().expect("the page was added").last_height;
        self.claimed_height = Height(height.0.saturating_add(expected_count));
        self.candidates = vec![peer];
        event
    }

    fn post_page(
        &mut self,
        peer: PublicKey,
        page: Box<CommittedBlocks>,
        now: Duration,
    ) -> SyncEvent {
        let blocks = &page.blocks;
        let last_height = blocks.last().expect("a page has a block").header.height;
        let transaction_count: usize =
            blocks.iter().map(|block| block.payload.transactions.len()).sum();
        // Full and empty blocks alternate, so a page of few blocks says little.
        let earlier_count = if self.block_bytes > 1 { AVERAGED_BLOCK_COUNT } else { 0 };
        let byte_count = blocks.iter().map(Block::count_bytes).sum::<usize>();
        self.block_bytes =
            (earlier_count * self.block_bytes + byte_count).div_ceil(earlier_count + blocks.len());
        let timeout = APPLY_TIMEOUT + APPLY_TIMEOUT_PER_TRANSACTION * transaction_count as u32;
        self.push_posted(PostedPage { peer: Some(peer), last_height, timeout }, now);
        SyncEvent::Blocks(page)
    }

    fn push_posted(&mut self, page: PostedPage, now: Duration) {
        if self.posted.is_empty() {
            self.progress.1 = now;
        }
        (self.is_outpaced, self.last_peer) = (false, page.peer);
        self.posted.push_back(page);
    }

    /// Returns the first height that the replica neither has nor is about to get.
    fn get_next_height(&self, local: &LocalState) -> Height {
        let heights = self.posted.iter().map(|page| page.last_height);
        heights.fold(local.head.height, Height::max).next()
    }

    /// Unless a later page was prompt, the cause may be this node's own link, which the repetition of a
    /// large page would saturate.
    pub fn handle_timeout(&mut self, sent: &SentRequest) {
        self.sources.retain(|source| *source != sent.peer);
        if self.prompt_request_at < Some(sent.sent_at) {
            self.window_bytes = MIN_WINDOW_BYTES;
        }
    }

    /// Returns whether `response` has the next block, and so may replace a request for what follows the head.
    pub fn handle_response(
        &mut self,
        sent: &SentRequest,
        response: Response,
        local: &LocalState,
        requests: &mut Requests,
        now: Duration,
    ) -> bool {
        let Request::BlockRange { from, count, max_bytes, .. } = sent.request else { return false };
        let next_height = self.get_next_height(local);
        let range = match response {
            Response::BlockRange(range) if (1..=count as usize).contains(&range.blocks.len()) => {
                range
            }
            response => {
                self.sources.retain(|source| *source != sent.peer);
                match response {
                    Response::Busy => {}
                    Response::Unavailable if from > next_height => {
                        self.claimed_height = self.claimed_height.min(Height(from.0 - 1))
                    }
                    Response::Unavailable => _ = self.refusals.insert(sent.peer),
                    _ => requests.record_invalid_response(sent, now),
                }
                requests.defer_peer(sent.peer, now);
                return false;
            }
        };
        let last_height = get_last_height(from, range.blocks.len());
        let page_bytes = sent.response_bytes.max(range.blocks.len() * self.block_bytes);
        let (latency, timeout) = (now - sent.sent_at, sent.get_timeout());
        let is_prompt = 2 * latency <= timeout;
        let change = ((timeout * 2 / 5).div_duration_f64(latency) - 1.0).min(1.0);
        let window_bytes = self.window_bytes as f64 + change * page_bytes as f64;
        self.window_bytes = (window_bytes as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES);
        self.prompt_request_at = self.prompt_request_at.max(is_prompt.then_some(sent.sent_at));
        // Otherwise a peer could keep its slot with late or tiny pages.
        if !is_prompt
            || (2 * range.blocks.len() < count as usize
                && 8 * sent.response_bytes < max_bytes as usize)
        {
            self.sources.retain(|source| *source != sent.peer);
        }
        self.claimed_height = self.claimed_height.max(range.last_height);
        let has_next_block = (from..=last_height).contains(&next_height);
        let is_longest = self
            .received
            .get(&from)
            .is_none_or(|(_, other)| other.blocks.len() < range.blocks.len());
        if last_height >= next_height && is_longest {
            self.received.insert(from, (*sent, range));
            if self.received.len() > MAX_PAGE_COUNT {
                self.received.pop_last();
            }
        }
        has_next_block && !self.is_outpaced
    }

    /// Whether an interval has just ended in which the head has not gained on the chain.
    fn detect_slow_progress(&mut self, local: &LocalState, now: Duration) -> bool {
        let (started_at, start_ms) =
            *self.interval_start.get_or_insert((now, local.head.timestamp_ms));
        let gain = Duration::from_millis(local.head.timestamp_ms.saturating_sub(start_ms));
        // While the replica has a page, no other peer would help.
        if now < started_at + GAIN_INTERVAL || !self.posted.is_empty() {
            return false;
        }
        self.interval_start = None;
        gain < (now - started_at) * 11 / 10
    }

    /// Frees the pages that the replica has passed.
    pub fn remove_passed_pages(&mut self, local: &LocalState) {
        let next_height = self.get_next_height(local);
        self.received
            .retain(|from, (_, range)| get_last_height(*from, range.blocks.len()) >= next_height);
    }

    /// Adds the pages that the replica needs next to `events`, and sends the requests that are due.
    /// `is_behind` tells whether a peer claims to be ahead of the replica.
    pub fn advance_state(
        &mut self,
        (local, is_behind): (&LocalState, bool),
        events: &mut Vec<SyncEvent>,
        requests: &mut Requests,
        context: &mut Context,
    ) -> PipelineState {
        let now = context.now.monotonic;
        if self.progress.0 != local.head.height || self.is_replica_busy {
            self.progress = (local.head.height, now);
        }
        while let Some(page) =
            self.posted.pop_front_if(|page| page.last_height <= local.head.height)
        {
            page.peer.iter().for_each(|peer| requests.record_success(peer));
            self.has_progressed = true;
        }
        if let Some(page) = self.posted.front().filter(|page| now >= self.progress.1 + page.timeout)
        {
            page.peer.iter().for_each(|peer| requests.record_failure(*peer, now));
            *self = Self { window_bytes: self.window_bytes, ..Self::new() };
            return PipelineState::Failed;
        }
        if self.detect_slow_progress(local, now) {
            (self.is_outpaced, self.has_progressed) = (true, false);
            self.sources.clear();
            self.refusals.clear();
            return PipelineState::Outpaced(self.last_peer);
        }
        self.post_received_pages(local, events, requests, now);
        let max_refusal_count = if is_behind { MAX_REFUSAL_COUNT } else { 1 };
        let is_waiting =
            self.refusals.len() < max_refusal_count && self.request_pages(local, requests, context);
        if let Some(page) = self.posted.front() {
            return PipelineState::Running(Some(self.progress.1 + page.timeout));
        }
        if is_waiting {
            return PipelineState::Running(None);
        }
        let is_held =
            self.first_held_height.is_some_and(|height| height <= local.head.height.next());
        let has_more =
            self.claimed_height > local.head.height && self.refusals.is_empty() && !is_held;
        (self.has_progressed, self.interval_start) = (false, None);
        self.refusals.clear();
        PipelineState::Finished { has_more }
    }

    fn post_received_pages(
        &mut self,
        local: &LocalState,
        events: &mut Vec<SyncEvent>,
        requests: &mut Requests,
        now: Duration,
    ) {
        while self.posted.len() < MAX_POSTED_COUNT {
            self.remove_passed_pages(local);
            let next_height = self.get_next_height(local);
            let Some(entry) =
                self.received.first_entry().filter(|entry| *entry.key() <= next_height)
            else {
                return;
            };
            let (from, (sent, range)) = entry.remove_entry();
            match range.decode_page(from) {
                Some(page) => {
                    events.push(self.post_page(sent.peer, Box::new(page), now));
                    self.refusals.clear();
                }
                None => requests.record_invalid_response(&sent, now),
            }
        }
    }

    /// Fills the window. Returns whether a request for a missing block is outstanding.
    fn request_pages(
        &mut self,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) -> bool {
        let mut height = self.get_next_height(local);
        let outstanding = requests.iter_outstanding().filter_map(|sent| match sent.request {
            Request::BlockRange { from, count, .. } => {
                Some((from, get_last_height(from, count as usize), Some(sent.peer)))
            }
            _ => None,
        });
        let received = (self.received.iter())
            .map(|(from, (_, range))| (*from, get_last_height(*from, range.blocks.len()), None));
        // The first and the last height of each page, and its peer while it is outstanding.
        let mut pages: Vec<_> =
            outstanding.chain(received).filter(|page| page.1 >= height).collect();
        let page_bytes = MAX_PAGE_BYTES.min(self.window_bytes / MIN_PAGES_PER_WINDOW);
        // The number of pages is limited, so shorter ones could not fill the largest window.
        let page_length = match page_bytes {
            MAX_PAGE_BYTES => page_bytes.div_ceil(self.block_bytes),
            _ => page_bytes / self.block_bytes,
        };
        let page_length = page_length.clamp(1, MAX_RANGE_LENGTH) as u64;
        let window_end =
            Height(height.0.saturating_add(self.window_bytes.div_ceil(self.block_bytes) as u64));
        let (next_height, held_height) =
            (height, self.first_held_height.unwrap_or(Height(u64::MAX)));
        while height <= self.claimed_height && height < held_height.min(window_end) {
            if let Some((_, last, _)) =
                pages.iter().find(|page| (page.0..=page.1).contains(&height))
            {
                height = Height(last.0.saturating_add(1));
                continue;
            }
            if pages.len() >= MAX_PAGE_COUNT && height > next_height {
                break;
            }
            let count_pages =
                |peer: &PublicKey| pages.iter().filter(|page| page.2 == Some(*peer)).count();
            let Some(peer) = self.select_source(count_pages, requests, context) else { break };
            let later_starts = pages.iter().map(|page| page.0).filter(|from| *from > height);
            let count = page_length.min(later_starts.fold(held_height, Height::min).0 - height.0);
            let request = Request::BlockRange {
                from: height,
                count: count as u32,
                max_bytes: 2 * page_bytes as u32,
                generation_number: local.lineage.get_number(),
            };
            tracing::debug!(%peer, from = %height, count, self.window_bytes, "requesting blocks");
            requests.send_request(peer, request, context);
            pages.push((height, get_last_height(height, count as usize), Some(peer)));
        }
        pages.iter().any(|page| page.2.is_some())
    }

    /// Returns the source that should deliver first, by its round trip and its outstanding pages. It adds
    /// one if that source has any.
    fn select_source(
        &mut self,
        count_pages: impl Fn(&PublicKey) -> usize,
        requests: &mut Requests,
        context: &Context,
    ) -> Option<PublicKey> {
        let late_peers = requests.list_late_peers();
        let version = Feature::BlockRanges.get_first_version();
        let is_excluded = |peer: &PublicKey| {
            self.refusals.contains(peer)
                || late_peers.contains(peer)
                || !context.transport.may_speak_version(peer, version)
        };
        let is_usable = |peer: &PublicKey| !is_excluded(peer) && requests.is_usable(peer, context);
        self.sources.retain(is_usable);
        let estimate_delay = |peer: &PublicKey| {
            let round_trip = context.transport.get_round_trip(peer).unwrap_or_default();
            (round_trip + PAGE_SERVING_TIME) * (count_pages(peer) as u32 + 1)
        };
        let best_source = self.sources.iter().copied().min_by_key(estimate_delay);
        if self.sources.len() < MAX_SOURCE_COUNT
            && best_source.is_none_or(|peer| count_pages(&peer) > 0)
        {
            let mut candidates = std::iter::from_fn(|| self.candidates.pop());
            let peer = candidates.find(|peer| is_usable(peer) && !self.sources.contains(peer));
            let is_known = |peer: &PublicKey| is_excluded(peer) || self.sources.contains(peer);
            let peer = peer.or_else(|| requests.sample_peer(is_known, context));
            self.sources.extend(peer);
        }
        self.sources.iter().copied().min_by_key(estimate_delay)
    }
}
