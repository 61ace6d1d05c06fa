//! The signer's decisions on attestations, `Ready`, endorsements and checkpoints.
//!
//! - It signs only for a transcript that it has verified, and whose dealers are a trusted set.
//! - It decrypts shares only from the transcript that a trusted handoff or genesis names, for one
//!   signature, and erases them afterwards.
//! - It endorses one statement in an epoch. That must name a verified transcript, with `Ready`
//!   from a quorum of its recipients.
//! - It signs one checkpoint at a height, and heights rise. It cannot check the roots in one.

use std::io;
use std::sync::Arc;

use handoff_crypto::{Transcript, VerifiedTranscript};
use handoff_signer::{EndorsementRequest, NotSigned, ShareSigner};
use handoff_types::{
    Checkpoint, Epoch, HandoffStatement, Hash, KeySession, MultiSignature, ProtocolVersion,
    Randomness, Threshold,
};

use crate::SigningService;
use crate::protocol::{DkgRequest, Response, TranscriptId};
use crate::service::{Refusal, State, check_chain, check_hash, check_version};

/// The current key, the next one and a few candidates.
const MAX_CACHED_TRANSCRIPTS: usize = 6;

pub(crate) struct LoadedTranscript {
    id: TranscriptId,
    session: KeySession,
    hash: Hash,
    verified: VerifiedTranscript,
}

enum Failure {
    Refused(Refusal),
    Missing(TranscriptId),
    Storage(io::Error),
}

impl<T: Into<Refusal>> From<T> for Failure {
    fn from(refusal: T) -> Self {
        Self::Refused(refusal.into())
    }
}

fn get_local_signature<T>(result: Result<T, NotSigned>) -> T {
    result.expect("a key in this process always signs")
}

impl State {
    /// Checks that a trusted set deals in `session`. Returns the hash of that set's statement.
    fn check_dealers(&self, session: &KeySession) -> Result<Hash, Refusal> {
        let mut epochs = self.record.iter_epochs();
        let outgoing =
            epochs.find(|trusted| trusted.epoch.next() == session.epoch).ok_or(Refusal::Epoch {
                trusted: self.record.newest_epoch.epoch,
                actual: session.epoch,
            })?;
        check_hash("set of dealers", outgoing.validator_set_hash, session.dealers.get_hash())?;
        Ok(outgoing.statement_hash)
    }

    /// Checks that the transcript with `hash` made the group key of a trusted epoch.
    fn check_group_key(&self, session: &KeySession, hash: Hash) -> Result<(), Refusal> {
        let trusted = self.get_epoch(session.epoch)?;
        if !self.lineage.is_transcript_commitment(trusted.transcript_hash, hash) {
            check_hash("transcript", trusted.transcript_hash, hash)?;
        }
        check_hash("validator set", trusted.validator_set_hash, session.recipients.get_hash())
    }
}

impl SigningService {
    /// The request may take as long as the verification of a transcript, but delays a vote by one sync at most.
    pub fn handle_dkg_request(&self, request: DkgRequest) -> io::Result<Response> {
        let result = match request {
            DkgRequest::LoadTranscript { session, transcript } => {
                self.load_transcript(session, &transcript)
            }
            DkgRequest::Attestation(id) => self.sign_candidate(id, false),
            DkgRequest::Ready(id) => self.sign_candidate(id, true),
            DkgRequest::Confirmation(id, version) => self.sign_confirmation(id, version),
            DkgRequest::Checkpoint { key, checkpoint } => self.sign_checkpoint(key, checkpoint),
            DkgRequest::Endorsement { key, next_key, statement, readiness } => {
                self.sign_endorsement([key, next_key], &statement, &readiness)
            }
        };
        result.or_else(|failure| match failure {
            Failure::Refused(refusal) => Ok(refusal.into()),
            Failure::Missing(id) => Ok(Response::MissingTranscript(id)),
            Failure::Storage(error) => Err(error),
        })
    }

    fn find_transcript(&self, id: TranscriptId) -> Result<Arc<LoadedTranscript>, Failure> {
        let mut transcripts = self.transcripts.lock();
        let index = transcripts.iter().position(|loaded| loaded.id == id);
        let loaded =
            index.and_then(|index| transcripts.remove(index)).ok_or(Failure::Missing(id))?;
        transcripts.push_back(loaded.clone());
        Ok(loaded)
    }

    fn load_transcript(
        &self,
        session: KeySession,
        transcript: &Transcript,
    ) -> Result<Response, Failure> {
        let (id, hash) = (TranscriptId::new(&session, transcript), transcript.get_hash());
        check_chain(self.chain_id, session.chain_id)?;
        {
            let state = self.state.lock();
            state
                .check_group_key(&session, hash)
                .or_else(|_| state.check_dealers(&session).map(drop))?;
        }
        if self.find_transcript(id).is_err() {
            let randomness = &mut Randomness::from_os();
            let verified = session.build_dkg_session().verify_transcript(transcript, randomness)?;
            let mut transcripts = self.transcripts.lock();
            if transcripts.len() == MAX_CACHED_TRANSCRIPTS {
                transcripts.pop_front();
            }
            transcripts.push_back(Arc::new(LoadedTranscript { id, session, hash, verified }));
        }
        Ok(Response::TranscriptLoaded)
    }

    /// The signer confirms only a version under which it would vote itself.
    fn sign_confirmation(
        &self,
        id: TranscriptId,
        version: ProtocolVersion,
    ) -> Result<Response, Failure> {
        check_version(version)?;
        let LoadedTranscript { session, verified, .. } = &*self.find_transcript(id)?;
        let member = {
            let state = self.state.lock();
            state.check_dealers(session)?;
            state.find_membership(&session.recipients)?
        };
        let signature = member.keys.sign_confirmation(session, verified.get_transcript(), version);
        Ok(Response::Signature(get_local_signature(signature)))
    }

    /// Several candidates of one session may be signed: consensus selects one of them.
    fn sign_candidate(&self, id: TranscriptId, is_ready: bool) -> Result<Response, Failure> {
        let LoadedTranscript { session, verified, .. } = &*self.find_transcript(id)?;
        let validators = if is_ready { &session.recipients } else { &session.dealers };
        let member = {
            let state = self.state.lock();
            state.check_dealers(session)?;
            state.find_membership(validators)?
        };
        Ok(Response::Signature(get_local_signature(match is_ready {
            true => member.keys.sign_ready(session, verified.get_transcript()),
            false => member.keys.sign_attestation(session, verified.get_transcript()),
        })))
    }

    /// Decrypts the signer's shares of the trusted group key of `epoch`.
    fn load_shares(&self, id: TranscriptId, epoch: Epoch) -> Result<Box<dyn ShareSigner>, Failure> {
        let LoadedTranscript { session, hash, verified, .. } = &*self.find_transcript(id)?;
        if session.epoch != epoch {
            return Err(Refusal::Epoch { trusted: session.epoch, actual: epoch }.into());
        }
        let member = {
            let state = self.state.lock();
            state.check_group_key(session, *hash)?;
            state.find_membership(&session.recipients)?
        };
        Ok(member.keys.load_shares(session, verified, member.index)?)
    }

    fn sign_checkpoint(
        &self,
        key: TranscriptId,
        checkpoint: Checkpoint,
    ) -> Result<Response, Failure> {
        check_chain(self.chain_id, checkpoint.chain_id)?;
        let shares = self.load_shares(key, checkpoint.epoch)?;
        {
            let State { record, file, .. } = &mut *self.state.lock();
            if record.last_checkpoint.as_ref().is_some_and(|last| {
                *last != checkpoint
                    && (last.epoch, last.height) >= (checkpoint.epoch, checkpoint.height)
            }) {
                return Err(Refusal::Conflict("checkpoint").into());
            }
            record.last_checkpoint = Some(checkpoint.clone());
            file.write_record(record).map_err(Failure::Storage)?;
        }
        let partial = shares.sign_checkpoint(&checkpoint, &mut Randomness::from_os());
        Ok(Response::PartialSignature(get_local_signature(partial)))
    }

    fn sign_endorsement(
        &self,
        [key, next_key]: [TranscriptId; 2],
        statement: &HandoffStatement,
        readiness: &MultiSignature,
    ) -> Result<Response, Failure> {
        let LoadedTranscript { session, hash, verified, .. } = &*self.find_transcript(next_key)?;
        let (previous_hash, transcript_hash) = {
            let state = self.state.lock();
            // The statement is of an earlier generation if a recovery plan has kept its transcript.
            let has_generation =
                state.lineage.is_transcript_commitment(statement.transcript_hash, *hash);
            (
                state.check_dealers(session)?,
                if has_generation { statement.transcript_hash } else { *hash },
            )
        };
        let expected = HandoffStatement {
            chain_id: self.chain_id,
            epoch: session.epoch,
            validator_set_hash: session.recipients.get_hash(),
            group_key: verified.get_group_key(),
            transcript_hash,
            previous_hash,
            ..statement.clone()
        };
        let statement_hash = statement.compute_hash();
        check_hash("statement", expected.compute_hash(), statement_hash)?;
        let ready_message = session.encode_ready_message(hash);
        readiness.verify(&session.recipients, Threshold::TwoThirds, &ready_message)?;
        // The dealers' epoch precedes the session's, which is therefore positive.
        let shares = self.load_shares(key, Epoch(session.epoch.0 - 1))?;
        {
            let State { record, file, .. } = &mut *self.state.lock();
            if let Some(entered) = record.find_epoch(statement.epoch) {
                check_hash("statement", entered.statement_hash, statement_hash)?;
            }
            let endorsement = (statement.epoch, statement_hash);
            if record
                .last_endorsement
                .is_some_and(|last| last != endorsement && last.0 >= endorsement.0)
            {
                return Err(Refusal::Conflict("handoff statement").into());
            }
            record.last_endorsement = Some(endorsement);
            file.write_record(record).map_err(Failure::Storage)?;
        }
        let transcript = verified.get_transcript();
        let request = EndorsementRequest { statement, session, transcript, readiness };
        let partial = shares.sign_endorsement(request, &mut Randomness::from_os());
        Ok(Response::PartialSignature(get_local_signature(partial)))
    }
}
