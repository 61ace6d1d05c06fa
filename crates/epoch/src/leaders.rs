//! The preferred leaders and the first leader of a new epoch.
//!
//! No rule here breaks a tie by index, account or key, so choosing those gains nothing.

use handoff_types::{
    Domain, EpochState, Hash, Header, LeaderPreference, PublicKey, Signers, Switch, Threshold,
    UNKNOWN_ROUND_TRIP_MS, Validator, ValidatorIndex, ValidatorSet,
};

use crate::placement::{iter_indices, select_best_scores};

/// Maps the preference of `outgoing` to `incoming` by account.
///
/// If every validator was preferred, so are the joiners. If the remaining leaders hold 1/3 of stake
/// or less, the best scores of `incoming` replace them.
pub fn transfer_preference(
    preference: &LeaderPreference,
    outgoing: &ValidatorSet,
    incoming: &ValidatorSet,
) -> LeaderPreference {
    if preference.leaders.len() == outgoing.get_members().len() {
        return LeaderPreference::for_whole_set(incoming);
    }
    let find_outgoing = |index: ValidatorIndex| outgoing.find_account(&incoming[index].account);
    let get_score = |index| Some(preference.scores_ms[usize::from(find_outgoing(index)?)]);
    let scores_ms: Vec<_> = iter_indices(incoming)
        .map(|index| get_score(index).unwrap_or(UNKNOWN_ROUND_TRIP_MS))
        .collect();
    let was_preferred = |index: &ValidatorIndex| {
        find_outgoing(*index).is_some_and(|old| preference.leaders.binary_search(&old).is_ok())
    };
    let mut leaders: Vec<_> = iter_indices(incoming).filter(was_preferred).collect();
    if incoming.sum_stake(leaders.iter().copied())
        < incoming.get_required_stake(Threshold::OneThird)
    {
        leaders = select_best_scores(incoming, &scores_ms);
    }
    LeaderPreference { sequence: 0, scores_ms, leaders }
}

/// Returns the first leader of the epoch that `switch`, in the block with `header`, begins.
///
/// The proposer stays if it is in the incoming set, with the same keys or as a `Ready` signer: it is
/// running, holds the pending transactions and learns of the commit first. Otherwise the leader is
/// a stake-weighted sample among the `preferred_leaders` that signed `Ready`. Its seed is the new
/// group key, which is created after the accounts and stakes are frozen.
///
/// If the epoch has a new protocol version, only one of its `confirmers` leads.
pub fn select_first_leader(
    outgoing: &ValidatorSet,
    incoming: &ValidatorSet,
    preferred_leaders: &[ValidatorIndex],
    header: &Header,
    switch: &Switch,
    confirmers: Option<&Signers>,
) -> ValidatorIndex {
    let is_ready =
        |index: &ValidatorIndex| confirmers.unwrap_or(&switch.readiness.signers).contains(*index);
    let find_incoming = |proposer: &Validator| {
        let index = incoming.find_account(&proposer.account)?;
        let is_unchanged = confirmers.is_none() && incoming[index].keys == proposer.keys;
        (is_unchanged || is_ready(&index)).then_some(index)
    };
    let proposer = outgoing.get_members().get(usize::from(header.proposer));
    if let Some(index) = proposer.and_then(find_incoming) {
        return index;
    }
    if header.round.is_legacy() {
        return sample_legacy_leader(incoming, switch);
    }
    // More than 1/3 of stake is preferred and more than 2/3 is ready, so there is a candidate.
    let candidates: Vec<_> = preferred_leaders.iter().copied().filter(is_ready).collect();
    let seed = Domain::Leader.hash(&switch.handoff.statement.group_key);
    sample_candidate(incoming, &candidates, &seed).unwrap_or(0)
}

/// Returns the identity of the next epoch's first leader, if `switch` commits in the block with
/// `header`. The switch need not be verified.
pub fn predict_first_leader(
    state: &EpochState,
    header: &Header,
    switch: &Switch,
) -> Option<PublicKey> {
    let (outgoing, incoming) = (state.get_validators(), state.get_next_validators()?);
    let preference = transfer_preference(&state.leader_preference, outgoing, incoming);
    let index = select_first_leader(
        outgoing,
        incoming,
        &preference.leaders,
        header,
        switch,
        state.get_confirmers(),
    );
    Some(incoming[index].keys.identity_key)
}

fn sample_candidate(
    validators: &ValidatorSet,
    candidates: &[ValidatorIndex],
    seed: &Hash,
) -> Option<ValidatorIndex> {
    let sample = u128::from_le_bytes(std::array::from_fn(|index| seed.0[index]));
    let sample = sample.checked_rem(validators.sum_stake(candidates.iter().copied()))?;
    let mut stake = 0;
    candidates.iter().copied().find(|index| {
        stake += validators.sum_stake([*index]);
        stake > sample
    })
}

/// The rule of release 0.3.0. The first leader is in the state root, so a replay must follow it.
fn sample_legacy_leader(incoming: &ValidatorSet, switch: &Switch) -> ValidatorIndex {
    const MAX_SAMPLE_COUNT: u32 = 64;
    let mut samples = (0..MAX_SAMPLE_COUNT).map(|attempt| {
        let seed = (switch.handoff.statement.compute_hash(), attempt);
        incoming.sample_by_stake(&Domain::Leader.hash(&seed))
    });
    samples.find(|index| switch.readiness.signers.contains(*index)).unwrap_or(0)
}
