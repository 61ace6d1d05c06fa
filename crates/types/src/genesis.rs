//! The genesis file: protocol parameters, the first validators and their DKG transcript.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{CryptoError, Hash, Randomness, Transcript};
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize};
use serde_json::value::{RawValue, Value};

use crate::limits::MAX_VALIDATORS;
use crate::proposal::AddedParameters;
use crate::{
    AccountId, Amount, ChainId, Domain, Epoch, KeySession, ProtocolVersion, ProvenKeys, Stake,
    Validator, ValidatorSet, ValidatorSetError,
};

pub const GENESIS_FORMAT_VERSION: u32 = 1;
const OMITTED_BLOCK_INTERVAL_MS: u64 = 30;
const OMITTED_LEADER_TERM_ROUNDS: u64 = 64;
const DAY_MS: u64 = 24 * 60 * 60 * 1000;
const MAX_UNBONDING_PERIOD_MS: u64 = 3650 * DAY_MS;
const MAX_ROUND_TIMEOUT_MS: u64 = 60_000;
/// With one epoch, a restart during the epoch's last placement would cause a suspension.
const MIN_INACTIVE_EPOCHS: u32 = 2;
/// How many hexadecimal digits of a hash [`GenesisSpec::append_name_suffix`] uses.
const NAME_SUFFIX_DIGIT_COUNT: usize = 32;

/// The rules that all nodes of a chain share.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(default, deny_unknown_fields)]
pub struct Parameters {
    /// From an epoch's start to its freeze.
    pub epoch_duration_ms: u64,
    /// From the switch that releases stake to its return to the owner's balance.
    pub unbonding_period_ms: u64,
    /// How long light clients and lagging nodes trust a group key.
    pub trusting_period_ms: u64,
    pub checkpoint_interval_ms: u64,
    /// How far after its block's timestamp a transaction may expire.
    pub max_expiry_ms: u64,
    pub min_stake: Stake,
    pub min_validators: u16,
    pub max_validators: u16,
    /// How many rounds one leader may propose in before the next takes over.
    pub leader_term_rounds: u64,
    /// The shortest time between two blocks that carry transactions.
    pub block_interval_ms: u64,
    /// The margin that a commit gets beyond its round trips. Other timeouts scale with it.
    pub min_round_timeout_ms: u64,
    /// What each log entry costs its sender. Omitted if it is 0.
    #[serde(skip_serializing_if = "is_zero")]
    pub transaction_fee: Amount,
    /// Whether a join needs a passed `admit` proposal. Omitted if it is false.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub requires_join_approval: bool,
    /// Whether new, inactive and very small stakes are limited. Omitted if it is true. Only tests
    /// of late handoffs need false (`journal/decisions/stake-limits.md`).
    #[serde(skip_serializing_if = "Clone::clone")]
    pub has_stake_limits: bool,
    /// What a transfer that creates its recipient pays instead of a lower `transaction_fee`. With 0,
    /// which is omitted, the ledger derives it from the supply once the free accounts are used.
    #[serde(skip_serializing_if = "is_zero")]
    pub account_fee: Amount,
    /// A validator that is unreachable in this many epochs is suspended. It is at least 2, or 0, which
    /// is omitted and suspends nobody. It has no effect before protocol version 6.
    #[serde(skip_serializing_if = "is_zero")]
    pub max_inactive_epochs: u32,
}

fn is_zero<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}

/// The values of the last five parameters that release 0.3.0 implies.
const DEFAULT_EXTENSION: (Amount, bool, bool, AddedParameters) =
    (Amount(0), false, true, AddedParameters { account_fee: None, max_inactive_epochs: None });
/// Precedes other values of them. It is not a valid `epoch_duration_ms`, which otherwise comes first.
const EXTENSION_MARKER: u64 = 0;

/// Parameters that release 0.3.0 can express keep its bytes, and so their genesis hash.
impl BorshSerialize for Parameters {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self { transaction_fee, requires_join_approval, has_stake_limits, .. } = *self;
        let added = AddedParameters {
            account_fee: Some(self.account_fee).filter(|fee| !is_zero(fee)),
            max_inactive_epochs: Some(self.max_inactive_epochs).filter(|count| !is_zero(count)),
        };
        if (transaction_fee, requires_join_approval, has_stake_limits, added) != DEFAULT_EXTENSION {
            let fields = (EXTENSION_MARKER, transaction_fee, requires_join_approval);
            BorshSerialize::serialize(&fields, writer)?;
            added.write_before(has_stake_limits, writer)?;
        }
        let fields = (
            (self.epoch_duration_ms, self.unbonding_period_ms, self.trusting_period_ms),
            (self.checkpoint_interval_ms, self.max_expiry_ms),
            (self.min_stake, self.min_validators, self.max_validators),
            (self.leader_term_rounds, self.block_interval_ms, self.min_round_timeout_ms),
        );
        BorshSerialize::serialize(&fields, writer)
    }
}

impl BorshDeserialize for Parameters {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (mut extension, mut epoch_duration_ms) =
            (DEFAULT_EXTENSION, u64::deserialize_reader(reader)?);
        if epoch_duration_ms == EXTENSION_MARKER {
            let (transaction_fee, requires_join_approval) =
                BorshDeserialize::deserialize_reader(reader)?;
            let (added, has_stake_limits) = AddedParameters::read_before(reader)?;
            extension = (transaction_fee, requires_join_approval, has_stake_limits, added);
            epoch_duration_ms = u64::deserialize_reader(reader)?;
            if extension == DEFAULT_EXTENSION
                || added.account_fee == Some(Amount(0))
                || added.max_inactive_epochs == Some(0)
            {
                return Err(io::Error::other("the default parameter extension must be omitted"));
            }
        }
        let (transaction_fee, requires_join_approval, has_stake_limits, added) = extension;
        Ok(Self {
            epoch_duration_ms,
            unbonding_period_ms: u64::deserialize_reader(reader)?,
            trusting_period_ms: u64::deserialize_reader(reader)?,
            checkpoint_interval_ms: u64::deserialize_reader(reader)?,
            max_expiry_ms: u64::deserialize_reader(reader)?,
            min_stake: Stake::deserialize_reader(reader)?,
            min_validators: u16::deserialize_reader(reader)?,
            max_validators: u16::deserialize_reader(reader)?,
            leader_term_rounds: u64::deserialize_reader(reader)?,
            block_interval_ms: u64::deserialize_reader(reader)?,
            min_round_timeout_ms: u64::deserialize_reader(reader)?,
            transaction_fee,
            requires_join_approval,
            has_stake_limits,
            account_fee: added.account_fee.unwrap_or_default(),
            max_inactive_epochs: added.max_inactive_epochs.unwrap_or_default(),
        })
    }
}

impl Default for Parameters {
    fn default() -> Self {
        Self {
            epoch_duration_ms: 2 * 60 * 60 * 1000,
            unbonding_period_ms: 21 * DAY_MS,
            trusting_period_ms: 14 * DAY_MS,
            checkpoint_interval_ms: 1000,
            max_expiry_ms: 5 * 60 * 1000,
            min_stake: Stake(1),
            min_validators: 1,
            max_validators: 1000,
            leader_term_rounds: 400,
            block_interval_ms: 25,
            min_round_timeout_ms: 250,
            transaction_fee: Amount(0),
            requires_join_approval: false,
            has_stake_limits: true,
            account_fee: Amount(0),
            max_inactive_epochs: 0,
        }
    }
}

/// The value of a parameter that a genesis file omits is part of the file's format, and does not
/// follow the default for a new chain.
fn deserialize_stored_parameters<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Parameters, D::Error> {
    // The text is parsed twice, because a `Value` would hide a repeated key.
    let text = Box::<RawValue>::deserialize(deserializer)?;
    let mut parameters: Parameters = serde_json::from_str(text.get()).map_err(D::Error::custom)?;
    let fields: Value = serde_json::from_str(text.get()).map_err(D::Error::custom)?;
    if fields.get("block_interval_ms").is_none() {
        parameters.block_interval_ms = OMITTED_BLOCK_INTERVAL_MS;
    }
    if fields.get("leader_term_rounds").is_none() {
        parameters.leader_term_rounds = OMITTED_LEADER_TERM_ROUNDS;
    }
    Ok(parameters)
}

#[derive(Debug, thiserror::Error)]
pub enum GenesisError {
    #[error("format_version is {0}, but this release reads {GENESIS_FORMAT_VERSION}")]
    Version(u32),
    #[error("{name} is {actual}, but must be from {min} to {max}")]
    Range { name: &'static str, actual: u64, min: u64, max: u64 },
    #[error("{name} is {actual}, but the pending set has {validator_count} members")]
    ValidatorCount { name: &'static str, actual: u16, validator_count: usize },
    #[error("this genesis is for {actual}, but this program runs {expected}")]
    Application { expected: String, actual: String },
    #[error(transparent)]
    Validators(#[from] ValidatorSetError),
    #[error(
        "the key proofs of validator {account} are invalid for this chain name, or the specification was edited: {cause}"
    )]
    KeyProof { account: AccountId, cause: CryptoError },
    #[error("the transcript is invalid for this specification: {0}")]
    Transcript(CryptoError),
}

fn check_range(name: &'static str, actual: u64, min: u64, max: u64) -> Result<(), GenesisError> {
    let is_in_range = (min..=max).contains(&actual);
    if is_in_range { Ok(()) } else { Err(GenesisError::Range { name, actual, min, max }) }
}

impl Parameters {
    /// Returns values that leave each parameter its widest range.
    pub(crate) fn build_least_restrictive() -> Self {
        Self {
            unbonding_period_ms: MAX_UNBONDING_PERIOD_MS,
            trusting_period_ms: MAX_UNBONDING_PERIOD_MS - 1,
            max_validators: MAX_VALIDATORS as u16,
            block_interval_ms: 1,
            min_round_timeout_ms: MAX_ROUND_TIMEOUT_MS,
            ..Self::default()
        }
    }

    /// Returns the `max_inactive_epochs` of a new chain: the number of epochs in a day.
    pub fn compute_default_inactive_epochs(&self) -> u32 {
        (DAY_MS.div_ceil(self.epoch_duration_ms.max(1)) as u32).max(MIN_INACTIVE_EPOCHS)
    }

    pub fn validate(&self) -> Result<(), GenesisError> {
        if let count @ 1.. = self.max_inactive_epochs {
            let (min, max) = (MIN_INACTIVE_EPOCHS.into(), u32::MAX.into());
            check_range("max_inactive_epochs, unless it is 0,", count.into(), min, max)?;
        }
        check_range("unbonding_period_ms", self.unbonding_period_ms, 2, MAX_UNBONDING_PERIOD_MS)?;
        check_range(
            "trusting_period_ms",
            self.trusting_period_ms,
            1,
            self.unbonding_period_ms - 1,
        )?;
        check_range("epoch_duration_ms", self.epoch_duration_ms, 1, self.trusting_period_ms / 2)?;
        check_range("checkpoint_interval_ms", self.checkpoint_interval_ms, 100, 60_000)?;
        check_range("max_expiry_ms", self.max_expiry_ms, 1000, DAY_MS)?;
        check_range("min_stake", self.min_stake.0, 1, u64::MAX)?;
        check_range("max_validators", self.max_validators.into(), 1, MAX_VALIDATORS as u64)?;
        check_range("min_validators", self.min_validators.into(), 1, self.max_validators.into())?;
        check_range("leader_term_rounds", self.leader_term_rounds, 1, 1 << 20)?;
        check_range("min_round_timeout_ms", self.min_round_timeout_ms, 50, MAX_ROUND_TIMEOUT_MS)?;
        check_range("block_interval_ms", self.block_interval_ms, 1, self.min_round_timeout_ms / 2)
    }
}

/// A genesis validator's contribution to the specification.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Registration {
    pub account: AccountId,
    /// Bonded at genesis, in addition to any balance of `account`.
    pub stake: Stake,
    pub keys: ProvenKeys,
    pub address: String,
}

/// Everything that the genesis validators agree on before they deal.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct GenesisSpec {
    pub format_version: u32,
    pub chain_name: String,
    /// Starts the trusting period of the genesis key.
    pub created_at_ms: u64,
    #[serde(deserialize_with = "deserialize_stored_parameters")]
    pub parameters: Parameters,
    pub validators: Vec<Registration>,
    /// [`hash_balances`] of the opening balances, which are in a file of their own.
    pub balances_hash: Hash,
    /// The name of the state machine. The ledger has none, so release 0.3.0's files keep their hash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "write_if_present")]
    pub application: Option<String>,
    /// The version of epoch 0. The files of releases up to 0.5.0 have none, and keep their hash.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[borsh(serialize_with = "write_if_present")]
    pub protocol_version: Option<ProtocolVersion>,
}

fn write_if_present(
    value: &Option<impl BorshSerialize>,
    writer: &mut impl Write,
) -> io::Result<()> {
    value.iter().try_for_each(|value| BorshSerialize::serialize(value, writer))
}

/// Hashes the opening balances in the order of their file.
pub fn hash_balances(balances: &[(AccountId, Amount)]) -> Hash {
    let mut hasher = BalancesHasher::default();
    balances.iter().for_each(|row| hasher.add_row(row));
    hasher.finish()
}

/// Computes [`hash_balances`] of rows that arrive in parts.
pub struct BalancesHasher(handoff_crypto::Hasher);

impl Default for BalancesHasher {
    fn default() -> Self {
        let mut hasher = handoff_crypto::Hasher::default();
        hasher.update(Domain::Balances.get_tag());
        Self(hasher)
    }
}

impl BalancesHasher {
    #[inline]
    pub fn add_row(&mut self, (account, balance): &(AccountId, Amount)) {
        self.0.update(&account.0);
        self.0.update(&balance.0.to_le_bytes());
    }

    pub fn finish(self) -> Hash {
        self.0.finish()
    }
}

impl GenesisSpec {
    pub fn get_chain_id(&self) -> ChainId {
        ChainId::from_name(&self.chain_name)
    }

    pub fn compute_hash(&self) -> Hash {
        Domain::GenesisSpec.hash(self)
    }

    /// Appends a hash of this specification to `chain_name`, so that no other specification gets
    /// the same chain id.
    pub fn append_name_suffix(self) -> Self {
        let suffix = &self.compute_hash().to_string()[..NAME_SUFFIX_DIGIT_COUNT];
        Self { chain_name: format!("{}-{suffix}", self.chain_name), ..self }
    }

    /// Returns `chain_name` without its suffix, or `None` unless this specification is a result of
    /// [`GenesisSpec::append_name_suffix`].
    pub fn find_base_name(&self) -> Option<&str> {
        let (base_name, _) = self.chain_name.rsplit_once('-')?;
        let expected = Self { chain_name: base_name.into(), ..self.clone() }.append_name_suffix();
        (expected.chain_name == self.chain_name).then_some(base_name)
    }

    /// Returns the chain id, unless another specification can have it too.
    pub fn find_unique_chain_id(&self) -> Option<ChainId> {
        self.find_base_name().map(|_| self.get_chain_id())
    }

    /// `expected` is the name of the caller's application, or `None` for the ledger.
    pub fn check_application(&self, expected: Option<&str>) -> Result<(), GenesisError> {
        let describe = |name: Option<&str>| {
            name.map_or("the ledger".into(), |name| format!("the application {name:?}"))
        };
        match self.application.as_deref() {
            actual if actual == expected => Ok(()),
            actual => Err(GenesisError::Application {
                expected: describe(expected),
                actual: describe(actual),
            }),
        }
    }

    /// Checks everything but the key proofs, and returns the session of the genesis key.
    pub fn build_session(&self) -> Result<KeySession, GenesisError> {
        if self.format_version != GENESIS_FORMAT_VERSION {
            return Err(GenesisError::Version(self.format_version));
        }
        if let Some(ProtocolVersion(number)) = self.protocol_version {
            let (min, max) = (ProtocolVersion::OLDEST_SPOKEN.0.into(), u8::MAX.into());
            check_range("protocol_version", number.into(), min, max)?;
        }
        self.parameters.validate()?;
        let Parameters { min_validators, max_validators, min_stake, .. } = self.parameters;
        let count = self.validators.len() as u64;
        check_range("the validator count", count, min_validators.into(), max_validators.into())?;
        let mut members = Vec::new();
        for Registration { account, stake, keys, address } in self.validators.iter().cloned() {
            check_range("a validator's stake", stake.0, min_stake.0, u64::MAX)?;
            members.push(Validator { account, stake, keys: keys.keys, address });
        }
        let set = Arc::new(ValidatorSet::new(members)?);
        Ok(KeySession::new(self.get_chain_id(), Epoch(0), self.compute_hash(), set.clone(), set))
    }

    /// Like [`GenesisSpec::build_session`], and verifies every proof of possession.
    pub fn verify(&self) -> Result<KeySession, GenesisError> {
        let session = self.build_session()?;
        // Registrations precede the specification, so their proofs cannot cover the suffix.
        let registered_id = self.find_base_name().map_or(session.chain_id, ChainId::from_name);
        for Registration { account, keys, .. } in &self.validators {
            keys.verify(&registered_id, account)
                .map_err(|cause| GenesisError::KeyProof { account: *account, cause })?;
        }
        Ok(session)
    }
}

/// The root of trust of a chain.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(deny_unknown_fields)]
pub struct Genesis {
    pub spec: GenesisSpec,
    #[serde(with = "crate::hex_encoded")]
    #[cfg_attr(feature = "schema", schema(value_type = String))]
    pub transcript: Arc<Transcript>,
}

impl Genesis {
    /// The `previous_hash` of the first handoff statement and the parent of the first block.
    pub fn compute_hash(&self) -> Hash {
        Domain::Genesis.hash(&(self.spec.compute_hash(), self.transcript.get_hash()))
    }

    pub fn verify(&self, randomness: &mut Randomness) -> Result<(), GenesisError> {
        let session = self.spec.verify()?.build_dkg_session();
        session
            .verify_transcript(&self.transcript, randomness)
            .map_err(GenesisError::Transcript)?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::deserialize_stored_parameters;

    #[test]
    fn omitted_parameters_of_a_genesis_file_keep_their_first_defaults() {
        for (text, expected) in [
            ("{}", (30, 64)),
            (r#"{"block_interval_ms": 25}"#, (25, 64)),
            (r#"{"leader_term_rounds": 400}"#, (30, 400)),
        ] {
            let deserializer = &mut serde_json::Deserializer::from_str(text);
            let parameters =
                deserialize_stored_parameters(deserializer).expect("the text is valid");
            assert_eq!((parameters.block_interval_ms, parameters.leader_term_rounds), expected);
        }
    }
}
