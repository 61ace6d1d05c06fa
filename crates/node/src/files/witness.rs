//! The witnesses: one small file for each key and chain, in a tmpfs directory.
//!
//! A witness survives the node's process but not its machine, so no restore of a disk brings it back.
//! The witness names its data directory by device, inode and creation time, which no copy shares. Only the
//! node's user may write the directory. Nothing is synced, because nothing is meant to be durable.
//!
//! A missing witness costs an operator's confirmation, while an outdated one could hide a rollback.
//! So a failed write removes the file, and the node stops only if that fails too.

use std::collections::BTreeMap;
use std::fs::{File, Metadata};
use std::io::{self, ErrorKind, Read};
use std::os::unix::fs::{DirBuilderExt, FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::time::UNIX_EPOCH;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_engine::{RecordVersion, Witness, WitnessStore, WitnessUpdate};
use handoff_types::{Hash, PublicKey, SafetyRecord, decode, encode};
use parking_lot::Mutex;
use rustix::fs::{AtFlags, Mode, OFlags, openat, unlinkat};
use rustix::io::Errno;

use super::ownership::{copy_owner, find_inherited_owner};
use super::{Config, FileError};

const WITNESS_FORMAT_VERSION: u32 = 1;
/// A longer file is not a witness.
const MAX_FILE_BYTES: u64 = 4096;

/// The encoding has a fixed size, so one write replaces all of it.
#[derive(BorshSerialize, BorshDeserialize)]
struct Content {
    format_version: u32,
    vm_generation: Hash,
    directory_id: Hash,
    is_current: bool,
    version: RecordVersion,
}

/// The witnesses of one data directory on one chain.
#[derive(Debug)]
pub struct WitnessFiles {
    path: PathBuf,
    /// The owner of the data directory, if this process is root and that is another user.
    inherited_owner: Option<Metadata>,
    directory_id: Hash,
    genesis_hash: Hash,
    vm_generation_file: PathBuf,
    /// The content of `vm_generation_file` when this value was created.
    vm_generation: Hash,
    /// The files of the last write. Each vote waits for that write, so it resolves no path.
    open_files: Mutex<BTreeMap<PublicKey, File>>,
    /// Why the last write has left a key without its witness.
    write_error: Mutex<Option<String>>,
}

fn compute_directory_id(data_directory: &Path) -> io::Result<Hash> {
    let metadata = data_directory.metadata()?;
    // A new directory can reuse an inode. Not every file system has creation times.
    let created_at = metadata.created().ok().and_then(|time| time.duration_since(UNIX_EPOCH).ok());
    let created_at_ns = created_at.map(|duration| duration.as_nanos());
    Ok(hash_parts(&[&encode(&(metadata.dev(), metadata.ino(), created_at_ns))]))
}

/// Returns the default hash if the file does not exist.
fn read_vm_generation(path: &Path) -> io::Result<Hash> {
    match File::open(path).and_then(read_limited) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(Hash::default()),
        result => Ok(hash_parts(&[&result?])),
    }
}

/// The service's first start creates an empty file, which is no restore. A witness still has that
/// file's own hash, which release 0.6.0 requires.
fn is_same_generation(first: Hash, second: Hash) -> bool {
    let is_initial = |hash| hash == Hash::default() || hash == hash_parts(&[&[]]);
    first == second || (is_initial(first) && is_initial(second))
}

fn read_limited(file: File) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    file.take(MAX_FILE_BYTES).read_to_end(&mut bytes).map(|_| bytes)
}

#[cfg(target_os = "linux")]
fn is_volatile(directory: &File) -> io::Result<bool> {
    const TMPFS_MAGIC: rustix::fs::FsWord = 0x0102_1994;
    Ok(rustix::fs::fstatfs(directory)?.f_type == TMPFS_MAGIC)
}

#[cfg(not(target_os = "linux"))]
fn is_volatile(_: &File) -> io::Result<bool> {
    Ok(false)
}

fn remove_file(directory: &File, name: &str) -> io::Result<()> {
    match unlinkat(directory, name, AtFlags::empty()) {
        Err(Errno::NOENT) => Ok(()),
        result => Ok(result?),
    }
}

impl WitnessFiles {
    /// The data directory must exist. The witness directory is checked when a file is opened.
    pub fn open(config: &Config, genesis_hash: Hash) -> Result<Self, FileError> {
        let describe = |error| FileError::new(&config.data_directory, error);
        let inherited_owner = find_inherited_owner(&config.data_directory).map_err(describe)?;
        let vm_generation_file = config.get_vm_generation_file();
        let default_path = || format!("/dev/shm/handoff-{}", get_user_id(&inherited_owner)).into();
        Ok(Self {
            path: config.witness_directory.clone().unwrap_or_else(default_path),
            inherited_owner,
            directory_id: compute_directory_id(&config.data_directory).map_err(describe)?,
            genesis_hash,
            vm_generation: read_vm_generation(&vm_generation_file)
                .map_err(|error| FileError::new(&vm_generation_file, error))?,
            vm_generation_file,
            open_files: Mutex::default(),
            write_error: Mutex::default(),
        })
    }

    pub fn get_directory(&self) -> &Path {
        &self.path
    }

    /// Returns the path of the witness of `identity`, which may not exist.
    pub fn get_path(&self, identity: &PublicKey) -> PathBuf {
        self.path.join(self.get_file_name(identity))
    }

    /// Returns why a restart would find no witness.
    pub fn get_write_error(&self) -> Option<String> {
        self.write_error.lock().clone()
    }

    fn get_file_name(&self, identity: &PublicKey) -> String {
        format!("{identity}.{}", self.genesis_hash)
    }

    /// Keys are generated before their genesis exists.
    fn get_unused_file_name(&self, identity: &PublicKey) -> String {
        format!("{identity}.{}.unused", self.directory_id)
    }

    /// Creates the directory if it is missing. Fails unless it is volatile and private.
    fn open_directory(&self) -> io::Result<File> {
        let flags = libc::O_DIRECTORY | libc::O_NOFOLLOW;
        let open = || File::options().read(true).custom_flags(flags).open(&self.path);
        let directory = match open() {
            Err(error) if error.kind() == ErrorKind::NotFound => {
                std::fs::DirBuilder::new().recursive(true).mode(0o700).create(&self.path)?;
                let directory = open()?;
                // Another user may have created it in the meantime.
                if directory.metadata()?.uid() == 0 {
                    self.inherit_owner(&directory)?;
                }
                directory
            }
            result => result?,
        };
        let (metadata, expected_id) = (directory.metadata()?, get_user_id(&self.inherited_owner));
        let (actual_id, mode) = (metadata.uid(), metadata.mode() & 0o7777);
        if actual_id != expected_id || mode & 0o022 != 0 {
            return Err(io::Error::other(format!(
                "it has owner {actual_id} and mode {mode:o}, but only user {expected_id} may write it"
            )));
        }
        match is_volatile(&directory)? {
            true => Ok(directory),
            false => Err(io::Error::other("it is not on a tmpfs, so a backup could restore it")),
        }
    }

    fn inherit_owner(&self, file: &File) -> io::Result<()> {
        self.inherited_owner.as_ref().map_or(Ok(()), |owner| copy_owner(owner, file))
    }

    /// Returns `None` if the file does not exist, and `Some(None)` if it is not a witness.
    fn read_file(&self, directory: &File, name: &str) -> Option<Option<Content>> {
        let flags = OFlags::RDONLY | OFlags::NOFOLLOW | OFlags::NONBLOCK | OFlags::CLOEXEC;
        let file = match openat(directory, name, flags, Mode::empty()) {
            Err(Errno::NOENT) => return None,
            result => result.ok(),
        };
        let content = file.and_then(|file| decode(&read_limited(file.into()).ok()?).ok());
        Some(content.filter(|content: &Content| content.format_version == WITNESS_FORMAT_VERSION))
    }

    fn create_file(&self, directory: &File, name: &str, content: &[u8]) -> io::Result<File> {
        let flags = OFlags::WRONLY | OFlags::CREATE | OFlags::NOFOLLOW | OFlags::CLOEXEC;
        let file = File::from(openat(directory, name, flags, Mode::RUSR | Mode::WUSR)?);
        self.inherit_owner(&file)?;
        file.write_all_at(content, 0)?;
        file.set_len(content.len() as u64).map(|()| file)
    }

    fn encode_content(
        &self,
        version: RecordVersion,
        is_current: bool,
        vm_generation: Hash,
    ) -> Vec<u8> {
        let (format_version, directory_id) = (WITNESS_FORMAT_VERSION, self.directory_id);
        encode(&Content { format_version, vm_generation, directory_id, is_current, version })
    }

    /// The outer error means that an outdated witness remains, and the inner one that none does.
    fn replace_witnesses(
        &self,
        update: &WitnessUpdate,
        vm_generation: Hash,
    ) -> io::Result<io::Result<()>> {
        let content = self.encode_content(update.version, update.is_current, vm_generation);
        let mut open_files = self.open_files.lock();
        let overwrite_file = |file: &File| {
            file.write_all_at(&content, 0).is_ok()
                && file.metadata().is_ok_and(|metadata| metadata.nlink() > 0)
        };
        if update.identities.iter().all(|key| open_files.get(key).is_some_and(overwrite_file)) {
            return Ok(Ok(()));
        }
        open_files.clear();
        let directory = match self.open_directory() {
            Ok(directory) => directory,
            // A witness that this node has written may become readable again.
            Err(error) if update.identities.iter().any(|key| self.has_own_file(key)) => {
                for path in update.identities.iter().flat_map(|key| self.list_paths(key)) {
                    std::fs::remove_file(path).ok();
                }
                let is_removed = !update.identities.iter().any(|key| self.has_own_file(key));
                return if is_removed { Ok(Err(error)) } else { Err(error) };
            }
            Err(error) => return Ok(Err(error)),
        };
        let mut result = Ok(());
        for identity in &update.identities {
            let name = self.get_file_name(identity);
            match self.create_file(&directory, &name, &content) {
                Ok(file) => _ = open_files.insert(*identity, file),
                Err(error) => {
                    remove_file(&directory, &name)?;
                    result = Err(error);
                }
            }
            remove_file(&directory, &self.get_unused_file_name(identity))?;
        }
        Ok(result)
    }

    /// Lists every file that [`WitnessStore::read_witness`] may take as the witness of `identity`.
    fn list_paths(&self, identity: &PublicKey) -> [PathBuf; 2] {
        [self.get_path(identity), self.path.join(self.get_unused_file_name(identity))]
    }

    fn has_own_file(&self, identity: &PublicKey) -> bool {
        self.list_paths(identity).iter().any(|path| {
            let metadata = path.symlink_metadata();
            metadata.is_ok_and(|metadata| metadata.uid() == get_user_id(&self.inherited_owner))
        })
    }

    fn describe_error(&self, error: io::Error) -> FileError {
        FileError::new(&self.path, format!("cannot hold a witness: {error}"))
    }
}

fn get_user_id(inherited_owner: &Option<Metadata>) -> u32 {
    inherited_owner.as_ref().map_or(rustix::process::geteuid().as_raw(), Metadata::uid)
}

impl WitnessStore for WitnessFiles {
    fn read_witness(&self, identity: &PublicKey) -> Option<Witness> {
        let directory = self.open_directory().ok()?;
        let (content, is_unused) = match self.read_file(&directory, &self.get_file_name(identity)) {
            Some(content) => (content?, false),
            None => (self.read_file(&directory, &self.get_unused_file_name(identity))??, true),
        };
        Some(match content {
            // A machine image may be copied between the generation of its key and the launch.
            Content { vm_generation, .. }
                if !is_same_generation(vm_generation, self.vm_generation) =>
            {
                (!is_unused).then_some(Witness::Restored)?
            }
            _ if is_unused => Witness::Unused,
            Content { is_current: true, directory_id, version, .. }
                if directory_id == self.directory_id =>
            {
                Witness::Current(version)
            }
            Content { version, .. } => Witness::Foreign(version),
        })
    }

    fn write_witnesses(&self, update: &WitnessUpdate) -> io::Result<()> {
        let vm_generation = read_vm_generation(&self.vm_generation_file)?;
        if !is_same_generation(vm_generation, self.vm_generation) {
            return Err(io::Error::other(format!(
                "{} has changed, so this process was restored from a snapshot of the machine's \
                 memory; its next start counts as restored",
                self.vm_generation_file.display()
            )));
        }
        let result = self.replace_witnesses(update, vm_generation)?;
        *self.write_error.lock() = result.err().map(|error| self.describe_error(error).to_string());
        Ok(())
    }
}

/// States that `identity` has signed nothing. Only the generation of that key may call this.
pub fn create_unused_witness(config: &Config, identity: &PublicKey) -> Result<(), FileError> {
    let files = WitnessFiles::open(config, Hash::default())?;
    let write = |directory| {
        let name = files.get_unused_file_name(identity);
        files.create_file(
            &directory,
            &name,
            &files.encode_content(RecordVersion::default(), true, files.vm_generation),
        )
    };
    files.open_directory().and_then(write).map(drop).map_err(|error| files.describe_error(error))
}

/// Replaces the witnesses of the keys that `record` covers, even by lower ones. The caller must have
/// just stored `record`, as one that covers all of their signatures. Returns why there is no witness
/// now, if there is none.
pub fn reset_witnesses(
    config: &Config,
    genesis_hash: Hash,
    record: &SafetyRecord,
    generation_number: u64,
) -> Result<Option<String>, FileError> {
    let files = WitnessFiles::open(config, genesis_hash)?;
    let identities = record.covered_keys.clone().unwrap_or_default();
    let version = RecordVersion::new(record, generation_number);
    let update = WitnessUpdate { identities, version, is_current: true };
    files.write_witnesses(&update).map_err(|error| files.describe_error(error))?;
    Ok(files.get_write_error())
}

#[cfg(test)]
#[cfg(target_os = "linux")]
mod tests {
    use std::os::unix::fs::PermissionsExt;

    use handoff_types::Epoch;
    use tempfile::TempDir;

    use super::*;

    const KEY: PublicKey = PublicKey([1; 32]);
    const GENESIS_HASH: Hash = Hash([2; 32]);

    fn create_config() -> (Config, TempDir) {
        let root = tempfile::tempdir_in("/dev/shm").unwrap();
        let config = Config {
            data_directory: root.path().join("data"),
            witness_directory: Some(root.path().join("witnesses")),
            vm_generation_file: Some(root.path().join("generation")),
            ..Config::default()
        };
        std::fs::create_dir(&config.data_directory).unwrap();
        (config, root)
    }

    fn build_update(epoch: u64) -> WitnessUpdate {
        let record = SafetyRecord { first_epoch: Epoch(epoch), ..SafetyRecord::default() };
        WitnessUpdate {
            identities: vec![KEY],
            version: RecordVersion::new(&record, 0),
            is_current: true,
        }
    }

    fn open_files(config: &Config) -> WitnessFiles {
        WitnessFiles::open(config, GENESIS_HASH).unwrap()
    }

    #[test]
    fn a_witness_belongs_to_one_key_one_chain_and_one_directory() {
        let ((config, root), update) = (create_config(), build_update(3));
        open_files(&config).write_witnesses(&update).unwrap();
        assert_eq!(open_files(&config).read_witness(&KEY), Some(Witness::Current(update.version)));
        assert_eq!(open_files(&config).read_witness(&PublicKey([9; 32])), None);
        assert_eq!(WitnessFiles::open(&config, Hash([9; 32])).unwrap().read_witness(&KEY), None);

        std::fs::rename(&config.data_directory, root.path().join("original")).unwrap();
        std::fs::create_dir(&config.data_directory).unwrap();
        assert_eq!(open_files(&config).read_witness(&KEY), Some(Witness::Foreign(update.version)));
    }

    #[test]
    fn the_first_write_ends_the_witness_of_an_unused_key() {
        let (config, _root) = create_config();
        create_unused_witness(&config, &KEY).unwrap();
        let files = open_files(&config);
        assert_eq!(files.read_witness(&KEY), Some(Witness::Unused));
        let update = WitnessUpdate { is_current: false, ..build_update(0) };
        files.write_witnesses(&update).unwrap();
        assert_eq!(files.read_witness(&KEY), Some(Witness::Foreign(update.version)));
        std::fs::remove_file(files.get_path(&KEY)).unwrap();
        assert_eq!(files.read_witness(&KEY), None);
    }

    #[test]
    fn a_damaged_file_is_no_witness_and_a_deleted_directory_is_created_again() {
        let (config, _root) = create_config();
        let (files, update) = (open_files(&config), build_update(1));
        files.write_witnesses(&update).unwrap();
        let bytes = std::fs::read(files.get_path(&KEY)).unwrap();
        for damaged in
            [&[][..], &bytes[..40], &bytes.repeat(2), &[[2].as_slice(), &bytes[1..]].concat()]
        {
            std::fs::write(files.get_path(&KEY), damaged).unwrap();
            assert_eq!(files.read_witness(&KEY), None);
        }
        std::fs::remove_dir_all(&files.path).unwrap();
        files.write_witnesses(&update).unwrap();
        assert_eq!(files.read_witness(&KEY), Some(Witness::Current(update.version)));
    }

    #[test]
    fn a_directory_that_other_users_may_write_holds_no_witness() {
        let (config, _root) = create_config();
        let files = open_files(&config);
        files.write_witnesses(&build_update(1)).unwrap();
        let set_mode =
            |mode| std::fs::set_permissions(&files.path, PermissionsExt::from_mode(mode));
        set_mode(0o777).unwrap();
        let files = open_files(&config);
        assert_eq!(files.read_witness(&KEY), None);
        files.write_witnesses(&build_update(2)).unwrap();
        assert!(files.get_write_error().unwrap().contains("mode 777"));
        set_mode(0o700).unwrap();
        assert_eq!(files.read_witness(&KEY), None, "the outdated witness remains");
    }

    #[test]
    fn a_vote_ends_the_witness_of_an_unused_key_while_the_directory_is_unusable() {
        let (config, _root) = create_config();
        create_unused_witness(&config, &KEY).unwrap();
        let files = open_files(&config);
        std::fs::set_permissions(&files.path, PermissionsExt::from_mode(0o777)).unwrap();
        files.write_witnesses(&build_update(1)).unwrap();
        std::fs::set_permissions(&files.path, PermissionsExt::from_mode(0o700)).unwrap();
        assert_eq!(files.read_witness(&KEY), None);
    }

    #[test]
    fn a_directory_on_a_disk_or_behind_a_link_holds_no_witness() {
        let (config, root) = create_config();
        let link = root.path().join("link");
        std::os::unix::fs::symlink(&config.data_directory, &link).unwrap();
        // Unlike `/tmp` and the target directory, it must survive a reboot.
        let on_disk = tempfile::tempdir_in("/var/tmp").unwrap();
        for path in [link, on_disk.path().join("witnesses")] {
            let files = open_files(&Config { witness_directory: Some(path), ..config.clone() });
            files.write_witnesses(&build_update(1)).unwrap();
            assert!(files.get_write_error().is_some());
            assert_eq!(files.read_witness(&KEY), None);
        }
    }

    #[test]
    fn the_deployed_script_changes_the_generation_once_for_each_report_of_the_kernel() {
        const SCRIPT: &str =
            concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/handoff-vm-generation.sh");
        const REPORT: &str = "random: crng reseeded due to virtual machine fork";
        let (config, root) = create_config();
        let (log_path, mut log) = (root.path().join("kmsg"), String::new());
        for (record, is_restore) in [
            ("5,7,1000,-;random: crng init done".into(), false),
            (format!("13,8,2000,-;{REPORT}"), false),
            (format!("5,9,3000,-;{REPORT}"), true),
            (format!("5,10,4000,-,caller=T9;{REPORT}"), true),
            ("6,11,5000,-;eth0: link up".into(), false),
        ] {
            let files = open_files(&config);
            log += &format!("{record}\n");
            std::fs::write(&log_path, &log).unwrap();
            let mut command = std::process::Command::new(SCRIPT);
            assert!(
                command.args([&log_path, &files.vm_generation_file]).status().unwrap().success()
            );
            assert_eq!(files.write_witnesses(&build_update(1)).is_err(), is_restore, "{record}");
        }
    }

    #[test]
    fn a_new_vm_generation_stops_the_writer_and_marks_the_witness_as_restored() {
        let (config, _root) = create_config();
        let files = open_files(&config);
        files.write_witnesses(&build_update(1)).unwrap();
        // The first start of the service creates an empty file.
        std::fs::write(config.get_vm_generation_file(), "").unwrap();
        files.write_witnesses(&build_update(1)).unwrap();
        let content: Content = decode(&std::fs::read(files.get_path(&KEY)).unwrap()).unwrap();
        assert_eq!(content.vm_generation, hash_parts(&[b""]), "release 0.6.0 expects this hash");
        std::fs::write(config.get_vm_generation_file(), "2").unwrap();
        let error = files.write_witnesses(&build_update(2)).unwrap_err().to_string();
        assert!(error.contains("restored from a snapshot"), "{error}");
        assert_eq!(open_files(&config).read_witness(&KEY), Some(Witness::Restored));
    }
}
