//! The wrapper between one actor and its host.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use handoff_consensus::TuningProfile;
use handoff_dkg::{Envelope, Message as KeyMessage};
use handoff_engine::{
    Actor, ActorInput, Actors, BoxedActor, EngineError, Host, Input, KeysInput, Message,
    Notification, PayloadInput, ReplicaInput, ReplicaStatus, SyncInput,
};
use handoff_signer::Keyring;
use handoff_types::{Channel, ClockReading, EpochState, Peer, PublicKey, Time, Transport, decode};
use rustix::process::{Signal, getpid, kill_process};

use super::byzantine::{Adversary, Outgoing};
use super::leader::{ProposalThrottle, is_aggregate, is_complaint, is_forwarded};
use super::{Control, Effect, Injections};

/// Past this, further delayed messages are dropped, as a full send queue would drop them.
const MAX_DELAYED_BYTES: usize = 64 << 20;
const REGION_COUNT: u8 = 3;
/// The kernel stops the other threads of a process some time after the signal is sent.
const PAUSE_SIGNAL_DELAY: Duration = Duration::from_millis(100);

struct State {
    control: Arc<Control>,
    injections: Arc<Injections>,
    adversary: Adversary,
    throttle: ProposalThrottle,
    own_region: Option<u8>,
    has_paused: bool,
    /// By due time, then in order of sending. A message keeps its delay after the fault ends.
    delayed: BTreeMap<(Duration, u64), (Channel, Outgoing)>,
    delayed_bytes: usize,
    next_sequence_number: u64,
}

fn get_region(identity: &PublicKey) -> u8 {
    identity.0[0] % REGION_COUNT
}

impl State {
    /// The number of a partition that separates this node from `peer`.
    fn find_partition(&self, peer: &PublicKey) -> Option<usize> {
        let is_separating =
            |effect: &Effect| matches!(effect, Effect::Partition { side } if !side.contains(peer));
        self.find_matching(is_separating)
    }

    /// Like [`State::find_partition`], for a message that is then dropped.
    fn is_dropped(&self, peer: &PublicKey) -> bool {
        self.find_partition(peer).inspect(|number| self.control.count_effect(*number)).is_some()
    }

    fn find_matching(&self, predicate: impl Fn(&Effect) -> bool) -> Option<usize> {
        self.injections.iter().find(|(_, effect)| predicate(effect)).map(|(number, _)| *number)
    }

    fn find_effect(&self, expected: &Effect) -> Option<usize> {
        self.find_matching(|effect| effect == expected)
    }

    /// Returns the number of the fault that divides the nodes into regions, its one-way delay and its
    /// largest jitter.
    fn find_region_delay(&self) -> Option<(usize, [Duration; 2])> {
        self.injections.iter().find_map(|(number, effect)| match effect {
            Effect::Regions { delay_ms, jitter_ms } => {
                Some((*number, [*delay_ms, *jitter_ms].map(Duration::from_millis)))
            }
            _ => None,
        })
    }

    fn is_far(&self, peer: &PublicKey) -> bool {
        Some(get_region(peer)) != self.own_region
    }

    fn queue_message(&mut self, channel: Channel, outgoing: Outgoing, due_time: Duration) {
        if self.delayed_bytes < MAX_DELAYED_BYTES {
            self.delayed_bytes += outgoing.1.len();
            self.next_sequence_number += 1;
            self.delayed.insert((due_time, self.next_sequence_number), (channel, outgoing));
        }
    }

    /// Whether a fault drops `message`, which the replica has sent.
    fn is_withheld(&self, message: &Message) -> bool {
        // Faulty leaders help each other to stay. They still sign timeouts, to remain candidates.
        let is_leader_fault =
            |effect: &Effect| matches!(effect, Effect::SlowLeader { .. } | Effect::Censor);
        let number =
            self.find_effect(&Effect::WithholdingAggregator).filter(|_| is_aggregate(message));
        number.inspect(|number| self.control.count_effect(*number)).is_some()
            || (is_complaint(message) && self.find_matching(is_leader_fault).is_some())
    }

    /// Whether a fault hides `message` from the replica.
    fn is_censored(&self, message: &Message) -> bool {
        let number = self.find_matching(Effect::is_censoring).filter(|_| is_forwarded(message));
        // An inclusion request goes to every validator, so it does not show that this one leads.
        if let Some(number) =
            number.filter(|_| !matches!(message, Message::InclusionRequest { .. }))
        {
            self.control.count_effect(number);
        }
        number.is_some()
    }

    fn compute_proposal_delay(&mut self, message: &Message, now: Duration) -> Option<Duration> {
        let (number, delay_ms) =
            self.injections.iter().find_map(|(number, effect)| match effect {
                Effect::SlowLeader { delay_ms, .. } => Some((*number, *delay_ms)),
                _ => None,
            })?;
        let delay = self.throttle.compute_delay(message, delay_ms.map(Duration::from_millis), now);
        delay.inspect(|_| self.control.count_effect(number))
    }

    fn pause_if_leading_overlap(&mut self, status: &ReplicaStatus) {
        self.has_paused &= self.find_effect(&Effect::PauseInOverlap).is_some();
        if let Some(number) = self.find_effect(&Effect::PauseInOverlap)
            && status.view.get_next_epoch().is_some()
            && status.own_index.is_some_and(|index| status.leader == Some(index))
            && !std::mem::replace(&mut self.has_paused, true)
        {
            self.control.count_effect(number);
            kill_process(getpid(), Signal::STOP).expect("a process may signal itself");
            std::thread::sleep(PAUSE_SIGNAL_DELAY);
        }
    }
}

/// Checkpoint signing shares the channel of the DKG, but is no part of it.
fn is_dkg_message(channel: Channel, bytes: &[u8]) -> bool {
    channel == Channel::Keys
        && decode::<Envelope>(bytes).is_ok_and(|envelope| {
            !matches!(
                envelope.message,
                KeyMessage::CheckpointPart { .. }
                    | KeyMessage::CheckpointRequest { .. }
                    | KeyMessage::Checkpoint(_)
            )
        })
}

struct FaultyHost<'a> {
    inner: &'a mut dyn Host,
    state: &'a mut State,
}

impl FaultyHost<'_> {
    fn send_now(&mut self, channel: Channel, (mut recipients, bytes): Outgoing) {
        recipients.retain(|recipient| !self.state.is_dropped(recipient));
        self.inner.send(&recipients, channel, bytes);
    }

    fn send_delayed(&mut self, channel: Channel, mut outgoing: Outgoing, mut delay: Duration) {
        let state = &mut *self.state;
        for (number, effect) in state.injections.iter() {
            let delay_ms = match effect {
                Effect::Slow { delay_ms } => delay_ms,
                Effect::SlowDealer { delay_ms } if is_dkg_message(channel, &outgoing.1) => delay_ms,
                _ => continue,
            };
            delay += Duration::from_millis(*delay_ms);
            state.control.count_effect(*number);
        }
        if let Some((number, [region_delay, max_jitter])) = state.find_region_delay() {
            if !max_jitter.is_zero() {
                state.control.count_effect(number);
                let now = self.inner.get_time().monotonic;
                for peer in outgoing.0 {
                    let arrival = now + region_delay * u32::from(state.is_far(&peer));
                    let due_time = state.control.jitter.sample_due_time(peer, arrival, max_jitter);
                    state.queue_message(
                        channel,
                        (vec![peer], outgoing.1.clone()),
                        due_time + delay,
                    );
                }
                return;
            }
            let far_peers: Vec<_> = outgoing.0.extract_if(.., |peer| state.is_far(peer)).collect();
            if !far_peers.is_empty() {
                state.control.count_effect(number);
                self.send_after(channel, (far_peers, outgoing.1.clone()), delay + region_delay);
            }
        }
        self.send_after(channel, outgoing, delay);
    }

    fn send_after(&mut self, channel: Channel, outgoing: Outgoing, delay: Duration) {
        if delay.is_zero() {
            self.send_now(channel, outgoing);
        } else {
            self.state.queue_message(channel, outgoing, self.inner.get_time().monotonic + delay);
        }
    }

    /// Returns when the next delayed message is due.
    fn send_due_messages(&mut self) -> Option<Duration> {
        while let Some(entry) = self.state.delayed.first_entry() {
            if entry.key().0 > self.inner.get_time().monotonic {
                return Some(entry.key().0);
            }
            let (channel, outgoing) = entry.remove();
            self.state.delayed_bytes -= outgoing.1.len();
            self.send_now(channel, outgoing);
        }
        None
    }
}

impl Transport for FaultyHost<'_> {
    fn send(&mut self, recipients: &[PublicKey], channel: Channel, message: Vec<u8>) {
        if self.state.injections.is_empty() {
            return self.inner.send(recipients, channel, message);
        }
        let (state, mut delay) = (&mut *self.state, Duration::ZERO);
        let forgery = match channel {
            Channel::Consensus => {
                let decoded = decode(&message).expect("the replica sends valid messages");
                if state.is_withheld(&decoded) {
                    return;
                }
                let now = self.inner.get_time().monotonic;
                delay = state.compute_proposal_delay(&decoded, now).unwrap_or_default();
                state.find_effect(&Effect::Equivocate).and_then(|number| {
                    Some((number, state.adversary.equivocate(recipients, decoded)?))
                })
            }
            Channel::Keys => (state.find_effect(&Effect::ByzantineDealer)).and_then(|number| {
                Some((number, state.adversary.corrupt_dkg_message(recipients, &message)?))
            }),
            Channel::Sync => None,
        };
        let Some((number, messages)) = forgery else {
            return self.send_delayed(channel, (recipients.to_vec(), message), delay);
        };
        state.control.count_effect(number);
        messages.into_iter().for_each(|outgoing| self.send_delayed(channel, outgoing, delay));
    }

    fn find_versions(&self, peer: &PublicKey) -> Option<handoff_types::VersionRange> {
        self.inner.find_versions(peer)
    }

    fn record_unknown_message(&self, channel: Channel) {
        self.inner.record_unknown_message(channel);
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        let state = &*self.state;
        let round_trip =
            self.inner.get_round_trip(peer).filter(|_| state.find_partition(peer).is_none())?;
        let Some((_, [delay, max_jitter])) = state.find_region_delay() else {
            return Some(round_trip);
        };
        let now = self.inner.get_time().monotonic;
        let increase = state.control.jitter.compute_round_trip_increase(peer, max_jitter, now);
        Some(round_trip + 2 * delay * u32::from(state.is_far(peer)) + increase)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        let mut peers = self.inner.list_peers();
        peers.retain(|peer| self.state.find_partition(peer).is_none());
        peers
    }
}

impl Host for FaultyHost<'_> {
    fn get_time(&self) -> Time {
        self.inner.get_time()
    }

    fn read_clocks(&self) -> ClockReading {
        self.inner.read_clocks()
    }

    fn post_input(&mut self, input: Input) {
        self.inner.post_input(input);
    }

    fn is_storage_backlogged(&self) -> bool {
        self.inner.is_storage_backlogged()
    }

    fn notify(&mut self, notification: Notification) {
        if let Notification::ReplicaStatus(status) = &notification {
            self.state.adversary.view = Some(status.view.clone());
            self.state.pause_if_leading_overlap(status);
        }
        self.inner.notify(notification);
    }
}

/// The input type of an actor that exchanges messages with peers.
trait NetworkInput: ActorInput {
    const CHANNEL: Channel;

    fn get_message(&self) -> Option<(&Peer, &[u8])>;

    fn get_epoch_state(&self) -> Option<&Arc<EpochState>> {
        None
    }
}

impl NetworkInput for ReplicaInput {
    const CHANNEL: Channel = Channel::Consensus;

    fn get_message(&self) -> Option<(&Peer, &[u8])> {
        let Self::Message { peer, bytes } = self else { return None };
        Some((peer, bytes))
    }
}

impl NetworkInput for PayloadInput {
    const CHANNEL: Channel = Channel::Consensus;

    fn get_message(&self) -> Option<(&Peer, &[u8])> {
        let Self::Message { peer, bytes } = self else { return None };
        Some((peer, bytes))
    }
}

impl NetworkInput for SyncInput {
    const CHANNEL: Channel = Channel::Sync;

    fn get_message(&self) -> Option<(&Peer, &[u8])> {
        let Self::Message { peer, bytes } = self else { return None };
        Some((peer, bytes))
    }
}

impl NetworkInput for KeysInput {
    const CHANNEL: Channel = Channel::Keys;

    fn get_message(&self) -> Option<(&Peer, &[u8])> {
        let Self::Message { peer, bytes } = self else { return None };
        Some((peer, bytes))
    }

    fn get_epoch_state(&self) -> Option<&Arc<EpochState>> {
        let (Self::EpochState(epoch_state) | Self::PredictedFreeze(epoch_state)) = self else {
            return None;
        };
        Some(epoch_state)
    }
}

/// Wraps the actors that exchange messages with peers.
pub(super) fn wrap_actors(
    actors: Actors,
    control: &Arc<Control>,
    keyring: &Keyring,
    tuning: TuningProfile,
) -> Actors {
    Actors {
        replica: Box::new(FaultyActor::new(
            actors.replica,
            control.clone(),
            keyring.clone(),
            tuning,
        )),
        payload: Box::new(FaultyActor::new(
            actors.payload,
            control.clone(),
            keyring.clone(),
            tuning,
        )),
        keys: Box::new(FaultyActor::new(actors.keys, control.clone(), keyring.clone(), tuning)),
        sync: Box::new(FaultyActor::new(actors.sync, control.clone(), keyring.clone(), tuning)),
        ..actors
    }
}

struct FaultyActor<T> {
    inner: BoxedActor<T>,
    state: State,
}

impl<T> FaultyActor<T> {
    fn new(
        inner: BoxedActor<T>,
        control: Arc<Control>,
        keyring: Keyring,
        tuning: TuningProfile,
    ) -> Self {
        let own_region = keyring.iter_identities().next().as_ref().map(get_region);
        let state = State {
            control,
            injections: Arc::default(),
            throttle: ProposalThrottle::new(tuning),
            own_region,
            has_paused: false,
            adversary: Adversary::new(keyring),
            delayed: BTreeMap::new(),
            delayed_bytes: 0,
            next_sequence_number: 0,
        };
        Self { inner, state }
    }
}

impl<T: NetworkInput> Actor for FaultyActor<T> {
    type Input = T;

    fn handle_input(&mut self, input: T, host: &mut dyn Host) -> Result<(), EngineError> {
        self.state.injections = self.state.control.injections.lock().clone();
        let mut host = FaultyHost { inner: host, state: &mut self.state };
        if let Some(epoch_state) = input.get_epoch_state() {
            host.state.adversary.view = Some(epoch_state.clone());
        }
        if let Some((peer, bytes)) = input.get_message() {
            if host.state.is_dropped(&peer.get_identity()) {
                return Ok(());
            }
            let is_inspected =
                |effect: &Effect| effect.is_censoring() || *effect == Effect::Equivocate;
            if T::CHANNEL == Channel::Consensus
                && host.state.find_matching(is_inspected).is_some()
                && let Ok(message) = decode(bytes)
            {
                if host.state.is_censored(&message) {
                    return Ok(());
                }
                if host.state.find_effect(&Effect::Equivocate).is_some()
                    && let Some(vote) = host.state.adversary.vote_unconditionally(peer, &message)
                {
                    host.send_delayed(Channel::Consensus, vote, Duration::ZERO);
                }
            }
        }
        self.inner.handle_input(input, &mut host)
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        self.state.injections = self.state.control.injections.lock().clone();
        let mut host = FaultyHost { inner: host, state: &mut self.state };
        let deadline = self.inner.poll(&mut host)?;
        Ok(deadline.into_iter().chain(host.send_due_messages()).min())
    }
}
