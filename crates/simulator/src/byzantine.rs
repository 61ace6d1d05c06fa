//! Byzantine validators: honest engines whose messages are rewritten with their keys.
//!
//! A rewrite yields variants of a message, and each recipient gets a random one. The adversary
//! sees every block that any node has stored.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use handoff_consensus::ConsensusMessage;
use handoff_crypto::adversary::{
    DealingFault, TranscriptFault, corrupt_partial_sum, corrupt_transcript, deal_invalid,
};
use handoff_crypto::{PartialSignature, Transcript};
use handoff_dkg::{Envelope, Message as KeyMessage};
use handoff_engine::Message;
use handoff_signer::Keyring;
use handoff_sync::{Message as SyncMessage, Response};
use handoff_types::SharedPayload;
use handoff_types::*;

use crate::checker::Checker;
use crate::generative::Generator;
use crate::sampler::Sampler;
use crate::{Content, NodeIndex, Simulation};

/// How many of its earlier messages of each kind the adversary can replay.
const MAX_REMEMBERED: usize = 64;
const FORGED_DESCENDANTS: &str = "forged descendants";

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Misbehavior {
    /// Sends invalid dealings, different valid ones, and dealings of earlier sessions.
    Dealer,
    /// Sends invalid candidates, and those of earlier sessions.
    Aggregator,
    /// Sends invalid votes, attestations, readiness and partial signatures.
    Signer,
    /// Sends partial aggregates and certificates with false signers, kinds and rounds, and as a
    /// leader names aggregators that it knows nothing about.
    VoteAggregator,
    /// Passes on no proposal, partial aggregate or certificate.
    SilentAggregator,
    /// Complains about every leader, and signs timeouts for terms that are making progress.
    Complainer,
    /// Proposes two branches, also at the end of its term, and votes for every block.
    Equivocator,
    /// Proposes forged or repeated transactions, forged handoff steps and bad timestamps.
    InvalidProposer,
    /// Sends each proposal's payload, forged or not, as shards whose manifest may be invalid.
    Sharder,
    /// Sends a forged copy of each new transcript or switch to everyone, ahead of the valid one.
    StepForger,
    /// Proposes on old certificates, and hides its highest one in timeouts.
    Forker,
    /// Claims to be far ahead and to be stalled, and responds to catch-up requests with altered data
    /// or with the responses to earlier ones.
    InvalidResponder,
    /// Sends a message to only some of its recipients.
    Withholder,
    /// Changes random bytes, and replays earlier messages, on every channel.
    Corruptor,
}

impl Misbehavior {
    pub const ALL: [Self; 14] = [
        Self::Dealer,
        Self::Aggregator,
        Self::Signer,
        Self::Equivocator,
        Self::InvalidProposer,
        Self::Sharder,
        Self::VoteAggregator,
        Self::SilentAggregator,
        Self::Complainer,
        Self::StepForger,
        Self::Forker,
        Self::InvalidResponder,
        Self::Withholder,
        Self::Corruptor,
    ];

    pub fn get_name(self) -> &'static str {
        match self {
            Self::Dealer => "Byzantine: dealings",
            Self::Aggregator => "Byzantine: candidates",
            Self::Signer => "Byzantine: signatures",
            Self::Equivocator => "Byzantine: equivocations",
            Self::InvalidProposer => "Byzantine: invalid proposals",
            Self::Sharder => "Byzantine: shards",
            Self::VoteAggregator => "Byzantine: false aggregates",
            Self::SilentAggregator => "Byzantine: withheld aggregates",
            Self::Complainer => "Byzantine: false complaints",
            Self::StepForger => "Byzantine: forged handoff steps",
            Self::Forker => "Byzantine: forks",
            Self::InvalidResponder => "Byzantine: false progress and catch-up data",
            Self::Withholder => "Byzantine: withheld messages",
            Self::Corruptor => "Byzantine: corrupt messages",
        }
    }
}

#[derive(Default)]
pub(crate) struct Adversary {
    pub misbehaviors: Vec<Misbehavior>,
    pub percent: usize,
    pub generator: Option<Box<Generator>>,
    pub forged_blocks: BTreeMap<Hash, Block>,
    /// By the original's hash, each forged header and whether some recipients got the original.
    pub forks: BTreeMap<Hash, (Header, bool)>,
    dealings: Vec<handoff_crypto::Dealing>,
    transcripts: Vec<Transcript>,
    partials: Vec<PartialSignature>,
    responses: Vec<Response>,
    messages: Vec<(Channel, Bytes)>,
    /// The latest freeze that the node has predicted.
    pub predicted_view: Option<Arc<EpochState>>,
    pub last_challenge: Option<Barrier>,
}

impl Adversary {
    /// Returns the session of `view`, or else the predicted one.
    pub fn find_session<'a>(&'a self, view: &'a EpochState) -> Option<&'a KeySession> {
        view.phase.get_session().or_else(|| self.predicted_view.as_ref()?.phase.get_session())
    }
}

/// Remembers `item`, and returns an earlier one.
fn swap_with_earlier<T: Clone>(
    items: &mut Vec<T>,
    item: &T,
    randomness: &mut Randomness,
) -> Option<T> {
    let earlier = randomness.sample_item(items);
    if items.len() == MAX_REMEMBERED {
        items.swap_remove(randomness.sample_index(MAX_REMEMBERED));
    }
    items.push(item.clone());
    earlier
}

impl Simulation {
    /// Makes `node` apply each misbehavior to `percent` of the messages that it concerns.
    pub fn make_byzantine(
        &mut self,
        node: NodeIndex,
        misbehaviors: &[Misbehavior],
        percent: usize,
    ) {
        tracing::info!(node, ?misbehaviors, percent, "making a node Byzantine");
        let misbehaviors = misbehaviors.to_vec();
        self.nodes[node].signing = None;
        self.nodes[node].adversary =
            Some(Adversary { misbehaviors, percent, ..Adversary::default() });
    }

    /// Returns the variants of a message. `None` stands for sending nothing.
    pub(crate) fn rewrite_as_adversary(
        &mut self,
        sender: NodeIndex,
        channel: Channel,
        content: &Content,
        bytes: Bytes,
    ) -> Vec<Option<Bytes>> {
        let Some(mut rewriter) = self.create_rewriter(sender) else { return vec![Some(bytes)] };
        let mut misbehaviors = rewriter.adversary.misbehaviors.clone();
        misbehaviors.retain(|_| rewriter.randomness.sample_chance(rewriter.adversary.percent));
        let is_sharder = misbehaviors.contains(&Misbehavior::Sharder);
        let is_equivocator = rewriter.adversary.misbehaviors.contains(&Misbehavior::Equivocator);
        let start = rewriter.randomness.sample_index(misbehaviors.len());
        misbehaviors.rotate_left(start);
        let rewritten =
            rewriter.extend_branch(content, &bytes).map(|message| (FORGED_DESCENDANTS, message));
        let rewrite = |misbehavior: Misbehavior| {
            let variants = rewriter.rewrite_message(misbehavior, channel, content, &bytes)?;
            Some((misbehavior.get_name(), variants))
        };
        let mut variants = match rewritten.or_else(|| misbehaviors.into_iter().find_map(rewrite)) {
            Some((name, variants)) => {
                tracing::debug!(name, "rewriting a message");
                self.count_event(name);
                if name == FORGED_DESCENDANTS && is_equivocator {
                    self.count_event(Misbehavior::Equivocator.get_name());
                }
                variants
            }
            None => vec![Some(bytes)],
        };
        if let Content::Consensus(Message::Proposal { proposal: original, .. }) = content {
            let is_split = variants.len() > 1;
            for variant in variants.iter_mut().flatten() {
                if let Ok(Message::Proposal { proposal, .. }) = decode(variant)
                    && proposal.header != original.header
                    && let Some(adversary) = &mut self.nodes[sender].adversary
                    && adversary.forged_blocks.contains_key(&proposal.header.compute_hash())
                {
                    let target = proposal.header.compute_vote_target();
                    adversary
                        .forks
                        .insert(original.header.compute_hash(), (proposal.header, is_split));
                    if is_equivocator {
                        self.broadcast_vote(sender, VoteKind::Prepare, target);
                    }
                }
                if is_sharder {
                    self.move_payload_into_shards(sender, variant);
                }
            }
        }
        variants
    }

    /// Called when any node has completed `step`.
    pub(crate) fn send_forged_steps(&mut self, step: &ReconfigurationCommand) {
        for sender in 0..self.nodes.len() {
            if let Some(mut rewriter) = self.create_rewriter(sender)
                && rewriter.adversary.misbehaviors.contains(&Misbehavior::StepForger)
                && rewriter.randomness.sample_chance(rewriter.adversary.percent)
                && let Some(forged) = rewriter.forge_step(Some(step))
            {
                self.count_event(Misbehavior::StepForger.get_name());
                self.broadcast_forgery(sender, &Message::Command(forged));
            }
        }
    }

    pub(crate) fn broadcast_forgery(&mut self, sender: NodeIndex, message: &Message) {
        let bytes = encode(message).into();
        for node in 0..self.nodes.len() {
            if self.network.is_connected(sender, node, self.now) {
                self.transmit_bytes(sender, node, Channel::Consensus, &bytes, Duration::ZERO);
            }
        }
    }

    fn create_rewriter(&mut self, node: NodeIndex) -> Option<Rewriter<'_>> {
        let node = &mut self.nodes[node];
        Some(Rewriter {
            adversary: node.adversary.as_mut()?,
            view: &node.process.as_ref()?.status.as_ref()?.view,
            keyring: &node.keyring,
            checker: &self.checker,
            randomness: &mut self.randomness,
        })
    }
}

pub(crate) struct Rewriter<'a> {
    pub adversary: &'a mut Adversary,
    pub view: &'a EpochState,
    pub keyring: &'a Keyring,
    pub checker: &'a Checker,
    pub randomness: &'a mut Randomness,
}

impl Rewriter<'_> {
    fn extend_branch(&mut self, content: &Content, bytes: &Bytes) -> Option<Vec<Option<Bytes>>> {
        let Content::Consensus(message) = content else { return None };
        let (forged, is_split) = self.extend_forged_branch(message)?;
        Some(
            is_split
                .then(|| bytes.clone())
                .into_iter()
                .chain([encode(&forged).into()])
                .map(Some)
                .collect(),
        )
    }

    /// Returns `None` if `misbehavior` does not concern the message.
    fn rewrite_message(
        &mut self,
        misbehavior: Misbehavior,
        channel: Channel,
        content: &Content,
        bytes: &Bytes,
    ) -> Option<Vec<Option<Bytes>>> {
        let original = Some(bytes.clone());
        let forged = match (misbehavior, content) {
            (Misbehavior::Withholder, _) => return Some(vec![original, None]),
            (
                Misbehavior::SilentAggregator,
                Content::Consensus(Message::Consensus(
                    ConsensusMessage::PartialAggregate(_) | ConsensusMessage::Certificate(_),
                )),
            ) => return Some(vec![None]),
            (Misbehavior::Corruptor, _) => {
                return Some(vec![original, self.corrupt_bytes(channel, bytes)]);
            }
            (_, Content::Keys(message)) => encode(&Envelope::new(
                self.view.get_epoch(),
                self.forge_key_message(misbehavior, message)?,
            )),
            (
                Misbehavior::InvalidResponder,
                Content::Sync(SyncMessage::Response { id, response }),
            ) => SyncMessage::Response { id: *id, response: self.forge_response(response)? }
                .to_bytes(),
            (_, Content::Consensus(message)) => encode(&self.forge_message(misbehavior, message)?),
            _ => return None,
        };
        let is_split = misbehavior == Misbehavior::Equivocator || self.randomness.sample_chance(25);
        Some(is_split.then_some(original).into_iter().chain([Some(forged.into())]).collect())
    }

    fn corrupt_bytes(&mut self, channel: Channel, bytes: &Bytes) -> Option<Bytes> {
        let earlier = swap_with_earlier(
            &mut self.adversary.messages,
            &(channel, bytes.clone()),
            self.randomness,
        );
        let mut bytes = bytes.to_vec();
        let span = self.randomness.sample_choice([bytes.len(), bytes.len().min(64)]);
        let offset = self.randomness.sample_index(span);
        match self.randomness.sample_index(4) {
            0 => return earlier.filter(|earlier| earlier.0 == channel).map(|earlier| earlier.1),
            1 => bytes.iter_mut().skip(offset).take(8).for_each(|byte| *byte = 0xff),
            _ => bytes[offset] ^= 1 << self.randomness.sample_index(8),
        }
        Some(bytes.into())
    }

    fn forge_response(&mut self, response: &Response) -> Option<Response> {
        let earlier = swap_with_earlier(&mut self.adversary.responses, response, self.randomness);
        let mut response = response.clone();
        match (&mut response, self.randomness.sample_index(4)) {
            (_, 0) => return earlier,
            (Response::Blocks(page), 1) => page.blocks.last_mut()?.header.timestamp_ms += 1,
            (Response::Blocks(page), _) => {
                page.blocks.iter_mut().for_each(|block| block.payload = SharedPayload::default());
            }
            (Response::BlockRange(range), 1) => range.last_height.0 = u64::MAX,
            (Response::BlockRange(range), _) => *range.blocks.last_mut()?.get_mut(9)? ^= 1,
            (Response::Offer(offer), 1) => offer.checkpoint.checkpoint.height.0 += 1,
            (Response::Offer(offer), _) => offer.handoffs.last_mut()?.statement.timestamp_ms += 1,
            (Response::LogPage(page), _) => page.entries.first_mut()?.timestamp_ms += 1,
            (Response::Bytes(bytes), _) => *bytes.last_mut()? ^= 1,
            _ => return earlier,
        }
        Some(response)
    }

    fn sign_message(&self, message: &[u8]) -> Option<handoff_crypto::ConsensusSignature> {
        Some(
            self.keyring
                .find_membership(self.view.get_validators())?
                .keys
                .expose_consensus_key()
                .sign(message),
        )
    }

    fn forge_key_message(
        &mut self,
        misbehavior: Misbehavior,
        message: &KeyMessage,
    ) -> Option<KeyMessage> {
        let mut message = message.clone();
        match (misbehavior, &mut message) {
            (Misbehavior::Dealer, KeyMessage::Dealing { dealing, .. }) => {
                let earlier =
                    swap_with_earlier(&mut self.adversary.dealings, dealing, self.randomness);
                let session = self.adversary.find_session(self.view)?;
                let member = self.keyring.find_membership(&session.dealers)?;
                let (session, index, key) = (
                    session.build_dkg_session(),
                    usize::from(member.index),
                    member.keys.expose_identity_key(),
                );
                let fault = self.randomness.sample_choice(DealingFault::ALL);
                *dealing = match (self.randomness.sample_index(5), earlier) {
                    (0, Some(earlier)) => earlier,
                    (1, _) => session.deal(index, key, self.randomness),
                    _ => deal_invalid(&session, index, key, fault, self.randomness),
                };
            }
            (Misbehavior::Dealer, KeyMessage::PartialSum { sum, .. }) => {
                *sum = corrupt_partial_sum(sum)
            }
            (
                Misbehavior::Aggregator,
                KeyMessage::Candidate { transcript, .. }
                | KeyMessage::RelayedCandidate { transcript, .. },
            ) => {
                *transcript = self.forge_transcript(transcript);
            }
            (
                Misbehavior::Signer,
                KeyMessage::Attestation { signature, .. }
                | KeyMessage::Ready { confirmation: Some(signature), .. }
                | KeyMessage::Ready { signature: Some(signature), .. },
            ) => *signature = self.sign_message(b"another message")?,
            (
                Misbehavior::Signer,
                KeyMessage::Endorsement { partial, .. }
                | KeyMessage::CheckpointPart { partial, .. },
            ) => {
                *partial =
                    swap_with_earlier(&mut self.adversary.partials, partial, self.randomness)?
            }
            _ => return None,
        }
        Some(message)
    }

    fn forge_transcript(&mut self, transcript: &Transcript) -> Transcript {
        let earlier =
            swap_with_earlier(&mut self.adversary.transcripts, transcript, self.randomness);
        let fault = self.randomness.sample_choice(TranscriptFault::ALL);
        let earlier = earlier.filter(|_| self.randomness.sample_chance(25));
        earlier.unwrap_or_else(|| corrupt_transcript(transcript, fault))
    }

    pub fn sign_alone(&self, validators: &ValidatorSet, message: &[u8]) -> Option<MultiSignature> {
        let member = self.keyring.find_membership(validators)?;
        let signature = member.keys.expose_consensus_key().sign(message);
        Some(MultiSignature { signers: [member.index].into_iter().collect(), signature })
    }

    /// Returns the transcript of the last handoff, with its signatures, as one of this session.
    fn replay_transcript(&self) -> Option<ReconfigurationCommand> {
        let Phase::Frozen { session, .. } = &self.view.phase else { return None };
        let mut blocks = self.checker.blocks.values();
        let mut ready = blocks.find_map(|Block { header, payload }| match &payload.command {
            Some(ReconfigurationCommand::ReadyTranscript(ready))
                if header.epoch.0 + 1 == self.view.get_epoch().0 =>
            {
                Some(ready.clone())
            }
            _ => None,
        })?;
        Arc::make_mut(&mut ready).certified.session_id = session.session_id;
        Some(ReconfigurationCommand::ReadyTranscript(ready))
    }

    /// Starts from `valid_step` or from any earlier step, and adapts some of it to this phase.
    pub fn forge_step(
        &mut self,
        valid_step: Option<&ReconfigurationCommand>,
    ) -> Option<ReconfigurationCommand> {
        let payloads = self.checker.blocks.values().map(|block| &block.payload);
        let steps: Vec<_> = payloads.filter_map(|payload| payload.command.as_ref()).collect();
        if let Some(replay) = self.replay_transcript().filter(|_| self.randomness.sample_chance(30))
        {
            return Some(replay);
        }
        let valid_step = valid_step.filter(|_| self.randomness.sample_chance(60));
        let mut step = valid_step.or_else(|| self.randomness.sample_item(&steps))?.clone();
        if let ReconfigurationCommand::Placement(placement) = &mut step {
            let (Placement { reports, .. }, state) = (&**placement, self.view);
            let mut reports = reports.clone();
            match self.randomness.sample_index(3) {
                0 => reports.truncate(reports.len() / 2),
                1 => {
                    let reporters: Vec<_> =
                        reports.iter().rev().map(|report| report.reporter).collect();
                    reports
                        .iter_mut()
                        .zip(reporters)
                        .for_each(|(report, reporter)| report.reporter = reporter);
                }
                _ => {}
            }
            *placement = Arc::new(Placement::new(state, reports));
        }
        if let ReconfigurationCommand::Announcements(Announcements(announcements)) = &mut step {
            let signature = announcements.first()?.signature;
            let identities = self.view.get_validators().iter_identities();
            let forged = identities.map(|identity_key| Announcement { identity_key, signature });
            *announcements = forged.take(limits::MAX_ANNOUNCEMENTS_PER_BLOCK).collect();
        }
        let Some(session) = self.view.phase.get_session() else { return Some(step) };
        if let Some(version) = self.view.get_selected_version()
            && let Some(ready) = step.get_ready_transcript().cloned()
            && self.randomness.sample_chance(50)
        {
            let hash = ready.certified.transcript.get_hash();
            let message = session.encode_confirmation_message(&hash, version);
            let confirmations = self.sign_alone(&session.recipients, &message)?;
            let activation = Arc::new(Activation { ready, confirmations });
            return Some(ReconfigurationCommand::Activation(activation));
        }
        match &mut step {
            ReconfigurationCommand::Placement(_)
            | ReconfigurationCommand::Transcript(_)
            | ReconfigurationCommand::Announcements(_)
            | ReconfigurationCommand::Activation(_)
            | ReconfigurationCommand::Freeze
            | ReconfigurationCommand::Recover(_) => {}
            ReconfigurationCommand::ReadyTranscript(ready) => {
                let ReadyTranscript { certified, readiness } = Arc::make_mut(ready);
                certified.session_id = session.session_id;
                match self.randomness.sample_index(5) {
                    0 => {
                        return Some(ReconfigurationCommand::Transcript(Arc::new(
                            certified.clone(),
                        )));
                    }
                    1 => {
                        let message =
                            session.encode_ready_message(&certified.transcript.get_hash());
                        *readiness = self.sign_alone(&session.recipients, &message)?;
                    }
                    variant @ (2 | 3) => {
                        if variant == 3 {
                            certified.transcript =
                                Arc::new(self.forge_transcript(&certified.transcript));
                        }
                        let message =
                            session.encode_attestation_message(&certified.transcript.get_hash());
                        certified.attestations = self.sign_alone(&session.dealers, &message)?;
                    }
                    _ => {}
                }
            }
            ReconfigurationCommand::Switch(switch) => {
                let Switch { handoff, readiness } = Arc::make_mut(switch);
                if let Phase::KeyCommitted { statement, readiness: Some(committed), .. } =
                    &self.view.phase
                {
                    (handoff.statement, *readiness) = (statement.clone(), committed.clone());
                }
                if self.randomness.sample_chance(50) {
                    let message = session.encode_ready_message(&handoff.statement.transcript_hash);
                    *readiness = self.sign_alone(&session.recipients, &message)?;
                } else {
                    let earlier = self.view.summary.handoff.as_ref();
                    handoff.signature =
                        earlier.map(|earlier| earlier.signature).unwrap_or_default();
                }
            }
        }
        Some(step)
    }
}
