//! Validators and stake-weighted sets of them.

use std::collections::BTreeMap;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{ConsensusKeyTable, Hash, PublicKey};
use serde::{Deserialize, Serialize};

use crate::limits::{MAX_ADDRESS_BYTES, MAX_VALIDATORS};
use crate::{AccountId, Domain, Peer, Stake, ValidatorIndex, ValidatorKeys};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
pub struct Validator {
    /// The owner's account, which identifies the validator across key rotations.
    pub account: AccountId,
    pub stake: Stake,
    pub keys: ValidatorKeys,
    /// `host:port` for peer connections.
    pub address: String,
}

/// The ledger's rule for an address, which stored sets and log entries have passed. Input from a
/// user must also pass [`crate::check_dialable_address`].
pub fn is_valid_address(address: &str) -> bool {
    let is_host_byte = |byte: u8| byte.is_ascii_alphanumeric() || b".-_:[]".contains(&byte);
    address.len() <= MAX_ADDRESS_BYTES
        && address.rsplit_once(':').is_some_and(|(host, port)| {
            !host.is_empty()
                && host.bytes().all(is_host_byte)
                && port.parse::<std::num::NonZeroU16>().is_ok()
        })
}

#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ValidatorSetError {
    #[error("a validator set needs 1 to {MAX_VALIDATORS} members, found {0}")]
    Size(usize),
    #[error("validator {0} has no stake")]
    ZeroStake(AccountId),
    #[error("validator {0} repeats the account or a key of another validator")]
    Duplicate(AccountId),
    #[error("the address of validator {0} is not host:port")]
    Address(AccountId),
}

/// A fraction of a set's total stake that must be strictly exceeded.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Threshold {
    /// Includes an honest validator.
    OneThird,
    /// Enough dealers for a transcript.
    OneHalf,
    /// A quorum: any two share an honest validator.
    TwoThirds,
    /// The support that a new protocol version needs. Unlike the others, exactly this share suffices.
    FiveSixths,
}

impl Threshold {
    /// `total_stake` must be positive.
    pub fn compute_required_stake(self, total_stake: u128) -> u128 {
        1 + match self {
            Self::OneThird => total_stake / 3,
            Self::OneHalf => total_stake / 2,
            Self::TwoThirds => total_stake * 2 / 3,
            Self::FiveSixths => (total_stake * 5 - 1) / 6,
        }
    }
}

/// The validators of one epoch, ordered by account, with distinct keys and positive stakes.
#[derive(Clone)]
pub struct ValidatorSet {
    members: Vec<Validator>,
    hash: Hash,
    total_stake: u128,
    index_by_identity: BTreeMap<PublicKey, ValidatorIndex>,
    key_table: Arc<ConsensusKeyTable>,
}

impl ValidatorSet {
    pub fn new(mut members: Vec<Validator>) -> Result<Self, ValidatorSetError> {
        if members.is_empty() || members.len() > MAX_VALIDATORS {
            return Err(ValidatorSetError::Size(members.len()));
        }
        members.sort_by_key(|member| member.account);
        let mut seen = std::collections::HashSet::new();
        for Validator { account, stake, keys, address } in &members {
            let values: [&[u8]; 4] =
                [&account.0, &keys.identity_key.0, &keys.consensus_key.0, &keys.encryption_key.0];
            if !values.into_iter().enumerate().all(|value| seen.insert(value)) {
                return Err(ValidatorSetError::Duplicate(*account));
            }
            if stake.0 == 0 {
                return Err(ValidatorSetError::ZeroStake(*account));
            }
            if !is_valid_address(address) {
                return Err(ValidatorSetError::Address(*account));
            }
        }
        Ok(Self {
            hash: Domain::ValidatorSet.hash(&members),
            total_stake: members.iter().map(|member| u128::from(member.stake.0)).sum(),
            index_by_identity: members
                .iter()
                .map(|member| member.keys.identity_key)
                .zip(0..)
                .collect(),
            key_table: Arc::new(ConsensusKeyTable::new(
                members.iter().map(|member| member.keys.consensus_key),
            )),
            members,
        })
    }

    pub fn get_members(&self) -> &[Validator] {
        &self.members
    }

    pub fn get_hash(&self) -> Hash {
        self.hash
    }

    pub fn get_total_stake(&self) -> u128 {
        self.total_stake
    }

    pub fn get_key_table(&self) -> &ConsensusKeyTable {
        &self.key_table
    }

    /// The smallest stake that exceeds `threshold`.
    pub fn get_required_stake(&self, threshold: Threshold) -> u128 {
        threshold.compute_required_stake(self.total_stake)
    }

    /// Sums the stake at `indices`, which must be distinct and in range.
    pub fn sum_stake(&self, indices: impl IntoIterator<Item = ValidatorIndex>) -> u128 {
        indices.into_iter().map(|index| u128::from(self[index].stake.0)).sum()
    }

    /// Lists all indices by descending stake.
    pub fn order_by_stake(&self) -> Vec<ValidatorIndex> {
        let mut order: Vec<_> = (0..self.get_members().len() as ValidatorIndex).collect();
        order.sort_by_key(|index| std::cmp::Reverse(self[*index].stake));
        order
    }

    /// Returns the highest value that more than 1/3 of the stake, and so an honest validator, reaches.
    /// Each validator has at most one of `values`.
    pub fn find_confirmed_value<T: Ord>(
        &self,
        values: impl IntoIterator<Item = (T, ValidatorIndex)>,
    ) -> Option<T> {
        let mut values = Vec::from_iter(values);
        values.sort_unstable();
        let mut stake = 0;
        values.into_iter().rev().find_map(|(value, index)| {
            stake += self.sum_stake([index]);
            (stake >= self.get_required_stake(Threshold::OneThird)).then_some(value)
        })
    }

    pub fn find_identity(&self, identity_key: &PublicKey) -> Option<ValidatorIndex> {
        self.index_by_identity.get(identity_key).copied()
    }

    pub fn find_peer(&self, peer: &Peer) -> Option<ValidatorIndex> {
        peer.get_identities().iter().find_map(|identity_key| self.find_identity(identity_key))
    }

    pub fn find_account(&self, account: &AccountId) -> Option<ValidatorIndex> {
        let index = self.members.binary_search_by_key(account, |member| member.account).ok()?;
        Some(index as ValidatorIndex)
    }

    pub fn iter_identities(&self) -> impl Iterator<Item = PublicKey> + '_ {
        self.members.iter().map(|member| member.keys.identity_key)
    }

    /// Maps `seed` to a member, with probability proportional to stake.
    pub fn sample_by_stake(&self, seed: &Hash) -> ValidatorIndex {
        let mut remaining =
            u128::from_le_bytes(std::array::from_fn(|index| seed.0[index])) % self.total_stake;
        for (member, index) in self.members.iter().zip(0..) {
            match remaining.checked_sub(member.stake.0.into()) {
                Some(rest) => remaining = rest,
                None => return index,
            }
        }
        unreachable!("the sample is below the total stake")
    }
}

impl std::ops::Index<ValidatorIndex> for ValidatorSet {
    type Output = Validator;
    fn index(&self, index: ValidatorIndex) -> &Validator {
        &self.members[usize::from(index)]
    }
}

impl PartialEq for ValidatorSet {
    fn eq(&self, other: &Self) -> bool {
        self.hash == other.hash
    }
}

impl std::fmt::Debug for ValidatorSet {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "ValidatorSet({} members, {})", self.members.len(), self.hash)
    }
}

impl BorshSerialize for ValidatorSet {
    fn serialize<W: std::io::Write>(&self, writer: &mut W) -> std::io::Result<()> {
        BorshSerialize::serialize(&self.members, writer)
    }
}

impl BorshDeserialize for ValidatorSet {
    fn deserialize_reader<R: std::io::Read>(reader: &mut R) -> std::io::Result<Self> {
        let members = Vec::<Validator>::deserialize_reader(reader)?;
        if !members.is_sorted_by_key(|member| member.account) {
            return Err(std::io::Error::other("the validators are not ordered by account"));
        }
        Self::new(members).map_err(std::io::Error::other)
    }
}

#[cfg(test)]
mod tests {
    use handoff_crypto::{ConsensusSecretKey, DecryptionKey, SigningKey};

    use super::*;
    use crate::{decode, encode};

    #[test]
    fn only_the_ordered_encoding_of_a_set_decodes() {
        let mut members = Vec::from([1, 2].map(|seed| Validator {
            account: PublicKey([seed; 32]),
            stake: Stake(1),
            keys: ValidatorKeys {
                identity_key: SigningKey::from_seed(&[seed; 32]).get_public_key(),
                consensus_key: ConsensusSecretKey::from_seed(&[seed; 32]).get_public_key(),
                encryption_key: DecryptionKey::from_seed(&[seed; 32]).get_public_key(),
            },
            address: "validator.invalid:1".into(),
        }));
        assert!(decode::<ValidatorSet>(&encode(&members)).is_ok());
        members.reverse();
        assert!(decode::<ValidatorSet>(&encode(&members)).is_err());
    }
}
