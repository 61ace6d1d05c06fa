//! A shortage of CPU time lengthens a handoff, and adds no work to it.

use std::time::Duration;

use handoff_dkg::Message;

use super::handoffs::{NEXT_STAKES, start_cluster};
use crate::cluster::Packet;

#[test]
fn slow_cryptography_causes_no_request_and_starts_no_further_aggregator() {
    // From the second value on, a dealing takes longer than the step timeout.
    for (seed, addition_us) in (0..).zip([20, 60, 180]) {
        let mut cluster = start_cluster(seed);
        cluster.addition_duration = Duration::from_micros(addition_us);
        let (_, aggregators) = cluster.freeze(&NEXT_STAKES);
        cluster.run_until_signed();
        for Packet { sender, envelope, .. } in &cluster.history {
            let is_extra_work = match envelope.message {
                Message::DealingRequest { .. } | Message::CandidateRequest { .. } => true,
                Message::Candidate { .. } => !aggregators[..3].contains(sender),
                _ => false,
            };
            assert!(!is_extra_work, "node {sender} of {aggregators:?} sent {envelope:?}");
        }
    }
}
