//! Validators whose consensus key is in a remote signer.

use std::sync::Arc;

use handoff_crypto::{ConsensusSignature, CryptoError, Transcript, VerifiedTranscript};
use handoff_signer::{
    ConsensusKeyHolder, IdentityKey, Keyring, NotSigned, PendingVote, RemoteVoter, ShareSigner,
    Signer, VoteOutcome, VoteRequest,
};
use handoff_types::{
    KeySession, ProtocolVersion, ValidatorIndex, ValidatorKeys, VoteDomains,
    encode_complaint_message, encode_timeout_message,
};

use crate::leaders::start_quorum_with_slow_disk;
use crate::*;

/// A remote signer for epoch 0 that signs each request without delay.
struct ImmediateSigner {
    keys: Arc<dyn Signer>,
    domains: VoteDomains,
}

impl RemoteVoter for ImmediateSigner {
    fn request_vote(&self, epoch: Epoch, request: VoteRequest) -> PendingVote {
        assert_eq!(epoch, Epoch(0), "the signer has only the vote domains of epoch 0");
        let domains = &self.domains;
        let message = match request {
            VoteRequest::Prepare(request) => {
                let target = request.path.last().unwrap().compute_vote_target();
                target.encode_message(VoteKind::Prepare, domains)
            }
            VoteRequest::Commit(certificate) => {
                certificate.get_target().encode_message(VoteKind::Commit, domains)
            }
            VoteRequest::Timeout { term, highest, .. } => {
                encode_timeout_message(domains, term, highest.get_target().round)
            }
            VoteRequest::Complaint { term } => encode_complaint_message(domains, term),
        };
        Arc::new(VoteOutcome::Signed(self.keys.expose_consensus_key().sign(&message)).into())
    }
}

impl Signer for ImmediateSigner {
    fn get_public_keys(&self) -> &ValidatorKeys {
        self.keys.get_public_keys()
    }

    fn get_identity_key(&self) -> &IdentityKey {
        self.keys.get_identity_key()
    }

    fn get_consensus_key(&self) -> ConsensusKeyHolder<'_> {
        ConsensusKeyHolder::Remote(self)
    }

    fn load_shares(
        &self,
        session: &KeySession,
        transcript: &VerifiedTranscript,
        recipient: ValidatorIndex,
    ) -> Result<Box<dyn ShareSigner>, CryptoError> {
        self.keys.load_shares(session, transcript, recipient)
    }

    fn sign_attestation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        self.keys.sign_attestation(session, transcript)
    }

    fn sign_ready(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        self.keys.sign_ready(session, transcript)
    }

    fn sign_confirmation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
        version: ProtocolVersion,
    ) -> Result<ConsensusSignature, NotSigned> {
        self.keys.sign_confirmation(session, transcript, version)
    }
}

fn attach_remote_signer(simulation: &mut Simulation, node: NodeIndex) {
    let keys = simulation.get_keyring(node).0[0].clone();
    let domains = simulation.get_model().get_current().domains.clone();
    simulation.reload_keyring(node, Keyring(vec![Arc::new(ImmediateSigner { keys, domains })]));
}

/// `reads_complete_if_the_quorum_needs_a_validator_with_a_slow_disk` differs only in its local key.
#[test]
#[should_panic(expected = "reads exceed the API's barrier timeout")]
fn reads_complete_if_the_quorum_needs_a_slow_validator_with_a_remote_signer() {
    let mut simulation = start_quorum_with_slow_disk(1).unwrap();
    attach_remote_signer(&mut simulation, 1);
    simulation.run_for(30 * SECOND).unwrap();
    let summary = simulation.check_latency(&[0, 2], 30 * SECOND, 60 * SECOND).unwrap();
    assert!(
        summary.reads.max <= 3 * SECOND,
        "reads exceed the API's barrier timeout of 3 s: {summary}"
    );
}
