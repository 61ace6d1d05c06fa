//! The files of a node that is not running.
//!
//! A plan is applied in this order: its hash, the replaced locks, the unproven positions, the need for
//! attestations, the lineage, the journal, the node's own attestation, the history, the vote counter, the witnesses, then the removal of the nonce. After a
//! crash in between, applying the same plan again completes it. Voting is suspended before the lineage
//! changes, so a node that starts instead never signs in the new generation with its old record.

use std::cmp::Ordering;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Instant, SystemTime, UNIX_EPOCH};

use handoff_chain::{Application, Chain};
use handoff_engine::{WitnessStore, read_last_entry, read_lineage, read_states, suspend_voting};
use handoff_node::files::{
    Config, FileError, VoteCounterFile, WitnessFiles, WriteMode, create_directories,
    is_absent_or_large, is_generated_key, propagate_owner, read_application_genesis, read_balances,
    read_json, reset_witnesses, write_json,
};
use handoff_node::{
    fetch_signer_covered_keys, fetch_signer_status, fetch_signer_votes, list_identities,
    list_signer_nodes, open_stored_log, seal_keys,
};
use handoff_resume::{RecordVersion, WitnessVerdict, compare_witnesses};
use handoff_storage::{JournalRecord, OsDisk, Recovered, Storage, StorageError};
use handoff_store::{Inventory, list_uncovered_ranges};
use handoff_types::{
    Certificate, ChainHead, Checkpoint, Genesis, Hash, Height, Lineage, Phase, PublicKey,
    Randomness, SafetyRecord, hex_encoded,
};
use serde::{Deserialize, Serialize};

use crate::log_verification::verify_log;
use crate::report::{
    DiskState, Fingerprint, REPORT_FORMAT_VERSION, compute_epoch_term_count, get_fingerprint,
};
use crate::{LogVerification, Plan, RecoveryError, Report};

/// The file in the data directory that holds [`Report::nonce`].
const NONCE_FILE: &str = "recovery-nonce.json";
/// The file in the data directory that holds the hash of the last plan whose application has begun.
const PLAN_HASH_FILE: &str = "recovery-plan-hash.json";
/// The file in the data directory that holds [`ReplacedLocks`].
const REPLACED_LOCKS_FILE: &str = "recovery-replaced-locks.json";
/// They take at most 1 MiB of a report's file.
const MAX_FINGERPRINT_COUNT: usize = 1 << 16;
const LATER_VOTES_REASON: &str = "the signer has later votes, which another node may have sent";
const INCOMPLETE_SIGNER_REASON: &str = "the signer's record may lack the votes of another node, \
    since no recovered node has completed that record";

/// The source of [`Report::replaced_locks`].
#[derive(Serialize, Deserialize)]
struct ReplacedLocks(#[serde(with = "hex_encoded")] Vec<Certificate>);

/// This value holds the lock of the data directory, so the node cannot start meanwhile.
pub struct StoppedNode {
    config: Config,
    genesis: Genesis,
    storage: Storage,
    recovered: Recovered,
    pub(crate) chain: Chain,
    initial_checkpoint: Option<Checkpoint>,
    opened_at: Instant,
}

impl StoppedNode {
    /// Creates the data directory if it is missing, and repairs it as a start of the node would.
    pub fn open<A: Application>(config: Config) -> Result<Self, RecoveryError> {
        let allows_placeholder = is_absent_or_large(&config.balances_file);
        Self::open_state::<A>(config, allows_placeholder)
    }

    /// A report needs no opening balances, so with `allows_placeholder` the state may lack them.
    pub(crate) fn open_state<A: Application>(
        config: Config,
        allows_placeholder: bool,
    ) -> Result<Self, RecoveryError> {
        let opened_at = Instant::now();
        let genesis = read_application_genesis::<A>(&config.genesis_file)?;
        let path = &config.data_directory;
        create_directories(path).map_err(|error| FileError::from_write_error(path, error))?;
        let (storage, recovered) =
            Storage::open_for_recovery(Arc::new(OsDisk::open(&config.data_directory)?))?;
        storage.bind_genesis(genesis.compute_hash())?;
        restore_owner(&config)?;
        let load_balances =
            || read_balances(&config.balances_file).map_err(|error| error.to_string());
        let randomness = &mut Randomness::from_os();
        let journaled = recovered.checkpoint.clone();
        let (chain, initial_state) = read_states::<A>(
            &storage,
            &genesis,
            (&load_balances, allows_placeholder),
            journaled,
            randomness,
        )?;
        storage.assume_executed_log(chain.get_log_size())?;
        let initial_checkpoint = initial_state.map(|state| state.compute_checkpoint());
        Ok(Self { config, genesis, storage, recovered, chain, initial_checkpoint, opened_at })
    }

    fn get_nonce_path(&self) -> PathBuf {
        self.config.data_directory.join(NONCE_FILE)
    }

    fn read_nonce(&self) -> Result<Option<Hash>, FileError> {
        let path = self.get_nonce_path();
        path.exists().then(|| read_json(&path)).transpose()
    }

    /// Omits the locks that the head has reached.
    fn read_replaced_locks(&self) -> Result<Vec<Certificate>, FileError> {
        let path = self.config.data_directory.join(REPLACED_LOCKS_FILE);
        if !path.exists() {
            return Ok(Vec::new());
        }
        let ReplacedLocks(mut locks) = read_json(&path)?;
        let head_round = (self.chain.get_view().get_epoch(), self.chain.get_head().round);
        locks.retain(|lock| (lock.get_target().epoch, lock.get_round()) > head_round);
        Ok(locks)
    }

    /// Stores the certificates of `report` up to the locks of `plan`. The operators have accepted
    /// the loss of any higher one, so no later plan may restore it.
    fn write_replaced_locks(&self, report: &Report, plan: &Plan) -> Result<(), FileError> {
        let record = plan.build_safety_record(report);
        let locks = report.iter_certificates().filter(|lock| {
            (record.get_voting_record(lock.get_target().epoch))
                .is_none_or(|planned| lock.get_round() <= planned.get_lock_round())
                && !report.state.is_discarded(lock, &plan.lineage)
        });
        let path = self.config.data_directory.join(REPLACED_LOCKS_FILE);
        write_json(&path, &ReplacedLocks(locks.cloned().collect()), WriteMode::Replace)
    }

    /// Fails if a report's head is not above this node's, and differs from this node's log or blocks.
    /// Below the blocks that a report names, only the disk of the higher node can show that.
    pub(crate) fn check_reported_heads(&self, plan: &Plan) -> Result<(), RecoveryError> {
        for (file, report) in plan.files.iter().zip(&plan.reports) {
            let height = report.get_height();
            if height <= self.chain.get_head().height
                && (self.has_other_log(report)?
                    || self.read_fingerprint(height)?.is_some_and(|own| report.has_other_head(own)))
            {
                let other_file = self.config.data_directory.display().to_string();
                return Err(RecoveryError::Fork { file: file.clone(), other_file, height });
            }
        }
        Ok(())
    }

    fn has_other_log(&self, report: &Report) -> Result<bool, StorageError> {
        // After a conflict, the history may differ from this node's own blocks.
        if self.read_conflict()?.is_some() {
            return Ok(false);
        }
        let root = match report.state.log_size {
            size if size >= self.chain.get_log_size() => {
                Some(self.chain.get_frontier().compute_root())
            }
            size => self.storage.history.compute_root(size)?,
        };
        Ok(root.is_some_and(|root| root != report.log_root))
    }

    /// Returns `None` if the journal has no intact committed block at `height`.
    fn read_fingerprint(&self, height: Height) -> Result<Option<Fingerprint>, StorageError> {
        let page = match self.storage.journal.read_committed(height, 0) {
            Err(error) if error.is_damage() => None,
            result => result?,
        };
        Ok(page.and_then(|page| Some(get_fingerprint(page.blocks.first()?.header.compute_hash()))))
    }

    fn list_fingerprints(&self) -> Result<Vec<Fingerprint>, StorageError> {
        let heights = (1..=self.chain.get_head().height.0).rev().take(MAX_FINGERPRINT_COUNT);
        heights.map_while(|height| self.read_fingerprint(Height(height)).transpose()).collect()
    }

    fn read_conflict(&self) -> Result<Option<String>, StorageError> {
        match self.storage.check_conflict() {
            Err(StorageError::Conflict(description)) => Ok(Some(description)),
            result => result.map(|()| None),
        }
    }

    fn read_counter_file(&self) -> Result<VoteCounterFile, FileError> {
        VoteCounterFile::read_for_recovery(
            &self.config.get_vote_counter_file(),
            self.chain.get_genesis_hash(),
        )
    }

    /// `is_intact` is the operator's statement, which is refused if the files contradict it.
    pub fn create_report(
        &self,
        is_intact: bool,
        verification: LogVerification,
    ) -> Result<Report, RecoveryError> {
        self.check_unsealed()?;
        self.build_report(is_intact, verification)
    }

    /// Permanently disables the node's keys on the chain with `genesis_hash`, and then signs the
    /// report. After a failure, the same call completes the seal.
    pub fn create_sealed_report(
        &self,
        is_intact: bool,
        verification: LogVerification,
        genesis_hash: Hash,
    ) -> Result<Report, RecoveryError> {
        let configured = self.chain.get_genesis_hash();
        if genesis_hash != configured {
            return Err(RecoveryError::SealOfOtherChain { given: genesis_hash, configured });
        }
        let mut report = self.build_report(is_intact, verification)?;
        self.storage.write_seal()?;
        suspend_voting(&self.storage, &mut report.state.record.clone())?;
        restore_owner(&self.config)?;
        report.seals = seal_keys(&self.config, genesis_hash, report.compute_hash())?;
        if is_intact {
            // Another node may have voted between the merge and the seal.
            let record = report.state.record.clone();
            self.merge_signer_votes(&mut report)?;
            if report.state.record != record {
                return Err(RecoveryError::NotIntact { reason: LATER_VOTES_REASON });
            }
        }
        Ok(report)
    }

    fn check_unsealed(&self) -> Result<(), RecoveryError> {
        VoteCounterFile::read(&self.config.get_vote_counter_file(), self.chain.get_genesis_hash())?;
        Ok(self.storage.check_unsealed()?)
    }

    fn build_report(
        &self,
        is_intact: bool,
        verification: LogVerification,
    ) -> Result<Report, RecoveryError> {
        let nonce = match self.read_nonce()? {
            Some(nonce) => nonce,
            None => {
                let nonce = Hash(Randomness::from_os().sample_bytes());
                write_json(&self.get_nonce_path(), &nonce, WriteMode::CreateNew)?;
                nonce
            }
        };
        let log_size = self.chain.get_log_size();
        let has_time = verification.start_timer(self.opened_at);
        let first_verified = verify_log(&self.storage.history, log_size, &has_time)?;
        restore_owner(&self.config)?;
        let (identity_keys, held) = (self.list_identities()?, self.list_log_ranges()?);
        let absent = list_uncovered_ranges(0..log_size, &held);
        let inventory = match open_stored_log(&self.config, &self.genesis, &self.storage) {
            Ok(Some(log)) => {
                log.take_inventory((&absent, log_size), verification.start_timer(self.opened_at))
            }
            result => Inventory { errors: Vec::from_iter(result.err()), ..Inventory::default() },
        };
        let mut report = Report {
            store_ranges: inventory.verified_ranges,
            unverified_store_ranges: inventory.listed_ranges,
            store_errors: inventory.errors.iter().map(ToString::to_string).collect(),
            nonce,
            identity_keys,
            is_intact,
            log_ranges: list_uncovered_ranges(first_verified..log_size, &absent),
            unverified_log_ranges: list_uncovered_ranges(0..first_verified, &absent),
            block_fingerprints: self.list_fingerprints()?,
            ..self.build_anonymous_report()?
        };
        self.cover_keys(&mut report.state.record, &report.identity_keys);
        if is_intact {
            self.check_intact(&report)?;
            self.merge_signer_votes(&mut report)?;
        }
        Ok(report)
    }

    /// Adds the record of a remote signer to that of `report`, which then covers the votes that
    /// another node has obtained too. Comparing the two records would not do, because the signer may
    /// also be ahead by a signature that this node never sent.
    fn merge_signer_votes(&self, report: &mut Report) -> Result<(), RecoveryError> {
        let Some(votes) = fetch_signer_votes(&self.config, report.genesis_hash)? else {
            return Ok(());
        };
        if let Some(node) = list_signer_nodes(&self.config, report.genesis_hash)?.pop() {
            return Err(RecoveryError::RunningNode { name: node.name });
        }
        if fetch_signer_covered_keys(&self.config, report.genesis_hash)?.is_empty() {
            return Err(RecoveryError::NotIntact { reason: INCOMPLETE_SIGNER_REASON });
        }
        let state = &mut report.state;
        // The merge must not forget an epoch that is live on this node.
        let first_live_epoch = state.epoch.max(state.record.first_epoch);
        match votes.generation_number.cmp(&state.lineage.get_number()) {
            Ordering::Less => {}
            Ordering::Equal if votes.record.first_epoch <= first_live_epoch => {
                state.record.merge_promises(&votes.record);
            }
            _ => return Err(RecoveryError::NotIntact { reason: LATER_VOTES_REASON }),
        }
        report.remove_discarded_certificates(self.chain.get_view().session.chain_id);
        Ok(())
    }

    /// Fails if the vote counter, a witness or the signer shows that the data directory lacks a write.
    fn check_intact(&self, report: &Report) -> Result<(), RecoveryError> {
        let files = WitnessFiles::open(&self.config, report.genesis_hash)?;
        let witnesses: Vec<_> =
            report.iter_intact_keys().filter_map(|key| files.read_witness(key)).collect();
        let record = self.recovered.safety.clone().unwrap_or_default();
        let version = RecordVersion::new(&record, report.state.lineage.get_number());
        let is_rolled_back = compare_witnesses(version, &witnesses) == WitnessVerdict::RolledBack;
        let is_replaced = fetch_signer_status(&self.config, report.genesis_hash)?
            .is_some_and(|signer| signer.has_standby && signer.progress > record.get_progress());
        let is_unattested =
            self.storage.read_applied_plan()?.is_some_and(|plan| !plan.is_attested());
        let reason = (report.state.find_rollback_reason())
            .or(is_unattested
                .then_some("its record is from a plan that no intact stake has attested"))
            .or(is_replaced.then_some(LATER_VOTES_REASON))
            .or(is_rolled_back.then_some("the key's witness shows a rollback"));
        reason.map_or(Ok(()), |reason| Err(RecoveryError::NotIntact { reason }))
    }

    /// Makes `record` cover those of `identities` that it would cover after a start.
    fn cover_keys(&self, record: &mut SafetyRecord, identities: &[PublicKey]) {
        record.bind_keys(identities.iter().copied());
        record.cover_generated_keys(identities, |key| {
            is_generated_key(&self.config.data_directory, key)
        });
    }

    fn list_identities(&self) -> Result<Vec<PublicKey>, RecoveryError> {
        Ok(list_identities(&self.config, self.chain.get_genesis_hash())?)
    }

    /// Lists the executed positions that the history holds, or that a start replays from the journal.
    fn list_log_ranges(&self) -> Result<Vec<Range<u64>>, RecoveryError> {
        let (history, log_size) = (&self.storage.history, self.chain.get_log_size());
        let snapshot_size = self.storage.snapshots.read_log_size()?;
        let mut ranges = history.list_present();
        ranges.push(snapshot_size.max(history.get_size())..log_size);
        Ok(self.limit_to_executed(ranges))
    }

    /// Returns the nonempty parts of `ranges` that this node has executed.
    fn limit_to_executed(&self, ranges: Vec<Range<u64>>) -> Vec<Range<u64>> {
        let log_size = self.chain.get_log_size();
        let executed = ranges.into_iter().map(|range| range.start..range.end.min(log_size));
        executed.filter(|range| !range.is_empty()).collect()
    }

    /// Whether `report` describes the present files, apart from what an interrupted `plan` wrote.
    fn is_report_current(&self, report: &Report, plan: &Plan) -> Result<bool, RecoveryError> {
        let lineage = read_lineage(&self.storage, &self.chain)?;
        let lineage = if lineage == plan.lineage { report.state.lineage.clone() } else { lineage };
        let mut present = self.build_report_with_lineage(lineage)?;
        if report.is_intact {
            self.merge_signer_votes(&mut present)?;
        }
        let Report { state: present, conflict, .. } = present;
        let held = self.list_log_ranges()?;
        let is_held = |range: &Range<u64>| list_uncovered_ranges(range.clone(), &held).is_empty();
        Ok(report.has_state_before_plan(present, &plan.blocks)
            && report.conflict == conflict
            && report.log_ranges.iter().chain(&report.unverified_log_ranges).all(is_held))
    }

    /// Returns a report that counts for no validator. It needs neither a key file nor a signer.
    pub(crate) fn build_anonymous_report(&self) -> Result<Report, RecoveryError> {
        self.build_report_with_lineage(read_lineage(&self.storage, &self.chain)?)
    }

    fn build_report_with_lineage(&self, lineage: Lineage) -> Result<Report, RecoveryError> {
        let (state, head) = (self.chain.get_view(), self.chain.get_head());
        let summaries = self.chain.iter_epoch_summaries(Default::default());
        let summaries = summaries.chain(state.get_next_epoch().map(|(next, _)| &next.summary));
        let Recovered { safety, blocks, last_commit, .. } = self.recovered.clone();
        let uncovered = SafetyRecord { covered_keys: Some(Vec::new()), ..SafetyRecord::default() };
        let mut record = safety.unwrap_or(uncovered);
        let metadata = self.storage.read_recovery_metadata()?;
        metadata.restore_keys(&mut record);
        let counter_metadata = self.config.get_vote_counter_file().metadata();
        let last_vote_at = counter_metadata.and_then(|metadata| metadata.modified()).ok();
        let [written_at_ms, last_vote_at_ms] = [Some(SystemTime::now()), last_vote_at]
            .map(|time| Some(time?.duration_since(UNIX_EPOCH).ok()?.as_millis() as u64));
        let next_state = state.get_next_epoch().map(|(next, _)| &**next);
        let live_states = [&**state].into_iter().chain(next_state);
        let mut report = Report {
            format_version: REPORT_FORMAT_VERSION,
            genesis_hash: self.chain.get_genesis_hash(),
            nonce: Hash::default(),
            identity_keys: Vec::new(),
            is_intact: false,
            log_ranges: Vec::new(),
            unverified_log_ranges: Vec::new(),
            store_ranges: Vec::new(),
            unverified_store_ranges: Vec::new(),
            store_errors: Vec::new(),
            has_committed_key: matches!(state.phase, Phase::KeyCommitted { .. }),
            written_at_ms,
            // A time in the future is from a wrong clock, and would outdate every report.
            last_vote_at_ms: last_vote_at_ms.filter(|_| last_vote_at_ms <= written_at_ms),
            epoch_term_count: compute_epoch_term_count(self.chain.get_parameters()),
            log_root: self.chain.get_frontier().compute_root(),
            block_fingerprints: Vec::new(),
            replaced_locks: self.read_replaced_locks()?,
            initial_checkpoint: self.initial_checkpoint.clone(),
            conflict: self.read_conflict()?,
            state: DiskState {
                epoch: state.get_epoch(),
                head: ChainHead { block_hash: state.get_expected_parent_hash(&head), ..head },
                log_size: self.chain.get_log_size(),
                validators: state.get_validators().clone(),
                next_validators: state.get_next_validators().cloned(),
                handoffs: summaries.filter_map(|summary| summary.handoff.clone()).collect(),
                record,
                protocol_versions: live_states.map(|live| live.protocol_version).collect(),
                lineage,
                committed_generation: state.lineage.get_number(),
                first_trusted_epoch: metadata.first_trusted_epoch,
                vote_counter: self.read_counter_file()?.get_counter(),
                last_commit: last_commit.map(|(_, proof)| proof.get_commit().0),
                blocks,
            },
            unexecuted_entry: read_last_entry(&self.storage.history)
                .filter(|entry| entry.position.0 >= self.chain.get_log_size()),
            seals: Vec::new(),
        };
        report.remove_discarded_certificates(state.session.chain_id);
        Ok(report)
    }

    /// Replaces the safety record. Fails unless `plan` has a report of this node's present state.
    pub fn apply_plan(self, plan: &Plan) -> Result<(), RecoveryError> {
        self.check_unsealed()?;
        let identity_keys = self.list_identities()?;
        let report = plan.reports.iter().find(|report| report.identity_keys == identity_keys);
        let report = report.ok_or(RecoveryError::NoMatchingReport)?;
        let record = plan.build_safety_record(report);
        // Two plans can have the same record, and differ in what they discard and retire.
        let plan_hash_path = self.config.data_directory.join(PLAN_HASH_FILE);
        let has_record = self.recovered.safety.as_ref() == Some(&record)
            && plan_hash_path.exists()
            && read_json::<Hash>(&plan_hash_path)? == plan.summary.plan_hash;
        match self.read_nonce()? {
            // An earlier run has completed, but may have failed to print its result.
            None if has_record => return Ok(()),
            Some(nonce) if nonce == report.nonce => {}
            _ => return Err(RecoveryError::NoMatchingReport),
        }
        let applied_plan = plan.build_applied_plan(report);
        if !has_record {
            if !self.is_report_current(report, plan)? {
                return Err(RecoveryError::NoMatchingReport);
            }
            self.check_reported_heads(plan)?;
            write_json(&plan_hash_path, &plan.summary.plan_hash, WriteMode::Replace)?;
            self.write_replaced_locks(report, plan)?;
            self.storage.history.store_unproven(plan.find_unproven_positions(report))?;
            if applied_plan.as_ref().is_some_and(|plan| !plan.is_attested()) {
                self.storage.write_applied_plan(applied_plan.as_ref())?;
            }
            if read_lineage(&self.storage, &self.chain)? != plan.lineage {
                suspend_voting(&self.storage, &mut report.state.record.clone())?;
                self.storage.write_lineage(&plan.lineage)?;
            }
            // The blocks may be of a version that this node has yet to reach.
            let newest_version = plan.reports.iter().map(Report::get_protocol_version).max();
            newest_version.map_or(Ok(()), |version| self.storage.activate_version(version))?;
            let blocks = plan.blocks.iter().cloned().map(JournalRecord::Block);
            // The plan may discard the history that raised the floor.
            let floor = JournalRecord::ResumeFloor(Default::default());
            for entry in blocks.chain([floor, JournalRecord::Safety(record.clone())]) {
                self.storage.journal.append(&entry)?;
            }
            self.storage.journal.sync()?;
        }
        // The node attests the plan only once it can no longer vote from its old record.
        self.storage.write_applied_plan(applied_plan.as_ref())?;
        restore_owner(&self.config)?;
        if let Some(log_size) = plan.find_kept_log_size(report) {
            // A conflict may date from after an interrupted application, and its record is removed next.
            self.storage.history.store_unproven(plan.find_unproven_positions(report))?;
            // The history may be ahead of every reported state.
            let (executed_size, logs) = (self.chain.get_log_size(), plan.list_handoff_logs());
            self.storage.discard_log_for_plan(log_size, executed_size, &logs)?;
            restore_owner(&self.config)?;
        }
        // A counter from a lost epoch would make every later start count as restored.
        let mut counter_file = self.read_counter_file()?;
        if counter_file.get_counter() > record.get_progress() {
            counter_file.write_counter(record.get_progress())?;
        }
        // The plan's record covers every signature that still counts, so it needs no confirmation.
        // A node that has no witness directory says so itself.
        let genesis_hash = self.chain.get_genesis_hash();
        reset_witnesses(&self.config, genesis_hash, &record, plan.lineage.get_number())?;
        let path = self.get_nonce_path();
        Ok(std::fs::remove_file(&path).map_err(|error| FileError::new(&path, error))?)
    }
}

/// Keeps the data directory usable by the node's user when root runs the command.
fn restore_owner(config: &Config) -> Result<(), FileError> {
    let path = &config.data_directory;
    propagate_owner(path).map_err(|error| FileError::new(path, error))
}
