//! The keys of a generated network, all derived from one seed. Whoever knows the seed has them.

use handoff_crypto::SigningKey;
use handoff_signer::OnlineKeys;
use handoff_types::{AccountId, Amount};
use rayon::prelude::*;

use crate::derive_seed;

/// The opening balance of a load account. No run of valid transfers exhausts it.
pub const LOAD_BALANCE: Amount = Amount(1_000_000_000_000_000);
/// The opening balance of an owner: it covers a million of the largest stakes.
pub(crate) const OWNER_BALANCE: Amount = Amount(1 << 84);
const TREASURY_BALANCE: Amount = Amount(1 << 120);

/// Derives the keys of load accounts, validator owners, nodes and the funded user account.
#[derive(Clone, Copy)]
pub struct KeySource {
    pub seed: u64,
}

impl KeySource {
    pub(crate) fn derive_load_seed(self, account_index: u64) -> [u8; 32] {
        derive_seed(self.seed, "load account", account_index)
    }

    pub fn derive_load_key(self, account_index: u64) -> SigningKey {
        SigningKey::from_seed(&self.derive_load_seed(account_index))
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
    pub fn derive_balances(
        self,
        validator_count: usize,
        load_count: u64,
    ) -> Vec<(AccountId, Amount)> {
        let user = SigningKey::from_seed(&self.derive_user_seed());
        let mut balances = vec![
            (user.get_public_key(), LOAD_BALANCE),
            (self.derive_treasury_key().get_public_key(), TREASURY_BALANCE),
        ];
        let owners = (0..validator_count).into_par_iter().map(|index| self.derive_owner_key(index));
        balances.par_extend(owners.map(|key| (key.get_public_key(), OWNER_BALANCE)));
        let indices = (0..load_count as usize).into_par_iter();
        let load_keys = indices.map(|index| self.derive_load_key(index as u64));
        balances.par_extend(load_keys.map(|key| (key.get_public_key(), LOAD_BALANCE)));
        balances
    }
}
