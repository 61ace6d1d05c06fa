//! Summing signatures at a cost that follows their signers' stake.
//!
//! A sum takes the largest contributions first and is verified once. If it is invalid, bisection
//! finds the senders at fault, and their messages are ignored for as long as they keep their key.

use std::cmp::Reverse;

use handoff_crypto::{ConsensusSignature, aggregate_signatures};
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{MultiSignature, ValidatorIndex, ValidatorSet};

use crate::health::PeerHealth;

/// One signature, or a sum of signatures, from an authenticated sender.
#[derive(Clone)]
pub(crate) struct Contribution {
    pub sender: ValidatorIndex,
    pub signers: Vec<ValidatorIndex>,
    pub stake: u128,
    pub signature: ConsensusSignature,
}

impl Contribution {
    pub fn new(
        validators: &ValidatorSet,
        sender: ValidatorIndex,
        signers: Vec<ValidatorIndex>,
        signature: ConsensusSignature,
    ) -> Self {
        Self { sender, stake: validators.sum_stake(signers.iter().copied()), signers, signature }
    }

    pub fn from_signer(
        validators: &ValidatorSet,
        sender: ValidatorIndex,
        signature: ConsensusSignature,
    ) -> Self {
        Self::new(validators, sender, vec![sender], signature)
    }
}

/// Returns the sum of `selection` if it is valid for `message`.
pub(crate) fn sum_verified(
    validators: &ValidatorSet,
    message: &[u8],
    selection: &[&Contribution],
) -> Option<MultiSignature> {
    let signers = selection.iter().flat_map(|part| part.signers.iter().copied());
    let indices: Vec<_> = signers.clone().map(usize::from).collect();
    let signature = aggregate_signatures(selection.iter().map(|part| &part.signature)).ok()?;
    validators.get_key_table().verify(&indices, message, &signature).ok()?;
    Some(MultiSignature { signers: signers.collect(), signature })
}

/// Selects disjoint `contributions`, largest first, until they hold `target_stake`. Returns what
/// `sum_verified` makes of a valid selection that holds at least `min_stake`.
pub(crate) fn sum_largest<'a, T>(
    health: &mut PeerHealth,
    contributions: impl Iterator<Item = &'a Contribution>,
    (min_stake, target_stake): (u128, u128),
    sum_verified: impl Fn(&[&Contribution]) -> Option<T>,
) -> Option<T> {
    let mut candidates: Vec<_> = contributions.collect();
    if candidates.iter().map(|contribution| contribution.stake).sum::<u128>() < min_stake {
        return None;
    }
    candidates.sort_by_key(|contribution| Reverse(contribution.stake));
    loop {
        candidates.retain(|contribution| !health[contribution.sender].has_invalid_signature);
        let (mut selection, mut is_counted, mut stake) = (Vec::new(), [false; MAX_VALIDATORS], 0);
        for contribution in &candidates {
            let signers = contribution.signers.iter().copied().map(usize::from);
            if stake < target_stake && signers.clone().all(|signer| !is_counted[signer]) {
                signers.for_each(|signer| is_counted[signer] = true);
                stake += contribution.stake;
                selection.push(*contribution);
            }
        }
        if stake < min_stake.max(1) {
            return None;
        }
        match sum_verified(&selection) {
            Some(sum) => return Some(sum),
            None => bisect_invalid(health, &selection, &|part| sum_verified(part).is_some()),
        }
    }
}

/// Marks at least one sender in `selection`, whose sum is invalid.
fn bisect_invalid(
    health: &mut PeerHealth,
    selection: &[&Contribution],
    is_valid: &dyn Fn(&[&Contribution]) -> bool,
) {
    let mut has_invalid_half = false;
    if selection.len() > 1 {
        for half in selection.chunks(selection.len().div_ceil(2)) {
            if !is_valid(half) {
                has_invalid_half = true;
                bisect_invalid(health, half, is_valid);
            }
        }
    }
    // If both halves are valid, their keys cancel, so all of these signers collude.
    for Contribution { sender, .. } in selection.iter().filter(|_| !has_invalid_half) {
        tracing::warn!(validator_index = sender, "ignoring the sender of an invalid signature");
        health[*sender].has_invalid_signature = true;
    }
}
