//! The limits and the order of stake changes.

use std::ops::Range;
use std::time::Duration;

use handoff_chain::Refusal;
use handoff_crypto::SigningKey;
use handoff_mempool::{
    Class, CommittedState, Conditions, InclusionBound, Item, Lateness, Mempool, Resolution, Segment,
};
use handoff_types::{
    Action, Block, ChainId, Nonce, Payload, Position, Randomness, Transaction, TransactionBody,
    TransactionId,
};

use crate::{
    BOUND, ExpiryLimitState, FUNDED, REFUSAL, TUNING, UNFUNDED, VALIDATOR_COUNT, build_block,
    build_entries, build_route, create_mempool, enqueue_transfers, propose_nonces, sign_actions,
    sign_transfers, take_admissions, take_segment, verify_in_state,
};

/// The mempool does not verify key proofs.
fn build_rotation() -> Action {
    let keys = borsh::BorshDeserialize::deserialize_reader(&mut std::io::repeat(0));
    Action::RotateKeys { keys: keys.expect("keys and proofs are byte arrays") }
}

fn enqueue_actions(mempool: &mut Mempool, peer: u8, nonces: Range<usize>, action: &Action) {
    let transactions = sign_actions(peer, nonces, action).into_iter();
    let items = transactions.map(|change| (Class::StakeChange, Item::Transaction(change)));
    mempool.enqueue_items(build_route(peer, true), items, FUNDED);
}

#[test]
fn a_block_has_at_most_four_key_proofs_and_keeps_the_order_of_a_lane() {
    let mut mempool = create_mempool(0);
    enqueue_actions(&mut mempool, 1, 0..8, &build_rotation());
    enqueue_actions(&mut mempool, 1, 8..30, &Action::Leave {});
    enqueue_transfers(&mut mempool, build_route(1, true), sign_transfers(1, 100..101));
    assert_eq!(propose_nonces(&mut mempool), [0, 1, 2, 3, 100]);
    assert_eq!(propose_nonces(&mut mempool), Vec::from_iter(4..20));
}

#[test]
fn key_proofs_in_two_lanes_of_every_node_make_no_stake_change_overdue() {
    let (mut leader, mut origin) = (create_mempool(0), create_mempool(1));
    for peer in 1..=2 * VALIDATOR_COUNT as u8 {
        enqueue_actions(&mut leader, peer, 1..3, &build_rotation());
    }
    enqueue_actions(&mut leader, 0, 0..1, &Action::Leave {});
    origin.submit_transactions(sign_actions(0, 0..1, &Action::Leave {}), FUNDED);
    assert_eq!(take_segment(&mut origin, Duration::ZERO).count_items(), 1);
    // In a large set, the timeout is short beside the time that the quota allows.
    let bound = InclusionBound { timeout: BOUND.block_interval, ..BOUND };
    for round in (1_u32..).take_while(|_| !propose_nonces(&mut leader).contains(&0)) {
        let now = round * bound.block_interval;
        origin.record_proposal(&build_block(round.into(), Segment::default()), now);
        origin.arrivals.committed_at = now;
        let report = origin.check_inclusion(bound, Conditions { now, ..FUNDED });
        assert_eq!(report.lateness, Lateness::Timely, "round {round}");
    }
}

#[test]
fn a_stake_change_overtakes_the_unsent_key_proofs_of_many_senders() {
    let mut mempool = create_mempool(1000);
    let rotations = (1..=100).flat_map(|seed| sign_actions(seed, 0..1, &build_rotation()));
    let leave = sign_actions(0, 0..1, &Action::Leave {}).remove(0);
    mempool.submit_transactions(rotations.chain([leave.clone()]).collect(), FUNDED);
    let sent = take_segment(&mut mempool, Duration::ZERO).transactions;
    assert!(sent.contains(leave.get_transaction()));
}

#[test]
fn the_first_key_proof_of_a_sender_overtakes_the_backlogs_of_other_senders() {
    let mut mempool = create_mempool(1000);
    let backlogs = (1..=4).flat_map(|seed| sign_actions(seed, 0..16, &build_rotation()));
    mempool.submit_transactions(backlogs.collect(), FUNDED);
    let rotation = sign_actions(0, 0..1, &build_rotation()).remove(0);
    mempool.submit_transactions(vec![rotation.clone()], FUNDED);
    let sent = take_segment(&mut mempool, Duration::ZERO).transactions;
    let index = sent.iter().position(|transaction| transaction == rotation.get_transaction());
    assert!(index.is_some_and(|index| index <= 2 * 4), "index {index:?} of {}", sent.len());
}

/// Commits `block` with a log entry for each transaction.
fn execute_block(mempool: &mut Mempool, block: &Block, conditions: Conditions) {
    let ids = Vec::from_iter(block.payload.iter_ids(&ChainId::from_name("test")));
    let entries = build_entries(block);
    mempool.record_commit(block, ids.iter().zip(&entries), conditions.state, conditions.now);
    mempool.follow_state(conditions);
}

/// Commits every segment in a block, and returns the transactions in the order of their sending.
fn drain_stream(mempool: &mut Mempool, conditions: Conditions) -> Vec<Transaction> {
    let segments = (1_u32..).map_while(|round| {
        let (now, mut segment) = (round * BOUND.block_interval, Segment::default());
        segment.extend(mempool.take_sendable(Conditions { now, ..conditions }).0);
        let block = build_block(round.into(), segment.clone());
        mempool.record_proposal(&block, now);
        execute_block(mempool, &block, Conditions { now, ..conditions });
        (segment.count_items() > 0).then_some(segment.transactions)
    });
    segments.flatten().collect()
}

#[test]
fn a_node_sends_the_stake_changes_of_a_sender_in_the_order_of_their_submission() {
    let mut mempool = create_mempool(1000);
    let others = (1..=100).flat_map(|seed| sign_actions(seed, 0..1, &build_rotation()));
    let own = [sign_actions(0, 1..3, &build_rotation()), sign_actions(0, 3..4, &Action::Leave {})];
    mempool.submit_transactions(others.chain(own.concat()).collect(), FUNDED);
    let nonces = drain_stream(&mut mempool, FUNDED).into_iter().map(|sent| sent.body.nonce.0);
    assert_eq!(nonces.filter(|nonce| *nonce > 0).collect::<Vec<_>>(), [1, 2, 3]);
}

#[test]
fn stake_changes_keep_their_order_at_a_leader_that_executes_the_first_credit_late() {
    let (mut leader, mut origin) = (create_mempool(0), create_mempool(1000));
    let (mut changes, mut nonces) = (sign_actions(0, 1..5, &Action::Leave {}).into_iter(), vec![]);
    for round in 1..=20_u32 {
        let now = round * BOUND.timeout;
        let conditions = Conditions { now, ..FUNDED };
        origin.submit_transactions(Vec::from_iter(changes.next()), conditions);
        let mut segment = take_segment(&mut origin, now);
        segment.extend(origin.check_inclusion(BOUND, conditions).resent_items);
        let leader_conditions =
            if round == 1 { Conditions { now, ..UNFUNDED } } else { conditions };
        leader.receive_segment(build_route(1, true), segment, leader_conditions);
        verify_in_state(&mut leader, leader_conditions);
        let mut payload = Payload::default();
        leader.fill_payload(&mut payload, TUNING.min_block_bytes, leader_conditions);
        nonces.extend(payload.transactions.iter().map(|change| change.body.nonce.0));
        let block = build_block(round.into(), payload.transactions.into());
        execute_block(&mut origin, &block, conditions);
    }
    assert_eq!(nonces, [1, 2, 3, 4]);
}

#[test]
fn a_stake_change_does_not_overtake_one_of_its_sender_in_an_orphaned_block() {
    let mut mempool = create_mempool(1000);
    mempool.submit_transactions(sign_actions(0, 1..2, &Action::Leave {}), FUNDED);
    let orphan = build_block(0, take_segment(&mut mempool, Duration::ZERO));
    mempool.record_proposal(&orphan, Duration::ZERO);
    mempool.submit_transactions(sign_actions(0, 2..3, &Action::Leave {}), FUNDED);
    assert_eq!(take_segment(&mut mempool, BOUND.block_interval).count_items(), 0);
    mempool.follow_branch(&[], FUNDED);
    let nonces = drain_stream(&mut mempool, FUNDED).into_iter().map(|sent| sent.body.nonce.0);
    assert_eq!(Vec::from_iter(nonces), [1, 2]);
}

#[test]
fn a_stake_change_does_not_overtake_one_of_its_sender_that_waits_for_a_barrier() {
    let (mut mempool, mut randomness) = (create_mempool(1000), Randomness::from_seed(1));
    mempool.submit_transactions(sign_actions(0, 1..2, &build_rotation()), UNFUNDED);
    mempool.sample_barrier(Duration::ZERO, &mut randomness);
    mempool.submit_transactions(sign_actions(0, 2..3, &Action::Leave {}), FUNDED);
    // Neither a transfer nor another sender's change waits.
    let others = [sign_actions(1, 3..4, &Action::Leave {}), sign_transfers(0, 4..5)];
    mempool.submit_transactions(others.concat(), FUNDED);
    for (round, expected_nonces) in [(1, vec![3, 4]), (2, vec![1]), (3, vec![2])] {
        let now = round * BOUND.timeout;
        let block = build_block(round.into(), take_segment(&mut mempool, now));
        let nonces = block.payload.transactions.iter().map(|sent| sent.body.nonce.0);
        assert_eq!(Vec::from_iter(nonces), expected_nonces);
        execute_block(&mut mempool, &block, Conditions { now, ..FUNDED });
        mempool.sample_barrier(now, &mut randomness);
    }
}

#[test]
fn a_stake_change_does_not_overtake_one_of_its_sender_that_waits_for_several_barriers() {
    let (mut mempool, mut randomness) = (create_mempool(1000), Randomness::from_seed(1));
    let (key, chain_id) = (SigningKey::from_seed(&[0; 32]), ChainId::from_name("test"));
    let mut changes = sign_actions(0, 1..2, &Action::Leave {});
    let body = changes[0].get_transaction().body.clone();
    let body = TransactionBody { nonce: Nonce(2), expires_at_ms: 30_000, ..body };
    changes.push(body.sign(&chain_id, &key).verify(&chain_id).expect("the change is valid"));
    let old_head = Conditions { state: &ExpiryLimitState(57_000), max_expiry_ms: 62_000, ..FUNDED };
    mempool.submit_transactions(changes, old_head);
    let mut nonces = Vec::new();
    for (round, conditions) in (1..).zip([old_head, old_head, FUNDED, FUNDED, FUNDED]) {
        let now = Duration::from_secs(round);
        mempool.sample_barrier(now, &mut randomness);
        let block = build_block(round, take_segment(&mut mempool, now));
        nonces.extend(block.payload.transactions.iter().map(|sent| sent.body.nonce.0));
        execute_block(&mut mempool, &block, Conditions { now, ..conditions });
    }
    assert_eq!(nonces, [1, 2]);
}

/// A state that refuses odd nonces, and predicts the rejection of every nonce except its own.
struct RejectingState(Option<Nonce>);

impl CommittedState for RejectingState {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, transaction: &Transaction) -> Result<(), Refusal> {
        if transaction.body.nonce.0.is_multiple_of(2) { Ok(()) } else { Err(REFUSAL) }
    }

    fn predict_rejection(&self, transaction: &Transaction) -> bool {
        Some(transaction.body.nonce) != self.0
    }
}

#[test]
fn a_stake_change_is_sent_despite_a_predicted_rejection_and_an_evicted_predecessor() {
    let conditions = Conditions { state: &RejectingState(None), ..FUNDED };
    for has_snapshot in [false, true] {
        let mut mempool = create_mempool(1000);
        mempool.submit_transactions(sign_actions(0, 1..8, &Action::Leave {}), FUNDED);
        if has_snapshot {
            mempool.record_snapshot(Default::default(), conditions);
        }
        let sent = drain_stream(&mut mempool, conditions);
        assert_eq!(Vec::from_iter(sent.iter().map(|change| change.body.nonce.0)), [2, 4, 6]);
        mempool.submit_transactions(sign_actions(0, 8..9, &Action::Leave {}), FUNDED);
        assert_eq!(take_segment(&mut mempool, BOUND.timeout).count_items(), 1);
    }
}

#[test]
fn predicted_rejections_leave_capacity_for_transfers_and_other_stake_changes() {
    let mut mempool = create_mempool(160);
    let burst = (1..=200).flat_map(|seed| sign_actions(seed, 0..1, &Action::Leave {}));
    mempool.submit_transactions(
        burst.collect(),
        Conditions { state: &RejectingState(None), ..FUNDED },
    );
    assert_eq!(take_admissions(&mut mempool).last(), Some(&Err(Resolution::Overloaded)));
    let others = [sign_transfers(0, 0..1), sign_actions(0, 0..1, &Action::Leave {})];
    mempool.submit_transactions(others.concat(), FUNDED);
    assert_eq!(take_admissions(&mut mempool), [Ok(()), Ok(())]);
}

#[test]
fn an_invalid_unsent_stake_change_does_not_block_the_next_one_of_its_sender() {
    let mut mempool = create_mempool(1000);
    mempool.submit_transactions(sign_actions(0, 1..2, &Action::Leave {}), FUNDED);
    let conditions =
        Conditions { state: &RejectingState(None), now: TUNING.max_queue_delay, ..FUNDED };
    mempool.submit_transactions(sign_actions(0, 2..3, &Action::Leave {}), conditions);
    assert_eq!(take_admissions(&mut mempool), [Ok(()), Ok(())]);
    assert_eq!((mempool.take_resolutions().len(), mempool.count_pending()), (1, 1));
}

#[test]
fn a_stake_change_leaves_the_backlog_once_its_rejection_is_no_longer_predicted() {
    let mut mempool = create_mempool(1000);
    let burst = (1..=200).flat_map(|seed| sign_actions(seed, 0..1, &Action::Leave {}));
    let changes = burst.chain(sign_actions(0, 2..3, &Action::Leave {}));
    mempool.submit_transactions(changes.collect(), FUNDED);
    mempool.take_sendable(Conditions { state: &RejectingState(None), ..FUNDED });
    let conditions = Conditions { state: &RejectingState(Some(Nonce(2))), ..FUNDED };
    let mut in_flight = Segment::default();
    in_flight.extend(mempool.list_in_flight());
    execute_block(&mut mempool, &build_block(0, in_flight), conditions);
    let sent = drain_stream(&mut mempool, conditions);
    let index = sent.iter().position(|change| change.body.nonce == Nonce(2));
    assert!(index.is_some_and(|index| index <= 4), "index {index:?} of {}", sent.len());
}
