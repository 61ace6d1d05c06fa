//! Participants in virtual time. The log commits the first valid step of each phase.
//!
//! Every event that a participant emits is verified, and so is every committed transcript.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::{hash_parts, measure_verification_work};
use handoff_dkg::{
    DkgProfile, DkgStatus, Envelope, Event, Message, Participant, ceremony, order_gate_collectors,
};
use handoff_epoch::{match_command, verify_command};
use handoff_signer::{Keyring, OnlineKeys};
use handoff_types::*;

use crate::fixtures::*;

const COMMIT_DELAY: Duration = Duration::from_millis(50);
const RUN_TIMEOUT: Duration = Duration::from_secs(120);

pub struct Packet {
    pub sender: usize,
    pub recipient: usize,
    pub envelope: Envelope,
}

/// Sees and may change each packet. Returns whether to deliver it.
pub type Filter = Box<dyn FnMut(&mut Packet) -> bool>;

enum Input {
    Message { sender: usize, bytes: Vec<u8> },
    View(Arc<EpochState>),
    Checkpoint(Checkpoint),
}

pub struct Node {
    pub keys: Arc<OnlineKeys>,
    /// `None` while the node is stopped.
    pub participant: Option<Participant>,
    pub is_ready: bool,
    /// How long after the others this node learns of a commit.
    pub commit_lag: Duration,
    pub signed: Option<Checkpoint>,
    busy_until: Duration,
}

struct Outbox {
    peers: Vec<PublicKey>,
    round_trip: Duration,
    sent: Vec<(PublicKey, Vec<u8>)>,
    /// If set, it decides for each query whether a peer is connected.
    link_randomness: Option<std::cell::RefCell<Randomness>>,
}

impl Transport for Outbox {
    fn send(&mut self, recipients: &[PublicKey], channel: Channel, message: Vec<u8>) {
        assert_eq!(channel, Channel::Keys);
        let connected = recipients.iter().filter(|recipient| self.peers.contains(recipient));
        self.sent.extend(connected.map(|recipient| (*recipient, message.clone())));
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        let is_up = self
            .link_randomness
            .iter()
            .all(|randomness| randomness.borrow_mut().sample_index(2) == 0);
        (is_up && self.peers.contains(peer)).then_some(self.round_trip)
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        self.peers.clone()
    }
}

pub struct Cluster {
    pub now: Duration,
    pub view: Arc<EpochState>,
    pub nodes: Vec<Node>,
    pub filter: Filter,
    pub link_delay: Duration,
    /// Pairs of nodes without a connection.
    pub missing_links: Vec<[usize; 2]>,
    /// While true, connections open and close during a call, as those of a real transport can.
    pub has_unstable_links: bool,
    /// Every packet that a participant has sent, before the filter.
    pub history: Vec<Packet>,
    /// The number of steps that the participants have emitted.
    pub step_count: usize,
    /// While false, steps are verified and dropped.
    pub is_committing: bool,
    /// While true, an epoch's tail lasts until [`Self::end_tail`].
    pub is_tail_extended: bool,
    profile: DkgProfile,
    /// The virtual time of one curve addition, in which all other cryptography is counted.
    pub addition_duration: Duration,
    pub checkpoint: Checkpoint,
    pub randomness: Randomness,
    seed: u64,
    queue: BTreeMap<(Duration, u64), (usize, Input)>,
    input_count: u64,
}

impl Cluster {
    /// Starts the genesis validators `0..stakes.len()` and observers up to `node_count`.
    pub fn new(profile: DkgProfile, seed: u64, stakes: &[u64], node_count: usize) -> Self {
        println!("seed {seed}");
        let (spec, mut randomness) = (create_spec(stakes), Randomness::from_seed(seed));
        let keys: Vec<_> = (0..node_count).map(create_keys).collect();
        let genesis = ceremony::run_local(&spec, &keys[..stakes.len()], &mut randomness);
        let session = spec.build_session().expect("the specification is valid");
        let view =
            Arc::new(create_view(&session, &genesis.expect("all validators deal").transcript));
        let create_node = |keys| Node {
            keys,
            participant: None,
            is_ready: true,
            commit_lag: Duration::ZERO,
            signed: None,
            busy_until: Duration::ZERO,
        };
        let mut cluster = Self {
            now: Duration::ZERO,
            checkpoint: create_checkpoint(&view, Height(0)),
            view,
            nodes: keys.into_iter().map(create_node).collect(),
            filter: Box::new(|_| true),
            link_delay: Duration::from_millis(5),
            missing_links: Vec::new(),
            has_unstable_links: false,
            history: Vec::new(),
            step_count: 0,
            is_committing: true,
            is_tail_extended: false,
            profile,
            addition_duration: Duration::ZERO,
            randomness,
            seed,
            queue: BTreeMap::new(),
            input_count: 0,
        };
        (0..node_count).for_each(|node| cluster.start_node(node));
        cluster
    }

    /// Starts `node` with no state but the committed view and checkpoint.
    pub fn start_node(&mut self, node: usize) {
        let Node { keys, participant, signed, .. } = &mut self.nodes[node];
        *participant = Some(Participant::new(
            Keyring(vec![keys.clone()]),
            self.randomness.fork(),
            self.profile,
        ));
        *signed = None;
        self.set_ready(node, self.nodes[node].is_ready);
        self.schedule(Duration::ZERO, node, Input::View(self.view.clone()));
        self.schedule(Duration::ZERO, node, Input::Checkpoint(self.checkpoint.clone()));
    }

    pub fn stop_node(&mut self, node: usize) {
        self.nodes[node].participant = None;
    }

    pub fn set_ready(&mut self, node: usize, is_ready: bool) {
        self.nodes[node].is_ready = is_ready;
        self.call_node(node, |participant, now, outbox| {
            participant.set_ready(is_ready, now, outbox)
        });
    }

    pub fn get_status(&self, node: usize) -> DkgStatus {
        self.nodes[node].participant.as_ref().expect("the node is running").get_status()
    }

    fn build_session(&self, next_stakes: &[u64]) -> KeySession {
        KeySession::new(
            self.view.session.chain_id,
            self.view.get_epoch().next(),
            hash_parts(&[&self.seed.to_le_bytes()]),
            self.view.get_validators().clone(),
            create_set(next_stakes),
        )
    }

    /// Makes `nodes` start the session that [`Self::freeze`] commits for `next_stakes`.
    pub fn predict_freeze(&mut self, nodes: std::ops::Range<usize>, next_stakes: &[u64]) {
        let phase = Phase::Frozen { session: self.build_session(next_stakes) };
        let view = EpochState { phase, ..(*self.view).clone() };
        for node in nodes {
            self.call_node(node, |participant, now, outbox| {
                participant.start_predicted_session(&view, now, outbox)
            });
        }
    }

    /// Commits the freeze. Returns the session and its aggregators, as node numbers.
    pub fn freeze(&mut self, next_stakes: &[u64]) -> (KeySession, Vec<usize>) {
        let session = self.build_session(next_stakes);
        let order = order_gate_collectors(&self.view, session.session_id).into_iter();
        let order = order.map(|index| session.dealers[index].account.0[0].into()).collect();
        let phase = Phase::Frozen { session: session.clone() };
        self.commit_view(EpochState { phase, ..(*self.view).clone() });
        (session, order)
    }

    /// Commits the boundary block, if the switch is committed.
    pub fn end_tail(&mut self) {
        if let Some((next, _)) = self.view.get_next_epoch() {
            self.commit_view(EpochState::clone(next));
            self.commit_checkpoint();
        }
    }

    pub fn commit_view(&mut self, view: EpochState) {
        self.view = Arc::new(view);
        for node in 0..self.nodes.len() {
            let delay = COMMIT_DELAY + self.nodes[node].commit_lag;
            self.schedule(delay, node, Input::View(self.view.clone()));
        }
    }

    pub fn commit_checkpoint(&mut self) {
        self.checkpoint = create_checkpoint(&self.view, self.checkpoint.height.next());
        for node in 0..self.nodes.len() {
            let delay = COMMIT_DELAY + self.nodes[node].commit_lag;
            self.schedule(delay, node, Input::Checkpoint(self.checkpoint.clone()));
        }
    }

    pub fn send_bytes(&mut self, sender: usize, recipient: usize, bytes: Vec<u8>) {
        self.schedule(self.link_delay, recipient, Input::Message { sender, bytes });
    }

    /// Sends `message` in the current epoch from `sender` to all other nodes, past the filter.
    pub fn inject_message(&mut self, sender: usize, message: Message) {
        let bytes = encode(&Envelope::new(self.view.get_epoch(), message));
        for recipient in (0..self.nodes.len()).filter(|node| *node != sender) {
            self.send_bytes(sender, recipient, bytes.clone());
        }
    }

    /// Counts the distinct values that `select` maps the sent packets to.
    pub fn count_distinct<T: Ord>(&self, select: impl Fn(&Packet) -> Option<T>) -> usize {
        self.history.iter().filter_map(select).collect::<std::collections::BTreeSet<_>>().len()
    }

    fn schedule(&mut self, delay: Duration, node: usize, input: Input) {
        self.input_count += 1;
        self.queue.insert((self.now + delay, self.input_count), (node, input));
    }

    fn get_identity(&self, node: usize) -> PublicKey {
        self.nodes[node].keys.public.identity_key
    }

    fn call_node(&mut self, node: usize, call: impl FnOnce(&mut Participant, Time, &mut Outbox)) {
        let peers = (0..self.nodes.len()).filter(|peer| {
            let is_cut =
                self.missing_links.iter().any(|link| link.contains(peer) && link.contains(&node));
            *peer != node && self.nodes[*peer].participant.is_some() && !is_cut
        });
        let peers = peers.map(|peer| self.get_identity(peer)).collect();
        let link_randomness = self.has_unstable_links.then(|| self.randomness.fork().into());
        let mut outbox =
            Outbox { peers, round_trip: 2 * self.link_delay, sent: Vec::new(), link_randomness };
        let Some(participant) = &mut self.nodes[node].participant else { return };
        let now = Time { monotonic: self.now, wall_ms: 0 };
        let ((), work) = measure_verification_work(|| call(participant, now, &mut outbox));
        for event in participant.take_events() {
            self.handle_event(node, event);
        }
        let cpu_time = self.addition_duration * work.addition_count as u32;
        self.nodes[node].busy_until = self.now + cpu_time;
        for (identity, bytes) in outbox.sent {
            let recipient = (0..self.nodes.len()).find(|peer| self.get_identity(*peer) == identity);
            let (sender, recipient) = (node, recipient.expect("the recipient is connected"));
            let envelope: Envelope = decode(&bytes).expect("a participant's message decodes");
            let mut packet = Packet { sender, recipient, envelope: envelope.clone() };
            self.history.push(Packet { sender, recipient, envelope });
            if (self.filter)(&mut packet) {
                let input = Input::Message { sender, bytes: encode(&packet.envelope) };
                self.schedule(cpu_time + self.link_delay, recipient, input);
            }
        }
    }

    fn handle_event(&mut self, node: usize, event: Event) {
        self.step_count += usize::from(matches!(event, Event::Step(_)));
        match event {
            Event::Step(step) if match_command(&self.view, &step).is_ok() => {
                verify_command(&self.view, &step).expect("an emitted step is valid");
                if let (Phase::Frozen { session }, ReconfigurationCommand::ReadyTranscript(ready)) =
                    (&self.view.phase, &step)
                {
                    let (session, transcript) =
                        (session.build_dkg_session(), &ready.certified.transcript);
                    let result = session.verify_transcript(transcript, &mut self.randomness);
                    result.expect("a certified transcript is valid");
                }
                if self.is_committing {
                    self.commit_view(apply_step(&self.view, &step));
                    if !self.is_tail_extended {
                        self.end_tail();
                    }
                }
            }
            Event::Step(_) => {}
            Event::Checkpoint(SignedCheckpoint { checkpoint, signature }) => {
                if checkpoint.epoch == self.view.get_epoch() {
                    assert_eq!(checkpoint, create_checkpoint(&self.view, checkpoint.height));
                    let result =
                        self.view.get_key().verify(&checkpoint.encode_message(), &signature);
                    result.expect("an emitted checkpoint is valid");
                }
                let height = checkpoint.height;
                let last = self.nodes[node].signed.replace(checkpoint);
                assert!(last.is_none_or(|last| last.height < height), "heights must increase");
            }
        }
    }

    /// Processes the next input or deadline up to `end`. Returns whether there was one.
    fn run_next(&mut self, end: Duration) -> bool {
        let deadlines = self.nodes.iter().enumerate().filter_map(|(node, state)| {
            Some((
                state.participant.as_ref()?.get_deadline()?.max(self.now).max(state.busy_until),
                Some(node),
            ))
        });
        let input_time = self.queue.first_key_value().map(|((time, _), _)| (*time, None));
        let next = deadlines.chain(input_time).min().filter(|(time, _)| *time <= end);
        self.now = next.map_or(end, |(time, _)| time);
        if let Some((_, Some(node))) = next {
            self.call_node(node, |participant, now, outbox| {
                participant.handle_timeout(now, outbox)
            });
        } else if next.is_some()
            && let Some((_, (node, input))) = self.queue.pop_first()
        {
            if self.nodes[node].busy_until > self.now {
                self.schedule(self.nodes[node].busy_until - self.now, node, input);
                return true;
            }
            let identities: Vec<_> =
                (0..self.nodes.len()).map(|node| self.get_identity(node)).collect();
            self.call_node(node, |participant, now, outbox| match input {
                Input::Message { sender, bytes } => {
                    participant.handle_message(
                        &Peer::new([identities[sender]]),
                        &bytes,
                        now,
                        outbox,
                    );
                }
                Input::View(view) => participant.update_view(view, now, outbox),
                Input::Checkpoint(checkpoint) => {
                    participant.sign_checkpoint(checkpoint, now, outbox)
                }
            });
        }
        next.is_some()
    }

    pub fn run_for(&mut self, duration: Duration) {
        let end = self.now + duration;
        while self.run_next(end) {}
    }

    /// Returns the virtual time that it took.
    pub fn run_until(&mut self, is_done: impl Fn(&Self) -> bool) -> Duration {
        let start = self.now;
        while !is_done(self) {
            let phase = self.view.phase.get_name();
            assert!(self.run_next(start + RUN_TIMEOUT), "timed out in phase {phase}");
        }
        self.now - start
    }

    /// Runs until the phase is active and every running node has the newest checkpoint, signed.
    pub fn run_until_signed(&mut self) -> Duration {
        self.run_until(|cluster| {
            let mut running = cluster.nodes.iter().filter(|node| node.participant.is_some());
            matches!(cluster.view.phase, Phase::Active)
                && running.all(|node| node.signed.as_ref() == Some(&cluster.checkpoint))
        })
    }
}
