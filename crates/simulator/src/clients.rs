//! Clients that send transfers and reads to random nodes, and resubmit until they get a response.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_crypto::SigningKey;
use handoff_engine::{PayloadInput, Resolution};
use handoff_types::*;

use crate::chain::GENESIS_TIME_MS;
use crate::insolvent_clients::InsolventClient;
use crate::operators::ProfileChanges;
use crate::sampler::Sampler;
use crate::simulation::Event;
use crate::{NodeIndex, Simulation};

const RESUBMIT_INTERVAL: Duration = Duration::from_millis(700);
const LONG_EXPIRY_MS: u64 = 30 * 60 * 1000;
/// Past this many unresolved transactions, the clients wait.
const MAX_UNRESOLVED: usize = 40;

#[derive(Default)]
pub struct Clients {
    /// With the time of the next submission.
    pub unresolved: BTreeMap<TransactionId, (VerifiedTransaction, Duration)>,
    pub is_stopped: bool,
    /// The share of the requests that also advance an insolvent client.
    pub insolvent_percent: usize,
    pub(crate) insolvent_client: Option<InsolventClient>,
    pub(crate) profile_changes: ProfileChanges,
    nonce: u64,
    next_request_at: Duration,
}

impl Clients {
    pub fn record_resolution(&mut self, id: TransactionId, resolution: Resolution) {
        use Resolution::*;
        if matches!(resolution, Committed { .. } | Duplicate { .. } | Expired) {
            self.unresolved.remove(&id);
        }
    }
}

impl Simulation {
    pub fn get_owner_key(&self, node: NodeIndex) -> &SigningKey {
        &self.chain.owners[self.nodes[node].owner]
    }

    fn sign_action(
        &mut self,
        key: &SigningKey,
        action: Action,
        lifetime_ms: u64,
    ) -> VerifiedTransaction {
        self.clients.nonce += 1;
        let body = TransactionBody {
            sender: key.get_public_key(),
            nonce: Nonce(self.clients.nonce),
            expires_at_ms: GENESIS_TIME_MS + self.now.as_millis() as u64 + lifetime_ms,
            action,
        };
        let transaction = body.sign(&self.chain.chain_id, key);
        transaction.verify(&self.chain.chain_id).expect("the transaction is well formed")
    }

    /// Signs `action` with the key of `owner`, and submits it until it is resolved.
    pub fn submit_action(&mut self, owner: usize, action: Action) -> TransactionId {
        self.submit_signed_action(&self.chain.clone().owners[owner], action)
    }

    /// Signs `action` with `key`, and submits it until it is resolved.
    pub fn submit_signed_action(&mut self, key: &SigningKey, action: Action) -> TransactionId {
        let transaction = self.sign_action(key, action, LONG_EXPIRY_MS);
        let id = transaction.get_id();
        self.clients.unresolved.insert(id, (transaction, self.now));
        id
    }

    fn sample_transfer(&mut self) -> VerifiedTransaction {
        let [sender, recipient] =
            [(); 2].map(|()| self.randomness.sample_index(self.chain.owners.len()));
        let amount = Amount(if self.randomness.sample_chance(5) { 1 << 100 } else { 1000 });
        let recipient = self.chain.get_account(recipient);
        let lifetime_ms = if self.randomness.sample_chance(10) { 400 } else { LONG_EXPIRY_MS };
        self.sign_action(
            &self.chain.clone().owners[sender],
            Action::Transfer { recipient, amount, reference: String::new() },
            lifetime_ms,
        )
    }

    /// Returns a transfer that succeeds and does not expire during a run.
    pub(crate) fn sign_valid_transfer(&mut self) -> VerifiedTransaction {
        self.sign_transfer("")
    }

    pub(crate) fn sign_transfer(&mut self, reference: &str) -> VerifiedTransaction {
        let [sender, recipient] =
            [(); 2].map(|()| self.randomness.sample_index(self.chain.owners.len()));
        let (recipient, reference) = (self.chain.get_account(recipient), reference.to_owned());
        let action = Action::Transfer { recipient, amount: Amount(1000), reference };
        self.sign_action(&self.chain.clone().owners[sender], action, LONG_EXPIRY_MS)
    }

    /// Submits `transactions` to `node` once.
    pub fn submit_transactions(&mut self, node: NodeIndex, transactions: Vec<VerifiedTransaction>) {
        self.post_input(node, PayloadInput::Submit(transactions));
    }

    /// Submits `count` transfers to `node` at once, and never again. Some fail or expire early.
    pub fn submit_burst(&mut self, node: NodeIndex, count: usize) {
        let transfers = (0..count).map(|_| self.sample_transfer()).collect();
        self.submit_transactions(node, transfers);
    }

    /// Submits `count` transfers to `node` once. None of them expires, so all should commit.
    pub fn submit_transfers(&mut self, node: NodeIndex, count: usize) -> Vec<TransactionId> {
        let transfers: Vec<_> = (0..count).map(|_| self.sign_valid_transfer()).collect();
        let ids = transfers.iter().map(VerifiedTransaction::get_id).collect();
        self.submit_transactions(node, transfers);
        ids
    }

    /// Returns the read's id, unless the node is down.
    pub fn send_read(&mut self, node: NodeIndex) -> Option<u64> {
        let height = self.get_model().get_height();
        let process = self.nodes[node].process.as_mut()?;
        let read_id = process.read_heights.len() as u64;
        process.read_heights.push(height);
        self.post_input(node, PayloadInput::Read { read_id });
        Some(read_id)
    }

    /// Counts the reads that the node's current process has served.
    pub fn count_served_reads(&self, node: NodeIndex) -> usize {
        self.nodes[node].process.as_ref().map_or(0, |process| process.completed_read_count)
    }

    fn submit_to_any_node(&mut self, transaction: VerifiedTransaction) {
        let node = self.randomness.sample_index(self.nodes.len());
        self.post_input(node, PayloadInput::Submit(vec![transaction]));
    }

    pub(crate) fn send_request(&mut self) {
        let is_due = self.now >= self.clients.next_request_at;
        if is_due {
            self.clients.next_request_at =
                self.now + self.randomness.sample_duration(2 * self.config.request_interval);
        }
        let delay = RESUBMIT_INTERVAL.min(self.clients.next_request_at - self.now);
        self.schedule_event(delay, Event::Request);
        if is_due && !self.clients.is_stopped {
            if self.randomness.sample_chance(60) {
                let node = self.randomness.sample_index(self.nodes.len());
                self.send_read(node);
            }
            if self.randomness.sample_chance(self.clients.insolvent_percent) {
                self.advance_insolvent_client();
            }
            if self.clients.unresolved.len() < MAX_UNRESOLVED {
                let transfer = self.sample_transfer();
                if self.randomness.sample_chance(15) {
                    self.submit_to_any_node(transfer.clone());
                }
                self.clients.unresolved.insert(transfer.get_id(), (transfer, self.now));
            }
        }
        self.abandon_unauthorized_actions();
        let mut due = Vec::new();
        for (transaction, submit_at) in self.clients.unresolved.values_mut() {
            if *submit_at <= self.now {
                *submit_at = self.now + RESUBMIT_INTERVAL;
                due.push(transaction.clone());
            }
        }
        due.into_iter().for_each(|transaction| self.submit_to_any_node(transaction));
    }
}
