//! Sessions that start before their freeze has committed.

use std::time::Duration;

use handoff_dkg::{DkgPhase, Message};

use super::handoffs::{NEXT_STAKES, start_cluster};
use crate::cluster::{Cluster, Packet};

fn count_packets(cluster: &Cluster, is_match: fn(&Message) -> bool) -> usize {
    cluster.history.iter().filter(|Packet { envelope, .. }| is_match(&envelope.message)).count()
}

#[test]
fn a_predicted_session_has_no_command_and_no_status_until_its_freeze_commits() {
    let mut cluster = start_cluster(1);
    cluster.predict_freeze(0..10, &NEXT_STAKES);
    cluster.run_for(Duration::from_secs(2));
    assert!(count_packets(&cluster, |message| matches!(message, Message::Ready { .. })) > 0);
    assert_eq!(cluster.step_count, 0);
    let status = cluster.get_status(0);
    assert_eq!((status.phase, status.session_id), (DkgPhase::Active, None));

    cluster.history.clear();
    cluster.freeze(&NEXT_STAKES);
    cluster.run_until(|cluster| cluster.step_count > 0);
    assert_eq!(count_packets(&cluster, |message| matches!(message, Message::Dealing { .. })), 0);
    cluster.run_until_signed();
}

#[test]
fn a_handoff_completes_after_right_wrong_and_missing_predictions() {
    for right_count in 0..8 {
        let mut cluster = start_cluster(right_count as u64);
        cluster.predict_freeze(0..right_count, &NEXT_STAKES);
        cluster.predict_freeze(right_count..8, &[1; 4]);
        cluster.run_for(Duration::from_millis(100));
        cluster.freeze(&NEXT_STAKES);
        let duration = cluster.run_until_signed();
        assert!(duration < Duration::from_secs(2), "the gate took {duration:?}");
    }
}

#[test]
fn a_predicted_session_ends_if_its_freeze_does_not_commit() {
    let mut cluster = start_cluster(1);
    cluster.filter = Box::new(|packet| !matches!(packet.envelope.message, Message::Ready { .. }));
    cluster.predict_freeze(0..10, &NEXT_STAKES);
    cluster.run_for(Duration::from_secs(11));
    cluster.history.clear();
    cluster.run_for(Duration::from_secs(10));
    assert_eq!(cluster.history.len(), 0);

    cluster.filter = Box::new(|_| true);
    cluster.freeze(&NEXT_STAKES);
    cluster.run_until_signed();
}
