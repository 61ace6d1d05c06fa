//! What one stopped node holds. A report contains no secret.

use std::num::NonZeroUsize;
use std::ops::Range;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{CryptoError, ThresholdBatchItem, hash_parts, verify_threshold_signatures};
use handoff_engine::TuningProfile;
use handoff_signer::Seal;
use handoff_types::{
    Block, Certificate, ChainHead, ChainId, Checkpoint, Epoch, Generation, Genesis, Hash, Height,
    Lineage, LogEntry, Parameters, ProtocolVersion, PublicKey, Randomness, Round, SafetyRecord,
    SignedHandoff, Term, ValidatorSet, VoteDomains, encode, hex_encoded,
};
use serde::{Deserialize, Serialize};

pub(crate) const REPORT_FORMAT_VERSION: u32 = 3;

/// The first bytes of a block's hash.
pub(crate) type Fingerprint = [u8; 8];

pub(crate) fn get_fingerprint(hash: Hash) -> Fingerprint {
    std::array::from_fn(|index| hash.0[index])
}

#[derive(Clone, Serialize, Deserialize, BorshSerialize)]
#[serde(deny_unknown_fields)]
pub struct Report {
    pub(crate) format_version: u32,
    pub(crate) genesis_hash: Hash,
    /// Binds the report to one data directory, until a plan is applied to it.
    pub(crate) nonce: Hash,
    pub(crate) identity_keys: Vec<PublicKey>,
    /// The operator states that the data directory has every write that the node ever made.
    pub(crate) is_intact: bool,
    /// The log positions that the node has verified on its disk.
    pub(crate) log_ranges: Vec<Range<u64>>,
    /// The other positions that it stores, with no known damage.
    pub(crate) unverified_log_ranges: Vec<Range<u64>>,
    /// The positions that the node lacks, and has verified in one of its object stores.
    pub(crate) store_ranges: Vec<Range<u64>>,
    /// The other such positions that a store has as far as it was listed, with no known damage.
    pub(crate) unverified_store_ranges: Vec<Range<u64>>,
    /// Why a store may hold more than that.
    pub store_errors: Vec<String>,
    /// Whether the next epoch's transcript has committed, after which the switch is certain.
    pub(crate) has_committed_key: bool,
    /// Unix times by the node's clock.
    pub(crate) written_at_ms: Option<u64>,
    pub(crate) last_vote_at_ms: Option<u64>,
    /// How many terms the epoch's parameters let it have.
    pub(crate) epoch_term_count: u64,
    /// The root of the log at `state.head`.
    pub(crate) log_root: Hash,
    /// The fingerprints of the newest committed blocks in the journal, from `state.head` downward.
    #[serde(with = "hex_encoded")]
    pub(crate) block_fingerprints: Vec<Fingerprint>,
    /// The locks above `state.head` that earlier plans have replaced by one at least as high. The
    /// blocks up to that one may be on a disk that is lost since, or belong to another fork.
    #[serde(with = "hex_encoded")]
    pub(crate) replaced_locks: Vec<Certificate>,
    /// The state in which `state.epoch` began, unless the node has a signed checkpoint of that epoch.
    #[serde(with = "hex_encoded")]
    pub(crate) initial_checkpoint: Option<Checkpoint>,
    /// The description of the conflict that the data directory records.
    pub(crate) conflict: Option<String>,
    #[serde(with = "hex_encoded")]
    pub(crate) state: DiskState,
    /// The history's last entry, if it is above `state.log_size`. [`Report::compute_hash`] covers it.
    #[borsh(skip)]
    #[serde(default, skip_serializing_if = "Option::is_none", with = "hex_encoded")]
    pub(crate) unexecuted_entry: Option<LogEntry>,
    /// The signatures on [`Report::compute_hash`] of keys that are permanently disabled.
    #[borsh(skip)]
    #[serde(with = "hex_encoded")]
    pub(crate) seals: Vec<Seal>,
}

#[derive(Clone, BorshSerialize, BorshDeserialize)]
pub(crate) struct DiskState {
    pub epoch: Epoch,
    /// Before the epoch's first block, the hash is that of the block that began the epoch.
    pub head: ChainHead,
    pub log_size: u64,
    pub validators: Arc<ValidatorSet>,
    /// The frozen set.
    pub next_validators: Option<Arc<ValidatorSet>>,
    /// Every handoff since genesis, including that of a committed switch.
    pub handoffs: Vec<SignedHandoff>,
    /// The record's `covered_keys` include those that only `--restored` has removed.
    pub record: SafetyRecord,
    /// That of `epoch`, and that of the next epoch once the switch has committed.
    pub protocol_versions: Vec<ProtocolVersion>,
    /// The node's lineage, which is ahead of its state's until `Recover` has committed.
    pub lineage: Lineage,
    /// The number of the newest generation in the state.
    pub committed_generation: u64,
    /// This exceeds `epoch` while the handoffs after a plan of release 0.5.0 are incomplete.
    pub first_trusted_epoch: Epoch,
    pub vote_counter: (Epoch, Round),
    pub last_commit: Option<Certificate>,
    /// The journal's uncommitted blocks.
    pub blocks: Vec<Block>,
}

impl DiskState {
    pub fn has_committed_switch(&self) -> bool {
        self.handoffs.len() as u64 > self.epoch.0
    }

    /// Returns what shows that the data directory lacks some of the node's writes.
    pub fn find_rollback_reason(&self) -> Option<&'static str> {
        let progress = self.record.get_progress();
        if progress == Default::default() && self.record.covered_keys == Some(Vec::new()) {
            return Some("it has no safety record from before the node's last start");
        }
        (progress < self.vote_counter).then_some("it is older than the vote counter")
    }

    pub fn iter_certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.record.epochs.iter().flat_map(|record| &record.lock).chain(&self.last_commit)
    }

    /// Whether `certificate`, which this node holds, has another domain in the history of `lineage`.
    pub fn is_discarded(&self, certificate: &Certificate, lineage: &Lineage) -> bool {
        let (epoch, round) = (certificate.get_target().epoch, certificate.get_round());
        find_generation(&self.lineage, epoch, round) != find_generation(lineage, epoch, round)
    }

    /// Returns the highest term of `epoch` that the record, the counter or a certificate names.
    pub fn get_highest_term(&self, epoch: Epoch) -> Term {
        let record = self.record.get_voting_record(epoch).cloned().unwrap_or_default();
        let targets = self.iter_certificates().map(Certificate::get_target);
        let rounds = targets.map(|target| (target.epoch, target.round)).chain([self.vote_counter]);
        let rounds = rounds.filter(|(other, _)| *other == epoch).map(|(_, round)| round);
        let round = rounds.fold(record.last_voted_round, Round::max);
        round.get_term().max(record.abandoned_term)
    }

    /// Uses batches and all cores, because the chain is stopped meanwhile.
    fn verify_handoffs(&self, chain_id: ChainId, genesis: &Genesis) -> Result<(), String> {
        let statements = self.handoffs.iter().map(|signed| &signed.statement);
        let messages =
            Vec::from_iter(statements.clone().map(|statement| statement.encode_message()));
        let first_key = genesis.transcript.get_group_key();
        let keys = [&first_key].into_iter().chain(statements.map(|statement| &statement.group_key));
        let items =
            self.handoffs.iter().zip(&messages).zip(keys).zip(0..).map(
                |(((SignedHandoff { signature, .. }, message), group_key), epoch)| {
                    ThresholdBatchItem { epoch, group_key, message, signature }
                },
            );
        let thread_count = std::thread::available_parallelism().unwrap_or(NonZeroUsize::MIN);
        let (items, randomness) = (Vec::from_iter(items), &mut Randomness::from_os());
        verify_threshold_signatures(&chain_id.0, &items, thread_count, randomness).map_err(
            |error| match error {
                CryptoError::InvalidBatchItem { index, cause } => {
                    format!("the handoff to epoch {}: {cause}", index + 1)
                }
                error => format!("the handoffs: {error}"),
            },
        )
    }

    /// Verifies the handoffs from `genesis`, and that they name the sets of the live epochs.
    pub fn verify_validators(&self, genesis: &Genesis) -> Result<(), String> {
        let session = genesis.spec.build_session().map_err(|error| error.to_string())?;
        self.verify_handoffs(session.chain_id, genesis)?;
        let mut set_hashes = vec![session.recipients.get_hash()];
        set_hashes.extend(self.handoffs.iter().map(|signed| signed.statement.validator_set_hash));
        let mut actual = vec![self.validators.get_hash()];
        let next = self.next_validators.as_ref().filter(|_| self.has_committed_switch());
        actual.extend(next.map(|set| set.get_hash()));
        if set_hashes.get(self.epoch.0 as usize..) != Some(&actual) {
            return Err(format!("its handoffs do not name its validators of epoch {}", self.epoch));
        }
        Ok(())
    }
}

impl Report {
    /// Returns the version of the newest epoch that is live on the node.
    pub(crate) fn get_protocol_version(&self) -> ProtocolVersion {
        self.state.protocol_versions.iter().copied().fold(ProtocolVersion::OLDEST_SPOKEN, Ord::max)
    }

    pub fn get_height(&self) -> Height {
        self.state.head.height
    }

    pub(crate) fn iter_certificates(&self) -> impl Iterator<Item = &Certificate> {
        self.state.iter_certificates().chain(&self.replaced_locks)
    }

    /// Returns the hash of the statement that began `epoch`, or of genesis.
    pub(crate) fn find_statement_hash(&self, epoch: Epoch) -> Option<Hash> {
        match epoch.0.checked_sub(1) {
            Some(index) => Some(self.state.handoffs.get(index as usize)?.statement.compute_hash()),
            None => Some(self.genesis_hash),
        }
    }

    /// Returns what verifies the certificates of `epoch` under `lineage`, if the report has the
    /// statement of that live epoch.
    pub(crate) fn find_signers(
        &self,
        chain_id: ChainId,
        epoch: Epoch,
        lineage: &Lineage,
    ) -> Option<(VoteDomains, &ValidatorSet)> {
        let state = &self.state;
        let offset = usize::try_from(epoch.0.checked_sub(state.epoch.0)?).ok()?;
        let validators =
            [&state.validators].into_iter().chain(&state.next_validators).nth(offset)?;
        let statement_hash = self.find_statement_hash(epoch)?;
        let version = *state.protocol_versions.get(offset)?;
        Some((VoteDomains::new(chain_id, epoch, statement_hash, version, lineage), validators))
    }

    /// Returns the lineage without its last generations in which the node has no block or
    /// certificate. As far as this node knows, those were only planned.
    pub(crate) fn find_started_lineage(&self) -> Lineage {
        let state = &self.state;
        let targets = self.iter_certificates().map(Certificate::get_target);
        let rounds = targets.map(|target| (target.epoch, target.round));
        let number = (rounds.chain([(state.epoch, state.head.round)]))
            .filter_map(|(epoch, round)| find_generation(&state.lineage, epoch, round))
            .fold(state.committed_generation, |number, generation| number.max(generation.number));
        let mut generations = state.lineage.get_generations().to_vec();
        generations.retain(|generation| generation.number <= number);
        generations.try_into().expect("a prefix of a lineage is a lineage")
    }

    /// Removes the certificates that the node's own lineage has discarded. A crash between the
    /// writes of a lineage and of the safety record leaves them.
    pub(crate) fn remove_discarded_certificates(&mut self, chain_id: ChainId) {
        if self.state.lineage.get_number() == 0 {
            return;
        }
        let is_discarded = |certificate: &&Certificate| {
            self.find_signers(chain_id, certificate.get_target().epoch, &self.state.lineage)
                .is_some_and(|(domains, validators)| {
                    certificate.verify(&domains, validators).is_err()
                })
        };
        let discarded: Vec<_> = self.iter_certificates().filter(is_discarded).cloned().collect();
        for record in &mut self.state.record.epochs {
            record.lock.take_if(|lock| discarded.contains(lock));
        }
        self.replaced_locks.retain(|lock| !discarded.contains(lock));
    }

    /// Whether the two reports alone prove that this head is neither that of `later` nor its ancestor.
    /// The height of `later` must not be lower.
    pub(crate) fn is_fork_of(&self, later: &Self) -> bool {
        let distance = (later.get_height().0 - self.get_height().0) as usize;
        let ancestor = later.block_fingerprints.get(distance);
        if ancestor.is_some_and(|ancestor| self.has_other_head(*ancestor)) {
            return true;
        }
        if distance == 0 {
            return self.state.head.block_hash != later.state.head.block_hash;
        }
        if self.state.log_size == later.state.log_size && self.log_root != later.log_root {
            return true;
        }
        let (state, later) = (&self.state, &later.state);
        let mut handoffs = state.handoffs.iter().zip(&later.handoffs);
        (state.epoch, state.head.round) > (later.epoch, later.head.round)
            || state.head.timestamp_ms > later.head.timestamp_ms
            || state.log_size > later.log_size
            || state.handoffs.len() > later.handoffs.len()
            || handoffs.any(|(left, right)| left.statement != right.statement)
    }

    /// Whether `later`, of which this report is no fork, proves that its log extends this one.
    pub(crate) fn is_proven_by(&self, later: &Self) -> bool {
        let distance = (later.get_height().0 - self.get_height().0) as usize;
        self.state.log_size == later.state.log_size
            || self.state.head.round > Round(0) && distance < later.block_fingerprints.len()
    }

    /// Whether the head is not the block with `fingerprint`, which has the same height.
    pub(crate) fn has_other_head(&self, fingerprint: Fingerprint) -> bool {
        // Before an epoch's first block, `head` has the hash of the block that began the epoch.
        let head = self.state.head;
        head.round > Round(0) && get_fingerprint(head.block_hash) != fingerprint
    }

    /// Describes the recorded conflict as a possible loss. `name` identifies the report.
    pub(crate) fn describe_conflict(&self, name: &str) -> Option<String> {
        let description = self.conflict.as_ref()?;
        Some(format!(
            "{name} has recorded a conflict, so another history may hold acknowledged \
             transactions: {description:?}."
        ))
    }

    /// Yields the keys whose every signature the record holds, if the operator's statement is true.
    pub fn iter_intact_keys(&self) -> impl Iterator<Item = &PublicKey> {
        let covered_keys = self.state.record.covered_keys.iter().flatten();
        covered_keys.filter(|key| self.is_intact && self.identity_keys.contains(key))
    }

    pub(crate) fn has_seal(&self, identity_key: &PublicKey) -> bool {
        self.seals.iter().any(|seal| seal.identity_key == *identity_key)
    }

    /// Returns the latest time at which the node may have voted before it wrote this report.
    ///
    /// Without an intact record, only a vote counter that is ahead of the record has outlived the
    /// data directory. Any other may have been lost or rolled back with it.
    pub(crate) fn get_max_vote_time_ms(&self) -> Option<u64> {
        let is_counter_current = self.iter_intact_keys().next().is_some()
            || self.state.vote_counter > self.state.record.get_progress();
        self.last_vote_at_ms.max(self.written_at_ms.filter(|_| !is_counter_current))
    }

    /// A record of an earlier release that names no keys covers those of this report. The report may
    /// also cover generated keys that no start has added to the record in `state`.
    pub(crate) fn has_state(&self, state: &DiskState) -> bool {
        let mut state = state.clone();
        state.record.bind_keys(self.identity_keys.clone());
        let covered_keys = self.state.record.covered_keys.as_deref().unwrap_or_default();
        state.record.cover_generated_keys(&self.identity_keys, |key| covered_keys.contains(key));
        encode(&self.state) == encode(&state)
    }

    /// Like [`Report::has_state`], but ignores what a plan writes before its safety record.
    pub(crate) fn has_state_before_plan(
        &self,
        mut state: DiskState,
        plan_blocks: &[Block],
    ) -> bool {
        state.first_trusted_epoch = self.state.first_trusted_epoch;
        state.blocks.retain(|block| {
            let is_in = |blocks: &[Block]| blocks.iter().any(|other| other.header == block.header);
            is_in(&self.state.blocks) || !is_in(plan_blocks)
        });
        self.has_state(&state)
    }

    pub fn compute_hash(&self) -> Hash {
        // A report without that entry keeps the hash that release 0.6.0 has sealed.
        let mut bytes = encode(self);
        bytes.extend(self.unexecuted_entry.iter().flat_map(encode));
        hash_parts(&[b"handoff recovery report", &bytes])
    }
}

/// Returns the generation under which `round` of `epoch` is signed, unless that is generation 0.
fn find_generation(lineage: &Lineage, epoch: Epoch, round: Round) -> Option<&Generation> {
    let mut generations = lineage.get_generations().iter().rev();
    generations
        .find(|generation| generation.find_first_round(epoch).is_some_and(|first| round >= first))
}

/// Returns how many terms fit into an epoch if none ends early.
pub(crate) fn compute_epoch_term_count(parameters: &Parameters) -> u64 {
    let tuning = TuningProfile::new(parameters, 1, false);
    let full_term = tuning.block_interval.saturating_mul(tuning.term_rounds as u32);
    parameters.epoch_duration_ms / (full_term.min(tuning.term_duration).as_millis() as u64).max(1)
}

#[cfg(test)]
mod tests {
    use handoff_ledger::testing::{TestChain, build_parameters};

    use super::*;

    #[test]
    fn a_report_matches_the_unbound_record_of_an_earlier_release() {
        let chain = TestChain::new(4, build_parameters());
        let validators = chain.ledger.get_view().get_validators();
        let mut state = DiskState {
            epoch: Epoch(0),
            head: chain.ledger.get_head(),
            log_size: 0,
            validators: validators.clone(),
            next_validators: None,
            handoffs: Vec::new(),
            record: SafetyRecord { covered_keys: None, ..SafetyRecord::default() },
            protocol_versions: Vec::new(),
            lineage: Lineage::default(),
            committed_generation: 0,
            first_trusted_epoch: Epoch(0),
            vote_counter: Default::default(),
            last_commit: None,
            blocks: Vec::new(),
        };
        let mut report = Report {
            format_version: REPORT_FORMAT_VERSION,
            genesis_hash: chain.genesis.compute_hash(),
            nonce: Hash::default(),
            identity_keys: validators.iter_identities().take(1).collect(),
            is_intact: true,
            log_ranges: Vec::new(),
            unverified_log_ranges: Vec::new(),
            store_ranges: Vec::new(),
            unverified_store_ranges: Vec::new(),
            store_errors: Vec::new(),
            has_committed_key: false,
            written_at_ms: None,
            last_vote_at_ms: None,
            epoch_term_count: 0,
            log_root: Hash::default(),
            block_fingerprints: Vec::new(),
            replaced_locks: Vec::new(),
            initial_checkpoint: None,
            conflict: None,
            state: state.clone(),
            unexecuted_entry: None,
            seals: Vec::new(),
        };
        report.state.record.bind_keys(report.identity_keys.clone());
        assert!(report.has_state(&state));
        state.record.epochs[0].last_voted_round = Round(1);
        assert!(!report.has_state(&state));
    }
}
