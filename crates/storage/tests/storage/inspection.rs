//! Reading a real data directory without its lock.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use handoff_storage::{
    JournalRecord, OsDisk, Storage, count_conversion_bytes, read_format_version,
};
use handoff_types::Height;

use crate::fixtures::*;

fn run_program(program: &str, option: &str, paths: [&Path; 2]) {
    assert!(Command::new(program).arg(option).args(paths).status().unwrap().success());
}

#[test]
fn a_directory_of_an_earlier_version_is_read_and_not_changed() {
    for (version, required_bytes) in [(2, 4 << 20), (5, 0)] {
        let original =
            Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("tests/version_{version}"));
        let parent = tempfile::tempdir().unwrap();
        let directory = parent.path().join("data");
        run_program("cp", "-r", [&original, &directory]);
        assert_eq!(read_format_version(&directory).unwrap(), Some(version));
        let (storage, recovered) = Storage::open_read_only(&directory).unwrap();
        assert_eq!((storage.journal.get_last_height(), recovered.blocks.len()), (Height(3), 2));
        assert_eq!(storage.snapshots.read_newest().unwrap().unwrap().0, Height(3));
        run_program("diff", "-r", [&original, &directory]);

        fs::write(directory.join(format!("history/{:020}.accounts", 0)), [0; 1000]).unwrap();
        let actual = [false, true]
            .map(|can_remove_index| count_conversion_bytes(&directory, can_remove_index).unwrap());
        assert_eq!(actual, [required_bytes, u64::saturating_sub(required_bytes, 1000)]);
    }
}

#[test]
fn a_journal_is_read_while_it_is_written() {
    let (directory, synced_height) = (tempfile::tempdir().unwrap(), AtomicU64::new(0));
    let (storage, _) = Storage::open(Arc::new(OsDisk::open(&directory).unwrap())).unwrap();
    std::thread::scope(|scope| {
        let writer = scope.spawn(|| {
            for block in build_chain(300, 1000) {
                storage.journal.append(&JournalRecord::Block(block.clone())).unwrap();
                storage.journal.append(&build_commit(&block)).unwrap();
                storage.journal.sync().unwrap();
                storage.journal.prepare_sync().unwrap();
                synced_height.store(block.header.height.0, Ordering::SeqCst);
            }
        });
        let mut is_finished = false;
        while !std::mem::replace(&mut is_finished, writer.is_finished()) {
            let expected = Height(synced_height.load(Ordering::SeqCst));
            let (view, _) = Storage::open_read_only(directory.path()).unwrap();
            assert!(view.journal.get_last_height() >= expected);
        }
    });
}
