//! Feeding committed blocks to nodes that get no proposals.
//!
//! An observer subscribes to one validator, which passes on each commit with its proof, and says
//! who proposes. The observer moves to another validator when commits stop or lag.

use std::collections::{BTreeMap, VecDeque};
use std::net::{IpAddr, Ipv4Addr};
use std::time::Duration;

use handoff_types::{
    CommittedBlocks, Peer, PublicKey, Transport, get_encoded_size, select_evicted_index,
};

use super::Replica;
use super::progress::sample_peer;
use crate::{Host, MAX_REPLICA_MESSAGE_BYTES, Message};

const MAX_SUBSCRIBERS: usize = 16;
/// The source of every validator's subscription. No connection has this address.
const VALIDATOR_ADDRESS: IpAddr = IpAddr::V4(Ipv4Addr::UNSPECIFIED);
const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
pub(super) const SUBSCRIPTION_DURATION: Duration = Duration::from_millis(1500);
/// An observer subscribes to the nearest of this many sampled peers.
const UPSTREAM_SAMPLE_COUNT: usize = 16;

/// An observer looks for a much nearer upstream after this long, at first.
const IMPROVEMENT_DELAY: Duration = Duration::from_secs(1);
const MIN_IMPROVEMENT: Duration = Duration::from_millis(15);
/// An observer accepts the pages of this many failed upstreams, each for [`FORMER_UPSTREAM_LIFETIME`].
const MAX_FORMER_UPSTREAMS: usize = 64;
const FORMER_UPSTREAM_LIFETIME: Duration = Duration::from_secs(60);
const MAX_ANNOUNCED_PROPOSERS: usize = 8;
/// An answer may have megabytes and the link may be slow, so an observer sends no further request
/// for blocks within this time of an unanswered one. The synchronizer covers a lost request.
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

struct Upstream {
    identity: PublicKey,
    chosen_at: Duration,
    /// The lowest difference between this node's monotonic time and the chain time since `chosen_at`.
    min_lag_ms: i128,
    renew_at: Duration,
    /// Whether this node left a working upstream for this one.
    is_improvement: bool,
    proposers: Vec<PublicKey>,
}

#[derive(Default)]
pub(super) struct Observers {
    subscribed_until: BTreeMap<PublicKey, Duration>,
    /// The proposers of which the subscribers were last told.
    announced_proposers: Vec<PublicKey>,
    upstream: Option<Upstream>,
    /// The last upstreams that have failed, newest first, each with the time of its failure.
    former_upstreams: VecDeque<(PublicKey, Duration)>,
    /// The number of nearer upstreams that failed, each of which doubles the wait for the next.
    failed_improvement_count: u32,
    /// The peer that has yet to answer the last request for blocks, and the deadline of that request.
    outstanding_fetch: Option<(PublicKey, Duration)>,
}

impl Observers {
    /// Returns the time until which this node must request no blocks.
    pub fn find_fetch_deadline(&self, now: Duration) -> Option<Duration> {
        let (_, deadline) = self.outstanding_fetch?;
        (self.upstream.is_some() && now < deadline).then_some(deadline)
    }

    pub fn record_fetch(&mut self, peer: PublicKey, now: Duration) {
        self.outstanding_fetch = Some((peer, now + FETCH_TIMEOUT));
    }

    pub fn record_fetch_answer(&mut self, sender: &Peer) {
        self.outstanding_fetch.take_if(|(peer, _)| sender.get_identities().contains(peer));
    }

    /// When all slots are taken, `peer` gets one from a source address that has more than its own.
    /// All validators count as one address.
    pub fn add_subscriber(
        &mut self,
        peer: PublicKey,
        is_validator: impl Fn(&PublicKey) -> bool,
        now: Duration,
        transport: &dyn Transport,
    ) {
        let subscribers = &mut self.subscribed_until;
        if subscribers.len() >= MAX_SUBSCRIBERS && !subscribers.contains_key(&peer) {
            let sources = subscribers.keys().chain([&peer]).map(|subscriber| {
                match is_validator(subscriber) {
                    true => Some(VALIDATOR_ADDRESS.into()),
                    false => transport.get_source(subscriber),
                }
            });
            let evicted = select_evicted_index(sources).and_then(|it| subscribers.keys().nth(it));
            let Some(&evicted) = evicted else { return };
            subscribers.remove(&evicted);
        }
        if subscribers.insert(peer, now + SUBSCRIPTION_DURATION).is_none() {
            self.announced_proposers.clear();
        }
    }

    pub fn get_upstream(&self) -> Option<PublicKey> {
        self.upstream.as_ref().map(|upstream| upstream.identity)
    }

    pub fn is_upstream(&self, peer: &Peer) -> bool {
        self.upstream.as_ref().is_some_and(|it| peer.get_identities().contains(&it.identity))
    }

    /// If this node's own link has delayed an upstream, its pages still arrive before any other copy.
    pub fn is_present_or_former_upstream(&self, peer: &Peer) -> bool {
        let mut former = self.former_upstreams.iter();
        self.is_upstream(peer)
            || former.any(|(identity, _)| peer.get_identities().contains(identity))
    }

    /// Lists the proposers that the upstream expects, which commits would show only later.
    pub fn get_upstream_proposers(&self) -> &[PublicKey] {
        self.upstream.as_ref().map_or(&[], |upstream| &upstream.proposers)
    }

    pub fn set_upstream_proposers(&mut self, mut proposers: Vec<PublicKey>) {
        proposers.truncate(MAX_ANNOUNCED_PROPOSERS);
        self.upstream.iter_mut().for_each(|upstream| upstream.proposers.clone_from(&proposers));
    }

    pub fn announce_proposers(&mut self, proposers: &[PublicKey], host: &mut dyn Host) {
        if !self.subscribed_until.is_empty() && self.announced_proposers != proposers {
            self.announced_proposers = proposers.to_vec();
            Message::Proposers(proposers.to_vec()).send(&self.list_subscribers(), host);
        }
    }

    pub fn list_subscribers(&self) -> Vec<PublicKey> {
        self.subscribed_until.keys().copied().collect()
    }

    pub fn feed_subscribers(&self, committed: &CommittedBlocks, host: &mut dyn Host) {
        let subscribers = self.list_subscribers();
        if !subscribers.is_empty() {
            for page in split_commit(committed) {
                Message::Committed(Box::new(page)).send(&subscribers, host);
            }
        }
    }
}

/// A commit that exceeds one message becomes one page for each block. Each page's proof leads to
/// the certificate through the headers of the later blocks.
fn split_commit(committed: &CommittedBlocks) -> impl Iterator<Item = CommittedBlocks> {
    let is_small = get_encoded_size(committed) < MAX_REPLICA_MESSAGE_BYTES;
    let page_length = if is_small { committed.blocks.len() } else { 1 };
    committed.blocks.chunks(page_length).zip(1..).map(move |(blocks, page_count)| {
        let mut proof = committed.proof.clone();
        let later_blocks = committed.blocks.iter().skip(page_count * page_length);
        proof.descendants.splice(..0, later_blocks.map(|block| block.header.clone()));
        CommittedBlocks { blocks: blocks.to_vec(), proof }
    })
}

impl Replica {
    /// A leaver subscribes when the switch commits, so that it misses none of the next epoch's blocks.
    pub(super) fn renew_subscription(&mut self, host: &mut dyn Host) {
        let (state, now) = (&self.epochs.current.state, host.get_time().monotonic);
        self.observers.subscribed_until.retain(|_, until| now < *until);
        let validators = state.get_next_epoch().map_or(state, |(next, _)| next).get_validators();
        let mut sets = std::iter::once(validators).chain(state.get_next_validators());
        if sets.any(|set| self.keyring.find_membership(set).is_some()) {
            self.observers.upstream = None;
            self.observers.former_upstreams.clear();
            return;
        }
        // Under load, a proposer has no capacity left for a copy of every block.
        let is_loaded = self.is_loaded();
        let busy_peers =
            if is_loaded { self.observers.get_upstream_proposers().to_vec() } else { Vec::new() };
        let max_silence = self.epochs.current.consensus.get_base_timeout();
        let lag_ms = now.as_millis() as i128 - i128::from(self.chain.get_head().timestamp_ms);
        let (observers, heard_at) =
            (&mut self.observers, self.progress.last_live_commit_at.unwrap_or_default());
        let failed = observers.upstream.take_if(|upstream| {
            upstream.min_lag_ms = upstream.min_lag_ms.min(lag_ms);
            // A Byzantine upstream can pass on the commits ever later without a pause.
            lag_ms - upstream.min_lag_ms >= max_silence.as_millis() as i128
                || !host.is_connected(&upstream.identity)
                || now >= heard_at.max(upstream.chosen_at) + max_silence
        });
        observers
            .former_upstreams
            .retain(|(_, failed_at)| now < *failed_at + FORMER_UPSTREAM_LIFETIME);
        if let Some(failed) = &failed {
            observers.former_upstreams.retain(|(identity, _)| *identity != failed.identity);
            observers.former_upstreams.push_front((failed.identity, now));
            observers.former_upstreams.truncate(MAX_FORMER_UPSTREAMS);
        }
        observers.failed_improvement_count +=
            u32::from(failed.as_ref().is_some_and(|it| it.is_improvement));
        let delay = IMPROVEMENT_DELAY * (1 << observers.failed_improvement_count.min(6));
        let current = observers.upstream.as_ref();
        if current.is_none_or(|it| now >= it.chosen_at + delay && now >= it.renew_at) {
            // After a failure, a single sample keeps near Byzantine peers from holding this node.
            let sample_count = if failed.is_some() { 1 } else { UPSTREAM_SAMPLE_COUNT };
            let samples = (0..sample_count)
                .filter_map(|_| sample_peer(validators, &mut self.randomness, host));
            let rank_peer = |peer: &_, penalty| {
                (
                    validators.find_identity(peer).is_none() || busy_peers.contains(peer),
                    host.get_round_trip(peer).map(|it| it + penalty),
                )
            };
            let is_better = |peer: &_| {
                current.is_none_or(|it| {
                    rank_peer(peer, MIN_IMPROVEMENT) < rank_peer(&it.identity, Duration::ZERO)
                })
            };
            if let Some(identity) =
                samples.filter(is_better).min_by_key(|it| rank_peer(it, Duration::ZERO))
            {
                let (is_improvement, proposers) = (current.is_some(), Vec::new());
                observers.upstream = Some(Upstream {
                    identity,
                    chosen_at: now,
                    min_lag_ms: lag_ms,
                    renew_at: now,
                    is_improvement,
                    proposers,
                });
            }
        }
        if let Some(upstream) = self.observers.upstream.as_mut().filter(|it| now >= it.renew_at) {
            upstream.renew_at = now + RENEWAL_INTERVAL;
            Message::Subscribe.send(&[upstream.identity], host);
        }
    }
}

#[cfg(test)]
mod tests {
    use handoff_types::{Barrier, Block, CommitProof, Header, Height, Payload};
    use handoff_types::{Channel, PeerSource};

    use super::*;

    /// The first byte of an identity is its address.
    struct AddressedTransport;

    impl Transport for AddressedTransport {
        fn send(&mut self, _: &[PublicKey], _: Channel, _: Vec<u8>) {}

        fn get_round_trip(&self, _: &PublicKey) -> Option<Duration> {
            None
        }

        fn list_peers(&self) -> Vec<PublicKey> {
            Vec::new()
        }

        fn get_source(&self, peer: &PublicKey) -> Option<PeerSource> {
            Some(IpAddr::from([10, 0, 0, peer.0[0]]).into())
        }
    }

    #[test]
    fn one_address_cannot_keep_all_subscriptions() {
        let mut observers = Observers::default();
        for (address, identity_count) in [(1, 100), (2, 3), (1, 200)] {
            for index in 0..identity_count {
                let mut peer = PublicKey([index; 32]);
                peer.0[0] = address;
                observers.add_subscriber(peer, |_| false, Duration::ZERO, &AddressedTransport);
            }
        }
        let addresses: Vec<_> = observers.list_subscribers().iter().map(|it| it.0[0]).collect();
        assert_eq!(addresses, [[1; 13].as_slice(), &[2; 3]].concat());
    }

    /// Returns the heights of each page's blocks and descendants, for a commit of three blocks.
    fn list_page_heights(payload_bytes: usize) -> Vec<(Vec<u64>, Vec<u64>)> {
        let build_header = |height| Header { height: Height(height), ..Header::default() };
        let barriers = vec![Barrier::default(); payload_bytes / size_of::<Barrier>()];
        let payload = std::sync::Arc::new(Payload { barriers, ..Payload::default() });
        let build_block = |height| Block { header: build_header(height), payload: payload.clone() };
        let proof = CommitProof { descendants: vec![build_header(4)], ..CommitProof::default() };
        let committed = CommittedBlocks { blocks: (1..=3).map(build_block).collect(), proof };
        let list_heights = |page: CommittedBlocks| {
            let blocks = page.blocks.iter().map(|it| it.header.height.0).collect();
            (blocks, page.proof.descendants.iter().map(|it| it.height.0).collect())
        };
        split_commit(&committed).map(list_heights).collect()
    }

    #[test]
    fn only_a_commit_that_exceeds_one_message_is_split() {
        assert_eq!(list_page_heights(1000), [(vec![1, 2, 3], vec![4])]);
        let expected = [(vec![1], vec![2, 3, 4]), (vec![2], vec![3, 4]), (vec![3], vec![4])];
        assert_eq!(list_page_heights(1 << 20), expected);
    }
}
