//! A data directory of the operating system, locked against a second process.

use std::fs::{self, File, Metadata, TryLockError};
use std::io;
use std::ops::Range;
use std::os::unix::fs::{FileExt, MetadataExt, lchown};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use handoff_types::Randomness;

use super::{DIRECTORIES, Disk, DiskFile, report_detached_file};
use crate::StorageError;
use crate::error::WithPath;

const LOCK_PATH: &str = "lock";
const SEGMENT_BYTES: u64 = 32 << 20;

pub struct OsDisk {
    root: Arc<Path>,
    /// The operating system releases the lock when this file closes, also after a crash.
    lock: File,
}

impl OsDisk {
    /// Creates `data_directory` if necessary, and locks it until the result is dropped.
    pub fn open(data_directory: impl AsRef<Path>) -> Result<Self, StorageError> {
        let name = data_directory.as_ref().display().to_string();
        let root = std::path::absolute(data_directory).with_path(&name)?;
        create_owned_directories(&root).with_path(&name)?;
        let lock = File::create(root.join(LOCK_PATH)).with_path(&name)?;
        match lock.try_lock() {
            Ok(()) => {}
            Err(TryLockError::WouldBlock) => return Err(StorageError::Locked(name)),
            Err(TryLockError::Error(error)) => return Err(StorageError::Io { path: name, error }),
        }
        inherit_owner(&root.join(LOCK_PATH)).ok();
        for directory in DIRECTORIES {
            create_owned_directories(&root.join(directory)).with_path(&name)?;
        }
        sync_directories(&root).with_path(&name)?;
        Ok(Self { root: root.into(), lock })
    }

    /// Returns the absolute form of `path`, unless another directory has replaced the locked one.
    fn resolve_owned_path(&self, path: &str) -> io::Result<PathBuf> {
        check_file_identity(&self.lock, &self.root.join(LOCK_PATH))?;
        Ok(self.root.join(path))
    }
}

/// Closing is not enough: a child that another thread is spawning shares the file until it executes.
impl Drop for OsDisk {
    fn drop(&mut self) {
        let _ = self.lock.unlock();
    }
}

/// Fails unless `path` names the open `file`. Call it after a sync, because a write to a file that
/// has lost its name succeeds too. No other file can have the inode number of an open one.
pub fn check_file_identity(file: &File, path: &Path) -> io::Result<()> {
    let get_id = |metadata: Metadata| (metadata.dev(), metadata.ino());
    let named_id = match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => None,
        result => Some(get_id(result?)),
    };
    (named_id == Some(get_id(file.metadata()?))).then_some(()).ok_or_else(report_detached_file)
}

/// Returns the free space of the file system with `file`, or `None` if it is unknown or unlimited.
pub fn read_available_bytes(file: &File) -> Option<u64> {
    let statistics = rustix::fs::fstatvfs(file).ok()?;
    (statistics.f_blocks > 0).then(|| statistics.f_bavail.saturating_mul(statistics.f_frsize))
}

/// Returns the metadata of `directory` if this process is root and another user owns it.
pub fn find_inherited_owner(directory: &Path) -> io::Result<Option<Metadata>> {
    let metadata = directory.metadata()?;
    Ok((rustix::process::geteuid().is_root() && metadata.uid() != 0).then_some(metadata))
}

/// Gives `path` the user and the group of its parent directory, if this process is root.
pub fn inherit_owner(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let owner = path.parent().map_or(Ok(None), find_inherited_owner)?;
    owner.map_or(Ok(()), |owner| lchown(&path, Some(owner.uid()), Some(owner.gid())))
}

fn create_owned_directories(path: &Path) -> io::Result<()> {
    let missing: Vec<_> = path.ancestors().take_while(|ancestor| !ancestor.exists()).collect();
    fs::create_dir_all(path)?;
    missing.into_iter().rev().try_for_each(inherit_owner).ok();
    Ok(())
}

/// Syncs `path` and its ancestors.
///
/// Every start does this, because another program or an interrupted start may just have created
/// them. An ancestor that this process cannot read or sync is skipped.
fn sync_directories(path: &Path) -> io::Result<()> {
    use io::ErrorKind::{InvalidInput, PermissionDenied, ReadOnlyFilesystem};
    for (index, directory) in path.canonicalize()?.ancestors().enumerate() {
        match File::open(directory).and_then(|directory| directory.sync_all()) {
            Err(error)
                if index > 0
                    && matches!(
                        error.kind(),
                        InvalidInput | PermissionDenied | ReadOnlyFilesystem
                    ) => {}
            result => result?,
        }
    }
    Ok(())
}

impl Disk for OsDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let file = File::options().read(true).write(true).open(self.root.join(path))?;
        Ok(Arc::new(OsFile { file, root: self.root.clone() }))
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        let path = self.resolve_owned_path(path)?;
        let file = File::create_new(&path)?;
        // Root may lack `CAP_CHOWN`, as in a container, and can use the file all the same.
        inherit_owner(&path).ok();
        Ok(Arc::new(OsFile { file, root: self.root.clone() }))
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        fs::rename(self.resolve_owned_path(from)?, self.root.join(to))
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        fs::remove_file(self.resolve_owned_path(path)?)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        create_owned_directories(&self.resolve_owned_path(path)?)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        fs::remove_dir(self.resolve_owned_path(path)?)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let entries = fs::read_dir(self.root.join(directory))?;
        entries.map(|entry| Ok(entry?.file_name().to_string_lossy().into_owned())).collect()
    }

    fn sync_directory(&self, directory: &str) -> io::Result<()> {
        File::open(self.resolve_owned_path(directory)?)?.sync_all()
    }

    fn get_available_bytes(&self) -> Option<u64> {
        read_available_bytes(&self.lock)
    }

    fn get_segment_bytes(&self) -> u64 {
        SEGMENT_BYTES
    }

    fn sample_salt(&self) -> u32 {
        u32::from_le_bytes(Randomness::from_os().sample_bytes())
    }
}

struct OsFile {
    file: File,
    root: Arc<Path>,
}

impl DiskFile for OsFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len())
    }

    fn read_exact_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        self.file.read_exact_at(bytes, offset)
    }

    fn write_all_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, offset)
    }

    fn truncate(&self, length: u64) -> io::Result<()> {
        self.file.set_len(length)
    }

    fn check_identity(&self, path: &str) -> io::Result<()> {
        check_file_identity(&self.file, &self.root.join(path))
    }

    fn sync(&self) -> io::Result<()> {
        self.file.sync_data()
    }

    /// `POSIX_FADV_DONTNEED` starts the writeback of dirty pages and leaves them cached. The file's
    /// next sync reports a failed write.
    #[cfg(target_os = "linux")]
    fn start_writeback(&self, range: Range<u64>) {
        let length = std::num::NonZero::new(range.end - range.start);
        let _ = rustix::fs::fadvise(&self.file, range.start, length, rustix::fs::Advice::DontNeed);
    }

    #[cfg(not(target_os = "linux"))]
    fn start_writeback(&self, _: Range<u64>) {}
}

#[cfg(test)]
mod tests {
    use std::os::unix::fs::{MetadataExt, chown};

    use super::{Disk, OsDisk};

    #[test]
    fn created_files_belong_to_the_owner_of_the_parent_directory() {
        let parent = tempfile::tempdir().unwrap();
        if rustix::process::geteuid().is_root() {
            chown(&parent, Some(54_321), None).unwrap();
        }
        OsDisk::open(parent.path().join("data")).unwrap().create_file("journal/1").unwrap();
        let get_owner = |path| parent.path().join(path).metadata().unwrap().uid();
        for path in ["data", "data/lock", "data/journal", "data/journal/1"] {
            assert_eq!(get_owner(path), get_owner("."), "{path}");
        }
    }
}
