//! Protocol limits that are the same on every chain.

/// Largest validator set.
pub const MAX_VALIDATORS: usize = 1024;
/// Largest encoded block payload: about 12,000 transfers.
pub const MAX_PAYLOAD_BYTES: usize = 2 << 20;
/// Most transactions in a payload. The smallest one, a `leave`, has 113 bytes.
pub const MAX_TRANSACTIONS_PER_BLOCK: usize = MAX_PAYLOAD_BYTES / 113;
/// Largest encoded placement command.
pub const MAX_PLACEMENT_BYTES: usize = 512 << 10;
/// Largest encoded switch command.
pub const MAX_SWITCH_BYTES: usize = 1 << 10;
/// Most stake changes in a block.
pub const MAX_STAKE_CHANGES_PER_BLOCK: usize = 16;
/// Most joins and key rotations in a block. Each proof takes about 1 ms of every executor, even if
/// it is invalid.
pub const MAX_KEY_PROOFS_PER_BLOCK: usize = 4;
/// Most announcements of a protocol version in a block. Their verification takes about 3 ms.
pub const MAX_ANNOUNCEMENTS_PER_BLOCK: usize = 64;
/// Most accounts in one proposal.
pub const MAX_PROPOSAL_ACCOUNTS: usize = 32;
/// Most validators that one freeze suspends. It bounds the size of an epoch's summary.
pub const MAX_SUSPENSIONS_PER_EPOCH: usize = 128;
/// Most barriers in a block.
pub const MAX_BARRIERS_PER_BLOCK: usize = 4096;
/// Longest `data` of an application transaction.
pub const MAX_APPLICATION_BYTES: usize = 64 << 10;
/// Most `work` of an application transaction. The weights in a block sum to [`MAX_PAYLOAD_BYTES`] at most.
pub const MAX_APPLICATION_WORK: u32 = 64 << 10;
/// Longest `data` of an application transaction's result.
pub const MAX_RESULT_BYTES: usize = 1 << 10;
/// Largest encoded transaction.
pub const MAX_TRANSACTION_BYTES: usize = MAX_APPLICATION_BYTES + 121;
/// Largest encoded log entry.
pub const MAX_ENTRY_BYTES: usize = MAX_TRANSACTION_BYTES + MAX_RESULT_BYTES + 33;
/// Longest transfer reference.
pub const MAX_REFERENCE_BYTES: usize = 64;
/// Longest `host:port` address.
pub const MAX_ADDRESS_BYTES: usize = 259;
/// Longest name of a validator.
pub const MAX_NAME_BYTES: usize = 64;
/// Longest contact of a validator.
pub const MAX_CONTACT_BYTES: usize = 128;
/// Largest message between two nodes.
pub const MAX_MESSAGE_BYTES: usize = 24 << 20;
/// Most key sets in a keyring, and so most identities on one connection.
pub const MAX_KEYRING_KEYS: usize = 8;
/// Latest expiry time. A transaction id stores it in 48 bits.
pub const MAX_EXPIRY_TIME_MS: u64 = (1 << 48) - 1;
/// A chain can recover with a loss this many times.
pub const MAX_GENERATION_COUNT: usize = 1024;
