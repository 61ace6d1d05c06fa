//! Reloading a node's key file while a process runs.

use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::time::Duration;

use super::{Config, FileError, KeyFile, PassphraseSource};

pub(crate) const KEY_FILE_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Changes when the file is replaced, written or has its mode changed.
type FileVersion = Option<(u64, i64, i64)>;

fn get_file_version(path: &Path) -> FileVersion {
    path.metadata().ok().map(|metadata| (metadata.ino(), metadata.ctime(), metadata.ctime_nsec()))
}

pub(crate) struct KeyFileWatcher {
    path: PathBuf,
    source: PassphraseSource,
    /// Those of the key file and of the passphrase file, from before the last read.
    versions: [FileVersion; 2],
    should_retry: bool,
}

impl KeyFileWatcher {
    /// Reads the key file. Only this call may ask for the passphrase on the terminal.
    pub(crate) fn open(config: &Config) -> Result<(KeyFile, Self), FileError> {
        let (path, source) = (config.key_file.clone(), config.build_passphrase_source());
        let mut watcher = Self { path, source, versions: [None; 2], should_retry: false };
        watcher.versions = watcher.read_versions();
        let file = KeyFile::unlock(&watcher.path, &mut watcher.source)?;
        watcher.source.disable_input();
        Ok((file, watcher))
    }

    /// The source has the key file's passphrase, if that file is encrypted.
    pub(crate) fn get_passphrase_source(&mut self) -> &mut PassphraseSource {
        &mut self.source
    }

    fn read_versions(&self) -> [FileVersion; 2] {
        [get_file_version(&self.path), self.source.get_file().and_then(get_file_version)]
    }

    /// Reads the key file if it or the passphrase file has changed, or if the last read failed. A
    /// failed decryption is not repeated on the same files, because each attempt takes a second.
    pub(crate) fn reload_keys(&mut self) -> Option<Result<KeyFile, FileError>> {
        let versions = self.read_versions();
        if std::mem::replace(&mut self.versions, versions) == versions && !self.should_retry {
            return None;
        }
        self.source.has_decryption_failed = false;
        let result = KeyFile::unlock(&self.path, &mut self.source);
        self.should_retry = result.is_err() && !self.source.has_decryption_failed;
        if let Ok(file) = &result {
            tracing::info!(key_count = file.seeds.len(), "reloaded the key file");
        }
        Some(result)
    }
}
