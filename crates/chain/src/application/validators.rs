//! Who validates the next epoch, and under which parameters.
//!
//! One encryption key without a proof of possession can reveal the group secret. So the chain takes
//! validators only as a [`ProvenSet`], whose members come from the genesis, from a certified snapshot
//! or from [`ProvenValidator::verify`]. The first two skip the proofs, so they work only inside
//! [`load_state`], which no application can call.

use std::any::Any;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::io::{self, Read};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_epoch::Reachability;
use handoff_types::{
    AccountId, Epoch, EpochState, Genesis, GenesisError, Parameters, ProvenKeys, Rejection, Stake,
    TransactionBody, Validator, ValidatorSet,
};

use crate::ExecutionContext;

thread_local! {
    /// Borsh passes no context to a decoder, so the permission to skip the proofs is a thread's state.
    static IS_LOADING_STATE: Cell<bool> = const { Cell::new(false) };
}

/// Runs `load`, which builds an application's state from the chain's own genesis or from a snapshot.
pub(crate) fn load_state<T>(load: impl FnOnce() -> T) -> T {
    /// Restores the previous value, also after a panic.
    struct Guard(bool);
    impl Drop for Guard {
        fn drop(&mut self) {
            IS_LOADING_STATE.set(self.0);
        }
    }
    let _guard = Guard(IS_LOADING_STATE.replace(true));
    load()
}

/// `handoff_staking::Staking` implements this. A [`ProvenSet`] alone is a policy too, without votes.
pub trait ValidatorPolicy: Any {
    /// Returns the set that the next freeze copies. [`ValidatorSet::new`] must accept its members.
    fn get_pending_set(&self) -> &ProvenSet;

    /// Estimates the set that a freeze selects if the system transactions in `changes` execute first. Their
    /// signatures are unverified. A wrong result only lengthens the gate, but it must be a valid set too.
    fn predict_next_set(
        &self,
        _context: &ExecutionContext,
        _changes: &[TransactionBody],
    ) -> ProvenSet {
        self.get_pending_set().clone()
    }

    /// Returns whether `epoch` freezes in the next block, before its duration has passed.
    fn is_freeze_requested(&self, _epoch: Epoch) -> bool {
        false
    }

    /// Returns the members that this block's transactions dropped from the frozen set, whose DKG
    /// then restarts. A member must remain, unless there is a replacement set. It is ignored in any
    /// phase but `Frozen`.
    fn take_dropped_validators(&mut self) -> Vec<AccountId> {
        Vec::new()
    }

    /// Returns the new frozen set, if this block's transactions dropped all members of the old one.
    fn take_replacement_set(&mut self) -> Option<ProvenSet> {
        None
    }

    /// Returns the parameters of `epoch` if they differ from its predecessor's. They must be valid,
    /// must keep `max_expiry_ms` and both periods, and must be fixed from the freeze on.
    fn get_changed_parameters(&self, _epoch: Epoch) -> Option<&Parameters> {
        None
    }

    /// Returns the first epoch that skips the transactions whose signature does not cover the genesis
    /// hash. It must be fixed before that epoch begins.
    fn get_bound_signature_epoch(&self) -> Option<Epoch> {
        None
    }

    /// Runs after a block whose placement has updated the scores in `state`.
    fn record_placement(&mut self, _state: &EpochState) {}

    /// Runs after [`Self::record_placement`] from protocol version 6 on, with that placement's result
    /// for each member of the current set.
    fn record_reachability(&mut self, _state: &EpochState, _results: &[Reachability]) {}

    /// Runs directly before a freeze copies the pending set, from protocol version 6 on. It may take
    /// up to [`MAX_SUSPENSIONS_PER_EPOCH`] members out of that set, and returns them in increasing
    /// order for the epoch's summary. Under an earlier version, it runs only if that set is too large.
    ///
    /// [`MAX_SUSPENSIONS_PER_EPOCH`]: handoff_types::limits::MAX_SUSPENSIONS_PER_EPOCH
    fn suspend_validators(&mut self, _context: &ExecutionContext) -> Vec<AccountId> {
        Vec::new()
    }

    /// Returns the validators that can return to the pending set with their keys. Their nodes keep
    /// those keys, and do not retire.
    fn get_suspended_set(&self) -> Option<&ProvenSet> {
        None
    }
}

/// A validator whose keys have passed their proofs of possession. No method replaces the keys.
///
/// ```compile_fail
/// fn admit_without_proof(set: &mut handoff_chain::ProvenSet, member: handoff_types::Validator) {
///     set.insert_member(member.into());
/// }
/// ```
#[derive(Clone, Debug)]
pub struct ProvenValidator(Validator);

impl ProvenValidator {
    /// Verifies that the holder of `keys` registers them for `account` on this chain. It takes about 1 ms.
    pub fn verify(
        context: &ExecutionContext,
        account: AccountId,
        stake: Stake,
        keys: &ProvenKeys,
        address: String,
    ) -> Result<Self, Rejection> {
        let chain_id = &context.epoch_state.session.chain_id;
        keys.verify(chain_id, &account).map_err(|_| Rejection::InvalidKeyProof)?;
        Ok(Self(Validator { account, stake, keys: keys.keys.clone(), address }))
    }

    pub fn with_stake(self, stake: Stake) -> Self {
        Self(Validator { stake, ..self.0 })
    }

    pub fn with_address(self, address: String) -> Self {
        Self(Validator { address, ..self.0 })
    }
}

impl std::ops::Deref for ProvenValidator {
    type Target = Validator;
    fn deref(&self) -> &Validator {
        &self.0
    }
}

/// Validators with proven keys. It dereferences to a map by account.
///
/// The encoding has no proofs, so it decodes only while the chain calls
/// [`crate::Persistence::decode_chunk`], and on that thread. A transaction that contains one is malformed.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize)]
pub struct ProvenSet(BTreeMap<AccountId, Validator>);

impl BorshDeserialize for ProvenSet {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        if !IS_LOADING_STATE.get() {
            let message =
                "a ProvenSet decodes only from a snapshot; a transaction needs ProvenKeys";
            return Err(io::Error::new(io::ErrorKind::InvalidData, message));
        }
        BTreeMap::deserialize_reader(reader).map(Self)
    }
}

impl ProvenSet {
    /// Returns the validators of epoch 0. It verifies their proofs, except while the chain calls
    /// [`crate::Application::from_genesis`]: a node runs [`Genesis::verify`] on its own genesis.
    pub fn from_genesis(genesis: &Genesis) -> Result<Self, GenesisError> {
        let spec = &genesis.spec;
        let session = if IS_LOADING_STATE.get() { spec.build_session() } else { spec.verify() };
        let validators = session?.recipients;
        let members = validators.get_members().iter();
        Ok(Self(members.map(|member| (member.account, member.clone())).collect()))
    }

    pub fn get_proven_member(&self, account: &AccountId) -> Option<ProvenValidator> {
        self.0.get(account).cloned().map(ProvenValidator)
    }

    pub fn iter_proven_members(&self) -> impl Iterator<Item = ProvenValidator> {
        self.0.values().cloned().map(ProvenValidator)
    }

    /// Returns the member that had the same account.
    pub fn insert_member(&mut self, member: ProvenValidator) -> Option<Validator> {
        self.0.insert(member.account, member.0)
    }

    pub fn remove_member(&mut self, account: &AccountId) -> Option<Validator> {
        self.0.remove(account)
    }

    /// Gives the member of `old_account`, if there is one, the account `new_account`.
    pub fn move_member(&mut self, old_account: &AccountId, new_account: AccountId) {
        if let Some(member) = self.0.remove(old_account) {
            self.0.insert(new_account, Validator { account: new_account, ..member });
        }
    }

    pub(crate) fn build_validator_set(&self) -> ValidatorSet {
        ValidatorSet::new(self.0.values().cloned().collect())
            .expect("the application keeps its sets valid")
    }
}

impl std::ops::Deref for ProvenSet {
    type Target = BTreeMap<AccountId, Validator>;
    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl ValidatorPolicy for ProvenSet {
    fn get_pending_set(&self) -> &ProvenSet {
        self
    }
}
