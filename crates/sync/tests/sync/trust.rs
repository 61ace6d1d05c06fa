use handoff_chain::Chain;
use handoff_ledger::Ledger;
use handoff_ledger::testing::*;
use handoff_sync::{Offer, Response, SyncStage};
use handoff_types::*;

use crate::cluster::*;

fn get_statement_hash(cluster: &Cluster, epoch: u64) -> Hash {
    let summary = cluster.chain.ledger.get_epoch_summary(Epoch(epoch)).unwrap();
    summary.handoff.as_ref().unwrap().statement.compute_hash()
}

#[test]
fn offer_with_any_broken_link_is_refused() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(3);
    let balances = build_balances(ACCOUNT_COUNT);
    let manifest = Chain::from_genesis::<Ledger>(&cluster.chain.genesis, &balances)
        .unwrap()
        .compute_manifest();
    let message = cluster.chain.ledger.compute_checkpoint().encode_message();
    let old_signature = cluster.chain.sign_message(Epoch(2), &message);
    for case in 0..7 {
        let manifest = manifest.clone();
        let break_link = move |offer: &mut Offer| match case {
            0 => drop(offer.handoffs.remove(1)),
            1 => drop(offer.handoffs.pop()),
            2 => offer.handoffs[1].signature = offer.handoffs[0].signature,
            3 => offer.handoffs[2].statement.log_size += 1,
            4 => offer.checkpoint.signature = old_signature,
            5 => offer.manifest = encode(&manifest),
            _ => {
                offer.manifest = encode(&manifest);
                offer.checkpoint.checkpoint.state_root = manifest.compute_state_root();
            }
        };
        cluster.fault = Box::new(move |_, mut response| {
            assert!(!matches!(response, Response::Bytes(_)), "case {case} started a download");
            if let Response::Offer(offer) = &mut response {
                break_link(offer);
            }
            Some(response)
        });
        cluster.nodes[CLIENT] = cluster.create_node(CLIENT, None);
        cluster.run_for(300);
        assert_eq!(cluster.installed_count, 0, "case {case}");
    }
}

#[test]
fn only_a_signed_manifest_that_cannot_be_decoded_shows_a_later_protocol_version() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(3);
    let manifest = b"the manifest of a later version".to_vec();
    let state_root = handoff_chain::Manifest::hash_encoding(&manifest);
    let checkpoint = Checkpoint { state_root, ..cluster.chain.ledger.compute_checkpoint() };
    for (signing_epoch, expected) in [(2, None), (3, Some(ProtocolVersion::NEWEST.next()))] {
        let signature =
            cluster.chain.sign_message(Epoch(signing_epoch), &checkpoint.encode_message());
        let signed = SignedCheckpoint { checkpoint: checkpoint.clone(), signature };
        let manifest = manifest.clone();
        cluster.fault = Box::new(move |_, mut response| {
            if let Response::Offer(offer) = &mut response {
                (offer.checkpoint, offer.manifest) = (signed.clone(), manifest.clone());
            }
            Some(response)
        });
        cluster.nodes[CLIENT] = cluster.create_node(CLIENT, None);
        cluster.run_for(300);
        assert_eq!((cluster.unknown_version, cluster.installed_count), (expected, 0));
    }
    assert_eq!(cluster.get_client_status().stage, SyncStage::Idle);
}

#[test]
fn expired_key_is_refused_until_the_operator_names_a_statement() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(11);
    for (trusted_hash, expected) in
        [(None, "expired at"), (Some(Hash([7; 32])), "has the hash 0707")]
    {
        cluster.nodes[CLIENT] = cluster.create_node(CLIENT, trusted_hash);
        cluster.run_for(2000);
        let status = cluster.get_client_status();
        assert_eq!((status.stage, status.verified_epoch), (SyncStage::TrustExpired, Epoch(0)));
        assert!(status.error.as_ref().unwrap().contains(expected), "{status:?}");
        assert_eq!(cluster.nodes[CLIENT].ledger.get_head().height, Height(0));
    }
    cluster.nodes[CLIENT] = cluster.create_node(CLIENT, Some(get_statement_hash(&cluster, 9)));
    cluster.run_until(200, Cluster::is_client_current);
    cluster.run_for(200);
    assert_eq!(cluster.get_client_status().stage, SyncStage::Idle);
}

#[test]
fn a_node_without_its_snapshot_trusts_its_journaled_statement_for_one_period() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(11);
    let (hash, period_ms) =
        (get_statement_hash(&cluster, 10), build_parameters().trusting_period_ms);
    for (age_ms, expected) in [(period_ms, false), (period_ms - 1, true)] {
        cluster.nodes[CLIENT].synchronizer.restore_trust(hash, cluster.chain.time_ms - age_ms);
        cluster.run_for(1000);
        assert_eq!(cluster.is_client_current(), expected, "age_ms = {age_ms}");
    }
}

#[test]
fn trust_that_expires_during_the_download_installs_nothing() {
    let mut cluster = Cluster::new(1, 100);
    cluster.run_epochs(2);
    cluster
        .run_until(200, |cluster| cluster.get_client_status().stage == SyncStage::FetchingSnapshot);
    cluster.clock_offset_ms = build_parameters().trusting_period_ms;
    cluster.run_for(1000);
    assert_eq!(
        (cluster.installed_count, cluster.get_client_status().stage),
        (0, SyncStage::TrustExpired)
    );
}

#[test]
fn more_handoffs_than_one_page_are_verified_with_or_without_a_trusted_hash() {
    let parameters = Parameters { epoch_duration_ms: 100, ..build_parameters() };
    let mut cluster = Cluster::with_chain(TestChain::new(10, parameters), 1, 10);
    (0..260).for_each(|_| cluster.chain.finish_epoch());
    cluster.publish_blocks();
    cluster.run_until(100, Cluster::is_client_current);
    cluster.clock_offset_ms = 90_000;
    cluster.nodes[CLIENT] = cluster.create_node(CLIENT, Some(get_statement_hash(&cluster, 258)));
    cluster.run_until(200, Cluster::is_client_current);
}

#[test]
fn a_short_page_of_handoffs_is_ignored() {
    let mut cluster = Cluster::new(1, 10);
    cluster.run_epochs(3);
    cluster.fault = Box::new(|_, response| match response {
        Response::Offer(offer) => {
            assert_eq!(offer.handoffs.len(), 3, "the request continues from a short page");
            Some(Response::Handoffs(offer.handoffs[..1].to_vec()))
        }
        response => Some(response),
    });
    cluster.run_for(500);
    cluster.fault = Box::new(|_, response| Some(response));
    cluster.run_until(1000, Cluster::is_client_current);
}

#[test]
fn a_node_whose_clock_is_slow_installs_a_snapshot_unless_its_key_had_expired_by_then() {
    for (idle_ms, expected_count) in [(1_000_000, 1), (5_000_000, 0)] {
        let parameters = Parameters {
            trusting_period_ms: 3_600_000,
            unbonding_period_ms: 7_200_000,
            ..build_parameters()
        };
        let mut cluster = Cluster::with_chain(TestChain::new(100, parameters), 1, 10);
        let start_ms = cluster.chain.time_ms;
        cluster.chain.time_ms += idle_ms;
        for _ in 0..3 {
            cluster.chain.finish_epoch();
        }
        cluster.publish_blocks();
        cluster.chain.time_ms = start_ms;
        cluster.run_for(300);
        assert_eq!(cluster.installed_count, expected_count, "{idle_ms} ms");
    }
}
