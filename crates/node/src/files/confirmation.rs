//! The file with which `handoff confirm-intact` tells a running node that its record is current.
//!
//! Only a user who may write the data directory can create it. It holds the id of one run, so a
//! restart or a restored copy of the file confirms nothing.

use std::path::Path;

use handoff_types::Hash;

use super::{FileError, WriteMode, read_json, write_json};

const FILE_NAME: &str = "confirmed-run.json";

pub fn write_confirmation(data_directory: &Path, run_id: Hash) -> Result<(), FileError> {
    write_json(&data_directory.join(FILE_NAME), &run_id, WriteMode::Replace)
}

/// A file that cannot be read confirms nothing.
pub(crate) fn is_run_confirmed(data_directory: &Path, run_id: Hash) -> bool {
    read_json::<Hash>(&data_directory.join(FILE_NAME)).is_ok_and(|confirmed| confirmed == run_id)
}
