//! The end of a recovery: by a committed nonce, or when [`ResumeMachine`] allows a resumption.
//!
//! This module turns the replica's state into the machine's inputs, and applies its outputs to the
//! safety rules.

use std::time::Duration;

use handoff_chain::ChainReader;
use handoff_consensus::Consensus;
use handoff_resume::{
    Freshness, Input, LocalView, Output, RecordState, RecordVersion, Response, ResumeMachine,
    WaitReason,
};
use handoff_signer::{Keyring, SafetyRules};
use handoff_types::{
    Barrier, Block, ChainHead, EpochState, GenesisSpec, Height, Lineage, LogEntry, Peer, PublicKey,
    Randomness, ResumeFloor, Round, Time, ValidatorIndex,
};

use super::epochs::{LiveEpoch, LiveEpochs};
use super::plan_attestations::PlanAttestations;
use crate::{Host, Options, RecoveryState, WitnessUpdate, is_block_of_entry};

const STALL_TIMEOUT: Duration = Duration::from_secs(1);

/// The barrier that ends the recovery. It is younger than every key in the key file.
pub(super) struct Nonce {
    pub barrier: Barrier,
    /// The floor when `barrier` was sampled. Its blocks are older, so they cannot contain `barrier`.
    pub floor: ResumeFloor,
}

pub(super) struct Resumption {
    machine: ResumeMachine,
    /// A response with this value was sent during this run.
    pub challenge: Barrier,
    pub floor: ResumeFloor,
    /// The last entry that an earlier run has stored, until this run has executed its position.
    pub unexecuted_entry: Option<LogEntry>,
    /// The stored generation at the start. Its plan had truncated the history, so that entry is its own.
    pub entry_generation: u64,
    pub attestations: PlanAttestations,
    nonce: Option<Nonce>,
    /// The height of the highest block in the journal. A snapshot does not raise it.
    journaled_height: Height,
    /// The last reason that the log has named.
    logged_reason: Option<WaitReason>,
}

/// Whether the key that signs in the epoch has recovered or, outside its set, any key.
pub(super) fn has_recovered(live: &LiveEpoch, safety: &SafetyRules) -> bool {
    let voter = live.consensus.get_voter();
    voter.map_or(safety.has_recovered_any_key(), |voter| {
        safety.is_recovered(&voter.get_identity(), voter.epoch)
    })
}

/// Whether the record covers the key that signs in the epoch, and that key has yet to recover.
fn can_resume(live: &LiveEpoch, safety: &SafetyRules) -> bool {
    let voter = live.consensus.get_voter();
    !has_recovered(live, safety)
        && voter.is_some_and(|voter| safety.is_covered(&voter.get_identity()))
}

fn get_stall_timeout(live: &LiveEpoch) -> Duration {
    STALL_TIMEOUT.max(2 * live.get_progress_timeout())
}

/// A certified block suffices, since a power loss can erase every node's record of its commit.
/// A head above every certificate, as after a snapshot, does not: an intact quorum has a lock there.
pub(super) fn has_reached_floor(epochs: &LiveEpochs, floor: &ResumeFloor) -> bool {
    epochs.current.state.get_epoch() >= floor.epoch
        && epochs.iter().all(|live| {
            let core = live.consensus.get_core();
            let (head, highest) = (core.get_head(), core.get_certificates().highest.get_target());
            let height = match core.get_block(&highest.block_hash) {
                Some(block) => block.header.height,
                None if highest.round >= head.round => head.height,
                None => Height(0),
            };
            height >= floor.height
                || live.state.get_next_epoch().is_some_and(|(_, boundary)| height >= boundary)
        })
}

fn build_response(
    state: &EpochState,
    (index, previous_index): (ValidatorIndex, Option<ValidatorIndex>),
    record_state: RecordState,
) -> Response {
    let previous_membership =
        previous_index.map(|index| (index, state.session.dealers.sum_stake([index])));
    Response {
        index,
        stake: state.get_validators().sum_stake([index]),
        previous_membership,
        record_state,
    }
}

impl Resumption {
    pub fn new(randomness: &mut Randomness) -> Self {
        Self {
            machine: ResumeMachine::new(Freshness::Unknown),
            challenge: Barrier(randomness.sample_bytes()),
            floor: ResumeFloor::default(),
            unexecuted_entry: None,
            entry_generation: 0,
            attestations: PlanAttestations::default(),
            nonce: None,
            journaled_height: Height(0),
            logged_reason: None,
        }
    }

    /// Every run waits for [`STALL_TIMEOUT`] before the chain's first signature.
    pub fn record_start(
        &mut self,
        head: ChainHead,
        spec: &GenesisSpec,
        options: &Options,
        now: Time,
    ) {
        let age_ms = now.wall_ms.abs_diff(head.timestamp_ms.max(spec.created_at_ms));
        let is_launch = head.height == Height(0) && Duration::from_millis(age_ms) < STALL_TIMEOUT;
        self.machine.apply_input(Input::Start { is_launch }, now.monotonic);
        if age_ms < options.max_unwitnessed_downtime_ms {
            self.record_confirmation();
        }
    }

    pub fn record_witness(&mut self) {
        self.machine.apply_input(Input::RecordWitnessed, Duration::ZERO);
    }

    pub fn record_confirmation(&mut self) {
        self.machine.apply_input(Input::Confirm, Duration::ZERO);
    }

    pub fn get_freshness(&self) -> Freshness {
        self.machine.get_freshness()
    }

    pub fn get_recovery_state(&self, live: &LiveEpoch, safety: &SafetyRules) -> RecoveryState {
        match (can_resume(live, safety), self.get_freshness()) {
            (true, Freshness::Unknown) => RecoveryState::AwaitingNonceOrConfirmation,
            (true, _) => RecoveryState::AwaitingNonceOrQuorum,
            (false, _) if has_recovered(live, safety) => RecoveryState::Recovered,
            (false, _) => RecoveryState::AwaitingNonce,
        }
    }

    /// Returns `None` while no key may sign, so that a start cannot witness its own unproven record.
    pub fn build_witness_update(
        &self,
        safety: &SafetyRules,
        lineage: &Lineage,
    ) -> Option<WitnessUpdate> {
        let identities: Vec<_> = safety.iter_signing_keys().collect();
        (!identities.is_empty()).then(|| WitnessUpdate {
            identities,
            version: RecordVersion::new(safety.get_record(), lineage.get_number()),
            is_current: self.get_freshness() == Freshness::Witnessed,
        })
    }

    /// Begins another recovery, which only a nonce that is sampled from now on can end.
    pub fn require_nonce(&mut self, safety: &mut SafetyRules, now: Duration) {
        safety.require_nonce();
        self.discard_nonce();
        self.end_stall(now);
    }

    /// Returns a new nonce, if a key has not recovered and no nonce is waiting for its commit.
    pub fn sample_nonce(
        &mut self,
        safety: &SafetyRules,
        randomness: &mut Randomness,
    ) -> Option<Barrier> {
        if safety.has_recovered_all_keys() {
            self.discard_nonce();
            return None;
        }
        self.nonce.is_none().then(|| {
            let barrier = Barrier(randomness.sample_bytes());
            self.nonce.insert(Nonce { barrier, floor: self.floor.clone() }).barrier
        })
    }

    pub fn discard_nonce(&mut self) {
        self.nonce = None;
    }

    pub fn get_nonce(&self) -> Option<&Nonce> {
        self.nonce.as_ref()
    }

    /// `barriers` committed in the epoch of `consensus`.
    pub fn record_barriers(
        &mut self,
        barriers: &[Barrier],
        follows_switch: bool,
        consensus: &mut Consensus,
        safety: &mut SafetyRules,
    ) {
        if self.nonce.take_if(|nonce| barriers.contains(&nonce.barrier)).is_some()
            && !safety.has_recovered_all_keys()
        {
            tracing::info!(epoch = %consensus.get_core().get_epoch(), "recovered: the nonce is committed");
            consensus.abandon_for_recovery(safety, true);
            safety.recover_with_nonce(consensus.get_core().get_epoch(), follows_switch);
            if safety.has_recovered_all_keys() {
                self.record_witness();
            }
        }
    }

    /// Forgets the unexecuted entry once `chain` has its position, or if a later generation of
    /// `lineage` may have discarded it.
    pub fn remove_settled_entry(&mut self, chain: &ChainReader, lineage: &Lineage) {
        self.unexecuted_entry.take_if(|LogEntry { position, .. }| {
            let shared_size = lineage.find_shared_log_size(self.entry_generation);
            position.0 < chain.get_log_size() || shared_size.is_some_and(|size| position.0 >= size)
        });
    }

    /// Whether the highest certificates lead to every entry that an earlier run has stored.
    pub fn has_certified_history(&self, epochs: &LiveEpochs) -> bool {
        let Some(entry) = &self.unexecuted_entry else { return true };
        epochs.iter().any(|live| {
            let core = live.consensus.get_core();
            let highest = core.get_block(&core.get_certificates().highest.get_target().block_hash);
            std::iter::successors(highest, |block| core.get_block(&block.header.get_parent_hash()))
                .any(|block| is_block_of_entry(&block, entry))
        })
    }

    pub fn record_journaled_height(&mut self, height: Height) {
        self.journaled_height = self.journaled_height.max(height);
    }

    pub fn get_record_state(&self, live: &LiveEpoch, safety: &SafetyRules) -> RecordState {
        let head = live.consensus.get_core().get_head();
        let stored_state = if self.get_recovery_state(live, safety) == RecoveryState::AwaitingNonce
        {
            RecordState::Missing
        } else if head.round == Round(0)
            && self.journaled_height < head.height
            && safety.get_record().get_progress() <= (live.state.get_epoch(), Round(0))
        {
            RecordState::BeforeBoundary
        } else {
            RecordState::Present
        };
        self.machine.get_record_state(stored_state)
    }

    /// The response of `peer` is from the epoch of `state`, and its certificates have been adopted.
    pub fn record_response(
        &mut self,
        peer: &Peer,
        state: &EpochState,
        record_state: RecordState,
        now: Duration,
    ) {
        if let Some(index) = state.get_validators().find_peer(peer) {
            let indices = (index, state.session.dealers.find_peer(peer));
            let response = build_response(state, indices, record_state);
            self.machine.apply_input(Input::Response(response), now);
        }
    }

    /// The certificates in the response of `peer` have been adopted, if their epoch is live.
    pub fn record_peer_report(&mut self, peer: &Peer, is_ahead: bool, now: Duration) {
        for identity in peer.get_identities() {
            self.machine.apply_input(Input::PeerReport { peer: *identity, is_ahead }, now);
        }
    }

    /// Reports the highest certified block during a stall.
    pub fn detect_stall(&mut self, live: &LiveEpoch, now: Duration) {
        if self.measure_stall(live, now).is_some() {
            let core = live.consensus.get_core();
            let highest = core.get_certificates().highest.get_target();
            // A node that is further behind than a voter can be is catching up.
            let window = live.consensus.get_tuning().voter_window.block_count as u64;
            let is_near = (core.get_block(&highest.block_hash))
                .is_some_and(|block| block.header.height.0 <= core.get_head().height.0 + window);
            let round = if is_near { highest.round } else { Round(0) };
            self.machine.apply_input(Input::Stall(highest.epoch, round), now);
        }
    }

    /// `blocks` is empty for a snapshot.
    pub fn record_commit(&mut self, blocks: &[Block], now: Duration) {
        let input =
            blocks.last().map(|block| Input::Commit(block.header.epoch, block.header.round));
        self.machine.apply_input(input.unwrap_or(Input::StateReplaced), now);
    }

    pub fn end_stall(&mut self, now: Duration) {
        self.machine.apply_input(Input::StateReplaced, now);
    }

    /// Returns how long this node has seen no commit, if that is a stall.
    pub fn measure_stall(&self, live: &LiveEpoch, now: Duration) -> Option<Duration> {
        self.machine.measure_stall(get_stall_timeout(live), now)
    }

    /// Lists the members and the other connected peers to challenge now.
    pub fn list_challenged_peers(
        &mut self,
        live: &LiveEpoch,
        safety: &SafetyRules,
        host: &dyn Host,
    ) -> Vec<PublicKey> {
        let now = host.get_time().monotonic;
        if !can_resume(live, safety) || self.measure_stall(live, now).is_none() {
            return Vec::new();
        }
        let members: Vec<_> = live.state.get_validators().iter_identities().collect();
        let input = Input::Challenge { members: &members, connected_peers: &host.list_peers() };
        match self.machine.apply_input(input, now) {
            Some(Output::Challenge(peers)) => peers,
            _ => Vec::new(),
        }
    }

    pub fn resume_if_stalled(
        &mut self,
        epochs: &mut LiveEpochs,
        safety: &mut SafetyRules,
        keyring: &Keyring,
        host: &dyn Host,
    ) {
        if safety.has_recovered_all_keys() {
            return;
        }
        epochs.iter().for_each(|live| live.consensus.detect_rollback(safety));
        let (live, now) = (&epochs.current, host.get_time().monotonic);
        let is_stalled = self.measure_stall(live, now).is_some();
        let has_reached_floor = has_reached_floor(epochs, &self.floor);
        // Only a nonce that is younger than the floor can reveal a fork below it.
        self.nonce.take_if(|nonce| is_stalled && !has_reached_floor && nonce.floor != self.floor);
        let own_index = live.consensus.get_own_index().filter(|_| can_resume(live, safety));
        let previous_set = &live.state.session.dealers;
        let own_response = own_index.map(|index| {
            let previous_index = keyring.find_membership(previous_set).map(|member| member.index);
            build_response(
                &live.state,
                (index, previous_index),
                self.get_record_state(live, safety),
            )
        });
        let view = LocalView {
            stall_timeout: get_stall_timeout(live),
            own_response,
            validators: (&**live.state.get_validators()).into(),
            previous_validators: (&**previous_set).into(),
            connected_peers: &if is_stalled { host.list_peers() } else { Vec::new() },
            has_reached_floor,
            has_certified_history: is_stalled && self.has_certified_history(epochs),
            is_plan_attested: self.attestations.are_complete(),
        };
        match self.machine.apply_input(Input::Poll(view), now) {
            Some(Output::Resume) => {
                tracing::info!(
                    "recovered: the other validators are stalled too, so resuming from the safety record"
                );
                for live in epochs.iter_mut() {
                    live.consensus.abandon_for_recovery(safety, false);
                }
                safety.resume_from_record();
            }
            Some(Output::Wait(reason)) => self.log_wait(reason),
            _ => {}
        }
    }

    /// Logs a reason that time alone does not remove, unless it was the last such reason.
    fn log_wait(&mut self, reason: WaitReason) {
        let ResumeFloor { epoch, height, .. } = self.floor;
        match reason {
            _ if self.logged_reason == Some(reason) => return,
            WaitReason::UncertifiedEntry => tracing::warn!(
                position = self.unexecuted_entry.as_ref().map(|entry| entry.position.0),
                "this node does not resume before its certified blocks lead to the last entry of its \
                 history; if no validator has those blocks, the journals have lost writes, and \
                 only `handoff recover` restarts the chain"
            ),
            WaitReason::UnattestedPlan => tracing::warn!(
                "this node does not resume from its recovery plan before validators with intact \
                 reports and 1/3 of the stake have applied that plan and run; if one of them \
                 cannot, all operators write new reports"
            ),
            WaitReason::BelowFloor | WaitReason::LostBoundaryVotes => tracing::warn!(
                %epoch, %height,
                "a quorum is stalled below a signed checkpoint or handoff, so its data directories \
                 may be old: this node does not resume before it has caught up"
            ),
            _ => return,
        }
        self.logged_reason = Some(reason);
    }
}
