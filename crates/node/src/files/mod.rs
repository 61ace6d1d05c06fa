//! The files of a node and of its owner.
//!
//! Every reader accepts UTF-8 with or without a byte order mark and with any line ending. Every
//! error names the file and, where there is one, the line. Every write is atomic and durable.

mod balances;
mod config;
mod confirmation;
mod generated_keys;
mod key_watcher;
mod keys;
mod ownership;
mod passphrase;
mod payments;
mod vote_counter;
mod witness;

use std::fs::{File, Permissions};
use std::io::{self, BufWriter, ErrorKind, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use handoff_storage::{OsDisk, Storage, StorageError};
use handoff_types::{Genesis, PublicKey};
use serde::Serialize;
use serde::de::DeserializeOwned;

pub use balances::{is_absent_or_large, read_balances, visit_proposed_balances, write_balances};
pub use config::{Config, Limits, RemoteSignerConfig, Role, SignerConfig};
pub(crate) use confirmation::is_run_confirmed;
pub use confirmation::write_confirmation;
pub(crate) use generated_keys::{get_signer_marker_directory, retain_markers};
pub use generated_keys::{
    is_generated_key, record_generated_key, record_generated_signer_key, retain_generated_keys,
};
pub use handoff_signer::Seed;
pub use handoff_store::StoreConfig;
pub(crate) use key_watcher::{KEY_FILE_POLL_INTERVAL, KeyFileWatcher};
pub use keys::{ConnectionKeyFile, KeyFile, OwnerKeyFile, change_encryption};
pub use ownership::{create_directories, propagate_owner};
pub use passphrase::{Passphrase, PassphraseSource};
pub use payments::{Payment, PaymentFile, parse_recipient, read_payments};
pub use vote_counter::VoteCounterFile;
pub use witness::{WitnessFiles, create_unused_witness, reset_witnesses};

/// Who may read a file.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Visibility {
    Public,
    /// Only the file's owner.
    NodeSecret,
    /// Only the user who writes it. Root never gives it to the owner of the directory.
    OwnerSecret,
}

/// A file that cannot be read or written, or whose content is invalid.
#[derive(Debug, thiserror::Error)]
#[error("{}: {cause}", path.display())]
pub struct FileError {
    pub path: PathBuf,
    pub cause: String,
    /// A write has failed with `ENOSPC`, `EDQUOT`, `EFBIG` or `EIO`, so the input may be valid.
    pub is_disk_failure: bool,
}

impl FileError {
    pub fn new(path: &Path, cause: impl ToString) -> Self {
        Self { path: path.to_owned(), cause: cause.to_string(), is_disk_failure: false }
    }

    pub fn from_write_error(path: &Path, error: std::io::Error) -> Self {
        Self { is_disk_failure: is_disk_failure(&error), ..Self::new(path, error) }
    }

    pub fn from_storage_error(path: &Path, error: StorageError) -> Self {
        let is_disk_failure =
            matches!(&error, StorageError::Io { error, .. } if is_disk_failure(error));
        Self { is_disk_failure, ..Self::new(path, error) }
    }
}

fn is_disk_failure(error: &std::io::Error) -> bool {
    matches!(
        error.kind(),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge
    ) || error.raw_os_error() == Some(libc::EIO)
}

/// What a write does if the file exists.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WriteMode {
    CreateNew,
    Replace,
}

fn read_text(path: &Path) -> Result<String, FileError> {
    let mut text = std::fs::read_to_string(path).map_err(|error| match error.kind() {
        ErrorKind::InvalidData => {
            FileError::new(path, "the encoding is not UTF-8; save it as UTF-8")
        }
        _ => FileError::new(path, error),
    })?;
    if text.starts_with('\u{feff}') {
        text.remove(0);
    }
    Ok(text)
}

/// Refuses a path that begins with `~` or `$`, which only a shell expands.
fn check_expansion(path: &Path) -> Result<(), String> {
    match path.to_string_lossy() {
        text if text.starts_with(['~', '$']) => Err(format!(
            "{text:?} is not expanded; write the absolute path, or \"./{text}\" for that name"
        )),
        _ => Ok(()),
    }
}

fn write_file(
    path: &Path,
    visibility: Visibility,
    mode: WriteMode,
    write_content: impl FnOnce(&mut File) -> io::Result<()>,
) -> Result<(), FileError> {
    check_expansion(path).map_err(|cause| FileError::new(path, cause))?;
    let write = || {
        // Replacing a symbolic link would leave the old content in its target.
        let path = &if path.is_symlink() { path.canonicalize()? } else { path.to_owned() };
        let directory = get_directory(path);
        ownership::create_directories(directory)?;
        let is_public = visibility == Visibility::Public;
        let permissions = Permissions::from_mode(if is_public { 0o644 } else { 0o600 });
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let prefix = if is_public { ".tmp".into() } else { format!(".{name}.tmp") };
        if !is_public && mode == WriteMode::Replace {
            remove_temporary_files(directory, &prefix)?;
        }
        let mut builder = tempfile::Builder::new();
        let mut file = builder.prefix(&prefix).permissions(permissions).tempfile_in(directory)?;
        let owner = match path.metadata() {
            Ok(replaced) if mode == WriteMode::Replace => {
                if is_public {
                    file.as_file().set_permissions(replaced.permissions())?;
                }
                Some(replaced)
            }
            _ if visibility == Visibility::OwnerSecret => None,
            _ => ownership::find_inherited_owner(directory)?,
        };
        owner.map_or(Ok(()), |owner| ownership::copy_owner(&owner, file.as_file()))?;
        write_content(file.as_file_mut())?;
        file.as_file().sync_all()?;
        match mode {
            WriteMode::CreateNew => file.persist_noclobber(path)?,
            WriteMode::Replace => file.persist(path)?,
        };
        File::open(directory)?.sync_all()
    };
    write().map_err(|error| match error.kind() {
        ErrorKind::AlreadyExists => FileError::new(path, "already exists and was not overwritten"),
        _ => FileError::from_write_error(path, error),
    })
}

/// Removes the copies of a secret that killed commands have left in `directory`.
fn remove_temporary_files(directory: &Path, prefix: &str) -> io::Result<()> {
    for entry in directory.read_dir()? {
        let entry = entry?;
        if entry.file_name().to_string_lossy().starts_with(prefix) {
            std::fs::remove_file(entry.path())?;
        }
    }
    Ok(())
}

pub fn get_directory(path: &Path) -> &Path {
    path.parent().filter(|parent| !parent.as_os_str().is_empty()).unwrap_or(Path::new("."))
}

pub fn read_toml<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    toml::from_str(&read_text(path)?)
        .map_err(|error| FileError::new(path, error.to_string().trim_end()))
}

/// An error names the field.
pub fn read_json<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    parse_json(path, &read_text(path)?)
}

/// Like [`read_json`], but it refuses an array, whose items serde would take for the fields of `T`.
pub fn read_json_object<T: DeserializeOwned>(path: &Path) -> Result<T, FileError> {
    let text = read_text(path)?;
    if text.trim_start().starts_with('[') {
        let cause = "found a JSON array, expected one object; put each item in a file of its own";
        return Err(FileError::new(path, cause));
    }
    parse_json(path, &text)
}

fn parse_json<T: DeserializeOwned>(path: &Path, text: &str) -> Result<T, FileError> {
    let mut deserializer = serde_json::Deserializer::from_str(text);
    let value = serde_path_to_error::deserialize(&mut deserializer);
    let value = value.map_err(|error| FileError::new(path, error))?;
    deserializer.end().map(|()| value).map_err(|error| FileError::new(path, error))
}

/// Writes a file that holds no secret.
pub fn write_json(path: &Path, value: &impl Serialize, mode: WriteMode) -> Result<(), FileError> {
    write_file(path, Visibility::Public, mode, |file| {
        let mut writer = BufWriter::new(file);
        serde_json::to_writer_pretty(&mut writer, value)?;
        writeln!(writer)?;
        writer.flush()
    })
}

/// Writes a file that holds no secret.
pub fn write_toml(path: &Path, value: &impl Serialize, mode: WriteMode) -> Result<(), FileError> {
    write_file(path, Visibility::Public, mode, |file| {
        file.write_all(toml::to_string(value).map_err(io::Error::other)?.as_bytes())
    })
}

/// Checks the version, the parameters and the set. [`Genesis::verify`] checks the cryptography.
pub fn read_genesis(path: &Path) -> Result<Genesis, FileError> {
    let genesis: Genesis = read_json(path)?;
    genesis.spec.build_session().map_err(|error| FileError::new(path, error))?;
    Ok(genesis)
}

/// Fails if the file exists.
pub fn write_genesis(path: &Path, genesis: &Genesis) -> Result<(), FileError> {
    write_json(path, genesis, WriteMode::CreateNew)
}

/// Like [`read_genesis`], and fails unless the genesis names the application `A`.
pub fn read_application_genesis<A: handoff_chain::Application>(
    path: &Path,
) -> Result<Genesis, FileError> {
    let genesis = read_genesis(path)?;
    genesis.spec.check_application(A::get_name()).map_err(|error| FileError::new(path, error))?;
    Ok(genesis)
}

/// Creates a file without secrets. It fails if the file exists.
pub fn write_public_file(
    path: &Path,
    write_content: impl FnOnce(&mut dyn Write) -> std::io::Result<()>,
) -> Result<(), FileError> {
    write_file(path, Visibility::Public, WriteMode::CreateNew, |file| {
        let mut writer = std::io::BufWriter::new(file);
        write_content(&mut writer).and_then(|()| writer.flush())
    })
}

/// Fails if the file exists.
pub(crate) fn create_signer_record(path: &Path, content: &[u8]) -> Result<(), FileError> {
    write_file(path, Visibility::NodeSecret, WriteMode::CreateNew, |file| file.write_all(content))
}

/// Writes the first safety record, which asserts that the keys of `identities` have never signed.
///
/// Only key generation may call this. It refuses a directory that a node has used.
pub fn initialize_data_directory_for_keys(
    data_directory: &Path,
    identities: Vec<PublicKey>,
) -> Result<(), StorageError> {
    create_data_directory(data_directory, |disk| Storage::initialize_for_keys(disk, identities))
}

/// Initializes a test network's data directory for whichever keys its first start has.
pub fn initialize_data_directory(data_directory: &Path) -> Result<(), StorageError> {
    create_data_directory(data_directory, |disk| Storage::initialize(disk))
}

/// Returns the keys among `identities` that the safety record would cover at the node's start.
pub fn list_covered_keys(
    data_directory: &Path,
    identities: &[PublicKey],
) -> Result<Vec<PublicKey>, StorageError> {
    let (_, recovered) = create_data_directory(data_directory, |disk| Storage::open(disk))?;
    let Some(mut record) = recovered.safety else { return Ok(Vec::new()) };
    record.bind_keys(identities.iter().copied());
    record.cover_generated_keys(identities, |key| is_generated_key(data_directory, key));
    Ok(record.covered_keys.into_iter().flatten().filter(|key| identities.contains(key)).collect())
}

fn create_data_directory<T>(
    data_directory: &Path,
    initialize_disk: impl FnOnce(Arc<OsDisk>) -> Result<T, StorageError>,
) -> Result<T, StorageError> {
    let describe = |error| StorageError::Io { path: data_directory.display().to_string(), error };
    ownership::create_directories(data_directory).map_err(describe)?;
    let result = initialize_disk(Arc::new(OsDisk::open(data_directory)?))?;
    ownership::propagate_owner(data_directory).map(|()| result).map_err(describe)
}
