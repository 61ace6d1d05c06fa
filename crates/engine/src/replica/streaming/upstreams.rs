//! The validators from which a node outside the validator sets gets its commits.
//!
//! A follower has a primary and a backup, and executes the copy that arrives first. So one of them can stop
//! without delaying its clients. It does without the backup while a second copy could fill its link.

use std::time::Duration;

use handoff_types::{Backoff, CommittedBlocks, Peer, PublicKey, Randomness, ValidatorSet};

use super::{FormerSources, LagMeter, RENEWAL_INTERVAL, Role};
use crate::replica::progress::sample_peer;
use crate::{Host, Message};

/// A node subscribes to the nearest of this many sampled peers.
const SAMPLE_COUNT: usize = 48;
/// A follower looks for a much nearer upstream after this long.
const IMPROVEMENT_BACKOFF: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(64));
const MIN_IMPROVEMENT: Duration = Duration::from_millis(15);
/// For this long, a node accepts the pages of a failed upstream, and has no backup if its own link
/// may have been the cause.
const FAILURE_MEMORY: Duration = Duration::from_secs(60);
const MAX_ANNOUNCED_PROPOSERS: usize = 8;

pub(super) struct ChainProgress<'a> {
    /// The timestamp of this node's head.
    pub chain_time_ms: u64,
    pub last_commit_at: Duration,
    /// An upstream has failed if it is silent for this long, or falls behind by this much.
    pub max_delay: Duration,
    pub is_current: bool,
    pub is_loaded: bool,
    /// Whether a peer has signed the last commit certificate, and so has not stopped long ago.
    pub has_just_voted: &'a dyn Fn(&PublicKey) -> bool,
}

struct Upstream {
    identity: PublicKey,
    selected_at: Duration,
    /// The unverified timestamp of its newest page, or this node's chain time at `selected_at`.
    chain_time_ms: u64,
    renew_at: Duration,
    /// Whether this node left a working upstream for this one.
    is_improvement: bool,
    proposers: Vec<PublicKey>,
}

#[derive(Default)]
pub(crate) struct Upstreams {
    /// The primary, and then the backup.
    upstreams: Vec<Upstream>,
    /// When this node last had no upstream.
    started_at: Duration,
    /// The lag since `started_at`.
    lag: LagMeter,
    former_upstreams: FormerSources,
    /// The number of nearer upstreams that failed, each of which doubles the wait for the next.
    failed_improvement_count: u32,
    no_backup_until: Duration,
}

fn get_role(index: usize) -> Role {
    if index == 0 { Role::Primary } else { Role::Backup }
}

impl Upstreams {
    pub fn get_primary(&self) -> Option<PublicKey> {
        self.upstreams.first().map(|upstream| upstream.identity)
    }

    pub(super) fn lacks_backup(&self) -> bool {
        self.upstreams.len() == 1
    }

    fn find_index(&self, peer: &Peer) -> Option<usize> {
        self.upstreams
            .iter()
            .position(|upstream| peer.get_identities().contains(&upstream.identity))
    }

    pub fn is_upstream(&self, peer: &Peer) -> bool {
        self.find_index(peer).is_some()
    }

    pub(super) fn is_former_upstream(&self, peer: &Peer) -> bool {
        self.former_upstreams.has_peer(peer)
    }

    /// Returns the role of `peer`, if it is an upstream.
    pub(super) fn record_page(&mut self, peer: &Peer, page: &CommittedBlocks) -> Option<Role> {
        let index = self.find_index(peer)?;
        let chain_time_ms = &mut self.upstreams[index].chain_time_ms;
        let page_time_ms = page.blocks.last().map_or(0, |block| block.header.timestamp_ms);
        *chain_time_ms = page_time_ms.max(*chain_time_ms);
        Some(get_role(index))
    }

    /// Iterates over the proposers that the upstreams expect, which commits would show only later.
    pub fn iter_proposers(&self) -> impl Iterator<Item = &PublicKey> {
        self.upstreams.iter().flat_map(|upstream| &upstream.proposers)
    }

    pub fn set_proposers(&mut self, peer: &Peer, mut proposers: Vec<PublicKey>) {
        if let Some(index) = self.find_index(peer) {
            proposers.truncate(MAX_ANNOUNCED_PROPOSERS);
            self.upstreams[index].proposers = proposers;
        }
    }

    pub(super) fn remove_all(&mut self, host: &mut dyn Host) {
        let identities: Vec<_> = self.upstreams.iter().map(|upstream| upstream.identity).collect();
        Message::Unsubscribe.send(&identities, host);
        (self.upstreams, self.former_upstreams) = Default::default();
    }

    pub(super) fn renew_subscriptions(
        &mut self,
        progress: &ChainProgress,
        validators: &ValidatorSet,
        randomness: &mut Randomness,
        host: &mut dyn Host,
    ) {
        let (previous_primary, now) = (self.get_primary(), host.get_time().monotonic);
        // Under load, a proposer has no capacity left for a copy of every block.
        let busy_peers: Vec<_> =
            self.iter_proposers().filter(|_| progress.is_loaded).copied().collect();
        let have_all_failed = self.remove_failed_upstreams(progress, host);
        let needs_backup =
            progress.is_current && !progress.is_loaded && now >= self.no_backup_until;
        if !needs_backup && let Some(backup) = self.upstreams.get(1) {
            Message::Unsubscribe.send(&[backup.identity], host);
            self.upstreams.truncate(1);
        }
        if self.upstreams.is_empty() {
            (self.started_at, self.lag) = (now, LagMeter::default());
            self.lag.measure_growth(progress.chain_time_ms, now);
        }
        let delay = IMPROVEMENT_BACKOFF.get_delay(self.failed_improvement_count);
        // After a failure of all, the first sample that is not busy keeps near Byzantine peers from
        // holding this node.
        let sample_count = if have_all_failed && busy_peers.is_empty() { 1 } else { SAMPLE_COUNT };
        for index in 0..=usize::from(needs_backup) {
            let current = self.upstreams.get(index);
            if current
                .is_some_and(|current| now < current.renew_at.max(current.selected_at + delay))
            {
                continue;
            }
            let rank_peer = |peer: &PublicKey, penalty| {
                (
                    validators.find_identity(peer).is_none() || busy_peers.contains(peer),
                    host.get_round_trip(peer).map(|round_trip| round_trip + penalty),
                )
            };
            let is_candidate = |peer: &PublicKey| {
                self.upstreams.iter().all(|upstream| upstream.identity != *peer)
                    && current.is_none_or(|current| {
                        rank_peer(peer, MIN_IMPROVEMENT)
                            < rank_peer(&current.identity, Duration::ZERO)
                    })
            };
            let samples =
                (0..sample_count).filter_map(|_| sample_peer(validators, randomness, host));
            let nearest = samples.filter(is_candidate).min_by_key(|peer| {
                let penalty = MIN_IMPROVEMENT * u32::from(!(progress.has_just_voted)(peer));
                match have_all_failed {
                    true => (false, (busy_peers.contains(peer), None)),
                    false => (self.former_upstreams.has_identity(peer), rank_peer(peer, penalty)),
                }
            });
            let Some(identity) = nearest else { continue };
            let upstream = Upstream {
                identity,
                selected_at: now,
                chain_time_ms: progress.chain_time_ms,
                renew_at: now,
                is_improvement: current.is_some(),
                proposers: Vec::new(),
            };
            match self.upstreams.get_mut(index) {
                Some(replaced) => *replaced = upstream,
                None => self.upstreams.push(upstream),
            }
        }
        let has_new_primary = self.get_primary() != previous_primary;
        for (index, upstream) in self.upstreams.iter_mut().enumerate() {
            if has_new_primary || now >= upstream.renew_at {
                upstream.renew_at = now + RENEWAL_INTERVAL;
                let message = match get_role(index) {
                    Role::Primary => Message::Subscribe,
                    Role::Backup => Message::SubscribeAsBackup,
                };
                message.send(&[upstream.identity], host);
            }
        }
    }

    /// Returns whether it has removed the last one. A faulty upstream can state any timestamp, so all
    /// are also judged together, by the commits that this node has verified.
    fn remove_failed_upstreams(&mut self, progress: &ChainProgress, host: &mut dyn Host) -> bool {
        let now = host.get_time().monotonic;
        self.former_upstreams.remove_expired(FAILURE_MEMORY, now);
        if self.upstreams.is_empty() {
            return false;
        }
        let silence = now.saturating_sub(progress.last_commit_at.max(self.started_at));
        // Byzantine upstreams can pass on the commits ever later without a pause, and so does a full link.
        let is_lagging = self.lag.measure_growth(progress.chain_time_ms, now) >= progress.max_delay;
        if is_lagging && silence < progress.max_delay / 2 {
            self.no_backup_until = now + FAILURE_MEMORY;
        }
        for upstream in std::mem::take(&mut self.upstreams) {
            let delay_ms = progress.chain_time_ms.saturating_sub(upstream.chain_time_ms);
            let delay = silence.max(Duration::from_millis(delay_ms));
            if !is_lagging && delay < progress.max_delay && host.is_connected(&upstream.identity) {
                self.upstreams.push(upstream);
                continue;
            }
            self.former_upstreams.add_source(upstream.identity, now);
            self.failed_improvement_count += u32::from(upstream.is_improvement);
            // A node that is behind replaces every upstream, and their copies would fill its link.
            Message::Unsubscribe.send(&[upstream.identity], host);
        }
        self.upstreams.is_empty()
    }
}
