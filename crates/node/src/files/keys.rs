//! Key files: JSON with mode 0600, plain or encrypted with a passphrase. No error message and no
//! `Debug` output contains a seed.
//!
//! A plain file is JSON with `format_version` 1, a `kind` of `node` or `owner`, and a list of
//! `seeds` in hex. A command replaces it atomically. One that is killed may leave a copy named like
//! `.node.key.tmpXXXXXX`, which the next change of that file removes.

use std::fs::File;
use std::io::Write;
use std::os::unix::fs::MetadataExt;
use std::path::Path;

use handoff_crypto::SigningKey;
use handoff_signer::Keyring;
use handoff_signer::Seed;
use handoff_types::AccountId;
use handoff_types::limits::MAX_KEYRING_KEYS;
use serde::{Deserialize, Serialize};
use zeroize::Zeroizing;

use super::passphrase::is_encrypted;
use super::{
    FileError, Passphrase, PassphraseSource, Visibility, WriteMode, get_directory, read_text,
    write_file,
};

const KEY_FORMAT_VERSION: u32 = 1;
/// The capacity exceeds the size of any key file, so that no buffer grows and leaves a copy of a seed behind.
const PLAINTEXT_CAPACITY_BYTES: usize = 4096;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
enum Kind {
    Node,
    Owner,
    Connection,
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    format_version: u32,
    kind: Kind,
    seeds: Vec<Seed>,
}

/// Omits the parser's message, which may quote a seed.
fn describe_parse_error(error: &serde_json::Error) -> String {
    let expected = match error.is_data() {
        true => "only format_version, kind and seeds, a list of strings of 64 hexadecimal digits",
        false => "JSON",
    };
    format!("line {} column {}: expected {expected}", error.line(), error.column())
}

impl Content {
    fn validate(&self, expected: Kind) -> Result<(), String> {
        let Self { format_version: version, kind, seeds } = self;
        let max_count = if expected == Kind::Node { MAX_KEYRING_KEYS } else { 1 };
        if *version != KEY_FORMAT_VERSION {
            Err(format!("format_version is {version}, but this release reads {KEY_FORMAT_VERSION}"))
        } else if *kind != expected {
            Err(format!("expected a key file of kind {expected:?}, found {kind:?}").to_lowercase())
        } else if !(1..=max_count).contains(&seeds.len()) {
            Err(format!("expected 1 to {max_count} seeds, found {}", seeds.len()))
        } else {
            Ok(())
        }
    }
}

/// Returns the content, which is not validated, and the passphrase if the file is encrypted.
fn read_content(
    path: &Path,
    source: &mut PassphraseSource,
) -> Result<(Content, Option<Passphrase>), FileError> {
    let text = Zeroizing::new(read_text(path)?);
    let decrypted = is_encrypted(&text).then(|| source.decrypt(&text, path)).transpose()?;
    let (plaintext, passphrase) = decrypted.unzip();
    let content =
        serde_json::from_slice(plaintext.as_deref().map_or(text.as_bytes(), Vec::as_slice))
            .map_err(|error| FileError::new(path, describe_parse_error(&error)))?;
    Ok((content, passphrase))
}

fn read_seeds(
    path: &Path,
    kind: Kind,
    source: &mut PassphraseSource,
) -> Result<(Vec<Seed>, Option<Passphrase>), FileError> {
    let (content, passphrase) = read_content(path, source)?;
    content.validate(kind).map_err(|cause| FileError::new(path, cause))?;
    let metadata = path.metadata().map_err(|error| FileError::new(path, error))?;
    let mode = metadata.mode() & 0o777;
    // Kubernetes and systemd give a secret to a service as a file of root that the group may read.
    let forbidden_bits = if metadata.uid() == 0 { 0o037 } else { 0o077 };
    if mode & forbidden_bits != 0 {
        let cause = format!("mode {mode:o} gives other users access to the key; run chmod 600");
        return Err(FileError::new(path, cause));
    }
    Ok((content.seeds, passphrase))
}

fn write_seeds(
    path: &Path,
    (kind, seeds): (Kind, &[Seed]),
    mode: WriteMode,
    passphrase: Option<&Passphrase>,
) -> Result<(), FileError> {
    let content = Content { format_version: KEY_FORMAT_VERSION, kind, seeds: seeds.to_vec() };
    content.validate(kind).map_err(|cause| FileError::new(path, cause))?;
    let visibility = match kind {
        Kind::Node | Kind::Connection => Visibility::NodeSecret,
        Kind::Owner => Visibility::OwnerSecret,
    };
    let mut plaintext = Zeroizing::new(Vec::with_capacity(PLAINTEXT_CAPACITY_BYTES));
    serde_json::to_writer_pretty(&mut *plaintext, &content)
        .map_err(|error| FileError::new(path, error))?;
    plaintext.push(b'\n');
    let ciphertext = passphrase.map(|passphrase| passphrase.encrypt(&plaintext)).transpose();
    let ciphertext = ciphertext.map_err(|cause| FileError::new(path, cause))?;
    let bytes = ciphertext.as_ref().map_or(&plaintext[..], String::as_bytes);
    write_file(path, visibility, mode, |file| file.write_all(bytes))
}

/// Serializes the commands that rewrite the file, so that none drops a key that another has added.
/// The lock is on the directory, because a rewrite replaces the file.
fn lock_key_directory(path: &Path) -> Result<File, FileError> {
    let lock_directory = || {
        let directory = File::open(get_directory(&path.canonicalize()?))?;
        directory.lock().map(|()| directory)
    };
    lock_directory().map_err(|error| FileError::new(path, error))
}

/// Rewrites a key file of any kind with the passphrase from `read_new_passphrase`, or plain if that
/// returns `None`. The file must be encrypted if there is a `source`, and plain otherwise.
pub fn change_encryption(
    path: &Path,
    source: Option<&mut PassphraseSource>,
    read_new_passphrase: impl FnOnce() -> Result<Option<Passphrase>, FileError>,
) -> Result<(), FileError> {
    let _lock = lock_key_directory(path)?;
    let (content, _) = match (is_encrypted(&Zeroizing::new(read_text(path)?)), source) {
        (true, Some(source)) => read_content(path, source)?,
        (false, None) => read_content(path, &mut PassphraseSource::default())?,
        (true, None) => return Err(FileError::new(path, "it is already encrypted")),
        (false, Some(_)) => return Err(FileError::new(path, "it is not encrypted")),
    };
    content.validate(content.kind).map_err(|cause| FileError::new(path, cause))?;
    let passphrase = read_new_passphrase()?;
    write_seeds(path, (content.kind, &content.seeds), WriteMode::Replace, passphrase.as_ref())
}

/// A node's online keys. None of them controls stake.
pub struct KeyFile {
    /// Oldest first.
    pub seeds: Vec<Seed>,
}

impl KeyFile {
    /// Fails if the file is encrypted.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::unlock(path, &mut PassphraseSource::default())
    }

    /// Reads a plain or an encrypted file.
    pub fn unlock(path: &Path, source: &mut PassphraseSource) -> Result<Self, FileError> {
        Ok(Self { seeds: read_seeds(path, Kind::Node, source)?.0 })
    }

    /// Writes a plain file.
    pub fn write(&self, path: &Path, mode: WriteMode) -> Result<(), FileError> {
        write_seeds(path, (Kind::Node, &self.seeds), mode, None)
    }

    /// Fails if the file exists. It is plain if there is no `passphrase`.
    pub fn create(&self, path: &Path, passphrase: Option<&Passphrase>) -> Result<(), FileError> {
        write_seeds(path, (Kind::Node, &self.seeds), WriteMode::CreateNew, passphrase)
    }

    /// Changes the file, which keeps its passphrase. Returns the new content.
    pub fn update(
        path: &Path,
        source: &mut PassphraseSource,
        change_keys: impl FnOnce(&mut Self),
    ) -> Result<Self, FileError> {
        let _lock = lock_key_directory(path)?;
        let (seeds, passphrase) = read_seeds(path, Kind::Node, source)?;
        let mut file = Self { seeds };
        change_keys(&mut file);
        write_seeds(path, (Kind::Node, &file.seeds), WriteMode::Replace, passphrase.as_ref())?;
        Ok(file)
    }

    pub fn derive_keyring(&self) -> Keyring {
        self.seeds.iter().map(Seed::derive_online_keys).collect()
    }
}

/// The Ed25519 key of an account. It controls the balance and the stake; a node never reads it.
pub struct OwnerKeyFile {
    pub seed: Seed,
}

impl OwnerKeyFile {
    /// Fails if the file is encrypted.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        Self::unlock(path, &mut PassphraseSource::default())
    }

    /// Reads a plain or an encrypted file.
    pub fn unlock(path: &Path, source: &mut PassphraseSource) -> Result<Self, FileError> {
        Ok(Self { seed: read_seeds(path, Kind::Owner, source)?.0[0].clone() })
    }

    /// Writes a plain file. Fails if the file exists.
    pub fn write(&self, path: &Path) -> Result<(), FileError> {
        self.create(path, None)
    }

    /// Fails if the file exists. It is plain if there is no `passphrase`.
    pub fn create(&self, path: &Path, passphrase: Option<&Passphrase>) -> Result<(), FileError> {
        let seeds = std::slice::from_ref(&self.seed);
        write_seeds(path, (Kind::Owner, seeds), WriteMode::CreateNew, passphrase)
    }

    pub fn derive_signing_key(&self) -> SigningKey {
        self.seed.derive_account_key()
    }

    pub fn derive_account(&self) -> AccountId {
        self.derive_signing_key().get_public_key()
    }
}

/// The secret that a node shares with its remote signer. Its holder can request signatures.
pub struct ConnectionKeyFile {
    pub seed: Seed,
}

impl ConnectionKeyFile {
    /// Reads a plain or an encrypted file.
    pub fn unlock(path: &Path, source: &mut PassphraseSource) -> Result<Self, FileError> {
        Ok(Self { seed: read_seeds(path, Kind::Connection, source)?.0[0].clone() })
    }

    /// Writes a plain file, because each machine encrypts its copy with a passphrase of its own.
    pub fn create(&self, path: &Path) -> Result<(), FileError> {
        let seeds = std::slice::from_ref(&self.seed);
        write_seeds(path, (Kind::Connection, seeds), WriteMode::CreateNew, None)
    }

    pub fn derive_signing_key(&self) -> SigningKey {
        self.seed.derive_account_key()
    }
}
