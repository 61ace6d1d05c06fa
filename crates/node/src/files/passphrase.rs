//! Passphrases, and the encryption of a key file with one: the armored `age` format with scrypt.
//!
//! A passphrase comes from a file or from the terminal, never from an argument or a variable, which
//! other processes can read. It has no `Debug`, and is erased when it is dropped.

use std::fs::File;
use std::io::Read;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use age::DecryptError;
use age::secrecy::{ExposeSecret, SecretString};
use unicode_normalization::UnicodeNormalization;
use zeroize::Zeroizing;

use super::FileError;

const ARMOR_HEADER: &str = "-----BEGIN AGE ENCRYPTED FILE-----";
const MAX_PASSPHRASE_BYTES: usize = 1024;
/// The base-2 logarithm of scrypt's cost. It takes 256 MiB. The library's default depends on the
/// speed of the machine, so a busy one would write a weaker file.
const WORK_FACTOR: u8 = 18;
/// A file may ask for at most 1 GiB.
const MAX_WORK_FACTOR: u8 = 20;

#[derive(Clone)]
pub struct Passphrase(SecretString);

pub(super) fn is_encrypted(text: &str) -> bool {
    text.trim_start().starts_with(ARMOR_HEADER)
}

impl Passphrase {
    /// Drops a byte order mark and the line endings at the end. Spaces are part of the passphrase.
    fn parse(text: &str) -> Result<Self, &'static str> {
        match text.trim_start_matches('\u{feff}').trim_end_matches(['\r', '\n']) {
            "" => Err("the passphrase is empty"),
            line if line.contains(['\r', '\n', '\0']) => {
                Err("expected the passphrase as one line of UTF-8")
            }
            line if line.len() > MAX_PASSPHRASE_BYTES => {
                Err("the passphrase is longer than 1024 bytes")
            }
            line => Ok(Self(line.into())),
        }
    }

    /// `path` may be a pipe. Its group may read it, as systemd's access list on a credential implies.
    pub fn read_file(path: &Path) -> Result<Self, FileError> {
        let describe = |error| FileError::new(path, error);
        let file = File::open(path).map_err(describe)?;
        let metadata = file.metadata().map_err(describe)?;
        let mode = metadata.permissions().mode() & 0o777;
        if metadata.is_file() && mode & 0o007 != 0 {
            let cause = format!("mode {mode:o} gives all users the passphrase; run chmod 600");
            return Err(FileError::new(path, cause));
        }
        // The buffer never grows, so no copy of the passphrase is left behind.
        let mut bytes = Zeroizing::new(Vec::with_capacity(4 * MAX_PASSPHRASE_BYTES));
        file.take(2 * MAX_PASSPHRASE_BYTES as u64).read_to_end(&mut bytes).map_err(describe)?;
        let text =
            str::from_utf8(&bytes).map_err(|_| "the encoding is not UTF-8; save it as UTF-8");
        text.and_then(Self::parse).map_err(|cause| FileError::new(path, cause))
    }

    fn read_terminal(label: &str, key_path: &Path) -> Result<Self, FileError> {
        let text = rpassword::prompt_password(format!("{label} for {}: ", key_path.display()));
        let text = Zeroizing::new(text.map_err(|error| {
            let cause = format!(
                "cannot ask for the passphrase on a terminal: {error}; pass --passphrase-file, or \
                 set passphrase_file in a node's configuration"
            );
            FileError::new(key_path, cause)
        })?);
        Self::parse(&text).map_err(|cause| FileError::new(key_path, cause))
    }

    /// Reads a passphrase to encrypt `key_path` with: from `file`, or else twice from the terminal.
    pub fn read_new(file: Option<&Path>, key_path: &Path) -> Result<Self, FileError> {
        if let Some(file) = file {
            return Self::read_file(file);
        }
        let first = Self::read_terminal("New passphrase", key_path)?;
        let second = Self::read_terminal("Repeat the new passphrase", key_path)?;
        if first.0.expose_secret() != second.0.expose_secret() {
            return Err(FileError::new(
                key_path,
                "the two passphrases differ; nothing was written",
            ));
        }
        Ok(first)
    }

    /// Decrypts the result again, because the ciphertext may become the only copy of a key.
    pub(super) fn encrypt(&self, plaintext: &[u8]) -> Result<String, String> {
        let mut recipient = age::scrypt::Recipient::new(self.0.clone());
        recipient.set_work_factor(WORK_FACTOR);
        let text =
            age::encrypt_and_armor(&recipient, plaintext).map_err(|error| error.to_string())?;
        match *self.decrypt(&text)? == plaintext {
            true => Ok(text),
            false => Err("the encrypted key does not decrypt to the original".into()),
        }
    }

    /// Returns the passphrase as typed, and its NFC and NFD forms if they differ. Keyboards produce
    /// either form, and a file is encrypted with the bytes as typed, as the `age` command does.
    fn list_unicode_forms(&self) -> Vec<SecretString> {
        let (text, mut forms) = (self.0.expose_secret(), vec![self.0.clone()]);
        for characters in [&mut text.nfc() as &mut dyn Iterator<Item = char>, &mut text.nfd()] {
            // Normalization at most triples the length, so the buffer never grows.
            let mut form = Zeroizing::new(String::with_capacity(3 * text.len()));
            form.extend(characters);
            if forms.iter().all(|known| known.expose_secret() != *form) {
                forms.push(form.as_str().into());
            }
        }
        forms
    }

    fn decrypt(&self, text: &str) -> Result<Zeroizing<Vec<u8>>, String> {
        let lines: Vec<_> =
            text.split(['\r', '\n']).map(str::trim).filter(|line| !line.is_empty()).collect();
        let armored_text = lines.join("\n");
        let mut results = self.list_unicode_forms().into_iter().map(|form| {
            let mut identity = age::scrypt::Identity::new(form);
            identity.set_max_work_factor(MAX_WORK_FACTOR);
            age::decrypt(&identity, armored_text.as_bytes())
        });
        let result = results
            .find(|result| !matches!(result, Err(DecryptError::DecryptionFailed)))
            .unwrap_or(Err(DecryptError::DecryptionFailed));
        result.map(Zeroizing::new).map_err(|error| match error {
            DecryptError::DecryptionFailed => "the passphrase is wrong".into(),
            DecryptError::NoMatchingKeys => "it is encrypted, but not with a passphrase".into(),
            DecryptError::ExcessiveWork { required, .. } => {
                format!("the scrypt work factor is {required}, expected at most {MAX_WORK_FACTOR}")
            }
            error => format!("the encrypted file is damaged: {error}"),
        })
    }
}

/// Where the passphrase comes from if a key file is encrypted. The default has none.
#[derive(Default)]
pub struct PassphraseSource {
    file: Option<PathBuf>,
    can_prompt: bool,
    /// The passphrase of the last successful decryption. It serves a terminal, a pipe and a file
    /// that has been removed, none of which can be read again.
    last_passphrase: Option<Passphrase>,
    pub(super) has_decryption_failed: bool,
}

impl PassphraseSource {
    /// Without `file`, it asks on the terminal.
    pub fn new(file: Option<&Path>) -> Self {
        Self { file: file.map(Path::to_owned), can_prompt: true, ..Self::default() }
    }

    pub(super) fn get_file(&self) -> Option<&Path> {
        self.file.as_deref()
    }

    /// From now on, no call waits for input.
    pub(super) fn disable_input(&mut self) {
        self.can_prompt = false;
        self.file.take_if(|file| file.exists() && !file.is_file());
    }

    /// Returns the plaintext of the key file at `key_path`, and its passphrase.
    pub(super) fn decrypt(
        &mut self,
        text: &str,
        key_path: &Path,
    ) -> Result<(Zeroizing<Vec<u8>>, Passphrase), FileError> {
        let passphrase = match (&self.file, &self.last_passphrase) {
            (Some(file), last) if last.is_none() || file.is_file() => Passphrase::read_file(file)?,
            (_, Some(last)) => last.clone(),
            _ if self.can_prompt => Passphrase::read_terminal("Passphrase", key_path)?,
            _ => return Err(FileError::new(key_path, "it is encrypted; name a passphrase file")),
        };
        let result = passphrase.decrypt(text);
        self.has_decryption_failed = result.is_err();
        let plaintext = result.map_err(|cause| FileError::new(key_path, cause))?;
        self.last_passphrase = Some(passphrase.clone());
        Ok((plaintext, passphrase))
    }
}
