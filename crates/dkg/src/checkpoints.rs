//! Threshold signatures on the checkpoints of one epoch.
//!
//! Each share holder sends its part to one collector, which changes with the height. The collector
//! combines the parts and sends the result to all of its peers. Each transmission that no signed
//! checkpoint follows doubles the number of collectors. A node that lacks the result asks a peer.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use handoff_crypto::hash_parts;
use handoff_types::{
    Checkpoint, Epoch, EpochKey, EpochState, Hash, Height, Peer, PublicKey, SignedCheckpoint,
    ValidatorIndex,
};

use crate::context::Context;
use crate::gate::GateStep;
use crate::key::CommittedKey;
use crate::partials::PartialPool;
use crate::schedule::{
    GATE_FANOUT, ResendTimer, double, is_small, order_collectors, order_gate_collectors,
};
use crate::{Event, Message};

/// Local checkpoints that await signing. Beyond this, the oldest is skipped.
const MAX_QUEUED_CHECKPOINTS: usize = 4;
/// All small validators together get one unrequested signed checkpoint verified per interval.
const SMALL_SENDER_INTERVAL: Duration = Duration::from_millis(50);

/// Committed checkpoints, oldest first. It outlives epochs, because the view may lag behind it.
#[derive(Default)]
pub(crate) struct CheckpointQueue {
    checkpoints: VecDeque<Checkpoint>,
    /// The newest epoch of which this node computes a checkpoint.
    pub expected_epoch: Option<Epoch>,
}

impl CheckpointQueue {
    pub fn push(&mut self, checkpoint: Checkpoint) {
        if self.checkpoints.len() == MAX_QUEUED_CHECKPOINTS {
            self.checkpoints.pop_front();
        }
        self.checkpoints.push_back(checkpoint);
    }
}

/// The newest local checkpoint, while no signed one is as high.
struct Unsigned {
    height: Height,
    /// `checkpoint` is `None` until the epoch's first local checkpoint.
    checkpoint: Option<Checkpoint>,
    part: Option<Message>,
    resend_timer: ResendTimer,
}

pub(crate) struct Checkpoints {
    epoch_key: EpochKey,
    /// These also get the parts until the epoch's first checkpoint is signed, which ends the gate.
    gate_collectors: Vec<ValidatorIndex>,
    signed: Option<SignedCheckpoint>,
    unsigned: Option<Unsigned>,
    /// Transmissions of parts since the last signed checkpoint.
    transmission_count: u32,
    parts: PartialPool<Checkpoint>,
    /// At most one per validator, and one from `requested_peer` under `None`.
    unverified: BTreeMap<Option<ValidatorIndex>, SignedCheckpoint>,
    next_small_sender_at: Duration,
    requested_peer: Option<PublicKey>,
}

impl Checkpoints {
    pub fn new(view: &EpochState, context: &Context) -> Self {
        // A node that starts between two checkpoints asks a peer for the last one.
        let resend_timer =
            ResendTimer { deadline: context.now + context.local.step_timeout, attempt_count: 1 };
        let order = order_gate_collectors(view, view.session.session_id);
        Self {
            epoch_key: view.get_key(),
            gate_collectors: context.select_reachable(view.get_validators(), order, GATE_FANOUT),
            signed: None,
            unsigned: Some(Unsigned {
                height: Height(0),
                checkpoint: None,
                part: None,
                resend_timer,
            }),
            transmission_count: 0,
            parts: PartialPool::default(),
            unverified: BTreeMap::new(),
            next_small_sender_at: Duration::ZERO,
            requested_peer: None,
        }
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.unsigned.as_ref().map(|unsigned| unsigned.resend_timer.deadline)
    }

    /// Whether the transcript's verification must not be deferred any longer, because this node
    /// has enough parts to combine.
    pub fn requires_transcript(&self) -> bool {
        self.parts.has_complete_subject()
    }

    pub fn has_signed(&self) -> bool {
        self.signed.is_some()
    }

    /// Whether this node is still computing its first checkpoint of the epoch, and knows no signed one.
    pub fn is_first_part_pending(&self, queue: &CheckpointQueue) -> bool {
        queue.expected_epoch == Some(self.epoch_key.epoch)
            && !self.has_signed()
            && self.unsigned.as_ref().is_some_and(|unsigned| unsigned.checkpoint.is_none())
    }

    /// The lowest height at which a signed checkpoint is new.
    fn get_min_height(&self) -> Height {
        self.signed.as_ref().map_or(Height(0), |signed| signed.checkpoint.height.next())
    }

    fn is_new(&self, checkpoint: &Checkpoint) -> bool {
        (checkpoint.chain_id, checkpoint.epoch) == (self.epoch_key.chain_id, self.epoch_key.epoch)
            && checkpoint.height >= self.get_min_height()
    }

    pub fn handle_message(
        &mut self,
        key: &CommittedKey,
        peer: &Peer,
        message: Message,
        context: &mut Context,
    ) {
        let sender = key.session.recipients.find_peer(peer);
        match message {
            Message::CheckpointPart { checkpoint, partial } if self.is_new(&checkpoint) => {
                if let Some(member) = sender {
                    self.parts.add_partial(key, member, checkpoint, partial);
                }
            }
            Message::CheckpointRequest { min_height } => {
                if let Some(signed) = &self.signed
                    && signed.checkpoint.height >= min_height
                {
                    context
                        .send_to_peers(&[peer.get_identity()], Message::Checkpoint(signed.clone()));
                }
            }
            Message::Checkpoint(signed) if self.is_new(&signed.checkpoint) => {
                let is_requested = |requested: &mut _| peer.get_identities().contains(requested);
                let is_admitted = self.requested_peer.take_if(is_requested).is_some()
                    || sender.is_some_and(|member| self.admit_sender(key, member, context.now));
                if is_admitted {
                    self.unverified.insert(sender, signed);
                }
            }
            _ => {}
        }
    }

    fn admit_sender(&mut self, key: &CommittedKey, member: ValidatorIndex, now: Duration) -> bool {
        if !is_small(&key.session.recipients, member) {
            return true;
        }
        let is_due = now >= self.next_small_sender_at;
        if is_due {
            self.next_small_sender_at = now + SMALL_SENDER_INTERVAL;
        }
        is_due
    }

    /// Takes the steps that are due. Returns whether more may follow at once.
    pub fn advance(
        &mut self,
        key: &CommittedKey,
        queue: &mut CheckpointQueue,
        context: &mut Context,
    ) -> bool {
        if self.verify_received(key, context) {
            return true;
        }
        if let Some((checkpoint, signature)) =
            self.parts.try_combine(key, Checkpoint::encode_message, context)
        {
            let signed = SignedCheckpoint { checkpoint, signature };
            context.broadcast(Message::Checkpoint(signed.clone()));
            self.accept_signed(signed, context);
            return true;
        }
        let can_sign = key.get_deferral(context.now).is_none();
        let checkpoint =
            queue.checkpoints.pop_front_if(|first| can_sign && first.epoch <= self.epoch_key.epoch);
        let has_work = checkpoint.is_some();
        if let Some(checkpoint) = checkpoint.filter(|checkpoint| self.is_new(checkpoint)) {
            let height = checkpoint.height;
            let is_overdue = self.unsigned.as_ref().is_some_and(|last| last.height > Height(0));
            if is_overdue {
                self.request_signed(key, context);
            }
            let (checkpoint, resend_timer) = (Some(checkpoint), ResendTimer::default());
            self.unsigned = Some(Unsigned { height, checkpoint, part: None, resend_timer });
        }
        self.send_unsigned(key, context);
        has_work
    }

    /// Verifies the highest received checkpoint. Returns whether there was one.
    fn verify_received(&mut self, key: &CommittedKey, context: &mut Context) -> bool {
        let highest = self.unverified.iter().max_by_key(|(_, signed)| signed.checkpoint.height);
        let sender = highest.map(|(sender, _)| *sender);
        let Some((sender, signed)) =
            sender.and_then(|sender| self.unverified.remove_entry(&sender))
        else {
            return false;
        };
        if self.epoch_key.verify(&signed.checkpoint.encode_message(), &signed.signature).is_ok() {
            self.accept_signed(signed, context);
        } else if let Some(member) = sender {
            context.exclude_validator(&key.session.recipients[member], "signed checkpoint");
        }
        true
    }

    fn accept_signed(&mut self, signed: SignedCheckpoint, context: &mut Context) {
        let height = signed.checkpoint.height;
        context.local.gate_log.record_step(context.epoch, GateStep::CheckpointVerified);
        self.parts.retain_subjects(|checkpoint| checkpoint.height > height);
        self.unverified.retain(|_, other| other.checkpoint.height > height);
        self.unsigned.take_if(|unsigned| unsigned.height <= height);
        self.transmission_count = 0;
        self.signed = Some(signed.clone());
        context.local.events.push(Event::Checkpoint(signed));
    }

    fn send_unsigned(&mut self, key: &CommittedKey, context: &mut Context) {
        let Some(Unsigned { height, checkpoint, part, resend_timer }) = &mut self.unsigned else {
            return;
        };
        let Some(attempt) = resend_timer.start_attempt(context, context.local.step_timeout) else {
            return;
        };
        // If a remote signer fails, each attempt asks it again.
        if let (None, Some(checkpoint), Some(shares)) =
            (&part, checkpoint, key.get_signing_shares())
            && let Ok(partial) = shares.sign_checkpoint(checkpoint, &mut context.local.randomness)
        {
            *part = Some(Message::CheckpointPart { checkpoint: checkpoint.clone(), partial });
        }
        if let Some(part) = part {
            let validators = &key.session.recipients;
            let seed = hash_parts(&[&key.session.session_id.0, &height.0.to_le_bytes()]);
            let (order, count) =
                (order_collectors(validators, seed), double(1, self.transmission_count));
            let mut collectors =
                BTreeSet::from_iter(context.select_reachable(validators, order, count));
            if self.signed.is_none() {
                collectors.extend(&self.gate_collectors);
            }
            context.send(validators, collectors, part.clone());
            context.local.gate_log.record_step(context.epoch, GateStep::CheckpointPartSent);
            self.transmission_count = self.transmission_count.saturating_add(1);
        }
        if attempt > 0 {
            self.request_signed(key, context);
        }
    }

    /// Asks a connected validator, sampled by stake, or any peer if none is connected.
    fn request_signed(&mut self, key: &CommittedKey, context: &mut Context) {
        let validators = &key.session.recipients;
        let seed = Hash(context.local.randomness.sample_bytes());
        let mut identities =
            order_collectors(validators, seed).map(|index| validators[index].keys.identity_key);
        let validator = identities.find(|peer| context.transport.is_connected(peer));
        self.requested_peer = validator.or_else(|| {
            let peers = context.transport.list_peers();
            peers.get(context.local.randomness.sample_index(peers.len().max(1))).copied()
        });
        let message = Message::CheckpointRequest { min_height: self.get_min_height() };
        context.send_to_peers(self.requested_peer.as_slice(), message);
    }
}
