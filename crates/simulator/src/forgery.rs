//! How a Byzantine validator rewrites the messages of the replica, and what else it sends.
//!
//! A leader proposes without waiting for votes. So once it has forged a block, it forges each later
//! proposal of its engine onto that block, and the recipients of the forgery see a whole branch.

use std::time::Duration;

use bytes::Bytes;
use handoff_consensus::{
    Certificates, Complaint, ConsensusMessage, Proposal, Routing, Timeout, Vote,
};
use handoff_crypto::ConsensusSignature;
use handoff_engine::{Delivery, Message, hash_proposal};
use handoff_signer::Keyring;
use handoff_types::{
    Block, Certificate, Channel, Epoch, Header, Payload, QuorumCertificate, Round, SharedPayload,
    ValidatorIndex, VoteKind, VoteTarget, decode, encode, encode_complaint_message,
    encode_timeout_message,
};

use crate::byzantine::Rewriter;
use crate::sampler::Sampler;
use crate::{Content, Misbehavior, Model, NodeIndex, Simulation};

/// Returns a proposal without certificates, whether or not the header needs a justification.
pub fn create_proposal_message(header: Header, payload: SharedPayload) -> Message {
    let (justification, certificates, routing) = (None, Vec::new(), Routing::default());
    let proposal = Box::new(Proposal {
        header,
        justification,
        certificates,
        routing,
        max_gap_ms: 100,
        delay_ms: 0,
    });
    Message::Proposal { proposal, payload: Delivery::Inline(payload) }
}

pub(crate) fn sign_in_epoch(
    (model, keyring): (&Model, &Keyring),
    epoch: Epoch,
    message: &[u8],
) -> Option<ConsensusSignature> {
    let member = keyring.find_membership(&model.find_epoch(epoch)?.validators)?;
    Some(member.keys.expose_consensus_key().sign(message))
}

pub(crate) fn set_parent(header: &mut Header, parent: &Header) {
    header.parent =
        QuorumCertificate::from_block(header.epoch, parent.round, parent.compute_hash());
    header.height = parent.height.next();
}

impl Simulation {
    /// Sends a vote to everyone, the voter included, whatever it has signed before.
    pub(crate) fn broadcast_vote(&mut self, node: NodeIndex, kind: VoteKind, target: VoteTarget) {
        let Some(record) = self.get_model().find_epoch(target.epoch) else { return };
        let message = target.encode_message(kind, &record.domains);
        let signer = (self.get_model(), &self.nodes[node].keyring);
        if let Some(signature) = sign_in_epoch(signer, target.epoch, &message) {
            let vote = Message::Consensus(ConsensusMessage::Vote(Vote { kind, target, signature }));
            self.broadcast_forgery(node, &vote);
            let bytes = encode(&vote).into();
            self.transmit_bytes(node, node, Channel::Consensus, &bytes, Duration::ZERO);
        }
    }

    /// Gives the forged variants of a signed proposal the signature of `node`, which is invalid if
    /// it only relays the proposal. A silent aggregator relays nothing.
    pub(crate) fn sign_forged_proposals(
        &mut self,
        node: NodeIndex,
        is_relayed: bool,
        variants: &mut Vec<Option<Bytes>>,
    ) {
        let Some(adversary) = &self.nodes[node].adversary else { return };
        if is_relayed
            && adversary.misbehaviors.contains(&Misbehavior::SilentAggregator)
            && self.randomness.sample_chance(adversary.percent)
        {
            *variants = vec![None];
        }
        for variant in variants.iter_mut().flatten() {
            if let Ok(Message::Proposal { proposal, payload }) = decode(variant)
                && let Some(record) = self.get_model().find_epoch(proposal.header.epoch)
                && let Some(member) = self.nodes[node].keyring.find_membership(&record.validators)
            {
                let signature =
                    member.keys.sign_proposal(&hash_proposal(&record.domains, &proposal, &payload));
                *variant = encode(&Message::SignedProposal { proposal, payload, signature }).into();
            }
        }
    }

    /// Reacts to a message that `node` receives from `sender`, before its engine does.
    pub(crate) fn observe_as_adversary(
        &mut self,
        (sender, node): (NodeIndex, NodeIndex),
        channel: Channel,
        bytes: &Bytes,
    ) {
        self.show_to_generator((sender, node), channel, bytes);
        let Some(adversary) = &mut self.nodes[node].adversary else { return };
        let (Content::Consensus(message), _) = Content::decode(channel, bytes).remove_signature()
        else {
            return;
        };
        let is_equivocator = adversary.misbehaviors.contains(&Misbehavior::Equivocator);
        let is_complainer = adversary.misbehaviors.contains(&Misbehavior::Complainer)
            && self.randomness.sample_chance(adversary.percent);
        match message {
            Message::Probe { challenge } => adversary.last_challenge = Some(challenge),
            Message::FetchBlocks { hash, .. } => {
                if let Some(block) = adversary.forged_blocks.get(&hash) {
                    let bytes = encode(&Message::Blocks(vec![block.clone()])).into();
                    self.transmit_bytes(node, sender, channel, &bytes, Duration::ZERO);
                }
            }
            Message::Proposal { proposal, .. } => {
                if is_equivocator {
                    let target = proposal.header.compute_vote_target();
                    self.broadcast_vote(node, VoteKind::Prepare, target);
                }
                if is_complainer {
                    self.send_false_complaint(node, &proposal);
                }
            }
            Message::Consensus(ConsensusMessage::Certificate(certificate))
                if is_equivocator && certificate.kind == VoteKind::Prepare =>
            {
                self.broadcast_vote(node, VoteKind::Commit, certificate.quorum.target);
            }
            _ => {}
        }
    }

    /// Complains about the proposal's term or a later one, or signs a timeout for it.
    fn send_false_complaint(&mut self, node: NodeIndex, proposal: &Proposal) {
        let (epoch, mut term) = (proposal.header.epoch, proposal.header.round.get_term());
        term.0 += self.randomness.sample_choice([0, 0, 0, 1, 1 << 40]);
        let is_timeout = self.randomness.sample_chance(25);
        let create_message = || {
            let model = self.get_model();
            let crate::model::EpochRecord { start_block_hash: root, ref domains, .. } =
                *model.find_epoch(epoch)?;
            let message = match is_timeout {
                true => encode_timeout_message(domains, term, Round(0)),
                false => encode_complaint_message(domains, term),
            };
            let signature = sign_in_epoch((model, &self.nodes[node].keyring), epoch, &message)?;
            let highest = Certificate::for_epoch_start(epoch, root);
            let certificates = Certificates { highest, commit: None, timeout: None };
            let cause = Default::default();
            Some(match is_timeout {
                true => ConsensusMessage::Timeout(Box::new(Timeout {
                    term,
                    certificates,
                    signature,
                    cause,
                })),
                false => ConsensusMessage::Complaint(Box::new(Complaint {
                    term,
                    certificates,
                    signature,
                })),
            })
        };
        let Some(message) = create_message() else { return };
        self.count_event(Misbehavior::Complainer.get_name());
        self.broadcast_forgery(node, &Message::Consensus(message));
    }
}

impl Rewriter<'_> {
    fn sign_in_epoch(&self, epoch: Epoch, message: &[u8]) -> Option<ConsensusSignature> {
        sign_in_epoch((&self.checker.model, self.keyring), epoch, message)
    }

    fn create_start_certificates(&self, epoch: Epoch) -> Option<Certificates> {
        let root = self.checker.model.find_epoch(epoch)?.start_block_hash;
        let highest = Certificate::for_epoch_start(epoch, root);
        Some(Certificates { highest, commit: None, timeout: None })
    }

    fn sample_member(&mut self, epoch: Epoch) -> Option<ValidatorIndex> {
        let member_count = self.checker.model.find_epoch(epoch)?.validators.get_members().len();
        Some(self.randomness.sample_index(member_count) as ValidatorIndex)
    }

    pub(crate) fn forge_message(
        &mut self,
        misbehavior: Misbehavior,
        message: &Message,
    ) -> Option<Message> {
        let mut message = message.clone();
        match (misbehavior, &mut message) {
            (_, Message::Consensus(message)) => {
                self.forge_consensus_message(misbehavior, message)?
            }
            (_, Message::Proposal { .. }) => {
                return self.forge_block(&message, |rewriter, proposal, payload| {
                    rewriter.forge_proposal(misbehavior, proposal, payload)
                });
            }
            (
                Misbehavior::InvalidResponder,
                Message::Progress {
                    height,
                    certificates,
                    next_certificates,
                    stalled_challenge,
                    record_state,
                    ..
                },
            ) => {
                let excess = self.randomness.sample_choice([0, 1, 1000, u64::MAX]);
                height.0 = height.0.saturating_add(excess);
                (*stalled_challenge, *next_certificates) = (self.adversary.last_challenge, None);
                *record_state = handoff_engine::RecordState::Present;
                **certificates = self.create_start_certificates(certificates.get_epoch())?;
            }
            (Misbehavior::InvalidResponder, Message::Blocks(blocks)) => {
                blocks.iter_mut().for_each(|block| block.payload = SharedPayload::default());
            }
            (Misbehavior::InvalidResponder, Message::Committed(page)) => {
                match self.randomness.sample_chance(50) {
                    true => page.blocks.last_mut()?.header.timestamp_ms += 1,
                    false => page
                        .blocks
                        .iter_mut()
                        .for_each(|block| block.payload = SharedPayload::default()),
                }
            }
            _ => return None,
        }
        Some(message)
    }

    fn forge_consensus_message(
        &mut self,
        misbehavior: Misbehavior,
        message: &mut ConsensusMessage,
    ) -> Option<()> {
        let epoch = message.get_epoch();
        match (misbehavior, message) {
            (Misbehavior::Signer, ConsensusMessage::Vote(Vote { signature, .. })) => {
                *signature = self.sign_in_epoch(epoch, b"another message")?;
            }
            (Misbehavior::Signer, ConsensusMessage::Timeout(timeout)) => {
                timeout.signature = self.sign_in_epoch(epoch, b"another message")?;
            }
            (Misbehavior::Forker, ConsensusMessage::Timeout(timeout)) => {
                timeout.certificates = self.create_start_certificates(epoch)?;
                let domains = &self.checker.model.find_epoch(epoch)?.domains;
                let message = encode_timeout_message(domains, timeout.term, Round(0));
                timeout.signature = self.sign_in_epoch(epoch, &message)?;
            }
            (Misbehavior::VoteAggregator, ConsensusMessage::PartialAggregate(partial)) => {
                let validators = &self.checker.model.find_epoch(epoch)?.validators;
                match self.randomness.sample_index(3) {
                    0 => partial.votes.signers = (0..validators.get_members().len() as _).collect(),
                    1 => partial.kind = VoteKind::Commit,
                    _ => {
                        let domains = &self.checker.model.find_epoch(epoch)?.domains;
                        let message = partial.target.encode_message(partial.kind, domains);
                        partial.votes = self.sign_alone(validators, &message)?;
                    }
                }
            }
            (Misbehavior::VoteAggregator, ConsensusMessage::Certificate(certificate)) => {
                let target = &mut certificate.quorum.target;
                match self.randomness.sample_index(3) {
                    0 => certificate.kind = VoteKind::Commit,
                    1 => target.round = target.round.next(),
                    _ => {
                        let validators = &self.checker.model.find_epoch(epoch)?.validators;
                        let domains = &self.checker.model.find_epoch(epoch)?.domains;
                        let message = target.encode_message(certificate.kind, domains);
                        certificate.quorum.votes = self.sign_alone(validators, &message)?;
                    }
                }
            }
            _ => return None,
        }
        Some(())
    }

    /// If `message` proposes a child of a forged block's original, returns the forged block's child,
    /// and whether some recipients follow the original.
    pub(crate) fn extend_forged_branch(&mut self, message: &Message) -> Option<(Message, bool)> {
        let Message::Proposal { proposal, .. } = message else { return None };
        let (parent, is_split) =
            self.adversary.forks.get(&proposal.header.get_parent_hash())?.clone();
        let forged = self.forge_block(message, |_, proposal, _| {
            let header = &mut proposal.header;
            set_parent(header, &parent);
            if header.round != parent.round.get_term().get_last_round() {
                header.round = parent.round.next();
            }
            Some(())
        });
        Some((forged.filter(|_| proposal.justification.is_none())?, is_split))
    }

    /// Applies `edit` to a proposal. A payload that travels in shards is replaced by an empty one.
    fn forge_block(
        &mut self,
        message: &Message,
        edit: impl FnOnce(&mut Self, &mut Proposal, &mut Payload) -> Option<()>,
    ) -> Option<Message> {
        let Message::Proposal { mut proposal, payload } = message.clone() else { return None };
        let mut payload = match payload {
            Delivery::Inline(payload) => payload,
            Delivery::Shards { .. } | Delivery::Compressed(_) => SharedPayload::default(),
        };
        payload.edit_payload(|payload| edit(self, &mut proposal, payload))?;
        proposal.header.payload_hash = payload.compute_hash();
        let block = Block { header: proposal.header.clone(), payload: payload.clone() };
        self.adversary.forged_blocks.insert(block.header.compute_hash(), block);
        Some(Message::Proposal { proposal, payload: Delivery::Inline(payload) })
    }

    fn forge_proposal(
        &mut self,
        misbehavior: Misbehavior,
        proposal: &mut Proposal,
        payload: &mut Payload,
    ) -> Option<()> {
        let header = &mut proposal.header;
        let (parent_round, last_round) =
            (header.parent.target.round, header.round.get_term().get_last_round());
        match (misbehavior, self.randomness.sample_index(8)) {
            // Some recipients see the term go on, and the others see it end.
            (Misbehavior::Equivocator, 0..4) if header.round == last_round => {
                (header.round, header.next_leader) = (parent_round.next(), header.proposer);
            }
            (Misbehavior::Equivocator, 4..7) if header.round == last_round => {
                header.next_leader = self.sample_member(header.epoch)?;
                header.timestamp_ms += 1;
            }
            (Misbehavior::Equivocator, 0) if parent_round.get_term() == header.round.get_term() => {
                (header.round, header.next_leader) =
                    (last_round, self.sample_member(header.epoch)?);
            }
            (Misbehavior::Equivocator, 0..4) => header.timestamp_ms += 1,
            (Misbehavior::Equivocator, _) => {
                (*payload, header.timestamp_ms) = (Payload::default(), header.timestamp_ms + 1);
            }
            (Misbehavior::Forker, choice) => {
                for _ in 0..=choice % 4 {
                    let parent = &self.checker.blocks.get(&header.get_parent_hash())?.header;
                    (header.parent, header.height) = (parent.parent.clone(), parent.height);
                }
                proposal.certificates.clear();
                if let Some(justification) = &mut proposal.justification {
                    justification.parent =
                        self.checker.certificates.get(&header.get_parent_hash())?.clone();
                }
            }
            (Misbehavior::InvalidProposer, 0) => match self.randomness.sample_index(3) {
                0 => header.timestamp_ms = 1,
                1 => header.timestamp_ms += 60_000,
                _ => header.height = header.height.next(),
            },
            (Misbehavior::InvalidProposer, choice @ 1..3) => {
                let mut transaction =
                    self.randomness.sample_item(&self.checker.model.log)?.transaction;
                transaction.body.nonce.0 += if choice == 1 { 1 << 32 } else { 0 };
                payload.transactions.push(transaction);
            }
            (Misbehavior::InvalidProposer, _) => {
                payload.command = Some(self.forge_step(payload.command.as_ref())?);
            }
            // The leader sends every vote to one node, which may not pass it on.
            (Misbehavior::VoteAggregator, _) => {
                let aggregator = self.sample_member(header.epoch)?;
                let groups = &mut proposal.routing.groups;
                groups.first_mut()?.aggregators = vec![aggregator];
            }
            _ => return None,
        }
        Some(())
    }
}
