//! Streaming committed blocks to nodes that get no proposals.
//!
//! A subscriber gets each commit with its proof, and trusts only that. [`Subscribers`] is the serving
//! side. A node outside the validator sets subscribes to its [`Upstreams`], and a validator from which
//! the leader withholds proposals subscribes to a [`Feed`].

mod feed;
mod subscribers;
mod upstreams;

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use handoff_consensus::OrderingCore;
use handoff_types::{CommittedBlocks, Height, Peer, PublicKey, ValidatorSet};

use super::Replica;
use super::execution::Origin;
use crate::Host;
use crate::penalties::Sender;
use feed::Feed;
pub(super) use feed::is_feed_candidate;
use subscribers::Subscribers;
use upstreams::{ChainProgress, Upstreams};

const RENEWAL_INTERVAL: Duration = Duration::from_millis(500);
const SUBSCRIPTION_DURATION: Duration = Duration::from_millis(1500);
/// A node that is closing a gap keeps an upstream that delivers for this long. Each replacement costs a
/// further gap or a second copy of the stream.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Role {
    Primary,
    /// A second copy of the stream, which its sender may omit to save bandwidth.
    Backup,
}

/// How much chain time has lost against the monotonic clock since it was at its most current.
#[derive(Default)]
struct LagMeter {
    min_lag_ms: Option<i128>,
}

impl LagMeter {
    fn measure_growth(&mut self, chain_time_ms: u64, now: Duration) -> Duration {
        let lag_ms = now.as_millis() as i128 - i128::from(chain_time_ms);
        let min_lag_ms = lag_ms.min(self.min_lag_ms.unwrap_or(lag_ms));
        self.min_lag_ms = Some(min_lag_ms);
        Duration::from_millis((lag_ms - min_lag_ms).try_into().unwrap_or(u64::MAX))
    }
}

#[derive(Default)]
pub(super) struct BlockStreams {
    pub subscribers: Subscribers,
    pub upstreams: Upstreams,
    pub feed: Feed,
    /// When the newest commit certificate last came with a page that follows a gap.
    early_page_at: Option<Duration>,
    /// The height of such a page that the block tree could not take. The stream would only compete
    /// with the synchronizer until the head is there.
    distant_height: Height,
}

impl BlockStreams {
    /// `page` follows a gap, and `core` has handled its certificate.
    pub fn record_early_page(
        &mut self,
        page: &CommittedBlocks,
        core: &OrderingCore,
        now: Duration,
    ) {
        let commit = core.get_certificates().commit.as_ref().map(|commit| commit.get_target());
        if let Some(header) =
            page.proof.descendants.last().or(page.blocks.last().map(|block| &block.header))
            && commit.is_some_and(|commit| commit.block_hash == header.compute_hash())
            && self.upstreams.get_primary().is_some()
        {
            self.early_page_at = Some(now);
            if !core.is_within_reach(header.height) {
                self.distant_height = header.height;
            }
        }
    }

    /// Whether this node has one subscription only because it may lack the bandwidth for more.
    pub fn may_link_be_full(&self) -> bool {
        self.upstreams.lacks_backup() || self.feed.has_source()
    }

    /// Returns `None` for a page that this node has not asked `sender` for.
    pub fn classify_page(
        &mut self,
        sender: &Sender,
        page: &CommittedBlocks,
        has_new_block: impl FnOnce() -> bool,
        now: Duration,
    ) -> Option<Origin> {
        let Sender { peer, identity, .. } = sender;
        match self.upstreams.record_page(peer, page) {
            Some(Role::Primary) => Some(Origin::Upstream(*identity)),
            Some(Role::Backup) => Some(Origin::BackupUpstream(*identity)),
            None => (self.upstreams.is_former_upstream(peer)
                || self.feed.record_page(identity, has_new_block, now))
            .then_some(Origin::OtherPeer(*identity)),
        }
    }
}

/// The peers to which a node has stopped subscribing, newest first, each with the time. If the node's
/// own link has delayed one, its pages still arrive before any other copy.
#[derive(Default)]
struct FormerSources(VecDeque<(PublicKey, Duration)>);

impl FormerSources {
    const MAX_COUNT: usize = 64;

    fn add_source(&mut self, source: PublicKey, now: Duration) {
        self.0.retain(|(identity, _)| *identity != source);
        self.0.push_front((source, now));
        self.0.truncate(Self::MAX_COUNT);
    }

    fn remove_expired(&mut self, lifetime: Duration, now: Duration) {
        self.0.retain(|(_, ended_at)| now < *ended_at + lifetime);
    }

    fn has_identity(&self, identity: &PublicKey) -> bool {
        self.0.iter().any(|(source, _)| source == identity)
    }

    fn has_peer(&self, peer: &Peer) -> bool {
        peer.get_identities().iter().any(|identity| self.has_identity(identity))
    }
}

impl Replica {
    /// Whether further copies of the blocks could saturate a link.
    fn is_streaming_costly(&self, now: Duration) -> bool {
        self.is_loaded() || self.block_sizer.is_loaded(now)
    }

    /// A leaver subscribes when the switch commits, so that it misses none of the next epoch's blocks.
    /// A joiner gets proposals from the freeze on, but no region's certificates before its epoch.
    pub(super) fn renew_subscriptions(&mut self, host: &mut dyn Host) {
        let (state, now) = (&self.epochs.current.state, host.get_time().monotonic);
        self.streams.subscribers.remove_expired(now);
        if state.get_active_version() > self.options.versions.newest {
            return self.streams.upstreams.remove_all(host);
        }
        if self.can_use_feed(now) {
            self.streams.feed.renew_subscription(host);
        }
        let validators = state.get_next_epoch().map_or(state, |(next, _)| next).get_validators();
        let is_member = |set: &Arc<ValidatorSet>| self.keyring.find_membership(set).is_some();
        let gets_proposals =
            is_member(validators) || state.get_next_validators().is_some_and(is_member);
        let is_loaded = self.is_streaming_costly(now);
        let is_distant = self.chain.get_head().height < self.streams.distant_height;
        if is_distant || (gets_proposals && (is_loaded || is_member(state.get_validators()))) {
            return self.streams.upstreams.remove_all(host);
        }
        let commit = &self.epochs.current.consensus.get_core().get_certificates().commit;
        let has_just_voted = |peer: &PublicKey| {
            let index = state.get_validators().find_identity(peer);
            commit
                .as_ref()
                .zip(index)
                .is_some_and(|(commit, index)| commit.quorum.votes.signers.contains(index))
        };
        let (timeout, last_commit_at) =
            (self.get_base_timeout(), self.progress.last_live_commit_at.unwrap_or_default());
        let is_closing_gap = self.streams.early_page_at.is_some_and(|at| now < at + timeout)
            && now >= last_commit_at + timeout;
        let progress = ChainProgress {
            chain_time_ms: self.chain.get_head().timestamp_ms,
            last_commit_at,
            max_delay: if is_closing_gap { timeout.max(CATCH_UP_TIMEOUT) } else { timeout },
            is_current: self.status.is_current() && !is_closing_gap,
            is_loaded,
            has_just_voted: &has_just_voted,
        };
        self.streams.upstreams.renew_subscriptions(
            &progress,
            validators,
            &mut self.randomness,
            host,
        );
    }

    /// Whether this node is a current validator of a chain with small blocks.
    pub(super) fn can_use_feed(&self, now: Duration) -> bool {
        self.status.is_current()
            && self.epochs.current.consensus.get_own_index().is_some()
            && self.streams.upstreams.get_primary().is_none()
            && !self.is_streaming_costly(now)
    }
}
