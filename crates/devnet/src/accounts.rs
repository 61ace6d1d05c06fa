//! The keys of a generated network, all derived from one seed. Whoever knows the seed has them.

use std::ops::Range;

use handoff_crypto::SigningKey;
use handoff_signer::OnlineKeys;
use handoff_types::{AccountId, Amount};
use rayon::prelude::*;

use crate::derive_seed;
use crate::load_key::{KeySequence, LoadKey};

/// The opening balance of a load account. No run of valid transfers exhausts it.
pub const LOAD_BALANCE: Amount = Amount(1_000_000_000_000_000);
/// The opening balance of an owner: it covers a million of the largest stakes.
pub(crate) const OWNER_BALANCE: Amount = Amount(1 << 84);
const TREASURY_BALANCE: Amount = Amount(1 << 120);
/// The first load accounts have an ordinary key. The others are a [`KeySequence`].
const SEEDED_KEY_COUNT: u64 = 1 << 17;
/// One thread derives this many load accounts at a time, and all threads together `BLOCK_LENGTH`.
const TASK_LENGTH: u64 = 1 << 11;
const BLOCK_LENGTH: u64 = 1 << 20;

/// Derives the keys of load accounts, validator owners, nodes and the funded user account.
#[derive(Clone, Copy)]
pub struct KeySource {
    pub seed: u64,
}

impl KeySource {
    fn derive_load_seed(self, account_index: u64) -> [u8; 32] {
        derive_seed(self.seed, "load account", account_index)
    }

    /// `account_index` must be below 131,072. Only the load can sign for the later accounts.
    pub fn derive_load_key(self, account_index: u64) -> SigningKey {
        assert!(account_index < SEEDED_KEY_COUNT, "load account {account_index} has no seed");
        SigningKey::from_seed(&self.derive_load_seed(account_index))
    }

    fn derive_key_sequence(self) -> KeySequence {
        KeySequence::new([0, 1].map(|index| derive_seed(self.seed, "load sequence", index)))
    }

    pub(crate) fn derive_load_signer(self, account_index: u64) -> LoadKey {
        match account_index {
            0..SEEDED_KEY_COUNT => LoadKey::from_seed(&self.derive_load_seed(account_index)),
            _ => self.derive_key_sequence().derive_key(account_index),
        }
    }

    /// `indices` do not cross a multiple of [`TASK_LENGTH`].
    fn list_load_accounts(self, indices: Range<u64>) -> Vec<AccountId> {
        match indices.start {
            0..SEEDED_KEY_COUNT => {
                indices.map(|index| self.derive_load_signer(index).account).collect()
            }
            _ => self.derive_key_sequence().iter_accounts(indices).collect(),
        }
    }

    pub fn derive_owner_seed(self, node_index: usize) -> [u8; 32] {
        derive_seed(self.seed, "owner", node_index as u64)
    }

    pub fn derive_owner_key(self, node_index: usize) -> SigningKey {
        SigningKey::from_seed(&self.derive_owner_seed(node_index))
    }

    pub fn derive_online_seed(self, node_index: usize) -> [u8; 32] {
        derive_seed(self.seed, "online keys", node_index as u64)
    }

    pub fn derive_online_keys(self, node_index: usize) -> OnlineKeys {
        OnlineKeys::from_seed(&self.derive_online_seed(node_index))
    }

    /// The seed of a funded account that neither load nor churn uses.
    pub fn derive_user_seed(self) -> [u8; 32] {
        derive_seed(self.seed, "user", 0)
    }

    /// The key of the account that funds the owners of joiners.
    pub fn derive_treasury_key(self) -> SigningKey {
        SigningKey::from_seed(&derive_seed(self.seed, "treasury", 0))
    }

    /// The opening balances: the user, the treasury, the genesis owners, then the load accounts.
    pub fn iter_balances(
        self,
        validator_count: usize,
        load_count: u64,
    ) -> impl Iterator<Item = (AccountId, Amount)> {
        let user = SigningKey::from_seed(&self.derive_user_seed());
        let mut balances = vec![
            (user.get_public_key(), LOAD_BALANCE),
            (self.derive_treasury_key().get_public_key(), TREASURY_BALANCE),
        ];
        let owners = (0..validator_count).into_par_iter().map(|index| self.derive_owner_key(index));
        balances.par_extend(owners.map(|key| (key.get_public_key(), OWNER_BALANCE)));
        let derive_block = move |start: u64| {
            let starts =
                (start..load_count.min(start + BLOCK_LENGTH)).step_by(TASK_LENGTH as usize);
            let tasks =
                Vec::from_iter(starts.map(|start| start..load_count.min(start + TASK_LENGTH)));
            Vec::from_par_iter(
                tasks.into_par_iter().map(|indices| self.list_load_accounts(indices)),
            )
        };
        let accounts =
            (0..load_count).step_by(BLOCK_LENGTH as usize).flat_map(derive_block).flatten();
        balances.into_iter().chain(accounts.map(|account| (account, LOAD_BALANCE)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_load_has_the_key_of_each_opening_account() {
        let (keys, load_count) = (KeySource { seed: 1 }, SEEDED_KEY_COUNT + TASK_LENGTH + 70);
        let accounts = Vec::from_iter(keys.iter_balances(0, load_count).skip(2).map(|row| row.0));
        assert_eq!(accounts.len() as u64, load_count);
        assert_eq!(accounts[0], keys.derive_load_key(0).get_public_key());
        for index in SEEDED_KEY_COUNT - 2..load_count {
            assert_eq!(accounts[index as usize], keys.derive_load_signer(index).account);
        }
    }
}
