//! Tests of the storage crate through its public interface.
#![allow(clippy::unwrap_used)]

mod account_index;
mod conflicts;
mod damaged_source;
mod detached_files;
mod directory;
mod fixtures;
mod history;
mod imports;
mod index_backups;
mod inspection;
mod journal;
mod journal_padding;
mod large_entries;
mod protocol_versions;
mod read_errors;
mod recovery_files;
mod shards;
mod subtrees;
mod tails;
mod unproven;
