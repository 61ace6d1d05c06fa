//! When a proposer has its streams verified.

use std::time::Duration;

use handoff_engine::*;
use handoff_ledger::testing::{build_transfer, derive_keys};
use handoff_signer::Signer;
use handoff_types::*;

use crate::fixture::{RecordingHost, build_chain, build_disk, start_engine};

/// Returns the millisecond of each job of a loaded proposer that receives a transfer in each one. A
/// leader gets a request for a payload at each of `request_times_ms`. A job takes `job_ms`.
fn list_job_times(request_times_ms: &[u64], job_ms: u64, end_ms: u64) -> Vec<u64> {
    let mut chain = build_chain(&[0]);
    let Engine { mut actors, .. } = start_engine(&chain, &build_disk(&chain, 1)).unwrap();
    let (mut host, mut job_times_ms) = (RecordingHost::default(), Vec::new());
    for time_ms in 0..end_ms {
        host.elapsed = Duration::from_millis(time_ms);
        let is_leading = !request_times_ms.is_empty();
        let mut view = ConsensusView { is_leading, is_loaded: true, ..Default::default() };
        view.bound.block_interval = Duration::from_millis(25);
        let request = ReplicaEvent::PayloadRequested { max_bytes: 1 << 20 };
        let events = Vec::from_iter(request_times_ms.contains(&time_ms).then_some(request));
        let transfer = chain.build_transaction(5, build_transfer(6, 1));
        let peer = Peer::new([derive_keys(0).get_public_keys().identity_key]);
        let bytes = encode(&Message::Stream(vec![transfer].into())).into();
        let update = PayloadInput::Update(Box::new(ReplicaUpdate { view, events }));
        for input in [update, PayloadInput::Message { peer, bytes }] {
            actors.payload.handle_input(input, &mut host).unwrap();
        }
        actors.payload.poll(&mut host).unwrap();
        let is_job = |input| matches!(input, Input::Verifier(VerifierInput::VerifyBatches(_)));
        job_times_ms.extend(host.inputs.drain(..).any(is_job).then_some(time_ms));
        if job_times_ms.iter().any(|started_ms| started_ms + job_ms == time_ms) {
            let result = VerifiedBatches { valid: Vec::new(), invalid: Vec::new() };
            actors.payload.handle_input(PayloadInput::Verified(result), &mut host).unwrap();
        }
    }
    job_times_ms
}

#[test]
fn a_loaded_standby_collects_each_job() {
    assert_eq!(list_job_times(&[], 0, 100), [0, 25, 50, 75]);
}

#[test]
fn a_loaded_leader_also_has_one_job_shortly_before_each_expected_payload() {
    let job_times_ms = list_job_times(&[75, 150], 0, 280);
    assert_eq!(job_times_ms, [0, 25, 50, 75, 100, 125, 145, 170, 195, 220, 245, 270]);
    let job_times_ms = list_job_times(&[60, 120], 0, 220);
    assert_eq!(job_times_ms, [0, 25, 50, 75, 100, 115, 140, 165, 175, 200]);
}

#[test]
fn the_last_job_of_a_slow_leader_ends_shortly_before_its_payload() {
    let (request_times_ms, job_ms) = ([75, 150, 225, 300, 375, 450], 10);
    let job_times_ms = list_job_times(&request_times_ms, job_ms, 451);
    for request_ms in &request_times_ms[2..] {
        let last_ms = job_times_ms.iter().rfind(|time_ms| *time_ms <= request_ms).unwrap();
        assert!((job_ms..2 * job_ms).contains(&(request_ms - last_ms)), "{job_times_ms:?}");
    }
}
