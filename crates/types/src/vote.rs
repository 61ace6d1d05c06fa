//! What consensus votes and timeouts sign, and the certificates made of them.

use std::collections::BTreeSet;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusSignature, Hash};

use crate::{
    CertificateError, Domain, Epoch, MultiSignature, Round, Signers, Term, Threshold, ValidatorSet,
    VoteDomains, check_stake, planted_bug,
};

/// The two voting phases of a block.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub enum VoteKind {
    /// The voter has verified the block and its ancestors, and has them on disk.
    Prepare,
    /// The voter has the block's prepare certificate on disk, and will report it in any timeout.
    Commit,
}

/// What a vote signs: a block and its parent.
#[derive(
    Clone,
    Copy,
    Debug,
    Default,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    Hash,
    BorshSerialize,
    BorshDeserialize,
)]
pub struct VoteTarget {
    pub epoch: Epoch,
    pub round: Round,
    pub block_hash: Hash,
    pub parent_round: Round,
    pub parent_hash: Hash,
}

impl VoteTarget {
    pub fn encode_message(&self, kind: VoteKind, domains: &VoteDomains) -> Vec<u8> {
        self.encode_in_domain(kind, domains.find_vote_domain(self.round))
    }

    pub(crate) fn encode_in_domain(&self, kind: VoteKind, vote_domain: Hash) -> Vec<u8> {
        let domain = match kind {
            VoteKind::Prepare => Domain::Vote,
            VoteKind::Commit => Domain::Commit,
        };
        domain.encode(&(vote_domain, self))
    }
}

/// Votes for one block from more than 2/3 of stake. Their kind follows from the context.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct QuorumCertificate {
    pub target: VoteTarget,
    pub votes: MultiSignature,
}

impl QuorumCertificate {
    /// Names a block without any votes, as a header names its parent.
    pub fn from_block(epoch: Epoch, round: Round, block_hash: Hash) -> Self {
        let target = VoteTarget { epoch, round, block_hash, ..VoteTarget::default() };
        Self { target, ..Self::default() }
    }
}

/// A quorum certificate with its kind.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate {
    pub kind: VoteKind,
    pub quorum: QuorumCertificate,
}

impl Certificate {
    /// The unsigned certificate of round 0, for the block that began `epoch`.
    pub fn for_epoch_start(epoch: Epoch, block_hash: Hash) -> Self {
        let quorum = QuorumCertificate::from_block(epoch, Round(0), block_hash);
        Self { kind: VoteKind::Prepare, quorum }
    }

    pub fn get_target(&self) -> &VoteTarget {
        &self.quorum.target
    }

    pub fn get_round(&self) -> Round {
        self.quorum.target.round
    }

    /// Returns the term of the block that follows the certified one without a timeout.
    pub fn get_next_term(&self) -> Term {
        self.get_round().next().get_term().max(Term::FIRST)
    }

    /// `domains` and `validators` must be those of the target's epoch.
    pub fn verify(
        &self,
        domains: &VoteDomains,
        validators: &ValidatorSet,
    ) -> Result<(), CertificateError> {
        let message = self.quorum.target.get_signed_target().encode_message(self.kind, domains);
        let threshold =
            if planted_bug!("majority-quorum") { Threshold::OneHalf } else { Threshold::TwoThirds };
        self.quorum.votes.verify(validators, threshold, &message)
    }
}

/// Returns what a timeout signs.
pub fn encode_timeout_message(domains: &VoteDomains, term: Term, lock_round: Round) -> Vec<u8> {
    Domain::Timeout.encode(&(domains.newest, term, lock_round))
}

/// Returns what a complaint about the leader of `term` signs. A complaint promises nothing.
pub fn encode_complaint_message(domains: &VoteDomains, term: Term) -> Vec<u8> {
    Domain::Complaint.encode(&(domains.newest, term))
}

/// Timeouts for one term from more than 2/3 of stake.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct TimeoutCertificate {
    pub term: Term,
    /// The signers, grouped by the round of their highest certificate. Each group costs a pairing,
    /// so the rounds must ascend strictly.
    pub groups: Vec<(Round, Signers)>,
    pub signature: ConsensusSignature,
}

impl TimeoutCertificate {
    /// The next term's first block must extend a certificate of at least this round.
    pub fn get_lock_round(&self) -> Round {
        self.groups.iter().map(|(round, _)| *round).max().unwrap_or_default()
    }

    pub fn verify(
        &self,
        domains: &VoteDomains,
        validators: &ValidatorSet,
    ) -> Result<(), CertificateError> {
        if !self.groups.is_sorted_by(|(first, _), (second, _)| first < second) {
            return Err(CertificateError::GroupOrder);
        }
        let mut signers = BTreeSet::new();
        let mut groups = Vec::new();
        for (round, group) in &self.groups {
            let indices = group.list(validators)?;
            if indices.is_empty() || !indices.iter().all(|index| signers.insert(*index)) {
                return Err(CertificateError::Signers(validators.get_members().len()));
            }
            let message = encode_timeout_message(domains, self.term, *round);
            groups.push((indices.into_iter().map(usize::from).collect(), message));
        }
        check_stake(validators, signers, Threshold::TwoThirds)?;
        Ok(validators.get_key_table().verify_groups(&groups, &self.signature)?)
    }
}

/// Whether a block of `round` may extend one of `parent_round` without a timeout certificate.
///
/// A leader ends its term early by proposing in the term's last round, so the round after that one
/// is the next leader's first.
pub fn is_regular_link(parent_round: Round, round: Round) -> bool {
    if parent_round.is_legacy() {
        return parent_round == Round(0) && round == Term::FIRST.get_first_round();
    }
    round > parent_round
        && (round == parent_round.next() || round == parent_round.get_term().get_last_round())
}
