//! What the owners of the validators decide by vote.

use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limited::read_list;
use crate::limits::MAX_PROPOSAL_ACCOUNTS;
use crate::{
    AccountId, Amount, Epoch, Feature, GenesisError, Parameters, ProtocolVersion, Stake,
    TransactionError,
};

/// A proposal is identified by its content, and its first vote opens it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(tag = "type", rename_all = "snake_case", deny_unknown_fields)]
pub enum Proposal {
    /// Drops `accounts` from the frozen set of `epoch`, whose handoff is late.
    Drop {
        epoch: Epoch,
        #[borsh(deserialize_with = "read_list::<_, MAX_PROPOSAL_ACCOUNTS>")]
        accounts: Vec<AccountId>,
    },
    /// Acts as a leave of each of `accounts`.
    Remove {
        #[borsh(deserialize_with = "read_list::<_, MAX_PROPOSAL_ACCOUNTS>")]
        accounts: Vec<AccountId>,
    },
    /// Approves one join of `account` with at most `stake`. A stake of 0 revokes the approval.
    Admit { account: AccountId, stake: Stake },
    /// Changes parameters at a handoff.
    SetParameters { changes: ParameterChanges },
    /// Freezes `epoch`, the current one, in the block after the deciding vote.
    FreezeNow { epoch: Epoch },
    /// From a handoff on, executes only transactions whose signature covers the genesis hash.
    RequireBoundSignatures {},
}

impl Proposal {
    /// As the only account of a `Drop`, it names every member of the frozen set. It has small order,
    /// so it owns no validator.
    pub const ALL_MEMBERS: AccountId = crate::PublicKey([0; 32]);

    /// Returns the first protocol version whose blocks may contain a vote for this proposal.
    pub(crate) fn get_first_version(&self) -> ProtocolVersion {
        match self {
            Self::SetParameters { changes } if changes.max_inactive_epochs.is_some() => {
                Feature::Suspension.get_first_version()
            }
            _ => ProtocolVersion::V1,
        }
    }

    /// The accounts must be sorted, so that votes for the same accounts are for one proposal.
    pub(crate) fn check_form(&self) -> Result<(), TransactionError> {
        match self {
            Self::Drop { accounts, .. } | Self::Remove { accounts }
                if !(1..=MAX_PROPOSAL_ACCOUNTS).contains(&accounts.len())
                    || !accounts.is_sorted_by(|first, second| first < second) =>
            {
                Err(TransactionError::ProposalAccounts(accounts.len()))
            }
            _ => Ok(()),
        }
    }
}

/// Each precedes its parameter. No encoding of `has_stake_limits`, or of its change, begins with one.
const ACCOUNT_FEE_MARKER: u8 = 2;
const MAX_INACTIVE_EPOCHS_MARKER: u8 = 3;

/// The parameters that release 0.5.0 lacks. Those that are present precede `has_stake_limits`, that
/// release's last field, so values without them keep their bytes.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) struct AddedParameters {
    pub account_fee: Option<Amount>,
    pub max_inactive_epochs: Option<u32>,
}

impl AddedParameters {
    pub fn write_before(
        self,
        has_stake_limits: impl BorshSerialize,
        writer: &mut impl Write,
    ) -> io::Result<()> {
        if let Some(fee) = self.account_fee {
            BorshSerialize::serialize(&(ACCOUNT_FEE_MARKER, fee), writer)?;
        }
        if let Some(count) = self.max_inactive_epochs {
            BorshSerialize::serialize(&(MAX_INACTIVE_EPOCHS_MARKER, count), writer)?;
        }
        has_stake_limits.serialize(writer)
    }

    /// Returns the parameters, and the `has_stake_limits` that follows them.
    pub fn read_before<T: BorshDeserialize>(reader: &mut impl Read) -> io::Result<(Self, T)> {
        let mut added = Self { account_fee: None, max_inactive_epochs: None };
        let mut next_byte = u8::deserialize_reader(reader)?;
        if next_byte == ACCOUNT_FEE_MARKER {
            added.account_fee = Some(Amount::deserialize_reader(reader)?);
            next_byte = u8::deserialize_reader(reader)?;
        }
        if next_byte == MAX_INACTIVE_EPOCHS_MARKER {
            added.max_inactive_epochs = Some(u32::deserialize_reader(reader)?);
            next_byte = u8::deserialize_reader(reader)?;
        }
        Ok((added, T::deserialize_reader(&mut [next_byte].as_slice().chain(reader))?))
    }
}

macro_rules! define_parameter_changes {
    ($($name:ident: $type:ty),* $(,)?) => {
        /// New values for some of the parameters. The trusting period, the unbonding period and
        /// `max_expiry_ms` cannot change, because clients take them from genesis.
        #[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
        #[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
        #[serde(deny_unknown_fields)]
        pub struct ParameterChanges {
            $(#[serde(default, skip_serializing_if = "Option::is_none")] pub $name: Option<$type>,)*
            #[serde(default, skip_serializing_if = "Option::is_none")]
            pub has_stake_limits: Option<bool>,
            #[serde(default, skip_serializing_if = "Option::is_none")]
            pub account_fee: Option<Amount>,
            /// A vote with it needs protocol version 6.
            #[serde(default, skip_serializing_if = "Option::is_none")]
            pub max_inactive_epochs: Option<u32>,
        }

        impl BorshSerialize for ParameterChanges {
            fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
                $(BorshSerialize::serialize(&self.$name, writer)?;)*
                let Self { account_fee, max_inactive_epochs, .. } = *self;
                AddedParameters { account_fee, max_inactive_epochs }
                    .write_before(self.has_stake_limits, writer)
            }
        }

        impl BorshDeserialize for ParameterChanges {
            fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
                $(let $name = BorshDeserialize::deserialize_reader(reader)?;)*
                let (AddedParameters { account_fee, max_inactive_epochs }, has_stake_limits) =
                    AddedParameters::read_before(reader)?;
                Ok(Self { $($name,)* has_stake_limits, account_fee, max_inactive_epochs })
            }
        }

        impl ParameterChanges {
            /// The caller must validate the result.
            pub fn apply_to(&self, parameters: &Parameters) -> Parameters {
                Parameters {
                    $($name: self.$name.unwrap_or(parameters.$name),)*
                    has_stake_limits: self.has_stake_limits.unwrap_or(parameters.has_stake_limits),
                    account_fee: self.account_fee.unwrap_or(parameters.account_fee),
                    max_inactive_epochs: (self.max_inactive_epochs)
                        .unwrap_or(parameters.max_inactive_epochs),
                    ..*parameters
                }
            }
        }
    };
}

impl ParameterChanges {
    /// Checks the ranges that hold whatever the other parameters of a chain are.
    pub fn check_ranges(&self) -> Result<(), GenesisError> {
        self.apply_to(&Parameters::build_least_restrictive()).validate()
    }

    /// Checks `parameters` with these changes. A changed limit on the number of validators must
    /// hold for the `validator_count` members of the pending set.
    pub fn check_changes(
        &self,
        parameters: &Parameters,
        validator_count: usize,
    ) -> Result<(), GenesisError> {
        self.apply_to(parameters).validate()?;
        let min_count = self.min_validators.filter(|count| usize::from(*count) > validator_count);
        let max_count = self.max_validators.filter(|count| usize::from(*count) < validator_count);
        let (name, actual) = match (min_count, max_count) {
            (Some(actual), _) => ("min_validators", actual),
            (_, Some(actual)) => ("max_validators", actual),
            _ => return Ok(()),
        };
        Err(GenesisError::ValidatorCount { name, actual, validator_count })
    }
}

define_parameter_changes!(
    epoch_duration_ms: u64,
    checkpoint_interval_ms: u64,
    min_stake: Stake,
    min_validators: u16,
    max_validators: u16,
    leader_term_rounds: u64,
    block_interval_ms: u64,
    min_round_timeout_ms: u64,
    transaction_fee: Amount,
    requires_join_approval: bool,
);
