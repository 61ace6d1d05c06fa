//! The DKG of a validator whose state roots are slow.

use std::cell::Cell;
use std::time::Duration;

use handoff_chain::{
    Admission, Application, ApplicationChunks, ApplicationLayout, BalanceTable, Chain, Chunk,
    ChunkId, Execution, ExecutionContext, Hashed, Persistence, ProvenSet, Queries, Refusal,
    ValidatorPolicy,
};
use handoff_dkg::{Envelope, Message};
use handoff_engine::{BoxedActor, KeysInput};
use handoff_ledger::testing::derive_keys;
use handoff_signer::{Keyring, Signer};
use handoff_storage::MemoryDisk;
use handoff_types::*;

use crate::fixture::*;

const ROOT_DURATION: Duration = Duration::from_secs(50);
const POLL_INTERVAL: Duration = Duration::from_millis(100);
const FREEZE_TIME: Duration = Duration::from_secs(5);

thread_local! {
    /// The simulated time that this thread has spent on state roots since the last poll.
    static HASHING_TIME: Cell<Duration> = const { Cell::new(Duration::ZERO) };
}

/// An application whose state root takes [`ROOT_DURATION`] of simulated time.
#[derive(Clone)]
struct SlowState(ProvenSet);

impl Application for SlowState {
    type GenesisError = GenesisError;

    fn get_name() -> Option<&'static str> {
        Some("slow-state")
    }

    fn from_genesis(genesis: &Genesis, _: &BalanceTable) -> Result<Self, GenesisError> {
        ProvenSet::from_genesis(genesis).map(Self)
    }

    fn get_validator_policy(&self) -> &dyn ValidatorPolicy {
        &self.0
    }

    fn get_validator_policy_mut(&mut self) -> &mut dyn ValidatorPolicy {
        &mut self.0
    }
}

impl Admission for SlowState {}

impl Queries for SlowState {}

impl Execution for SlowState {
    fn check_transaction(&self, _: &ExecutionContext, _: &TransactionBody) -> Result<(), Refusal> {
        Ok(())
    }

    fn execute_transaction(&mut self, _: &ExecutionContext, _: &TransactionBody) -> Outcome {
        Outcome::Transferred
    }
}

impl Persistence for SlowState {
    fn take_snapshot(&self) -> Box<dyn Application> {
        Box::new(self.clone())
    }

    fn get_layout(&self) -> ApplicationLayout {
        ApplicationLayout::default()
    }

    fn get_chunk(&self, id: ChunkId) -> Option<Chunk> {
        HASHING_TIME.set(ROOT_DURATION);
        matches!(id, ChunkId::ApplicationValue)
            .then(|| Chunk::from_value(&Hashed::new(self.0.clone())))
    }

    fn decode_chunk(_: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError> {
        Chunk::decode_value::<ProvenSet>(bytes)
    }

    fn restore_snapshot(chunks: ApplicationChunks, _: Option<&Self>) -> Option<Self> {
        Some(Self(ProvenSet::clone(&*chunks.value.into_value::<ProvenSet>()?)))
    }
}

/// Polls `actor`, and advances the time by [`POLL_INTERVAL`] and the time of its state roots.
fn poll_actor(actor: &mut BoxedActor<KeysInput>, host: &mut RecordingHost) {
    HASHING_TIME.take();
    actor.poll(host).unwrap();
    host.elapsed += POLL_INTERVAL + HASHING_TIME.take();
}

/// Returns the time from a freeze at [`FREEZE_TIME`] to a validator's first dealing or request for one.
fn measure_dealing_delay(has_checkpoint: bool) -> Duration {
    let mut chain = build_chain(&[]);
    let mut actor = start_engine(&chain, &MemoryDisk::new()).unwrap().actors.keys;
    let peers = (1..4).map(|seed| derive_keys(seed).get_public_keys().identity_key).collect();
    let host = &mut RecordingHost { peers, ..RecordingHost::default() };
    let keyring = Keyring::from_iter([derive_keys(0)]);
    actor.handle_input(KeysInput::Keyring(keyring), host).unwrap();
    actor.handle_input(KeysInput::EpochState(chain.ledger.get_view().clone()), host).unwrap();
    actor.handle_input(KeysInput::Ready(true), host).unwrap();
    if has_checkpoint {
        let state = Chain::from_genesis::<SlowState>(&chain.genesis, &[]).unwrap().take_snapshot();
        actor.handle_input(KeysInput::Snapshot(Box::new(state)), host).unwrap();
    }
    while host.elapsed < FREEZE_TIME {
        poll_actor(&mut actor, host);
    }

    while matches!(chain.ledger.get_view().phase, Phase::Active) {
        chain.advance_phase();
    }
    actor.handle_input(KeysInput::EpochState(chain.ledger.get_view().clone()), host).unwrap();
    let is_dealing_step = |bytes: &Vec<u8>| {
        let Envelope { message, .. } = decode(bytes).unwrap();
        matches!(message, Message::Dealing { .. } | Message::DealingRequest { .. })
    };
    while !host.messages.iter().any(is_dealing_step) {
        assert!(host.elapsed < 2 * ROOT_DURATION, "the validator has not begun the DKG");
        poll_actor(&mut actor, host);
    }
    host.elapsed - FREEZE_TIME
}

/// See `journal/bugs/dkg-waits-for-state-roots.md`.
#[test]
fn a_slow_state_root_does_not_delay_a_dealing() {
    let (usual_delay, delay) = (measure_dealing_delay(false), measure_dealing_delay(true));
    assert!(
        delay <= usual_delay + POLL_INTERVAL,
        "the DKG has waited for a state root: it began after {delay:?}, expected {usual_delay:?}"
    );
}
