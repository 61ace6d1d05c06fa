//! The search for a peer that holds the start of one gap in the log.
//!
//! Each pass asks every connected peer once, so that a single archive is found. The first pass
//! accepts only a page that begins with the gap, because a peer could otherwise fragment the
//! history with tiny pages. Later passes accept any page, since peers may have pruned the start.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_types::{PublicKey, Threshold};

use crate::requests::{Context, Requests};
use crate::synchronizer::LocalState;

/// A peer whose history lags its state refuses a page that it will soon have.
const MIN_SEARCH_DURATION: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct GapSearch {
    started_at: Duration,
    completed_pass_count: u32,
    /// The peers that this pass has asked, and those of them that lack the entries.
    asked_peers: BTreeSet<PublicKey>,
    refusing_peers: BTreeSet<PublicKey>,
    /// Whether every peer has had its chance, so that further requests can be rare.
    pub is_exhausted: bool,
    /// Whether a pass of the exhausted search was refused by more than 2/3 of the stake.
    pub is_permanent: bool,
}

impl GapSearch {
    pub fn new(now: Duration) -> Self {
        Self { started_at: now, ..Self::default() }
    }

    pub fn requires_exact_page(&self) -> bool {
        self.completed_pass_count == 0
    }

    /// Returns the next peer to ask, beginning with `preferred_peer`.
    pub fn select_peer(
        &mut self,
        preferred_peer: Option<PublicKey>,
        local: &LocalState,
        requests: &mut Requests,
        context: &Context,
    ) -> Option<PublicKey> {
        let is_asked = |peer: &PublicKey| self.asked_peers.contains(peer);
        let peer = preferred_peer
            .filter(|peer| !is_asked(peer) && requests.is_usable(peer, context))
            .or_else(|| requests.sample_peer(is_asked, context));
        match peer {
            Some(peer) => _ = self.asked_peers.insert(peer),
            None if self.asked_peers.is_empty() => {}
            None => self.complete_pass(local, context),
        }
        peer
    }

    /// `identities` are those of a peer that holds no entry of the gap.
    pub fn record_refusal(&mut self, identities: &[PublicKey]) {
        self.refusing_peers.extend(identities);
    }

    fn complete_pass(&mut self, local: &LocalState, context: &Context) {
        let lacking_members = context.validators.get_members().iter().filter(|member| {
            let identity = &member.keys.identity_key;
            self.refusing_peers.contains(identity) || local.keyring.has_identity(identity)
        });
        let lacking_stake: u128 = lacking_members.map(|member| u128::from(member.stake.0)).sum();
        self.is_exhausted = !self.requires_exact_page()
            && context.now.monotonic >= self.started_at + MIN_SEARCH_DURATION;
        self.is_permanent |= self.is_exhausted
            && lacking_stake >= context.validators.get_required_stake(Threshold::TwoThirds);
        self.completed_pass_count = self.completed_pass_count.saturating_add(1);
        self.asked_peers.clear();
        self.refusing_peers.clear();
    }
}
