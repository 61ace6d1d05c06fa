//! Admission, credit, shares, resends and the inclusion bound.

use std::cell::Cell;
use std::time::Duration;

use handoff_chain::Refusal;
use handoff_crypto::hash_parts;
use handoff_mempool::{
    Admission, Batch, Class, CommittedState, Conditions, InclusionBound, Item, Lateness, Mempool,
    Purpose, Resolution, Route, Segment,
};
use handoff_types::{
    Action, Barrier, Payload, Position, PublicKey, Randomness, Transaction, TransactionId,
    VerifiedTransaction,
};

use crate::{
    BASE_CREDIT_COUNT, BOUND, ExpiryLimitState, FUNDED, REFUSAL, TRANSFER_BYTES, TUNING, UNFUNDED,
    VALIDATOR_COUNT, build_block, build_route, commit_block, count_refusals, create_mempool,
    enqueue_transfers, propose_nonces, sign_actions, sign_transfers, take_admissions, take_segment,
    verify_unverified_queue,
};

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
fn a_node_refuses_transfers_only_while_it_is_behind() {
    let (mut mempool, behind) = (create_mempool(20_000), Conditions { is_behind: true, ..FUNDED });
    assert!(mempool.submit_batch(sign_transfers(1, 0..10), behind).is_some());
    mempool.submit_transactions(sign_transfers(1, 10..11), behind);
    assert_eq!(take_admissions(&mut mempool), vec![Err(Resolution::Overloaded); 11]);
    assert!(mempool.submit_batch(sign_transfers(1, 0..10), FUNDED).is_none());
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
    let (now, job_length) = (Duration::from_secs(1), TUNING.max_job_slot_count);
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
    for (peer, count, conditions) in [(1, 24_000, FUNDED), (2, 1, later), (3, 1, later)] {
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
