//! The former validators through which this node reaches a current one, with their addresses.

use std::collections::BTreeMap;

use handoff_types::PublicKey;

use crate::frame::Format;
use crate::{Storage, StorageError};

const PATH: &str = "journal/relays";

impl Storage {
    pub fn read_former_relays(&self) -> Result<BTreeMap<PublicKey, String>, StorageError> {
        Ok(self.volume.read_value(PATH, Format::Relays)?.unwrap_or_default())
    }

    pub fn write_former_relays(
        &self,
        relays: &BTreeMap<PublicKey, String>,
    ) -> Result<(), StorageError> {
        self.volume.write_value(PATH, Format::Relays, relays)
    }
}
