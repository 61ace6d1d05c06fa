//! A page of entries with one proof for all of them.

use handoff_crypto::bytes::const_hex;
use handoff_types::{Amount, DecodeError, Hash, LogEntry, Position, ProvedPage, decode, encode};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use crate::{CheckpointInfo, Cursor};

/// The most entries in a [`ReceiptPage`]. A larger `limit` is lowered to this.
pub const MAX_RECEIPT_PAGE_SIZE: usize = 5000;

/// The entries of the log or of an account from the requested position to `next_position`, with
/// their proof. Only an empty page means that none followed when the request arrived.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ReceiptPage {
    /// The canonical encoding of each entry in hex, in the order of their positions.
    pub leaves: Vec<String>,
    /// The roots of the largest subtrees of the checkpoint's log that contain none of the leaves,
    /// from left to right.
    pub proof: Vec<Hash>,
    pub checkpoint: CheckpointInfo,
    /// The `from` of the next page.
    pub next_position: Position,
    /// The `handoff-generation` header of the next request. Store it with `next_position`.
    pub generation: u64,
    /// What the sender of each entry paid, or `null` if the state does not record it. The proof does
    /// not cover this field. It is omitted if every fee is 0.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub fees: Vec<Option<Amount>>,
}

/// The result has generation 0 and no fees.
impl From<&ProvedPage> for ReceiptPage {
    fn from(ProvedPage { entries, proof, checkpoint, next_position }: &ProvedPage) -> Self {
        Self {
            leaves: entries.iter().map(|entry| const_hex::encode(encode(entry))).collect(),
            proof: proof.clone(),
            checkpoint: checkpoint.into(),
            next_position: *next_position,
            generation: 0,
            fees: Vec::new(),
        }
    }
}

fn decode_leaf(text: &str) -> Result<LogEntry, DecodeError> {
    // The length excludes the `0x` prefix that `const_hex` accepts.
    let bytes = const_hex::decode(text).ok().filter(|bytes| 2 * bytes.len() == text.len());
    decode(&bytes.ok_or_else(|| DecodeError("a leaf is not hex".into()))?)
}

impl ReceiptPage {
    /// Verifies neither the proof nor the signature.
    pub fn decode(&self) -> Result<ProvedPage, DecodeError> {
        let (actual, expected) = (self.fees.len(), self.leaves.len());
        if actual != 0 && actual != expected {
            return Err(DecodeError(format!("the page has {actual} fees, expected {expected}")));
        }
        Ok(ProvedPage {
            entries: self.leaves.iter().map(|text| decode_leaf(text)).collect::<Result<_, _>>()?,
            proof: self.proof.clone(),
            checkpoint: self.checkpoint.decode()?,
            next_position: self.next_position,
        })
    }

    pub fn get_next_cursor(&self) -> Cursor {
        Cursor { position: self.next_position, generation: self.generation }
    }
}
