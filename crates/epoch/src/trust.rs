//! The trusting period, after which an epoch's keys may have leaked and their signatures prove nothing.

use handoff_types::{ChainHead, EpochState, GenesisSpec, Hash};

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
