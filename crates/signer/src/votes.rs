//! Requests for votes and timeouts, as they travel to a remote signer.

use std::sync::{Arc, OnceLock};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::ConsensusSignature;
use handoff_types::{Certificate, Epoch, Header, SafetyRecord, Term, TimeoutCertificate};

/// A block to vote for, with every anchor that the caller knows.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PrepareRequest {
    /// The uncommitted ancestors of the block and then the block, oldest first.
    pub path: Vec<Header>,
    pub highest: Certificate,
    /// What justifies the first block of the term: the timeouts, and the certificate of its parent.
    pub justification: Option<(TimeoutCertificate, Certificate)>,
}

/// The request holds everything that [`crate::SafetyRules`] needs to decide.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum VoteRequest {
    Prepare(Box<PrepareRequest>),
    Commit(Certificate),
    /// `previous` is the timeout certificate that began `term`, if one did.
    Timeout {
        term: Term,
        highest: Certificate,
        previous: Option<TimeoutCertificate>,
    },
    Complaint {
        term: Term,
    },
}

/// How a remote signer responded to a [`VoteRequest`].
#[derive(Clone, Debug)]
pub enum VoteOutcome {
    Signed(ConsensusSignature),
    /// The signer's lock is above the certificate in the timeout. The node must adopt it.
    Locked(Box<Certificate>),
    /// The signer refused, or the connection failed.
    NotSigned,
}

/// The cell is empty until the response arrives or the request fails.
pub type PendingVote = Arc<OnceLock<VoteOutcome>>;

/// A consensus key in another process, which applies the safety rules to a record of its own.
pub trait RemoteVoter {
    /// Never blocks. The replica must be polled once the result is set.
    fn request_vote(&self, epoch: Epoch, request: VoteRequest) -> PendingVote;

    /// Never blocks. `record` covers every signature of its `covered_keys`. The signer gets it if a
    /// standby needs that.
    fn offer_record(&self, _generation_number: u64, _record: &SafetyRecord) {}

    /// Whether the key was generated for the signer's present record, and has signed with no other.
    fn is_generated(&self) -> bool {
        false
    }
}
