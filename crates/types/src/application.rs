//! The result of an application transaction, and the JSON form of its opaque bytes.

use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use serde::{Deserialize, Serialize};

use crate::limited::read_bytes;
use crate::limits::MAX_RESULT_BYTES;

/// What an application returned for a transaction. It is a part of the entry, so a receipt proves it.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize, Serialize, Deserialize)]
#[cfg_attr(feature = "schema", derive(utoipa::ToSchema))]
#[serde(try_from = "ResultFields")]
pub struct ApplicationResult {
    /// 0 is a success. Any other code is the application's reason for a rejection.
    code: u32,
    /// At most 1,024 bytes.
    #[borsh(deserialize_with = "read_bytes::<MAX_RESULT_BYTES>")]
    #[serde(with = "hex_bytes")]
    #[cfg_attr(feature = "schema", schema(value_type = String))]
    data: Arc<[u8]>,
}

#[derive(Deserialize)]
struct ResultFields {
    code: u32,
    #[serde(with = "hex_bytes")]
    data: Arc<[u8]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the result's data has {0} bytes, above the limit of {MAX_RESULT_BYTES}")]
pub struct ResultLengthError(pub usize);

impl ApplicationResult {
    /// A transaction with a `code` other than 0 must have changed nothing, apart from any fee.
    pub fn new(code: u32, data: &[u8]) -> Result<Self, ResultLengthError> {
        match data.len() {
            ..=MAX_RESULT_BYTES => Ok(Self { code, data: data.into() }),
            length => Err(ResultLengthError(length)),
        }
    }

    pub fn get_code(&self) -> u32 {
        self.code
    }

    pub fn get_data(&self) -> &[u8] {
        &self.data
    }

    pub fn is_success(&self) -> bool {
        self.code == 0
    }
}

impl TryFrom<ResultFields> for ApplicationResult {
    type Error = ResultLengthError;

    fn try_from(ResultFields { code, data }: ResultFields) -> Result<Self, ResultLengthError> {
        Self::new(code, &data)
    }
}

/// A `serde(with)` adapter that writes shared bytes as hex.
pub(crate) mod hex_bytes {
    use std::sync::Arc;

    pub use hex::serde::serialize;

    pub fn deserialize<'de, D: serde::Deserializer<'de>>(
        deserializer: D,
    ) -> Result<Arc<[u8]>, D::Error> {
        hex::serde::deserialize::<_, Vec<u8>>(deserializer).map(Arc::from)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::limits::{MAX_APPLICATION_BYTES, MAX_APPLICATION_WORK, MAX_ENTRY_BYTES};
    use crate::{
        Action, Epoch, LogEntry, Nonce, Outcome, Position, PublicKey, Transaction, TransactionBody,
        TransactionError, decode, encode, exceeds_decoding_limit,
    };

    fn build_transaction(work: u32, data_bytes: usize) -> Transaction {
        let action = Action::Application { work, data: vec![7; data_bytes].into() };
        let body = TransactionBody {
            sender: PublicKey([9; 32]),
            nonce: Nonce(1),
            expires_at_ms: 2,
            action,
        };
        Transaction { body, signature: Default::default() }
    }

    #[test]
    fn the_largest_entry_survives_its_encoding() {
        let result = ApplicationResult::new(3, &[1; MAX_RESULT_BYTES]).unwrap();
        let transaction = build_transaction(MAX_APPLICATION_WORK, MAX_APPLICATION_BYTES);
        assert_eq!(transaction.body.check_form(), Ok(()));
        let (position, epoch, outcome) = (Position(1), Epoch(2), Outcome::Application(result));
        let entry = LogEntry { position, epoch, timestamp_ms: 3, transaction, outcome };
        assert_eq!(encode(&entry).len(), MAX_ENTRY_BYTES);
        assert_eq!(decode(&encode(&entry)), Ok(entry));
    }

    #[test]
    fn data_work_or_a_result_above_its_limit_is_refused() {
        let (length, work) = (MAX_APPLICATION_BYTES + 1, MAX_APPLICATION_WORK + 1);
        let long = build_transaction(0, length);
        assert_eq!(long.body.check_form(), Err(TransactionError::ApplicationData(length)));
        assert!(exceeds_decoding_limit::<Transaction>(&encode(&long)));
        assert_eq!(build_transaction(work, 0).body.check_form(), Err(TransactionError::Work(work)));

        let data = vec![0; MAX_RESULT_BYTES + 1];
        assert_eq!(ApplicationResult::new(0, &data), Err(ResultLengthError(data.len())));
        assert!(exceeds_decoding_limit::<ApplicationResult>(&encode(&(0_u32, &data))));
        let json = serde_json::json!({ "code": 0, "data": hex::encode(data) });
        assert!(serde_json::from_value::<ApplicationResult>(json).is_err());
    }

    #[test]
    fn a_transaction_weighs_its_size_or_its_work() {
        assert_eq!([0, 500].map(|work| build_transaction(work, 10).compute_weight()), [131, 500]);
    }

    #[test]
    #[cfg(target_pointer_width = "64")]
    fn application_transactions_do_not_enlarge_a_transfer_in_memory() {
        assert_eq!((size_of::<Transaction>(), size_of::<LogEntry>()), (192, 272));
    }
}
