//! A view of a data directory's journal and snapshot as they were at one moment. It takes no lock and
//! changes no file, so a node may be running. Writes go to memory or are discarded.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;

use super::{Disk, DiskFile, MemoryDisk};
use crate::error::WithPath;
use crate::journal::segment;
use crate::volume::PAGE_BYTES;
use crate::{StorageError, conflict, snapshots};

pub struct FrozenDisk {
    /// The files in which only the final zeros change. An open file outlives its pruning.
    open_files: BTreeMap<String, Arc<FrozenFile>>,
    /// Copies of the small files, and the files that are created.
    memory: MemoryDisk,
}

struct FrozenFile {
    file: File,
    length: u64,
    /// The bytes from this offset on were zeros. A running node may have overwritten them since.
    padding_offset: u64,
}

impl FrozenFile {
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let length = file.metadata()?.len();
        // The node writes in ascending order, so every write before a nonzero byte is complete.
        let (mut padding_offset, mut page) = (length, [0; PAGE_BYTES as usize]);
        while padding_offset > 0 {
            let start = padding_offset.saturating_sub(PAGE_BYTES);
            let bytes = &mut page[..(padding_offset - start) as usize];
            file.read_exact_at(bytes, start)?;
            padding_offset = start + segment::count_unpadded_bytes(bytes) as u64;
            if padding_offset > start {
                break;
            }
        }
        Ok(Self { file, length, padding_offset })
    }
}

fn ignore_absence<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    match result {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        result => result.map(Some),
    }
}

fn list_paths(root: &Path, directory: &str) -> io::Result<Vec<String>> {
    let entries = ignore_absence(root.join(directory).read_dir())?.into_iter().flatten();
    entries.map(|entry| Ok(format!("{directory}/{}", entry?.file_name().display()))).collect()
}

impl FrozenDisk {
    /// Takes the bounds before the segments, and those before the snapshot, so that each is no newer
    /// than what it refers to.
    pub fn open(root: &Path) -> Result<Self, StorageError> {
        let mut disk = Self { open_files: BTreeMap::new(), memory: MemoryDisk::new() };
        let journal_paths = list_paths(root, segment::DIRECTORY).with_path(segment::DIRECTORY)?;
        // The journal's small files are those without an extension.
        let small_paths =
            journal_paths.iter().map(String::as_str).filter(|path| !path.contains('.'));
        for path in small_paths.chain([conflict::PATH]) {
            disk.copy_file(root, path).with_path(path)?;
        }
        for (directory, extension) in
            [(segment::DIRECTORY, segment::EXTENSION), (snapshots::DIRECTORY, snapshots::EXTENSION)]
        {
            disk.open_files(root, directory, extension).with_path(directory)?;
        }
        Ok(disk)
    }

    fn copy_file(&self, root: &Path, path: &str) -> io::Result<()> {
        let bytes = ignore_absence(fs::read(root.join(path)))?;
        bytes.map_or(Ok(()), |bytes| self.memory.create_file(path)?.write_all_at(0, &bytes))
    }

    fn open_files(&mut self, root: &Path, directory: &str, extension: &str) -> io::Result<()> {
        for path in list_paths(root, directory)? {
            if Path::new(&path).extension() == Some(extension.as_ref()) {
                let file = FrozenFile::open(&root.join(&path))?;
                self.open_files.insert(path, Arc::new(file));
            }
        }
        Ok(())
    }
}

impl Disk for FrozenDisk {
    fn open_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        match self.open_files.get(path) {
            Some(file) => Ok(file.clone()),
            None => self.memory.open_file(path),
        }
    }

    fn create_file(&self, path: &str) -> io::Result<Arc<dyn DiskFile>> {
        self.memory.create_file(path)
    }

    fn rename_file(&self, from: &str, to: &str) -> io::Result<()> {
        self.memory.rename_file(from, to)
    }

    fn remove_file(&self, path: &str) -> io::Result<()> {
        self.memory.remove_file(path)
    }

    fn create_directory(&self, path: &str) -> io::Result<()> {
        self.memory.create_directory(path)
    }

    fn remove_directory(&self, path: &str) -> io::Result<()> {
        self.memory.remove_directory(path)
    }

    fn list_files(&self, directory: &str) -> io::Result<Vec<String>> {
        let paths = self.open_files.keys();
        let names = paths.filter_map(|path| path.strip_prefix(directory)?.strip_prefix('/'));
        Ok(names.map(str::to_owned).chain(self.memory.list_files(directory)?).collect())
    }

    fn sync_directory(&self, _directory: &str) -> io::Result<()> {
        Ok(())
    }

    fn get_segment_bytes(&self) -> u64 {
        self.memory.get_segment_bytes()
    }

    fn sample_salt(&self) -> u32 {
        self.memory.sample_salt()
    }
}

impl DiskFile for FrozenFile {
    fn get_length(&self) -> io::Result<u64> {
        Ok(self.length)
    }

    fn read_exact_at(&self, offset: u64, bytes: &mut [u8]) -> io::Result<()> {
        if offset + bytes.len() as u64 > self.length {
            return Err(io::ErrorKind::UnexpectedEof.into());
        }
        let unpadded_length = self.padding_offset.saturating_sub(offset).min(bytes.len() as u64);
        let (unpadded, padding) = bytes.split_at_mut(unpadded_length as usize);
        padding.fill(0);
        self.file.read_exact_at(unpadded, offset)
    }

    fn write_all_at(&self, _offset: u64, _bytes: &[u8]) -> io::Result<()> {
        Ok(())
    }

    fn truncate(&self, _length: u64) -> io::Result<()> {
        Ok(())
    }

    fn check_identity(&self, _path: &str) -> io::Result<()> {
        Ok(())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn start_writeback(&self, _range: Range<u64>) {}
}
