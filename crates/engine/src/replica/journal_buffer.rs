//! What the replica's next post to the journal carries.

use handoff_storage::JournalRecord;

use crate::{Host, JournalInput, WitnessUpdate};

#[derive(Default)]
pub(super) struct JournalBuffer {
    records: Vec<JournalRecord>,
    /// The update that follows the sync of these records.
    pub witness: Option<WitnessUpdate>,
}

impl JournalBuffer {
    pub fn add_records(&mut self, records: impl IntoIterator<Item = JournalRecord>) {
        self.records.extend(records);
    }

    /// Posts nothing, and requests no sync, if there is no record.
    pub fn post_records(&mut self, sync_id: Option<u64>, host: &mut dyn Host) {
        if !self.records.is_empty() {
            let Self { records, witness } = std::mem::take(self);
            host.post(JournalInput::Append { records, sync_id, witness });
        }
    }
}
