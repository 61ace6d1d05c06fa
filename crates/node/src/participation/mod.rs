//! The record of each validator's work, and the proofs of conflicting votes.
//!
//! The replica only increments counters. A thread of low priority verifies the proofs and writes
//! the files. No vote depends on them, so a file error is logged and the node continues.

mod record;

use std::collections::VecDeque;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use handoff_api::ConflictProof;
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{
    ConflictingVotes, Epoch, EpochState, GenesisSpec, Header, Height, PublicKey, Signers,
    ValidatorSet, encode,
};
use parking_lot::{Condvar, Mutex};
use prometheus_client::metrics::counter::Counter;
use serde::de::DeserializeOwned;

use self::record::VoterState;
pub(crate) use self::record::{EpochRecord, ValidatorCounts};
use crate::files::{FileError, WriteMode, read_json, write_json};
use crate::handle::Node;

/// The name has the version of the files' format.
const DIRECTORY_NAME: &str = "participation-v1";
/// A crash loses the counts of at most this long.
const WRITE_INTERVAL: Duration = Duration::from_secs(10);
/// An old record is dropped if this many wait for the disk.
const MAX_UNWRITTEN_RECORDS: usize = 64;

#[derive(Default)]
struct State {
    /// The current epoch's record is the last. The others have not been written since they ended.
    records: VecDeque<EpochRecord>,
    /// `unverified_conflicts` has at most [`MAX_VALIDATORS`] elements.
    unverified_conflicts: Vec<(Arc<EpochState>, ConflictingVotes)>,
    is_stopping: bool,
}

pub(crate) struct ParticipationStore {
    directory: PathBuf,
    state: Mutex<State>,
    stop_signal: Condvar,
    pub conflict_count: Counter,
}

fn read_optional_json<T: DeserializeOwned>(path: &Path) -> Result<Option<T>, FileError> {
    path.exists().then(|| read_json(path)).transpose()
}

impl ParticipationStore {
    /// Continues the newest record in `data_directory`.
    pub(crate) fn open(data_directory: &Path) -> Self {
        let (state, stop_signal, conflict_count) = Default::default();
        let directory = data_directory.join(DIRECTORY_NAME);
        let store = Self { directory, state, stop_signal, conflict_count };
        let entries = std::fs::read_dir(&store.directory).into_iter().flatten().flatten();
        let epochs = entries.filter_map(|entry| entry.path().file_stem()?.to_str()?.parse().ok());
        match epochs.max().map_or(Ok(None), |epoch| store.read_record(epoch)) {
            Ok(record) => store.state.lock().records.extend(record),
            Err(error) => tracing::warn!(%error, "cannot read the participation record"),
        }
        store
    }

    fn get_record_path(&self, epoch: Epoch) -> PathBuf {
        self.directory.join(format!("{epoch}.json"))
    }

    fn get_conflicts_path(&self, epoch: Epoch) -> PathBuf {
        self.directory.join(format!("{epoch}-conflicts.json"))
    }

    /// `headers` have committed in the epoch of `state`, and follow the chain time `chain_time_ms`.
    pub(crate) fn add_headers(
        &self,
        state: &EpochState,
        mut chain_time_ms: u64,
        headers: &[Header],
    ) {
        let (records, epoch) = (&mut self.state.lock().records, state.get_epoch());
        let validator_count = state.get_validators().get_members().len();
        // A crash or a recovery by the operators can leave a record of blocks that the node lacks.
        records.pop_back_if(|last| {
            last.epoch > epoch || (last.epoch == epoch && !last.matches_set(validator_count))
        });
        if records.back().is_none_or(|last| last.epoch < epoch) {
            if let Some((last, first)) = records.back_mut().zip(headers.first()) {
                last.has_all_blocks &= last.last_height + 1 == first.height.0;
            }
            // The first record stays, because it must replace a file that has only a part of it.
            if records.len() > MAX_UNWRITTEN_RECORDS {
                records.remove(1);
            }
            records.push_back(EpochRecord::new(epoch, validator_count, state.first_leader));
        }
        let record = records.back_mut().expect("the epoch has a record");
        for header in headers {
            record.add_header(header, chain_time_ms);
            chain_time_ms = chain_time_ms.max(header.timestamp_ms);
        }
    }

    /// Marks the newest record as incomplete if it ends below `head_height`. The replay of the
    /// journal and the installation of a snapshot advance the head without adding headers.
    pub(crate) fn detect_skipped_blocks(&self, head_height: Height) {
        if let Some(record) = self.state.lock().records.back_mut() {
            record.has_all_blocks &= record.last_height >= head_height.0;
        }
    }

    pub(crate) fn add_conflict(&self, epoch_state: Arc<EpochState>, votes: ConflictingVotes) {
        let conflicts = &mut self.state.lock().unverified_conflicts;
        if conflicts.len() < MAX_VALIDATORS {
            conflicts.push((epoch_state, votes));
        }
    }

    /// Returns the record of `epoch` if it is in memory, as the current epoch's is.
    pub(crate) fn find_record(&self, epoch: Epoch) -> Option<EpochRecord> {
        self.state.lock().records.iter().find(|record| record.epoch == epoch).cloned()
    }

    /// The read may block on the disk.
    pub(crate) fn read_record(&self, epoch: Epoch) -> Result<Option<EpochRecord>, FileError> {
        match self.find_record(epoch) {
            Some(record) => Ok(Some(record)),
            None => read_optional_json(&self.get_record_path(epoch)),
        }
    }

    /// The read blocks on the disk.
    pub(crate) fn read_conflicts(&self, epoch: Epoch) -> Result<Vec<ConflictProof>, FileError> {
        read_optional_json(&self.get_conflicts_path(epoch)).map(Option::unwrap_or_default)
    }

    fn store_conflict(
        &self,
        spec: &GenesisSpec,
        state: &EpochState,
        votes: &ConflictingVotes,
    ) -> Result<(), FileError> {
        let Ok(account) = votes.verify(
            spec.find_unique_chain_id(),
            state.compute_statement_hash(),
            state.get_validators(),
        ) else {
            return Ok(());
        };
        let (epoch, round, votes) = (votes.get_epoch(), votes.get_round(), encode(votes));
        let proof = hex::encode(&votes);
        tracing::error!(%account, %epoch, %round, proof, "a validator signed conflicting votes");
        self.conflict_count.inc();
        let mut proofs = self.read_conflicts(epoch)?;
        if proofs.iter().all(|proof| proof.account != account) {
            proofs.push(ConflictProof { account, round, votes });
            write_json(&self.get_conflicts_path(epoch), &proofs, WriteMode::Replace)?;
        }
        Ok(())
    }

    fn write_records(&self) -> Result<(), FileError> {
        let records = self.state.lock().records.clone();
        for record in &records {
            write_json(&self.get_record_path(record.epoch), record, WriteMode::Replace)?;
            self.state.lock().records.retain(|other| other.epoch >= record.epoch);
        }
        Ok(())
    }

    /// Writes the files periodically, and once more after [`Self::stop_writer`].
    pub(crate) fn run_writer(&self, spec: &GenesisSpec) {
        loop {
            let mut state = self.state.lock();
            self.stop_signal.wait_while_for(&mut state, |state| !state.is_stopping, WRITE_INTERVAL);
            let (conflicts, is_stopping) =
                (std::mem::take(&mut state.unverified_conflicts), state.is_stopping);
            drop(state);
            let results =
                conflicts.iter().map(|(state, votes)| self.store_conflict(spec, state, votes));
            for error in results.chain([self.write_records()]).filter_map(Result::err) {
                tracing::warn!(%error, "cannot write the participation record");
            }
            if is_stopping {
                return;
            }
        }
    }

    pub(crate) fn stop_writer(&self) {
        self.state.lock().is_stopping = true;
        self.stop_signal.notify_one();
    }
}

impl Node {
    /// Counts the certificate of the headers that were added last.
    pub(crate) fn record_certificate(&self, validators: &ValidatorSet, signers: &Signers) {
        let mut states = vec![VoterState::Voting; validators.get_members().len()];
        let diagnosis = self.latest.diagnosis.borrow();
        let absent =
            diagnosis.missing_validators.iter().map(|member| (&member.account, VoterState::Absent));
        let unknown =
            diagnosis.unreported_validators.iter().map(|account| (account, VoterState::Unknown));
        for (account, state) in absent.chain(unknown) {
            if let Some(index) = validators.find_account(account) {
                states[usize::from(index)] = state;
            }
        }
        drop(diagnosis);
        if let Some(record) = self.participation.state.lock().records.back_mut() {
            record.add_certificate(signers, &states);
        }
    }

    /// Returns the version of this node, or that of a direct peer.
    pub(crate) fn find_software_version(&self, identity: &PublicKey) -> Option<String> {
        match self.latest.identities.borrow().contains(identity) {
            true => Some(env!("CARGO_PKG_VERSION").into()),
            false => self.network.find_software_version(identity),
        }
    }
}

#[cfg(test)]
mod tests {
    use handoff_ledger::testing::{TestChain, build_parameters, derive_account, derive_keys};
    use handoff_types::{Hash, VoteKind, VoteTarget, decode};

    use super::*;

    #[test]
    fn a_record_that_a_crash_truncated_is_incomplete_before_the_next_commit() {
        let directory = tempfile::tempdir().unwrap();
        let mut record = EpochRecord::new(Epoch(3), 1, 0);
        record.last_height = 20;
        let path = ParticipationStore::open(directory.path()).get_record_path(record.epoch);
        write_json(&path, &record, WriteMode::Replace).unwrap();
        let store = ParticipationStore::open(directory.path());
        for (head_height, expected) in [(19, true), (20, true), (21, false)] {
            store.detect_skipped_blocks(Height(head_height));
            let actual = store.read_record(record.epoch).unwrap().unwrap();
            assert_eq!(actual.has_all_blocks, expected, "head_height {head_height}");
        }
    }

    #[test]
    fn one_verified_proof_of_a_validator_survives_a_restart() {
        let directory = tempfile::tempdir().unwrap();
        let mut chain = TestChain::with_current_rules(4, build_parameters());
        chain.finish_epoch();
        let (state, keys) = (chain.ledger.get_view(), derive_keys(0));
        let domains = state.build_vote_domains(&state.lineage);
        let signer = state.get_validators().find_account(&derive_account(0)).unwrap();
        let sign_votes = |kind, hash_bytes: [u8; 2]| {
            let votes = hash_bytes.map(|byte| {
                let target = VoteTarget { block_hash: Hash([byte; 32]), ..VoteTarget::default() };
                (target, keys.expose_consensus_key().sign(&target.encode_message(kind, &domains)))
            });
            ConflictingVotes { signer, votes, generation_id: Some(Hash::default()) }
        };
        let expected = sign_votes(VoteKind::Commit, [1, 2]);
        let store = ParticipationStore::open(directory.path());
        store.add_conflict(state.clone(), sign_votes(VoteKind::Prepare, [1, 2]));
        store.add_conflict(state.clone(), expected.clone());
        store.add_conflict(state.clone(), sign_votes(VoteKind::Commit, [3, 4]));
        store.stop_writer();
        store.run_writer(&chain.genesis.spec);
        let proofs = ParticipationStore::open(directory.path()).read_conflicts(Epoch(0)).unwrap();
        assert_eq!(proofs.len(), 1);
        assert_eq!(decode::<ConflictingVotes>(&proofs[0].votes).unwrap(), expected);
    }
}
