//! Which stores are separate copies.

use std::path::Path;

use handoff_storage::{Disk, SUBTREE_LENGTH, StoreCatalog};
use handoff_store::StoreConfig;
use handoff_sync::ObjectStores;

use crate::fixtures::*;
use crate::server::Server;

/// Returns the `copy_index` and the `uncounted_reason` of each store.
fn list_copies(configs: &[StoreConfig], data_directory: &Path) -> Vec<(Option<usize>, String)> {
    let node = Node::open_at(&create_disk(0, build_entry).0, configs, data_directory);
    assert!(node.stores.list_reports().iter().all(|report| report.copy_index.is_none()));
    node.run_tasks_during(|| node.wait_for_publication());
    let reports = node.stores.list_reports().into_iter();
    reports
        .map(|report| (report.copy_index, report.status.uncounted_reason.unwrap_or_default()))
        .collect()
}

/// A container's file system is an overlay, on which no directory is a copy. The unit tests of `domain`
/// cover disks on every host.
fn is_on_overlay(directory: &Path) -> bool {
    const OVERLAYFS_SUPER_MAGIC: u32 = 0x794c_7630;
    rustix::fs::statfs(directory).unwrap().f_type as u32 == OVERLAYFS_SUPER_MAGIC
}

#[test]
fn two_directories_on_one_file_system_are_one_copy() {
    let stores = [create_directory(), create_directory()];
    let copies = list_copies(&stores.each_ref().map(build_config), Path::new("/dev"));
    if is_on_overlay(stores[0].path()) {
        return assert_eq!([copies[0].0, copies[1].0], [None; 2]);
    }
    assert_eq!((&copies[0], copies[1].0), (&(Some(0), String::new()), Some(0)));
    assert!(copies[1].1.contains(stores[0].path().to_str().unwrap()), "{copies:?}");
}

#[test]
fn a_directory_beside_the_data_directory_is_no_copy() {
    let parent = create_directory();
    let store = parent.path().join("new/store");
    std::fs::create_dir_all(&store).unwrap();
    let copies = list_copies(&[build_config(store)], &parent.path().join("data"));
    if is_on_overlay(parent.path()) {
        return assert_eq!(copies, [(None, "it is on an overlay, whose disk is unknown".into())]);
    }
    assert_eq!(copies, [(None, "it is on the file system or the disk of data_directory".into())]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_directory_in_memory_is_no_copy() {
    let (store, data_directory) = (tempfile::tempdir_in("/dev/shm").unwrap(), create_directory());
    assert_eq!(
        list_copies(&[build_config(&store)], data_directory.path()),
        [(None, "it is in memory".into())]
    );
}

#[test]
fn an_unmounted_directory_is_neither_created_again_nor_counted() {
    let (mount_point, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
    let [store, unmounted] = ["store", "unmounted"].map(|name| mount_point.path().join(name));
    std::fs::create_dir(&store).unwrap();
    let node = Node::open(&disk, &[build_config(&store)]);
    node.run_tasks_during(|| node.wait_for_publication());
    std::fs::rename(&store, &unmounted).unwrap();
    node.stores.set_verification_demand([0..SUBTREE_LENGTH, 0..0, 0..0]);
    node.run_tasks_during(|| {
        wait_until(|| store.exists() || node.get_report(0).status.error.is_some());
        assert!(!store.exists() && node.get_report(0).verified_ranges.is_empty());
        std::fs::rename(&unmounted, &store).unwrap();
        wait_until(|| node.get_report(0).verified_ranges.first() == Some(&(0..SUBTREE_LENGTH)));
    });
}

/// A symbolic link that changes to a directory on another mount is what an unmount does to a mount point.
#[test]
#[cfg(target_os = "linux")]
fn an_empty_mount_point_receives_nothing_until_the_operator_declares_it_new() {
    let (parent, below) = (create_directory(), tempfile::tempdir_in("/dev/shm").unwrap());
    let [store, mounted] = ["store", "mounted"].map(|name| parent.path().join(name));
    std::fs::create_dir(&mounted).unwrap();
    let set_target = |target: &Path| {
        std::os::unix::fs::symlink(target, parent.path().join("link")).unwrap();
        std::fs::rename(parent.path().join("link"), &store).unwrap();
    };
    set_target(&mounted);
    let (disk, configs) = (create_disk(SUBTREE_LENGTH, build_entry).0, [build_config(&store)]);
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    drop(node);

    let (node, is_empty) =
        (Node::open(&disk, &configs), || below.path().read_dir().unwrap().count() == 0);
    node.stores.set_verification_demand([0..SUBTREE_LENGTH, 0..0, 0..0]);
    set_target(below.path());
    node.run_tasks_during(|| {
        wait_until(|| !is_empty() || node.get_report(0).status.error.is_some());
        assert!(is_empty() && node.get_report(0).verified_ranges.is_empty());
        let error = node.get_report(0).status.error.unwrap();
        let record_path = error.split(' ').find(|word| word.starts_with("history/")).unwrap();
        set_target(&mounted);
        wait_until(|| !node.get_report(0).verified_ranges.is_empty());

        set_target(below.path());
        wait_until(|| node.get_report(0).status.error.is_some_and(|other| other == error));
        Disk::remove_file(&disk, record_path).unwrap();
        wait_until(|| list_objects(&below, "log").len() == 1);
    });
}

/// Waits until the store at index 0 has verified the demanded subtrees or has a provisional identity,
/// and returns the path of its marker.
fn find_marker_path(node: &Node) -> Option<String> {
    let mut marker_path = None;
    wait_until(|| {
        let report = node.get_report(0);
        let reason = report.status.uncounted_reason.unwrap_or_default();
        marker_path = reason.split(' ').find(|word| word.starts_with("history/")).map(String::from);
        marker_path.is_some() || !report.verified_ranges.is_empty()
    });
    marker_path
}

/// The mount of a file server's client is unchanged, and release 0.6.0 kept no record of a mount.
#[test]
fn a_directory_with_a_new_identity_confirms_nothing_alone() {
    for has_directory_record in [true, false] {
        let (parent, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
        let [store, original, bare] =
            ["store", "original", "bare"].map(|name| parent.path().join(name));
        let run_node = |check: &dyn Fn(&Node)| {
            let node = Node::open(&disk, &[build_config(&store)]);
            node.stores.set_verification_demand([0..SUBTREE_LENGTH, 0..0, 0..0]);
            node.run_tasks_during(|| {
                node.wait_for_publication();
                check(&node);
            });
        };
        std::fs::create_dir(&store).unwrap();
        run_node(&|node| assert_eq!(find_marker_path(node), None));
        if !has_directory_record {
            let key =
                handoff_crypto::hash_parts(&[b"directory", store.as_os_str().as_encoded_bytes()]);
            Disk::remove_file(&disk, &StoreCatalog::get_progress_path(key)).unwrap();
        }
        std::fs::rename(&store, &original).unwrap();
        std::fs::create_dir(&store).unwrap();
        // The marker survives a restart.
        for _ in 0..2 {
            run_node(&|node| {
                assert!(find_marker_path(node).is_some());
                wait_until(|| {
                    node.count_read_bytes() > SUBTREE_LENGTH && !node.get_report(0).is_verifying
                });
                assert_eq!(node.get_report(0).verified_ranges, []);
            });
        }
        std::fs::rename(&store, &bare).unwrap();
        std::fs::rename(&original, &store).unwrap();
        run_node(&|node| assert_eq!(find_marker_path(node), None));

        std::fs::rename(&store, &original).unwrap();
        std::fs::rename(&bare, &store).unwrap();
        run_node(&|node| {
            Disk::remove_file(&disk, &find_marker_path(node).unwrap()).unwrap();
            wait_until(|| !node.get_report(0).verified_ranges.is_empty());
        });
    }
}

#[test]
fn an_emptied_directory_counts_beside_an_unchanged_store() {
    let (store, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
    let configs = [build_config(&store), Server::default().add_endpoint("s3://bucket")];
    let node = Node::open(&disk, &configs);
    node.run_tasks_during(|| node.wait_for_publication());
    drop(node);
    std::fs::remove_dir_all(&store).unwrap();
    std::fs::create_dir(&store).unwrap();
    let node = Node::open(&disk, &configs);
    node.stores.set_verification_demand([0..SUBTREE_LENGTH, 0..0, 0..0]);
    node.run_tasks_during(|| assert_eq!(find_marker_path(&node), None));
}

/// An archive reports these identities, so that its peers do not count its disk twice.
#[test]
fn a_failed_directory_on_the_data_disk_keeps_its_identity() {
    let (parent, (disk, _)) = (create_directory(), create_disk(0, build_entry));
    let store = parent.path().join("store");
    std::fs::create_dir(&store).unwrap();
    let open_node = || Node::open_at(&disk, &[build_config(&store)], parent.path());
    let node = open_node();
    node.run_tasks_during(|| node.wait_for_publication());
    let expected_identity = node.get_report(0).identity;
    drop(node);
    std::fs::remove_dir_all(&store).unwrap();
    let node = open_node();
    node.run_tasks_during(|| wait_until(|| node.get_report(0).status.error.is_some()));
    let report = node.get_report(0);
    assert_eq!((report.identity, report.copy_index), (expected_identity, None));
}

#[test]
fn two_buckets_of_one_server_are_one_copy() {
    let first = Server::default().add_endpoint("s3://first");
    let second = StoreConfig { url: "s3://second".into(), ..first.clone() };
    let copies = list_copies(&[first, second], Path::new("/dev"));
    assert_eq!([copies[0].0, copies[1].0], [Some(0); 2]);
    assert!(copies[1].1.contains("it has the server"), "{copies:?}");
}

#[test]
fn buckets_of_one_name_are_two_copies_only_once_one_lacks_the_identity_of_the_other() {
    let servers = [Server::default(), Server::default()];
    servers[0].0.lock().read_failure = Some(("/third/", 403));
    servers[1].0.lock().read_failure = Some(("/bucket/prefix", 403));
    let configs = [
        servers[0].add_endpoint("s3://bucket/prefix-1"),
        servers[0].add_endpoint("s3://bucket/prefix-2"),
        servers[1].add_endpoint("s3://bucket/third"),
    ];
    let node = Node::open(&create_disk(0, build_entry).0, &configs);
    let list_indices =
        || Vec::from_iter(node.stores.list_reports().iter().map(|report| report.copy_index));
    node.run_tasks_during(|| {
        node.wait_for_publication();
        assert_eq!(list_indices(), [Some(0); 3]);
        servers[1].0.lock().read_failure = None;
        wait_until(|| list_indices()[2] == Some(2));
        assert_eq!(list_indices(), [Some(0), Some(0), Some(2)]);
    });
}

/// An aborted file system fails `fsync`. Without `fadvise`, a read would come from the page cache.
#[test]
#[cfg(all(target_os = "linux", any(target_arch = "x86_64", target_arch = "aarch64")))]
fn a_directory_is_verified_only_after_a_sync_and_from_its_disk() {
    use seccompiler::{BpfProgram, SeccompAction, SeccompFilter};

    let (store, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
    let archive = Node::open(&disk, &[build_config(&store)]);
    archive.run_tasks_during(|| archive.wait_for_publication());
    let [fsync, fadvise] = if cfg!(target_arch = "x86_64") { [74, 221] } else { [82, 223] };
    let verify_with_failure = |system_call| {
        let filter = SeccompFilter::new(
            [(system_call, Vec::new())].into(),
            SeccompAction::Allow,
            SeccompAction::Errno(rustix::io::Errno::ROFS.raw_os_error() as u32),
            std::env::consts::ARCH.try_into().unwrap(),
        );
        // The filter applies to this thread, and to the threads of the stores that it starts.
        seccompiler::apply_filter(&BpfProgram::try_from(filter.unwrap()).unwrap()).unwrap();
        let node = Node::open(&disk, &[StoreConfig { read_only: true, ..build_config(&store) }]);
        node.stores.set_verification_demand([0..SUBTREE_LENGTH, 0..0, 0..0]);
        node.run_tasks_during(|| {
            wait_until(|| {
                let report = node.get_report(0);
                assert_eq!(report.verified_ranges, [], "system call {system_call}");
                report.status.count_damaged_entries() == SUBTREE_LENGTH
            });
        });
        let inventory = node.log.take_inventory((&[0..SUBTREE_LENGTH; 1], SUBTREE_LENGTH), || true);
        assert_eq!((inventory.verified_ranges, inventory.errors.len()), (Vec::new(), 1));
    };
    for system_call in [fsync, fadvise] {
        std::thread::scope(|scope| _ = scope.spawn(|| verify_with_failure(system_call)));
    }
}
