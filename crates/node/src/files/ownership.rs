//! Who owns the files that a command writes.
//!
//! An operator may run a command as root for a node that runs as another user. A replaced file
//! therefore keeps its owner, and what root creates belongs to the owner of its directory.

use std::fs::{File, Metadata};
use std::io;
use std::os::unix::fs::{MetadataExt, fchown, lchown};
use std::path::Path;

pub(super) use handoff_storage::find_inherited_owner;
use handoff_storage::{SHARD_EXTENSION, inherit_owner};

use super::get_directory;

/// Gives `file` the user and the group of `model`.
pub(super) fn copy_owner(model: &Metadata, file: &File) -> io::Result<()> {
    fchown(file, Some(model.uid()), None)?;
    // A user cannot assign a group that it is not in, and owning the file gives it access.
    fchown(file, None, Some(model.gid())).ok();
    Ok(())
}

/// Creates `directory` and its missing ancestors durably, each with its inherited owner.
pub fn create_directories(directory: &Path) -> io::Result<()> {
    if directory.is_dir() {
        return Ok(());
    }
    let parent = get_directory(directory);
    create_directories(parent)?;
    std::fs::create_dir_all(directory)?;
    inherit_owner(directory)?;
    File::open(parent)?.sync_all()
}

/// Gives everything below `directory` its inherited owner. It follows no symbolic link. It skips
/// each shard of the history that has that owner, since a long log has millions of files.
pub fn propagate_owner(directory: &Path) -> io::Result<()> {
    let Some(owner) = find_inherited_owner(directory)? else { return Ok(()) };
    for entry in directory.read_dir()? {
        let entry = entry?;
        let is_shard = entry.path().extension() == Some(SHARD_EXTENSION.as_ref());
        if is_shard && entry.metadata()?.uid() == owner.uid() {
            continue;
        }
        lchown(entry.path(), Some(owner.uid()), Some(owner.gid()))?;
        if entry.file_type()?.is_dir() {
            propagate_owner(&entry.path())?;
        }
    }
    Ok(())
}
