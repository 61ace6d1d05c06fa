//! One node's part in every handoff and checkpoint.
//!
//! The committed view alone decides the phase. Everything else is soft state that resends rebuild
//! after a restart, including a session that starts before its freeze has committed.
//! Only [`Participant::handle_timeout`] does expensive cryptography, one item per
//! call, so that a newer view overtakes the work of a phase that has passed.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use handoff_signer::Keyring;
use handoff_types::{
    Channel, Checkpoint, Epoch, EpochState, Peer, Phase, Randomness, ReconfigurationCommand,
    SignedCheckpoint, Time, Transport, Validator, ValidatorSet, VersionRange, decode,
};
use tracing::debug;

use crate::checkpoints::{CheckpointQueue, Checkpoints};
use crate::context::{Context, Local};
use crate::early::{EarlyMessages, ReceivedMessage};
use crate::gate::{GateLog, GateStep};
use crate::handoff::Handoff;
use crate::key::CommittedKey;
use crate::lag::LagEstimator;
use crate::schedule::{MIN_STEP_TIMEOUT, estimate_step_timeout, get_stagger_delay};
use crate::{DkgPhase, DkgProfile, DkgStatus, Envelope, Message};

/// During a handoff, how often timers and connections are examined.
const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A predicted session ends after this time, unless its freeze has committed.
const PREDICTION_TIMEOUT: Duration = Duration::from_secs(10);
/// Limits a message to this size per member of the larger set. A member has under 3.5 shares on
/// average, and a share takes at most 384 bytes of a dealing.
const MAX_MESSAGE_BYTES_PER_VALIDATOR: usize = 2048;
/// Other peers can only request or send a signed checkpoint.
const MAX_OTHER_PEER_MESSAGE_BYTES: usize = 512;

/// A verified result.
#[derive(Clone, Debug)]
#[allow(clippy::large_enum_variant, reason = "there is about one event per second")]
pub enum Event {
    /// To be committed. It is repeated with backoff until the view shows its effect.
    Step(ReconfigurationCommand),
    /// Of the current epoch, and higher than the last.
    Checkpoint(SignedCheckpoint),
}

/// Everything that belongs to the current epoch.
struct EpochTasks {
    view: Arc<EpochState>,
    key: CommittedKey,
    checkpoints: Checkpoints,
    handoff: Option<Handoff>,
    early_messages: EarlyMessages,
}

/// Deals, aggregates, attests, endorses, signs `Ready` and signs checkpoints, as far as its keyring
/// makes it a member. As an observer it only obtains checkpoints and progress reports.
pub struct Participant {
    local: Local,
    state: Option<EpochTasks>,
    checkpoint_queue: CheckpointQueue,
    deadline: Option<Duration>,
}

/// Orders the views of a chain, except for the sessions of one handoff.
fn get_stage(view: &EpochState) -> (Epoch, u8) {
    let phase_index = match view.phase {
        Phase::Active => 0,
        Phase::Frozen { .. } => 1,
        Phase::KeyCommitted { readiness: None, .. } => 2,
        Phase::KeyCommitted { readiness: Some(_), .. } => 3,
        Phase::Switching { .. } => 4,
    };
    (view.get_epoch(), phase_index)
}

/// Whether `view` has a later stage than `previous`, or restarts its session.
fn is_newer_view(view: &EpochState, previous: &EpochState) -> bool {
    let [session_id, previous_id] =
        [view, previous].map(|view| view.phase.get_session().map(|session| session.session_id));
    (get_stage(view), session_id != previous_id) > (get_stage(previous), false)
}

/// The phase whose messages `view` needs.
fn get_message_phase(view: &EpochState) -> DkgPhase {
    match &view.phase {
        Phase::KeyCommitted { readiness: None, .. } => DkgPhase::Frozen,
        phase => DkgPhase::from(phase),
    }
}

impl Participant {
    /// # Panics
    /// If a number in `profile` is out of range.
    pub fn new(keyring: Keyring, randomness: Randomness, profile: DkgProfile) -> Self {
        let local = Local {
            keyring,
            randomness,
            versions: VersionRange::SUPPORTED,
            active_version: VersionRange::SUPPORTED.oldest,
            is_replica_ready: false,
            profile: profile.assert_valid(),
            lag_estimator: LagEstimator::default(),
            gate_log: GateLog::default(),
            step_timeout: MIN_STEP_TIMEOUT,
            excluded_identities: BTreeSet::new(),
            events: Vec::new(),
            loopback: VecDeque::new(),
        };
        Self { local, state: None, checkpoint_queue: CheckpointQueue::default(), deadline: None }
    }

    /// Replaces [`VersionRange::SUPPORTED`]. The participant does nothing in an epoch of another version.
    pub fn with_versions(mut self, versions: VersionRange) -> Self {
        self.local.versions = versions;
        self
    }

    /// Replaces the keyring, and decrypts the shares again with it.
    pub fn set_keyring(&mut self, keyring: Keyring, now: Time) {
        self.local.keyring = keyring;
        if let Some(state) = &mut self.state {
            state.key.erase_shares();
            state.handoff.iter_mut().for_each(Handoff::erase_shares);
        }
        self.schedule_call(now.monotonic);
    }

    /// Moves to a committed view. Views may be skipped, and one that is not newer is ignored.
    /// The sessions of one handoff must arrive in order. Entering an epoch erases the shares of the last.
    pub fn update_view(&mut self, view: Arc<EpochState>, now: Time, transport: &mut dyn Transport) {
        if self.state.as_ref().is_some_and(|state| !is_newer_view(&view, &state.view)) {
            return;
        }
        self.local.active_version = view.get_active_version();
        if !self.local.versions.contains(self.local.active_version) {
            self.state = None;
            return;
        }
        self.local.gate_log.record_view(&view);
        self.local.step_timeout = estimate_step_timeout(view.get_validators(), transport);
        let (now, epoch, local) = (now.monotonic, view.get_epoch(), &mut self.local);
        let context = &mut Context { now, epoch, local, transport };
        let mut state = match self.state.take() {
            Some(state) if state.view.get_epoch() == epoch => state,
            previous => EpochTasks::new(&view, previous, context),
        };
        if let Some(session) = view.phase.get_session() {
            let replaced =
                state.handoff.take_if(|handoff| handoff.session.get_id() != session.session_id);
            if replaced.is_some_and(|handoff| !handoff.session.is_committed) {
                debug!(epoch = session.epoch.0, "the predicted session was wrong");
            }
            let handoff =
                state.handoff.get_or_insert_with(|| Handoff::new(&view, session, context));
            handoff.enter_phase(&view.phase, context);
        }
        state.view = view;
        state.route_early_messages(context);
        self.state = Some(state);
        self.schedule_call(now);
    }

    /// Starts the session of `view`, which an uncommitted freeze of the current epoch is expected to have.
    /// The recipients' keys must be proven. No command is emitted before [`Self::update_view`] confirms it.
    pub fn start_predicted_session(
        &mut self,
        view: &EpochState,
        now: Time,
        transport: &mut dyn Transport,
    ) {
        let (Some(state), Phase::Frozen { session }) = (&mut self.state, &view.phase) else {
            return;
        };
        // A confirmation should be as recent as possible, and an activation is rare.
        if state.handoff.is_some()
            || state.view.get_epoch() != view.get_epoch()
            || view.get_selected_version().is_some()
        {
            return;
        }
        self.local.step_timeout = estimate_step_timeout(view.get_validators(), transport);
        let (now, epoch, local) = (now.monotonic, view.get_epoch(), &mut self.local);
        let context = &mut Context { now, epoch, local, transport };
        context.record_step(GateStep::FreezePredicted);
        state.handoff = Some(Handoff::new(view, session, context));
        state.route_early_messages(context);
        self.schedule_call(now);
    }

    /// Tells whether the replica has recovered and is near the head, as `Ready` requires.
    pub fn set_ready(&mut self, is_ready: bool, now: Time, _transport: &mut dyn Transport) {
        self.local.is_replica_ready = is_ready;
        self.schedule_call(now.monotonic);
    }

    /// How long after its commit this node should compute a checkpoint and sign it.
    pub fn get_checkpoint_delay(&self) -> Duration {
        self.state.as_ref().map_or(Duration::ZERO, |state| {
            let next_epoch = state.view.get_next_epoch().map(|(next, _)| next);
            let is_first = next_epoch.is_some() || !state.checkpoints.has_signed();
            let profile = &self.local.profile;
            let interval = if is_first {
                profile.first_checkpoint_stagger
            } else {
                profile.checkpoint_stagger
            };
            let validators = next_epoch.unwrap_or(&state.view).get_validators();
            get_stagger_delay(validators, interval, &self.local)
        })
    }

    /// Announces a call of [`Self::sign_checkpoint`] with a checkpoint of `epoch` or a later one.
    ///
    /// The shares of an epoch are erased at its end. So this node endorses no successor before it has
    /// signed one checkpoint, or else epochs that are shorter than a state root would have none.
    pub fn expect_checkpoint(&mut self, epoch: Epoch) {
        self.checkpoint_queue.expected_epoch = Some(epoch);
    }

    /// Signs `checkpoint`, which must describe committed state, and obtains the threshold signature
    /// on it or on a later one. A checkpoint of a later epoch waits for that epoch's view.
    pub fn sign_checkpoint(
        &mut self,
        checkpoint: Checkpoint,
        now: Time,
        transport: &mut dyn Transport,
    ) {
        if let Some(state) = &self.state {
            self.local.step_timeout = estimate_step_timeout(state.view.get_validators(), transport);
        }
        self.checkpoint_queue.push(checkpoint);
        self.schedule_call(now.monotonic);
    }

    /// Accepts any bytes. Its cost is linear in their length.
    pub fn handle_message(
        &mut self,
        peer: &Peer,
        bytes: &[u8],
        now: Time,
        transport: &mut dyn Transport,
    ) {
        let Some(state) = &mut self.state else { return };
        if bytes.len() > state.get_max_message_bytes(peer)
            || peer
                .get_identities()
                .iter()
                .any(|identity| self.local.excluded_identities.contains(identity))
        {
            return;
        }
        let envelope = match decode(bytes) {
            Ok(envelope) => envelope,
            Err(error) if error.is_unknown_tag() => {
                return transport.record_unknown_message(Channel::Keys);
            }
            Err(_) => return,
        };
        let (now, epoch, local) = (now.monotonic, state.view.get_epoch(), &mut self.local);
        let context = &mut Context { now, epoch, local, transport };
        let message = ReceivedMessage { peer: peer.clone(), envelope, size_bytes: bytes.len() };
        state.route_message(message, context);
        state.deliver_loopback(context);
        self.schedule_call(now);
    }

    /// Keeps a deadline that has passed, because the next call measures the lag from it.
    fn schedule_call(&mut self, now: Duration) {
        self.deadline = Some(self.deadline.map_or(now, |deadline| deadline.min(now)));
    }

    /// Does what is due, including at most one expensive item. If more is due, the deadline is `now`.
    pub fn handle_timeout(&mut self, now: Time, transport: &mut dyn Transport) {
        if let Some(deadline) = self.deadline.take() {
            let lag = now.monotonic.saturating_sub(deadline);
            self.local.lag_estimator.record_lag(lag, now.monotonic);
        }
        let Some(state) = &mut self.state else { return };
        let (now, epoch, local) = (now.monotonic, state.view.get_epoch(), &mut self.local);
        let context = &mut Context { now, epoch, local, transport };
        let EpochTasks { key, checkpoints, handoff, .. } = state;
        handoff.take_if(|Handoff { session, .. }| {
            !session.is_committed && now >= session.started_at + PREDICTION_TIMEOUT
        });
        if checkpoints.requires_transcript() {
            key.verify_at = now;
        }
        let has_work = key.load_shares(context)
            || checkpoints.advance(key, &mut self.checkpoint_queue, context)
            || handoff.as_mut().is_some_and(|handoff| {
                let can_endorse = !checkpoints.is_first_part_pending(&self.checkpoint_queue);
                handoff.advance(key, can_endorse, context)
            });
        self.deadline = if state.deliver_loopback(context) || has_work {
            Some(now)
        } else {
            let poll_at = state.handoff.as_ref().map(|_| now + POLL_INTERVAL);
            let handoff_at = state.handoff.as_ref().and_then(|handoff| handoff.get_deadline(now));
            let deadlines = [
                poll_at,
                handoff_at,
                state.key.get_deferral(now),
                state
                    .checkpoints
                    .get_deadline()
                    .map(|at| now.max(at + context.get_timeout_extension())),
            ];
            deadlines.into_iter().flatten().min()
        };
    }

    /// The monotonic time at which to call [`Self::handle_timeout`]. Any call may change it.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.deadline
    }

    pub fn take_events(&mut self) -> Vec<Event> {
        std::mem::take(&mut self.local.events)
    }

    pub fn get_status(&self) -> DkgStatus {
        let Some(EpochTasks { view, key, handoff, .. }) = &self.state else {
            return DkgStatus::default();
        };
        let mut status = DkgStatus {
            epoch: view.get_epoch(),
            phase: DkgPhase::from(&view.phase),
            share_count: key.get_share_count(),
            has_valid_shares: key.has_valid_shares(),
            transcript_bytes: key.transcript_bytes,
            ..DkgStatus::default()
        };
        if let Some(handoff) = handoff.as_ref().filter(|handoff| handoff.session.is_committed) {
            handoff.record_status(key, &mut status);
        }
        status
    }
}

impl EpochTasks {
    /// Keeps the early messages of `previous`, and its work on this epoch's key.
    fn new(view: &Arc<EpochState>, previous: Option<Self>, context: &mut Context) -> Self {
        context.local.excluded_identities.clear();
        let EpochState { session, transcript, .. } = &**view;
        let (handoff, early_messages) =
            previous.map(|state| (state.handoff, state.early_messages)).unwrap_or_default();
        let key = match handoff.filter(|handoff| handoff.session.get_id() == session.session_id) {
            Some(handoff) => handoff.into_key(transcript),
            None => CommittedKey::new(session, session.build_dkg_session(), transcript, None),
        };
        let checkpoints = Checkpoints::new(view, context);
        Self { view: view.clone(), key, checkpoints, handoff: None, early_messages }
    }

    fn iter_sets(&self) -> impl Iterator<Item = &Arc<ValidatorSet>> {
        let next = self.handoff.iter().map(|handoff| &handoff.session.key_session.recipients);
        [self.view.get_validators()].into_iter().chain(next)
    }

    fn find_validator(&self, peer: &Peer) -> Option<&Validator> {
        self.iter_sets().find_map(|validators| Some(&validators[validators.find_peer(peer)?]))
    }

    fn get_max_message_bytes(&self, peer: &Peer) -> usize {
        if self.find_validator(peer).is_none() {
            return MAX_OTHER_PEER_MESSAGE_BYTES;
        }
        let member_counts = self.iter_sets().map(|validators| validators.get_members().len());
        (member_counts.max().unwrap_or(0) + 1) * MAX_MESSAGE_BYTES_PER_VALIDATOR
    }

    fn route_early_messages(&mut self, context: &mut Context) {
        for message in self.early_messages.take_messages() {
            self.route_message(message, context);
        }
        self.deliver_loopback(context);
    }

    /// Dispatches a message of this phase or of the predicted session, buffers one that is slightly
    /// early, and drops the rest.
    fn route_message(&mut self, received: ReceivedMessage, context: &mut Context) {
        let (epoch, phase) = (self.view.get_epoch(), get_message_phase(&self.view));
        let Envelope { epoch: message_epoch, message, .. } = &received.envelope;
        let message_phase = message.get_phase().unwrap_or(phase);
        let is_predicted = self.handoff.as_ref().is_some_and(|Handoff { session, .. }| {
            !session.is_committed && message.get_session_id() == Some(session.get_id())
        });
        if *message_epoch == epoch && (message_phase == phase || is_predicted) {
            self.dispatch_message(&received.peer, received.envelope.message, context);
        } else if (*message_epoch, message_phase) > (epoch, phase)
            && *message_epoch <= epoch.next()
            && let Some(sender) = self.find_validator(&received.peer).cloned()
        {
            self.early_messages.insert(&sender, received);
        }
    }

    fn dispatch_message(&mut self, peer: &Peer, message: Message, context: &mut Context) {
        match (&mut self.handoff, &message) {
            (
                _,
                Message::CheckpointPart { .. }
                | Message::CheckpointRequest { .. }
                | Message::Checkpoint(_),
            ) => self.checkpoints.handle_message(&self.key, peer, message, context),
            (Some(handoff), _) => handoff.handle_message(&self.key, peer, message, context),
            (None, _) => {}
        }
    }

    /// Returns whether there was a message to this node.
    fn deliver_loopback(&mut self, context: &mut Context) -> bool {
        let has_message = !context.local.loopback.is_empty();
        while let Some(message) = context.local.loopback.pop_front() {
            let keys = context.local.keyring.0.iter();
            let own_peer = Peer::new(keys.map(|keys| keys.get_public_keys().identity_key));
            self.dispatch_message(&own_peer, message, context);
        }
        has_message
    }
}
