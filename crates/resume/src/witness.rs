//! Witnesses: state outside the data directory that shows whether its safety record is current.
//!
//! A key's witness is written after each sync of the record, and before any signature that the sync
//! releases. So a current record is never behind it, and a record that lacks a signature always is.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_types::{Epoch, Round, SafetyRecord, Term};

/// The part of a [`handoff_types::VotingRecord`] that every signature raises.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
struct VotingVersion {
    last_voted_round: Round,
    abandoned_term: Term,
    lock_round: Round,
}

/// Orders the states of one safety record. The default is that of a key that has never signed.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RecordVersion {
    /// A discarded history can have higher epochs and rounds than the generation that replaced it.
    generation_number: u64,
    first_epoch: Epoch,
    epochs: [VotingVersion; 2],
}

impl RecordVersion {
    /// `generation_number` is that of the lineage in the record's data directory.
    pub fn new(record: &SafetyRecord, generation_number: u64) -> Self {
        let epochs = record.epochs.each_ref().map(|voting| VotingVersion {
            last_voted_round: voting.last_voted_round,
            abandoned_term: voting.abandoned_term,
            lock_round: voting.get_lock_round(),
        });
        Self { generation_number, first_epoch: record.first_epoch, epochs }
    }

    /// Whether this record keeps every promise of `other`. It signs nothing below its first epoch.
    fn includes_version(&self, other: &Self) -> bool {
        let Some(offset) = self.first_epoch.0.checked_sub(other.first_epoch.0) else {
            return false;
        };
        let shared_epochs =
            self.epochs.iter().zip(other.epochs.iter().skip(offset.min(2) as usize));
        self.generation_number >= other.generation_number
            && shared_epochs.into_iter().all(|(own, other)| {
                own.last_voted_round >= other.last_voted_round
                    && own.abandoned_term >= other.abandoned_term
                    && own.lock_round >= other.lock_round
            })
    }
}

/// What is stored for one key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Witness {
    /// The key was generated for this data directory, and no node has signed with it.
    Unused,
    /// This data directory held the key's current record at this version.
    Current(RecordVersion),
    /// The key has signed at this version, but with another data directory or with a record that
    /// was current in only one of the live epochs.
    Foreign(RecordVersion),
    /// The machine's memory was restored from a snapshot, so the witness may be as old as the disk.
    Restored,
}

/// What the witnesses of a record's keys show together.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum WitnessVerdict {
    Current,
    /// The start counts as one with `--restored`.
    RolledBack,
    Unknown,
}

/// `witnesses` are those of the keys that the record covers. A key that was added later has none.
pub fn compare_witnesses(version: RecordVersion, witnesses: &[Witness]) -> WitnessVerdict {
    let compare_witness = |witness: &Witness| match witness {
        Witness::Current(known) | Witness::Foreign(known) if !version.includes_version(known) => {
            WitnessVerdict::RolledBack
        }
        Witness::Restored => WitnessVerdict::RolledBack,
        Witness::Current(_) => WitnessVerdict::Current,
        Witness::Unused if version == RecordVersion::default() => WitnessVerdict::Current,
        Witness::Unused | Witness::Foreign(_) => WitnessVerdict::Unknown,
    };
    let has_verdict = |verdict| witnesses.iter().any(|witness| compare_witness(witness) == verdict);
    let by_priority =
        [WitnessVerdict::RolledBack, WitnessVerdict::Unknown, WitnessVerdict::Current];
    by_priority.into_iter().find(|verdict| has_verdict(*verdict)).unwrap_or(WitnessVerdict::Unknown)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each triple is a last voted round, an abandoned term and a lock round.
    fn build_version(first_epoch: u64, epochs: [(u64, u64, u64); 2]) -> RecordVersion {
        let epochs = epochs.map(|(voted, abandoned, lock)| VotingVersion {
            last_voted_round: Round(voted),
            abandoned_term: Term(abandoned),
            lock_round: Round(lock),
        });
        RecordVersion { generation_number: 0, first_epoch: Epoch(first_epoch), epochs }
    }

    #[test]
    fn a_record_that_lacks_any_promise_of_its_witness_is_rolled_back() {
        let witness = Witness::Current(build_version(4, [(9, 2, 8), (3, 1, 2)]));
        for (first_epoch, epochs, expected) in [
            (4, [(9, 2, 8), (3, 1, 2)], WitnessVerdict::Current),
            (4, [(10, 2, 8), (3, 1, 3)], WitnessVerdict::Current),
            (5, [(3, 1, 2), (0, 0, 0)], WitnessVerdict::Current),
            (6, [(0, 0, 0), (0, 0, 0)], WitnessVerdict::Current),
            (4, [(8, 2, 8), (3, 1, 2)], WitnessVerdict::RolledBack),
            (4, [(9, 1, 8), (3, 1, 2)], WitnessVerdict::RolledBack),
            (4, [(9, 2, 7), (4, 1, 2)], WitnessVerdict::RolledBack),
            (4, [(9, 2, 8), (3, 1, 1)], WitnessVerdict::RolledBack),
            (5, [(2, 1, 2), (9, 9, 9)], WitnessVerdict::RolledBack),
            (3, [(99, 9, 99), (99, 9, 99)], WitnessVerdict::RolledBack),
        ] {
            let version = build_version(first_epoch, epochs);
            assert_eq!(compare_witnesses(version, &[witness]), expected, "{version:?}");
        }
    }

    #[test]
    fn a_record_of_an_older_generation_is_rolled_back_in_any_epoch() {
        let known = RecordVersion { generation_number: 5, ..build_version(4, [(9, 2, 8); 2]) };
        for first_epoch in 3..8 {
            let version = build_version(first_epoch, [(99, 9, 99); 2]);
            let verdict = compare_witnesses(version, &[Witness::Current(known)]);
            assert_eq!(verdict, WitnessVerdict::RolledBack, "epoch {first_epoch}");
        }
    }

    #[test]
    fn a_record_is_current_only_if_a_witness_shows_it_and_no_other_disagrees() {
        let [old, new] = [1, 2].map(|round| build_version(0, [(round, 0, 0), (0, 0, 0)]));
        for (version, witnesses, expected) in [
            (old, &[][..], WitnessVerdict::Unknown),
            (RecordVersion::default(), &[Witness::Unused], WitnessVerdict::Current),
            (old, &[Witness::Unused], WitnessVerdict::Unknown),
            (old, &[Witness::Foreign(old)], WitnessVerdict::Unknown),
            (old, &[Witness::Current(old), Witness::Foreign(old)], WitnessVerdict::Unknown),
            (old, &[Witness::Current(old), Witness::Foreign(new)], WitnessVerdict::RolledBack),
            (new, &[Witness::Current(new), Witness::Restored], WitnessVerdict::RolledBack),
        ] {
            assert_eq!(compare_witnesses(version, witnesses), expected, "{witnesses:?}");
        }
    }
}
