//! A second implementation of the promises, which follows the one committed chain.
//!
//! The model shares the types and the cryptography with the node, and none of the ledger's rules.
//! [`StakingModel`] has those of the stake changes and the votes.

mod commands;
mod entries;
mod suspensions;

use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_chain::ExecutedBlock;
use handoff_crypto::Transcript;
use handoff_staking_model::StakingModel;
use handoff_types::merkle::Frontier;
use handoff_types::*;

use crate::chain::Chain;
use crate::violation::{describe, require};
use crate::{VersionRecord, Violation};
use suspensions::InactivityRecord;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Stage {
    Active,
    Frozen,
    KeyCommitted,
    /// The switch has committed, and the outgoing set executes its tail.
    Switching,
}

/// The state after one block.
pub(crate) struct HeightRecord {
    pub block_hash: Hash,
    pub epoch: Epoch,
    pub stage: Stage,
    pub placement_count: u64,
    pub next_session: Option<KeySession>,
    /// The version of the epoch, and the one that the next epoch is to have.
    pub versions: [ProtocolVersion; 2],
    pub log_size: u64,
    pub log_root: Hash,
    pub balances: Arc<BTreeMap<AccountId, u128>>,
}

pub struct EpochRecord {
    pub validators: Arc<ValidatorSet>,
    pub group_key: GroupKey,
    pub transcript: Arc<Transcript>,
    /// The session of the next epoch's key, from the freeze on.
    pub next_session: Option<KeySession>,
    next_transcript: Option<Arc<Transcript>>,
    start_timestamp_ms: Option<u64>,
    /// The parent of the epoch's first block: the switch block, or genesis.
    pub start_block_hash: Hash,
    pub domains: VoteDomains,
    pub versions: VersionRecord,
    /// The members that the epoch's freeze has suspended.
    pub suspended_accounts: Vec<AccountId>,
    placement_count: u64,
}

pub struct Model {
    chain: Arc<Chain>,
    pub(crate) heights: Vec<HeightRecord>,
    pub epochs: Vec<EpochRecord>,
    /// From a switch on: the incoming epoch, and the height of the outgoing one's last block.
    incoming: Option<(EpochRecord, Height)>,
    pub log: Vec<LogEntry>,
    pub positions: BTreeMap<TransactionId, Position>,
    /// The number of transactions in committed blocks that got no entry.
    pub skipped_count: usize,
    pub staking: StakingModel,
    pub(crate) inactivity: InactivityRecord,
    pub timestamp_ms: u64,
    balances: Arc<BTreeMap<AccountId, u128>>,
    frontier: Frontier,
    freeze_timestamp_ms: u64,
    /// The hash of the block that is being applied.
    block_hash: Hash,
}

impl EpochRecord {
    fn new(
        validators: Arc<ValidatorSet>,
        transcript: Arc<Transcript>,
        start_block_hash: Hash,
        domains: VoteDomains,
        version: ProtocolVersion,
    ) -> Self {
        Self {
            validators,
            group_key: transcript.get_group_key(),
            transcript,
            next_session: None,
            next_transcript: None,
            start_timestamp_ms: None,
            start_block_hash,
            domains,
            versions: VersionRecord::new(version.max(ProtocolVersion::V5)),
            suspended_accounts: Vec::new(),
            placement_count: 0,
        }
    }
}

impl Model {
    pub(crate) fn new(chain: Arc<Chain>) -> Self {
        let session = chain.genesis.spec.build_session().expect("the genesis is valid");
        let spec = &chain.genesis.spec;
        let version = spec.protocol_version.unwrap_or(ProtocolVersion::FIRST_EPOCH_VERSION);
        let balances = chain.balances.iter().map(|(account, amount)| (*account, amount.0));
        let mut model = Self {
            staking: StakingModel::new(spec, version),
            balances: Arc::new(balances.collect()),
            chain: chain.clone(),
            heights: Vec::new(),
            epochs: Vec::new(),
            incoming: None,
            log: Vec::new(),
            positions: BTreeMap::new(),
            skipped_count: 0,
            inactivity: InactivityRecord::default(),
            timestamp_ms: 0,
            frontier: Frontier::default(),
            freeze_timestamp_ms: 0,
            block_hash: Hash::default(),
        };
        let (transcript, hash) = (chain.genesis.transcript.clone(), chain.genesis.compute_hash());
        let domains =
            VoteDomains::new(chain.chain_id, Epoch(0), hash, version, &Lineage::default());
        model.epochs.push(EpochRecord::new(session.recipients, transcript, hash, domains, version));
        model.record_height(hash);
        model
    }

    /// The highest height that any node has executed.
    pub fn get_height(&self) -> Height {
        Height(self.heights.len() as u64 - 1)
    }

    pub fn get_epoch(&self) -> Epoch {
        Epoch(self.epochs.len() as u64 - 1)
    }

    pub fn get_current(&self) -> &EpochRecord {
        self.epochs.last().expect("epoch 0 exists")
    }

    /// Returns `None` for an epoch whose switch has not committed.
    pub fn find_epoch(&self, epoch: Epoch) -> Option<&EpochRecord> {
        let mut records = self.epochs.iter().chain(self.incoming.iter().map(|(record, _)| record));
        records.nth(usize::try_from(epoch.0).ok()?)
    }

    fn get_current_mut(&mut self) -> &mut EpochRecord {
        self.epochs.last_mut().expect("epoch 0 exists")
    }

    pub fn has_account(&self, account: &AccountId) -> bool {
        self.balances.contains_key(account)
    }

    pub fn get_stage(&self) -> Stage {
        match self.get_current() {
            _ if self.incoming.is_some() => Stage::Switching,
            EpochRecord { next_transcript: Some(_), .. } => Stage::KeyCommitted,
            EpochRecord { next_session: Some(_), .. } => Stage::Frozen,
            _ => Stage::Active,
        }
    }

    pub(crate) fn get_parameters(&self) -> &Parameters {
        self.staking.get_parameters(self.get_epoch())
    }

    /// Whether a member can be dropped from the frozen set now.
    pub fn is_handoff_late(&self) -> bool {
        let age_ms = self.staking.get_late_age_ms();
        self.get_stage() == Stage::Frozen && self.timestamp_ms >= self.freeze_timestamp_ms + age_ms
    }

    fn record_height(&mut self, block_hash: Hash) {
        self.heights.push(HeightRecord {
            block_hash,
            epoch: self.get_epoch(),
            stage: self.get_stage(),
            placement_count: self.get_current().placement_count,
            next_session: self.get_current().next_session.clone(),
            versions: [self.get_current().versions.active, self.get_current().versions.next],
            log_size: self.log.len() as u64,
            log_root: self.frontier.compute_root(),
            balances: self.balances.clone(),
        });
    }

    /// Applies the block after the highest one, and checks the first node's execution of it.
    pub(crate) fn apply_block(
        &mut self,
        block: &Block,
        executed: &ExecutedBlock,
    ) -> Result<(), Violation> {
        let Header { height, epoch, timestamp_ms, .. } = block.header;
        let parent = self.heights.last().expect("genesis exists");
        let is_first =
            self.heights.iter().nth_back(1).is_some_and(|record| record.epoch != parent.epoch);
        let parent_hash =
            if is_first { self.get_current().start_block_hash } else { parent.block_hash };
        require!(
            height == self.get_height().next() && block.header.get_parent_hash() == parent_hash,
            StableLog,
            "the block at height {height} does not extend the committed chain"
        );
        require!(
            epoch == parent.epoch,
            GatedSwitch,
            "epoch {epoch} committed height {height} of epoch {}",
            parent.epoch
        );
        let timestamp_ms = timestamp_ms.max(self.timestamp_ms);
        require!(
            executed.head.timestamp_ms == timestamp_ms,
            ValidExecution,
            "the chain time at height {height} is {}, expected {timestamp_ms}",
            executed.head.timestamp_ms
        );
        require!(
            !block.payload.is_legacy(),
            ValidExecution,
            "height {height} has a legacy payload"
        );
        self.timestamp_ms = timestamp_ms;
        self.block_hash = executed.head.block_hash;
        self.freeze_if_due()?;

        self.apply_transactions(block, executed)?;
        if let Some(command) = &block.payload.command {
            self.apply_command(command, executed.head)?;
        }
        if let Some((record, _)) = self.incoming.take_if(|(_, boundary)| *boundary == height) {
            self.staking.start_epoch(record.validators.get_members(), record.versions.active);
            (self.inactivity.inactive_epochs)
                .retain(|account, _| record.validators.find_account(account).is_some());
            self.epochs.push(EpochRecord { start_timestamp_ms: Some(timestamp_ms), ..record });
        }
        self.record_height(executed.head.block_hash);
        Ok(())
    }

    fn freeze_if_due(&mut self) -> Result<(), Violation> {
        let (epoch, now_ms) = (self.get_epoch(), self.timestamp_ms);
        let start_ms = *self.get_current_mut().start_timestamp_ms.get_or_insert(now_ms);
        let is_due = now_ms >= start_ms + self.get_parameters().epoch_duration_ms
            || self.staking.get_freeze_request_ms().is_some();
        if self.get_stage() != Stage::Active || !is_due {
            return Ok(());
        }
        let record = self.epochs.last_mut().expect("epoch 0 exists");
        record.suspended_accounts =
            self.inactivity.take_suspended(epoch, &record.validators, &self.staking);
        self.staking.freeze_set(&record.suspended_accounts).map_err(|error| {
            describe!(StakeChanges, "the freeze of epoch {epoch} suspends validators, but {error}")
        })?;
        self.freeze_timestamp_ms = now_ms;
        self.start_session()
    }

    /// Starts the DKG for the frozen set.
    fn start_session(&mut self) -> Result<(), Violation> {
        let members = self.staking.get_frozen_members().expect("the set is frozen");
        let recipients =
            ValidatorSet::new(members.values().cloned().collect()).map_err(|error| {
                describe!(StakeChanges, "accepted changes left an invalid set: {error}")
            })?;
        let (epoch, dealers) = (self.get_epoch().next(), self.get_current().validators.clone());
        let session = KeySession::new(
            self.chain.chain_id,
            epoch,
            self.block_hash,
            dealers,
            recipients.into(),
        );
        self.get_current_mut().versions.select_version(&session.recipients);
        self.get_current_mut().next_session = Some(session);
        Ok(())
    }
}
