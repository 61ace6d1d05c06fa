//! A light client's state file, and the files whose names extend its name.
//!
//! | Extension | Content |
//! | --- | --- |
//! | `handoffs.json` | The [`HandoffHistory`]. It is written first, so it always reaches the state |
//! | `prefixes.json` | The [`ProvenPrefixes`]. It is a cache: without it, the proofs are requested again |
//! | `generation.json` | The generation that the providers claim, while the state's checkpoint precedes its first trusted epoch. No proof covers it |
//! | `evidence.json` | A conflict. No command uses the state while it exists |
//! | `replaced.json` | The [`Replacement`], if that conflict results from a recovery. It has the same effect |
//! | `unanchored` | No provider has served the state's history, or a receipt file has proved this [`Replacement`] without a conflict. So `verify` must not trust the state before an update resolves that |
//! | `lock` | A process locks it to replace the state that it started from, so the state never regresses |

use std::fs::{File, TryLockError};
use std::path::{Path, PathBuf};

use anyhow::Result;
use handoff_client::verifier::{HandoffHistory, Replacement, TrustedState};
use handoff_client::{LightClientError, ProvenPrefixes};
use handoff_node::files::{self, FileError, WriteMode};
use serde::Serialize;

use crate::exit::Exit;
use crate::output::print_progress;

const EVIDENCE_EXTENSION: &str = "evidence.json";
const GENERATION_EXTENSION: &str = "generation.json";
const HISTORY_EXTENSION: &str = "handoffs.json";
const PREFIXES_EXTENSION: &str = "prefixes.json";
const REPLACEMENT_EXTENSION: &str = "replaced.json";
const UNANCHORED_EXTENSION: &str = "unanchored";

/// Blocks until no other process has locked `file`, which is at `path`.
pub fn lock_file(file: &File, path: &Path) -> Result<(), FileError> {
    match file.try_lock() {
        Ok(()) => Ok(()),
        Err(TryLockError::Error(error)) => Err(error),
        Err(TryLockError::WouldBlock) => {
            print_progress(format_args!("waiting for the process that holds {}", path.display()));
            file.lock()
        }
    }
    .map_err(|error| FileError::new(path, error))
}

fn create_unconfirmed_error(replacement: Replacement) -> anyhow::Error {
    anyhow::Error::new(replacement)
        .context("unless `handoff light-client` can update the state to the recovered history")
}

pub struct StateFile<'a> {
    path: &'a Path,
    /// The target of `path` if that is a symbolic link, so that all names share the other files.
    target_path: PathBuf,
}

impl<'a> StateFile<'a> {
    pub fn new(path: &'a Path) -> Result<Self, FileError> {
        let target_path = if path.is_symlink() { path.canonicalize() } else { Ok(path.into()) };
        // A link to a pipe, such as `/dev/stdin`, has a target without a path.
        let target_path =
            target_path.or_else(|error| if path.exists() { Ok(path.into()) } else { Err(error) });
        Ok(Self { path, target_path: target_path.map_err(|error| FileError::new(path, error))? })
    }

    /// Blocks until no other process is updating the state. Closing the result releases the lock.
    pub fn acquire_lock(&self) -> Result<File, FileError> {
        let path = self.target_path.with_added_extension("lock");
        // Another process may create the file between these two checks.
        if !path.exists()
            && let Err(error) = files::write_json(&path, &(), WriteMode::CreateNew)
            && !path.exists()
        {
            return Err(error);
        }
        let file = File::open(&path).map_err(|error| FileError::new(&path, error))?;
        lock_file(&file, &path)?;
        Ok(file)
    }

    /// Fails if a conflict is recorded.
    pub fn check_evidence(&self) -> Result<()> {
        let path = self.target_path.with_added_extension(REPLACEMENT_EXTENSION);
        if path.try_exists()? {
            return Err(files::read_json::<Replacement>(&path)?.into());
        }
        for state_path in [self.path, &self.target_path] {
            let path = state_path.with_added_extension(EVIDENCE_EXTENSION);
            if path.try_exists()? {
                let message = format!("{} records a conflict; resolve it first", path.display());
                return Err(Exit::VerificationFailed.create_error(message));
            }
        }
        Ok(())
    }

    /// Writes the evidence if `error` is a conflict. A failed write must not replace its exit code.
    pub fn record_conflict(&self, error: &LightClientError) {
        let Some(evidence) = error.get_evidence() else { return };
        // The evidence is first, because the relayer and release 0.5.0 check only that file.
        self.write_finding("evidence", EVIDENCE_EXTENSION, evidence);
        if let Some(replacement) = error.get_replacement() {
            self.write_finding("recovery", REPLACEMENT_EXTENSION, &replacement);
        }
    }

    fn write_finding(&self, name: &str, extension: &str, finding: &impl Serialize) {
        let path = self.target_path.with_added_extension(extension);
        match files::write_json(&path, finding, WriteMode::CreateNew) {
            Ok(()) => print_progress(format_args!("the {name} is in {}", path.display())),
            Err(cause) => print_progress(format_args!("the {name} was not saved: {cause}")),
        }
    }

    /// Records that no provider serves the state's history, until [`StateFile::write_state`] saves it.
    pub fn mark_unanchored(&self) -> Result<(), FileError> {
        let path = self.target_path.with_added_extension(UNANCHORED_EXTENSION);
        // An existing file may name a recovery, which outlasts more updates.
        if path.exists() { Ok(()) } else { files::write_json(&path, &(), WriteMode::Replace) }
    }

    /// Like [`StateFile::mark_unanchored`], for a recovery that may have replaced the state's log.
    /// Returns the error of [`StateFile::check_anchor`].
    pub fn record_possible_replacement(&self, replacement: Replacement) -> anyhow::Error {
        let path = self.target_path.with_added_extension(UNANCHORED_EXTENSION);
        if let Err(cause) = files::write_json(&path, &replacement, WriteMode::Replace) {
            print_progress(format_args!("the recovery was not saved: {cause}"));
        }
        create_unconfirmed_error(replacement)
    }

    /// Fails if [`StateFile::mark_unanchored`] or [`StateFile::record_possible_replacement`] is in effect.
    pub fn check_anchor(&self, state: &TrustedState) -> Result<()> {
        let path = self.target_path.with_added_extension(UNANCHORED_EXTENSION);
        if !path.try_exists()? {
            return Ok(());
        }
        Err(match files::read_json(&path) {
            Ok(replacement) => create_unconfirmed_error(replacement),
            Err(_) => LightClientError::MissingHistory { epoch: state.get_latest().epoch }.into(),
        })
    }

    pub fn read_history(&self) -> Result<HandoffHistory> {
        let path = self.target_path.with_added_extension(HISTORY_EXTENSION);
        Ok(if path.try_exists()? { files::read_json(&path)? } else { HandoffHistory::default() })
    }

    /// Returns 0 unless [`StateFile::write_claimed_generation`] has saved a generation.
    pub fn read_claimed_generation(&self) -> u64 {
        files::read_json(&self.target_path.with_added_extension(GENERATION_EXTENSION)).unwrap_or(0)
    }

    /// The caller holds the lock. A `generation` of 0 removes the file.
    pub fn write_claimed_generation(&self, generation: u64) -> Result<(), FileError> {
        let path = self.target_path.with_added_extension(GENERATION_EXTENSION);
        match generation {
            _ if generation == self.read_claimed_generation() => Ok(()),
            0 => std::fs::remove_file(&path).map_err(|error| FileError::new(&path, error)),
            _ => files::write_json(&path, &generation, WriteMode::Replace),
        }
    }

    pub fn read_prefixes(&self) -> ProvenPrefixes {
        let path = self.target_path.with_added_extension(PREFIXES_EXTENSION);
        files::read_json(&path).unwrap_or_default()
    }

    /// The caller holds the lock. A failed write leaves the update valid.
    pub fn write_prefixes(&self, prefixes: &ProvenPrefixes) {
        let path = self.target_path.with_added_extension(PREFIXES_EXTENSION);
        if let Err(cause) = files::write_json(&path, prefixes, WriteMode::Replace) {
            print_progress(format_args!("the proven prefixes were not saved: {cause}"));
        }
    }

    /// The caller holds the lock.
    pub fn write_state(&self, state: &TrustedState, history: &HandoffHistory) -> Result<()> {
        if *history != self.read_history()? {
            let path = self.target_path.with_added_extension(HISTORY_EXTENSION);
            files::write_json(&path, history, WriteMode::Replace)?;
        }
        files::write_json(self.path, state, WriteMode::Replace)?;
        let path = self.target_path.with_added_extension(UNANCHORED_EXTENSION);
        // An update from a node of the discarded history does not refute a recorded recovery.
        let generation =
            files::read_json::<Replacement>(&path).map_or(0, |recovery| recovery.generation);
        if path.try_exists()? && generation <= history.get_generation_number() {
            std::fs::remove_file(&path).map_err(|error| FileError::new(&path, error))?;
        }
        Ok(())
    }
}
