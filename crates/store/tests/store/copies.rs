//! Which stores are separate copies.

use std::path::Path;

use handoff_storage::SUBTREE_LENGTH;
use handoff_store::StoreConfig;
use handoff_sync::ObjectStores;

use crate::fixtures::*;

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

#[test]
fn two_directories_on_one_file_system_are_one_copy() {
    let stores = [create_directory(), create_directory()];
    let copies = list_copies(&stores.each_ref().map(build_config), Path::new("/dev"));
    assert_eq!((&copies[0], copies[1].0), (&(Some(0), String::new()), Some(0)));
    assert!(copies[1].1.contains(stores[0].path().to_str().unwrap()), "{copies:?}");
}

#[test]
fn a_directory_beside_the_data_directory_is_no_copy() {
    let parent = create_directory();
    let store = parent.path().join("new/store");
    std::fs::create_dir_all(&store).unwrap();
    let copies = list_copies(&[build_config(store)], &parent.path().join("data"));
    assert_eq!(copies, [(None, "it is on the file system of data_directory".into())]);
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
