//! Stores that are slow, hang, or lack a feature of the file system.

use std::sync::Arc;
use std::time::Duration;

use handoff_storage::SUBTREE_LENGTH;
use handoff_types::Position;

use crate::fixtures::*;
use crate::server::Server;

#[test]
fn reads_avoid_a_slow_first_store() {
    let servers = [Server::default(), Server::default()];
    let configs = servers.each_ref().map(|server| server.add_endpoint("s3://bucket"));
    let (disk, _) = create_disk(SUBTREE_LENGTH, build_entry);
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(1);
    drop(node);
    servers[0].0.lock().delay = Duration::from_secs(2);
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| wait_until(|| node.get_report(0).identity.is_some()));
    let count_slow_bytes = || node.stores.iter_traffic().next().unwrap().read_bytes;
    let initial_bytes = count_slow_bytes();
    assert_eq!(node.log.read_entry(Position(500)).unwrap(), build_entry(500));
    assert_eq!(count_slow_bytes(), initial_bytes);
}

/// Opening a FIFO blocks, like each access to a hung file system.
#[test]
#[cfg(target_os = "linux")]
fn a_hung_directory_blocks_neither_queries_nor_another_store() {
    const READ_COUNT: usize = 600;
    let (stores, (disk, _)) =
        ([create_store(), create_store()], create_disk(SUBTREE_LENGTH, build_entry));
    let node = Node::open(&disk, &stores.each_ref().map(build_config));
    node.run_tasks_during(|| node.wait_for_publication());
    node.prune_subtrees(1);
    let object = list_objects(&stores[0], "log").remove(0);
    std::fs::remove_file(&object).unwrap();
    rustix::fs::mkfifoat(rustix::fs::CWD, &object, rustix::fs::Mode::RWXU).unwrap();
    let log = Arc::new(node.log);
    std::thread::scope(|scope| {
        for _ in 0..READ_COUNT {
            scope.spawn(|| assert_eq!(log.read_entry(Position(500)).unwrap(), build_entry(500)));
        }
    });
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build().unwrap();
    let query = || log.run_query(|log| log.read_entry(Position(60_000)));
    wait_until(|| runtime.block_on(query()).is_ok());
}

#[test]
#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
fn a_directory_works_without_hard_links() {
    let linkat = if cfg!(target_arch = "x86_64") { 265 } else { 37 };
    for errno in [rustix::io::Errno::OPNOTSUPP, rustix::io::Errno::PERM] {
        run_with_failing_system_call(linkat, errno, || {
            let (store, (disk, _)) = (create_store(), create_disk(SUBTREE_LENGTH, build_entry));
            let node = Node::open(&disk, &[build_config(&store)]);
            node.run_tasks_during(|| {
                wait_until(|| {
                    let status = node.get_report(0).status;
                    assert_eq!(status.error, None);
                    status.unpublished_entry_count == Some(0)
                });
            });
            assert_eq!(list_objects(&store, "log").len(), 1);
        });
    }
}
