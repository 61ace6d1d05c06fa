//! Proofs of an account's balance, or of another application's key, in the state of a checkpoint.

use handoff_crypto::Hash;

use crate::{AccountId, Amount, SignedCheckpoint};

/// The path from one page of the application's table to a state root.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TableProof {
    /// The concatenated encodings of the page's items.
    pub page: Vec<u8>,
    /// The hashes of all children of each branch above the page, lowest branch first.
    pub branches: Vec<Vec<Hash>>,
    /// The encoded manifest, which lists the hash of the highest branch.
    pub manifest: Vec<u8>,
    /// The table's first page and its branches, if `page` has balances but could be a state map's row.
    pub first_page: Option<(Vec<u8>, Vec<Vec<Hash>>)>,
}

/// Proves the balance of `account` after the entries below the checkpoint's `log_size`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct BalanceProof {
    pub account: AccountId,
    pub balance: Amount,
    pub path: TableProof,
    pub checkpoint: SignedCheckpoint,
}

/// Proves the page that decides the value of `key` after the entries below the checkpoint's `log_size`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StateProof {
    pub key: String,
    pub path: TableProof,
    pub checkpoint: SignedCheckpoint,
}
