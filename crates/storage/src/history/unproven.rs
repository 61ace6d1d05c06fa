//! Entries that a recovery plan, or a snapshot after one, could not prove to belong to its history.
//!
//! They stay on disk, because they may be the only copy, but every read treats them as a gap. They are
//! served again once the history continues from them, without a gap, to a later entry that the node
//! has verified. Each append, frontier and page on the way is compared with them, so entries of
//! another log cause a conflict first.

use std::ops::Range;

use super::History;
use crate::StorageError;
use crate::frame::Format;

const PATH: &str = "history/unproven";

impl History {
    /// A damaged file makes every stored entry unproven.
    pub(super) fn load_unproven_positions(&self) -> Result<(), StorageError> {
        let positions = match self.0.volume.read_value(PATH, Format::Unproven) {
            Err(error) if error.is_damage() => Some(0..self.get_stored_size()),
            result => result?,
        };
        self.0.state.write().unproven_positions = positions;
        Ok(())
    }

    pub fn get_unproven_positions(&self) -> Option<Range<u64>> {
        self.0.state.read().unproven_positions.clone()
    }

    /// Durably adds `positions`, after which the node has verified no entry.
    pub fn mark_unproven(&self, mut positions: Range<u64>) -> Result<(), StorageError> {
        if let Some(earlier) = self.get_unproven_positions() {
            positions.start = positions.start.min(earlier.start);
        }
        self.0.volume.write_value(PATH, Format::Unproven, &positions)?;
        self.0.state.write().unproven_positions = Some(positions);
        Ok(())
    }

    /// Serves the unproven entries again, unless a gap separates them from the end of the log. The
    /// caller has proof of that end.
    pub fn release_unproven(&self) -> Result<(), StorageError> {
        let Some(positions) = self.get_unproven_positions() else { return Ok(()) };
        let gaps = self.0.state.read().list_missing();
        if gaps.iter().all(|gap| gap.end <= positions.start) {
            // Otherwise a crash could remove the entries that are the proof.
            self.sync()?;
            self.0.volume.remove_file_durably(PATH)?;
            self.0.state.write().unproven_positions = None;
        }
        Ok(())
    }

    /// Calls [`History::release_unproven`] if the node has verified a later entry.
    pub(super) fn release_unproven_if_extended(&self) -> Result<(), StorageError> {
        let state = self.0.state.read();
        let end = state.unproven_positions.as_ref().map(|positions| positions.end);
        let is_extended = end.is_some_and(|end| state.verified_size > Some(end));
        drop(state);
        if is_extended { self.release_unproven() } else { Ok(()) }
    }
}
