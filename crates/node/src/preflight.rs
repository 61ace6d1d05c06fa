//! The checks of a node's start, without its effects. They also pass while that node is running.
//!
//! They read no journal and no snapshot, and verify the genesis and the balances only before the
//! node's first snapshot. A genesis validator with an empty data directory and no vote counter is
//! refused, because a third of the stake in that state stops a new chain.

use std::fs::{DirEntry, File, TryLockError};
use std::io::ErrorKind;
use std::net::{SocketAddr, TcpListener};
use std::path::Path;

use handoff_chain::{Application, Chain};
use handoff_storage::{check_stored_genesis, has_journal_file, has_snapshot_file};
use handoff_types::{Genesis, PublicKey, Randomness, Registration};
use rustix::fs::{Access, access};

use crate::files::{Config, FileError, VoteCounterFile, read_application_genesis, read_balances};
use crate::{NodeError, list_identities};

/// Whether `entry` belongs to the file system, like `lost+found` or `.snapshot`. No node opens it.
fn is_system_entry(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    name == "lost+found" || name.as_encoded_bytes().starts_with(b".")
}

/// Checks that this user can write `path` and the node's files below it.
fn check_write_access(path: &Path) -> Result<(), FileError> {
    let entries = match access(path, Access::READ_OK | Access::WRITE_OK) {
        // A running node has just removed the file.
        Err(rustix::io::Errno::NOENT) => return Ok(()),
        Err(error) => return Err(FileError::new(path, format!("is not writable: {error}"))),
        Ok(()) => path.read_dir().into_iter().flatten().flatten(),
    };
    entries
        .filter(|entry| !is_system_entry(entry))
        .try_for_each(|entry| check_write_access(&entry.path()))
}

fn check_data_directory(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    let existing = path.ancestors().find(|path| path.symlink_metadata().is_ok()).unwrap_or(path);
    if !existing.is_dir() {
        return Err(FileError::new(existing, "is not a directory, but data_directory needs one"));
    }
    if existing != path {
        let describe = |error| FileError::new(path, format!("cannot be created: {error}"));
        return access(existing, Access::WRITE_OK).map_err(describe);
    }
    check_write_access(path)?;
    check_stored_genesis(path, genesis.compute_hash()).map_err(|error| FileError::new(path, error))
}

fn is_node_running(data_directory: &Path) -> bool {
    File::open(data_directory.join("lock"))
        .is_ok_and(|lock| matches!(lock.try_lock_shared(), Err(TryLockError::WouldBlock)))
}

/// Binds both addresses at once, because a wildcard address conflicts with a specific one.
fn check_listen_addresses(config: &Config) -> Result<(), NodeError> {
    let bind = |name, address: SocketAddr| match TcpListener::bind(address) {
        Ok(listener) => Ok(Some(listener)),
        Err(cause)
            if cause.kind() == ErrorKind::AddrInUse && is_node_running(&config.data_directory) =>
        {
            Ok(None)
        }
        Err(cause) => Err(NodeError::Listen { name, address, cause }),
    };
    let _api_listener = bind("api_address", config.api_address)?;
    bind("listen_address", config.listen_address).map(drop)
}

fn find_registration<'a>(
    genesis: &'a Genesis,
    identities: &[PublicKey],
) -> Option<&'a Registration> {
    let mut validators = genesis.spec.validators.iter();
    validators.find(|validator| identities.contains(&validator.keys.keys.identity_key))
}

/// Without a safety record, a validator votes only after the others commit. At the start of a
/// chain, a third of the stake in that state stops it.
fn check_safety_record(
    data_directory: &Path,
    genesis: &Genesis,
    identities: &[PublicKey],
) -> Result<(), FileError> {
    match find_registration(genesis, identities) {
        Some(Registration { account, .. }) if !has_journal_file(data_directory) => {
            Err(FileError::new(
                data_directory,
                format!(
                    "has no safety record, so genesis validator {account} cannot vote until the others \
                     commit. Before the chain starts, copy the data directory that `handoff keys generate` \
                     created. To replace a lost disk on a running chain, pass --restored"
                ),
            ))
        }
        _ => Ok(()),
    }
}

/// Checks the files and the addresses in `config`, apart from the keys. Returns the vote counter.
/// Unless `requires_balances`, the balances file may be absent.
pub(crate) fn check_local_files<A: Application>(
    config: &Config,
    genesis: &Genesis,
    requires_balances: bool,
) -> Result<VoteCounterFile, NodeError> {
    let counter_file =
        VoteCounterFile::read(&config.get_vote_counter_file(), genesis.compute_hash())?;
    check_data_directory(&config.data_directory, genesis)?;
    if !has_snapshot_file(&config.data_directory) {
        let verification = genesis.verify(&mut Randomness::from_os());
        verification.map_err(|error| FileError::new(&config.genesis_file, error))?;
        if requires_balances || config.balances_file.exists() {
            Chain::from_genesis::<A>(genesis, read_balances(&config.balances_file)?)
                .map_err(|error| FileError::new(&config.balances_file, error))?;
        }
    }
    check_listen_addresses(config).map(|()| counter_file)
}

/// Fails if [`crate::run_application_node`] would refuse the files or the addresses in `config`. It does not
/// read the journal or the snapshot. Returns the genesis and the identities of the keys.
///
/// Unless `is_restored`, it also fails for a genesis validator that has no safety record and no
/// vote counter, which would show that the chain has started.
pub fn check_start<A: Application>(
    config: &Config,
    is_restored: bool,
) -> Result<(Genesis, Vec<PublicKey>), NodeError> {
    let genesis = read_application_genesis::<A>(&config.genesis_file)?;
    let identities = list_identities(config, genesis.compute_hash())?;
    let requires_balances = find_registration(&genesis, &identities).is_some()
        && has_journal_file(&config.data_directory);
    let counter_file = check_local_files::<A>(config, &genesis, requires_balances)?;
    crate::stores::open_stores(config, &genesis)?;
    // A standby has no vote counter, but its signer has the validator's votes.
    let signer = crate::fetch_signer_status(config, genesis.compute_hash())?;
    let has_voted = counter_file.get_counter() != Default::default()
        || signer.is_some_and(|status| status.progress != Default::default());
    if !is_restored && !has_voted {
        check_safety_record(&config.data_directory, &genesis, &identities)?;
    }
    Ok((genesis, identities))
}
