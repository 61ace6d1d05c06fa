//! Application transactions in a class of their own.

use std::ops::Range;
use std::time::Duration;

use handoff_mempool::{Class, Item, Mempool, Purpose, Route};
use handoff_types::{Action, Payload, SharedPayload, VerifiedTransaction};

use crate::{
    FUNDED, TRANSFER_BYTES, TUNING, VALIDATOR_COUNT, build_route, count_refusals, create_mempool,
    enqueue_transfers, sign_actions, sign_transfers, take_segment,
};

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
        [(Purpose::Propose, 95), (Purpose::Adopt, TUNING.inclusion_request_length)]
    {
        let mut mempool = create_mempool(100);
        let transactions = sign_application(1, 0..60, 0, 65_536).into_iter();
        let segment: handoff_mempool::Segment =
            Vec::from_iter(transactions.map(VerifiedTransaction::into_transaction)).into();
        for peer in 1..=if purpose == Purpose::Propose { 2 } else { 1 } {
            let route = Route { purpose, ..build_route(peer, true) };
            mempool.receive_segment(route, segment.clone(), FUNDED);
        }
        let job = mempool.take_verification_job(FUNDED);
        assert!(job.iter().all(|batch| batch.lane_id.1 == Class::Large));
        assert!(job.iter().all(|batch| batch.transactions.len() <= 8));
        assert_eq!(job.iter().map(|batch| batch.transactions.len()).sum::<usize>(), expected_count);
    }
}
