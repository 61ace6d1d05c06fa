//! The names of the objects. All but [`IDENTITY`] and [`CONFIRMATION`] are below a directory named by the
//! genesis hash.

use handoff_types::{Epoch, Hash};

/// Random bytes, by which a node recognizes one store under two addresses, or an emptied one.
pub const IDENTITY: &str = "identity";
/// The operator creates this object, with any content, to state that the store's disk is in place.
pub const CONFIRMATION: &str = "confirmed";
/// A node that finds damage which it cannot repair creates an empty object here.
pub const REPAIR_DIRECTORY: &str = "repairs";
pub const COUNTER_DIRECTORY: &str = "counters";
pub const SNAPSHOT_DIRECTORY: &str = "snapshots";
/// A directory of the log has at most this many subtrees.
pub const DIRECTORY_LENGTH: u64 = 4096;

/// Returns the directory of the subtree `index`.
pub fn format_log_directory(index: u64) -> String {
    format!("log/{:06}", index / DIRECTORY_LENGTH)
}

pub fn format_subtree_file(index: u64, root: Hash) -> String {
    format!("{index:010}-{root}")
}

pub fn format_subtree(index: u64, root: Hash) -> String {
    format!("{}/{}", format_log_directory(index), format_subtree_file(index, root))
}

fn format_content(directory: &str, hash: Hash) -> String {
    format!("{directory}/{:02x}/{:02x}/{hash}", hash.0[0], hash.0[1])
}

pub fn format_index_part(hash: Hash) -> String {
    format_content("indexes", hash)
}

pub fn format_chunk(hash: Hash) -> String {
    format_content("chunks", hash)
}

pub fn format_blob(hash: Hash) -> String {
    format!("blobs/{hash}")
}

pub fn format_epoch(epoch: Epoch, statement_hash: Hash) -> String {
    format!("epochs/{:010}-{statement_hash}", epoch.0)
}

pub fn format_snapshot(day: u64, hash: Hash) -> String {
    format!("{SNAPSHOT_DIRECTORY}/{day:06}-{hash}")
}

/// Returns the arguments of [`format_snapshot`], given the last segment of its result.
pub fn parse_snapshot(name: &str) -> Option<(u64, Hash)> {
    let (day, hash) = name.split_once('-')?;
    Some((day.parse().ok()?, hash.parse().ok()?))
}

pub fn format_snapshot_claim(hour: u64) -> String {
    format!("claims/{hour:08}")
}

pub fn format_counter(id: Hash, slot: bool) -> String {
    format!("{COUNTER_DIRECTORY}/{id}-{}", u8::from(slot))
}

pub fn format_repair_request(index: u64) -> String {
    format!("{REPAIR_DIRECTORY}/{index}")
}
