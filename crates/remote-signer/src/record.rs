//! What a signer must remember, and its file.
//!
//! The file has two slots, which are overwritten in turn, so a torn write leaves the last record
//! whose signatures were released. Each slot has two copies, so one damaged block does not roll the
//! record back. A copy is a format version, a sequence number, the record and a checksum.

use std::fs::{File, TryLockError};
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::{GroupKey, hash_parts};
use handoff_storage::check_file_identity;
use handoff_types::{
    Checkpoint, Epoch, Genesis, GenesisError, HandoffStatement, Hash, PublicKey, SafetyRecord,
    encode,
};

use crate::retired_epochs::RetiredEpochs;

/// Version 2 appends fields, for which the zero padding of version 1 holds the default values.
const RECORD_FORMAT_VERSION: u32 = 2;
/// A record with two certificates of the largest set takes under 2 KiB.
const COPY_BYTES: usize = 4096;
const CHECKSUM_BYTES: usize = 32;
const SLOT_BYTES: usize = 2 * COPY_BYTES;

/// An epoch that the handoffs from genesis lead to.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct TrustedEpoch {
    pub epoch: Epoch,
    /// The hash of the statement that began it, or the genesis hash.
    pub statement_hash: Hash,
    pub group_key: GroupKey,
    pub validator_set_hash: Hash,
    pub transcript_hash: Hash,
    /// No statement covers it, so the first value that a node reports stays.
    pub start_block_hash: Option<Hash>,
}

impl From<&HandoffStatement> for TrustedEpoch {
    fn from(statement: &HandoffStatement) -> Self {
        Self {
            epoch: statement.epoch,
            statement_hash: statement.compute_hash(),
            group_key: statement.group_key,
            validator_set_hash: statement.validator_set_hash,
            transcript_hash: statement.transcript_hash,
            start_block_hash: None,
        }
    }
}

/// The record covers all keys of the signer together.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub(crate) struct SignerRecord {
    pub genesis_hash: Hash,
    pub newest_epoch: TrustedEpoch,
    /// That epoch may still be live.
    pub previous_epoch: Option<TrustedEpoch>,
    pub safety: SafetyRecord,
    /// The epoch entered and the hash of the last statement that was endorsed.
    pub last_endorsement: Option<(Epoch, Hash)>,
    pub last_checkpoint: Option<Checkpoint>,
    /// A sealed signer signs only seals. Nothing clears it.
    pub is_sealed: bool,
    /// The signer signs for no other generation. The padding of an earlier format reads as generation 0.
    pub generation_number: u64,
    pub generation_id: Hash,
    /// The number of the last lease.
    pub lease_number: u64,
    /// See [`crate::protocol::SignerStatus::has_standby`].
    pub has_standby: bool,
    /// The identities of the keys whose every signature `safety` covers.
    pub covered_keys: Vec<PublicKey>,
}

impl SignerRecord {
    pub fn iter_epochs(&self) -> impl Iterator<Item = &TrustedEpoch> {
        self.previous_epoch.iter().chain([&self.newest_epoch])
    }

    pub fn find_epoch(&self, epoch: Epoch) -> Option<&TrustedEpoch> {
        self.iter_epochs().find(|trusted| trusted.epoch == epoch)
    }

    pub fn find_epoch_mut(&mut self, epoch: Epoch) -> Option<&mut TrustedEpoch> {
        let mut epochs = self.previous_epoch.iter_mut().chain([&mut self.newest_epoch]);
        epochs.find(|trusted| trusted.epoch == epoch)
    }
}

fn encode_slot(sequence: u64, record: &SignerRecord) -> Vec<u8> {
    let mut copy = encode(&(RECORD_FORMAT_VERSION, sequence, record));
    assert!(copy.len() <= COPY_BYTES - CHECKSUM_BYTES, "verified certificates fit the record");
    copy.resize(COPY_BYTES - CHECKSUM_BYTES, 0);
    copy.extend(hash_parts(&[&copy]).0);
    copy.repeat(2)
}

/// Returns `None` if the copy is damaged.
fn decode_copy(copy: &[u8]) -> Option<io::Result<(u64, SignerRecord)>> {
    let (mut body, checksum) = copy.split_last_chunk::<CHECKSUM_BYTES>()?;
    (hash_parts(&[body]).0 == *checksum).then(|| match u32::deserialize(&mut body)? {
        1..=RECORD_FORMAT_VERSION => BorshDeserialize::deserialize(&mut body),
        version => Err(io::Error::other(format!(
            "the format version is {version}, but this release reads at most {RECORD_FORMAT_VERSION}"
        ))),
    })
}

/// Returns the content of the file of a signer that has signed nothing.
pub fn encode_first_record(genesis: &Genesis) -> Result<Vec<u8>, GenesisError> {
    let genesis_hash = genesis.compute_hash();
    let newest_epoch = TrustedEpoch {
        epoch: Epoch(0),
        statement_hash: genesis_hash,
        group_key: genesis.transcript.get_group_key(),
        validator_set_hash: genesis.spec.build_session()?.recipients.get_hash(),
        transcript_hash: genesis.transcript.get_hash(),
        start_block_hash: Some(genesis_hash),
    };
    let record = SignerRecord {
        genesis_hash,
        newest_epoch,
        previous_epoch: None,
        safety: SafetyRecord::default(),
        last_endorsement: None,
        last_checkpoint: None,
        generation_number: 0,
        generation_id: Hash::default(),
        is_sealed: false,
        lease_number: 0,
        has_standby: false,
        covered_keys: Vec::new(),
    };
    Ok([encode_slot(0, &record), encode_slot(1, &record)].concat())
}

/// This value holds an exclusive lock on the file, so two signers cannot share a record.
pub struct RecordFile {
    file: File,
    path: PathBuf,
    sequence: u64,
    durable_record: SignerRecord,
    pub(crate) retired_epochs: RetiredEpochs,
}

impl RecordFile {
    /// Fails if the file is missing, damaged, in use, or belongs to another genesis.
    pub fn open(path: &Path, genesis_hash: Hash) -> io::Result<Self> {
        let file = File::options().read(true).write(true).open(path)?;
        file.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => io::Error::other("another signer is using it"),
            TryLockError::Error(error) => error,
        })?;
        let mut bytes = Vec::new();
        let (expected, actual) =
            (2 * SLOT_BYTES, (&file).take(4 * SLOT_BYTES as u64).read_to_end(&mut bytes)?);
        if actual != expected {
            return Err(io::Error::other(format!("expected {expected} bytes, found {actual}")));
        }
        let copies: io::Result<Vec<_>> = bytes.chunks(COPY_BYTES).filter_map(decode_copy).collect();
        let copies = copies?;
        let has_both_slots = copies.windows(2).any(|pair| pair[0].0 != pair[1].0);
        let newest = copies.into_iter().max_by_key(|(sequence, _)| *sequence);
        let (sequence, mut record) = newest.ok_or(io::Error::other("every copy is damaged"))?;
        if record.genesis_hash != genesis_hash {
            let actual = record.genesis_hash;
            return Err(io::Error::other(format!(
                "it belongs to genesis {actual}, expected {genesis_hash}"
            )));
        }
        // A torn write released no signature, but later damage to the newest slot looks the same.
        if !has_both_slots {
            tracing::warn!(
                path = %path.display(),
                "a slot of the record is damaged, so the record may lack its last write: it covers \
                 no key until a recovered node has offered its own record"
            );
            record.covered_keys.clear();
        }
        // A killed signer may have left the newest slot in the page cache.
        file.sync_data()?;
        Ok(Self {
            file,
            path: path.to_owned(),
            sequence,
            durable_record: record,
            retired_epochs: RetiredEpochs::open(path)?,
        })
    }

    pub(crate) fn get_record(&self) -> &SignerRecord {
        &self.durable_record
    }

    /// Returns once `record` is durable. Fails if a restart would not find it at its path.
    pub(crate) fn write_record(&mut self, record: &SignerRecord) -> io::Result<()> {
        if *record != self.durable_record {
            let sequence = self.sequence + 1;
            let offset = sequence % 2 * SLOT_BYTES as u64;
            self.file.write_all_at(&encode_slot(sequence, record), offset)?;
            self.file.sync_data()?;
            (self.sequence, self.durable_record) = (sequence, record.clone());
        }
        check_file_identity(&self.file, &self.path)
    }
}
