//! How the lanes share a verification job and a large payload.

use handoff_types::limits::MAX_PAYLOAD_BYTES;

use super::*;

const LANE_COUNT: u8 = 150;

/// Returns the peer and the length of each batch of the next job.
fn take_job_lengths(mempool: &mut Mempool) -> Vec<(u8, usize)> {
    let job = mempool.take_verification_job(FUNDED);
    job.iter().map(|batch| (batch.lane_id.0.peer.0[0], batch.transactions.len())).collect()
}

#[test]
fn a_job_keeps_batches_whole_unless_they_exceed_it_and_then_serves_every_lane() {
    let transfer = sign_transfers(1, 0..1).remove(0).into_transaction();
    for (lane_count, min_length) in [(60, 100), (LANE_COUNT, 35)] {
        let mut mempool = create_mempool(0);
        for peer in 0..lane_count {
            let segment = vec![transfer.clone(); 100].into();
            mempool.receive_segment(build_route(peer, true), segment, FUNDED);
        }
        let (peers, lengths): (Vec<_>, Vec<_>) = take_job_lengths(&mut mempool).into_iter().unzip();
        assert_eq!(peers, Vec::from_iter(0..lane_count));
        assert!(lengths.iter().all(|length| *length >= min_length), "{lengths:?}");
        assert!(lengths.iter().sum::<usize>() <= TUNING.max_job_slot_count);
    }
}

#[test]
fn a_copy_in_the_middle_of_a_batch_is_not_proposed_again() {
    let (mut mempool, transfers) = (create_mempool(0), sign_transfers(1, 0..3));
    let transfers =
        Vec::from_iter(transfers.into_iter().map(VerifiedTransaction::into_transaction));
    mempool.record_proposal(&build_block(1, transfers[1..2].to_vec().into()), Duration::ZERO);
    let later = Conditions { now: Duration::from_secs(1), ..FUNDED };
    mempool.receive_segment(build_route(1, true), transfers.into(), later);
    verify_in_state(&mut mempool, later);
    assert_eq!(propose_nonces(&mut mempool), [0, 2]);
}

#[test]
fn the_last_lane_has_its_turn_in_a_payload_of_any_size() {
    let lanes = Vec::from_iter((0..30).map(|peer| sign_transfers(peer, 0..450)));
    for max_bytes in [2 * TUNING.min_block_bytes, MAX_PAYLOAD_BYTES] {
        let mut mempool = create_mempool(0);
        for (peer, transfers) in (0..).zip(&lanes) {
            enqueue_transfers(&mut mempool, build_route(peer, true), transfers.clone());
        }
        enqueue_transfers(&mut mempool, build_route(30, true), sign_transfers(30, 1000..1020));
        let mut payload = Payload::default();
        mempool.fill_payload(&mut payload, max_bytes, FUNDED);
        let transfers = payload.transactions.iter();
        assert_eq!(transfers.filter(|transfer| transfer.body.nonce.0 >= 1000).count(), 20);
        assert!(mempool.has_payload());
    }
}
