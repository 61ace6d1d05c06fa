//! How clients and operators read an application's state.

use std::io::{self, Write};

use handoff_types::{AccountId, Amount, Hash};

/// An encoded page of the table, and the children's hashes of each branch above it.
pub type ProvedItem = (Vec<u8>, Vec<Vec<Hash>>);

/// These methods run on a snapshot, off the commit path. Each `key` is untrusted.
pub trait Queries {
    /// Handles `GET /v1/state/{key}`.
    fn query_state(&self, _key: &str) -> Option<String> {
        None
    }

    /// Handles `GET /v1/state/{key}/proof` with the result of [`crate::StateMap::prove_key`] or of
    /// [`crate::MerkleVector::prove_item`] on the table.
    fn prove_state(&self, _key: &str) -> Option<ProvedItem> {
        None
    }

    /// Returns the rows of the `balances.csv` that `export` writes.
    fn iter_balances(&self) -> Box<dyn Iterator<Item = (AccountId, Amount)> + '_> {
        Box::new(std::iter::empty())
    }

    /// Returns the name of a file to which `export` writes the rest of the state.
    fn get_export_file_name(&self) -> Option<&'static str> {
        None
    }

    /// Writes the file that [`Queries::get_export_file_name`] names.
    fn export_state(&self, _writer: &mut dyn Write) -> io::Result<()> {
        Ok(())
    }
}
