//! The files of a node that is not running.
//!
//! A plan is applied in this order: the first trusted epoch, the journal, the history, the vote counter,
//! then the removal of the nonce. After a crash in between, applying the same plan again completes it.

use std::path::PathBuf;
use std::sync::Arc;

use handoff_chain::Chain;
use handoff_ledger::Ledger;
use handoff_node::files::{
    Config, FileError, VoteCounterFile, WriteMode, propagate_owner, read_application_genesis,
    read_balances, read_json, write_json,
};
use handoff_node::list_identities;
use handoff_storage::{JournalRecord, OsDisk, Recovered, RecoveryMetadata, Storage};
use handoff_types::{ChainHead, Hash, Randomness, SafetyRecord};

use crate::report::{DiskState, REPORT_FORMAT_VERSION};
use crate::{Plan, RecoveryError, Report};

/// The file in the data directory that holds [`Report::nonce`].
const NONCE_FILE: &str = "recovery-nonce.json";

/// It holds the lock of the data directory, so the node cannot start meanwhile.
pub struct StoppedNode {
    config: Config,
    storage: Storage,
    recovered: Recovered,
    pub(crate) chain: Chain,
}

impl StoppedNode {
    /// Creates the data directory if it is missing, and repairs it as a start of the node would.
    pub fn open(config: Config) -> Result<Self, RecoveryError> {
        let genesis = read_application_genesis::<Ledger>(&config.genesis_file)?;
        let (storage, recovered) = Storage::open(Arc::new(OsDisk::open(&config.data_directory)?))?;
        storage.bind_genesis(genesis.compute_hash())?;
        restore_owner(&config)?;
        let load_balances = || read_balances(&config.balances_file).map_err(|it| it.to_string());
        let randomness = &mut Randomness::from_os();
        let chain =
            handoff_engine::read_chain::<Ledger>(&storage, &genesis, &load_balances, randomness)?;
        Ok(Self { config, storage, recovered, chain })
    }

    fn get_nonce_path(&self) -> PathBuf {
        self.config.data_directory.join(NONCE_FILE)
    }

    fn read_nonce(&self) -> Result<Option<Hash>, FileError> {
        let path = self.get_nonce_path();
        path.exists().then(|| read_json(&path)).transpose()
    }

    fn read_counter_file(&self) -> Result<VoteCounterFile, FileError> {
        VoteCounterFile::read(&self.config.get_vote_counter_file(), self.chain.get_genesis_hash())
    }

    /// `is_intact` is the operator's statement, which is refused if the files contradict it.
    pub fn create_report(&self, is_intact: bool) -> Result<Report, RecoveryError> {
        let nonce = match self.read_nonce()? {
            Some(nonce) => nonce,
            None => {
                let nonce = Hash(Randomness::from_os().sample_bytes());
                write_json(&self.get_nonce_path(), &nonce, WriteMode::CreateNew)?;
                nonce
            }
        };
        let report = self.build_report(nonce, is_intact)?;
        match report.state.find_rollback_reason().filter(|_| is_intact) {
            Some(reason) => Err(RecoveryError::NotIntact { reason }),
            None => Ok(report),
        }
    }

    fn build_report(&self, nonce: Hash, is_intact: bool) -> Result<Report, RecoveryError> {
        let identity_keys = list_identities(&self.config, self.chain.get_genesis_hash())?;
        Ok(Report { nonce, identity_keys, is_intact, ..self.build_anonymous_report()? })
    }

    /// Returns a report that counts for no validator. It needs neither a key file nor a signer.
    pub(crate) fn build_anonymous_report(&self) -> Result<Report, RecoveryError> {
        let (state, head) = (self.chain.get_view(), self.chain.get_head());
        let summaries = self.chain.iter_epoch_summaries(Default::default());
        let summaries = summaries.chain(state.get_next_epoch().map(|(next, _)| &next.summary));
        let Recovered { safety, blocks, last_commit, .. } = self.recovered.clone();
        let uncovered = SafetyRecord { covered_keys: Some(Vec::new()), ..SafetyRecord::default() };
        let mut record = safety.unwrap_or(uncovered);
        let metadata = self.storage.read_recovery_metadata()?;
        if record.get_progress() == metadata.suspended_progress {
            record.covered_keys =
                record.covered_keys.map(|keys| [keys, metadata.suspended_keys].concat());
        }
        Ok(Report {
            format_version: REPORT_FORMAT_VERSION,
            genesis_hash: self.chain.get_genesis_hash(),
            nonce: Hash::default(),
            identity_keys: Vec::new(),
            is_intact: false,
            state: DiskState {
                epoch: state.get_epoch(),
                head: ChainHead { block_hash: state.get_expected_parent_hash(&head), ..head },
                log_size: self.chain.get_log_size(),
                validators: state.get_validators().clone(),
                next_validators: state.get_next_validators().cloned(),
                handoffs: summaries.filter_map(|summary| summary.handoff.clone()).collect(),
                record,
                first_trusted_epoch: metadata.first_trusted_epoch,
                vote_counter: self.read_counter_file()?.get_counter(),
                last_commit: last_commit.map(|(_, proof)| proof.get_commit().0),
                blocks,
            },
        })
    }

    /// Replaces the safety record. Fails unless `plan` has a report of this node's present state.
    pub fn apply_plan(self, plan: &Plan) -> Result<(), RecoveryError> {
        let nonce = self.read_nonce()?;
        let report = plan.reports.iter().find(|report| Some(report.nonce) == nonce);
        let report = report.ok_or(RecoveryError::NoMatchingReport)?;
        let record = SafetyRecord {
            first_epoch: plan.summary.epoch,
            epochs: plan.records.clone(),
            covered_keys: Some(report.identity_keys.clone()),
        };
        if self.recovered.safety.as_ref() != Some(&record) {
            let mut present = self.build_report(report.nonce, report.is_intact)?;
            // An interrupted run may have written this value already.
            present.state.first_trusted_epoch = report.state.first_trusted_epoch;
            if present.compute_hash() != report.compute_hash() {
                return Err(RecoveryError::NoMatchingReport);
            }
            if let Some(first_trusted_epoch) = plan.summary.first_trusted_epoch {
                let metadata = self.storage.read_recovery_metadata()?;
                self.storage.write_recovery_metadata(&RecoveryMetadata {
                    first_trusted_epoch,
                    ..metadata
                })?;
            }
            let blocks = plan.blocks.iter().cloned().map(JournalRecord::Block);
            // The plan may discard the history that raised the floor.
            let floor = JournalRecord::ResumeFloor(Default::default());
            for entry in blocks.chain([floor, JournalRecord::Safety(record.clone())]) {
                self.storage.journal.append(&entry)?;
            }
            self.storage.journal.sync()?;
            restore_owner(&self.config)?;
        }
        if !plan.summary.is_lossless {
            // The history may be ahead of every reported state. This node's own state is ahead of the
            // plan only if the node has run since an interrupted application.
            self.storage.discard_log_from(plan.summary.log_size.max(self.chain.get_log_size()))?;
            restore_owner(&self.config)?;
        }
        // A counter from a lost epoch would make every later start count as restored.
        let mut counter_file = self.read_counter_file()?;
        if counter_file.get_counter() > record.get_progress() {
            counter_file.write_counter(record.get_progress())?;
        }
        let path = self.get_nonce_path();
        Ok(std::fs::remove_file(&path).map_err(|error| FileError::new(&path, error))?)
    }
}

/// Keeps the data directory usable by the node's user when root runs the command.
fn restore_owner(config: &Config) -> Result<(), FileError> {
    let path = &config.data_directory;
    propagate_owner(path).map_err(|error| FileError::new(path, error))
}
