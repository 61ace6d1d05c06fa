//! The requests that show whether an object is readable and durable, and which store has it.

use std::fs::File;
use std::io;
use std::path::Path;
use std::time::{Duration, Instant};

use handoff_crypto::hash_parts;
use handoff_types::{Hash, Randomness};
use object_store::{GetOptions, ObjectStore};

use super::{Backend, Bucket, REQUEST_TIMEOUT, TRANSFER_TIMEOUT};
use crate::domain::{FailureDomain, Mount, MountLocation};
use crate::error::Result;
use crate::{StoreError, names};

const MAX_IDENTITY_BYTES: usize = 1024;

/// Syncs `file` and its ancestors up to `directory`, and discards its cached pages.
///
/// Every error counts. `EROFS` means that the file system has aborted: on a read-only mount, `fsync`
/// succeeds. A failed writeback is reported once and leaves its pages clean, so only a read from the
/// disk shows it later.
pub(super) fn sync_file(directory: &Path, file: &Path) -> io::Result<()> {
    let mut paths = file.ancestors().take_while(|path| path.starts_with(directory));
    paths.try_for_each(|path| File::open(path)?.sync_all())?;
    #[cfg(target_os = "linux")]
    rustix::fs::fadvise(File::open(file)?, 0, None, rustix::fs::Advice::DontNeed)?;
    Ok(())
}

impl Bucket {
    pub fn get_directory(&self) -> Option<&Path> {
        match &self.backend {
            Backend::Directory(path) => Some(path),
            Backend::S3 { .. } => None,
        }
    }

    /// Runs `call` as a request about the object `name`, since a file system can hang.
    fn run_file_request<T: Send + 'static>(
        &self,
        name: &str,
        timeout: Duration,
        call: impl FnOnce() -> io::Result<T> + Send + 'static,
    ) -> Result<io::Result<T>> {
        self.run_request(name, timeout, async { Ok(self.runtime.spawn_blocking(call).await?) })
    }

    /// Makes an object in a directory durable, and makes its next read come from the disk. Its writer may
    /// have been killed before the sync, or may be a program that copied it.
    pub fn sync_object(&self, name: &str) -> Result<()> {
        let Some(directory) = self.get_directory().map(Path::to_owned) else { return Ok(()) };
        let file = directory.join(self.get_relative_path(name));
        let result =
            self.run_file_request(name, TRANSFER_TIMEOUT, move || sync_file(&directory, &file))?;
        result.map_err(|error| match error.kind() {
            io::ErrorKind::NotFound => {
                StoreError::Missing { store: self.name.clone(), name: name.into() }
            }
            _ => self.report_failure(&error),
        })
    }

    /// Runs `read`, and distinguishes an unreadable object from an outage: it fails twice, and the store
    /// serves its identity after each failure. A server reports a bad checksum, an archival storage
    /// class or a disk error like any other failure.
    pub fn read_or_diagnose<T>(&self, name: &str, read: impl Fn() -> Result<T>) -> Result<T> {
        let is_object_failure = |result: &Result<T>| {
            matches!(result, Err(StoreError::Unavailable { .. })) && self.read_identity().is_ok()
        };
        let result = read();
        if !is_object_failure(&result) {
            return result;
        }
        let result = read();
        match (is_object_failure(&result), result) {
            (true, Err(StoreError::Unavailable { store, cause })) => {
                Err(StoreError::Unreadable { store, name: name.into(), cause })
            }
            (_, result) => result,
        }
    }

    pub fn check_existence(&self, name: &str) -> Result<()> {
        self.read_or_diagnose(name, || self.read_metadata(name)).map(drop)
    }

    /// Also returns the mount of a directory.
    pub fn find_failure_domain(&self) -> Result<(FailureDomain, Option<MountLocation>)> {
        let directory = match &self.backend {
            Backend::S3 { addresses, .. } => return Ok((addresses.get_domain(), None)),
            Backend::Directory(path) => path.clone(),
        };
        let find_domain = move || {
            Mount::find(&directory).map(|mount| (mount.find_domain(), Some(mount.location)))
        };
        self.run_file_request(names::IDENTITY, REQUEST_TIMEOUT, find_domain)?
            .map_err(|error| self.report_failure(&error))
    }

    /// Returns the hash of [`names::IDENTITY`].
    pub fn read_identity(&self) -> Result<Hash> {
        let started_at = Instant::now();
        let result = self.read_object(names::IDENTITY, MAX_IDENTITY_BYTES);
        *self.latency.lock() = started_at.elapsed();
        Ok(hash_parts(&[&result?.0]))
    }

    pub fn has_confirmation(&self) -> Result<bool> {
        match self.read_metadata(names::CONFIRMATION) {
            Err(StoreError::Missing { .. }) => Ok(false),
            result => result.map(|_| true),
        }
    }

    /// Returns the key of the data directory's record of this store's `url`.
    pub fn compute_record_key(&self) -> Hash {
        match self.get_directory() {
            Some(path) => hash_parts(&[b"directory", path.as_os_str().as_encoded_bytes()]),
            None => hash_parts(&[b"bucket", self.name.as_bytes()]),
        }
    }

    /// A store that has counters and no identity is a copy, and its confirmation is that of the original.
    fn remove_copied_confirmation(&self) -> Result<()> {
        // Another node may have created the identity and its counter since the caller's request.
        if self.has_confirmation()?
            && !self.list_names(names::COUNTER_DIRECTORY, 1)?.is_empty()
            && matches!(self.read_identity(), Err(StoreError::Missing { .. }))
        {
            self.remove_object(names::CONFIRMATION)?;
        }
        Ok(())
    }

    pub fn read_or_create_identity(&self) -> Result<Hash> {
        match self.read_identity() {
            Err(StoreError::Missing { .. }) if !self.config.read_only => {
                self.remove_copied_confirmation()?;
                let text = format!("{}\n", Hash(Randomness::from_os().sample_bytes()));
                // A server may report another node's concurrent creation as a failure.
                let creation = self.create_object(names::IDENTITY, text.into());
                self.read_identity().map_err(|error| creation.err().unwrap_or(error))
            }
            result => result,
        }
    }

    /// Whether `other` has another prefix in a bucket of the same name. With the same prefix, one
    /// bucket would have one identity.
    pub fn may_share_bucket(&self, other: &Self) -> bool {
        let (Backend::S3 { bucket, .. }, Backend::S3 { bucket: other_bucket, .. }) =
            (&self.backend, &other.backend)
        else {
            return false;
        };
        bucket == other_bucket && self.prefix != other.prefix
    }

    /// Whether this store's server responds that the prefix of `other` lacks the identity `hash`. A
    /// failed or refused request shows nothing.
    pub fn lacks_identity(&self, other: &Self, hash: Hash) -> bool {
        let result = self.run_request(names::IDENTITY, REQUEST_TIMEOUT, async {
            let path = other.get_path(names::IDENTITY);
            let response = self.store.get_opts(&path, GetOptions::default()).await?;
            Ok(response.meta.size > MAX_IDENTITY_BYTES as u64
                || hash_parts(&[&response.bytes().await?]) != hash)
        });
        matches!(result, Ok(true) | Err(StoreError::Missing { .. }))
    }
}
