//! What the actors do with a data directory from an earlier run.

use std::ops::Range;
use std::sync::Arc;

use handoff_consensus::{Certificates, ConsensusMessage};
use handoff_engine::*;
use handoff_ledger::testing::{TestChain, build_transfer, derive_keys};
use handoff_signer::Signer;
use handoff_storage::{MemoryDisk, Storage, StorageError};
use handoff_types::*;

use crate::fixture::*;

#[test]
fn an_entry_beyond_the_journal_is_withheld_and_its_position_is_not_assigned_again() {
    let (chain, fork) = (build_chain(&[1, 2]), build_chain(&[1, 3]));
    let (disk, host) = (build_disk(&chain, 1), &mut RecordingHost::default());
    let mut execute_second_block = |source: &TestChain| {
        let Engine { mut actors, storage } = start_engine(&chain, &disk)?;
        assert_eq!((storage.history.get_size(), storage.history.get_stored_size()), (1, 2));
        let input = ExecutorInput::Execute(vec![source.history[1].0.clone()]);
        actors.executor.handle_input(input, host)
    };
    execute_second_block(&chain).unwrap();
    assert_stopped(execute_second_block(&fork), &chain, &disk);
    assert_eq!(host.inputs.len(), 1, "the conflicting block has no result");
}

#[test]
fn a_state_with_a_different_or_shorter_log_is_not_installed() {
    for amounts in [[1, 3, 0], [1, 0, 0]] {
        let chain = build_chain(&[1, 2]);
        let (disk, host) = (build_disk(&chain, 2), &mut RecordingHost::default());
        let mut actors = start_engine(&chain, &disk).unwrap().actors;
        let input = ExecutorInput::Install(Box::new(build_chain(&amounts).ledger));
        assert_stopped(actors.executor.handle_input(input, host), &chain, &disk);
        assert!(host.inputs.is_empty());
    }
}

/// Starts a node on `disk`, and installs the state of `chain`. Returns the positions that it then serves.
fn install_state(disk: &MemoryDisk, chain: TestChain) -> Vec<Range<u64>> {
    let Engine { mut actors, storage } = start_engine(&chain, disk).unwrap();
    let frontier = chain.ledger.get_frontier().clone();
    let input = ExecutorInput::Install(Box::new(chain.ledger));
    actors.executor.handle_input(input, &mut RecordingHost::default()).unwrap();
    storage.history.skip_to(&frontier).unwrap();
    storage.history.list_present()
}

/// Commits transfers of `amount` until the log has `log_size` entries.
fn extend_log(mut chain: TestChain, amount: u128, log_size: u64) -> TestChain {
    while chain.ledger.get_log_size() < log_size {
        chain.commit_action(5, build_transfer(6, amount));
    }
    chain
}

#[test]
fn a_state_beyond_a_gap_withholds_the_entries_that_a_recovery_without_a_generation_can_discard() {
    let cases = [(ProtocolVersion::V4, 2, 0..1), (ProtocolVersion::V5, 1, 0..3)];
    for (version, amount, expected) in cases {
        let build_log = |amount, log_size| {
            let mut chain = build_chain(&[]);
            chain.protocol_version = version;
            let mut chain = extend_log(chain, 1, 1);
            chain.finish_epoch();
            extend_log(chain, amount, log_size)
        };
        let own_chain = build_log(1, 3);
        let disk = build_disk(&own_chain, own_chain.history.len());
        assert_eq!(install_state(&disk, build_log(amount, 8)), [expected]);
    }
}

#[test]
fn a_handoff_proves_the_entries_of_a_node_that_has_lost_its_state() {
    let mut chain = build_chain(&[1, 1, 1]);
    chain.commit_generation(1);
    chain.finish_epoch();
    let chain = extend_log(chain, 1, 5);
    assert_eq!(install_state(&build_disk(&chain, 0), extend_log(chain, 1, 16)), [0..3; 1]);
}

#[test]
fn a_node_that_has_lost_its_state_withholds_nothing_that_no_recovery_can_have_discarded() {
    // The generation begins before the handoff at that log size.
    for (branch_size, expected) in [(None, 0..7), (Some(1), 0..7), (Some(3), 0..3)] {
        let mut chain = build_chain(&[]);
        for log_size in [1, 3] {
            chain = extend_log(chain, 1, log_size);
            if branch_size == Some(log_size) {
                chain.commit_generation(1);
            }
            chain.finish_epoch();
        }
        let chain = extend_log(chain, 1, 7);
        let disk = build_disk(&chain, 0);
        assert_eq!(install_state(&disk, extend_log(chain, 1, 16)), [expected], "{branch_size:?}");
    }
}

#[test]
fn a_state_in_a_gap_releases_no_discarded_entry_before_that_gap() {
    let mut chain = build_chain_with_handoff(1, 1);
    let build_discarded = |log_size| extend_log(build_chain_with_handoff(1, 1), 2, log_size);
    let disk = build_disk(&build_discarded(3), chain.history.len());
    let discarded = build_discarded(20);
    let history = Storage::open(Arc::new(disk.clone())).unwrap().0.history;
    let (_, last) = discarded.history.last().unwrap();
    history.skip_to(build_discarded(19).ledger.get_frontier()).unwrap();
    history.append(&last.entries, &last.ids, &last.leaf_hashes).unwrap();
    chain.commit_generation(1);
    assert_eq!(install_state(&disk, extend_log(chain, 1, 8)), [0..1; 1]);
}

#[test]
fn a_start_forgets_the_frontier_of_a_state_that_was_installed_and_never_written() {
    let (chain, discarded) = (build_chain(&[1, 2]), build_chain(&[1, 2, 3, 3, 3]));
    let disk = build_disk(&chain, 2);
    let history = start_engine(&chain, &disk).unwrap().storage.history;
    history.skip_to(discarded.ledger.get_frontier()).unwrap();

    let history = start_engine(&chain, &disk).unwrap().storage.history;
    let chain = extend_log(chain, 4, 7);
    for (_, executed) in &chain.history {
        history.append(&executed.entries, &executed.ids, &executed.leaf_hashes).unwrap();
    }
    assert_eq!(history.compute_root(7).unwrap(), Some(chain.ledger.get_frontier().compute_root()));
}

#[test]
fn only_a_certified_page_with_another_parent_stops_the_node() {
    let (chain, fork) = (build_chain(&[1, 2]), build_chain(&[1, 3, 4]));
    let (disk, host) = (build_disk(&chain, 2), &mut RecordingHost::default());
    let mut replica = start_engine(&chain, &disk).unwrap().actors.replica;
    let mut deliver_page = |page| {
        replica.handle_input(ReplicaInput::Blocks(Box::new(page)), host)?;
        replica.poll(host).map(drop)
    };
    deliver_page(certify_last_block(&fork, 2)).unwrap();
    deliver_page(certify_last_block(&build_chain(&[1, 2, 3, 4]), 3)).unwrap();
    assert_stopped(deliver_page(certify_last_block(&fork, 3)), &chain, &disk);
}

/// Builds a chain that transfers `amount` in epoch 0, and has `block_count` blocks in epoch 1.
fn build_chain_with_handoff(amount: u128, block_count: usize) -> TestChain {
    let mut chain = build_chain(&[amount]);
    chain.finish_epoch();
    for _ in 0..block_count {
        chain.commit_block(Vec::new(), None);
    }
    chain
}

/// Returns whether a node that has transferred 1 adopts the last commit certificate of `peer_chain`.
fn is_certificate_adopted(peer_chain: &TestChain) -> bool {
    is_certificate_adopted_from(peer_chain, |certificates| Message::Progress {
        height: peer_chain.ledger.get_head().height,
        certificates,
        next_certificates: None,
        vote_domains: vec![
            peer_chain.ledger.get_view().build_vote_domains(&Lineage::default()).newest,
        ],
        generation_number: 0,
        stalled_challenge: None,
        record_state: RecordState::Missing,
    })
}

fn is_certificate_adopted_from(
    peer_chain: &TestChain,
    build_message: impl FnOnce(Box<Certificates>) -> Message,
) -> bool {
    let chain = build_chain_with_handoff(1, 1);
    let (disk, host) = (build_disk(&chain, chain.history.len()), &mut RecordingHost::default());
    let mut replica = start_engine(&chain, &disk).unwrap().actors.replica;
    let (highest, _) = certify_last_block(peer_chain, 3).proof.get_commit();
    let certificates = Certificates { highest: highest.clone(), commit: None, timeout: None };
    let message = build_message(Box::new(certificates));
    let probe = Message::Probe { challenge: Barrier(Default::default()) };
    for (message, sender) in [(message, 0), (probe, 1)] {
        let peer = Peer::new([derive_keys(sender).get_public_keys().identity_key]);
        let input = ReplicaInput::Message { peer, bytes: encode(&message).into() };
        replica.handle_input(input, host).unwrap();
    }
    let response = host.messages.iter().find_map(|bytes| match decode(bytes) {
        Ok(Message::Progress { certificates, .. }) => Some(certificates),
        _ => None,
    });
    response.unwrap().highest == highest
}

#[test]
fn a_certificate_of_an_epoch_that_began_with_another_handoff_is_not_adopted() {
    assert!(is_certificate_adopted(&build_chain_with_handoff(1, 3)));
    assert!(!is_certificate_adopted(&build_chain_with_handoff(2, 3)));
}

/// An honest validator that was partitioned during the recovery sends such messages.
#[test]
fn a_certificate_in_a_consensus_message_of_a_discarded_epoch_is_not_adopted() {
    let is_adopted = is_certificate_adopted_from(&build_chain_with_handoff(2, 3), |certificates| {
        Message::Consensus(ConsensusMessage::Certificates(certificates))
    });
    assert!(!is_adopted, "the node adopts a discarded certificate");
}

/// Only a dishonest peer sends this page.
#[test]
fn a_replayed_page_of_a_discarded_epoch_does_not_stop_the_node() {
    let (chain, discarded) = (build_chain_with_handoff(1, 1), build_chain_with_handoff(2, 2));
    let (disk, host) = (build_disk(&chain, chain.history.len()), &mut RecordingHost::default());
    let mut replica = start_engine(&chain, &disk).unwrap().actors.replica;
    let input = ReplicaInput::Blocks(Box::new(certify_last_block(&discarded, 3)));
    let result = replica.handle_input(input, host).and_then(|()| replica.poll(host));
    let is_conflict = matches!(result, Err(EngineError::Storage(StorageError::Conflict(_))));
    assert!(!is_conflict, "a page of a discarded epoch stops the node");
}

/// Starts a node, and lets it write a snapshot of the head of `chain`.
fn write_snapshot(chain: &TestChain, disk: &MemoryDisk) -> Storage {
    let Engine { mut actors, storage } = start_engine(chain, disk).unwrap();
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    let signed = SignedSnapshot { snapshot: chain.ledger.take_snapshot(), checkpoint };
    let host = &mut RecordingHost::default();
    actors.snapshots.handle_input(SnapshotsInput::Persist(Box::new(signed)), host).unwrap();
    actors.snapshots.poll(host).unwrap();
    storage
}

#[test]
fn the_first_snapshot_after_a_restart_prunes_the_journal() {
    let disk = build_disk(&build_chain(&[1; 40]), 40);
    for (height, expected) in [(20, [true, true]), (40, [false, true])] {
        let chain = build_chain(&vec![1; height]);
        let storage = write_snapshot(&chain, &disk);
        let has_block =
            |height| storage.journal.read_committed(Height(height), 0).unwrap().is_some();
        assert_eq!([1, 20].map(has_block), expected);
    }
}

#[test]
fn a_start_prunes_only_a_full_disk_and_only_if_no_archive_has_to_confirm_it() {
    let chain = build_chain(&[1; 40]);
    let disk = build_disk(&chain, 40);
    write_snapshot(&chain, &disk);
    let listed = vec!["archive.invalid:1".to_owned()];
    for (addresses, available_bytes, expected) in
        [(listed, 0, 0), (vec![], 1 << 30, 0), (vec![], 0, 30)]
    {
        disk.set_available_bytes(available_bytes);
        let archives = handoff_sync::Archives::Listed(addresses);
        let options = Options { retained_log_entries: Some(10), archives, ..Options::default() };
        let history = start_configured_engine(&chain, &disk, options).unwrap().storage.history;
        assert_eq!(history.get_first_retained(), Position(expected));
    }
}
