//! Fetching the few blocks that this node has missed, by hash. The synchronizer fetches any more.

use std::time::Duration;

use handoff_dissemination::{Assembler, Fetcher};
use handoff_types::{Backoff, Hash, Peer, PublicKey, Randomness, compute_transfer_time};

use super::epochs::LiveEpochs;
use super::progress::sample_peer;
use crate::{Host, Message};

/// A proposal that its successor has overtaken is fetched after this long.
const OVERTAKEN_PROPOSAL_DELAY: Duration = Duration::from_millis(15);
/// If every node asked the leader, its link would fill and make the next blocks overdue too. So a
/// repeated request goes to it with a probability that gives it about this many, times the attempts.
const LEADER_REQUEST_COUNT: usize = 8;
/// The leader gets fewer requests for large blocks, whose responses would exceed this.
const LEADER_REQUEST_BYTES: usize = 1 << 20;
/// A node whose head is further behind the highest commit has one request for ancestors at a time.
const MAX_LAG_ROUNDS: u64 = 16;
/// The wait for that request's response, beyond a round trip.
const ANCESTOR_TIMEOUT: Backoff = Backoff::new(Duration::from_millis(250), Duration::from_secs(2));
/// A response may have megabytes and the link may be full, so a node with one subscription sends no further
/// request within this time of a pending one. The synchronizer covers a lost request.
const FULL_LINK_TIMEOUT: Duration = Duration::from_secs(2);

/// The request for ancestors of a lagging node. Each new certificate names another missing block, so
/// without this limit, overlapping responses could fill the node's link and keep it behind.
#[derive(Default)]
struct AncestorFetch {
    hash: Hash,
    deadline: Duration,
    /// The number of consecutive requests without a response, including the outstanding one.
    outstanding_count: u32,
}

impl AncestorFetch {
    /// An idle peer would respond at `expected_at`.
    fn record_request(&mut self, hash: Hash, expected_at: Duration) {
        let deadline = expected_at + ANCESTOR_TIMEOUT.get_delay(self.outstanding_count);
        *self =
            Self { hash, deadline, outstanding_count: self.outstanding_count.saturating_add(1) };
    }
}

/// What a [`BlockFetcher`] reads of the replica.
pub(super) struct FetchContext<'a> {
    pub epochs: &'a LiveEpochs,
    pub assembler: &'a Assembler,
    pub near_validators: &'a [PublicKey],
    /// The last commit that did not come from a page of old blocks.
    pub last_commit_at: Option<Duration>,
    pub may_link_be_full: bool,
}

pub(super) struct BlockFetcher {
    schedule: Fetcher,
    ancestor_fetch: AncestorFetch,
    /// The peer that has yet to respond to the last request, and the deadline of that request.
    outstanding_request: Option<(PublicKey, Duration)>,
}

/// Whether the chain has committed much more than this node. Rounds of different terms do not
/// show that, but the time since the last commit does.
fn is_lagging(epochs: &LiveEpochs, last_commit_at: Option<Duration>, now: Duration) -> bool {
    let consensus = &epochs.current.consensus;
    let Some(commit) = &consensus.get_core().get_certificates().commit else { return false };
    let (head_round, commit_round) = (consensus.get_core().get_head().round, commit.get_round());
    let is_distant = commit_round.next().get_term() == head_round.next().get_term()
        && commit_round.0 > head_round.0.saturating_add(MAX_LAG_ROUNDS);
    let is_stalled = last_commit_at.is_none_or(|at| now >= at + consensus.get_base_timeout());
    is_distant || (commit_round > head_round && is_stalled)
}

impl BlockFetcher {
    /// `margin` is how long shards or a response may take beyond the network's delay.
    pub fn new(margin: Duration) -> Self {
        let schedule = Fetcher::new(margin);
        Self { schedule, ancestor_fetch: AncestorFetch::default(), outstanding_request: None }
    }

    pub fn record_response(&mut self, sender: &Peer) {
        self.outstanding_request.take_if(|(peer, _)| sender.get_identities().contains(peer));
    }

    /// A response whose blocks are discarded does not count, since the next would be as useless.
    pub fn record_stored_block(&mut self, hash: Hash) {
        if hash == self.ancestor_fetch.hash {
            self.ancestor_fetch = AncestorFetch::default();
        }
    }

    /// Asks a near validator first, then any peer, and more and more often the leader as well.
    /// Returns when to try again.
    pub fn request_missing_blocks(
        &mut self,
        FetchContext { epochs, assembler, near_validators, last_commit_at, may_link_be_full }: FetchContext,
        randomness: &mut Randomness,
        host: &mut dyn Host,
    ) -> Option<Duration> {
        let now = host.get_time().monotonic;
        if let Some((_, deadline)) = self.outstanding_request
            && may_link_be_full
            && now < deadline
        {
            return Some(deadline);
        }
        let list_missing = epochs.iter().flat_map(|live| {
            live.consensus.list_missing_blocks().into_iter().map(move |block| (live, block))
        });
        let is_lagging = is_lagging(epochs, last_commit_at, now);
        if !is_lagging && now >= self.ancestor_fetch.deadline {
            self.ancestor_fetch = AncestorFetch::default();
        }
        let mut can_request_ancestors = now >= self.ancestor_fetch.deadline;
        let mut missing: Vec<_> = list_missing
            .filter(|(_, block)| {
                !is_lagging || block.has_header || std::mem::take(&mut can_request_ancestors)
            })
            .collect();
        // Only pages reach the oldest blocks of a backlog, and a new gap would extend what they must cover.
        let has_backlog = epochs.current.consensus.get_core().has_backlog();
        if has_backlog {
            missing.reverse();
        }
        let block_bytes = epochs.current.consensus.get_block_bytes();
        let leader_request_count =
            LEADER_REQUEST_COUNT.min(1 + LEADER_REQUEST_BYTES / block_bytes.max(1));
        let request_block = |hash, attempt_count: u32| {
            let (live, block) = missing
                .iter()
                .find(|(_, block)| block.hash == hash)
                .expect("the hash is from the list");
            let is_limited = is_lagging && !block.has_header;
            let attempt_count =
                if is_limited { self.ancestor_fetch.outstanding_count } else { attempt_count };
            let validators = live.state.get_validators();
            let leader = live.consensus.get_leader().map(|index| live.get_identity(index));
            // A node that is behind fetches many blocks, and a quorum has each committed one.
            let commit = &live.consensus.get_core().get_certificates().commit;
            let spares_leader = (is_lagging || has_backlog)
                && block_bytes >= LEADER_REQUEST_BYTES / LEADER_REQUEST_COUNT
                && commit.as_ref().is_some_and(|commit| block.round <= commit.get_round());
            let is_spared = |peer: &PublicKey| spares_leader && leader == Some(*peer);
            let near_peers =
                near_validators.iter().filter(|peer| host.is_connected(peer) && !is_spared(peer));
            let near_peers: Vec<_> = near_peers.copied().collect();
            let peer = match attempt_count == 0 && !near_peers.is_empty() {
                true => Some(near_peers[randomness.sample_index(near_peers.len())]),
                false => match sample_peer(validators, randomness, host) {
                    Some(peer) if is_spared(&peer) => sample_peer(validators, randomness, host),
                    peer => peer,
                },
            };
            let request_count = leader_request_count * attempt_count.min(1 << 10) as usize;
            let asks_leader =
                randomness.sample_index(validators.get_members().len()) < request_count;
            let leader = leader.filter(|_| asks_leader && !spares_leader);
            let recipients: Vec<_> =
                peer.into_iter().chain(leader.filter(|leader| Some(*leader) != peer)).collect();
            if let Some(peer) = peer {
                self.outstanding_request = Some((peer, now + FULL_LINK_TIMEOUT));
            }
            tracing::debug!(%hash, attempt_count, "fetching a block");
            let above = (!block.has_header).then_some(live.consensus.get_core().get_head().height);
            Message::FetchBlocks { hash, above }.send(&recipients, host);
            let round_trip = peer.and_then(|peer| host.get_round_trip(&peer)).unwrap_or_default();
            if is_limited {
                self.ancestor_fetch.record_request(hash, now + round_trip);
            }
            round_trip
        };
        // A relay may be in another locality, but a quorum already has a certified block.
        let hashes =
            missing.iter().map(|(live, block)| match (block.is_certified, block.has_header) {
                (true, _) => (block.hash, Duration::ZERO),
                (false, true) => (block.hash, live.consensus.get_quorum_round_trip()),
                (false, false) => {
                    (block.hash, OVERTAKEN_PROPOSAL_DELAY + compute_transfer_time(block_bytes))
                }
            });
        let consensus = &epochs.current.consensus;
        let load = (block_bytes, consensus.get_quorum_round_trip(), consensus.get_load_allowance());
        self.schedule.request_overdue_blocks(hashes, assembler, load, now, request_block)
    }
}
