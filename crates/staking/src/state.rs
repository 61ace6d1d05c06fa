//! The state of the module besides its queue.

use std::collections::BTreeMap;
use std::io::{self, Read, Write};

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::ProvenSet;
use handoff_types::{AccountId, Epoch, Stake};

use crate::displacement::PendingChanges;
use crate::drops::SessionRestart;
use crate::governance::Governance;
use crate::owners::Owners;
use crate::profiles::Profiles;
use crate::suspension::Suspensions;

/// An application stores this as the last field of its value, because the decoder reads to the end
/// of the input. The fields are public for the ledger, whose encoding is older than this crate.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct StakingState {
    pub pending_set: ProvenSet,
    pub governance: Governance,
    /// The chain time before which a validator cannot change its owner again.
    pub owner_lock_ends_ms: BTreeMap<AccountId, u64>,
    pub owners: Owners,
    /// For each pending validator whose join displaced a member: the effective epoch of that join,
    /// and the stake of that member.
    pub displacements: BTreeMap<AccountId, (Epoch, Stake)>,
    pub session_restart: Option<SessionRestart>,
    /// The latest epoch for which a `freeze_now` proposal has passed.
    pub requested_freeze_epoch: Option<Epoch>,
    pub pending_changes: PendingChanges,
    /// The effective epoch of a passed `require_bound_signatures` proposal.
    pub bound_signature_epoch: Option<Epoch>,
    pub extension: StateExtension,
}

/// The fields of protocol version 6. Only a block of that version may change them, because the
/// encoding omits them while all have their defaults, which keeps the state roots of version 5.
#[derive(Clone, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct StateExtension {
    pub profiles: Profiles,
    pub suspensions: Suspensions,
}

impl BorshSerialize for StakingState {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        let Self {
            pending_set,
            governance,
            owner_lock_ends_ms,
            owners,
            displacements,
            session_restart,
            requested_freeze_epoch,
            pending_changes,
            bound_signature_epoch,
            extension,
        } = self;
        (pending_set, governance, owner_lock_ends_ms, owners, displacements).serialize(writer)?;
        (session_restart, requested_freeze_epoch, pending_changes, bound_signature_epoch)
            .serialize(writer)?;
        if *extension == StateExtension::default() { Ok(()) } else { extension.serialize(writer) }
    }
}

impl BorshDeserialize for StakingState {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let (pending_set, governance, owner_lock_ends_ms, owners, displacements) =
            BorshDeserialize::deserialize_reader(reader)?;
        let (session_restart, requested_freeze_epoch, pending_changes, bound_signature_epoch) =
            BorshDeserialize::deserialize_reader(reader)?;
        Ok(Self {
            pending_set,
            governance,
            owner_lock_ends_ms,
            owners,
            displacements,
            session_restart,
            requested_freeze_epoch,
            pending_changes,
            bound_signature_epoch,
            extension: read_unless_ended(reader)?,
        })
    }
}

/// Decodes a field that a later version appended, or returns its default at the end of the input.
pub fn read_unless_ended<T: BorshDeserialize + Default>(reader: &mut impl Read) -> io::Result<T> {
    let mut first_byte = [0];
    match reader.read(&mut first_byte)? {
        0 => Ok(T::default()),
        _ => T::deserialize_reader(&mut first_byte.as_slice().chain(reader)),
    }
}
