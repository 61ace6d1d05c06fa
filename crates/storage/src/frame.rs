//! The checksummed frame that all files consist of, and the versioned frame that begins a file.
//!
//! A frame is `length: u32 ‖ checksum: u32 ‖ body`, little-endian, with a body of at least one
//! byte. The checksum is the CRC-32 of the body, started from a seed that the file format derives
//! from the frame's location, so that a frame is invalid anywhere else.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{decode, encode_into};

use crate::StorageError;

pub const FRAME_OVERHEAD: usize = 8;
/// The version of every file that this build writes.
pub const VERSION: u32 = 6;
/// Versions 2 to 5 have the same layout, and a subset of the journal's records, payloads and actions.
const OLDEST_VERSION: u32 = 2;

/// The kind of a file.
#[derive(Clone, Copy)]
pub enum Format {
    Accounts,
    Blob,
    Bounds,
    Catalog,
    Conflict,
    Damage,
    Entries,
    Floor,
    Genesis,
    Increment,
    Index,
    Journal,
    Lineage,
    Prefix,
    Protocol,
    Recovery,
    Relays,
    Roots,
    Scrubber,
    Snapshot,
    StoreCatalog,
    StoreProgress,
    Unproven,
    Validator,
}

impl Format {
    fn get_magic(self) -> [u8; 8] {
        *match self {
            Self::Accounts => b"HOFFacct",
            Self::Blob => b"HOFFblob",
            Self::Bounds => b"HOFFbnds",
            Self::Catalog => b"HOFFctlg",
            Self::Conflict => b"HOFFcnfl",
            Self::Damage => b"HOFFdmge",
            Self::Entries => b"HOFFentr",
            Self::Floor => b"HOFFflor",
            Self::Genesis => b"HOFFgene",
            Self::Increment => b"HOFFincr",
            Self::Index => b"HOFFindx",
            Self::Journal => b"HOFFjrnl",
            Self::Lineage => b"HOFFlnge",
            Self::Prefix => b"HOFFprfx",
            Self::Protocol => b"HOFFprot",
            Self::Recovery => b"HOFFrcvr",
            Self::Relays => b"HOFFrlay",
            Self::Roots => b"HOFFroot",
            Self::Scrubber => b"HOFFscrb",
            Self::Snapshot => b"HOFFsnap",
            Self::StoreCatalog => b"HOFFstct",
            Self::StoreProgress => b"HOFFstpr",
            Self::Unproven => b"HOFFunpr",
            Self::Validator => b"HOFFvali",
        }
    }

    /// Encodes the first frame of a file.
    pub fn encode_header(self, value: &impl BorshSerialize) -> Vec<u8> {
        let mut bytes = Vec::new();
        append_frame(&mut bytes, 0, |body| encode_into(&(self.get_magic(), VERSION, value), body));
        bytes
    }

    /// Decodes the frame at the start of `bytes`. Returns its value, its version and its length.
    pub fn decode_header<T: BorshDeserialize>(
        self,
        path: &str,
        bytes: &[u8],
    ) -> Result<(T, u32, usize), StorageError> {
        let report_corruption = || StorageError::report_corruption(path, 0);
        let body = parse_frame(bytes, 0).ok_or_else(report_corruption)?;
        let (version, value) = body
            .strip_prefix(&self.get_magic())
            .and_then(|rest| rest.split_first_chunk())
            .ok_or_else(report_corruption)?;
        let actual = u32::from_le_bytes(*version);
        if !(OLDEST_VERSION..=VERSION).contains(&actual) {
            return Err(StorageError::Version { path: path.to_owned(), expected: VERSION, actual });
        }
        Ok((decode(value).map_err(|_| report_corruption())?, actual, FRAME_OVERHEAD + body.len()))
    }
}

fn compute_checksum(seed: u32, body: &[u8]) -> u32 {
    let mut hasher = crc32fast::Hasher::new_with_initial(seed);
    hasher.update(body);
    hasher.finalize()
}

/// Appends a frame whose body `write_body` appends.
pub fn append_frame(bytes: &mut Vec<u8>, seed: u32, write_body: impl FnOnce(&mut Vec<u8>)) {
    let start = bytes.len();
    bytes.extend_from_slice(&[0; FRAME_OVERHEAD]);
    write_body(bytes);
    let (prefix, body) = bytes[start..].split_at_mut(FRAME_OVERHEAD);
    let length = u32::try_from(body.len()).expect("no frame reaches 4 GiB");
    prefix[..4].copy_from_slice(&length.to_le_bytes());
    prefix[4..].copy_from_slice(&compute_checksum(seed, body).to_le_bytes());
}

/// Returns the unverified length of the whole frame at the start of `bytes`.
pub fn get_frame_length(bytes: &[u8]) -> Option<usize> {
    bytes.first_chunk().map(|length| FRAME_OVERHEAD + u32::from_le_bytes(*length) as usize)
}

/// Returns the body of the frame at the start of `bytes`, if it is complete and intact.
pub fn parse_frame(bytes: &[u8], seed: u32) -> Option<&[u8]> {
    let body = bytes.get(FRAME_OVERHEAD..get_frame_length(bytes)?)?;
    let checksum = &bytes[4..FRAME_OVERHEAD];
    (!body.is_empty() && checksum == compute_checksum(seed, body).to_le_bytes()).then_some(body)
}
