//! The messages on [`Channel::Sync`].

use std::ops::Range;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::{ChunkId, PageFingerprints};
use handoff_storage::{Journal, LogPage, SPLIT_PAGE_BYTES, SUBTREE_PAGE_LENGTH, SubtreePage};
use handoff_types::limits::MAX_PAYLOAD_BYTES;
use handoff_types::*;

/// The first byte of an encoded [`Message::Response`].
const RESPONSE_TAG: u8 = 1;
/// The first byte of an encoded [`Response::LogPage`].
const LOG_PAGE_TAG: u8 = 6;
pub(crate) const LOG_PAGE_BYTES: usize = 512 << 10;
/// The most blocks in a [`BlockRange`].
pub(crate) const MAX_RANGE_LENGTH: usize = 8192;

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Message {
    Request {
        id: u64,
        request: Request,
    },
    Response {
        id: u64,
        response: Response,
    },
    /// `sent_at_ms` is the sender's monotonic time.
    HistoryQuery {
        sent_at_ms: u64,
    },
    HistoryReport(HistoryReport),
    ArchiveQuery(ArchiveQuery),
    ArchiveReport(ArchiveReport),
    /// Like [`Request::Chunk`], from a node that has another version of the chunk. The bytes of the
    /// response are a [`handoff_chain::ChunkChange`].
    ChangeRequest {
        id: u64,
        height: Height,
        chunk_id: ChunkId,
        fingerprints: PageFingerprints,
    },
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ArchiveQuery {
    pub sent_at_ms: u64,
    /// The size of the sender's log.
    pub log_size: u64,
    /// The sender would prune these positions.
    pub positions: Range<u64>,
    /// Further positions to verify, which a removal of the sender's disk would delete.
    pub audited_positions: Range<u64>,
}

/// The response of a node that never prunes.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct ArchiveReport {
    pub queried_at_ms: u64,
    /// The smaller of the two nodes' log sizes, and the sender's root at that size.
    pub log_size: u64,
    pub log_root: Option<Hash>,
    /// The durable positions without known damage from the first queried one. It may be empty.
    pub positions: Range<u64>,
    /// The sender has just verified the checksums of the query's `positions` below `verified_end`,
    /// and those of its `audited_positions` below `audited_end`.
    pub verified_end: u64,
    pub audited_end: u64,
    /// The identities of the sender's object stores that are on the same disk as its log.
    pub local_stores: Vec<Hash>,
}

/// The sets and transcripts of the epochs before `epoch`, and the entries below `log_size`.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct HistoryExtent {
    pub epoch: Epoch,
    pub log_size: u64,
}

#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct HistoryReport {
    /// The `sent_at_ms` of the query, which bounds the age of this report.
    pub queried_at_ms: u64,
    /// What the sender holds, apart from pruned entries. `None` while it lacks any part of it.
    pub extent: Option<HistoryExtent>,
    /// Where the sender's log begins, if that is a pruning horizon or is configured to become one.
    pub pruning_horizon: Option<Position>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Request {
    CatchUp(CatchUpRequest),
    Chunk {
        height: Height,
        id: ChunkId,
    },
    /// Entries from `from`, proved against the log of `size` entries. Unless `is_exact`, a peer
    /// that lacks `from` starts at the next entry that it has.
    LogPage {
        from: Position,
        size: u64,
        is_exact: bool,
    },
    Blob(Hash),
    /// The last roots of the subtrees from `start` to `end`, proved against the tree of
    /// `subtree_count` subtrees.
    SubtreeRoots {
        start: u64,
        end: u64,
        subtree_count: u64,
    },
    /// Like an exact [`Request::LogPage`] that ends at position `end` at the latest, so that further
    /// pages can be requested before it arrives. The only page that matches it is a [`Response::LogPage`].
    LogRange {
        from: Position,
        end: u64,
        size: u64,
    },
    /// Up to `count` committed blocks of one epoch from height `from`, so that further ranges can be
    /// requested before they arrive. They have at most `max_bytes` without compression, unless the first
    /// exceeds that. A receiver of a generation below `generation_number` sends none.
    BlockRange {
        from: Height,
        count: u32,
        max_bytes: u32,
        generation_number: u64,
    },
}

/// Where the sender stands. The receiver responds with whatever gets it to the head sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct CatchUpRequest {
    pub height: Height,
    /// An estimate.
    pub log_size: u64,
    /// The sender has the handoffs up to this epoch.
    pub epoch: Epoch,
    pub accepts_blocks: bool,
    /// A receiver of an older generation may have a discarded history, so it offers nothing.
    pub generation_number: u64,
    /// A page of blocks ends at the last commit within this size, or else at the first. With 0, the
    /// response is [`Response::Busy`], which shows that no earlier response is still in transit.
    pub max_page_bytes: u32,
    /// The [`TrustedHash::state_hash`] of a sender whose trust has expired.
    pub state_hash: Option<Hash>,
}

#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub enum Response {
    Unavailable,
    /// The sender of the request is over its rate limit.
    Busy,
    Blocks(Box<CommittedBlocks>),
    /// A full page of handoffs. More follow before an offer.
    Handoffs(Vec<SignedHandoff>),
    Offer(Box<Offer>),
    /// A chunk or a blob.
    Bytes(Vec<u8>),
    LogPage(LogPage),
    /// A page that is proved against the log of the handoff to `epoch`, because a proof against the
    /// requested size would cross a gap of the sender.
    HandoffLogPage {
        epoch: Epoch,
        page: LogPage,
    },
    InitialStateOffer(Box<InitialStateOffer>),
    /// Like [`Response::HandoffLogPage`], for the log of `size` entries that ends with a subtree.
    SubtreeLogPage {
        size: u64,
        page: LogPage,
    },
    SubtreeRoots(SubtreePage),
    BlockRange(Box<BlockRange>),
}

/// A page of blocks as its sender stores them, which is compressed if they traveled so.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct BlockRange {
    /// For [`Journal::decode_block`].
    #[borsh(deserialize_with = "read_list::<_, MAX_RANGE_LENGTH>")]
    pub blocks: Vec<Vec<u8>>,
    pub proof: CommitProof,
    /// The highest block that the sender could serve.
    pub last_height: Height,
}

impl BlockRange {
    /// Returns `None` unless the blocks have the heights from `from` on, and the size of a page.
    pub fn decode_page(self, from: Height) -> Option<CommittedBlocks> {
        let mut byte_count = 0;
        let decode_block = |(bytes, height): (Vec<u8>, u64)| {
            let block = Journal::decode_block(&bytes)?;
            byte_count += block.payload.get_size();
            (block.header.height.0 == height && byte_count <= SPLIT_PAGE_BYTES).then_some(block)
        };
        let blocks = self.blocks.into_iter().zip(from.0..=u64::MAX).map(decode_block);
        Some(CommittedBlocks { blocks: blocks.collect::<Option<_>>()?, proof: self.proof })
    }
}

/// A snapshot that the sender serves, and the proof of its manifest.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct Offer {
    /// From the requested epoch to the checkpoint's.
    pub handoffs: Vec<SignedHandoff>,
    pub checkpoint: SignedCheckpoint,
    /// The manifest is encoded, so that a program can verify the offer of a later protocol version.
    pub manifest: Vec<u8>,
}

/// The state in which the sender's epoch began, and the preimage of the requested `state_hash`.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct InitialStateOffer {
    pub checkpoint: Checkpoint,
    pub lineage: Lineage,
    pub manifest: Vec<u8>,
}

impl Request {
    /// Whether `other` asks for the same data, in a page of any size.
    pub(crate) fn is_repetition_of(&self, other: &Self) -> bool {
        match (*self, *other) {
            (Self::CatchUp(request), Self::CatchUp(other)) => {
                request == CatchUpRequest { max_page_bytes: request.max_page_bytes, ..other }
            }
            (Self::BlockRange { from, .. }, Self::BlockRange { from: other, .. }) => from == other,
            _ => self == other,
        }
    }

    pub(crate) fn is_for_history_page(&self) -> bool {
        matches!(self, Self::LogPage { .. } | Self::LogRange { .. } | Self::SubtreeRoots { .. })
    }

    /// The size of the largest message that can match this request.
    pub(crate) fn get_max_response_bytes(&self) -> usize {
        match self {
            Self::LogPage { .. } | Self::LogRange { .. } => 2 * LOG_PAGE_BYTES,
            Self::SubtreeRoots { .. } => 2 * SUBTREE_PAGE_LENGTH as usize * size_of::<Hash>(),
            // A transcript fits in a payload, and a validator set is smaller.
            Self::Blob(_) => 2 * MAX_PAYLOAD_BYTES,
            Self::CatchUp(_) | Self::Chunk { .. } | Self::BlockRange { .. } => {
                SPLIT_PAGE_BYTES + 2 * MAX_PAYLOAD_BYTES
            }
        }
    }
}

impl Message {
    /// Returns the id if `bytes` begin like a response, without decoding the rest.
    pub(crate) fn find_response_id(bytes: &[u8]) -> Option<u64> {
        let id = bytes.strip_prefix(&[RESPONSE_TAG])?.first_chunk()?;
        Some(u64::from_le_bytes(*id))
    }

    /// Returns the encoded page if `bytes` begin like a [`Response::LogPage`].
    pub(crate) fn find_log_page(bytes: &[u8]) -> Option<&[u8]> {
        bytes.strip_prefix(&[RESPONSE_TAG])?.get(size_of::<u64>()..)?.strip_prefix(&[LOG_PAGE_TAG])
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        encode(self)
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, DecodeError> {
        decode(bytes)
    }
}
