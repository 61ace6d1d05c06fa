//! What binds a consensus signature to one history.

use handoff_crypto::Hash;

use crate::{ChainId, Domain, Epoch, EpochState, Feature, Lineage, ProtocolVersion, Round};

/// Returns the domain of one epoch in one generation. `statement_hash` is that of the statement that
/// began the epoch, or the genesis hash. Each statement names the one before it, so this also
/// separates chains.
pub(crate) fn compute_vote_domain(statement_hash: Hash, generation_id: Hash) -> Hash {
    Domain::VoteDomain.hash(&(statement_hash, generation_id))
}

/// The rounds of an epoch from `first_round` on, unless a later generation replaces them.
#[derive(Clone, Debug, PartialEq, Eq)]
struct Branch {
    first_round: Round,
    /// `generation_id` is `None` if the votes sign the chain id.
    generation_id: Option<Hash>,
    domain: Hash,
}

/// The domains of the consensus signatures of one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoteDomains {
    /// Timeouts, complaints and proposals are never stored, so they sign the newest generation's domain.
    pub newest: Hash,
    /// Newest first. The last is that of generation 0, which has every round.
    branches: std::sync::Arc<[Branch]>,
}

impl VoteDomains {
    pub fn new(
        chain_id: ChainId,
        epoch: Epoch,
        statement_hash: Hash,
        protocol_version: ProtocolVersion,
        lineage: &Lineage,
    ) -> Self {
        let build_branch = |first_round, generation_id: Option<Hash>| {
            let domain = generation_id.map(|id| compute_vote_domain(statement_hash, id));
            Branch { first_round, generation_id, domain: domain.unwrap_or(Hash(chain_id.0)) }
        };
        let later_branches = lineage.get_generations().iter().rev().filter_map(|generation| {
            Some(build_branch(generation.find_first_round(epoch)?, Some(generation.compute_id())))
        });
        let first_id =
            protocol_version.has_feature(Feature::StatementVoteDomain).then(Hash::default);
        Self {
            newest: compute_vote_domain(statement_hash, lineage.compute_id()),
            branches: later_branches.chain([build_branch(Round(0), first_id)]).collect(),
        }
    }

    fn find_branch(&self, round: Round) -> &Branch {
        let branch = self.branches.iter().find(|branch| round >= branch.first_round);
        branch.expect("generation 0 has every round")
    }

    /// Returns the domain of the votes in `round`.
    pub fn find_vote_domain(&self, round: Round) -> Hash {
        self.find_branch(round).domain
    }

    /// Returns the generation that the votes in `round` name, unless they sign the chain id.
    pub fn find_generation_id(&self, round: Round) -> Option<Hash> {
        self.find_branch(round).generation_id
    }
}

impl EpochState {
    /// `lineage` is the node's, which is ahead of the state's until `Recover` has committed.
    pub fn build_vote_domains(&self, lineage: &Lineage) -> VoteDomains {
        let (chain_id, statement_hash) = (self.session.chain_id, self.compute_statement_hash());
        VoteDomains::new(chain_id, self.get_epoch(), statement_hash, self.protocol_version, lineage)
    }
}
