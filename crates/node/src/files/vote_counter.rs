//! The vote counter: how far the durable safety record had come, kept outside the data directory.
//!
//! The counter is never ahead of a record that was durable, so a record behind it was rolled back.
//! The counter may lag, which only hides a rollback of that length. The file also holds the key's seal, which
//! therefore outlives the data directory. Before another chain overwrites a sealed counter, it is copied
//! to a file whose name has its genesis hash.

use std::fs::File;
use std::io::{self, Seek, Write};
use std::path::{Path, PathBuf};

use handoff_storage::check_file_identity;
use handoff_types::{Epoch, Hash, Round};
use serde::{Deserialize, Serialize};

use super::{FileError, Visibility, WriteMode, read_json, write_file, write_json};

const COUNTER_FORMAT_VERSION: u32 = 1;
/// The content is padded to this size, so an update changes one disk sector and no metadata.
const FILE_BYTES: usize = 256;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Content {
    format_version: u32,
    genesis_hash: Hash,
    epoch: Epoch,
    round: Round,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    is_sealed: bool,
}

pub struct VoteCounterFile {
    path: PathBuf,
    genesis_hash: Hash,
    counter: (Epoch, Round),
    is_sealed: bool,
    /// The sealed content of another chain, which the next write replaces.
    foreign_seal: Option<Content>,
    /// The file of the last write, if that succeeded. It has its padded size.
    written_file: Option<File>,
}

fn get_seal_path(path: &Path, genesis_hash: Hash) -> PathBuf {
    let mut name = path.as_os_str().to_owned();
    name.push(format!(".{genesis_hash}.sealed"));
    name.into()
}

impl VoteCounterFile {
    /// The counter is zero if the file does not exist or belongs to another genesis. Fails if the
    /// file is sealed.
    pub fn read(path: &Path, genesis_hash: Hash) -> Result<Self, FileError> {
        let file = Self::read_for_recovery(path, genesis_hash)?;
        if file.is_sealed {
            let cause = "`handoff recover report --seal` has sealed this key, so it never runs on \
                         this chain again";
            return Err(FileError::new(path, cause));
        }
        Ok(file)
    }

    /// Like [`VoteCounterFile::read`], but also accepts a sealed file.
    pub fn read_for_recovery(path: &Path, genesis_hash: Hash) -> Result<Self, FileError> {
        let (mut counter, mut foreign_seal) = Default::default();
        let seal_path = get_seal_path(path, genesis_hash);
        let mut is_sealed =
            seal_path.try_exists().map_err(|error| FileError::new(&seal_path, error))?;
        if path.try_exists().map_err(|error| FileError::new(path, error))? {
            let content: Content = read_json(path).map_err(|error| {
                let advice =
                    "delete the file, and pass --restored if the data directory may be old";
                FileError::new(path, format!("{}; {advice}", error.cause))
            })?;
            let version = content.format_version;
            if version != COUNTER_FORMAT_VERSION {
                let cause = format!(
                    "format_version is {version}, but this release reads {COUNTER_FORMAT_VERSION}"
                );
                return Err(FileError::new(path, cause));
            }
            if content.genesis_hash == genesis_hash {
                counter = (content.epoch, content.round);
                is_sealed |= content.is_sealed;
            } else if content.is_sealed {
                foreign_seal = Some(content);
            }
        }
        Ok(Self {
            path: path.to_owned(),
            genesis_hash,
            counter,
            is_sealed,
            foreign_seal,
            written_file: None,
        })
    }

    pub fn get_counter(&self) -> (Epoch, Round) {
        self.counter
    }

    /// Durably makes every later [`VoteCounterFile::read`] fail.
    pub fn write_seal(&mut self) -> Result<(), FileError> {
        self.is_sealed = true;
        self.write_counter(self.counter)
    }

    /// Writes `counter` durably, unless the file holds one that is at least as high.
    pub fn raise_counter(&mut self, counter: (Epoch, Round)) -> Result<(), FileError> {
        if counter <= self.counter {
            return Ok(());
        }
        self.write_counter(counter)
    }

    /// Writes `counter` durably. Only a recovery that replaces the safety record may lower it.
    pub fn write_counter(&mut self, counter: (Epoch, Round)) -> Result<(), FileError> {
        if let Some(content) = &self.foreign_seal {
            write_json(
                &get_seal_path(&self.path, content.genesis_hash),
                content,
                WriteMode::Replace,
            )?;
            self.foreign_seal = None;
        }
        let ((epoch, round), genesis_hash, is_sealed) =
            (counter, self.genesis_hash, self.is_sealed);
        let content = Content {
            format_version: COUNTER_FORMAT_VERSION,
            genesis_hash,
            epoch,
            round,
            is_sealed,
        };
        let write_content = |file: &mut File| {
            let text = format!("{:1$}\n", serde_json::to_string(&content)?, FILE_BYTES - 1);
            file.write_all(text.as_bytes())
        };
        // An overwrite needs one sync of data. A replacement needs two, with metadata.
        let overwrite_file = |mut file: File| -> io::Result<File> {
            file.rewind()?;
            write_content(&mut file)?;
            file.sync_data().map(|()| file)
        };
        self.written_file = self.written_file.take().and_then(|file| overwrite_file(file).ok());
        if self.written_file.is_none() {
            // The path may name no file as soon as it exists, so the handle is that of the write.
            let mut created_file = None;
            write_file(&self.path, Visibility::Public, WriteMode::Replace, |file| {
                created_file = Some(file.try_clone()?);
                write_content(file)
            })?;
            self.written_file = created_file;
        }
        self.counter = counter;
        Ok(())
    }

    /// Fails if the written file has lost its name, so that a restart would read another counter.
    pub fn check_identity(&self) -> Result<(), FileError> {
        let result =
            self.written_file.iter().try_for_each(|file| check_file_identity(file, &self.path));
        result.map_err(|error| FileError::new(&self.path, error))
    }
}

#[cfg(test)]
mod tests {
    use super::{Epoch, Hash, Round, VoteCounterFile};

    const GENESIS_HASH: Hash = Hash([1; 32]);

    #[test]
    fn the_counter_never_decreases_and_belongs_to_one_genesis() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key.counter");
        let read_counter = |hash| VoteCounterFile::read(&path, hash).unwrap().get_counter();
        let mut file = VoteCounterFile::read(&path, GENESIS_HASH).unwrap();
        for (epoch, round) in [(1, u64::MAX), (2, 3), (1, 9)] {
            file.raise_counter((Epoch(epoch), Round(round))).unwrap();
        }
        assert_eq!(read_counter(GENESIS_HASH), (Epoch(2), Round(3)));
        assert_eq!(read_counter(Hash([2; 32])), (Epoch(0), Round(0)));

        file.check_identity().unwrap();
        std::fs::remove_file(&path).unwrap();
        file.raise_counter((Epoch(2), Round(4))).unwrap();
        file.check_identity().unwrap_err();
    }

    #[test]
    fn a_seal_outlives_a_run_on_another_chain() {
        let directory = tempfile::tempdir().unwrap();
        let (path, other_hash) = (directory.path().join("node.key.counter"), Hash([2; 32]));
        VoteCounterFile::read(&path, GENESIS_HASH).unwrap().write_seal().unwrap();
        VoteCounterFile::read(&path, other_hash)
            .unwrap()
            .raise_counter((Epoch(1), Round(1)))
            .unwrap();
        assert!(VoteCounterFile::read(&path, other_hash).is_ok());
        let error = VoteCounterFile::read(&path, GENESIS_HASH).err().unwrap().to_string();
        assert!(error.contains("has sealed this key"), "{error}");
    }

    #[test]
    fn a_damaged_or_newer_file_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("node.key.counter");
        let mut file = VoteCounterFile::read(&path, GENESIS_HASH).unwrap();
        file.raise_counter((Epoch(1), Round(1))).unwrap();
        let text = std::fs::read_to_string(&path).unwrap();
        let newer_text = text.replace(r#""format_version":1"#, r#""format_version":2"#);
        for (text, expected) in
            [(&text[..40], "delete the file"), (&newer_text, "format_version is 2")]
        {
            std::fs::write(&path, text).unwrap();
            let error = VoteCounterFile::read(&path, GENESIS_HASH).err().unwrap().to_string();
            assert!(error.contains(expected), "{error}");
        }
    }
}
