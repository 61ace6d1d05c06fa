//! The group keys of the epochs that a signer has passed, by which it verifies a recovery proof.
//!
//! The file is a ring of checksummed slots. It is never synced: without a slot, the signer only
//! needs its operator after a recovery that branches in that epoch.

use std::fs::File;
use std::io;
use std::os::unix::fs::{FileExt, OpenOptionsExt};
use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_crypto::hash_parts;
use handoff_types::{Epoch, encode};

use crate::record::TrustedEpoch;

/// That is 341 days of two-hour epochs, in 2 MiB.
const SLOT_COUNT: u64 = 4096;
const SLOT_BYTES: usize = 512;
const CHECKSUM_BYTES: usize = 32;

#[derive(BorshSerialize, BorshDeserialize)]
pub(crate) struct RetiredEpoch {
    pub trusted: TrustedEpoch,
    /// The timestamp of the next epoch's statement.
    pub retired_at_ms: u64,
}

pub(crate) struct RetiredEpochs(File);

fn get_offset(epoch: Epoch) -> u64 {
    epoch.0 % SLOT_COUNT * SLOT_BYTES as u64
}

impl RetiredEpochs {
    /// Opens or creates the file beside the record at `record_path`.
    pub fn open(record_path: &Path) -> io::Result<Self> {
        let path = record_path.with_added_extension("epochs");
        let mut options = File::options();
        options.read(true).write(true).create(true).truncate(false).mode(0o600).open(path).map(Self)
    }

    pub fn write_epoch(&self, retired: &RetiredEpoch) -> io::Result<()> {
        let mut slot = encode(retired);
        slot.resize(SLOT_BYTES - CHECKSUM_BYTES, 0);
        slot.extend(hash_parts(&[&slot]).0);
        self.0.write_all_at(&slot, get_offset(retired.trusted.epoch))
    }

    /// Returns `None` if the slot is missing, damaged or reused.
    pub fn read_epoch(&self, epoch: Epoch) -> Option<RetiredEpoch> {
        let mut slot = [0; SLOT_BYTES];
        self.0.read_exact_at(&mut slot, get_offset(epoch)).ok()?;
        let (mut body, checksum) = slot.split_last_chunk::<CHECKSUM_BYTES>()?;
        (hash_parts(&[body]).0 == *checksum).then_some(())?;
        RetiredEpoch::deserialize(&mut body).ok().filter(|retired| retired.trusted.epoch == epoch)
    }
}
