//! The transitions. A block runs in this order: freeze, transactions, drops, command, boundary.

use std::collections::BTreeSet;
use std::sync::Arc;

use handoff_crypto::Transcript;
use handoff_types::merkle::Frontier;
use handoff_types::{
    AccountId, ActivationStage, Announcements, Block, ChainHead, Epoch, EpochState, EpochSummary,
    Generation, Genesis, GenesisError, HandoffStatement, Hash, Header, Height, KeySession,
    LeaderPreference, Lineage, MultiSignature, Parameters, Phase, Placement, Position,
    ProtocolVersion, PublicKey, ReconfigurationCommand, Round, Switch, Transaction, ValidatorSet,
    VersionSupport, planted_bug,
};

use crate::leaders::{select_first_leader, transfer_preference};
use crate::match_command;
use crate::placement::compute_preference;
use crate::versions::{add_announcements, select_version};

/// The log and the application, as the state machine uses them.
pub trait BlockExecutor {
    fn get_log(&self) -> &Frontier;

    /// Takes inactive members out of the next set, and returns them in increasing order. It is called
    /// directly before [`Self::select_next_validators`], at chain time `timestamp_ms`.
    fn suspend_validators(&mut self, _state: &EpochState, _timestamp_ms: u64) -> Vec<AccountId> {
        Vec::new()
    }

    /// Returns the set of the next epoch. It is called once in each epoch, at the freeze.
    fn select_next_validators(&self) -> ValidatorSet;

    /// Returns the identities of the set that [`Self::select_next_validators`] would return now.
    fn list_pending_identities(&self) -> BTreeSet<PublicKey> {
        self.select_next_validators().iter_identities().collect()
    }

    /// Returns whether earlier transactions have asked for `epoch` to freeze at once.
    fn is_freeze_requested(&self, _epoch: Epoch) -> bool {
        false
    }

    /// Executes a block's transactions at chain time `timestamp_ms`.
    fn execute_transactions(
        &mut self,
        state: &Arc<EpochState>,
        timestamp_ms: u64,
        transactions: &[Transaction],
    );

    /// Returns the members that this block's transactions dropped from the frozen set. They must
    /// not be all of its members, unless there is a replacement set.
    fn take_dropped_validators(&mut self) -> Vec<AccountId> {
        Vec::new()
    }

    /// Returns the set with which this block's transactions replaced the frozen set.
    fn take_replacement_set(&mut self) -> Option<ValidatorSet> {
        None
    }
}

/// What one block did to the state machine.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EpochTransition {
    None,
    GenerationCommitted,
    LeadersSelected,
    VersionAnnounced,
    Frozen,
    SessionRestarted,
    KeyCommitted,
    SwitchCommitted { boundary: Height },
    EpochEntered { ended: Box<EpochSummary> },
}

/// The state machine after one block.
#[derive(Clone, Debug)]
pub struct EpochMachine {
    pub head: ChainHead,
    /// A block that does not change the state keeps this pointer.
    pub state: Arc<EpochState>,
    /// The block of the latest freeze or session restart.
    pub freeze_block_hash: Hash,
}

impl EpochMachine {
    /// Does not verify the key proofs and the transcript: [`Genesis::verify`] does.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, GenesisError> {
        let (session, block_hash) = (genesis.spec.build_session()?, genesis.compute_hash());
        let (transcript, spec_hash) = (genesis.transcript.clone(), genesis.spec.compute_hash());
        let mut state = build_state(session, transcript, spec_hash, block_hash);
        state.protocol_version = genesis.spec.protocol_version.unwrap_or(state.protocol_version);
        Ok(Self {
            head: ChainHead { block_hash, ..ChainHead::default() },
            state: Arc::new(state),
            freeze_block_hash: Hash::default(),
        })
    }

    /// Applies the committed block for which [`EpochState::is_next_block`] holds.
    pub fn apply_block(
        &mut self,
        block @ Block { header, payload }: &Block,
        parameters: &Parameters,
        executor: &mut impl BlockExecutor,
    ) -> EpochTransition {
        // The first blocks of an epoch may have been proposed before the previous epoch's tail.
        let timestamp_ms = header.timestamp_ms.max(self.head.timestamp_ms);
        if self.head.height == Height(0) {
            self.make_state_mut().summary.start_timestamp_ms = timestamp_ms;
        }
        let Header { height, round, .. } = *header;
        self.head = ChainHead { height, block_hash: header.compute_hash(), round, timestamp_ms };

        let is_requested = matches!(payload.command, Some(ReconfigurationCommand::Freeze));
        if planted_bug!("freeze-after-transactions") {
            executor.execute_transactions(&self.state, timestamp_ms, &payload.transactions);
        }
        let freeze = self.freeze_if_due(is_requested, parameters, executor);
        if !planted_bug!("freeze-after-transactions") {
            executor.execute_transactions(&self.state, timestamp_ms, &payload.transactions);
        }
        let restart = self.restart_session(executor);
        let applied = payload.command.as_ref().and_then(|command| match command {
            ReconfigurationCommand::Placement(placement) => {
                self.apply_placement(placement, block.get_protocol_version(&self.state))
            }
            ReconfigurationCommand::Announcements(announcements) => {
                self.apply_announcements(announcements, executor)
            }
            _ => self.apply_command(block, command, executor.get_log()),
        });
        let entry = self.enter_epoch_if_due(executor.get_log());
        entry.or(applied).or(restart).or(freeze).unwrap_or(EpochTransition::None)
    }

    /// Returns the chain time from which a block freezes the next set, unless that is requested earlier.
    pub fn get_freeze_time_ms(&self, parameters: &Parameters) -> Option<u64> {
        let start_ms = self.state.summary.start_timestamp_ms;
        let is_known = matches!(self.state.phase, Phase::Active) && self.head.height > Height(0);
        start_ms.checked_add(parameters.epoch_duration_ms).filter(|_| is_known)
    }

    fn make_state_mut(&mut self) -> &mut EpochState {
        Arc::make_mut(&mut self.state)
    }

    fn freeze_if_due(
        &mut self,
        is_requested: bool,
        parameters: &Parameters,
        executor: &mut impl BlockExecutor,
    ) -> Option<EpochTransition> {
        let timestamp_ms = self.head.timestamp_ms;
        let age_ms = timestamp_ms.saturating_sub(self.state.summary.start_timestamp_ms);
        let is_due = is_requested
            || self.state.get_epoch() < self.state.lineage.get_first_trusted_epoch()
            || executor.is_freeze_requested(self.state.get_epoch())
            || age_ms >= parameters.epoch_duration_ms;
        if !matches!(self.state.phase, Phase::Active) || !is_due {
            return None;
        }
        let suspended_accounts = executor.suspend_validators(&self.state, timestamp_ms);
        self.start_session(executor.select_next_validators());
        let state = self.make_state_mut();
        state.summary.suspended_accounts = suspended_accounts;
        state.summary.freeze_position = Some(Position(executor.get_log().get_size()));
        state.summary.freeze_timestamp_ms = Some(timestamp_ms);
        Some(EpochTransition::Frozen)
    }

    /// Starts the DKG for `recipients`. Its session id depends on the head block's hash.
    fn start_session(&mut self, recipients: ValidatorSet) {
        self.freeze_block_hash = self.head.block_hash;
        let session = KeySession::new(
            self.state.session.chain_id,
            self.state.get_epoch().next(),
            self.freeze_block_hash,
            self.state.get_validators().clone(),
            Arc::new(recipients),
        );
        let state = self.make_state_mut();
        state.support.stage = select_version(&state.support, &session.recipients);
        state.phase = Phase::Frozen { session };
    }

    /// Only `Frozen` allows this: after the transcript's commit, the old key may endorse the set.
    fn restart_session(&mut self, executor: &mut impl BlockExecutor) -> Option<EpochTransition> {
        let (dropped, replacement) =
            (executor.take_dropped_validators(), executor.take_replacement_set());
        let (Phase::Frozen { session }, [_, ..]) = (&self.state.phase, &dropped[..]) else {
            return None;
        };
        let mut members = session.recipients.get_members().to_vec();
        members.retain(|member| !dropped.contains(&member.account));
        let build_set = || ValidatorSet::new(members).expect("a member remains");
        self.start_session(replacement.unwrap_or_else(build_set));
        Some(EpochTransition::SessionRestarted)
    }

    fn apply_placement(
        &mut self,
        placement: &Placement,
        protocol_version: ProtocolVersion,
    ) -> Option<EpochTransition> {
        let preference = compute_preference(&self.state, placement, protocol_version)?;
        self.make_state_mut().leader_preference = preference;
        Some(EpochTransition::LeadersSelected)
    }

    fn apply_announcements(
        &mut self,
        announcements: &Announcements,
        executor: &impl BlockExecutor,
    ) -> Option<EpochTransition> {
        if !matches!(self.state.phase, Phase::Active) {
            return None;
        }
        let pending_identities = executor.list_pending_identities();
        let support = add_announcements(&self.state.support, announcements, &pending_identities);
        (support != self.state.support).then(|| {
            self.make_state_mut().support = support;
            EpochTransition::VersionAnnounced
        })
    }

    fn apply_command(
        &mut self,
        block: &Block,
        command: &ReconfigurationCommand,
        log: &Frontier,
    ) -> Option<EpochTransition> {
        match_command(&self.state, command).ok()?;
        Some(match (self.state.phase.clone(), command) {
            (Phase::Frozen { session }, ReconfigurationCommand::ReadyTranscript(ready)) => {
                let (transcript, readiness) =
                    (ready.certified.transcript.clone(), ready.readiness.clone());
                self.make_state_mut().support.stage = ActivationStage::Unselected;
                self.commit_transcript(session, transcript, Some(readiness), log)
            }
            (Phase::Frozen { session }, ReconfigurationCommand::Activation(activation)) => {
                let (ready, confirmers) = (&activation.ready, &activation.confirmations.signers);
                let (transcript, readiness) =
                    (ready.certified.transcript.clone(), ready.readiness.clone());
                self.make_state_mut().support.stage =
                    ActivationStage::Confirmed(confirmers.clone());
                self.commit_transcript(session, transcript, Some(readiness), log)
            }
            (
                Phase::KeyCommitted { session, transcript, .. },
                ReconfigurationCommand::Switch(switch),
            ) => self.commit_switch(session, transcript, block, switch),
            (_, ReconfigurationCommand::Recover(generation)) => {
                let generation = Generation::clone(generation);
                self.make_state_mut().lineage.append_generation(generation).ok()?;
                EpochTransition::GenerationCommitted
            }
            // Release 0.3.0 committed a transcript without `Ready`. The old key may have signed its
            // statement, so only the readiness is added later.
            (Phase::Frozen { session }, ReconfigurationCommand::Transcript(certified)) => {
                self.commit_transcript(session, certified.transcript.clone(), None, log)
            }
            (
                Phase::KeyCommitted { session, transcript, statement, .. },
                ReconfigurationCommand::ReadyTranscript(ready),
            ) => {
                let readiness = Some(ready.readiness.clone());
                self.make_state_mut().phase =
                    Phase::KeyCommitted { session, transcript, statement, readiness };
                EpochTransition::KeyCommitted
            }
            (Phase::Frozen { session }, ReconfigurationCommand::Switch(switch))
                if planted_bug!("switch-without-transcript") =>
            {
                self.commit_switch(session, self.state.transcript.clone(), block, switch)
            }
            _ => return None,
        })
    }

    fn commit_transcript(
        &mut self,
        session: KeySession,
        transcript: Arc<Transcript>,
        readiness: Option<MultiSignature>,
        log: &Frontier,
    ) -> EpochTransition {
        let timestamp_ms = self.head.timestamp_ms;
        let statement = HandoffStatement {
            chain_id: session.chain_id,
            epoch: session.epoch,
            validator_set_hash: session.recipients.get_hash(),
            group_key: transcript.get_group_key(),
            transcript_hash: self.state.lineage.commit_to_transcript(transcript.get_hash()),
            log_size: log.get_size(),
            log_root: log.compute_root(),
            timestamp_ms,
            previous_hash: self.state.compute_statement_hash(),
        };
        let state = self.make_state_mut();
        state.phase = Phase::KeyCommitted { session, transcript, statement, readiness };
        state.summary.transcript_timestamp_ms = Some(timestamp_ms);
        EpochTransition::KeyCommitted
    }

    fn commit_switch(
        &mut self,
        session: KeySession,
        transcript: Arc<Transcript>,
        block @ Block { header, .. }: &Block,
        switch: &Switch,
    ) -> EpochTransition {
        let mut next =
            build_state(session, transcript, self.freeze_block_hash, self.head.block_hash);
        let KeySession { dealers, recipients, .. } = &next.session;
        next.leader_preference =
            transfer_preference(&self.state.leader_preference, dealers, recipients);
        let (leaders, confirmers) = (next.get_preferred_leaders(), self.state.get_confirmers());
        next.first_leader =
            select_first_leader(dealers, recipients, leaders, header, switch, confirmers);
        next.protocol_version = match confirmers {
            Some(_) => self.state.get_confirmed_version(),
            None => next.protocol_version.max(block.get_protocol_version(&self.state)),
        };
        next.summary.handoff = Some(switch.handoff.clone());
        let boundary = header.get_switch_boundary();
        self.make_state_mut().phase = Phase::Switching { next: Arc::new(next), boundary };
        EpochTransition::SwitchCommitted { boundary }
    }

    fn enter_epoch_if_due(&mut self, log: &Frontier) -> Option<EpochTransition> {
        let (next, boundary) = self.state.get_next_epoch()?;
        if self.head.height < boundary {
            return None;
        }
        let mut next = EpochState::clone(next);
        next.summary.start_position = Position(log.get_size());
        next.summary.start_timestamp_ms = self.head.timestamp_ms;
        next.lineage = self.state.lineage.clone();
        next.ended_versions = self.state.ended_versions.clone();
        if next.protocol_version > self.state.protocol_version {
            next.ended_versions.push((self.state.protocol_version, self.state.get_epoch()));
        }
        let ended = Box::new(self.state.summary.clone());
        self.state = Arc::new(next);
        self.head.round = Round(0);
        Some(EpochTransition::EpochEntered { ended })
    }
}

/// Builds the epoch whose key is the result of `session`, before its first block.
fn build_state(
    session: KeySession,
    transcript: Arc<Transcript>,
    anchor_hash: Hash,
    start_block_hash: Hash,
) -> EpochState {
    let summary = EpochSummary {
        epoch: session.epoch,
        validator_set_hash: session.recipients.get_hash(),
        group_key: transcript.get_group_key(),
        transcript_hash: transcript.get_hash(),
        anchor_hash,
        handoff: None,
        start_position: Position(0),
        start_timestamp_ms: 0,
        freeze_position: None,
        freeze_timestamp_ms: None,
        transcript_timestamp_ms: None,
        suspended_accounts: Vec::new(),
    };
    EpochState {
        summary,
        first_leader: session.recipients.sample_by_stake(&start_block_hash),
        leader_preference: LeaderPreference::for_whole_set(&session.recipients),
        session,
        transcript,
        start_block_hash,
        phase: Phase::Active,
        protocol_version: ProtocolVersion::FIRST_EPOCH_VERSION,
        support: VersionSupport::default(),
        ended_versions: Vec::new(),
        lineage: Lineage::default(),
    }
}
