//! The module's construction, its parts of a snapshot and its responses to the chain.

use std::any::Any;
use std::collections::BTreeMap;
use std::sync::Arc;

use handoff_chain::{
    ApplicationLayout, Chunk, ExecutionContext, ProvenSet, Reachability, Snapshot, ValidatorPolicy,
};
use handoff_types::{
    AccountId, Epoch, EpochState, Feature, Genesis, GenesisError, Parameters, TransactionBody,
};

use crate::drops::Replacement;
use crate::owners::{EpochSet, Owners};
use crate::{Releases, StakeFunds, StakingState};

/// The stakes and the votes. Clones share all data.
#[derive(Clone)]
pub struct Staking {
    pub(crate) state: Arc<StakingState>,
    pub(crate) releases: Releases,
    /// How many of `releases` have been credited.
    pub(crate) released_count: usize,
    /// The number of unreleased items of each account that has one. It is derived from `releases`.
    pub(crate) release_counts: Arc<BTreeMap<AccountId, usize>>,
    /// The members that the current block has dropped from the frozen set. Empty between blocks.
    pub(crate) dropped_accounts: Vec<AccountId>,
    /// The frozen set that follows the current block. `None` between blocks.
    pub(crate) replacement: Option<Replacement>,
}

impl Staking {
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, GenesisError> {
        let state = StakingState {
            pending_set: ProvenSet::from_genesis(genesis)?,
            ..StakingState::default()
        };
        Ok(Self::new(Arc::new(state), Releases::default(), 0))
    }

    /// `queue` and `queue_offset` are those of [`handoff_chain::ApplicationChunks`].
    pub fn restore_snapshot(
        state: Arc<StakingState>,
        queue: Vec<Chunk>,
        queue_offset: usize,
    ) -> Option<Self> {
        Some(Self::new(state, Releases::from_chunks(queue)?, queue_offset))
    }

    fn new(state: Arc<StakingState>, releases: Releases, released_count: usize) -> Self {
        let mut release_counts = BTreeMap::new();
        for release in releases.iter_from(released_count) {
            *release_counts.entry(release.account).or_default() += 1;
        }
        Self {
            state,
            releases,
            released_count,
            release_counts: Arc::new(release_counts),
            dropped_accounts: Vec::new(),
            replacement: None,
        }
    }

    /// Returns `None` if the application of `state` has another validator policy.
    pub fn find_in_snapshot(state: &Snapshot) -> Option<&Self> {
        (state.get_validator_policy() as &dyn Any).downcast_ref()
    }

    /// Returns what the application stores at the end of its value.
    pub fn get_state(&self) -> &Arc<StakingState> {
        &self.state
    }

    /// Returns the layout of a state with this module's queue and an empty table.
    pub fn get_layout(&self) -> ApplicationLayout {
        ApplicationLayout {
            queue_chunk_count: self.releases.get_chunk_count(),
            queue_offset: self.released_count,
            ..ApplicationLayout::default()
        }
    }

    /// [`Releases::decode_chunk`] decodes the result.
    pub fn get_queue_chunk(&self, chunk_index: u32) -> Option<Chunk> {
        self.releases.get_chunk(chunk_index)
    }

    /// Removes the members whose time has come, and credits `funds` with the stake that has unbonded.
    pub fn begin_block(&mut self, context: &ExecutionContext, funds: &mut dyn StakeFunds) {
        if context.has_feature(Feature::MembershipScopedRecords) {
            self.clear_former_inactivity(context.epoch_state);
        }
        self.remove_departing_members(context);
        self.release_unbonded_stake(context, funds);
    }

    /// Whether `account` has a validator in any set, or unbonding stake.
    pub fn has_owner(&self, state: &EpochState, account: &AccountId) -> bool {
        self.has_validator(state, account) || self.release_counts.contains_key(account)
    }

    /// Returns the account to which each owner has offered its validator.
    pub fn get_ownership_offers(&self) -> &BTreeMap<AccountId, AccountId> {
        &self.state.owners.offers
    }

    /// Whether `account` names or owns a member of the previous, current or frozen set.
    pub(crate) fn is_in_epoch_set(&self, state: &EpochState, account: &AccountId) -> bool {
        EpochSet::iter_sets(state).any(|set| {
            set.validators.find_account(account).is_some()
                || self.get_owners().find_member(set, account).is_some()
        })
    }

    pub(crate) fn get_owners(&self) -> &Owners {
        &self.state.owners
    }

    /// Copies the state if a snapshot shares it.
    pub(crate) fn make_state_mut(&mut self) -> &mut StakingState {
        Arc::make_mut(&mut self.state)
    }
}

impl ValidatorPolicy for Staking {
    fn get_pending_set(&self) -> &ProvenSet {
        &self.state.pending_set
    }

    fn predict_next_set(
        &self,
        context: &ExecutionContext,
        changes: &[TransactionBody],
    ) -> ProvenSet {
        self.predict_members(context, changes)
    }

    fn is_freeze_requested(&self, epoch: Epoch) -> bool {
        self.state.requested_freeze_epoch == Some(epoch)
    }

    fn take_dropped_validators(&mut self) -> Vec<AccountId> {
        std::mem::take(&mut self.dropped_accounts)
    }

    fn take_replacement_set(&mut self) -> Option<ProvenSet> {
        let Replacement { epoch, members } = self.replacement.take()?;
        // The new set names each member by its present owner.
        self.make_state_mut().owners.changed_owners.retain(|(set_epoch, _), _| *set_epoch != epoch);
        Some(members)
    }

    fn get_changed_parameters(&self, epoch: Epoch) -> Option<&Parameters> {
        self.state.governance.scheduled_parameters.get(&epoch)
    }

    fn get_bound_signature_epoch(&self) -> Option<Epoch> {
        self.state.bound_signature_epoch
    }

    fn record_placement(&mut self, state: &EpochState) {
        self.count_unreachable_members(state);
    }

    fn record_reachability(&mut self, state: &EpochState, results: &[Reachability]) {
        self.count_inactive_epochs(state, results);
    }

    fn suspend_validators(&mut self, context: &ExecutionContext) -> Vec<AccountId> {
        self.suspend_members(context)
    }

    fn get_suspended_set(&self) -> Option<&ProvenSet> {
        Some(&self.get_suspensions().members)
    }
}
