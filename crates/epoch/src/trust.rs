//! The trusting period, after which an epoch's keys may have leaked and their signatures prove nothing.

use handoff_types::{
    ChainHead, EpochState, GenesisSpec, Hash, Phase, Signers, Threshold, ValidatorSet,
};

/// Returns when the trusting period of `state`, whose last executed block is `head`, started.
///
/// An operator renews the trust by giving the hash of the epoch's statement as `trusted_hash`.
pub fn get_trusted_at_ms(
    spec: &GenesisSpec,
    state: &EpochState,
    head: &ChainHead,
    trusted_hash: Option<Hash>,
    now_ms: u64,
) -> u64 {
    if trusted_hash.is_some_and(|hash| hash == state.compute_statement_hash()) {
        return now_ms;
    }
    head.timestamp_ms.max(spec.created_at_ms)
}

/// Whether `trusting_period_ms` has passed since [`get_trusted_at_ms`].
pub fn has_trust_expired(
    spec: &GenesisSpec,
    state: &EpochState,
    head: &ChainHead,
    trusted_hash: Option<Hash>,
    now_ms: u64,
) -> bool {
    let trusted_at_ms = get_trusted_at_ms(spec, state, head, trusted_hash, now_ms);
    now_ms.saturating_sub(trusted_at_ms) >= spec.parameters.trusting_period_ms
}

/// Returns the next set of `state`, if `trusted_hash` is the hash of the statement that names it.
pub fn find_trusted_next_set(state: &EpochState, trusted_hash: Hash) -> Option<&ValidatorSet> {
    let (statement_hash, validators) = match &state.phase {
        Phase::Active | Phase::Frozen { .. } => return None,
        Phase::KeyCommitted { session, statement, .. } => {
            (statement.compute_hash(), &session.recipients)
        }
        Phase::Switching { next, .. } => (next.compute_statement_hash(), next.get_validators()),
    };
    (statement_hash == trusted_hash).then_some(validators)
}

/// Whether `signers` are a quorum of `state` without any retired key, so that their certificate counts
/// after the trusting period. A key has not retired if the next set, which `trusted_hash` names, has it.
///
/// Those keys must also hold more than 1/3 of the next set's stake, since only that set is trusted.
pub fn is_unretired_quorum(state: &EpochState, signers: &Signers, trusted_hash: Hash) -> bool {
    let Some(next_set) = find_trusted_next_set(state, trusted_hash) else { return false };
    let current_set = state.get_validators();
    let members = current_set.get_members().iter().zip(0..);
    let (current_indices, next_indices): (Vec<_>, Vec<_>) = members
        .filter(|(_, index)| signers.contains(*index))
        .filter_map(|(member, index)| {
            let next_index = next_set.find_identity(&member.keys.identity_key)?;
            (next_set[next_index].keys == member.keys).then_some((index, next_index))
        })
        .unzip();
    current_set.sum_stake(current_indices) >= current_set.get_required_stake(Threshold::TwoThirds)
        && next_set.sum_stake(next_indices) >= next_set.get_required_stake(Threshold::OneThird)
}
