//! The binary bodies of batches and log pages, which `docs/integrators/api.md` specifies. They have less than half
//! of the bytes of JSON, and need no hex conversion.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{
    DecodeError, Epoch, LogEntry, Outcome, Position, Transaction, TransactionId, decode,
    encode_into, exceeds_decoding_limit, get_encoded_size,
};

use crate::{ApiError, BatchItem, Commit, ErrorCode, MAX_BATCH_SIZE, TransactionStatus};

/// The `content-type` of a binary batch and its results, and the `accept` of a binary log page.
pub const BINARY_CONTENT_TYPE: &str = "application/vnd.handoff.binary";
/// The size of a count or a length.
pub const LENGTH_BYTES: usize = size_of::<u32>();
/// The size of a transfer without a reference in a binary batch.
pub const BINARY_TRANSFER_BYTES: usize = 169;
/// The size of a transfer's commit in binary results.
const COMMIT_BYTES: usize = 50;

/// Encodes a list of byte strings, so that a malformed transaction does not affect the others.
pub fn encode_batch<'a>(transactions: impl ExactSizeIterator<Item = &'a Transaction>) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(LENGTH_BYTES + transactions.len() * BINARY_TRANSFER_BYTES);
    encode_into(&(transactions.len() as u32), &mut bytes);
    for transaction in transactions {
        encode_into(&(get_encoded_size(transaction) as u32, transaction), &mut bytes);
    }
    bytes
}

fn take_length(bytes: &mut &[u8]) -> Option<usize> {
    u32::deserialize(bytes).ok().map(|length| length as usize)
}

pub fn check_batch_size(count: usize) -> Result<(), ApiError> {
    if count > MAX_BATCH_SIZE {
        let message =
            format!("the batch has {count} transactions, above the limit of {MAX_BATCH_SIZE}");
        return Err(ApiError::new(ErrorCode::TooLarge, message));
    }
    Ok(())
}

/// Returns the encoding of each transaction, for [`decode_transaction`].
pub fn split_batch(mut bytes: &[u8]) -> Result<Vec<&[u8]>, ApiError> {
    let describe_error =
        |cause| ApiError::new(ErrorCode::InvalidRequest, format!("invalid binary body: {cause}"));
    let count = take_length(&mut bytes)
        .ok_or_else(|| describe_error("it ends within the transaction count".to_owned()))?;
    check_batch_size(count)?;
    let mut encodings = Vec::with_capacity(count);
    for index in 0..count {
        let encoding = take_length(&mut bytes).and_then(|length| bytes.split_off(..length));
        encodings.push(encoding.ok_or_else(|| {
            describe_error(format!("it ends within transaction {index}, expected {count} of them"))
        })?);
    }
    match bytes.len() {
        0 => Ok(encodings),
        length => Err(describe_error(format!("{length} bytes follow its {count} transactions"))),
    }
}

/// A field above its limit is `invalid_transaction`, as in JSON. An unknown action is not, since a
/// node of a later release may accept it.
pub fn decode_transaction(bytes: &[u8]) -> Result<Transaction, ApiError> {
    decode(bytes).map_err(|error| match exceeds_decoding_limit::<Transaction>(bytes) {
        true => ApiError::new(ErrorCode::InvalidTransaction, error.to_string()),
        false => ApiError::new(ErrorCode::InvalidRequest, format!("invalid transaction: {error}")),
    })
}

#[derive(BorshSerialize, BorshDeserialize)]
enum BinaryItem {
    Commit {
        id: TransactionId,
        position: Position,
        epoch: Epoch,
        outcome: Outcome,
    },
    /// The JSON of any other [`BatchItem`], so that errors can gain codes and fields.
    Json(Vec<u8>),
}

pub fn encode_results(items: &[BatchItem]) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(LENGTH_BYTES + items.len() * COMMIT_BYTES);
    encode_into(&(items.len() as u32), &mut bytes);
    for item in items {
        let item = match item {
            BatchItem::Status(
                TransactionStatus::Committed(commit) | TransactionStatus::Rejected(commit),
            ) => {
                let Commit { id, position, epoch, .. } = *commit;
                BinaryItem::Commit { id, position, epoch, outcome: commit.get_outcome() }
            }
            _ => BinaryItem::Json(serde_json::to_vec(item).expect("an item has only string keys")),
        };
        encode_into(&item, &mut bytes);
    }
    bytes
}

pub fn decode_results(bytes: &[u8]) -> Result<Vec<BatchItem>, DecodeError> {
    let convert_item = |item| match item {
        BinaryItem::Commit { id, position, epoch, outcome } => {
            Ok(BatchItem::Status(Commit::new(id, position, epoch, outcome).into()))
        }
        BinaryItem::Json(json) => {
            serde_json::from_slice(&json).map_err(|error| DecodeError(error.to_string()))
        }
    };
    decode::<Vec<BinaryItem>>(bytes)?.into_iter().map(convert_item).collect()
}

/// A [`crate::LogPage`] without the ids and the fees.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct BinaryLogPage {
    pub entries: Vec<LogEntry>,
    pub next_position: Position,
    pub generation: u64,
}

#[cfg(test)]
mod tests {
    use handoff_types::limits::MAX_REFERENCE_BYTES;
    use handoff_types::{AccountId, Action, Amount, Nonce, Rejection, TransactionBody};

    use super::*;

    fn build_transfer(reference_bytes: usize) -> Transaction {
        let (sender, reference) = (AccountId::default(), "a".repeat(reference_bytes));
        let action = Action::Transfer { recipient: sender, amount: Amount(1), reference };
        let body = TransactionBody { sender, nonce: Nonce(1), expires_at_ms: 2, action };
        Transaction { body, signature: Default::default() }
    }

    #[test]
    fn a_malformed_transaction_does_not_affect_the_others() {
        let transactions = [0, MAX_REFERENCE_BYTES + 1, MAX_REFERENCE_BYTES, 0].map(build_transfer);
        let mut bytes = encode_batch(transactions.iter());
        // This byte is the first transaction's action tag.
        bytes[2 * LENGTH_BYTES + 48] = u8::MAX;
        let encodings = split_batch(&bytes).unwrap();
        assert_eq!(LENGTH_BYTES + encodings[0].len(), BINARY_TRANSFER_BYTES);
        let decode_item = |encoding| decode_transaction(encoding).map_err(|error| error.code);
        let [.., longest, shortest] = transactions;
        let expected = [
            Err(ErrorCode::InvalidRequest),
            Err(ErrorCode::InvalidTransaction),
            Ok(longest),
            Ok(shortest),
        ];
        assert_eq!(Vec::from_iter(encodings.into_iter().map(decode_item)), expected);
    }

    #[test]
    fn a_truncated_extended_or_oversized_batch_is_refused() {
        let get_code = |bytes: &[u8]| split_batch(bytes).err().map(|error| error.code);
        let bytes = encode_batch([build_transfer(0), build_transfer(3)].iter());
        for length in 0..bytes.len() {
            assert_eq!(get_code(&bytes[..length]), Some(ErrorCode::InvalidRequest), "{length}");
        }
        assert_eq!(get_code(&[&bytes[..], &[0]].concat()), Some(ErrorCode::InvalidRequest));
        let transactions = vec![build_transfer(0); MAX_BATCH_SIZE + 1];
        assert_eq!(get_code(&encode_batch(transactions.iter())), Some(ErrorCode::TooLarge));
        assert_eq!(get_code(&encode_batch(transactions[1..].iter())), None);
    }

    #[test]
    fn every_kind_of_result_survives_its_encoding() {
        let (id, effective_epoch) = (TransactionId([1; 32]), Epoch(4));
        let outcomes = [
            Outcome::Transferred,
            Outcome::StakeChanged { effective_epoch },
            Outcome::Rejected(Rejection::InsufficientBalance),
            Outcome::Displaced { effective_epoch, account: AccountId::default() },
            Outcome::VoteRecorded,
            Outcome::ProposalPassed { effective_epoch },
        ];
        let commits = outcomes.map(|outcome| Commit::new(id, Position(2), Epoch(3), outcome));
        let mut items = Vec::from(commits.map(|commit| BatchItem::Status(commit.into())));
        assert_eq!(encode_results(&items[..1]).len(), LENGTH_BYTES + COMMIT_BYTES);
        let error =
            ApiError { retry_after_ms: Some(7), ..ApiError::new(ErrorCode::Overloaded, "") };
        items.extend([
            BatchItem::Status(TransactionStatus::Pending { id }),
            BatchItem::Error { error },
        ]);
        assert_eq!(decode_results(&encode_results(&items)), Ok(items));
    }
}
