//! What the instance does while a remote signer is slow, fails or has a higher lock.

use std::sync::{Arc, Mutex};

use handoff_consensus::ConsensusMessage;
use handoff_crypto::{ConsensusSignature, CryptoError, Transcript, VerifiedTranscript};
use handoff_signer::{
    ConsensusKeyHolder, IdentityKey, Membership, NotSigned, PendingVote, RemoteVoter, ShareSigner,
    Signer, VoteOutcome, VoteRequest,
};
use handoff_types::{Epoch, KeySession, Term, ValidatorIndex, ValidatorKeys, VoteKind};

use crate::committee::{Committee, QUORUM, build_block, build_domains, build_round};

/// Queues the requests for votes, which the test handles.
struct ScriptedSigner {
    keys: Arc<dyn Signer>,
    requests: Mutex<Vec<(VoteRequest, PendingVote)>>,
}

impl ScriptedSigner {
    fn attach(committee: &mut Committee) -> Arc<Self> {
        let voter = committee.node.get_voter().expect("the node is a member");
        let Membership { index, keys } = voter.membership.clone();
        let signer = Arc::new(Self { keys, requests: Mutex::default() });
        committee.node.set_membership(Some(Membership { index, keys: signer.clone() }));
        signer
    }

    /// Handles the newest request, and returns it.
    fn respond_to_request(&self, outcome: VoteOutcome) -> VoteRequest {
        let request = self.requests.lock().expect("no test panics with the lock").pop();
        let (request, vote) = request.expect("the node has sent a request");
        vote.get_or_init(|| outcome);
        request
    }
}

impl RemoteVoter for ScriptedSigner {
    fn request_vote(&self, _: Epoch, request: VoteRequest) -> PendingVote {
        let vote = PendingVote::default();
        self.requests.lock().expect("no test panics with the lock").push((request, vote.clone()));
        vote
    }
}

impl Signer for ScriptedSigner {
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
        _: &KeySession,
        _: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        Err(NotSigned)
    }

    fn sign_confirmation(
        &self,
        _: &KeySession,
        _: &Transcript,
        _: handoff_types::ProtocolVersion,
    ) -> Result<ConsensusSignature, NotSigned> {
        Err(NotSigned)
    }

    fn sign_ready(&self, _: &KeySession, _: &Transcript) -> Result<ConsensusSignature, NotSigned> {
        Err(NotSigned)
    }
}

fn count_votes(messages: &[ConsensusMessage]) -> usize {
    messages.iter().filter(|message| matches!(message, ConsensusMessage::Vote(_))).count()
}

#[test]
fn a_vote_waits_for_the_signer_and_the_journal_and_covers_a_failed_one() {
    let (mut committee, first) = (Committee::new(), build_block(None, build_round(1, 0)));
    let (signer, second) =
        (ScriptedSigner::attach(&mut committee), build_block(Some(&first), build_round(1, 1)));
    assert!(!committee.request_vote(&first, None));
    signer.respond_to_request(VoteOutcome::NotSigned);
    assert_eq!(count_votes(&committee.run_node()), 0);

    committee.deliver_block(&second, None).unwrap();
    committee.poll_node();
    committee.node.approve_payload(&second.header.compute_hash());
    let message =
        second.header.compute_vote_target().encode_message(VoteKind::Prepare, &build_domains());
    let request = signer
        .respond_to_request(VoteOutcome::Signed(signer.keys.expose_consensus_key().sign(&message)));
    assert!(
        matches!(request, VoteRequest::Prepare(prepare) if prepare.path == [first.header, second.header])
    );
    assert!(committee.poll_node().is_empty());
    assert_eq!(count_votes(&committee.run_node()), 1);
}

#[test]
fn a_timeout_that_is_below_the_signers_lock_is_repeated_with_that_lock() {
    let (mut committee, block) = (Committee::new(), build_block(None, build_round(1, 0)));
    let signer = ScriptedSigner::attach(&mut committee);
    let lock = committee.certify_block(VoteKind::Prepare, &block, QUORUM);
    let contest_term = |committee: &mut Committee| {
        committee.run_for(4 * committee.node.get_base_timeout());
        for sender in [1, 2, 3] {
            committee.deliver_complaint(sender, Term(1));
        }
        committee.run_node();
    };
    contest_term(&mut committee);
    signer.respond_to_request(VoteOutcome::Locked(lock.clone().into()));
    committee.run_node();
    contest_term(&mut committee);
    let request = signer.respond_to_request(VoteOutcome::NotSigned);
    assert!(matches!(request, VoteRequest::Timeout { highest, .. } if highest == lock));
}
