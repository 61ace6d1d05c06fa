//! The ledger's value in a snapshot, in the encoding that keeps the state roots of earlier releases.

use std::io::{self, Read, Write};
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_staking::{StakingState, read_unless_ended};
use handoff_types::Amount;

use crate::fees::Fees;
use crate::paid_entries::PaidEntries;

/// The ledger's state besides the balances and the staking module.
#[derive(Clone, Default, PartialEq, Eq)]
pub struct Records {
    pub fees: Fees,
    pub paid_entries: PaidEntries,
    /// Whether a block of revision 4 has completed the migration of the owners.
    pub has_migrated_owners: bool,
    /// The number of accounts after which the free ones are counted.
    pub initial_account_count: Option<u64>,
    /// The account fee while that parameter is 0. It is set once the free accounts are used.
    pub default_account_fee: Option<Amount>,
}

#[derive(Clone, PartialEq, Eq)]
pub struct LedgerValue {
    pub staking: Arc<StakingState>,
    pub records: Arc<Records>,
}

impl LedgerValue {
    /// Each release added a group of fields at the end. This returns the encoding of each group
    /// after the pending set.
    fn encode_groups(staking: &StakingState, records: &Records) -> io::Result<Vec<Vec<u8>>> {
        let StakingState {
            pending_set: _,
            governance,
            owner_lock_ends_ms,
            owners,
            displacements,
            session_restart,
            requested_freeze_epoch,
            pending_changes,
            bound_signature_epoch,
            extension,
        } = staking;
        let Records {
            fees,
            paid_entries,
            has_migrated_owners,
            initial_account_count,
            default_account_fee,
        } = records;
        Ok(vec![
            borsh::to_vec(governance)?,
            borsh::to_vec(owner_lock_ends_ms)?,
            borsh::to_vec(&(owners, fees, displacements, session_restart, requested_freeze_epoch))?,
            borsh::to_vec(&(
                pending_changes,
                paid_entries,
                has_migrated_owners,
                initial_account_count,
            ))?,
            borsh::to_vec(bound_signature_epoch)?,
            borsh::to_vec(default_account_fee)?,
            borsh::to_vec(extension)?,
        ])
    }
}

/// The encoding omits the trailing groups that have their defaults.
impl BorshSerialize for LedgerValue {
    fn serialize<W: Write>(&self, writer: &mut W) -> io::Result<()> {
        self.staking.pending_set.serialize(writer)?;
        let groups = Self::encode_groups(&self.staking, &self.records)?;
        let defaults = Self::encode_groups(&StakingState::default(), &Records::default())?;
        let last_index =
            groups.iter().zip(&defaults).rposition(|(group, default)| group != default);
        let group_count = last_index.map_or(0, |index| index + 1);
        groups[..group_count].iter().try_for_each(|group| writer.write_all(group))
    }
}

/// The decoder reads to the end of the input.
impl BorshDeserialize for LedgerValue {
    fn deserialize_reader<R: Read>(reader: &mut R) -> io::Result<Self> {
        let pending_set = BorshDeserialize::deserialize_reader(reader)?;
        let governance = read_unless_ended(reader)?;
        let owner_lock_ends_ms = read_unless_ended(reader)?;
        let (owners, fees, displacements, session_restart, requested_freeze_epoch) =
            read_unless_ended(reader)?;
        let pending_changes = read_unless_ended(reader)?;
        let paid_entries = read_unless_ended(reader)?;
        let has_migrated_owners = read_unless_ended(reader)?;
        let initial_account_count = read_unless_ended(reader)?;
        let bound_signature_epoch = read_unless_ended(reader)?;
        let default_account_fee = read_unless_ended(reader)?;
        let extension = read_unless_ended(reader)?;
        let staking = StakingState {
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
        };
        let records = Records {
            fees,
            paid_entries,
            has_migrated_owners,
            initial_account_count,
            default_account_fee,
        };
        Ok(Self { staking: Arc::new(staking), records: Arc::new(records) })
    }
}
