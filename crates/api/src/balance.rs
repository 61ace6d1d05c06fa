//! An account's entries, its balance at a log size, and the proof of its balance.

use handoff_types::{AccountId, Amount, BalanceProof, DecodeError, Hash, Position, TableProof};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CheckpointInfo, Cursor, Entry};

/// The most entries of an account that a request for an earlier balance undoes.
pub const MAX_REWOUND_ENTRIES: usize = 20_000;

/// All entries that an account sent or received from the requested position to `next_position`.
/// Only an empty page means that none followed when the request arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountEntries {
    pub entries: Vec<Entry>,
    /// The `from` of the next page.
    pub next_position: Position,
    /// The `handoff-generation` header of the next request. Store it with `next_position`.
    #[serde(default)]
    #[schema(required = true)]
    pub generation: u64,
}

impl AccountEntries {
    pub fn get_next_cursor(&self) -> Cursor {
        Cursor { position: self.next_position, generation: self.generation }
    }
}

/// An account's balance after exactly the entries below `log_size`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceInfo {
    pub account: AccountId,
    pub balance: Amount,
    pub log_size: u64,
}

/// An account's balance after exactly the entries below the checkpoint's `log_size`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct BalanceProofInfo {
    pub account: AccountId,
    pub balance: Amount,
    /// Up to eight rows of an account and its balance, one of which is this account's.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub page: Vec<u8>,
    /// The hashes of all children of each branch above the page, lowest branch first.
    pub branches: Vec<Vec<Hash>>,
    /// The encoded manifest of the state. Its hash is the checkpoint's `state_root`.
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub manifest: Vec<u8>,
    pub checkpoint: CheckpointInfo,
    /// `first_page` is present if `page` could also be a row of a state map. It shows that the table is none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub first_page: Option<TablePage>,
}

/// A further page of the table that a proof's manifest describes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TablePage {
    #[serde(with = "hex")]
    #[schema(value_type = String)]
    pub page: Vec<u8>,
    pub branches: Vec<Vec<Hash>>,
}

impl From<BalanceProof> for BalanceProofInfo {
    fn from(BalanceProof { account, balance, path, checkpoint }: BalanceProof) -> Self {
        let TableProof { page, branches, manifest, first_page } = path;
        let first_page = first_page.map(|(page, branches)| TablePage { page, branches });
        Self {
            account,
            balance,
            page,
            branches,
            manifest,
            checkpoint: (&checkpoint).into(),
            first_page,
        }
    }
}

impl BalanceProofInfo {
    /// Verifies neither the proof nor the signature.
    pub fn decode(&self) -> Result<BalanceProof, DecodeError> {
        let Self { account, balance, page, branches, manifest, checkpoint, first_page } =
            self.clone();
        let first_page = first_page.map(|TablePage { page, branches }| (page, branches));
        let path = TableProof { page, branches, manifest, first_page };
        Ok(BalanceProof { account, balance, path, checkpoint: checkpoint.decode()? })
    }
}
