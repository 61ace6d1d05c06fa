//! A chain of four validators whose keys the test holds, and the signer of validator 0.

use std::path::PathBuf;
use std::sync::Arc;

use handoff_crypto::{Aggregator, ThresholdSignature, VerifiedTranscript};
use handoff_remote_signer::protocol::{
    ConsensusRequest, DkgRequest, EpochStart, Response, TranscriptId,
};
use handoff_remote_signer::{RecordFile, SigningService, encode_first_record};
use handoff_signer::{OnlineKeys, PrepareRequest, Seed, Signer, VoteRequest};
use handoff_types::{
    Certificate, ChainId, Epoch, GENESIS_FORMAT_VERSION, Genesis, GenesisSpec, HandoffStatement,
    Hash, Header, KeySession, Lineage, MultiSignature, Parameters, PublicKey, QuorumCertificate,
    Randomness, Registration, Round, SignedHandoff, Stake, Term, TimeoutCertificate, ValidatorSet,
    VoteDomains, VoteKind, encode_timeout_message, hash_balances,
};

pub const QUORUM: &[u16] = &[1, 2, 3];
pub const MINORITY: &[u16] = &[1, 2];

/// A transcript with its session.
pub struct Key {
    pub session: KeySession,
    pub verified: VerifiedTranscript,
}

impl Key {
    pub fn get_id(&self) -> TranscriptId {
        TranscriptId::new(&self.session, self.verified.get_transcript())
    }

    pub fn build_load_request(&self) -> DkgRequest {
        let transcript = self.verified.get_transcript().clone();
        DkgRequest::LoadTranscript { session: self.session.clone(), transcript }
    }
}

pub struct Fixture {
    pub keys: Vec<OnlineKeys>,
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub validators: Arc<ValidatorSet>,
    pub genesis_key: Key,
    directory: tempfile::TempDir,
}

pub fn build_round(term: u64, index: u64) -> Round {
    Round(term << 32 | index)
}

#[track_caller]
pub fn assert_refused(response: Response, expected: &str) {
    let Response::Refused(cause) = response else { panic!("expected a refusal") };
    assert!(cause.contains(expected), "expected {expected:?} in {cause:?}");
}

pub fn send_request(service: &SigningService, request: ConsensusRequest) -> Response {
    service.handle_consensus_requests(vec![request]).unwrap().remove(0)
}

/// Builds the request of a node in generation 0.
pub fn build_follow(handoffs: Vec<SignedHandoff>, epochs: Vec<EpochStart>) -> ConsensusRequest {
    ConsensusRequest::Follow { lineage: Lineage::default(), recovery_proof: None, handoffs, epochs }
}

pub fn request_vote(service: &SigningService, request: VoteRequest) -> Response {
    send_request(service, ConsensusRequest::Vote { epoch: Epoch(0), request: request.into() })
}

impl Fixture {
    pub fn new() -> Self {
        let (chain_id, randomness) = (ChainId::from_name("test"), &mut Randomness::from_seed(0));
        let keys: Vec<_> = (0..4).map(|index| OnlineKeys::from_seed(&[index; 32])).collect();
        let registrations = keys.iter().zip(0..).map(|(keys, index)| {
            let account = PublicKey([index; 32]);
            let keys = keys.prove_keys(&chain_id, &account, randomness);
            Registration { account, stake: Stake(10), keys, address: "validator.test:1".into() }
        });
        let spec = GenesisSpec {
            format_version: GENESIS_FORMAT_VERSION,
            protocol_version: None,
            chain_name: "test".into(),
            created_at_ms: 0,
            application: None,
            parameters: Parameters::default(),
            validators: registrations.collect(),
            balances_hash: hash_balances(&[]),
        };
        let genesis = handoff_dkg::ceremony::run_local(&spec, &keys, randomness).unwrap();
        let session = spec.build_session().unwrap();
        let verified =
            session.build_dkg_session().verify_transcript(&genesis.transcript, randomness);
        let fixture = Self {
            keys,
            chain_id,
            validators: session.recipients.clone(),
            genesis_key: Key { session, verified: verified.unwrap() },
            genesis,
            directory: tempfile::tempdir().unwrap(),
        };
        let record = encode_first_record(&fixture.genesis).unwrap();
        std::fs::write(fixture.get_record_path(), record).unwrap();
        fixture
    }

    pub fn get_record_path(&self) -> PathBuf {
        self.directory.path().join("signer.record")
    }

    pub fn open_record(&self) -> std::io::Result<RecordFile> {
        RecordFile::open(&self.get_record_path(), self.genesis.compute_hash())
    }

    /// Starts the signer on its record, and describes epoch 0 to it.
    pub fn start_service(&self) -> SigningService {
        let seeds = [Seed::from_bytes([0; 32])];
        let service = SigningService::new(&self.genesis.spec, self.open_record().unwrap(), &seeds);
        let epochs = vec![self.build_start(0, self.genesis.compute_hash())];
        send_request(&service, build_follow(Vec::new(), epochs));
        service
    }

    pub fn build_start(&self, epoch: u64, start_block_hash: Hash) -> EpochStart {
        EpochStart {
            epoch: Epoch(epoch),
            validators: self.validators.clone(),
            start_block_hash,
            protocol_version: Default::default(),
        }
    }

    pub fn build_domains(
        &self,
        epoch: u64,
        statement_hash: Hash,
        lineage: &Lineage,
    ) -> VoteDomains {
        VoteDomains::new(self.chain_id, Epoch(epoch), statement_hash, Default::default(), lineage)
    }

    pub fn build_genesis_domains(&self) -> VoteDomains {
        self.build_domains(0, self.genesis.compute_hash(), &Lineage::default())
    }

    /// Returns a block of epoch 0 on `parent`, or on genesis. Blocks differ by `timestamp_ms`.
    pub fn build_header(&self, parent: Option<&Header>, round: Round, timestamp_ms: u64) -> Header {
        let root = (Round(0), self.genesis.compute_hash());
        let (parent_round, parent_hash) =
            parent.map_or(root, |header| (header.round, header.compute_hash()));
        let parent = QuorumCertificate::from_block(Epoch(0), parent_round, parent_hash);
        Header { round, timestamp_ms, parent, ..Header::default() }
    }

    pub fn get_root_certificate(&self) -> Certificate {
        Certificate::for_epoch_start(Epoch(0), self.genesis.compute_hash())
    }

    /// Without `highest`, the request has the root's certificate.
    pub fn build_prepare(&self, path: &[&Header], highest: Option<Certificate>) -> VoteRequest {
        VoteRequest::Prepare(Box::new(PrepareRequest {
            path: path.iter().copied().cloned().collect(),
            highest: highest.unwrap_or(self.get_root_certificate()),
            justification: None,
        }))
    }

    pub fn sign_together(&self, message: &[u8], signers: &[u16]) -> MultiSignature {
        let sign =
            |index: &u16| self.keys[usize::from(*index)].expose_consensus_key().sign(message);
        let signatures: Vec<_> = signers.iter().map(sign).collect();
        let signature = handoff_crypto::aggregate_signatures(&signatures).unwrap();
        MultiSignature { signers: signers.iter().copied().collect(), signature }
    }

    pub fn certify_block(&self, header: &Header, signers: &[u16]) -> Certificate {
        let (kind, target) = (VoteKind::Prepare, header.compute_vote_target());
        let votes = self
            .sign_together(&target.encode_message(kind, &self.build_genesis_domains()), signers);
        Certificate { kind, quorum: QuorumCertificate { target, votes } }
    }

    pub fn certify_timeout(&self, term: Term, lock: Round, signers: &[u16]) -> TimeoutCertificate {
        let message = encode_timeout_message(&self.build_genesis_domains(), term, lock);
        let MultiSignature { signers, signature } = self.sign_together(&message, signers);
        TimeoutCertificate { term, groups: vec![(lock, signers)], signature }
    }

    /// Runs a DKG for `epoch` in which the whole set receives. Each `seed` gives another key.
    pub fn create_key(&self, epoch: u64, dealers: Arc<ValidatorSet>, seed: u64) -> Key {
        let (randomness, recipients) = (&mut Randomness::from_seed(seed), self.validators.clone());
        let session =
            KeySession::new(self.chain_id, Epoch(epoch), Hash([9; 32]), dealers, recipients);
        let dkg_session = session.build_dkg_session();
        let mut aggregator = Aggregator::new(&dkg_session);
        for (keys, index) in self.keys.iter().zip(0..session.dealers.get_members().len() as u16) {
            aggregator.add(&keys.create_dealing(&dkg_session, index, randomness)).unwrap();
        }
        Key { session, verified: aggregator.finish(randomness).unwrap() }
    }

    pub fn build_statement(&self, next_key: &Key, previous_hash: Hash) -> HandoffStatement {
        HandoffStatement {
            chain_id: self.chain_id,
            epoch: next_key.session.epoch,
            validator_set_hash: self.validators.get_hash(),
            group_key: next_key.verified.get_group_key(),
            transcript_hash: next_key.verified.get_transcript().get_hash(),
            log_size: 0,
            log_root: Hash::default(),
            timestamp_ms: 0,
            previous_hash,
        }
    }

    /// Signs with the shares of the other three validators.
    pub fn sign_with_group(&self, key: &Key, message: &[u8]) -> ThresholdSignature {
        let partials = [1, 2, 3].map(|index| {
            let shares =
                key.verified.decrypt_shares(index, self.keys[index].expose_decryption_key());
            (index, shares.unwrap().sign(message, &mut Randomness::from_seed(index as u64)))
        });
        let partials: Vec<_> = partials.iter().map(|(index, partial)| (*index, partial)).collect();
        key.verified.combine(message, &partials).unwrap()
    }

    pub fn sign_handoff(&self, key: &Key, statement: HandoffStatement) -> SignedHandoff {
        SignedHandoff {
            signature: self.sign_with_group(key, &statement.encode_message()),
            statement,
        }
    }
}
