//! The checks of the safety record at a start: whether it is current, and whether it fits the role.

use std::fmt::Debug;
use std::io;

use handoff_resume::{RecordVersion, Witness, WitnessVerdict, compare_witnesses};
use handoff_signer::Keyring;
use handoff_types::{EpochState, Genesis, Lineage, PublicKey, SafetyRecord};

use crate::{EngineError, Options};

/// Keeps a [`Witness`] for each key, where no restore of a disk reaches it.
pub trait WitnessStore: Debug + Send + Sync {
    fn read_witness(&self, identity: &PublicKey) -> Option<Witness>;

    /// Replaces the witness of each key in `update`, or removes it. An error stops the node before
    /// it releases a signature.
    fn write_witnesses(&self, update: &WitnessUpdate) -> io::Result<()>;
}

/// What the witnesses must show once a safety record is durable.
#[derive(Clone, Debug)]
pub struct WitnessUpdate {
    /// The keys that may sign.
    pub identities: Vec<PublicKey>,
    pub version: RecordVersion,
    /// Whether the record is current in every epoch. See [`Witness::Foreign`].
    pub is_current: bool,
}

/// Compares `record` with the vote counter, the witnesses and the remote signer.
pub(crate) fn check_record(
    record: &SafetyRecord,
    lineage: &Lineage,
    keyring: &Keyring,
    options: &Options,
) -> WitnessVerdict {
    let progress @ (record_epoch, record_round) = record.get_progress();
    if progress < options.vote_counter {
        let (counter_epoch, counter_round) = options.vote_counter;
        tracing::warn!(
            %record_epoch, %record_round, %counter_epoch, %counter_round,
            "the data directory is older than the vote counter, so this start counts as restored: \
             the node signs nothing until its nonce commits"
        );
        return WitnessVerdict::RolledBack;
    }
    let witnesses: Vec<_> = (keyring.iter_identities())
        .filter(|key| record.covered_keys.as_ref().is_none_or(|keys| keys.contains(key)))
        .filter_map(|key| options.witness_store.as_ref()?.read_witness(&key))
        .collect();
    match compare_witnesses(RecordVersion::new(record, lineage.get_number()), &witnesses) {
        WitnessVerdict::RolledBack => {
            tracing::warn!(
                %record_epoch, %record_round, ?witnesses,
                "the data directory is older than its witness, or the machine's memory was restored, \
                 so this start counts as restored: the node signs nothing until its nonce commits"
            );
            WitnessVerdict::RolledBack
        }
        // The signer syncs a vote concurrently with this node, so it may be ahead of an intact
        // record. It applies the voting rules to its own record, which makes any older one safe.
        _ if options.signer_progress >= Some(progress) => WitnessVerdict::Current,
        verdict => verdict,
    }
}

/// Fails if `record` covers a key of the current or the frozen set that `keyring` lacks. A run would
/// end that coverage, so the right key file could not resume a stopped chain afterwards.
pub(crate) fn refuse_missing_key(
    record: &SafetyRecord,
    keyring: &Keyring,
    state: &EpochState,
    genesis: &Genesis,
) -> Result<(), EngineError> {
    let sets = [state.get_validators()].into_iter().chain(state.get_next_validators());
    let mut members = sets.flat_map(|set| set.get_members());
    let missing_key = match &record.covered_keys {
        Some(covered_keys) => members
            .map(|member| (member.account, member.keys.identity_key))
            .find(|(_, key)| covered_keys.contains(key) && !keyring.has_identity(key))
            .map(|(account, key)| format!("the identity key {key} of validator {account}")),
        // A record of release 0.3.0 names no keys, but its votes show that one was in their set.
        None => {
            let (epoch, round) = record.get_progress();
            // A start of that release raised the round to the end of a term, even on an observer.
            let has_voted = !round.0.is_multiple_of(genesis.spec.parameters.leader_term_rounds);
            let recent_sets =
                [(epoch, state.get_validators()), (epoch.next(), &state.session.dealers)];
            let set = recent_sets.into_iter().find(|(epoch, _)| *epoch == state.get_epoch());
            set.filter(|(_, set)| has_voted && keyring.find_membership(set).is_none())
                .filter(|_| !members.any(|member| keyring.has_identity(&member.keys.identity_key)))
                .map(|_| format!("the key that has voted in epoch {epoch}"))
        }
    };
    missing_key.map_or(Ok(()), |key| {
        Err(EngineError::State(format!(
            "the data directory is a validator's, but the key file lacks {key}. Restore the key file \
             that has it. If that key is lost or runs elsewhere, pass --restored. If this node only \
             follows the chain, set role = \"observer\""
        )))
    })
}

/// Fails if the current or the next epoch's set names a key of an observer.
pub(crate) fn refuse_observer_membership(
    keyring: &Keyring,
    state: &EpochState,
) -> Result<(), EngineError> {
    let mut live_states =
        [state].into_iter().chain(state.get_next_epoch().map(|(next, _)| &**next));
    let state = live_states.find(|state| keyring.find_membership(state.get_validators()).is_some());
    state.map_or(Ok(()), |state| {
        Err(EngineError::State(format!(
            "role is \"observer\", but the set of epoch {} names a key of this node; set role = \
             \"validator\", or give the observer a key of its own",
            state.get_epoch()
        )))
    })
}

impl Options {
    /// Fails if a node in `state` would exit, because `keyring` does not fit its role.
    pub fn check_role(
        &self,
        record: &SafetyRecord,
        keyring: &Keyring,
        state: &EpochState,
        genesis: &Genesis,
    ) -> Result<(), EngineError> {
        match self.is_observer {
            true => refuse_observer_membership(keyring, state),
            false => refuse_missing_key(record, keyring, state, genesis),
        }
    }
}

#[cfg(test)]
mod tests {
    use handoff_ledger::testing::{TestChain, build_parameters};
    use handoff_types::{LegacySafetyRecord, Round};

    use super::*;

    #[test]
    fn a_record_of_0_3_0_requires_a_key_only_after_a_vote() {
        let chain = TestChain::new(4, build_parameters());
        let keyring = Keyring::from_seeds([&[200; 32]]);
        let is_refused = |round| {
            let record =
                LegacySafetyRecord { last_voted_round: Round(round), ..Default::default() };
            refuse_missing_key(&record.into(), &keyring, chain.ledger.get_view(), &chain.genesis)
                .is_err()
        };
        let term_rounds = build_parameters().leader_term_rounds;
        assert_eq!([0, term_rounds, 3 * term_rounds].map(is_refused), [false; 3]);
        assert_eq!([1, term_rounds + 1].map(is_refused), [true; 2]);
    }
}
