//! With a fee, an honest leader's blocks have only paid transfers, and what it omits harms nobody else.
//!
//! Each test has a sender that refutes one of the designs in `journal/bugs/unfunded-transfers-in-blocks.md`.

use handoff_crypto::{SigningKey, hash_parts};
use handoff_engine::{ActorId, Message};
use handoff_types::{Action, Amount, Channel, VerifiedTransaction, encode};

use crate::admission::{create_lan_config, sign_action};
use crate::*;

const FEE: u128 = 3;
const LIFETIME_MS: u64 = 60_000;
const BLOCK_INTERVAL: Duration = Duration::from_millis(25);

struct Network {
    simulation: Simulation,
    /// The number of complaints and inclusion requests that the nodes have sent.
    complaint_count: Rc<RefCell<usize>>,
    next_nonce: u64,
    /// Other clients get their responses within this time.
    max_latency: Duration,
}

impl Network {
    fn start(config: Config, max_latency: Duration) -> Result<Self, Violation> {
        let mut simulation =
            start_configured_network(Config { transaction_fee: Amount(FEE), ..config })?;
        // The first placement changes the leader.
        simulation.run_for(5 * SECOND)?;
        let complaint_count = filter_with_state(&mut simulation, |count: &mut usize, packet| {
            *count += usize::from(matches!(
                packet.content,
                Content::Consensus(
                    Message::InclusionRequest(_)
                        | Message::Consensus(ConsensusMessage::Complaint(_))
                )
            ));
            Verdict::Deliver
        });
        simulation.start_probes(&list_nodes(&simulation), BLOCK_INTERVAL);
        Ok(Self { simulation, complaint_count, next_nonce: 0, max_latency })
    }

    fn sign_transfer(
        &mut self,
        sender: &SigningKey,
        recipient: &SigningKey,
        amount: u128,
        lifetime_ms: u64,
    ) -> VerifiedTransaction {
        self.next_nonce += 1;
        let (recipient, reference) = (recipient.get_public_key(), String::new());
        let action = Action::Transfer { recipient, amount: Amount(amount), reference };
        sign_action(&self.simulation, sender, (self.next_nonce, lifetime_ms), action)
    }

    /// Returns `count` transfers of 1 from `sender` to an owner.
    fn sign_payments(&mut self, sender: &SigningKey, count: usize) -> Vec<VerifiedTransaction> {
        let owner = self.get_owner();
        (0..count).map(|_| self.sign_transfer(sender, &owner, 1, LIFETIME_MS)).collect()
    }

    fn get_owner(&self) -> SigningKey {
        self.simulation.get_owner_key(0).clone()
    }

    fn create_account(&mut self, balance: u128) -> Result<SigningKey, Violation> {
        let key =
            SigningKey::from_seed(&hash_parts(&[b"sender", &self.next_nonce.to_le_bytes()]).0);
        let funding = self.sign_transfer(&self.get_owner(), &key, balance, LIFETIME_MS);
        self.simulation.submit_transactions(0, vec![funding]);
        self.simulation.run_for(self.max_latency).map(|()| key)
    }

    /// Sends `transfers` to every node in the stream of a peer, which has no admission.
    fn inject_stream(&mut self, peer: &SigningKey, transfers: Vec<VerifiedTransaction>) {
        let transfers =
            Vec::from_iter(transfers.into_iter().map(VerifiedTransaction::into_transaction));
        let bytes = encode(&Message::Stream(transfers.into()));
        for node in list_nodes(&self.simulation) {
            self.simulation.inject_from_unstaked_peer(
                peer.get_public_key(),
                node,
                Channel::Consensus,
                bytes.clone().into(),
            );
        }
    }

    fn submit_to_all(&mut self, sender: &SigningKey, count: usize) {
        for node in list_nodes(&self.simulation) {
            let payments = self.sign_payments(sender, count);
            self.simulation.submit_transactions(node, payments);
        }
    }

    fn finish_test(mut self) -> Outcome {
        let summary = self.simulation.finish_probes(self.max_latency)?;
        self.simulation.run_for(3 * SECOND)?;
        let model = self.simulation.get_model();
        println!(
            "{} entries, {} unpaid transfers; {summary}",
            model.log.len(),
            model.skipped_count
        );
        assert_eq!(model.skipped_count, 0, "blocks have unpaid transfers");
        assert_eq!((*self.complaint_count.borrow(), summary.refusal_count), (0, 0));
        Ok(())
    }
}

/// Runs `send_transfers` in one region and in five.
fn check_networks(send_transfers: impl Fn(&mut Network) -> Outcome) -> Outcome {
    let wide_config = Config { regions: Some(Regions::load_benchmark()), ..create_lan_config(20) };
    for (config, max_latency) in [(create_lan_config(7), SECOND / 4), (wide_config, SECOND)] {
        let mut network = Network::start(config, max_latency)?;
        send_transfers(&mut network)?;
        network.finish_test()?;
    }
    Ok(())
}

#[test]
fn a_peer_with_one_fee_gets_one_transfer_into_blocks() -> Outcome {
    check_networks(|network| {
        let sender = network.create_account(FEE)?;
        let payments = network.sign_payments(&sender, 300);
        network.inject_stream(&sender, payments);
        network.simulation.run_for(SECOND)
    })
}

/// The sweep precedes the other transfers by up to 300 ms, so it is in the same block or an earlier one.
#[test]
fn a_sender_that_empties_its_account_elsewhere_gets_no_unpaid_transfer_into_blocks() -> Outcome {
    check_networks(|network| {
        for delay_ms in [0, 10, 30, 100, 300] {
            let (sender, owner) = (network.create_account(1000)?, network.get_owner());
            let sweep = network.sign_transfer(&sender, &owner, 1000 - FEE, LIFETIME_MS);
            network.inject_stream(&sender, vec![sweep]);
            network.simulation.run_for(Duration::from_millis(delay_ms))?;
            network.submit_to_all(&sender, 20);
        }
        Ok(())
    })
}

/// Only a credit in the same block lets the sweep succeed.
#[test]
fn a_sweep_above_the_committed_balance_is_counted_if_a_credit_precedes_it() -> Outcome {
    check_networks(|network| {
        let (sender, owner) = (network.create_account(1000)?, network.get_owner());
        let mut transfers = vec![
            network.sign_transfer(&owner, &sender, 500, LIFETIME_MS),
            network.sign_transfer(&sender, &owner, 1500 - FEE, LIFETIME_MS),
        ];
        transfers.extend(network.sign_payments(&sender, 50));
        network.inject_stream(&sender, transfers);
        network.simulation.run_for(SECOND)
    })
}

/// In each block interval, a peer streams what `sign_stream` returns, while the sender has transfers
/// pending on every node.
fn check_sustained_stream(
    sign_stream: impl Fn(&mut Network, &SigningKey, u64) -> Vec<VerifiedTransaction>,
) -> Outcome {
    check_networks(|network| {
        let sender = network.create_account(100_000)?;
        for step in 0..160 {
            let transfers = sign_stream(network, &sender, step);
            network.inject_stream(&sender, transfers);
            if step % 20 == 5 {
                network.submit_to_all(&sender, 10);
            }
            network.simulation.run_for(BLOCK_INTERVAL)?;
        }
        Ok(())
    })
}

#[test]
fn a_sender_that_moves_its_balance_out_and_in_causes_no_complaint() -> Outcome {
    check_sustained_stream(|network, sender, _| {
        let owner = network.get_owner();
        vec![
            network.sign_transfer(sender, &owner, 60_000, LIFETIME_MS),
            network.sign_transfer(&owner, sender, 60_000, LIFETIME_MS),
        ]
    })
}

/// The proposer must assume that each sweep succeeds, and the log shows a rejection.
#[test]
fn sweeps_that_are_rejected_cause_no_complaint() -> Outcome {
    check_sustained_stream(|network, sender, _| {
        let owner = network.get_owner();
        vec![
            network.sign_transfer(sender, &owner, 40_000, LIFETIME_MS),
            network.sign_transfer(&owner, sender, 40_000, LIFETIME_MS),
            network.sign_transfer(sender, &owner, 130_000, LIFETIME_MS),
        ]
    })
}

#[test]
fn sweeps_that_expire_before_their_block_cause_no_complaint() -> Outcome {
    check_sustained_stream(|network, sender, step| {
        let owner = network.get_owner();
        vec![network.sign_transfer(sender, &owner, 60_000, step % 40)]
    })
}

#[test]
fn short_lifetimes_cause_no_unpaid_transfer_and_no_complaint() -> Outcome {
    check_networks(|network| {
        let (sender, owner) = (network.create_account(100_000)?, network.get_owner());
        for step in 0..80 {
            for node in list_nodes(&network.simulation) {
                let transfer = network.sign_transfer(&sender, &owner, 1, 5 * step);
                network.simulation.submit_transactions(node, vec![transfer]);
            }
            network.simulation.run_for(BLOCK_INTERVAL)?;
        }
        Ok(())
    })
}

/// The sender's omitted transfers exceed the credit of node 1, whose other client sends far more than the quota.
#[test]
fn omitted_transfers_do_not_limit_the_other_clients_of_their_origin() -> Outcome {
    let config = Config { regions: Some(Regions::load_benchmark()), ..create_lan_config(20) };
    let mut network = Network::start(config, SECOND)?;
    let (sender, owner) = (network.create_account(100_000)?, network.get_owner());
    let mut batches = std::collections::VecDeque::new();
    for step in 0..160 {
        let transfers = [(&sender, &owner), (&owner, &sender)]
            .map(|(from, to)| network.sign_transfer(from, to, 90_000, LIFETIME_MS));
        network.inject_stream(&sender, transfers.into());
        let mut payments = network.sign_payments(&owner, 25);
        batches.push_back(Vec::from_iter(payments.iter().map(VerifiedTransaction::get_id)));
        payments.extend(network.sign_payments(&sender, if step % 40 == 5 { 1500 } else { 0 }));
        network.simulation.submit_transactions(1, payments);
        network.simulation.run_for(BLOCK_INTERVAL)?;
        let positions = &network.simulation.get_model().positions;
        batches.retain(|ids| !ids.iter().all(|id| positions.contains_key(id)));
        assert!(batches.len() <= 40, "at step {step}, {} batches are pending", batches.len());
    }
    network.finish_test()
}

#[test]
fn a_sender_spends_its_whole_balance_through_all_nodes_at_once() -> Outcome {
    check_networks(|network| {
        let count = 50 * network.simulation.get_node_count();
        let sender = network.create_account(count as u128 * (1 + FEE))?;
        network.submit_to_all(&sender, 50);
        network.simulation.run_for(network.max_latency)?;
        let entries = network.simulation.get_model().log.iter();
        let successes = entries.filter(|entry| {
            entry.transaction.body.sender == sender.get_public_key()
                && entry.outcome == handoff_types::Outcome::Transferred
        });
        assert_eq!(successes.count(), count);
        Ok(())
    })
}

#[test]
fn overdrafts_commit_together() -> Outcome {
    check_networks(|network| {
        let (sender, owner) = (network.create_account(1000)?, network.get_owner());
        let overdrafts = Vec::from_iter(
            (0..100).map(|_| network.sign_transfer(&sender, &owner, 1000, LIFETIME_MS)),
        );
        let ids = Vec::from_iter(overdrafts.iter().map(VerifiedTransaction::get_id));
        network.simulation.submit_transactions(1, overdrafts);
        network.simulation.run_for(network.max_latency)?;
        assert!(ids.iter().all(|id| network.simulation.get_model().positions.contains_key(id)));
        Ok(())
    })
}

/// A new leader's state can lack a credit after which its predecessor has already proposed a sweep.
#[test]
fn a_sweep_at_the_end_of_a_term_is_counted_by_the_next_leader() -> Outcome {
    let mut config = Config { regions: Some(Regions::load_benchmark()), ..create_lan_config(7) };
    config.chain.leader_term_rounds = 20;
    let mut network = Network::start(config, 2 * SECOND)?;
    let fault = Fault::SlowActor { actor_id: ActorId::Executor, max_delay: 3 * BLOCK_INTERVAL };
    network.simulation.inject_fault(&[1, 3, 5], fault, INDEFINITELY)?;
    let (owner, mut streams) = (network.get_owner(), Vec::new());
    for step in 0..240_u8 {
        let sender = SigningKey::from_seed(&[step; 32]);
        let funding = network.sign_transfer(&owner, &sender, 100, LIFETIME_MS);
        network.simulation.submit_transactions(0, vec![funding]);
        let mut transfers = vec![network.sign_transfer(&sender, &owner, 100 - FEE, LIFETIME_MS)];
        transfers.extend(network.sign_payments(&sender, 2));
        streams.push((sender, transfers));
        for (sender, transfers) in streams.iter().rev().take(30) {
            network.inject_stream(sender, transfers.clone());
        }
        network.simulation.run_for(BLOCK_INTERVAL)?;
    }
    network.finish_test()
}
