//! Operator keys: the owners name and revoke them, and they send what an operator may send.

use handoff_crypto::{SigningKey, hash_parts};
use handoff_types::{Action, Feature, Randomness, TransactionId};

use crate::Simulation;
use crate::sampler::Sampler;

/// Each round uses one free entry of a validator, and the model assumes that none runs out of them.
const MAX_PROFILE_ROUND_COUNT: usize = 8;

#[derive(Default)]
pub(crate) struct ProfileChanges {
    round_count: usize,
    /// The next round waits until these are resolved.
    ids: Vec<TransactionId>,
}

impl Simulation {
    /// Returns the key of a funded account, and two keys without an account.
    pub fn list_operator_keys(&self) -> [SigningKey; 3] {
        let derive_key = |seed: &[u8]| SigningKey::from_seed(&hash_parts(&[seed]).0);
        let funded_key = self.chain.owners.last().expect("there are spare accounts");
        [funded_key.clone(), derive_key(b"first operator"), derive_key(b"second operator")]
    }

    /// Like [`Self::submit_action`], but the operator of `owner` sends `action` if it may.
    pub fn submit_validator_action(&mut self, owner: usize, action: Action) -> TransactionId {
        let account = self.chain.get_account(owner);
        let operator = self.get_model().staking.find_operator(&account);
        let Some(operator) = operator.filter(|_| action.is_allowed_for_operator()) else {
            return self.submit_action(owner, action);
        };
        let key =
            self.list_operator_keys().into_iter().find(|key| key.get_public_key() == operator);
        self.count_event("actions of operators");
        let action = Action::Operate { account, action: action.into() };
        self.submit_signed_action(&key.expect("owners name only the listed keys"), action)
    }

    /// Each owner names an operator, or else replaces it, revokes it or sets its metadata. These race
    /// with the votes and the changes in flight.
    pub(crate) fn change_profiles(&mut self, randomness: &mut Randomness) {
        let ProfileChanges { round_count, ids } = &self.clients.profile_changes;
        if *round_count == MAX_PROFILE_ROUND_COUNT
            || ids.iter().any(|id| self.clients.unresolved.contains_key(id))
            || !self
                .get_model()
                .get_current()
                .versions
                .active
                .has_feature(Feature::ValidatorProfiles)
        {
            return;
        }
        let round_count = round_count + 1;
        let operators = self.list_operator_keys().map(|key| key.get_public_key());
        let owners = 0..self.get_next_owner();
        let change_profile = |owner| {
            let has_operator =
                self.get_model().staking.find_operator(&self.chain.get_account(owner)).is_some();
            let action = match randomness.sample_index(6) {
                0 if has_operator => Action::SetOperator { operator: None },
                2.. if has_operator => {
                    Action::SetMetadata { name: format!("node {owner}"), contact: String::new() }
                }
                _ => Action::SetOperator { operator: Some(randomness.sample_choice(operators)) },
            };
            self.submit_validator_action(owner, action)
        };
        let ids = owners.map(change_profile).collect();
        self.clients.profile_changes = ProfileChanges { round_count, ids };
    }

    /// Stops resubmitting the actions of a former operator without an account, which no block executes.
    pub(crate) fn abandon_unauthorized_actions(&mut self) {
        let mut unresolved = std::mem::take(&mut self.clients.unresolved);
        let model = self.get_model();
        unresolved.retain(|id, (transaction, _)| {
            let body = &transaction.get_transaction().body;
            !matches!(body.action, Action::Operate { .. })
                || model.positions.contains_key(id)
                || model.can_pay(body)
        });
        self.clients.unresolved = unresolved;
    }
}
