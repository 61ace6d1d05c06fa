//! The messages of consensus. The transport authenticates their senders.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, Signature};
use handoff_types::{
    Certificate, ClockReport, Epoch, Hash, Header, MultiSignature, Term, TimeoutCertificate,
    ValidatorIndex, VoteKind, VoteTarget,
};

use crate::Routing;

/// A block's header, from its proposer. The payload may travel separately.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Proposal {
    pub header: Header,
    /// Present in the first round of a term that a timeout certificate began.
    pub justification: Option<Box<Justification>>,
    /// The leader's highest prepare and commit certificates, for nodes that no aggregator reaches.
    pub certificates: Vec<Certificate>,
    pub routing: Routing,
    /// The leader will propose again within this time. A standby takes over if it does not. No
    /// other timeout depends on it, so a large value gains a faulty leader nothing. With 0, the
    /// leader asks its standby to take over at once.
    pub max_gap_ms: u16,
    /// How long work waits on the leader's host. The next leader compares its own delay with it.
    pub delay_ms: u16,
}

/// Shows that a term's first block extends every block that an earlier term can have committed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Justification {
    pub timeout: TimeoutCertificate,
    pub parent: Certificate,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Vote {
    pub kind: VoteKind,
    pub target: VoteTarget,
    pub signature: ConsensusSignature,
}

/// The sum of the votes that one aggregator has received. The aggregator has verified it.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PartialAggregate {
    pub kind: VoteKind,
    pub target: VoteTarget,
    pub votes: MultiSignature,
}

/// The highest certificates that a node holds: all that a peer needs to reach its term.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Certificates {
    /// The certificate of the highest round, of either kind.
    pub highest: Certificate,
    pub commit: Option<Certificate>,
    /// Present if it began the current term.
    pub timeout: Option<TimeoutCertificate>,
}

impl Certificates {
    pub fn get_epoch(&self) -> Epoch {
        self.highest.get_target().epoch
    }
}

/// Asks to replace the leader of `term`. It promises nothing, so its sender keeps voting.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Complaint {
    pub term: Term,
    pub certificates: Certificates,
    pub signature: ConsensusSignature,
}

/// Complaints about `term` from more than 1/3 of stake, and so from an honest validator.
#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct ComplaintCertificate {
    pub term: Term,
    pub complaints: MultiSignature,
}

/// A promise to vote no more in `term`. It signs the round of `certificates.highest`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub term: Term,
    pub certificates: Certificates,
    pub signature: ConsensusSignature,
    /// `cause` makes each recipient sign a timeout too.
    pub cause: ComplaintCertificate,
}

/// Shows that `candidate` could lead after the block of `block_hash` was proposed.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct PresenceProof {
    pub epoch: Epoch,
    pub candidate: ValidatorIndex,
    pub block_hash: Hash,
    pub signature: Signature,
}

/// Every message but a proposal. Each has at most a few bitmaps of the set.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ConsensusMessage {
    Vote(Vote),
    PartialAggregate(PartialAggregate),
    Certificate(Certificate),
    /// Announces a timeout certificate.
    Certificates(Box<Certificates>),
    Complaint(Box<Complaint>),
    /// Withdraws the sender's complaint.
    Retraction {
        epoch: Epoch,
    },
    Timeout(Box<Timeout>),
    /// Asks for a [`ConsensusMessage::Pong`], which is all that it costs its recipient.
    Ping {
        epoch: Epoch,
        id: u64,
    },
    Pong {
        epoch: Epoch,
        id: u64,
        /// How long the sender's votes wait for its disk and its signer.
        sync_delay_ms: u16,
        /// How long work has last waited on the sender's host.
        delay_ms: u16,
        /// For how long the sender has run without a stall or a slow host since its recovery. It is `None`
        /// before that recovery, when the sender could not lead the next term.
        available_ms: Option<u16>,
        /// Whether the sender has recovered, and its disk and its signer complete its votes.
        can_sign: bool,
        /// The replica writes and reads this field, since network time outlasts the epoch.
        clock: ClockReport,
    },
    /// To the leader of `term`, from a validator that abandoned it to recover and so cannot vote.
    Abstention {
        epoch: Epoch,
        term: Term,
    },
    /// From a voter to a candidate that the proposal of `block_hash` lists as absent.
    PresenceRequest {
        epoch: Epoch,
        block_hash: Hash,
    },
    /// From that candidate to the voter, and from the voter to the leader.
    PresenceProof(Box<PresenceProof>),
}

impl ConsensusMessage {
    pub fn get_epoch(&self) -> Epoch {
        match self {
            Self::Vote(Vote { target, .. })
            | Self::PartialAggregate(PartialAggregate { target, .. }) => target.epoch,
            Self::Certificate(certificate) => certificate.get_target().epoch,
            Self::Certificates(certificates) => certificates.get_epoch(),
            Self::Timeout(timeout) => timeout.certificates.get_epoch(),
            Self::Complaint(complaint) => complaint.certificates.get_epoch(),
            Self::PresenceProof(proof) => proof.epoch,
            Self::Retraction { epoch }
            | Self::PresenceRequest { epoch, .. }
            | Self::Ping { epoch, .. }
            | Self::Pong { epoch, .. }
            | Self::Abstention { epoch, .. } => *epoch,
        }
    }
}
