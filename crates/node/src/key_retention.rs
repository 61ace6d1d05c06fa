//! Refuses the removal of a key that a validator set names from a running node.
//!
//! The node adds the key file's other keys regardless, because a rotation may be about to name one.

use handoff_chain::Snapshot;
use handoff_signer::Keyring;
use handoff_types::PublicKey;
use handoff_types::limits::MAX_KEYRING_KEYS;

fn is_key_named(state: &Snapshot, identity_key: &PublicKey) -> bool {
    let view = state.get_view();
    view.get_validators().find_identity(identity_key).is_some()
        || view.get_next_validators().is_some_and(|set| set.find_identity(identity_key).is_some())
        || state
            .iter_registered_validators()
            .any(|member| member.keys.identity_key == *identity_key)
}

/// Returns `loaded` with the keys of `previous` that the current, frozen, pending or suspended set names.
/// Without a `state`, every previous key may be named.
pub(crate) fn retain_named_keys(
    previous: &Keyring,
    loaded: Keyring,
    state: Option<&Snapshot>,
) -> Keyring {
    let mut signers = Vec::new();
    for (signer, identity_key) in previous.0.iter().zip(previous.iter_identities()) {
        if !loaded.has_identity(&identity_key)
            && state.is_none_or(|state| is_key_named(state, &identity_key))
        {
            tracing::error!(
                %identity_key,
                "the key file lacks a key that a validator set names; the node uses it until it \
                 stops, so restore the file or rotate the keys before a restart"
            );
            signers.push(signer.clone());
        }
    }
    signers.extend(loaded.0);
    if signers.len() > MAX_KEYRING_KEYS {
        tracing::error!("keeping the previous keys: the limit is {MAX_KEYRING_KEYS} keys");
        return previous.clone();
    }
    Keyring(signers)
}
