//! The newest protocol version whose data a directory may hold.
//!
//! An operator can go back to the previous program until a version is activated, so a program writes
//! only what that one can read until then. The marker is durable before any other write of the new
//! version. The previous program reads it first, since it would take such data for damage.

use std::sync::Arc;

use handoff_types::{ProtocolVersion, VersionRange};

use crate::frame::Format;
use crate::volume::Volume;
use crate::{Disk, Storage, StorageError};

/// Every later release must keep this path, and this file's encoding and format version.
const PATH: &str = "journal/protocol";

fn read_marker(volume: &Volume) -> Result<ProtocolVersion, StorageError> {
    Ok(volume.read_value(PATH, Format::Protocol)?.unwrap_or(ProtocolVersion::OLDEST_SPOKEN))
}

/// Fails if `disk` may hold data that a program with `versions` cannot read.
pub(crate) fn check_marker(
    disk: &Arc<dyn Disk>,
    versions: VersionRange,
) -> Result<(), StorageError> {
    Ok(versions.check_implemented(read_marker(&Volume::open(disk.clone())?)?)?)
}

impl Storage {
    /// Records that the chain has activated `version`, unless the directory has a later one.
    ///
    /// A release that changes a file's format converts that file here, after the marker. Each start
    /// calls this again, so it completes an interrupted conversion. It delays the next block's
    /// execution, so a long conversion must continue in the background.
    pub fn activate_version(&self, version: ProtocolVersion) -> Result<(), StorageError> {
        if version > read_marker(&self.volume)? {
            self.volume.write_value(PATH, Format::Protocol, &version)?;
        }
        Ok(())
    }
}
