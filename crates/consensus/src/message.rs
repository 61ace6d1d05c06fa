//! The messages of consensus. The transport authenticates their senders.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::ConsensusSignature;
use handoff_types::{
    Certificate, Epoch, Header, MultiSignature, Term, TimeoutCertificate, VoteKind, VoteTarget,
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

/// A promise to vote no more in `term`. It signs the round of `certificates.highest`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Timeout {
    pub term: Term,
    pub certificates: Certificates,
    pub signature: ConsensusSignature,
}

/// Every message but a proposal. Each has at most a few bitmaps of the set.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum ConsensusMessage {
    Vote(Vote),
    PartialAggregate(PartialAggregate),
    Certificate(Certificate),
    /// From a leader that is running but cannot propose, and to a leader whose term has begun.
    Certificates(Box<Certificates>),
    /// Asks to replace the leader of `term`, or withdraws that request. It promises nothing, so its
    /// sender keeps voting.
    Complaint {
        epoch: Epoch,
        term: Term,
        is_active: bool,
    },
    Timeout(Box<Timeout>),
    /// From a candidate for the next term, to show that it is running.
    Standby {
        epoch: Epoch,
    },
    /// To the leader of `term`, from a validator that abandoned it to recover and so cannot vote.
    Abstention {
        epoch: Epoch,
        term: Term,
    },
}

impl ConsensusMessage {
    pub fn get_epoch(&self) -> Epoch {
        match self {
            Self::Vote(Vote { target, .. })
            | Self::PartialAggregate(PartialAggregate { target, .. }) => target.epoch,
            Self::Certificate(certificate) => certificate.get_target().epoch,
            Self::Certificates(certificates) => certificates.get_epoch(),
            Self::Timeout(timeout) => timeout.certificates.get_epoch(),
            Self::Complaint { epoch, .. }
            | Self::Standby { epoch }
            | Self::Abstention { epoch, .. } => *epoch,
        }
    }
}
