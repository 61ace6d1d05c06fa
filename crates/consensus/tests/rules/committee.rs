//! Six equal validators whose keys the test holds, and one of them under test.

use std::sync::Arc;
use std::time::Duration;

use handoff_consensus::{
    Acceptance, Certificates, Complaint, ComplaintCertificate, Consensus, ConsensusError,
    ConsensusMessage, Effect, EpochConfig, Justification, Proposal, Recipients, Routing, Schedule,
    TuningProfile,
};
use handoff_crypto::aggregate_signatures;
use handoff_signer::{Keyring, SafetyRules};
use handoff_types::{
    Block, Certificate, ChainHead, ChainId, Epoch, Hash, Header, Height, Lineage, MultiSignature,
    Parameters, Payload, ProtocolVersion, PublicKey, QuorumCertificate, Round, SafetyRecord,
    SharedPayload, Stake, Term, Time, TimeoutCertificate, Validator, ValidatorIndex, ValidatorSet,
    VoteDomains, VoteKind, encode_complaint_message, encode_timeout_message,
};

pub const EPOCH: Epoch = Epoch(1);
pub const OWN_INDEX: ValidatorIndex = 5;
pub const QUORUM: &[ValidatorIndex] = &[0, 1, 2, 3, 4];
pub const TWO_THIRDS: &[ValidatorIndex] = &[0, 1, 2, 3];

pub fn build_round(term: u64, index: u64) -> Round {
    Round(term << 32 | index)
}

pub fn get_round_trip(_: ValidatorIndex) -> Option<Duration> {
    Some(Duration::ZERO)
}

pub const STATEMENT_HASH: Hash = Hash([1; 32]);

pub fn build_domains() -> VoteDomains {
    let (chain_id, version) = (ChainId::from_name("test"), ProtocolVersion::default());
    VoteDomains::new(chain_id, EPOCH, STATEMENT_HASH, version, &Lineage::default())
}

/// Returns a schedule in which `preferred_leaders` rotate, and the keys of its validators.
pub fn build_schedule(
    stakes: &[u64],
    seed: u8,
    preferred_leaders: &[ValidatorIndex],
) -> (Schedule, Keyring) {
    let build_bytes = |index: u16| std::array::from_fn(|offset| index.to_be_bytes()[offset % 2]);
    let seeds: Vec<_> = (0..stakes.len() as u16).map(build_bytes).collect();
    let keyring = Keyring::from_seeds(&seeds);
    let members = keyring.0.iter().zip(stakes).zip(0..).map(|((keys, stake), index)| Validator {
        account: PublicKey(build_bytes(index)),
        stake: Stake(*stake),
        keys: keys.get_public_keys().clone(),
        address: "localhost:1".into(),
    });
    let validators = Arc::new(ValidatorSet::new(members.collect()).expect("the set is valid"));
    (Schedule::new(validators, Hash([seed; 32]), preferred_leaders), keyring)
}

/// Returns an empty block of validator 0 on `parent`, or on the epoch's start.
pub fn build_block(parent: Option<&Block>, round: Round) -> Block {
    let (parent_round, parent_hash, parent_height) = parent
        .map_or_else(Default::default, |block| {
            (block.header.round, block.header.compute_hash(), block.header.height)
        });
    let header = Header {
        epoch: EPOCH,
        round,
        height: Height::next(parent_height),
        parent: QuorumCertificate::from_block(EPOCH, parent_round, parent_hash),
        payload_hash: Payload::default().compute_hash(),
        ..Header::default()
    };
    Block { header, payload: SharedPayload::default() }
}

pub struct Committee {
    keyring: Keyring,
    pub node: Consensus,
    pub safety: SafetyRules,
    pub now: Time,
    /// The routing of the blocks that the test delivers.
    pub routing: Routing,
}

impl Committee {
    /// The node has recovered in an earlier epoch, so it may vote from the first round.
    pub fn new() -> Self {
        let mut committee = Self::start_with_record(SafetyRecord::default(), 0);
        committee.safety.recover_with_nonce(Epoch(0), false);
        committee
    }

    /// Validator 0 leads the first term, and `preferred_leader` the later ones.
    pub fn start_with_record(record: SafetyRecord, preferred_leader: ValidatorIndex) -> Self {
        Self::start_with_stakes(&[1; 6], record, preferred_leader)
    }

    pub fn start_with_stakes(
        stakes: &[u64],
        record: SafetyRecord,
        preferred_leader: ValidatorIndex,
    ) -> Self {
        let tuning = TuningProfile::new(&Parameters::default(), stakes.len(), false);
        Self::start_with_tuning(stakes, record, preferred_leader, tuning)
    }

    pub fn start_with_tuning(
        stakes: &[u64],
        record: SafetyRecord,
        preferred_leader: ValidatorIndex,
        tuning: TuningProfile,
    ) -> Self {
        let (schedule, keyring) = build_schedule(stakes, 0, &[preferred_leader]);
        let own_keyring = Keyring(vec![keyring.0[usize::from(OWN_INDEX)].clone()]);
        let safety = SafetyRules::new(record, &own_keyring.iter_identities().collect::<Vec<_>>());
        let config = EpochConfig {
            domains: build_domains(),
            epoch: EPOCH,
            protocol_version: ProtocolVersion::default(),
            membership: own_keyring.find_membership(schedule.get_validators()),
            schedule,
            tuning,
            start_block_hash: Hash::default(),
            first_leader: 0,
            head: ChainHead::default(),
            boundary: None,
        };
        let node = Consensus::new(config, &safety, None, Duration::ZERO);
        Self {
            keyring,
            node,
            safety,
            routing: Routing::default(),
            now: Time { monotonic: Duration::ZERO, wall_ms: 1000 },
        }
    }

    pub fn sign_message(&self, message: &[u8], signers: &[ValidatorIndex]) -> MultiSignature {
        let keys = signers.iter().map(|index| &self.keyring.0[usize::from(*index)]);
        let signatures: Vec<_> =
            keys.map(|keys| keys.expose_consensus_key().sign(message)).collect();
        let signature = aggregate_signatures(&signatures).expect("the signatures are valid");
        MultiSignature { signers: signers.iter().copied().collect(), signature }
    }

    pub fn sign_presence(
        &self,
        signer: ValidatorIndex,
        block_hash: &Hash,
    ) -> handoff_crypto::Signature {
        self.keyring.0[usize::from(signer)].sign_presence(&build_domains(), block_hash)
    }

    pub fn certify_block(
        &self,
        kind: VoteKind,
        block: &Block,
        signers: &[ValidatorIndex],
    ) -> Certificate {
        let target = block.header.compute_vote_target();
        let votes = self.sign_message(&target.encode_message(kind, &build_domains()), signers);
        Certificate { kind, quorum: QuorumCertificate { target, votes } }
    }

    /// Returns a timeout certificate of `term`, all of whose signers report `parent`.
    pub fn build_justification(&self, term: u64, parent: Option<&Block>) -> Justification {
        let parent = parent.map_or(Certificate::for_epoch_start(EPOCH, Hash::default()), |block| {
            self.certify_block(VoteKind::Prepare, block, QUORUM)
        });
        let (term, round) = (Term(term), parent.get_round());
        let message = encode_timeout_message(&build_domains(), term, round);
        let MultiSignature { signers, signature } = self.sign_message(&message, QUORUM);
        let timeout = TimeoutCertificate { term, groups: vec![(round, signers)], signature };
        Justification { timeout, parent }
    }

    pub fn deliver_message(
        &mut self,
        sender: ValidatorIndex,
        message: ConsensusMessage,
    ) -> Result<(), ConsensusError> {
        self.node.handle_message(Some(sender), message, &self.safety, self.now.monotonic)
    }

    pub fn sign_complaints(&self, term: Term, signers: &[ValidatorIndex]) -> ComplaintCertificate {
        let message = encode_complaint_message(&build_domains(), term);
        ComplaintCertificate { term, complaints: self.sign_message(&message, signers) }
    }

    pub fn deliver_complaint(&mut self, sender: ValidatorIndex, term: Term) {
        let signature = self.sign_complaints(term, &[sender]).complaints.signature;
        let certificates = self.node.get_core().get_certificates().clone();
        let message =
            ConsensusMessage::Complaint(Box::new(Complaint { term, certificates, signature }));
        self.deliver_message(sender, message).expect("the complaint is valid");
    }

    pub fn deliver_certificate(&mut self, kind: VoteKind, block: &Block) {
        let message = ConsensusMessage::Certificate(self.certify_block(kind, block, QUORUM));
        self.deliver_message(0, message).expect("the certificate is valid");
    }

    pub fn deliver_timeout_certificate(&mut self, term: u64, highest: Option<&Block>) {
        let Justification { timeout, parent } = self.build_justification(term, highest);
        let certificates = Certificates { highest: parent, commit: None, timeout: Some(timeout) };
        let result = self.node.handle_certificates(&certificates, self.now.monotonic);
        result.expect("the certificates are valid");
    }

    pub fn deliver_block(
        &mut self,
        block: &Block,
        justification: Option<Justification>,
    ) -> Result<(), ConsensusError> {
        let proposal = Proposal {
            header: block.header.clone(),
            justification: justification.map(Box::new),
            certificates: Vec::new(),
            routing: self.routing.clone(),
            max_gap_ms: 100,
            delay_ms: 0,
        };
        let acceptance = self.node.handle_proposal(&proposal, self.now.monotonic);
        if let Acceptance::Accepted(hash) = acceptance? {
            self.node.add_payload(&hash, &block.payload)?;
        }
        Ok(())
    }

    /// Returns the node's effects, except for its pings, which get a response at once.
    pub fn poll_node(&mut self) -> Vec<Effect> {
        self.node.poll(&mut self.safety, &get_round_trip, self.now);
        let mut effects = Vec::new();
        while let Some(effect) = self.node.pop_effect() {
            let Effect::Send(Recipients::Validators(peers), ConsensusMessage::Ping { epoch, id }) =
                effect
            else {
                effects.push(effect);
                continue;
            };
            for peer in peers {
                let pong = ConsensusMessage::Pong {
                    epoch,
                    id,
                    sync_delay_ms: 0,
                    delay_ms: 0,
                    available_ms: None,
                    can_sign: false,
                    clock: Default::default(),
                };
                self.deliver_message(peer, pong).expect("the pong is valid");
            }
        }
        effects
    }

    pub fn complete_sync(&mut self) {
        if let Some((_, sync_id)) = self.safety.take_sync_request() {
            self.safety.complete_sync(sync_id);
        }
    }

    /// Polls the node, approves every payload and completes every sync. Returns what it sends.
    pub fn run_node(&mut self) -> Vec<ConsensusMessage> {
        let mut messages = Vec::new();
        for _ in 0..4 {
            for effect in self.poll_node() {
                match effect {
                    Effect::VerifyPayload(block) => {
                        self.node.approve_payload(&block.header.compute_hash())
                    }
                    Effect::Send(_, message) => messages.push(message),
                    _ => {}
                }
            }
            self.complete_sync();
        }
        messages
    }

    /// Runs the node in each millisecond of `duration`, as a node that is not stalled would.
    pub fn run_for(&mut self, duration: Duration) -> Vec<ConsensusMessage> {
        let run_step = |_| {
            self.now.monotonic += Duration::from_millis(1);
            self.run_node()
        };
        (0..duration.as_millis()).flat_map(run_step).collect()
    }

    /// Returns whether the node casts a prepare vote for the proposal.
    pub fn request_vote(&mut self, block: &Block, justification: Option<Justification>) -> bool {
        self.deliver_block(block, justification).expect("the proposal is well-formed");
        let target = block.header.compute_vote_target();
        self.run_node().iter().any(|message| {
            matches!(message, ConsensusMessage::Vote(vote) if (vote.kind, vote.target) == (VoteKind::Prepare, target))
        })
    }
}
