//! Blocking requests to one store, each with a timeout and a limit on its response.

mod copy_checks;
mod response_limits;
mod s3;

use std::io::{self, ErrorKind, Write};
use std::ops::Range;
use std::path::PathBuf;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use bytes::{Bytes, BytesMut};
use futures_util::{StreamExt, TryStreamExt};
use handoff_types::Hash;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::{ObjectMeta, ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

use crate::error::Result;
use crate::{StoreConfig, StoreError, StoreLocation, names};

const REQUEST_TIMEOUT: Duration = Duration::from_secs(10);
/// For a whole object. A subtree of transfers then needs 120 kB/s.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(120);
/// S3 requires 5 MiB, and some servers require equal parts.
const UPLOAD_PART_BYTES: usize = 8 << 20;
/// A listing omits longer names, which no node writes.
const MAX_NAME_BYTES: usize = 255;
const MAX_CAUSE_LENGTH: usize = 400;

/// Returns the value of an environment variable.
pub type ReadVariable<'a> = &'a dyn Fn(&str) -> Option<String>;

enum Backend {
    Directory(PathBuf),
    /// `secrets` are removed from every error, since a server may repeat the request in its response.
    S3 {
        addresses: s3::ServerAddresses,
        bucket: String,
        secrets: Vec<String>,
    },
}

pub struct Bucket {
    pub config: StoreConfig,
    pub name: String,
    backend: Backend,
    store: Box<dyn ObjectStore>,
    prefix: Path,
    genesis_hash: Hash,
    runtime: Handle,
    /// An empty task that was queued for the threads of a directory after a timeout. While it waits,
    /// the file system blocks all of them.
    thread_probe: Mutex<Option<JoinHandle<()>>>,
    /// The duration of the last read of the identity.
    pub latency: Mutex<Duration>,
    pub read_bytes: AtomicU64,
    pub written_bytes: AtomicU64,
}

/// The library creates a file with a hard link, which SMB shares and FAT refuse.
fn lacks_hard_links(error: &(dyn std::error::Error + 'static)) -> bool {
    let causes = std::iter::successors(Some(error), |error| error.source());
    (causes.filter_map(|cause| cause.downcast_ref::<io::Error>()))
        .any(|cause| matches!(cause.kind(), ErrorKind::Unsupported | ErrorKind::PermissionDenied))
}

/// Creates `file` below `directory` unless it exists. A concurrent reader may find it empty.
fn create_file(
    directory: &std::path::Path,
    file: &std::path::Path,
    bytes: &[u8],
) -> io::Result<bool> {
    match std::fs::File::create_new(file) {
        Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(false),
        result => result?.write_all(bytes)?,
    }
    copy_checks::sync_file(directory, file).map(|()| true)
}

impl Bucket {
    /// Sends no request, so that a store's outage does not prevent a start.
    pub fn open(
        config: &StoreConfig,
        genesis_hash: Hash,
        runtime: Handle,
        read_variable: ReadVariable,
    ) -> Result<Self> {
        let describe = |cause: String| StoreError::Config { store: config.format_name(), cause };
        let (backend, store, prefix): (_, Box<dyn ObjectStore>, _) =
            match config.parse_location().map_err(describe)? {
                StoreLocation::Directory(path) => {
                    let path =
                        std::path::absolute(path).map_err(|error| describe(error.to_string()))?;
                    let prefix = Path::from_absolute_path(&path)
                        .map_err(|error| describe(error.to_string()))?;
                    (
                        Backend::Directory(path),
                        Box::new(LocalFileSystem::new().with_fsync(true)),
                        prefix,
                    )
                }
                StoreLocation::S3 { bucket, prefix } => {
                    let (backend, store) =
                        s3::build_client(config, bucket, read_variable).map_err(describe)?;
                    (backend, Box::new(store), prefix.into())
                }
            };
        let (config, (read_bytes, written_bytes)) = (config.clone(), Default::default());
        Ok(Self {
            name: config.format_name(),
            config,
            backend,
            store,
            prefix,
            genesis_hash,
            runtime,
            thread_probe: Mutex::default(),
            latency: Mutex::default(),
            read_bytes,
            written_bytes,
        })
    }

    fn get_relative_path(&self, name: &str) -> String {
        match name {
            names::IDENTITY | names::CONFIRMATION => name.into(),
            _ => format!("{}/{name}", self.genesis_hash),
        }
    }

    fn get_path(&self, name: &str) -> Path {
        self.prefix.parts().chain(Path::from(self.get_relative_path(name)).parts()).collect()
    }

    pub fn report_alteration(&self, name: &str) -> StoreError {
        StoreError::Altered { store: self.name.clone(), name: name.into() }
    }

    fn report_failure(&self, error: &dyn std::error::Error) -> StoreError {
        let mut cause = error.to_string();
        let root_cause = std::iter::successors(error.source(), |error| error.source()).last();
        if let Some(text) = root_cause.map(ToString::to_string).filter(|text| !cause.contains(text))
        {
            cause = format!("{text}: {cause}");
        }
        if let Backend::S3 { secrets, .. } = &self.backend {
            // The rest of an error response may quote the request's headers, also in hexadecimal.
            cause.truncate(cause.find("</Message>").unwrap_or(cause.len()));
            cause = secrets.iter().fold(cause, |cause, secret| cause.replace(secret, "[redacted]"));
        }
        cause = cause.replace(&self.genesis_hash.to_string(), "GENESIS_HASH");
        let characters = cause.chars().filter(|character| !character.is_control());
        let cause = characters.take(MAX_CAUSE_LENGTH).collect();
        StoreError::Unavailable { store: self.name.clone(), cause }
    }

    fn run_request<T>(
        &self,
        name: &str,
        timeout: Duration,
        request: impl Future<Output = object_store::Result<T>>,
    ) -> Result<T> {
        let store = self.name.clone();
        // A timeout ends no system call, so further requests would only fill the threads' queue.
        if self.thread_probe.lock().as_ref().is_some_and(|probe| !probe.is_finished()) {
            return Err(StoreError::Unavailable { store, cause: "its file system hangs".into() });
        }
        match self.runtime.block_on(async { tokio::time::timeout(timeout, request).await }) {
            Ok(Ok(output)) => Ok(output),
            Ok(Err(error @ object_store::Error::NotFound { .. }))
                if !error.to_string().contains("NoSuchBucket") =>
            {
                Err(StoreError::Missing { store, name: name.into() })
            }
            Ok(Err(error)) => Err(self.report_failure(&error)),
            Err(_) => {
                if self.get_directory().is_some() {
                    *self.thread_probe.lock() = Some(self.runtime.spawn_blocking(|| {}));
                }
                Err(StoreError::Unavailable {
                    store,
                    cause: format!("no response within {timeout:?}"),
                })
            }
        }
    }

    pub fn read_metadata(&self, name: &str) -> Result<ObjectMeta> {
        self.run_request(name, REQUEST_TIMEOUT, self.store.head(&self.get_path(name)))
    }

    /// An object of more than `max_bytes` counts as altered.
    pub fn read_object(&self, name: &str, max_bytes: usize) -> Result<(Bytes, ObjectMeta)> {
        let (bytes, metadata) = self.read_small_object(name, max_bytes)?;
        Ok((bytes.ok_or_else(|| self.report_alteration(name))?, metadata))
    }

    /// Returns only the metadata of an object above `max_bytes`.
    pub fn read_small_object(
        &self,
        name: &str,
        max_bytes: usize,
    ) -> Result<(Option<Bytes>, ObjectMeta)> {
        let response =
            self.run_request(name, REQUEST_TIMEOUT, self.store.get(&self.get_path(name)))?;
        let metadata = response.meta.clone();
        if metadata.size > max_bytes as u64 {
            return Ok((None, metadata));
        }
        let bytes = self.run_request(name, TRANSFER_TIMEOUT, response.bytes())?;
        self.read_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
        Ok((Some(bytes), metadata))
    }

    /// Returns exactly the bytes of the nonempty `range`.
    pub fn read_range(&self, name: &str, range: Range<usize>) -> Result<Bytes> {
        self.read_timed_range(name, range, REQUEST_TIMEOUT)
    }

    /// Is like [`Bucket::read_range`], with the timeout of a whole object.
    pub fn read_batch(&self, name: &str, range: Range<usize>) -> Result<Bytes> {
        self.read_timed_range(name, range, TRANSFER_TIMEOUT)
    }

    fn read_timed_range(
        &self,
        name: &str,
        range: Range<usize>,
        timeout: Duration,
    ) -> Result<Bytes> {
        let (path, end) = (self.get_path(name), range.end as u64);
        let request = self.store.get_range(&path, range.start as u64..end);
        let started_at = std::time::Instant::now();
        match self.run_request(name, timeout, request) {
            Ok(bytes) if bytes.len() == range.len() => {
                self.read_bytes.fetch_add(bytes.len() as u64, Ordering::Relaxed);
                Ok(bytes)
            }
            Ok(_) => Err(self.report_alteration(name)),
            // The library reports a range past the end like any other failure.
            Err(StoreError::Unavailable { .. })
                if started_at.elapsed() < REQUEST_TIMEOUT
                    && self.read_metadata(name).is_ok_and(|metadata| metadata.size < end) =>
            {
                Err(self.report_alteration(name))
            }
            Err(error) => Err(error),
        }
    }

    /// A listing of a missing directory would be empty instead of failing.
    fn check_directory(&self) -> Result<()> {
        match &self.backend {
            Backend::Directory(path) if !path.is_dir() => Err(StoreError::Unavailable {
                store: self.name.clone(),
                cause: "it is not a directory: mount its file system, or create it if it is new"
                    .into(),
            }),
            _ => Ok(()),
        }
    }

    /// A write to an unmounted store would go to the file system below it, and the next mount would hide it.
    fn check_writable(&self, name: &str) -> Result<()> {
        self.check_directory()?;
        match self.get_directory() {
            Some(path) if name != names::IDENTITY && !path.join(names::IDENTITY).exists() => {
                let cause = "its `identity` is missing".into();
                Err(StoreError::Unavailable { store: self.name.clone(), cause })
            }
            _ => Ok(()),
        }
    }

    /// Creates or replaces an object atomically and durably.
    pub fn write_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.write_timed_object(name, bytes, TRANSFER_TIMEOUT)
    }

    /// Is like [`Bucket::write_object`], with the timeout of one request.
    pub fn write_small_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        self.write_timed_object(name, bytes, REQUEST_TIMEOUT)
    }

    fn write_timed_object(&self, name: &str, bytes: Bytes, timeout: Duration) -> Result<()> {
        self.check_writable(name)?;
        let (path, length) = (self.get_path(name), bytes.len() as u64);
        self.run_request(name, timeout, self.store.put(&path, bytes.into()))?;
        self.written_bytes.fetch_add(length, Ordering::Relaxed);
        Ok(())
    }

    /// Is like [`Bucket::write_object`] for the bytes that `write_content` passes to its argument. It
    /// uploads them in parts, and leaves no object after an error.
    pub fn write_large_object(
        &self,
        name: &str,
        write_content: impl FnOnce(&mut dyn FnMut(Bytes) -> Result<()>) -> Result<()>,
    ) -> Result<()> {
        self.check_writable(name)?;
        let mut upload = self.run_request(
            name,
            REQUEST_TIMEOUT,
            self.store.put_multipart(&self.get_path(name)),
        )?;
        let mut put_part = |part: BytesMut| {
            self.written_bytes.fetch_add(part.len() as u64, Ordering::Relaxed);
            self.run_request(name, TRANSFER_TIMEOUT, async {
                upload.put_part(part.freeze().into()).await
            })
        };
        let mut buffer = BytesMut::new();
        let result = write_content(&mut |bytes| {
            buffer.extend_from_slice(&bytes);
            while buffer.len() > UPLOAD_PART_BYTES {
                put_part(buffer.split_to(UPLOAD_PART_BYTES))?;
            }
            Ok(())
        });
        let result = (result.and_then(|()| put_part(buffer)))
            .and_then(|()| self.run_request(name, TRANSFER_TIMEOUT, upload.complete()));
        if result.is_err() {
            // The first error is the cause. Parts that remain belong to no object.
            self.run_request(name, REQUEST_TIMEOUT, upload.abort()).ok();
        }
        result.map(drop)
    }

    /// Writes a small object unless one of that name exists. Returns whether it did.
    pub fn create_object(&self, name: &str, bytes: Bytes) -> Result<bool> {
        self.check_writable(name)?;
        self.run_request(name, REQUEST_TIMEOUT, async {
            match self
                .store
                .put_opts(&self.get_path(name), bytes.clone().into(), PutMode::Create.into())
                .await
            {
                Err(object_store::Error::AlreadyExists { .. }) => Ok(false),
                Err(error) if lacks_hard_links(&error) => {
                    let directory = self.get_directory().ok_or(error)?.to_owned();
                    let name = self.get_relative_path(name);
                    let create = move || create_file(&directory, &directory.join(name), &bytes);
                    let result = self.runtime.spawn_blocking(create).await?;
                    result.map_err(|error| object_store::Error::Generic {
                        store: "LocalFileSystem",
                        source: error.into(),
                    })
                }
                result => result.map(|_| true),
            }
        })
    }

    /// Writes an object, unless one of that name and length exists.
    pub fn publish_object(&self, name: &str, bytes: Bytes) -> Result<()> {
        if self.has_object(name, bytes.len())? { Ok(()) } else { self.write_object(name, bytes) }
    }

    pub fn has_object(&self, name: &str, length: usize) -> Result<bool> {
        match self.read_or_diagnose(name, || self.read_metadata(name)) {
            Err(error) if !error.is_damage() => Err(error),
            result => Ok(result.is_ok_and(|metadata| metadata.size == length as u64)),
        }
    }

    /// Compares an object with `bytes`, and replaces it if it differs. Returns whether it did.
    pub fn repair_object(&self, name: &str, bytes: Bytes) -> Result<bool> {
        let error = match self.read_or_diagnose(name, || self.read_object(name, bytes.len())) {
            Ok((stored, _)) if stored == bytes => return Ok(false),
            Ok(_) => self.report_alteration(name),
            Err(error) => error,
        };
        if self.config.read_only || !error.is_damage() {
            return Err(error);
        }
        self.write_object(name, bytes).map(|()| true)
    }

    pub fn remove_object(&self, name: &str) -> Result<()> {
        match self.run_request(name, REQUEST_TIMEOUT, self.store.delete(&self.get_path(name))) {
            Err(StoreError::Missing { .. }) => Ok(()),
            result => result,
        }
    }

    /// Lists the last segment of at most `limit` names in `directory`.
    pub fn list_names(&self, directory: &str, limit: usize) -> Result<Vec<String>> {
        self.check_directory()?;
        let names = (self.store.list(Some(&self.get_path(directory))).take(limit))
            .map_ok(|metadata| metadata.location.filename().unwrap_or_default().to_owned())
            .try_filter(|name| std::future::ready(name.len() <= MAX_NAME_BYTES));
        self.run_request(directory, REQUEST_TIMEOUT, names.try_collect())
    }
}
