//! Compares everything that a node reports with the [`Model`].

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use handoff_chain::{ExecutedBlock, Snapshot};
use handoff_engine::{Message, Resolution};
use handoff_ledger::LedgerQueries;
use handoff_types::SharedPayload;
use handoff_types::*;

use crate::chain::Chain;
use crate::filters::{list_certificate_sets, list_certificates};
use crate::model::HeightRecord;
use crate::violation::{describe, require};
use crate::{Content, Model, Stage, Violation};

pub struct Checker {
    chain: Arc<Chain>,
    pub model: Model,
    /// Every block that any node has journaled. That includes each certified block.
    pub blocks: BTreeMap<Hash, Block>,
    /// The header that was journaled last.
    pub newest_header: Option<Header>,
    /// A certificate of each block that any engine has shown to be certified, and the last of them.
    pub certificates: BTreeMap<Hash, Certificate>,
    pub newest_certificate: Option<Certificate>,
    /// The blocks with a quorum of observed votes whose certificate a node has used, but not sent.
    pub unsent_certificates: BTreeSet<Hash>,
    /// The lowest lock round of any timeout certificate for each term.
    timeouts: BTreeMap<(Epoch, Term), Round>,
    /// The highest term of each epoch that a certificate or a timeout certificate leads into.
    current_terms: BTreeMap<Epoch, Term>,
    /// For each validator, the last term that an honest leader has handed over to it.
    pub handover_terms: BTreeMap<AccountId, (Epoch, Term)>,
    /// The highest chain time of any executor. The model learns of that block one step later.
    execution_time_ms: u64,
    /// The preferred leaders after each placement of each epoch.
    preferred_leaders: BTreeMap<(Epoch, u64), Vec<ValidatorIndex>>,
    checkpoints: BTreeMap<Height, Checkpoint>,
}

impl Checker {
    pub fn new(chain: Arc<Chain>) -> Self {
        let (blocks, checkpoints, newest_header, preferred_leaders) = Default::default();
        let (certificates, newest_certificate, timeouts) = Default::default();
        let model = Model::new(chain.clone());
        Self {
            model,
            chain,
            blocks,
            newest_header,
            certificates,
            newest_certificate,
            timeouts,
            unsent_certificates: BTreeSet::new(),
            current_terms: BTreeMap::new(),
            handover_terms: BTreeMap::new(),
            execution_time_ms: 0,
            preferred_leaders,
            checkpoints,
        }
    }

    pub fn record_execution_time(&mut self, timestamp_ms: u64) {
        self.execution_time_ms = self.execution_time_ms.max(timestamp_ms);
    }

    pub fn record_term(&mut self, epoch: Epoch, term: Term) {
        self.current_terms.insert(epoch, term.max(self.get_current_term(epoch)));
    }

    pub fn record_certificate(&mut self, certificate: &Certificate) {
        let hash = certificate.get_target().block_hash;
        if certificate.get_round() > Round(0) && !self.certificates.contains_key(&hash) {
            self.record_term(
                certificate.get_target().epoch,
                certificate.get_round().next().get_term(),
            );
            self.certificates.insert(hash, certificate.clone());
            self.newest_certificate = Some(certificate.clone());
        }
    }

    /// `content` is what an engine sent, before any rewrite, so its certificates are verified.
    pub fn record_certificates(&mut self, content: &Content) {
        list_certificates(content)
            .into_iter()
            .for_each(|certificate| self.record_certificate(certificate));
        let Content::Consensus(message) = content else { return };
        let sets = list_certificate_sets(message).into_iter();
        let mut timeouts: Vec<_> =
            sets.filter_map(|set| Some((set.get_epoch(), set.timeout.as_ref()?))).collect();
        if let Message::Proposal { proposal, .. } = message {
            let timeout =
                proposal.justification.as_ref().map(|justification| &justification.timeout);
            timeouts.extend(timeout.map(|timeout| (proposal.header.epoch, timeout)));
        }
        for (epoch, timeout) in timeouts {
            self.record_term(epoch, timeout.term.next());
            let lock_round = timeout.get_lock_round();
            let lowest_round = self.timeouts.entry((epoch, timeout.term)).or_insert(lock_round);
            *lowest_round = lock_round.min(*lowest_round);
        }
    }

    /// Records the successor if `header`, which an honest node has proposed, ends its term.
    pub fn record_handover(&mut self, header: &Header) {
        let term = header.round.get_term();
        if header.round == term.get_last_round()
            && let Some(record) = self.model.find_epoch(header.epoch)
        {
            let successor = record.validators[header.next_leader].account;
            self.handover_terms.insert(successor, (header.epoch, term.next()));
        }
    }

    /// Whether `header` begins a term, on a parent that a timeout certificate allows.
    pub fn follows_timeout(&self, header: &Header) -> bool {
        let previous_term = Term(header.round.get_term().0.saturating_sub(1));
        let lock_round = self.timeouts.get(&(header.epoch, previous_term));
        header.round.get_index() == 0
            && lock_round.is_some_and(|round| header.parent.target.round >= *round)
    }

    /// Returns the highest term of `epoch` that any certificate justifies.
    pub fn get_current_term(&self, epoch: Epoch) -> Term {
        self.current_terms.get(&epoch).copied().unwrap_or(Term::FIRST)
    }

    /// Copies the payload, so that the checker's reference does not count as the node's memory.
    pub fn record_block(&mut self, block: &Block) {
        self.blocks.entry(block.header.compute_hash()).or_insert_with(|| {
            self.newest_header = Some(block.header.clone());
            Block {
                header: block.header.clone(),
                payload: SharedPayload::from(Payload::clone(&block.payload)),
            }
        });
    }

    fn check_block_hash(&self, height: Height, hash: Hash) -> Result<&HeightRecord, Violation> {
        let record = self.model.heights.get(height.0 as usize);
        let record = record.filter(|record| record.block_hash == hash);
        record.ok_or_else(|| {
            describe!(StableLog, "{hash} is not the block committed at height {height}")
        })
    }

    pub fn check_executed(&mut self, executed: &ExecutedBlock) -> Result<(), Violation> {
        let ChainHead { height, block_hash, .. } = executed.head;
        if height > self.model.get_height() {
            let block = self.blocks.get(&block_hash);
            let block =
                block.ok_or_else(|| describe!(StableLog, "no voter stored block {block_hash}"))?;
            self.model.apply_block(block, executed)?;
        }
        let end = self.check_block_hash(height, block_hash)?.log_size as usize;
        let start = self.model.heights[height.0 as usize - 1].log_size as usize;
        let is_same = executed.entries == self.model.log[start..end];
        require!(is_same, StableLog, "the entries of height {height} differ between nodes");
        Ok(())
    }

    pub fn check_view(&mut self, head: ChainHead, view: &EpochState) -> Result<(), Violation> {
        let (height, record) = (head.height, self.check_block_hash(head.height, head.block_hash)?);
        let (epoch, expected) = (view.get_epoch(), &self.model.epochs[record.epoch.0 as usize]);
        require!(
            epoch == record.epoch,
            GatedSwitch,
            "height {height} is in epoch {}, not {epoch}",
            record.epoch
        );
        require!(
            *view.get_validators() == expected.validators
                && view.summary.validator_set_hash == expected.validators.get_hash()
                && view.summary.group_key == expected.group_key,
            OneSetPerEpoch,
            "epoch {epoch} has a second set or key at height {height}"
        );
        let stage = match view.phase {
            Phase::Active => Stage::Active,
            Phase::Frozen { .. } => Stage::Frozen,
            Phase::KeyCommitted { .. } => Stage::KeyCommitted,
            Phase::Switching { .. } => Stage::Switching,
        };
        require!(
            stage == record.stage,
            StakeChanges,
            "height {height} is {:?}, not {stage:?}",
            record.stage
        );
        let suspended_accounts = &view.summary.suspended_accounts;
        require!(
            stage == Stage::Active || *suspended_accounts == expected.suspended_accounts,
            StakeChanges,
            "the freeze of epoch {epoch} has suspended {suspended_accounts:?}, expected {:?}",
            expected.suspended_accounts
        );
        let (active, expected_versions) = (view.get_active_version(), record.versions);
        let next = match view.get_next_epoch() {
            Some((next, _)) => next.protocol_version,
            None => view.get_selected_version().unwrap_or(active),
        };
        require!(
            [active, next] == expected_versions,
            AgreedVersion,
            "height {height} has the versions {active} and {next}, expected {expected_versions:?}"
        );
        if let (Some(actual), Some(expected)) = (view.phase.get_session(), &record.next_session) {
            require!(
                (actual.session_id, &actual.recipients)
                    == (expected.session_id, &expected.recipients),
                StakeChanges,
                "the set frozen in epoch {epoch} is not the result of the changes before the freeze"
            );
        }
        self.check_preferred_leaders(view, record.placement_count)
    }

    fn check_preferred_leaders(
        &mut self,
        view: &EpochState,
        placement_count: u64,
    ) -> Result<(), Violation> {
        let (epoch, validators, leaders) =
            (view.get_epoch(), view.get_validators(), view.get_preferred_leaders());
        let first = self.preferred_leaders.entry((epoch, placement_count));
        require!(
            view.get_placement_sequence() == placement_count
                && first.or_insert_with(|| leaders.to_vec()) == leaders
                && 3 * validators.sum_stake(leaders.iter().copied()) > validators.get_total_stake(),
            OneSetPerEpoch,
            "after {placement_count} placements in epoch {epoch}, the preferred leaders {leaders:?} \
             differ between nodes or hold at most 1/3 of stake"
        );
        Ok(())
    }

    pub fn check_snapshot(&mut self, snapshot: &Snapshot) -> Result<(), Violation> {
        let head = snapshot.get_head();
        self.check_view(head, snapshot.get_view())?;
        let (height, record) = (head.height, &self.model.heights[head.height.0 as usize]);
        let is_same_log = snapshot.get_frontier().compute_root() == record.log_root;
        require!(is_same_log, StableLog, "the log root at height {height} differs between nodes");
        for (account, expected) in record.balances.iter() {
            let actual = snapshot.get_balance(account).0;
            require!(
                actual == *expected,
                ValidExecution,
                "{account} has {actual} at height {height}, expected {expected}"
            );
        }
        Ok(())
    }

    /// `required_height` was committed somewhere when the read was sent.
    pub fn check_read(
        &mut self,
        snapshot: &Snapshot,
        required_height: Height,
    ) -> Result<(), Violation> {
        let height = snapshot.get_head().height;
        require!(
            height >= required_height,
            FreshReads,
            "a read was served at height {height} after the commit of height {required_height}"
        );
        self.check_snapshot(snapshot)
    }

    pub fn check_resolution(
        &self,
        id: TransactionId,
        resolution: Resolution,
    ) -> Result<(), Violation> {
        let entry =
            self.model.positions.get(&id).map(|position| &self.model.log[position.0 as usize]);
        let is_true = match resolution {
            Resolution::Committed { position, epoch, ref outcome } => entry.is_some_and(|entry| {
                (entry.position, entry.epoch, &entry.outcome) == (position, epoch, outcome)
            }),
            Resolution::Duplicate { position } => {
                entry.is_some_and(|entry| entry.position == position)
            }
            Resolution::Expired => id.get_expiry_ms() <= self.execution_time_ms,
            Resolution::Refused(_) => entry.is_none(),
            Resolution::ExpiryTooFar
            | Resolution::Evicted
            | Resolution::Overloaded
            | Resolution::SenderOverloaded
            | Resolution::Stale => true,
        };
        require!(
            is_true,
            StableLog,
            "{id} was resolved as {resolution:?}, but the log has {entry:?}"
        );
        Ok(())
    }

    pub fn check_checkpoint(&mut self, signed: &SignedCheckpoint) -> Result<(), Violation> {
        let SignedCheckpoint { checkpoint, signature } = signed;
        let Checkpoint { height, epoch, log_size, log_root, .. } = *checkpoint;
        if let Some(first) = self.checkpoints.get(&height) {
            require!(first == checkpoint, StableLog, "height {height} has two checkpoints");
            return Ok(());
        }
        let record = self.check_block_hash(height, checkpoint.block_hash)?;
        require!(
            (epoch, log_size, log_root) == (record.epoch, record.log_size, record.log_root),
            StableLog,
            "the checkpoint at height {height} describes another log"
        );
        let group_key = self.model.epochs[epoch.0 as usize].group_key;
        let key = EpochKey { chain_id: self.chain.chain_id, epoch, group_key };
        let is_valid = key.verify(&checkpoint.encode_message(), signature).is_ok();
        require!(
            is_valid,
            OneSetPerEpoch,
            "the key of epoch {epoch} did not sign checkpoint {height}"
        );
        self.checkpoints.insert(height, checkpoint.clone());
        Ok(())
    }

    pub fn count_checkpoints(&self) -> usize {
        self.checkpoints.len()
    }
}
