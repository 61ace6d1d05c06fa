//! Clients whose transactions stop being valid while they are pending.
//!
//! Each one has a new account with a small balance. It sends several nodes more than that balance
//! pays for, with expiries near both ends of the valid range, and waits for no response.

use handoff_crypto::SigningKey;
use handoff_types::{Action, Amount, Nonce, TransactionBody, TransactionId};

use crate::sampler::Sampler;
use crate::{GENESIS_TIME_MS, Simulation};

pub(crate) struct InsolventClient {
    key: SigningKey,
    balance: Amount,
    funding_id: TransactionId,
}

impl Simulation {
    /// Funds a new client, or lets the last one spend if its funding has committed.
    pub(crate) fn advance_insolvent_client(&mut self) {
        let positions = &self.checker.model.positions;
        let is_funded = |client: &mut InsolventClient| positions.contains_key(&client.funding_id);
        if let Some(client) = self.clients.insolvent_client.take_if(is_funded) {
            self.overspend_balance(&client);
        } else if self.clients.insolvent_client.is_none() {
            let key = SigningKey::from_seed(&self.randomness.sample_bytes());
            let fee = self.get_model().get_parameters().transaction_fee.0;
            let fee_count = self.randomness.sample_choice([1, 1, 2, 5]);
            let balance =
                Amount((fee_count * fee + self.randomness.sample_choice([0, 100])).max(1));
            let (recipient, reference) = (key.get_public_key(), String::new());
            let funding_id =
                self.submit_action(0, Action::Transfer { recipient, amount: balance, reference });
            self.clients.insolvent_client = Some(InsolventClient { key, balance, funding_id });
        }
    }

    fn overspend_balance(&mut self, InsolventClient { key, balance, .. }: &InsolventClient) {
        self.count_event("insolvent clients");
        let parameters = self.get_model().get_parameters().clone();
        let (chain_id, recipient) = (self.chain.chain_id, self.chain.get_account(0));
        let spendable = Amount(balance.0.saturating_sub(parameters.transaction_fee.0).max(1));
        for nonce in 0..self.randomness.sample_choice([2, 8, 24]) {
            let randomness = &mut self.randomness;
            let amount = randomness.sample_choice([Amount(1), spendable, *balance]);
            let action = match randomness.sample_chance(10) {
                true => Action::Leave {},
                false => Action::Transfer { recipient, amount, reference: String::new() },
            };
            let lifetime_ms = randomness.sample_choice([0, 60_000, parameters.max_expiry_ms]);
            let expires_at = self.now + randomness.sample_scaled([100, 2000]);
            let expires_at_ms = GENESIS_TIME_MS + expires_at.as_millis() as u64 + lifetime_ms;
            let body = TransactionBody {
                sender: key.get_public_key(),
                nonce: Nonce(nonce),
                expires_at_ms,
                action,
            };
            let transaction = body.sign(&chain_id, key).verify(&chain_id);
            let node = randomness.sample_index(self.nodes.len());
            self.submit_transactions(
                node,
                vec![transaction.expect("the transaction is well formed")],
            );
        }
    }
}
