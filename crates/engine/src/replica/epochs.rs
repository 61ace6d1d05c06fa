//! The consensus instances that are live: the current epoch's and, between the commit of its switch
//! and its boundary, the next epoch's.

use std::sync::Arc;
use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_consensus::{
    Consensus, EpochConfig, Fanout, Proposal, Recipients, Role, Schedule, Shares, TuningProfile,
};
use handoff_signer::{Keyring, Membership, SafetyRules};
use handoff_types::{
    Block, ChainHead, Domain, Epoch, EpochState, Height, Lineage, Parameters, PublicKey, Round,
    Time, Transport, ValidatorIndex, VersionRange,
};

use crate::{Delivery, Host, Message};

/// The most relays to which a leader can have this node pass on one proposal.
const MAX_ONWARD_RELAY_COUNT: usize = 64;

pub(super) struct LiveEpoch {
    pub state: Arc<EpochState>,
    pub consensus: Consensus,
    /// The leader's latest signed proposal, while this node is its standby. A leader that stops in
    /// the middle of a broadcast leaves aggregators without it, so a takeover sends it again.
    pub inherited_proposal: Option<Message>,
    /// The signed proposals that this node passes on as a gateway, each with its proposer.
    pub proposal_fanout: Fanout<(ValidatorIndex, Message)>,
}

impl LiveEpoch {
    pub fn get_identity(&self, index: ValidatorIndex) -> PublicKey {
        self.state.get_validators()[index].keys.identity_key
    }

    fn poll_consensus(&mut self, safety: &mut SafetyRules, host: &dyn Host, now: Time) {
        self.consensus.is_storage_backlogged = host.is_storage_backlogged();
        let get_round_trip = self.bind_round_trips(host);
        self.consensus.poll(safety, &get_round_trip, now);
    }

    /// Returns the base timeout with the stall margin in place of the processing margin.
    pub fn get_progress_timeout(&self) -> Duration {
        let tuning = self.consensus.get_tuning();
        self.consensus.get_base_timeout() - tuning.processing_margin + tuning.stall_margin
    }

    /// Lists the members of the frozen next set that follow this epoch without voting in it.
    pub fn list_non_voters(&self) -> Vec<PublicKey> {
        let identities =
            self.state.get_next_validators().into_iter().flat_map(|set| set.iter_identities());
        identities
            .filter(|identity| self.state.get_validators().find_identity(identity).is_none())
            .collect()
    }

    /// Returns the members to which this node passes on a proposal, if it is a gateway.
    pub fn find_gateway_shares(
        &self,
        Proposal { header, routing, .. }: &Proposal,
    ) -> Option<Shares> {
        let role = (Role::Gateway, header.round);
        Shares::new(self.state.get_validators(), routing, role, self.consensus.get_own_index()?)
    }

    fn list_identities(
        &self,
        members: &[ValidatorIndex],
        proposer: ValidatorIndex,
    ) -> Vec<PublicKey> {
        let others = members.iter().filter(|index| **index != proposer);
        others.map(|index| self.get_identity(*index)).collect()
    }

    /// Sends the proposals that another gateway has not confirmed to that gateway's members. Returns
    /// when to call this again.
    pub fn send_overdue_proposals(&mut self, host: &mut dyn Host) -> Option<Duration> {
        let overdue = self.proposal_fanout.take_overdue_messages(host.get_time().monotonic);
        for (members, (proposer, message)) in overdue {
            message.send(&self.list_identities(&members, proposer), host);
        }
        self.proposal_fanout.get_deadline()
    }

    /// Returns the nodes to which this node passes on a proposal at once: those of its `shares`, and
    /// the relays to which it sends a shard.
    pub fn list_relay_recipients(
        &self,
        Proposal { header, .. }: &Proposal,
        payload: &Delivery,
        shares: Option<&Shares>,
    ) -> Vec<PublicKey> {
        let (validators, own_index) = (self.state.get_validators(), self.consensus.get_own_index());
        let members = shares.map_or(&[][..], |shares| &shares.recipients);
        let mut recipients = self.list_identities(members, header.proposer);
        if let (Delivery::Shards { manifest, plan }, Some(own_index)) = (payload, own_index)
            && let Some(assignment) = plan.assign_relays(manifest, validators)
        {
            let mut relays = assignment.list_onward_relays(&self.get_identity(own_index));
            relays.retain(|relay| !recipients.contains(relay));
            recipients.extend(relays.into_iter().take(MAX_ONWARD_RELAY_COUNT));
        }
        recipients
    }

    pub fn list_recipients(&self, recipients: Recipients) -> Vec<PublicKey> {
        match recipients {
            Recipients::Validators(indices) => {
                indices.into_iter().map(|index| self.get_identity(index)).collect()
            }
            Recipients::AllValidators => self.state.get_validators().iter_identities().collect(),
            Recipients::NonVoters => self.list_non_voters(),
        }
    }

    /// Returns the function that consensus asks for round trips. A peer that lacks this epoch's
    /// version counts as disconnected, so it gets no role.
    pub fn bind_round_trips<'a>(
        &self,
        transport: &'a dyn Transport,
    ) -> impl Fn(ValidatorIndex) -> Option<Duration> + use<'a> {
        let (validators, own_index) =
            (self.state.get_validators().clone(), self.consensus.get_own_index());
        let version = self.state.get_active_version();
        move |index| {
            if Some(index) == own_index {
                return Some(Duration::ZERO);
            }
            let peer = &validators[index].keys.identity_key;
            transport.get_round_trip(peer).filter(|_| transport.may_speak_version(peer, version))
        }
    }
}

/// What a new instance needs besides its epoch's state.
#[derive(Clone, Copy)]
pub(super) struct Environment<'a> {
    pub keyring: &'a Keyring,
    pub lineage: &'a Lineage,
    pub safety: &'a SafetyRules,
    pub versions: VersionRange,
    pub now: Duration,
}

pub(super) struct LiveEpochs {
    pub current: LiveEpoch,
    pub next: Option<LiveEpoch>,
    has_shared_cores: bool,
    versions: VersionRange,
    /// Journaled blocks of epochs that are not live yet. A crash can lose an installed snapshot, but
    /// not the votes that followed it.
    later_blocks: Vec<Block>,
}

impl LiveEpochs {
    /// `blocks` are the journal's uncommitted blocks.
    pub fn new(
        chain: &Snapshot,
        mut blocks: Vec<Block>,
        has_shared_cores: bool,
        environment: Environment,
    ) -> Self {
        let (state, head) = (chain.get_view(), chain.get_head());
        let tuning = build_tuning(state, chain.get_parameters(), has_shared_cores);
        let current = start_epoch(state, head, (tuning, &mut blocks, None), environment);
        let mut epochs = Self {
            current,
            next: None,
            has_shared_cores,
            versions: environment.versions,
            later_blocks: blocks,
        };
        epochs.follow_state(chain, environment);
        epochs
    }

    /// Follows the executed state. Each instance takes its tuning from its own epoch's parameters.
    pub fn follow_state(&mut self, chain: &Snapshot, environment: Environment) {
        let (state, head) = (chain.get_view(), chain.get_head());
        if state.get_epoch() != self.current.state.get_epoch() {
            let next = self.next.take().filter(|next| next.state.get_epoch() == state.get_epoch());
            let tuning = build_tuning(state, chain.get_parameters(), self.has_shared_cores);
            let origin = (tuning, &mut self.later_blocks, Some(&self.current.consensus));
            self.current = next.unwrap_or_else(|| start_epoch(state, head, origin, environment));
        }
        let current = &mut self.current;
        if head.height > current.consensus.get_core().get_head().height {
            current.consensus.skip_to(head, get_boundary(state));
        }
        if !Arc::ptr_eq(&current.state, state)
            && current.state.leader_preference != state.leader_preference
        {
            current.consensus.set_schedule(build_schedule(state));
        }
        current.state = state.clone();
        if let Some((next, height)) = state.get_next_epoch().filter(|_| self.next.is_none()) {
            let tuning = build_tuning(next, chain.get_next_parameters(), self.has_shared_cores);
            let origin = (tuning, &mut self.later_blocks, Some(&current.consensus));
            let head = ChainHead { height, round: Round(0), ..head };
            self.next = Some(start_epoch(next, head, origin, environment));
        }
    }

    /// Polls each instance. The next epoch sees what the poll of the current one has changed.
    pub fn poll_consensus(&mut self, safety: &mut SafetyRules, host: &dyn Host, now: Time) {
        self.current.poll_consensus(safety, host, now);
        if let Some(next) = &mut self.next {
            next.consensus.follow_tail(&self.current.consensus, now.monotonic);
            next.poll_consensus(safety, host, now);
        }
    }

    /// Returns `None` for an epoch whose version is newer than this program, which thus gets no input.
    pub fn find_epoch(&mut self, epoch: Epoch) -> Option<&mut LiveEpoch> {
        let newest_version = self.versions.newest;
        let live = self.iter_mut().find(|live| live.state.get_epoch() == epoch);
        live.filter(|live| live.state.get_active_version() <= newest_version)
    }

    pub fn iter(&self) -> impl Iterator<Item = &LiveEpoch> {
        std::iter::once(&self.current).chain(&self.next)
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut LiveEpoch> {
        std::iter::once(&mut self.current).chain(&mut self.next)
    }

    /// Returns the instance whose leader takes new transactions.
    pub fn get_open_mut(&mut self) -> &mut LiveEpoch {
        match &mut self.next {
            Some(next) if self.current.consensus.has_reached_boundary() => next,
            _ => &mut self.current,
        }
    }
}

/// A node signs nothing in an epoch whose version is outside `versions`.
pub(super) fn find_membership(
    keyring: &Keyring,
    state: &EpochState,
    versions: VersionRange,
) -> Option<Membership> {
    let is_supported = versions.contains(state.get_active_version());
    keyring.find_membership(state.get_validators()).filter(|_| is_supported)
}

fn get_boundary(state: &EpochState) -> Option<Height> {
    state.get_next_epoch().map(|(_, boundary)| boundary)
}

fn build_tuning(
    state: &EpochState,
    parameters: &Parameters,
    has_shared_cores: bool,
) -> TuningProfile {
    TuningProfile::new(parameters, state.get_validators().get_members().len(), has_shared_cores)
}

fn build_schedule(state: &EpochState) -> Schedule {
    let seed = Domain::Leader.hash(&state.summary.group_key);
    Schedule::new(state.get_validators().clone(), seed, state.get_preferred_leaders())
        .with_scores(&state.leader_preference.scores_ms)
}

fn start_epoch(
    state: &Arc<EpochState>,
    head: ChainHead,
    (tuning, journaled_blocks, previous): (TuningProfile, &mut Vec<Block>, Option<&Consensus>),
    Environment { keyring, lineage, safety, versions, now }: Environment,
) -> LiveEpoch {
    let epoch = state.get_epoch();
    let config = EpochConfig {
        domains: state.build_vote_domains(lineage),
        epoch,
        protocol_version: state.get_active_version(),
        schedule: build_schedule(state),
        tuning,
        start_block_hash: state.start_block_hash,
        first_leader: state.first_leader,
        head: ChainHead { block_hash: state.get_expected_parent_hash(&head), ..head },
        boundary: get_boundary(state),
        membership: find_membership(keyring, state, versions),
    };
    let mut consensus = Consensus::new(config, safety, previous, now);
    let blocks = journaled_blocks.extract_if(.., |block| block.header.epoch <= epoch);
    blocks
        .filter(|block| block.header.epoch == epoch)
        .for_each(|block| consensus.add_journaled_block(block));
    LiveEpoch {
        state: state.clone(),
        consensus,
        inherited_proposal: None,
        proposal_fanout: Fanout::default(),
    }
}
