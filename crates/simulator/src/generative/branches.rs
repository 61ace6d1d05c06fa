//! Generates branches of blocks by a [`BranchRule`], delivers them, and certifies the votes that
//! they get. Field mutation alone would not find blocks that name each other by hash.

use std::collections::BTreeMap;

use handoff_consensus::{ConsensusMessage, Proposal, Vote};
use handoff_engine::{Delivery, Message};
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::{
    Block, Certificate, Channel, CommitProof, CommittedBlocks, Hash, Header, Height, Payload,
    QuorumCertificate, Round, SharedPayload, SignatureCollector, Threshold, ValidatorIndex,
    VoteKind, VoteTarget, encode, get_encoded_size, is_regular_link,
};

use super::strategy::{Base, BlockRule, BranchRule, Carrier, PayloadRule, Role};
use super::{Generator, MAX_OBSERVED_BYTES};
use crate::{Content, GENESIS_TIME_MS, NodeIndex, Simulation, create_shards};

/// The most blocks in one message.
const MAX_BATCH_LENGTH: usize = 16;

#[derive(Default)]
pub(super) struct Branches {
    /// The newest proposal of an engine. Generated proposals copy its other fields.
    observed: Option<Proposal>,
    /// The newest header that the other nodes have got from an engine.
    observed_header: Option<Header>,
    previous_tip: Option<Header>,
    /// The blocks with which fetch requests are served.
    blocks: BTreeMap<Hash, Block>,
    maximal_payload: Option<(SharedPayload, Hash)>,
    /// A collector is `None` once it has yielded its certificate.
    collectors: BTreeMap<(VoteKind, VoteTarget), Option<SignatureCollector>>,
}

impl Branches {
    pub fn store_block(&mut self, block: Block) {
        self.blocks.insert(block.header.compute_hash(), block);
    }

    fn observe_proposal(&mut self, proposal: &Proposal) {
        self.observed = Some(proposal.clone());
        self.observed_header = Some(proposal.header.clone());
        self.previous_tip = None;
    }
}

/// Returns how many blocks like `block` fit in one message.
fn compute_batch_length(block: &Block) -> usize {
    (MAX_PAYLOAD_BYTES / get_encoded_size(block)).clamp(1, MAX_BATCH_LENGTH)
}

fn create_maximal_payload(simulation: &mut Simulation) -> Payload {
    let [short, long] =
        ["", "x"].map(|reference| simulation.sign_transfer(reference).into_transaction());
    let free_bytes = MAX_PAYLOAD_BYTES - get_encoded_size(&Payload::default());
    let transfer_bytes = get_encoded_size(&short);
    let mut transactions = vec![short; free_bytes / transfer_bytes];
    transactions[..free_bytes % transfer_bytes].fill(long);
    Payload { transactions, ..Payload::default() }
}

impl Generator {
    /// Returns whether `content` is a proposal of the engine that generated branches replace.
    pub(super) fn intercept_proposal(
        &mut self,
        simulation: &Simulation,
        content: &Content,
    ) -> bool {
        let Content::Consensus(Message::Proposal { proposal, .. }) = content else { return false };
        let Header { epoch, round, proposer, .. } = proposal.header;
        let own_index = self.find_membership(simulation, epoch).map(|member| member.index);
        let is_replaced = own_index == Some(proposer)
            && self.strategy.branch.is_some_and(|rule| round.get_index() >= rule.first_index);
        if !is_replaced {
            self.branches.observe_proposal(proposal);
        } else if round.get_index() == 0 {
            self.branches.observe_proposal(proposal);
            let parent = simulation.checker.blocks.get(&proposal.header.get_parent_hash());
            self.branches.observed_header = parent.map(|block| block.header.clone());
        }
        is_replaced
    }

    pub(super) fn handle_block_message(
        &mut self,
        simulation: &mut Simulation,
        sender: NodeIndex,
        message: &Message,
    ) {
        match message {
            Message::Proposal { proposal, .. }
                if !self.branches.blocks.contains_key(&proposal.header.compute_hash()) =>
            {
                self.branches.observe_proposal(proposal);
            }
            Message::FetchBlocks { hash, .. } => {
                let blocks = &self.branches.blocks;
                let Some(block) = blocks.get(hash) else { return };
                let find_parent = |block: &&Block| blocks.get(&block.header.get_parent_hash());
                let branch = std::iter::successors(Some(block), find_parent);
                let response =
                    Message::Blocks(branch.take(compute_batch_length(block)).cloned().collect());
                self.send_bytes(
                    simulation,
                    &[sender],
                    Channel::Consensus,
                    &encode(&response).into(),
                );
            }
            Message::Consensus(ConsensusMessage::Vote(vote)) => {
                if let Some(certificate) = self.collect_vote(simulation, sender, vote) {
                    simulation.count_event("generative: certificates of generated blocks");
                    simulation.checker.record_certificate(&certificate);
                    let message = Message::Consensus(ConsensusMessage::Certificate(certificate));
                    self.broadcast_message(simulation, &message);
                }
            }
            _ => {}
        }
    }

    /// Returns the certificate of a generated block that `vote` and the adversary's own complete.
    fn collect_vote(
        &mut self,
        simulation: &Simulation,
        sender: NodeIndex,
        &Vote { kind, target, signature }: &Vote,
    ) -> Option<Certificate> {
        self.strategy.branch.is_none_or(|rule| rule.is_certifying).then_some(())?;
        self.branches.blocks.get(&target.block_hash)?;
        let crate::model::EpochRecord { validators, domains, .. } =
            simulation.get_model().find_epoch(target.epoch)?;
        let member = self.find_membership(simulation, target.epoch)?;
        let entry = self.branches.collectors.entry((kind, target)).or_insert_with(|| {
            let message = target.encode_message(kind, domains);
            let own_signature = member.keys.expose_consensus_key().sign(&message);
            let mut collector = SignatureCollector::new(validators.clone(), message);
            collector.add_signature(member.index, own_signature);
            Some(collector)
        });
        let collector = entry.as_mut()?;
        let voter = simulation.get_keyring(sender).find_membership(validators)?;
        collector.add_signature(voter.index, signature);
        let votes = collector.try_finish(Threshold::TwoThirds)?;
        *entry = None;
        Some(Certificate { kind, quorum: QuorumCertificate { target, votes } })
    }

    fn get_role(&self, simulation: &Simulation) -> Role {
        let is_standby = |Proposal { header, routing, .. }: &Proposal| {
            let member = self.find_membership(simulation, header.epoch);
            member.is_some_and(|member| routing.standbys.contains(&member.index))
        };
        if simulation.is_followed(self.node) {
            Role::Leader
        } else if self.branches.observed.as_ref().is_some_and(is_standby) {
            Role::Standby
        } else {
            Role::Voter
        }
    }

    pub(super) fn send_branch(&mut self, simulation: &mut Simulation) -> Option<()> {
        let rule = self.strategy.branch.filter(|_| self.link_idle_at <= simulation.now)?;
        (self.get_role(simulation) >= rule.min_role).then_some(())?;
        let (mut ancestors, tip) = self.generate_branch(simulation, &rule)?;
        simulation.count_event("generative: branches");
        self.branches.previous_tip = Some(tip.header.clone());
        if rule.is_newest_first {
            ancestors.reverse();
        }
        let mut parts = [(ancestors, rule.ancestors), (vec![tip], rule.tip)];
        parts.rotate_left(usize::from(rule.is_newest_first));
        for (blocks, block_rule) in parts {
            for batch in blocks.chunks(blocks.first().map_or(1, compute_batch_length)) {
                self.send_blocks(simulation, batch, &block_rule)?;
            }
        }
        Some(())
    }

    fn sample_stored_block<'a>(&mut self, simulation: &'a Simulation) -> Option<&'a Block> {
        let blocks = &simulation.checker.blocks;
        let mut later_blocks = blocks.range(Hash(self.randomness.sample_bytes())..);
        later_blocks.next().or(blocks.first_key_value()).map(|(_, block)| block)
    }

    /// Returns the ancestors, oldest first, and the tip.
    fn generate_branch(
        &mut self,
        simulation: &mut Simulation,
        rule: &BranchRule,
    ) -> Option<(Vec<Block>, Block)> {
        let observed = self.branches.observed_header.clone()?;
        let previous_tip = self.branches.previous_tip.clone().unwrap_or(observed.clone());
        let checker = &simulation.checker;
        let mut parent = match rule.base {
            Base::Observed => observed,
            Base::PreviousTip => previous_tip.clone(),
            Base::Certified => {
                let hash = checker.newest_certificate.as_ref()?.get_target().block_hash;
                checker.blocks.get(&hash)?.header.clone()
            }
            Base::Stored => self.sample_stored_block(simulation)?.header.clone(),
        };
        // No node accepts a round of a term that has ended.
        let min_reference = Round(checker.get_current_term(parent.epoch).get_first_round().0 - 1);
        let mut ancestors = Vec::new();
        let payload = self.generate_payload(simulation, rule.ancestors.payload)?;
        for _ in 0..rule.ancestor_count {
            let position = (&parent, parent.round.max(min_reference));
            let block = self.generate_block(simulation, &rule.ancestors, position, &payload)?;
            parent = block.header.clone();
            ancestors.push(block);
        }
        let reference = if rule.follows_previous_tip { previous_tip.round } else { parent.round };
        let payload = self.generate_payload(simulation, rule.tip.payload)?;
        let position = (&parent, reference.max(min_reference));
        Some((ancestors, self.generate_block(simulation, &rule.tip, position, &payload)?))
    }

    fn generate_block(
        &mut self,
        simulation: &Simulation,
        rule: &BlockRule,
        (parent, reference_round): (&Header, Round),
        (payload, payload_hash): &(SharedPayload, Hash),
    ) -> Option<Block> {
        let (epoch, round) = (parent.epoch, rule.round.compute_round(reference_round));
        let is_repaired = rule.is_link_repaired && !is_regular_link(parent.round, round);
        let parent_round =
            if is_repaired { Round(round.0.saturating_sub(1)) } else { parent.round };
        let member_count = simulation.get_model().find_epoch(epoch)?.validators.get_members().len();
        let proposer = self.find_membership(simulation, epoch)?.index;
        let mut randomness = self.strategy.derive_randomness(1, &mut self.randomness);
        let other_leader = randomness.sample_index(member_count) as ValidatorIndex;
        let mut header = Header {
            round,
            height: Height(parent.height.0.saturating_add(rule.height_increment)),
            timestamp_ms: GENESIS_TIME_MS + simulation.now.as_millis() as u64,
            proposer,
            next_leader: if rule.names_other_leader { other_leader } else { proposer },
            parent: QuorumCertificate::from_block(epoch, parent_round, parent.compute_hash()),
            payload_hash: *payload_hash,
            ..parent.clone()
        };
        if rule.is_header_mutated {
            header = self.pool.mutate_value(&header, &mut randomness)?;
        }
        let block = Block { header, payload: payload.clone() };
        if rule.carrier != Carrier::Withheld {
            self.branches.store_block(block.clone());
        }
        Some(block)
    }

    fn generate_payload(
        &mut self,
        simulation: &mut Simulation,
        rule: PayloadRule,
    ) -> Option<(SharedPayload, Hash)> {
        let add_hash = |payload: Payload| {
            let hash = payload.compute_hash();
            (SharedPayload::from(payload), hash)
        };
        let payload = match rule {
            PayloadRule::Empty => Payload::default(),
            PayloadRule::Pending => Payload {
                transactions: simulation.list_pending_transactions(),
                ..Payload::default()
            },
            PayloadRule::Replayed | PayloadRule::Mutated => {
                let payload = &*self.sample_stored_block(simulation)?.payload;
                let mut payload =
                    (get_encoded_size(payload) <= MAX_OBSERVED_BYTES).then(|| payload.clone())?;
                if matches!(rule, PayloadRule::Mutated) {
                    payload.transactions.push(simulation.sign_valid_transfer().into_transaction());
                    payload = self.pool.mutate_value(&payload, &mut self.randomness)?;
                }
                payload
            }
            PayloadRule::Maximal => {
                let create_payload = || add_hash(create_maximal_payload(simulation));
                return Some(
                    self.branches.maximal_payload.get_or_insert_with(create_payload).clone(),
                );
            }
        };
        Some(add_hash(payload))
    }

    /// Only a relayed proposal keeps the observed aggregators. The votes for any other come to the
    /// adversary, which may certify them.
    fn create_proposal(&mut self, header: &Header, rule: &BlockRule) -> Option<Box<Proposal>> {
        let mut proposal = self.branches.observed.clone()?;
        if proposal.header.round != header.round {
            proposal.justification = None;
        }
        if rule.carrier != Carrier::RelayedProposal {
            proposal.routing.groups.clear();
        }
        if rule.is_proposal_mutated {
            let mut randomness = self.strategy.derive_randomness(2, &mut self.randomness);
            // A mutated certificate is merely invalid, and certificates have most of the fields.
            proposal.certificates.clear();
            proposal = self.pool.mutate_value(&proposal, &mut randomness)?;
        }
        Some(Box::new(Proposal { header: header.clone(), ..proposal }))
    }

    /// Sends one message if `carrier` holds several blocks, and otherwise one for each block.
    fn send_blocks(
        &mut self,
        simulation: &mut Simulation,
        blocks: &[Block],
        rule: &BlockRule,
    ) -> Option<()> {
        (self.remaining_bytes > 0).then_some(())?;
        let message = match rule.carrier {
            Carrier::Response | Carrier::Withheld => return Some(()),
            Carrier::Proposal | Carrier::RelayedProposal | Carrier::Shards => {
                return blocks
                    .iter()
                    .try_for_each(|block| self.propose_block(simulation, block, rule));
            }
            Carrier::Blocks => Message::Blocks(blocks.to_vec()),
            Carrier::CommittedPage => {
                let certificate = simulation.checker.newest_certificate.clone()?.quorum;
                let proof = CommitProof { descendants: Vec::new(), certificate };
                Message::Committed(Box::new(CommittedBlocks { blocks: blocks.to_vec(), proof }))
            }
        };
        self.broadcast_message(simulation, &message);
        Some(())
    }

    fn propose_block(
        &mut self,
        simulation: &mut Simulation,
        block: &Block,
        rule: &BlockRule,
    ) -> Option<()> {
        let proposal = self.create_proposal(&block.header, rule)?;
        let (payload, shards) = match rule.carrier {
            Carrier::Shards => create_shards(block.header.compute_hash(), &block.payload),
            _ => (Delivery::Inline(block.payload.clone()), Vec::new()),
        };
        if rule.carrier == Carrier::RelayedProposal {
            let mut message =
                Message::SignedProposal { proposal, payload, signature: Default::default() };
            self.repair_message(simulation, &mut message)?;
            self.broadcast_message(simulation, &message);
        } else {
            self.broadcast_message(simulation, &Message::Proposal { proposal, payload });
        }
        shards.iter().for_each(|shard| self.broadcast_message(simulation, shard));
        Some(())
    }

    fn broadcast_message(&mut self, simulation: &mut Simulation, message: &Message) {
        self.broadcast_bytes(simulation, Channel::Consensus, &encode(message).into());
    }
}
