//! With a fee, a leader proposes only what its senders can pay for.

use std::time::Duration;

use handoff_chain::{Cost, Refusal, Spending};
use handoff_mempool::{
    Class, CommittedState, Conditions, InclusionBound, Item, Lateness, Mempool, Resolution, Segment,
};
use handoff_types::{
    Action, Amount, Barrier, Block, ChainId, Epoch, Header, Payload, Position, Round, Stake,
    Transaction, TransactionId, VerifiedTransaction,
};

use crate::{
    BOUND, FUNDED, TUNING, UNFUNDED, build_block, build_entries, build_route, create_mempool,
    sign_actions, sign_transfers, take_admissions, verify_in_state, verify_unverified_queue,
};

/// A state in which each sender can pay for one transfer.
struct SingleFeeState;

const SINGLE_FEE: Conditions = Conditions { state: &SingleFeeState, ..FUNDED };

impl CommittedState for SingleFeeState {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, _: &Transaction) -> Result<(), Refusal> {
        Ok(())
    }

    fn get_spending(&self, transaction: &Transaction) -> Option<Spending> {
        let spending = Spending { max_debit: Amount(2), balance_after_fee: Amount(1) };
        (!transaction.body.action.is_stake_change()).then_some(spending)
    }

    fn get_cost(&self, _: &Transaction) -> Option<Cost> {
        Some(Cost { fee: Amount(1), max_fee: Amount(1), amount: Amount(1), recipient: None })
    }
}

#[test]
fn a_transfer_reserves_its_funds_once_and_until_it_is_resolved() {
    let mut mempool = create_mempool(100);
    for _ in 0..2 {
        for _ in 0..2 {
            mempool.submit_transactions(sign_transfers(1, 0..2), SINGLE_FEE);
            assert_eq!(take_admissions(&mut mempool), [Ok(()), Err(Resolution::SenderOverloaded)]);
        }
        mempool.record_snapshot(Default::default(), UNFUNDED);
        assert_eq!(mempool.count_pending(), 0);
    }
}

fn enqueue_with_fee(mempool: &mut Mempool, transactions: Vec<VerifiedTransaction>, now: Duration) {
    let items = transactions.into_iter().map(|transaction| {
        let is_change = transaction.get_transaction().body.action.is_stake_change();
        (
            if is_change { Class::StakeChange } else { Class::Transfer },
            Item::Transaction(transaction),
        )
    });
    mempool.enqueue_items(build_route(1, false), items, Conditions { now, ..SINGLE_FEE });
}

fn propose_block(mempool: &mut Mempool, round: u64, conditions: Conditions) -> Block {
    let mut payload = Payload::default();
    mempool.fill_payload(&mut payload, TUNING.min_block_bytes, conditions);
    let header = Header { round: Round(round), ..Header::default() };
    let block = Block { header, payload: payload.into() };
    mempool.record_proposal(&block, conditions.now);
    block
}

/// Commits `block`, of whose transactions the first `entry_count` get an entry.
fn commit_entries(mempool: &mut Mempool, block: &Block, entry_count: usize, now: Duration) {
    let ids = Vec::from_iter(block.payload.iter_ids(&ChainId::from_name("test")).take(entry_count));
    let entries = build_entries(block);
    mempool.record_commit(block, ids.iter().zip(&entries), SINGLE_FEE.state, now);
    mempool.follow_state(Conditions { now, ..SINGLE_FEE });
}

#[test]
fn a_leader_proposes_only_those_transfers_of_a_peer_that_the_sender_can_pay_for() {
    let mut mempool = create_mempool(0);
    enqueue_with_fee(&mut mempool, sign_transfers(1, 0..100), Duration::ZERO);
    let count = propose_block(&mut mempool, 1, SINGLE_FEE).payload.transactions.len();
    assert_eq!(count, 1, "the block has transfers whose fees the sender cannot pay");
    assert!(!mempool.has_payload());
}

#[test]
fn a_debit_counts_until_its_block_is_executed_or_orphaned_whoever_proposed_it() {
    let stake_change = sign_actions(1, 0..1, &Action::SetStake { stake: Stake(1) });
    for (debit, is_own, is_orphaned) in [
        (sign_transfers(1, 0..1), true, false),
        (sign_transfers(1, 0..1), true, true),
        (sign_transfers(1, 0..1), false, false),
        (sign_transfers(1, 0..1), false, true),
        (stake_change, false, false),
    ] {
        let (mut mempool, mut proposer) = (create_mempool(0), create_mempool(0));
        let proposer = if is_own { &mut mempool } else { &mut proposer };
        enqueue_with_fee(proposer, debit, Duration::ZERO);
        let block = propose_block(proposer, 1, SINGLE_FEE);
        mempool.record_proposal(&block, Duration::ZERO);
        let counts = [2, 3].map(|round| {
            let now = BOUND.block_interval * round;
            enqueue_with_fee(&mut mempool, sign_transfers(1, 10..20), now);
            let count = propose_block(&mut mempool, round.into(), Conditions { now, ..SINGLE_FEE })
                .payload
                .transactions
                .len();
            match is_orphaned {
                true => mempool.follow_branch(&[], Conditions { now, ..SINGLE_FEE }),
                false => commit_entries(&mut mempool, &block, 1, now),
            }
            count
        });
        assert_eq!(counts, [0, 1], "is_own {is_own}, is_orphaned {is_orphaned}");
    }
}

/// The state before the credit that leads to [`SingleFeeState`].
struct UncreditedState;

impl CommittedState for UncreditedState {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, _: &Transaction) -> Result<(), Refusal> {
        Err(Refusal::UnpaidFee { balance: Amount(0), fee: Amount(1) })
    }

    fn get_spending(&self, _: &Transaction) -> Option<Spending> {
        Some(Spending { max_debit: Amount(1), balance_after_fee: Amount(0) })
    }

    fn get_cost(&self, transaction: &Transaction) -> Option<Cost> {
        SingleFeeState.get_cost(transaction)
    }
}

/// The previous leader had executed the sender's credit when it proposed the debits, and this one has not.
#[test]
fn a_debit_counts_if_its_proposer_had_a_newer_state() {
    let mut mempool = create_mempool(0);
    let transfers = sign_transfers(1, 0..2).into_iter().map(VerifiedTransaction::into_transaction);
    mempool.record_proposal(&build_block(1, Vec::from_iter(transfers).into()), Duration::ZERO);
    propose_block(&mut mempool, 2, Conditions { state: &UncreditedState, ..SINGLE_FEE });
    let now = BOUND.block_interval;
    enqueue_with_fee(&mut mempool, sign_transfers(1, 10..20), now);
    let block = propose_block(&mut mempool, 3, Conditions { now, ..SINGLE_FEE });
    assert_eq!(block.payload.transactions.len(), 0, "the block has an unpaid transfer");
}

#[test]
fn a_block_has_a_notice_although_a_peer_has_queued_more_barriers_than_fit() {
    let mut mempool = create_mempool(0);
    let barriers =
        (0..5000_u128).map(|index| (Class::Urgent, Item::Barrier(Barrier(index.to_le_bytes()))));
    mempool.enqueue_items(build_route(2, false), barriers, SINGLE_FEE);
    enqueue_with_fee(&mut mempool, sign_transfers(1, 0..2), Duration::ZERO);
    let block = propose_block(&mut mempool, 1, SINGLE_FEE);
    assert!(block.payload.barriers.ends_with(&build_notice_block().payload.barriers));
}

/// A state with a fee, which refuses the transactions with an odd nonce.
struct OddRefusalState;

impl CommittedState for OddRefusalState {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, transaction: &Transaction) -> Result<(), Refusal> {
        let refusal = Refusal::UnboundSignature { first_epoch: Epoch(0) };
        if transaction.body.nonce.0.is_multiple_of(2) { Ok(()) } else { Err(refusal) }
    }

    fn get_cost(&self, transaction: &Transaction) -> Option<Cost> {
        SingleFeeState.get_cost(transaction)
    }
}

#[test]
fn with_a_fee_a_refused_transfer_is_never_proposed_and_only_a_validator_has_it_verified() {
    let conditions = Conditions { state: &OddRefusalState, ..FUNDED };
    for (is_staked, expected_count) in [(true, 4), (false, 2)] {
        let mut mempool = create_mempool(0);
        let transfers =
            sign_transfers(1, 0..4).into_iter().map(VerifiedTransaction::into_transaction);
        mempool.receive_segment(
            build_route(1, is_staked),
            Vec::from_iter(transfers).into(),
            conditions,
        );
        assert_eq!(verify_in_state(&mut mempool, conditions), expected_count);
        let block = propose_block(&mut mempool, 1, conditions);
        let nonces =
            Vec::from_iter(block.payload.transactions.iter().map(|transfer| transfer.body.nonce.0));
        assert_eq!(nonces, [0, 2]);
    }
}

/// This is the remainder that `docs/guarantees.md` names.
#[test]
fn only_stake_changes_and_expiries_within_the_clock_margin_are_proposed_unpaid() {
    let transfers = sign_transfers(1, 0..100);
    for (transactions, time_ms, max_expiry_ms, expected_count) in [
        (sign_actions(1, 0..100, &Action::Leave {}), 0, 100_000, 16),
        (transfers.clone(), 0, 61_999, 100),
        (transfers.clone(), 0, 62_000, 1),
        (transfers.clone(), 59_874, 100_000, 1),
        (transfers, 59_875, 100_000, 0),
    ] {
        let mut mempool = create_mempool(0);
        enqueue_with_fee(&mut mempool, transactions, Duration::ZERO);
        let block =
            propose_block(&mut mempool, 1, Conditions { time_ms, max_expiry_ms, ..SINGLE_FEE });
        assert_eq!(block.payload.transactions.len(), expected_count, "{time_ms}, {max_expiry_ms}");
    }
}

/// Returns a block with one transfer of sender 1, and the notice that its others were dropped.
fn build_notice_block() -> Block {
    let mut leader = create_mempool(0);
    enqueue_with_fee(&mut leader, sign_transfers(1, 100..102), Duration::ZERO);
    propose_block(&mut leader, 1, SINGLE_FEE)
}

/// Sends a transfer of sender 1, and commits `block`. Returns whether the origin sends the transfer again
/// at once, and the number of blocks after which it complains about a leader that never proposes it.
fn observe_omission(block: &Block, entry_count: usize) -> (bool, Option<u32>) {
    let mut origin = create_mempool(100);
    origin.submit_transactions(sign_transfers(1, 0..1), SINGLE_FEE);
    assert_eq!(origin.take_sendable(SINGLE_FEE).0.len(), 1);
    let mut is_requeued = None;
    let complaint_round = (1..100).find(|round| {
        let conditions = Conditions { now: BOUND.block_interval * *round, ..SINGLE_FEE };
        let empty_block = build_block((*round).into(), Segment::default());
        commit_entries(
            &mut origin,
            if *round == 1 { block } else { &empty_block },
            entry_count,
            conditions.now,
        );
        is_requeued.get_or_insert(!origin.take_sendable(conditions).0.is_empty());
        origin.check_inclusion(BOUND, conditions).lateness > Lateness::Timely
    });
    (is_requeued.expect("a block has committed"), complaint_round)
}

#[test]
fn only_a_new_log_entry_of_its_sender_excuses_the_omission_of_a_transfer_and_only_once() {
    let (_, baseline) = observe_omission(&build_block(1, Segment::default()), 0);
    let (baseline, block) = (baseline.expect("the origin complains"), build_notice_block());
    // A leader that replays an old transfer, or invents a notice, gains no time.
    assert_eq!(observe_omission(&block, 0), (false, Some(baseline)));
    assert_eq!(observe_omission(&block, 1), (true, Some(baseline + 1)));
    let without_notice = build_block(1, block.payload.transactions.clone().into());
    let (is_requeued, round) = observe_omission(&without_notice, 1);
    assert!(
        !is_requeued && round.is_some_and(|round| (baseline + 2..2 * baseline).contains(&round)),
        "{round:?}"
    );
}

#[test]
fn a_standby_drops_what_a_notice_names_and_a_peer_cannot_forge_one() {
    let block = build_notice_block();
    let mut standby = create_mempool(0);
    enqueue_with_fee(&mut standby, sign_transfers(1, 0..10), Duration::ZERO);
    commit_entries(&mut standby, &block, 1, BOUND.block_interval);
    assert!(!standby.has_payload());

    let mut leader = create_mempool(0);
    let segment = Segment { barriers: block.payload.barriers.clone(), ..Segment::default() };
    leader.receive_segment(build_route(1, true), segment, FUNDED);
    verify_unverified_queue(&mut leader);
    let forged_block = propose_block(&mut leader, 1, SINGLE_FEE);
    assert_eq!(forged_block.payload.barriers, block.payload.barriers[1..]);
}

/// Returns whether an origin with a round trip of 200 ms complains about an honest leader, whose
/// predecessor has omitted the origin's transfer and committed `block` in each of its last 16 rounds.
fn complains_about_successor(block: &Block) -> bool {
    let (interval, round_trip) = (Duration::from_millis(25), Duration::from_millis(200));
    let timeout = Duration::from_millis(275) + round_trip;
    let (mut origin, mut successor) = (create_mempool(100), create_mempool(0));
    origin.submit_transactions(sign_transfers(1, 0..1), SINGLE_FEE);
    assert_eq!(origin.take_sendable(SINGLE_FEE).0.len(), 1);
    let mut bound = InclusionBound { timeout, block_interval: interval, ..Default::default() };
    let mut arrival_times = vec![round_trip];
    (1..80).any(|round| {
        let conditions = Conditions { now: interval * round, ..SINGLE_FEE };
        let now = conditions.now;
        if arrival_times.contains(&now) {
            enqueue_with_fee(&mut successor, sign_transfers(1, 0..1), now);
        }
        let (block, entry_count) = if round <= 16 {
            (block.clone(), 0)
        } else {
            bound.term_started_at = interval * 16;
            (propose_block(&mut successor, round.into(), conditions), usize::MAX)
        };
        for mempool in [&mut origin, &mut successor] {
            commit_entries(mempool, &block, entry_count, now);
        }
        let report = origin.check_inclusion(bound, conditions);
        // The predecessor's last block follows the arrival of each resend of its term.
        if round > 16 && !report.resent_items.is_empty() {
            arrival_times.push(now + round_trip);
        }
        report.lateness > Lateness::Timely
    })
}

#[test]
fn an_invented_notice_causes_no_complaint_about_the_next_leader() {
    assert!(!complains_about_successor(&build_block(1, Segment::default())));
    let has_complained = complains_about_successor(&build_notice_block());
    assert!(!has_complained, "expected no complaint about the honest successor");
}

/// Blocks omit a transfer for 80 rounds, and a new term begins after round `last_round`. Only the block
/// of `notice_round` has a notice. Returns the rounds of the new term's first resend and complaint.
fn observe_next_term(last_round: u32, notice_round: Option<u32>) -> (u32, u32) {
    let (interval, timeout) = (Duration::from_millis(25), Duration::from_millis(300));
    let mut bound = InclusionBound { timeout, block_interval: interval, ..Default::default() };
    let mut origin = create_mempool(100);
    origin.submit_transactions(sign_transfers(1, 0..1), SINGLE_FEE);
    assert_eq!(origin.take_sendable(SINGLE_FEE).0.len(), 1);
    let (empty_block, notice_block) = (build_block(1, Segment::default()), build_notice_block());
    let mut resend_rounds = Vec::new();
    let complaint_round = (1..=80).find(|&round| {
        let conditions = Conditions { now: interval * round, ..SINGLE_FEE };
        if round > last_round {
            bound.term_started_at = interval * last_round;
        }
        let block = if notice_round == Some(round) { &notice_block } else { &empty_block };
        commit_entries(&mut origin, block, 0, conditions.now);
        let report = origin.check_inclusion(bound, conditions);
        resend_rounds
            .extend((round > last_round && !report.resent_items.is_empty()).then_some(round));
        round > last_round && report.lateness > Lateness::Timely
    });
    assert!(resend_rounds.windows(2).all(|pair| pair[1] - pair[0] == 8), "{resend_rounds:?}");
    (resend_rounds[0], complaint_round.expect("the origin complains"))
}

/// The timeout is 12 rounds, and the resend interval 8.
#[test]
fn each_leader_gets_a_resend_one_timeout_before_a_complaint_and_at_once_after_a_notice() {
    for (last_round, notice_round, resend_round) in [
        (4, None, 12),
        (4, Some(2), 5),
        (4, Some(7), 7),
        // The old term's last block causes a resend, which may precede that block at the new leader.
        (16, None, 24),
        (16, Some(16), 17),
        (30, None, 38),
        (30, Some(2), 31),
        (30, Some(45), 38),
    ] {
        assert_eq!(
            observe_next_term(last_round, notice_round),
            (resend_round, resend_round + 12),
            "last_round {last_round}, notice_round {notice_round:?}"
        );
    }
}

#[test]
fn a_transfer_with_a_fee_is_admitted_only_once_a_block_can_execute_it() {
    // The transfer expires at 60,000 ms, and `max_expiry_ms` includes a margin of 2,000 ms.
    for (conditions, max_expiry_ms, expected) in [
        (SINGLE_FEE, 60_100, Err(Resolution::SenderOverloaded)),
        (SINGLE_FEE, 61_999, Err(Resolution::SenderOverloaded)),
        (SINGLE_FEE, 62_000, Ok(())),
        (FUNDED, 60_100, Ok(())),
    ] {
        let mut mempool = create_mempool(100);
        let conditions = Conditions { max_expiry_ms, ..conditions };
        mempool.submit_transactions(sign_transfers(1, 0..1), conditions);
        assert_eq!(
            take_admissions(&mut mempool),
            std::slice::from_ref(&expected),
            "max_expiry_ms {max_expiry_ms}"
        );
        assert_eq!(mempool.take_sendable(conditions).0.len(), usize::from(expected.is_ok()));
    }
}
