//! A Byzantine leader that builds its own branch of valid blocks, and certifies it with the votes
//! that it receives. A rewritten engine cannot do that, since it knows only its original blocks.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;
use std::time::Duration;

use handoff_consensus::{ConsensusMessage, Vote};
use handoff_engine::Message;
use handoff_types::{
    Barrier, Certificate, Header, Payload, QuorumCertificate, Round, SharedPayload,
    SignatureCollector, Threshold, VoteKind, VoteTarget,
};

use crate::forgery::{set_parent, sign_in_epoch};
use crate::violation::describe;
use crate::{
    Content, GENESIS_TIME_MS, NodeIndex, Simulation, Verdict, Violation, create_proposal_message,
};

const PROPOSAL_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Default)]
struct Inbox {
    /// The leader, and the last proposal of its engine, whose later messages are dropped.
    last_proposal: Option<(NodeIndex, Header)>,
    votes: Vec<(NodeIndex, Vote)>,
    barriers: Vec<Barrier>,
}

pub(crate) struct ScriptedLeader {
    pub node: NodeIndex,
    /// The last proposed block.
    pub tip: Header,
    inbox: Rc<RefCell<Inbox>>,
    /// An entry is `None` once its certificate is complete.
    collectors: BTreeMap<(VoteKind, VoteTarget), Option<SignatureCollector>>,
}

impl ScriptedLeader {
    /// Replaces the engine of the next node that proposes. The network must have no proposal relays.
    pub fn replace_engine(simulation: &mut Simulation) -> Result<Self, Violation> {
        let inbox = Rc::<RefCell<Inbox>>::default();
        let shared_inbox = inbox.clone();
        simulation.set_filter(move |packet| {
            let Content::Consensus(message) = packet.content else { return Verdict::Deliver };
            let Inbox { last_proposal, votes, barriers } = &mut *shared_inbox.borrow_mut();
            if let Message::Proposal { proposal, .. } = message
                && let header = &proposal.header
                && header.round != header.round.get_term().get_last_round()
                && last_proposal.get_or_insert_with(|| (packet.sender, header.clone())).1 == *header
            {
                return Verdict::Deliver;
            }
            let leader = last_proposal.as_ref().map(|(node, _)| *node);
            match message {
                _ if leader == Some(packet.sender) => return Verdict::Drop,
                _ if leader != Some(packet.recipient) => {}
                Message::Consensus(ConsensusMessage::Vote(vote)) => {
                    votes.push((packet.sender, vote.clone()));
                }
                Message::Stream(segment) => barriers.extend(&segment.barriers),
                _ => {}
            }
            Verdict::Deliver
        });
        simulation.run_while(PROPOSAL_TIMEOUT, |_| inbox.borrow().last_proposal.is_none())?;
        let last_proposal = inbox.borrow().last_proposal.clone();
        let (node, tip) = last_proposal
            .ok_or_else(|| describe!(Liveness, "no proposal in {PROPOSAL_TIMEOUT:?}"))?;
        simulation.make_byzantine(node, &[], 0);
        Ok(Self { node, tip, inbox, collectors: BTreeMap::new() })
    }

    /// Returns the barriers that were forwarded to the leader since the last call.
    pub fn take_barriers(&mut self) -> Vec<Barrier> {
        std::mem::take(&mut self.inbox.borrow_mut().barriers)
    }

    /// Extends `tip` with a block that names this leader as `next_leader`.
    pub fn propose_block(&mut self, simulation: &mut Simulation, round: Round, payload: Payload) {
        let mut header = Header {
            round,
            timestamp_ms: GENESIS_TIME_MS + simulation.now.as_millis() as u64,
            next_leader: self.tip.proposer,
            payload_hash: payload.compute_hash(),
            ..self.tip.clone()
        };
        set_parent(&mut header, &self.tip);
        self.tip = header.clone();
        let message = create_proposal_message(header, SharedPayload::from(payload));
        simulation.broadcast_forgery(self.node, &message);
    }

    /// Broadcasts the certificates that the received votes complete. Returns whether the prepare
    /// certificate of `tip` is among them.
    pub fn certify_votes(&mut self, simulation: &mut Simulation) -> bool {
        let votes = std::mem::take(&mut self.inbox.borrow_mut().votes);
        let mut is_tip_prepared = false;
        for (voter, vote) in votes {
            let Some(certificate) = self.add_vote(simulation, voter, &vote) else { continue };
            is_tip_prepared |=
                (vote.kind, vote.target.round) == (VoteKind::Prepare, self.tip.round);
            simulation.checker.record_certificate(&certificate);
            let message = Message::Consensus(ConsensusMessage::Certificate(certificate));
            simulation.broadcast_forgery(self.node, &message);
        }
        is_tip_prepared
    }

    fn add_vote(
        &mut self,
        simulation: &Simulation,
        voter: NodeIndex,
        &Vote { kind, target, signature }: &Vote,
    ) -> Option<Certificate> {
        let model = simulation.get_model();
        let crate::model::EpochRecord { validators, domains, .. } =
            model.find_epoch(target.epoch)?;
        let find_index = |node| validators.find_identity(&simulation.get_identity(node));
        let entry = self.collectors.entry((kind, target)).or_insert_with(|| {
            let message = target.encode_message(kind, domains);
            let signer = (model, simulation.get_keyring(self.node));
            let own_signature = sign_in_epoch(signer, target.epoch, &message)?;
            let mut collector = SignatureCollector::new(validators.clone(), message);
            collector.add_signature(find_index(self.node)?, own_signature);
            Some(collector)
        });
        let collector = entry.as_mut()?;
        collector.add_signature(find_index(voter)?, signature);
        let votes = collector.try_finish(Threshold::TwoThirds)?;
        *entry = None;
        Some(Certificate { kind, quorum: QuorumCertificate { target, votes } })
    }
}
