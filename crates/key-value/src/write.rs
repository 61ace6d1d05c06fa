//! The store's transaction type and its result.
//!
//! A write has up to 512 operations, a key 256 bytes and a value 8 KiB. The keys `balance/ACCOUNT`
//! are read-only.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::StateMap;
use handoff_types::limits::{MAX_APPLICATION_BYTES, MAX_APPLICATION_WORK};
use handoff_types::{Action, ApplicationResult, decode, encode};

use crate::balances::BALANCE_PREFIX;

/// An operation takes a few microseconds, and later the hashing of two rows.
const WORK_PER_OPERATION: u32 = 128;
pub const MAX_OPERATION_COUNT: usize = (MAX_APPLICATION_WORK / WORK_PER_OPERATION) as usize;
const UNMET_REQUIREMENT_CODE: u32 = 1;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum Operation {
    Put {
        key: String,
        value: String,
    },
    Delete {
        key: String,
    },
    /// The write has no effect unless `key` has `value` before it. `None` requires that `key` is absent.
    Require {
        key: String,
        value: Option<String>,
    },
}

impl Operation {
    fn check_form(&self) -> Result<(), &'static str> {
        let (key, value) = match self {
            Self::Put { key, value } => (key, Some(value)),
            Self::Delete { key } => (key, None),
            Self::Require { key, value } => (key, value.as_ref()),
        };
        if StateMap::check_lengths(key, value.map_or(b"", String::as_bytes)).is_err() {
            Err("a key needs 1 to 256 bytes, and a value at most 8,192")
        } else if key == "." || key == ".." {
            Err("no URL can name the keys `.` and `..`")
        } else if key.starts_with(BALANCE_PREFIX) && !matches!(self, Self::Require { .. }) {
            Err("only transfers and stake changes write the keys below `balance/`")
        } else {
            Ok(())
        }
    }
}

/// Valid operations, which take effect together or not at all. `data` is their Borsh encoding.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct AtomicWrite(Vec<Operation>);

impl AtomicWrite {
    pub fn new(operations: Vec<Operation>) -> Result<Self, &'static str> {
        if !(1..=MAX_OPERATION_COUNT).contains(&operations.len()) {
            return Err("a write needs 1 to 512 operations");
        }
        if borsh::object_length(&operations).is_ok_and(|length| length > MAX_APPLICATION_BYTES) {
            return Err("a write's encoding may have at most 65,536 bytes");
        }
        operations.iter().try_for_each(Operation::check_form).map(|()| Self(operations))
    }

    /// `data` is untrusted.
    pub fn decode_data(data: &[u8]) -> Result<Self, &'static str> {
        Self::new(decode(data).map_err(|_| "data is not a list of operations")?)
    }

    /// Reads only the number of operations, with which `data` begins.
    pub fn compute_work(data: &[u8]) -> u32 {
        let count = data.first_chunk().copied().map_or(0, u32::from_le_bytes);
        count.min(MAX_OPERATION_COUNT as u32) * WORK_PER_OPERATION
    }

    pub fn build_action(&self) -> Action {
        let data = encode(&self.0);
        Action::Application { work: Self::compute_work(&data), data: data.into() }
    }

    pub fn get_operations(&self) -> &[Operation] {
        &self.0
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum WriteResult {
    /// Code 0. The data has one byte for each operation, which is 1 if its key had a value.
    Applied { had_values: Vec<bool> },
    /// Code 1. The data is the index of the first such operation, as a little-endian `u32`.
    UnmetRequirement { operation_index: u32 },
}

impl WriteResult {
    pub fn encode_result(&self) -> ApplicationResult {
        let (code, data) = match self {
            Self::Applied { had_values } => (0, had_values.iter().copied().map(u8::from).collect()),
            Self::UnmetRequirement { operation_index } => {
                (UNMET_REQUIREMENT_CODE, encode(operation_index))
            }
        };
        ApplicationResult::new(code, &data)
            .expect("a write has fewer operations than a result has bytes")
    }

    /// Returns `None` if this store cannot have returned `result`.
    pub fn decode_result(result: &ApplicationResult) -> Option<Self> {
        let data = result.get_data();
        match result.get_code() {
            0 => {
                let had_values =
                    data.iter().map(|byte| decode(&[*byte]).ok()).collect::<Option<_>>()?;
                Some(Self::Applied { had_values })
            }
            UNMET_REQUIREMENT_CODE => {
                Some(Self::UnmetRequirement { operation_index: decode(data).ok()? })
            }
            _ => None,
        }
    }
}
