//! What binds a consensus signature to one history.

use std::sync::Arc;

use handoff_crypto::Hash;

use crate::{ChainId, Domain, Epoch, EpochState, Feature, Lineage, ProtocolVersion, Round};

/// Returns the domain of one epoch in one generation. `statement_hash` is that of the statement that
/// began the epoch, or the genesis hash. Each statement names the one before it, so this also
/// separates chains.
pub fn compute_vote_domain(statement_hash: Hash, generation_id: Hash) -> Hash {
    Domain::VoteDomain.hash(&(statement_hash, generation_id))
}

/// The domains of the consensus signatures of one epoch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoteDomains {
    pub epoch: Epoch,
    /// Timeouts, complaints and proposals are never stored, so they sign the newest generation's domain.
    pub newest: Hash,
    /// The domain of the votes of generation 0.
    initial: Hash,
    /// The first round of each later generation that has one in this epoch, and its domain, newest first.
    branches: Arc<[(Round, Hash)]>,
}

impl VoteDomains {
    pub fn new(
        chain_id: ChainId,
        epoch: Epoch,
        statement_hash: Hash,
        protocol_version: ProtocolVersion,
        lineage: &Lineage,
    ) -> Self {
        let compute_domain = |generation_id| compute_vote_domain(statement_hash, generation_id);
        let initial = match protocol_version.has_feature(Feature::StatementVoteDomain) {
            true => compute_domain(Hash::default()),
            false => Hash(chain_id.0),
        };
        let mut branches = Vec::new();
        for generation in lineage.get_generations().iter().rev() {
            let Some(first_round) = generation.find_first_round(epoch) else { continue };
            branches.push((first_round, compute_domain(generation.compute_id())));
            if first_round == Round(1) {
                break;
            }
        }
        let newest = compute_domain(lineage.compute_id());
        Self { epoch, newest, initial, branches: branches.into() }
    }

    /// Returns the domain of the votes in `round`.
    pub fn find_vote_domain(&self, round: Round) -> Hash {
        let branch = self.branches.iter().find(|(first_round, _)| round >= *first_round);
        branch.map_or(self.initial, |(_, domain)| *domain)
    }
}

impl EpochState {
    /// `lineage` is the node's, which is ahead of the state's until `Recover` has committed.
    pub fn build_vote_domains(&self, lineage: &Lineage) -> VoteDomains {
        let (chain_id, statement_hash) = (self.session.chain_id, self.compute_statement_hash());
        VoteDomains::new(chain_id, self.get_epoch(), statement_hash, self.protocol_version, lineage)
    }
}
