//! Which stores are separate copies.

use std::path::Path;

use handoff_storage::{Disk, MemoryDisk, SUBTREE_LENGTH, StoreCatalog};
use handoff_store::{EpochRecord, StoreConfig};
use handoff_sync::{ObjectStores, StoreReport};
use handoff_types::{Epoch, Hash};
use tempfile::TempDir;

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

/// No directory is a copy on a container's overlay or on a loop or `nbd` device.
/// The unit tests of `domain` cover disks on every host.
fn has_unknown_disk(directory: &Path) -> bool {
    const OVERLAYFS_SUPER_MAGIC: u32 = 0x794c_7630;
    let device = rustix::fs::stat(directory).unwrap().st_dev;
    let (major, minor) = (rustix::fs::major(device), rustix::fs::minor(device));
    let device_path = std::fs::read_link(format!("/sys/dev/block/{major}:{minor}"));
    rustix::fs::statfs(directory).unwrap().f_type as u32 == OVERLAYFS_SUPER_MAGIC
        || device_path.is_ok_and(|path| {
            let name = path.file_name().unwrap().to_str().unwrap();
            name.starts_with("loop") || name.starts_with("nbd")
        })
}

#[test]
fn two_directories_on_one_file_system_are_one_copy() {
    let stores = [create_store(), create_store()];
    let copies = list_copies(&stores.each_ref().map(build_config), Path::new("/dev"));
    if has_unknown_disk(stores[0].path()) {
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
    confirm_store(&store);
    let copies = list_copies(&[build_config(store)], &parent.path().join("data"));
    if has_unknown_disk(parent.path()) {
        assert!(copies[0].1.starts_with("its disk is unknown"), "{copies:?}");
        return assert_eq!(copies[0].0, None);
    }
    assert_eq!(copies, [(None, "it is on the file system or the disk of data_directory".into())]);
}

#[test]
#[cfg(target_os = "linux")]
fn a_directory_in_memory_is_no_copy() {
    let (store, data_directory) = (tempfile::tempdir_in("/dev/shm").unwrap(), create_directory());
    confirm_store(&store);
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
    confirm_store(&store);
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
    confirm_store(&mounted);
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

/// Returns a node that demands the verification of the first subtree.
fn open_pruning_node(disk: &MemoryDisk, configs: &[StoreConfig], data_directory: &Path) -> Node {
    let node = Node::open_at(disk, configs, data_directory);
    node.stores.set_verification_demand([0..SUBTREE_LENGTH, 0..0, 0..0]);
    node
}

/// Waits until the store at `index` counts for the first subtree, or is reported as provisional after
/// the node has downloaded that subtree from every store.
fn is_counted(node: &Node, index: usize) -> bool {
    let mut is_counted = false;
    wait_until(|| {
        let is_read = node.stores.iter_traffic().all(|traffic| traffic.read_bytes > SUBTREE_LENGTH);
        let reports = node.stores.list_reports();
        is_counted = !reports[index].verified_ranges.is_empty();
        let reason = reports[index].status.uncounted_reason.as_ref();
        is_counted
            || (is_read
                && reports.iter().all(|report| !report.is_verifying)
                && reason.is_some_and(|reason| reason.contains("`confirmed`")))
    });
    is_counted
}

/// Starts a node, and returns whether each store counts.
fn list_counted(disk: &MemoryDisk, configs: &[StoreConfig]) -> Vec<bool> {
    let node = open_pruning_node(disk, configs, Path::new("/dev"));
    node.run_tasks_during(|| {
        node.wait_for_publication();
        (0..configs.len()).map(|index| is_counted(&node, index)).collect()
    })
}

fn confirm_bucket(server: &Server) {
    server.0.lock().objects.insert("/bucket/confirmed".into(), Vec::new());
}

/// An unmounted mount point is an empty directory, in which another node may have created an identity.
#[test]
fn a_single_store_counts_only_after_its_confirmation() {
    let (store, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
    let (configs, other_disk) = ([build_config(&store)], disk.deep_copy());
    for disk in [&disk, &disk, &other_disk] {
        assert_eq!(list_counted(disk, &configs), [false]);
    }
    let node = open_pruning_node(&disk, &configs, Path::new("/dev"));
    node.run_tasks_during(|| {
        assert!(!is_counted(&node, 0));
        confirm_store(&store);
        wait_until(|| is_counted(&node, 0));
    });
    assert_eq!(list_counted(&other_disk, &configs), [true]);
}

#[test]
fn a_bucket_that_is_created_again_does_not_count_alone() {
    let (server, (disk, _)) = (Server::default(), create_disk(SUBTREE_LENGTH, build_entry));
    let configs = [server.add_endpoint("s3://bucket")];
    confirm_bucket(&server);
    assert_eq!(list_counted(&disk, &configs), [true]);
    let objects = std::mem::take(&mut server.0.lock().objects);
    for _ in 0..2 {
        assert_eq!(list_counted(&disk, &configs), [false]);
    }
    server.0.lock().objects = objects;
    assert_eq!(list_counted(&disk, &configs), [true]);
}

#[test]
fn a_directory_counts_again_after_its_return() {
    for is_legacy in [false, true] {
        let (parent, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
        let [store, original, bare] =
            ["store", "original", "bare"].map(|name| parent.path().join(name));
        let configs = [build_config(&store)];
        for (directory, text) in [(&store, "original"), (&bare, "bare")] {
            std::fs::create_dir(directory).unwrap();
            // Release 0.6.0 has also used the directory below the mount point.
            if is_legacy {
                std::fs::write(directory.join("identity"), text).unwrap();
                record_legacy_progress(&Node::open(&disk, &configs), text);
            }
        }
        if !is_legacy {
            confirm_store(&store);
        }
        assert_eq!(list_counted(&disk, &configs), [true]);
        std::fs::rename(&store, &original).unwrap();
        std::fs::rename(&bare, &store).unwrap();
        for _ in 0..2 {
            assert_eq!(list_counted(&disk, &configs), [false]);
        }
        std::fs::rename(&store, &bare).unwrap();
        std::fs::rename(&original, &store).unwrap();
        assert_eq!(list_counted(&disk, &configs), [true]);
    }
}

#[test]
fn two_new_stores_count_together_if_they_are_independent_and_neither_is_replaced() {
    let (servers, (disk, _)) =
        ([Server::default(), Server::default()], create_disk(SUBTREE_LENGTH, build_entry));
    let configs = servers.each_ref().map(|server| server.add_endpoint("s3://bucket"));
    let dependent = ["s3://first", "s3://second"]
        .map(|url| StoreConfig { url: url.into(), ..configs[0].clone() });
    assert_eq!(list_counted(&disk, &dependent), [false; 2]);
    assert_eq!(list_counted(&disk, &configs), [true; 2]);
    let original_objects = servers.each_ref().map(|server| {
        let objects = std::mem::take(&mut server.0.lock().objects);
        assert_eq!(list_counted(&disk, &configs), [false; 2]);
        objects
    });
    for (server, objects) in servers.iter().zip(original_objects) {
        server.0.lock().objects = objects;
    }
    assert_eq!(list_counted(&disk, &configs), [true; 2]);
}

#[test]
fn a_store_that_release_0_6_has_used_needs_no_confirmation_until_it_is_emptied() {
    let (store, (disk, _)) = (create_directory(), create_disk(SUBTREE_LENGTH, build_entry));
    std::fs::write(store.path().join("identity"), "text").unwrap();
    let configs = [build_config(&store)];
    record_legacy_progress(&Node::open(&disk, &configs), "text");
    let earlier_disk = disk.deep_copy();
    assert_eq!(list_counted(&disk, &configs), [true]);
    std::fs::remove_dir_all(&store).unwrap();
    std::fs::create_dir(&store).unwrap();
    for disk in [&disk, &earlier_disk] {
        assert_eq!(list_counted(disk, &configs), [false]);
    }
}

#[test]
fn an_emptied_directory_counts_beside_a_confirmed_store() {
    let (store, (disk, _)) = (create_store(), create_disk(SUBTREE_LENGTH, build_entry));
    let server = Server::default();
    confirm_bucket(&server);
    let configs = [build_config(&store), server.add_endpoint("s3://bucket")];
    assert_eq!(list_counted(&disk, &configs), [true; 2]);
    std::fs::remove_dir_all(&store).unwrap();
    std::fs::create_dir(&store).unwrap();
    assert_eq!(list_counted(&disk, &configs), [true; 2]);
}

/// Otherwise the disk would count as removable, although a mount may hide the only other copy.
#[test]
fn a_store_on_the_data_disk_supports_no_provisional_store() {
    let (store, (disk, _)) = (create_store(), create_disk(SUBTREE_LENGTH, build_entry));
    let configs = [build_config(&store), Server::default().add_endpoint("s3://bucket")];
    let node = open_pruning_node(&disk, &configs, store.path());
    node.run_tasks_during(|| assert!(is_counted(&node, 0) && !is_counted(&node, 1)));
}

#[test]
fn a_confirmed_replacement_counts_although_no_record_fits_on_the_disk() {
    let (old_store, new_store) = (create_store(), create_directory());
    let (disk, _) = create_disk(SUBTREE_LENGTH, build_entry);
    assert_eq!(list_counted(&disk, &[build_config(&old_store)]), [true]);
    let node = open_pruning_node(&disk, &[build_config(&new_store)], Path::new("/dev"));
    disk.set_available_bytes(0);
    disk.fail_after(0);
    node.run_tasks_during(|| {
        assert!(!is_counted(&node, 0));
        confirm_store(&new_store);
        wait_until(|| is_counted(&node, 0));
    });
}

#[test]
fn an_old_copy_of_a_store_receives_no_subtree_until_its_identity_is_deleted() {
    let (server, (disk, _)) = (Server::default(), create_disk(SUBTREE_LENGTH, build_entry));
    let configs = [server.add_endpoint("s3://bucket")];
    confirm_bucket(&server);
    assert_eq!(list_counted(&disk, &configs), [true]);
    let (mut old_copy, disk_backup) = (server.0.lock().objects.clone(), disk.deep_copy());
    old_copy.retain(|name, _| !name.contains("/log/"));
    for disk in [&disk, &disk, &disk_backup, &disk] {
        assert_eq!(list_counted(disk, &configs), [true]);
    }
    let objects = std::mem::replace(&mut server.0.lock().objects, old_copy.clone());
    let node = open_pruning_node(&disk, &configs, Path::new("/dev"));
    let is_refused =
        || node.get_report(0).status.error.is_some_and(|error| error.contains("an old copy"));
    node.run_tasks_during(|| {
        wait_until(|| is_refused() || !node.get_report(0).verified_ranges.is_empty());
        assert!(is_refused() && server.0.lock().objects == old_copy);
        server.0.lock().objects = objects;
        wait_until(|| !node.get_report(0).verified_ranges.is_empty());
        server.0.lock().objects = old_copy;
        wait_until(|| is_refused() && node.get_report(0).verified_ranges.is_empty());
        server.0.lock().objects.remove("/bucket/identity");
        assert!(!is_counted(&node, 0));
        confirm_bucket(&server);
        wait_until(|| !node.get_report(0).verified_ranges.is_empty());
    });
}

/// Starts a node, and returns whether it takes any store for an old copy.
fn has_old_copy(disk: &MemoryDisk, configs: &[StoreConfig]) -> bool {
    let node = Node::open(disk, configs);
    let is_checked = |report: &StoreReport| report.is_reachable || report.status.error.is_some();
    node.run_tasks_during(|| wait_until(|| node.stores.list_reports().iter().all(is_checked)));
    let mut errors = node.stores.list_reports().into_iter().flat_map(|report| report.status.error);
    errors.any(|error| error.contains("an old copy"))
}

fn copy_store(store: impl AsRef<Path>) -> TempDir {
    let copy = create_directory();
    let mut command = std::process::Command::new("cp");
    assert!(
        command
            .arg("-R")
            .arg(store.as_ref().join("."))
            .arg(copy.path())
            .status()
            .unwrap()
            .success()
    );
    copy
}

#[test]
fn a_lost_or_damaged_last_write_of_the_counter_is_repeated() {
    let (store, (disk, _)) = (create_store(), create_disk(0, build_entry));
    let configs = [build_config(&store)];
    let read_counters = || {
        let paths = list_objects(&store, "counters").into_iter();
        Vec::from_iter(paths.map(|path| std::fs::read(path).unwrap()))
    };
    for _ in 0..3 {
        assert!(!has_old_copy(&disk, &configs));
    }
    let (paths, expected_counters) = (list_objects(&store, "counters"), read_counters());
    assert_eq!(expected_counters, [2u64, 3].map(u64::to_le_bytes));
    for bytes in [&1u64.to_le_bytes()[..], &[]] {
        std::fs::write(&paths[1], bytes).unwrap();
        assert!(!has_old_copy(&disk, &configs));
        assert_eq!(read_counters(), expected_counters);
    }
    // The next write has reached an old copy.
    for (path, value) in paths.iter().zip([4u64, 1]) {
        std::fs::write(path, value.to_le_bytes()).unwrap();
    }
    assert!(has_old_copy(&disk, &configs));
}

#[test]
fn a_copy_at_another_url_does_not_disable_the_original() {
    let (store, (disk, _)) = (create_store(), create_disk(0, build_entry));
    assert!(!has_old_copy(&disk, &[build_config(&store)]));
    let copy = copy_store(&store);
    for _ in 0..3 {
        assert!(!has_old_copy(&disk, &[build_config(&copy)]));
    }
    assert!(!has_old_copy(&disk, &[build_config(&store), build_config(&copy)]));
}

#[test]
fn a_store_is_an_old_copy_once_it_is_moved_or_its_replacement_is_confirmed() {
    for is_moved in [false, true] {
        let (server, (disk, _)) = (Server::default(), create_disk(SUBTREE_LENGTH, build_entry));
        let configs = [server.add_endpoint("s3://bucket")];
        confirm_bucket(&server);
        assert_eq!(list_counted(&disk, &configs), [true]);
        let old_objects = server.0.lock().objects.clone();
        if is_moved {
            server.0.lock().objects.remove("/bucket/identity");
        } else {
            server.0.lock().objects.clear();
            confirm_bucket(&server);
        }
        assert_eq!(list_counted(&disk, &configs), [!is_moved]);
        server.0.lock().objects = old_objects;
        assert!(has_old_copy(&disk, &configs));
    }
}

/// Returns an empty store to which release 0.6.0 has published the `subtree_count` subtrees of the disk.
fn create_legacy_store(subtree_count: u64) -> (TempDir, MemoryDisk) {
    let store = create_directory();
    let (disk, _) = create_disk(subtree_count * SUBTREE_LENGTH + 1, build_entry);
    std::fs::write(store.path().join("identity"), "text").unwrap();
    let node = Node::open(&disk, &[build_config(&store)]);
    record_legacy_progress(&node, "text");
    node.run_tasks_during(|| node.wait_for_publication());
    list_objects(&store, "log").iter().for_each(|path| std::fs::remove_file(path).unwrap());
    // The node has no counter at the `url` of the copy.
    (copy_store(&store), disk)
}

#[test]
fn an_old_copy_is_recognized_at_the_first_start_after_release_0_6() {
    let (store, disk) = create_legacy_store(2);
    assert!(has_old_copy(&disk, &[build_config(&store)]), "two subtrees are missing");

    let (store, disk) = create_legacy_store(1);
    Node::open(&disk, &[build_config(&store)]).prune_subtrees(1);
    assert!(has_old_copy(&disk, &[build_config(&store)]), "a pruned subtree is missing");

    let (store, disk) = create_legacy_store(0);
    let node = Node::open(&disk, &[build_config(&store)]);
    let key = handoff_crypto::hash_parts(&[&record_legacy_progress(&node, "text").0, b"epochs"]);
    let hash = Hash([1; 32]);
    let record = EpochRecord { handoff: None, validator_set_hash: hash, transcript_hash: hash };
    StoreCatalog::new(&node.storage).write_progress(key, &Some((Epoch(0), record))).unwrap();
    drop(node);
    assert!(has_old_copy(&disk, &[build_config(&store)]), "an epoch is missing");
}

#[test]
fn a_subtree_that_is_missing_at_the_first_start_after_release_0_6_is_repaired() {
    let (store, disk) = create_legacy_store(1);
    let node = Node::open(&disk, &[build_config(&store)]);
    node.run_tasks_during(|| {
        wait_until(|| {
            assert_eq!(node.get_report(0).status.error, None);
            list_objects(&store, "log").len() == 1
        });
    });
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
    let (store, (disk, _)) = (create_store(), create_disk(SUBTREE_LENGTH, build_entry));
    let archive = Node::open(&disk, &[build_config(&store)]);
    archive.run_tasks_during(|| archive.wait_for_publication());
    let [fsync, fadvise] = if cfg!(target_arch = "x86_64") { [74, 221] } else { [82, 223] };
    let verify_with_failure = |system_call| {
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
        let errno = rustix::io::Errno::ROFS;
        run_with_failing_system_call(system_call, errno, || verify_with_failure(system_call));
    }
}
