//! The part of a proposal from which each node derives the shards that it must relay.
//!
//! A message with its own duties for each relay would be most of a leader's packets.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_dissemination::{Assignment, Manifest, assign_relays};
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{PublicKey, ValidatorSet};

/// The current and the next set. It bounds the time that a plan can cost its recipients.
const MAX_RECIPIENT_COUNT: usize = 2 * MAX_VALIDATORS;

#[derive(Clone, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct RelayPlan {
    /// The recipients by locality. An index counts the epoch's validators, and then `non_voters`.
    pub localities: Vec<Vec<u16>>,
    pub non_voters: Vec<PublicKey>,
    /// The index of the leader's own locality.
    pub near_index: Option<u16>,
}

impl RelayPlan {
    pub fn new(
        localities: &[Vec<PublicKey>],
        near_index: Option<usize>,
        validators: &ValidatorSet,
    ) -> Self {
        let mut non_voters = Vec::new();
        let mut get_index = |identity: &PublicKey| {
            validators.find_identity(identity).unwrap_or_else(|| {
                non_voters.push(*identity);
                (validators.get_members().len() + non_voters.len() - 1) as u16
            })
        };
        let localities =
            localities.iter().map(|members| members.iter().map(&mut get_index).collect());
        Self {
            localities: localities.collect(),
            non_voters,
            near_index: near_index.map(|index| index as u16),
        }
    }

    /// Returns `None` if no honest leader sends this plan.
    pub fn assign_relays(
        &self,
        manifest: &Manifest,
        validators: &ValidatorSet,
    ) -> Option<Assignment> {
        if self.localities.iter().map(|indices| indices.len().max(1)).sum::<usize>()
            > MAX_RECIPIENT_COUNT
        {
            return None;
        }
        let members = validators.get_members();
        let find_identity = |index: &u16| match usize::from(*index).checked_sub(members.len()) {
            None => Some(validators[*index].keys.identity_key),
            Some(index) => self.non_voters.get(index).copied(),
        };
        let localities =
            self.localities.iter().map(|indices| indices.iter().map(find_identity).collect());
        let localities: Vec<_> = localities.collect::<Option<_>>()?;
        Some(assign_relays(
            manifest.payload_bytes as usize,
            &localities,
            self.near_index.map(usize::from),
        ))
    }
}
