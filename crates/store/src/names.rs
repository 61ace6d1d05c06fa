//! The names of the objects. All but [`IDENTITY`] are below a directory named by the genesis hash.

use handoff_types::{Epoch, Hash, Height};

/// Random bytes, by which a node recognizes one store under two addresses, or an emptied one.
pub const IDENTITY: &str = "identity";
/// A node that finds damage which it cannot repair creates an empty object here.
pub const REPAIR_DIRECTORY: &str = "repairs";
/// A directory of the log has at most this many subtrees.
const DIRECTORY_LENGTH: u64 = 4096;

pub fn format_subtree(index: u64, root: Hash) -> String {
    format!("log/{:06}/{index:010}-{root}", index / DIRECTORY_LENGTH)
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

pub fn format_snapshot_directory(generation: u64, day: u64) -> String {
    format!("snapshots/{generation}/{day:06}")
}

pub fn format_snapshot(directory: &str, height: Height, hash: Hash) -> String {
    format!("{directory}/{:020}-{hash}", height.0)
}

pub fn format_snapshot_claim(generation: u64, hour: u64) -> String {
    format!("claims/{generation}/{hour:08}")
}

pub fn format_repair_request(index: u64) -> String {
    format!("{REPAIR_DIRECTORY}/{index}")
}
