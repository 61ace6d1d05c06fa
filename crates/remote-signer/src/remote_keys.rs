//! The [`Signer`] of a node whose consensus key and shares are in a remote signer.

use std::sync::Arc;
use std::sync::atomic::Ordering;

use handoff_crypto::{
    ConsensusSignature, CryptoError, PartialSignature, Transcript, VerifiedTranscript,
};
use handoff_signer::{
    ConsensusKeyHolder, EndorsementRequest, IdentityKey, NotSigned, PendingVote, RemoteVoter,
    ShareSigner, Signer, VoteRequest,
};
use handoff_types::{
    Checkpoint, Epoch, KeySession, ProtocolVersion, Randomness, ValidatorIndex, ValidatorKeys,
};

use crate::client::{Link, VoteReply, Waiter};
use crate::protocol::{
    ConsensusRequest, DkgRequest, ExportedIdentity, Request, Response, TranscriptId,
};

pub(crate) struct RemoteKeys {
    public: ValidatorKeys,
    identity: IdentityKey,
    is_generated: bool,
    link: Arc<Link>,
}

/// This value holds only public data.
struct RemoteShares {
    session: KeySession,
    transcript: Transcript,
    id: TranscriptId,
    share_count: usize,
    link: Arc<Link>,
}

impl Link {
    /// Blocks until the signer responds or the connection ends.
    fn send_dkg_request(&self, request: DkgRequest) -> Result<Response, NotSigned> {
        let (sender, receiver) = std::sync::mpsc::channel();
        // A full queue drops the sender.
        self.calls.try_send((Request::Dkg(Box::new(request)), Waiter::Dkg(sender))).ok();
        receiver.recv().map_err(|_| NotSigned)
    }

    /// Loads those of `transcripts` that the signer lacks for `request`.
    fn request_signature(
        &self,
        request: DkgRequest,
        transcripts: &[(&KeySession, &Transcript)],
    ) -> Result<Response, NotSigned> {
        let mut unsent = transcripts.to_vec();
        loop {
            let id = match self.send_dkg_request(request.clone())? {
                Response::MissingTranscript(id) => id,
                response => return Ok(response),
            };
            let index = unsent
                .iter()
                .position(|(session, transcript)| TranscriptId::new(session, transcript) == id);
            let (session, transcript) = unsent.remove(index.ok_or(NotSigned)?);
            let (session, transcript) = (session.clone(), transcript.clone());
            self.send_dkg_request(DkgRequest::LoadTranscript { session, transcript })?;
        }
    }
}

impl RemoteKeys {
    pub fn new(exported: &ExportedIdentity, link: Arc<Link>) -> Self {
        let identity = IdentityKey::from_seed(&exported.identity_seed);
        Self { public: exported.keys.clone(), identity, is_generated: exported.is_generated, link }
    }

    fn sign_candidate(
        &self,
        build_request: impl FnOnce(TranscriptId) -> DkgRequest,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        let request = build_request(TranscriptId::new(session, transcript));
        match self.link.request_signature(request, &[(session, transcript)])? {
            Response::Signature(signature) => Ok(signature),
            _ => Err(NotSigned),
        }
    }
}

impl RemoteVoter for RemoteKeys {
    fn is_generated(&self) -> bool {
        self.is_generated
    }

    fn offer_record(&self, generation_number: u64, record: &handoff_types::SafetyRecord) {
        if self.link.needs_offer.swap(false, Ordering::Relaxed) {
            let record = Box::new(record.clone());
            let request = ConsensusRequest::OfferRecord { generation_number, record };
            self.link.calls.try_send((Request::Consensus(request), Waiter::Offer)).ok();
        }
    }

    fn request_vote(&self, epoch: Epoch, request: VoteRequest) -> PendingVote {
        let vote = PendingVote::default();
        let reply = VoteReply { vote: vote.clone(), node: self.link.node.clone() };
        let request = ConsensusRequest::Vote { epoch, request: Box::new(request) };
        // A full queue drops the reply, which fails the vote.
        self.link.calls.try_send((Request::Consensus(request), Waiter::Vote(reply))).ok();
        vote
    }
}

impl Signer for RemoteKeys {
    fn get_public_keys(&self) -> &ValidatorKeys {
        &self.public
    }

    fn supports_version(&self, version: ProtocolVersion) -> bool {
        self.link.status.lock().versions.is_some_and(|versions| versions.contains(version))
    }

    fn get_identity_key(&self) -> &IdentityKey {
        &self.identity
    }

    fn get_consensus_key(&self) -> ConsensusKeyHolder<'_> {
        ConsensusKeyHolder::Remote(self)
    }

    /// A verified transcript has valid shares for every recipient, so this needs no request.
    fn load_shares(
        &self,
        session: &KeySession,
        verified: &VerifiedTranscript,
        recipient: ValidatorIndex,
    ) -> Result<Box<dyn ShareSigner>, CryptoError> {
        Ok(Box::new(RemoteShares {
            session: session.clone(),
            transcript: verified.get_transcript().clone(),
            id: TranscriptId::new(session, verified.get_transcript()),
            share_count: verified.get_weights().get_weights()[usize::from(recipient)],
            link: self.link.clone(),
        }))
    }

    fn sign_attestation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        self.sign_candidate(DkgRequest::Attestation, session, transcript)
    }

    fn sign_ready(
        &self,
        session: &KeySession,
        transcript: &Transcript,
    ) -> Result<ConsensusSignature, NotSigned> {
        self.sign_candidate(DkgRequest::Ready, session, transcript)
    }

    fn sign_confirmation(
        &self,
        session: &KeySession,
        transcript: &Transcript,
        version: ProtocolVersion,
    ) -> Result<ConsensusSignature, NotSigned> {
        self.sign_candidate(|id| DkgRequest::Confirmation(id, version), session, transcript)
    }
}

fn get_partial_signature(response: Response) -> Result<PartialSignature, NotSigned> {
    match response {
        Response::PartialSignature(partial) => Ok(partial),
        _ => Err(NotSigned),
    }
}

impl ShareSigner for RemoteShares {
    fn get_share_count(&self) -> usize {
        self.share_count
    }

    fn sign_checkpoint(
        &self,
        checkpoint: &Checkpoint,
        _: &mut Randomness,
    ) -> Result<PartialSignature, NotSigned> {
        let request = DkgRequest::Checkpoint { key: self.id, checkpoint: checkpoint.clone() };
        let transcripts = [(&self.session, &self.transcript)];
        get_partial_signature(self.link.request_signature(request, &transcripts)?)
    }

    fn sign_endorsement(
        &self,
        EndorsementRequest { statement, session, transcript, readiness }: EndorsementRequest,
        _: &mut Randomness,
    ) -> Result<PartialSignature, NotSigned> {
        let request = DkgRequest::Endorsement {
            key: self.id,
            next_key: TranscriptId::new(session, transcript),
            statement: statement.clone(),
            readiness: readiness.clone(),
        };
        let transcripts = [(&self.session, &self.transcript), (session, transcript)];
        get_partial_signature(self.link.request_signature(request, &transcripts)?)
    }
}
