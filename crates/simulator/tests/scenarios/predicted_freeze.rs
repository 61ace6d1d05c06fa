//! A DKG that starts before its freeze has committed.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_dkg::Message;
use handoff_simulator::{Config, Content, Regions};
use handoff_types::{Action, Hash, Nonce, Stake, TransactionBody, TransactionId};

use crate::*;

/// This exceeds the opening balance of an owner.
const STAKE: u64 = 1 << 41;
const EPOCH_DURATION: Duration = Duration::from_secs(8);
/// A stake change is proposed in less than this time, and commits in more.
const CHANGE_LEAD: Duration = Duration::from_millis(100);

#[derive(Default)]
struct Dealings {
    session_ids: BTreeSet<Hash>,
    request_count: usize,
}

/// Returns at the first dealing. A validator sets its stake to `stake` shortly before the freeze block.
fn run_until_dealing(
    stake: u64,
) -> Result<(Simulation, TransactionId, Rc<RefCell<Dealings>>), Violation> {
    let mut config = Config::with_default_parameters(1, vec![STAKE; 10]);
    config.chain.epoch_duration_ms = EPOCH_DURATION.as_millis() as u64;
    config.regions = Some(Regions::load_benchmark());
    let mut simulation = start_configured_network(config)?;
    // Blocks with transfers are at most one block interval apart.
    simulation.start_probes(&[0], Duration::from_millis(10));
    wait_for_blocks(&mut simulation, 10)?;
    let dealings = filter_with_state(&mut simulation, |dealings: &mut Dealings, packet| {
        match packet.content {
            Content::Keys(Message::Dealing { session_id, .. }) => {
                dealings.session_ids.insert(*session_id);
            }
            Content::Keys(Message::DealingRequest { .. }) => dealings.request_count += 1,
            _ => {}
        }
        Verdict::Deliver
    });
    let status = simulation.get_status(0).expect("the node is running");
    let freeze_ms = status.head_state.get_freeze_time_ms().expect("the phase is active");
    let chain_id = status.view.session.chain_id;
    let change_at = Duration::from_millis(freeze_ms - GENESIS_TIME_MS) - CHANGE_LEAD;
    simulation.run_for(change_at - simulation.get_time())?;
    let (key, action) = (simulation.get_owner_key(1), Action::SetStake { stake: Stake(stake) });
    let (sender, expires_at_ms) = (key.get_public_key(), freeze_ms + 5000);
    let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms, action };
    let change = body.sign(&chain_id, key).verify(&chain_id).expect("the signature is valid");
    let (id, leader) = (change.get_id(), simulation.find_leader().expect("the chain has a leader"));
    simulation.submit_transactions(leader, vec![change]);
    simulation.run_until(TIMEOUT, |_| !dealings.borrow().session_ids.is_empty())?;
    assert_eq!(get_phase(&simulation), (0, Stage::Active));
    assert!(!simulation.get_model().positions.contains_key(&id), "the change has committed");
    Ok((simulation, id, dealings))
}

fn sum_current_stake(simulation: &Simulation) -> u128 {
    simulation.get_model().get_current().validators.get_total_stake()
}

#[test]
fn the_dkg_starts_before_the_freeze_commits_and_includes_an_uncommitted_stake_change() -> Outcome {
    let (mut simulation, _, dealings) = run_until_dealing(STAKE + 1)?;
    wait_for_handoffs(&mut simulation, 1)?;
    assert_eq!(sum_current_stake(&simulation), u128::from(10 * STAKE + 1));
    assert_eq!(dealings.borrow().session_ids.len(), 1);
    simulation.finish_probes(TIMEOUT).map(drop)
}

#[test]
fn the_committed_session_replaces_a_wrong_prediction_without_a_timeout() -> Outcome {
    // The prediction assumes that the owner can pay for this stake.
    let (mut simulation, id, dealings) = run_until_dealing(2 * STAKE)?;
    wait_for_handoffs(&mut simulation, 1)?;
    assert!(simulation.get_model().positions.contains_key(&id));
    assert_eq!(sum_current_stake(&simulation), u128::from(10 * STAKE));
    let Dealings { session_ids, request_count } = dealings.take();
    assert_eq!((session_ids.len(), request_count), (2, 0));
    simulation.finish_probes(TIMEOUT).map(drop)
}
