//! A state machine without an application, for validator sets of any size.

use std::sync::{Arc, LazyLock};

use handoff_epoch::{BlockExecutor, EpochMachine, EpochTransition};
use handoff_ledger::testing::{
    START_TIME_MS, TestChain, build_parameters, derive_account, derive_keys,
};
use handoff_signer::Signer;
use handoff_types::merkle::Frontier;
use handoff_types::{
    Block, CertifiedTranscript, EpochState, Genesis, Header, Landmarks, LeaderPreference,
    MultiSignature, Payload, Phase, Placement, ReadyTranscript, ReconfigurationCommand,
    RoundTripReport, SharedPayload, SignedHandoff, Stake, Switch, Term, Transaction, Validator,
    ValidatorIndex, ValidatorSet,
};

pub static GENESIS: LazyLock<Genesis> =
    LazyLock::new(|| TestChain::new(0, build_parameters()).genesis);

/// Builds a set from pairs of a seed, which gives the account and the keys, and a stake.
pub fn build_set(members: impl IntoIterator<Item = (u64, u64)>) -> ValidatorSet {
    let build_member = |(seed, stake)| Validator {
        account: derive_account(seed),
        stake: Stake(stake),
        keys: derive_keys(seed).get_public_keys().clone(),
        address: format!("{seed}:1"),
    };
    ValidatorSet::new(members.into_iter().map(build_member).collect()).unwrap()
}

pub fn get_seed(validator: &Validator) -> u64 {
    validator.address.strip_suffix(":1").unwrap().parse().unwrap()
}

pub struct Executor {
    log: Frontier,
    pub next_validators: ValidatorSet,
}

impl BlockExecutor for Executor {
    fn get_log(&self) -> &Frontier {
        &self.log
    }

    fn select_next_validators(&self) -> ValidatorSet {
        self.next_validators.clone()
    }

    fn execute_transactions(&mut self, _: &Arc<EpochState>, _: u64, _: &[Transaction]) {}
}

pub struct Fixture {
    pub machine: EpochMachine,
    pub executor: Executor,
    /// The fields of the next block.
    pub term: Term,
    pub timestamp_ms: u64,
    pub proposer: ValidatorIndex,
    pub is_legacy: bool,
}

impl Fixture {
    /// Returns epoch 0 of `validators`, after its first block.
    pub fn new(validators: ValidatorSet) -> Self {
        let mut machine = EpochMachine::from_genesis(&GENESIS).unwrap();
        let state = Arc::make_mut(&mut machine.state);
        state.leader_preference = LeaderPreference::for_whole_set(&validators);
        state.session.recipients = Arc::new(validators.clone());
        let executor = Executor { log: Frontier::default(), next_validators: validators };
        let mut fixture = Self {
            machine,
            executor,
            term: Term::FIRST,
            timestamp_ms: START_TIME_MS,
            proposer: 0,
            is_legacy: false,
        };
        fixture.apply_block(None);
        fixture
    }

    pub fn apply_block(&mut self, command: Option<ReconfigurationCommand>) -> EpochTransition {
        let head = self.machine.head;
        let header = Header {
            epoch: self.machine.state.get_epoch(),
            round: head.round.next().max(self.term.get_first_round()),
            height: head.height.next(),
            timestamp_ms: self.timestamp_ms,
            proposer: self.proposer,
            ..Header::default()
        };
        let block = Block {
            header,
            payload: SharedPayload::from(Payload {
                command,
                legacy_version: self.is_legacy.then_some(handoff_types::ProtocolVersion::V2),
                ..Payload::default()
            }),
        };
        self.machine.apply_block(&block, &GENESIS.spec.parameters, &mut self.executor)
    }

    /// Returns the command that the phase waits for, without valid signatures.
    pub fn build_handoff_command(&self) -> Option<ReconfigurationCommand> {
        match &self.machine.state.phase {
            Phase::Active | Phase::Switching { .. } => None,
            Phase::Frozen { session } => {
                let certified = CertifiedTranscript {
                    session_id: session.session_id,
                    transcript: GENESIS.transcript.clone(),
                    attestations: MultiSignature::default(),
                };
                let ready = ReadyTranscript { certified, readiness: MultiSignature::default() };
                Some(ReconfigurationCommand::ReadyTranscript(Arc::new(ready)))
            }
            Phase::KeyCommitted { session, statement, .. } => {
                let handoff =
                    SignedHandoff { statement: statement.clone(), signature: Default::default() };
                let signers = (0..session.recipients.get_members().len() as u16).collect();
                let readiness = MultiSignature { signers, signature: Default::default() };
                Some(ReconfigurationCommand::Switch(Arc::new(Switch { handoff, readiness })))
            }
        }
    }

    /// Applies a block at or after the freeze time, with the command that the phase waits for.
    pub fn advance_phase(&mut self) -> EpochTransition {
        let start_ms = self.machine.state.summary.start_timestamp_ms;
        self.timestamp_ms = start_ms + GENESIS.spec.parameters.epoch_duration_ms;
        self.apply_block(self.build_handoff_command())
    }

    pub fn finish_epoch(&mut self) {
        while !matches!(self.advance_phase(), EpochTransition::EpochEntered { .. }) {}
    }

    /// Returns signed reports of all landmarks. `get_round_trip_ms` takes the seeds of the reporter
    /// and of the target.
    pub fn build_placement(&self, get_round_trip_ms: impl Fn(u64, u64) -> u16) -> Placement {
        let state = &self.machine.state;
        let seeds: Vec<_> = state.get_validators().get_members().iter().map(get_seed).collect();
        let landmarks = Landmarks::for_next_placement(state);
        let reporters = seeds
            .iter()
            .zip(0..)
            .filter(|(_, index)| self.is_legacy || landmarks.get_weight(*index) > 0);
        let reports = reporters.map(|(&reporter, index)| {
            let row_ms: Vec<_> =
                seeds.iter().map(|&seed| get_round_trip_ms(reporter, seed)).collect();
            RoundTripReport::new(state, index, &row_ms, |message| {
                derive_keys(reporter).expose_identity_key().sign(message)
            })
        });
        Placement::new(state, reports)
    }

    pub fn apply_placement(&mut self, placement: Placement) -> EpochTransition {
        self.apply_block(Some(ReconfigurationCommand::Placement(Arc::new(placement))))
    }

    pub fn list_preferred_seeds(&self) -> Vec<u64> {
        let state = &self.machine.state;
        let leaders = state.get_preferred_leaders().iter();
        let mut seeds: Vec<_> =
            leaders.map(|leader| get_seed(&state.get_validators()[*leader])).collect();
        seeds.sort_unstable();
        seeds
    }
}
