//! Admission, credits, quotas, fair turns and orphaned blocks.

use std::cell::Cell;
use std::ops::Range;
use std::time::Duration;

use handoff_chain::{Cost, Refusal, Spending};
use handoff_crypto::{SigningKey, hash_parts};
use handoff_mempool::{
    Admission, Batch, Class, CommittedState, Conditions, FlowTuning, InclusionBound, Item,
    Lateness, Mempool, Purpose, Resolution, Route, Segment,
};
use handoff_types::{
    Action, Amount, Barrier, Block, ChainId, Epoch, HashedTransaction, Header, LogEntry, Nonce,
    Outcome, Payload, Position, PublicKey, Randomness, Round, SharedPayload, Stake, Transaction,
    TransactionBody, TransactionId, VerifiedTransaction,
};

const TUNING: FlowTuning = FlowTuning::DEFAULT;
const REFUSAL: Refusal = Refusal::UnpaidFee { balance: Amount(0), fee: Amount(1) };
const VALIDATOR_COUNT: usize = 50;
const TRANSFER_BYTES: usize = 165;
const BASE_CREDIT_COUNT: usize =
    (TUNING.total_credit_bytes / VALIDATOR_COUNT).div_ceil(TRANSFER_BYTES);
const BOUND: InclusionBound = InclusionBound {
    timeout: Duration::from_millis(300),
    block_interval: Duration::from_millis(25),
    term_started_at: Duration::ZERO,
    expects_backlog: false,
};
const FUNDED: Conditions = Conditions {
    state: &State { is_funded: true },
    is_current: true,
    time_ms: 0,
    min_lifetime_ms: 125,
    max_expiry_ms: 100_000,
    max_clock_drift_ms: 2000,
    validator_count: VALIDATOR_COUNT,
    is_staked: true,
    commit_timeout: Duration::from_millis(500),
    now: Duration::ZERO,
};
const UNFUNDED: Conditions = Conditions { state: &State { is_funded: false }, ..FUNDED };

struct State {
    is_funded: bool,
}

impl CommittedState for State {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, _: &Transaction) -> Result<(), Refusal> {
        if self.is_funded { Ok(()) } else { Err(REFUSAL) }
    }
}

fn create_mempool(max_pending_count: usize) -> Mempool {
    Mempool::new(ChainId::from_name("test"), max_pending_count, TUNING)
}

fn sign_actions(seed: u8, nonces: Range<usize>, action: &Action) -> Vec<VerifiedTransaction> {
    let (key, chain_id) = (SigningKey::from_seed(&[seed; 32]), ChainId::from_name("test"));
    let sign_action = |nonce| {
        let (sender, nonce) = (key.get_public_key(), Nonce(nonce as u64));
        let body = TransactionBody { sender, nonce, expires_at_ms: 60_000, action: action.clone() };
        body.sign(&chain_id, &key).verify(&chain_id).expect("the transaction is valid")
    };
    nonces.map(sign_action).collect()
}

fn sign_transfers(seed: u8, nonces: Range<usize>) -> Vec<VerifiedTransaction> {
    let (recipient, reference) = (PublicKey([1; 32]), String::new());
    sign_actions(seed, nonces, &Action::Transfer { recipient, amount: Amount(1), reference })
}

fn build_route(peer: u8, is_staked: bool) -> Route {
    Route { peer: PublicKey([peer; 32]), is_staked, origin: None, purpose: Purpose::Propose }
}

fn enqueue_transfers(mempool: &mut Mempool, route: Route, transfers: Vec<VerifiedTransaction>) {
    let items =
        transfers.into_iter().map(|transfer| (Class::Transfer, Item::Transaction(transfer)));
    mempool.enqueue_items(route, items, FUNDED);
}

fn build_block(round: u64, Segment { transactions, barriers, .. }: Segment) -> Block {
    let header = Header { round: Round(round), ..Header::default() };
    Block {
        header,
        payload: SharedPayload::from(Payload { transactions, barriers, ..Payload::default() }),
    }
}

fn commit_block(mempool: &mut Mempool, block: &Block, conditions: Conditions) {
    mempool.record_commit(block, std::iter::empty(), conditions.state, conditions.now);
    mempool.follow_state(conditions);
}

fn take_segment(mempool: &mut Mempool, now: Duration) -> Segment {
    let mut segment = Segment::default();
    segment.extend(mempool.take_sendable(Conditions { now, ..FUNDED }).0);
    segment
}

fn propose_nonces(mempool: &mut Mempool) -> Vec<u64> {
    let mut payload = Payload::default();
    mempool.fill_payload(&mut payload, TUNING.min_block_bytes, FUNDED);
    payload.transactions.iter().map(|transaction| transaction.body.nonce.0).collect()
}

fn count_refusals(
    mempool: &mut Mempool,
    transactions: Vec<VerifiedTransaction>,
    now: Duration,
) -> usize {
    mempool.submit_transactions(transactions, Conditions { now, ..FUNDED });
    let refusals: Vec<_> = take_admissions(mempool).into_iter().filter_map(Result::err).collect();
    assert!(refusals.iter().all(|refusal| *refusal == Resolution::SenderOverloaded));
    refusals.len()
}

fn take_admissions(mempool: &mut Mempool) -> Vec<Result<(), Resolution>> {
    mempool.take_admissions().into_iter().map(|admission| admission.result).collect()
}

#[test]
fn a_submission_past_the_limit_is_refused_unless_it_is_pending() {
    let mut mempool = create_mempool(2);
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 0..3), Duration::ZERO), 1);
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 0..2), Duration::ZERO), 0);
}

#[test]
fn a_batch_is_admitted_as_a_whole_and_a_light_one_passes_a_flood() {
    let mut mempool = create_mempool(3200);
    let mut submit_batch = |transfers| {
        let full_queue = mempool.submit_batch(transfers, FUNDED);
        let refusals = take_admissions(&mut mempool).into_iter().filter(Result::is_err);
        (refusals.count(), full_queue.map(|queue| queue.max_pending_count))
    };
    for start in [0, 950, 1900] {
        assert_eq!(submit_batch(sign_transfers(1, start..start + 950)), (0, None));
    }
    assert_eq!(submit_batch(sign_transfers(1, 2850..3001)), (151, Some(3000)));
    // Pending transfers need no capacity, and are never refused.
    assert_eq!(submit_batch(sign_transfers(1, 2500..3001)), (151, Some(3000)));
    assert_eq!(submit_batch(sign_transfers(1, 2500..3000)), (0, None));
    let mixed = [sign_transfers(2, 0..9), sign_transfers(1, 3000..3001)].concat();
    assert_eq!(submit_batch(mixed), (10, Some(3000)));
    assert_eq!(submit_batch(sign_transfers(2, 0..201)), (201, Some(3000)));
    assert_eq!(submit_batch(sign_transfers(2, 0..200)), (0, None));
}

#[test]
fn a_congested_queue_refuses_a_whole_batch_below_its_limit() {
    let mut mempool = create_mempool(20_000);
    mempool.submit_batch(sign_transfers(1, 0..1000), FUNDED);
    take_segment(&mut mempool, Duration::ZERO);
    let conditions = Conditions { now: TUNING.max_queue_delay, ..FUNDED };
    let full_queue = mempool.submit_batch(sign_transfers(1, 1000..1100), conditions);
    assert_eq!(full_queue.map(|queue| queue.max_pending_count), Some(1000));
    assert!(mempool.submit_batch(sign_transfers(2, 0..100), conditions).is_none());
    assert_eq!(mempool.count_pending(), 1100);
}

#[test]
fn one_sender_neither_fills_the_queue_nor_delays_another() {
    let (mut mempool, now) = (create_mempool(3200), Duration::ZERO);
    assert_eq!(count_refusals(&mut mempool, sign_actions(1, 0..100, &Action::Leave {}), now), 84);
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 0..3200), now), 216);
    let others = [sign_transfers(2, 0..1), sign_actions(2, 0..1, &Action::Leave {})].concat();
    assert_eq!(count_refusals(&mut mempool, others.clone(), now), 0);
    let sent = take_segment(&mut mempool, now).transactions;
    assert!(others.iter().all(|other| sent.contains(other.get_transaction())));
}

#[test]
fn a_node_refuses_transfers_while_its_oldest_unsent_one_has_waited_too_long() {
    let (mut mempool, now) = (create_mempool(20_000), TUNING.max_queue_delay);
    mempool.submit_transactions(sign_transfers(1, 0..BASE_CREDIT_COUNT + 1), FUNDED);
    let block = build_block(1, take_segment(&mut mempool, Duration::ZERO));
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 9000..9001), now / 2), 0);
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 9001..9002), now), 1);
    mempool.record_proposal(&block, now);
    assert_eq!(take_segment(&mut mempool, now).count_items(), 2);
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 9001..9002), now), 0);
}

#[test]
fn the_credit_grows_by_what_recent_blocks_have_acknowledged() {
    let mut mempool = create_mempool(20_000);
    mempool.submit_transactions(sign_transfers(1, 0..9 * BASE_CREDIT_COUNT), FUNDED);
    let counts = [0, 100, 200, 1000].map(|time_ms| {
        let now = Duration::from_millis(time_ms);
        let block = build_block(time_ms, take_segment(&mut mempool, now));
        assert_eq!(take_segment(&mut mempool, now + BOUND.block_interval).count_items(), 0);
        mempool.record_proposal(&block, now + BOUND.block_interval);
        block.payload.transactions.len()
    });
    assert_eq!(counts, [1, 2, 4, 1].map(|factor| factor * BASE_CREDIT_COUNT));
}

/// A leader includes `count` transfers of a backlog in each block. Returns when one is overdue.
fn find_complaint_time(count: usize, block_gap: Duration) -> Option<Duration> {
    find_complaint_time_under(BOUND, count, block_gap)
}

fn find_complaint_time_under(
    bound: InclusionBound,
    count: usize,
    block_gap: Duration,
) -> Option<Duration> {
    let (mut mempool, mut received) = (create_mempool(20_000), Vec::new());
    mempool.submit_transactions(sign_transfers(1, 0..2000), FUNDED);
    (0..200).map(|round| (round, round * block_gap)).find_map(|(round, now)| {
        let conditions = Conditions { now, ..FUNDED };
        received.extend(take_segment(&mut mempool, now).transactions);
        let block = build_block(round.into(), Vec::from_iter(received.drain(..count)).into());
        mempool.record_proposal(&block, now);
        mempool.arrivals.committed_at = now;
        (mempool.check_inclusion(bound, conditions).lateness > Lateness::Timely).then_some(now)
    })
}

#[test]
fn a_backlog_is_overdue_only_if_blocks_give_it_less_than_the_quota() {
    let quota_count = (TUNING.total_quota_bytes / VALIDATOR_COUNT).div_ceil(TRANSFER_BYTES);
    let (interval, timeout) = (BOUND.block_interval, BOUND.timeout);
    assert_eq!(find_complaint_time(quota_count, interval), None);
    assert_eq!(find_complaint_time(2 * quota_count, 4 * interval), None);
    assert!(find_complaint_time(0, interval).is_some_and(|at| at < 2 * timeout));
    assert!(find_complaint_time(quota_count / 2, interval).is_some_and(|at| at < 5 * timeout));
}

#[test]
fn a_loaded_leader_gets_a_limited_time_to_receive_a_backlog() {
    let bound = InclusionBound { expects_backlog: true, ..BOUND };
    let complaint_at = find_complaint_time_under(bound, 0, BOUND.block_interval).unwrap();
    let expected = 2 * BOUND.timeout..2 * (BOUND.timeout + TUNING.max_backlog_allowance);
    assert!(expected.contains(&complaint_at), "{complaint_at:?}");
}

#[test]
fn transfers_that_become_invalid_are_evicted_whether_or_not_they_were_sent() {
    let mut mempool = create_mempool(20_000);
    mempool.submit_transactions(sign_transfers(1, 0..2 * BASE_CREDIT_COUNT), FUNDED);
    take_segment(&mut mempool, Duration::ZERO);
    let conditions = Conditions { now: BOUND.timeout, ..UNFUNDED };
    commit_block(&mut mempool, &build_block(1, Segment::default()), conditions);
    assert!(mempool.take_sendable(conditions).0.is_empty());
    let resolutions: Vec<_> =
        mempool.take_resolutions().into_iter().map(|(_, resolution)| resolution).collect();
    assert_eq!(
        (resolutions, mempool.count_pending()),
        (vec![Resolution::Evicted; 2 * BASE_CREDIT_COUNT], 0)
    );
}

#[test]
fn validators_share_full_blocks_equally_and_unstaked_peers_get_a_quarter() {
    let mut mempool = create_mempool(0);
    for peer in 0..12 {
        let first = 1000 * usize::from(peer);
        enqueue_transfers(
            &mut mempool,
            build_route(peer, peer < 3),
            sign_transfers(1, first..first + 1000),
        );
    }
    let nonces: Vec<_> = (0..4).flat_map(|_| propose_nonces(&mut mempool)).collect();
    for share_index in 0..4 {
        let count = nonces.iter().filter(|nonce| (*nonce / 1000).min(3) == share_index).count();
        assert!((23..=27).contains(&(100 * count / nonces.len())), "{count} of {}", nonces.len());
    }
}

#[test]
fn a_flood_from_unstaked_peers_wastes_little_verification_and_leaves_a_validator_its_turn() {
    let (mut mempool, transfer) =
        (create_mempool(0), sign_transfers(1, 0..1).remove(0).into_transaction());
    for (peer, count) in [(1, 100_000), (2, 100_000), (0, 1)] {
        mempool.receive_segment(
            build_route(peer, peer == 0),
            vec![transfer.clone(); count].into(),
            FUNDED,
        );
    }
    let job = mempool.take_verification_job(FUNDED);
    let mut counts: Vec<_> =
        job.iter().map(|batch| (batch.lane_id.0.peer.0[0], batch.transactions.len())).collect();
    counts.sort_unstable();
    let allowance = TUNING.initial_unstaked_allowance;
    assert_eq!(counts, [(0, 1), (1, allowance), (2, allowance)]);
    assert!(mempool.take_verification_job(FUNDED).is_empty());
    [1, 2].iter().for_each(|peer| mempool.unverified_queue.remove_peer(&PublicKey([*peer; 32])));
    assert!(mempool.unverified_queue.is_empty());
}

#[test]
fn only_a_backlog_of_validators_counts_as_a_delay_of_the_verification() {
    let transfer = sign_transfers(1, 0..1).remove(0).into_transaction();
    let (now, job_length) = (Duration::from_secs(1), TUNING.max_job_length);
    for (is_staked, count, expected) in [
        (true, job_length, Duration::ZERO),
        (true, 2 * job_length, now),
        (false, 2 * job_length, Duration::ZERO),
    ] {
        let mut mempool = create_mempool(0);
        mempool.receive_segment(
            build_route(1, is_staked),
            vec![transfer.clone(); count].into(),
            FUNDED,
        );
        mempool.take_verification_job(Conditions { now, ..FUNDED });
        assert_eq!(mempool.unverified_queue.take_delay(), expected, "{count} transfers");
    }
}

#[test]
fn the_backlog_of_one_validator_is_no_delay_of_the_verification() {
    let (mut mempool, transfer) =
        (create_mempool(0), sign_transfers(1, 0..1).remove(0).into_transaction());
    let later = Conditions { now: Duration::from_secs(1), ..FUNDED };
    for (peer, count, conditions) in [(1, 10_000, FUNDED), (2, 1, later), (3, 1, later)] {
        mempool.receive_segment(
            build_route(peer, true),
            vec![transfer.clone(); count].into(),
            conditions,
        );
    }
    (0..3).for_each(|_| _ = mempool.take_verification_job(later));
    assert_eq!(mempool.unverified_queue.take_delay(), Duration::ZERO);
}

#[test]
fn false_inclusion_requests_cost_bounded_memory_and_do_not_displace_the_nonce_of_a_validator() {
    let mut mempool = create_mempool(0);
    let mut randomness = Randomness::from_seed(1);
    let mut send_inclusion_request = |peer, is_staked| {
        let barriers = vec![Barrier(randomness.sample_bytes())];
        let route = Route { peer, is_staked, origin: Some(peer), purpose: Purpose::Adopt };
        mempool.receive_segment(
            route,
            Segment { barriers: barriers.clone(), ..Segment::default() },
            FUNDED,
        );
        for Batch { lane_id, barriers, .. } in mempool.take_verification_job(FUNDED) {
            mempool.receive_verified(Batch { lane_id, barriers, transactions: Vec::new() }, FUNDED);
        }
        barriers[0]
    };
    for index in 0..1000_u64 {
        send_inclusion_request(PublicKey(hash_parts(&[&index.to_le_bytes()]).0), false);
        send_inclusion_request(PublicKey([1; 32]), true);
    }
    let nonce = send_inclusion_request(PublicKey([2; 32]), true);
    let barriers = take_segment(&mut mempool, Duration::ZERO).barriers;
    assert_eq!(
        (barriers.len(), barriers.last()),
        (TUNING.max_unstaked_inclusion_request_count + 3, Some(&nonce))
    );
}

#[test]
fn a_standby_proposes_each_transfer_once_unless_an_ancestor_has_it() {
    let (mut mempool, transfers) = (create_mempool(0), sign_transfers(1, 0..3));
    for gateway in [1, 2] {
        enqueue_transfers(&mut mempool, build_route(gateway, true), transfers.clone());
    }
    let blocks = [0, 1].map(|index| {
        build_block(index as u64, vec![transfers[index].get_transaction().clone()].into())
    });
    blocks.iter().for_each(|block| mempool.record_proposal(block, Duration::ZERO));
    mempool.follow_branch(&blocks[..1], FUNDED);
    let mut nonces = propose_nonces(&mut mempool);
    nonces.sort_unstable();
    assert_eq!(nonces, [1, 2]);
}

#[test]
fn an_unknown_sender_is_judged_only_after_a_barrier_commits() {
    let cases = [(UNFUNDED, Err(Resolution::Refused(REFUSAL))), (FUNDED, Ok(()))];
    for (later_conditions, result) in cases {
        let mut mempool = create_mempool(2);
        mempool.submit_transactions(sign_transfers(1, 0..1), UNFUNDED);
        mempool.sample_barrier(Duration::ZERO, &mut Randomness::from_seed(1));
        let block = build_block(2, take_segment(&mut mempool, Duration::ZERO));
        commit_block(&mut mempool, &build_block(1, Segment::default()), UNFUNDED);
        // The barrier is older than this resubmission, so it decides only the first submission.
        mempool.submit_transactions(sign_transfers(1, 0..1), UNFUNDED);
        assert!(mempool.take_admissions().is_empty());
        commit_block(&mut mempool, &block, later_conditions);
        let id = sign_transfers(1, 0..1)[0].get_id();
        assert_eq!(
            mempool.take_admissions(),
            [Admission { sequence: 0, id, result: result.clone() }]
        );
        assert_eq!(mempool.count_pending(), usize::from(result.is_ok()));
    }
}

/// A funded state whose blocks execute no expiry after this time in milliseconds.
struct ExpiryLimitState(u64);

impl CommittedState for ExpiryLimitState {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn get_latest_expiry_ms(&self) -> u64 {
        self.0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, _: &Transaction) -> Result<(), Refusal> {
        Ok(())
    }
}

/// The transfer expires at 60 s, which a head allows from a latest expiry of 58 s.
#[test]
fn an_expiry_that_only_the_clock_allows_waits_until_the_head_allows_it_or_is_10_s_old() {
    let last_steps = [(58_000, 69_999, Ok(())), (57_999, 70_000, Err(Resolution::ExpiryTooFar))];
    for (last_head_limit_ms, last_clock_limit_ms, result) in last_steps {
        let (mut mempool, mut randomness) = (create_mempool(2), Randomness::from_seed(1));
        let state = &ExpiryLimitState(57_000);
        let conditions = Conditions { state, max_expiry_ms: 62_000, ..FUNDED };
        mempool.submit_transactions(sign_transfers(1, 0..1), conditions);
        for (round, head_limit_ms, max_expiry_ms, expected) in [
            (1, 57_000, 63_000, None),
            (2, 57_999, 69_999, None),
            (3, last_head_limit_ms, last_clock_limit_ms, Some(result)),
        ] {
            let (state, now) = (&ExpiryLimitState(head_limit_ms), Duration::from_secs(round));
            mempool.sample_barrier(now, &mut randomness);
            let block = build_block(round, take_segment(&mut mempool, now));
            assert!(block.payload.transactions.is_empty(), "round {round}");
            commit_block(&mut mempool, &block, Conditions { state, max_expiry_ms, now, ..FUNDED });
            assert_eq!(take_admissions(&mut mempool), expected.as_slice(), "round {round}");
        }
    }
}

#[test]
fn unknown_senders_that_get_no_barrier_get_retryable_refusals() {
    let mut mempool = create_mempool(20_000);
    mempool.submit_transactions(sign_transfers(1, 0..2000), UNFUNDED);
    assert_eq!(take_admissions(&mut mempool), vec![Err(Resolution::SenderOverloaded); 976]);
    mempool.report_stale();
    assert_eq!(take_admissions(&mut mempool), vec![Err(Resolution::Stale); 1024]);
}

#[test]
fn items_are_resent_once_commits_pass_the_arrival_of_a_block_with_a_high_round() {
    let mut mempool = create_mempool(2);
    mempool.submit_transactions(sign_transfers(1, 0..1), FUNDED);
    let segment = take_segment(&mut mempool, Duration::ZERO);
    mempool.record_proposal(&build_block(1000, segment.clone()), Duration::ZERO);
    for (round, expected) in [(1, Segment::default()), (2, segment)] {
        let (block, now) = (build_block(round, Segment::default()), Duration::from_secs(3 * round));
        mempool.record_proposal(&block, now);
        commit_block(&mut mempool, &block, Conditions { now, ..FUNDED });
        assert_eq!(take_segment(&mut mempool, now + BOUND.timeout), expected);
    }
}

#[test]
fn items_are_resent_once_a_commit_passes_their_orphaned_block() {
    let mut mempool = create_mempool(2);
    mempool.submit_transactions(sign_transfers(1, 0..1), FUNDED);
    mempool.barriers.add_read(0);
    mempool.sample_barrier(Duration::ZERO, &mut Randomness::from_seed(1));
    let segment = take_segment(&mut mempool, Duration::ZERO);
    assert_eq!(segment.count_items(), 2);
    mempool.record_proposal(&build_block(2, segment.clone()), Duration::ZERO);
    for (round, expected) in [(1, Segment::default()), (3, segment)] {
        commit_block(&mut mempool, &build_block(round, Segment::default()), FUNDED);
        assert_eq!(take_segment(&mut mempool, BOUND.timeout), expected);
    }
}

/// Verifies everything in the unverified queue, and returns the number of transactions.
fn verify_unverified_queue(mempool: &mut Mempool) -> usize {
    verify_in_state(mempool, FUNDED)
}

fn verify_in_state(mempool: &mut Mempool, conditions: Conditions) -> usize {
    let mut count = 0;
    for Batch { lane_id, barriers, transactions } in mempool.take_verification_job(conditions) {
        let verify_transaction = |hashed: &HashedTransaction| {
            hashed.as_ref().clone().verify(&ChainId::from_name("test")).expect("it is valid")
        };
        let transactions: Vec<_> = transactions.iter().map(verify_transaction).collect();
        count += transactions.len();
        mempool.receive_verified(Batch { lane_id, barriers, transactions }, conditions);
    }
    count
}

#[test]
fn an_item_that_arrives_after_its_block_is_proposed_only_if_that_block_is_orphaned() {
    for is_orphaned in [false, true] {
        let mut mempool = create_mempool(0);
        let segment = Segment::from(vec![sign_transfers(1, 0..1).remove(0).into_transaction()]);
        let block = build_block(1, segment.clone());
        mempool.record_proposal(&block, Duration::ZERO);
        let verified_counts = [1, 2].map(|peer| {
            mempool.receive_segment(build_route(peer, true), segment.clone(), FUNDED);
            verify_unverified_queue(&mut mempool)
        });
        assert!(!mempool.has_payload());
        match is_orphaned {
            true => mempool.follow_branch(&[], FUNDED),
            false => commit_block(&mut mempool, &block, FUNDED),
        }
        assert_eq!(propose_nonces(&mut mempool).len(), usize::from(is_orphaned));
        assert_eq!(verified_counts[1], 0);
    }
}

#[test]
fn a_commit_drops_the_queued_barriers_that_no_origin_has_sent_recently() {
    let (mut mempool, now) = (create_mempool(0), 2 * TUNING.max_proposal_age);
    let barriers = [1, 2].map(|byte| Barrier([byte; 16]));
    let items = barriers.map(|barrier| (Class::Urgent, Item::Barrier(barrier)));
    mempool.enqueue_items(build_route(1, true), items.clone(), FUNDED);
    mempool.enqueue_items(build_route(2, true), [items[1].clone()], Conditions { now, ..FUNDED });
    commit_block(&mut mempool, &build_block(1, Segment::default()), Conditions { now, ..FUNDED });
    let mut payload = Payload::default();
    mempool.fill_payload(&mut payload, TUNING.min_block_bytes, FUNDED);
    assert_eq!(payload.barriers, barriers[1..]);
}

#[test]
fn new_unstaked_identities_get_a_limited_number_of_lanes() {
    let (mut mempool, mut randomness) = (create_mempool(0), Randomness::from_seed(1));
    for _ in 0..20_000 {
        let route = Route { peer: PublicKey(randomness.sample_bytes()), ..build_route(0, false) };
        let item = Item::Barrier(Barrier(randomness.sample_bytes()));
        mempool.enqueue_items(route, [(Class::Urgent, item)], FUNDED);
    }
    enqueue_transfers(&mut mempool, build_route(1, true), sign_transfers(1, 0..1));
    let (mut barrier_count, mut transfer_count) = (0, 0);
    while mempool.has_payload() {
        let mut payload = Payload::default();
        transfer_count += mempool.fill_payload(&mut payload, TUNING.min_block_bytes, FUNDED).len();
        barrier_count += payload.barriers.len();
    }
    assert_eq!((barrier_count, transfer_count), (4096, 1));
}

/// A state that accepts every transaction.
#[derive(Default)]
struct CountingState {
    check_count: Cell<usize>,
}

impl CommittedState for CountingState {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, _: &Transaction) -> Result<(), Refusal> {
        self.check_count.update(|count| count + 1);
        Ok(())
    }
}

#[test]
fn the_work_of_an_empty_block_does_not_grow_with_a_resent_backlog() {
    let (mut mempool, state) = (create_mempool(20_000), CountingState::default());
    mempool.submit_transactions(sign_transfers(1, 0..BASE_CREDIT_COUNT), FUNDED);
    take_segment(&mut mempool, Duration::ZERO);
    let mut resent_count = 0;
    for round in 1..100 {
        let conditions = Conditions { state: &state, now: round * BOUND.block_interval, ..FUNDED };
        commit_block(&mut mempool, &build_block(round.into(), Segment::default()), conditions);
        resent_count += mempool.check_inclusion(BOUND, conditions).resent_items.len();
        let check_count = state.check_count.take();
        assert!(check_count <= 2, "{check_count} checks in round {round}");
    }
    assert!(resent_count >= BASE_CREDIT_COUNT);
}

/// Commits empty blocks from `first_round` on, and returns the first resend with its round.
fn wait_for_resend(mempool: &mut Mempool, first_round: u32) -> (u32, Vec<Transaction>) {
    let find_resend = |round: u32| {
        let conditions = Conditions { now: round * BOUND.block_interval, ..FUNDED };
        commit_block(mempool, &build_block(round.into(), Segment::default()), conditions);
        let mut segment = Segment::default();
        segment.extend(mempool.check_inclusion(BOUND, conditions).resent_items);
        (segment.count_items() > 0).then_some((round, segment.transactions))
    };
    (first_round..first_round + 20).find_map(find_resend).expect("a resend is due")
}

#[test]
fn a_large_window_is_resent_whole_only_once_a_block_shows_that_it_was_lost() {
    for is_lost in [false, true] {
        let (mut mempool, mut sent) = (create_mempool(20_000), Segment::default());
        mempool.submit_transactions(sign_transfers(1, 0..3000), FUNDED);
        sent.extend(mempool.take_sendable(Conditions { validator_count: 1, ..FUNDED }).0);
        let (round, resent) = wait_for_resend(&mut mempool, 1);
        let count = resent.len();
        assert_eq!(count, TUNING.max_job_length + 1);
        // The leader has either the copies, or the first originals from a slow link.
        let received = if is_lost { resent } else { sent.transactions[..count].to_vec() };
        let block = build_block(1000, received.into());
        mempool.record_proposal(&block, round * BOUND.block_interval);
        let expected_count = if is_lost { 3000 - count } else { count };
        assert_eq!(wait_for_resend(&mut mempool, round + 1).1.len(), expected_count);
    }
}

#[test]
fn a_congested_node_admits_only_a_short_queue_beyond_its_credit() {
    let (mut mempool, now) = (create_mempool(20_000), TUNING.max_queue_delay);
    mempool.submit_transactions(sign_transfers(1, 0..3 * BASE_CREDIT_COUNT), FUNDED);
    let block = build_block(1, take_segment(&mut mempool, Duration::ZERO));
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 9000..9001), now), 1);
    mempool.record_proposal(&block, now);
    assert_eq!(take_segment(&mut mempool, now).count_items(), 2 * BASE_CREDIT_COUNT);
    let refusal_count = count_refusals(&mut mempool, sign_transfers(1, 10_000..13_000), now);
    assert_eq!(refusal_count, 3000 - TUNING.max_congested_queue_length);
}

#[test]
fn bursts_that_commit_at_once_do_not_prolong_a_congestion() {
    let (mut mempool, mut now) = (create_mempool(50_000), TUNING.max_queue_delay);
    mempool.submit_transactions(sign_transfers(1, 0..1), FUNDED);
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 1..2), now), 1);
    let mut rounds = 1..;
    let has_refusals = [10_000, 20_000, 30_000].map(|start| {
        let mut segment = take_segment(&mut mempool, now);
        now += TUNING.congestion_duration * 2 / 5;
        assert_eq!(count_refusals(&mut mempool, sign_transfers(1, start..start + 4000), now), 0);
        segment.extend(mempool.take_sendable(Conditions { now, ..FUNDED }).0);
        let refusal_count =
            count_refusals(&mut mempool, sign_transfers(1, start + 4000..start + 4100), now);
        while segment.count_items() > 0 {
            mempool.record_proposal(&build_block(rounds.next().unwrap(), segment), now);
            now += TUNING.max_batch_delay;
            segment = take_segment(&mut mempool, now);
        }
        refusal_count > 0
    });
    assert_eq!(has_refusals, [true, true, false]);
}

#[test]
fn a_peer_cannot_queue_transfers_that_expire_too_late() {
    let transfers = sign_transfers(1, 0..2).into_iter().map(VerifiedTransaction::into_transaction);
    let mut transactions: Vec<_> = transfers.collect();
    let segment = Segment { urgent: transactions.split_off(1), ..transactions.into() };
    for purpose in [Purpose::Propose, Purpose::Relay] {
        for (is_staked, max_expiry_ms, expected_count) in
            [(true, 60_000, 2), (true, 59_999, 0), (false, 62_000, 2), (false, 61_999, 0)]
        {
            let (mut mempool, route) =
                (create_mempool(0), Route { purpose, ..build_route(1, is_staked) });
            mempool.receive_segment(route, segment.clone(), Conditions { max_expiry_ms, ..FUNDED });
            assert_eq!(verify_unverified_queue(&mut mempool), expected_count, "{purpose:?}");
        }
    }
}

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
    let entries = Vec::from_iter(block.payload.transactions.iter().map(|transaction| LogEntry {
        position: Position(0),
        epoch: Epoch(0),
        timestamp_ms: 0,
        transaction: transaction.clone(),
        outcome: Outcome::Transferred,
    }));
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

/// Acknowledges every segment in a block, and returns the transactions in the order of their sending.
fn drain_stream(mempool: &mut Mempool, conditions: Conditions) -> Vec<Transaction> {
    let segments = (1_u32..).map_while(|round| {
        let (now, mut segment) = (round * BOUND.block_interval, Segment::default());
        segment.extend(mempool.take_sendable(Conditions { now, ..conditions }).0);
        mempool.record_proposal(&build_block(round.into(), segment.clone()), now);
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
        commit_block(&mut mempool, &block, Conditions { now, ..FUNDED });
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
    for (round, conditions) in (1..).zip([old_head, old_head, FUNDED, FUNDED]) {
        let now = Duration::from_secs(round);
        mempool.sample_barrier(now, &mut randomness);
        let block = build_block(round, take_segment(&mut mempool, now));
        nonces.extend(block.payload.transactions.iter().map(|sent| sent.body.nonce.0));
        commit_block(&mut mempool, &block, Conditions { now, ..conditions });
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
    mempool.record_proposal(&build_block(0, in_flight), Duration::ZERO);
    let sent = drain_stream(&mut mempool, conditions);
    let index = sent.iter().position(|change| change.body.nonce == Nonce(2));
    assert!(index.is_some_and(|index| index <= 4), "index {index:?} of {}", sent.len());
}

fn sign_application(
    seed: u8,
    nonces: Range<usize>,
    work: u32,
    data_bytes: usize,
) -> Vec<VerifiedTransaction> {
    sign_actions(seed, nonces, &Action::Application { work, data: vec![0; data_bytes].into() })
}

fn enqueue_large(mempool: &mut Mempool, route: Route, transactions: Vec<VerifiedTransaction>) {
    let items = transactions.into_iter().map(|large| (Class::Large, Item::Transaction(large)));
    mempool.enqueue_items(route, items, FUNDED);
}

/// Returns the numbers of large and of other transactions in the next payload, and its weight.
fn propose_mixture(mempool: &mut Mempool, max_bytes: usize) -> (usize, usize, usize) {
    let mut payload = Payload::default();
    mempool.fill_payload(&mut payload, max_bytes, FUNDED);
    let large_count =
        payload.transactions.iter().filter(|item| item.compute_weight() > 1024).count();
    (
        large_count,
        payload.transactions.len() - large_count,
        SharedPayload::from(payload).compute_weight(),
    )
}

#[test]
fn large_transactions_of_many_lanes_leave_the_smallest_block_to_the_others() {
    for (work, data_bytes) in [(0, 65_536), (65_536, 0)] {
        let mut mempool = create_mempool(100);
        for peer in 1..=30 {
            enqueue_large(
                &mut mempool,
                build_route(peer, true),
                sign_application(peer, 0..2, work, data_bytes),
            );
        }
        enqueue_transfers(&mut mempool, build_route(31, true), sign_transfers(31, 0..2000));
        for _ in 0..2 {
            let (large_count, small_count, _) =
                propose_mixture(&mut mempool, TUNING.min_block_bytes);
            assert_eq!(large_count, 1);
            assert!(
                small_count >= TUNING.min_block_bytes / TRANSFER_BYTES,
                "{small_count} transfers"
            );
        }
        // Large items take what the last transfers leave of a larger block.
        let (large_count, small_count, weight) = propose_mixture(&mut mempool, 1 << 20);
        assert!(
            large_count == 14 && small_count > 400 && weight <= 1 << 20,
            "{large_count} {small_count} {weight}"
        );
    }
}

#[test]
fn a_node_holds_a_bounded_weight_of_large_transactions_and_still_admits_transfers() {
    let mut mempool = create_mempool(20_000);
    let refusal_count =
        count_refusals(&mut mempool, sign_application(1, 0..600, 65_536, 0), Duration::ZERO);
    assert_eq!(600 - refusal_count, TUNING.max_queue_bytes * 15 / 16 / 65_536);
    assert_eq!(count_refusals(&mut mempool, sign_transfers(1, 600..610), Duration::ZERO), 0);
    assert_eq!(
        count_refusals(&mut mempool, sign_application(2, 0..1, 65_536, 0), Duration::ZERO),
        0
    );
    let segment = take_segment(&mut mempool, Duration::ZERO);
    assert_eq!(
        segment.transactions.len(),
        10 + (TUNING.total_credit_bytes / VALIDATOR_COUNT).div_ceil(65_536)
    );
}

#[test]
fn a_verification_job_and_an_inclusion_request_have_few_large_transactions() {
    for (purpose, expected_count) in
        [(Purpose::Propose, 8), (Purpose::Adopt, TUNING.inclusion_request_length)]
    {
        let mut mempool = create_mempool(100);
        let transactions = sign_application(1, 0..20, 0, 65_536).into_iter();
        let segment =
            Vec::from_iter(transactions.map(VerifiedTransaction::into_transaction)).into();
        mempool.receive_segment(Route { purpose, ..build_route(1, true) }, segment, FUNDED);
        let job = mempool.take_verification_job(FUNDED);
        assert!(job.iter().all(|batch| batch.lane_id.1 == Class::Large));
        assert_eq!(job.iter().map(|batch| batch.transactions.len()).sum::<usize>(), expected_count);
    }
}
