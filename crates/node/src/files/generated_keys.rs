//! The markers with which `handoff keys add` states that it generated a key for one data directory.
//!
//! Such a key has signed nothing elsewhere, so that directory's safety record covers it. A key that
//! was copied into the key file has no marker. A remote signer keeps its markers beside its record,
//! through which every signature of such a key has passed.

use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use handoff_signer::{ConsensusKeyHolder, Keyring};
use handoff_types::PublicKey;

use super::{Config, FileError, Visibility, WriteMode, write_file};

const DIRECTORY: &str = "generated_keys";

/// Does nothing if no node uses `data_directory`, as on a remote signer's machine.
pub fn record_generated_key(data_directory: &Path, identity: PublicKey) -> Result<(), FileError> {
    if !handoff_storage::has_journal_file(data_directory) {
        return Ok(());
    }
    write_marker(&data_directory.join(DIRECTORY), identity)
}

/// Does nothing if `config` has no signer's record, as on a node's machine.
pub fn record_generated_signer_key(config: &Config, identity: PublicKey) -> Result<(), FileError> {
    if !config.get_signer_config().record_file.exists() {
        return Ok(());
    }
    write_marker(&get_signer_marker_directory(config), identity)
}

pub(crate) fn get_signer_marker_directory(config: &Config) -> PathBuf {
    config.get_signer_config().record_file.with_extension(DIRECTORY)
}

fn write_marker(directory: &Path, identity: PublicKey) -> Result<(), FileError> {
    let path = directory.join(identity.to_string());
    write_file(&path, Visibility::Public, WriteMode::CreateNew, |_| Ok(()))
}

/// Whether `identity` has a marker. One that cannot be read counts as absent.
pub fn is_generated_key(data_directory: &Path, identity: &PublicKey) -> bool {
    data_directory.join(DIRECTORY).join(identity.to_string()).exists()
}

/// Returns the identities in `keyring` that have a marker here or on their remote signer. It removes
/// the other markers, because a key that has left the key file may sign elsewhere.
pub fn retain_generated_keys(
    data_directory: &Path,
    keyring: &Keyring,
) -> io::Result<Vec<PublicKey>> {
    let mut identities = retain_markers(&data_directory.join(DIRECTORY), keyring)?;
    let remote_keys = keyring.0.iter().filter(|keys| {
        matches!(keys.get_consensus_key(), ConsensusKeyHolder::Remote(holder) if holder.is_generated())
    });
    identities.extend(remote_keys.map(|keys| keys.get_public_keys().identity_key));
    Ok(identities)
}

/// Returns the identities in `keyring` that have a marker in `directory`, and removes the other markers.
pub(crate) fn retain_markers(directory: &Path, keyring: &Keyring) -> io::Result<Vec<PublicKey>> {
    let mut identities = Vec::new();
    let entries = match directory.read_dir() {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(identities),
        result => result?,
    };
    for entry in entries {
        let path = entry?.path();
        match keyring.iter_identities().find(|identity| path.ends_with(identity.to_string())) {
            Some(identity) => identities.push(identity),
            // A concurrent `keys add` has yet to rename its temporary file.
            None if path
                .file_name()
                .is_some_and(|name| name.as_encoded_bytes().starts_with(b".")) => {}
            None => {
                std::fs::remove_file(path)?;
                std::fs::File::open(directory)?.sync_all()?;
            }
        }
    }
    Ok(identities)
}
