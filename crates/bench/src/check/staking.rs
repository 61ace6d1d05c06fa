//! P3 and P4: each entry's epoch, the freeze positions, and the sets that the log implies.

use std::collections::BTreeMap;

use handoff_staking_model::StakingModel;
use handoff_types::{Genesis, LogEntry, ProtocolVersion, SignedHandoff};

use super::epochs::find_epoch;
use super::log::Fees;
use super::{Findings, Promise, require};
use crate::history::{EpochRecord, History};

pub(super) struct StakingChecker<'a> {
    epochs: &'a [EpochRecord],
    handoffs: &'a [SignedHandoff],
    /// The epochs whose successor's set has not been compared with the model.
    unchecked_epochs: &'a [EpochRecord],
    model: StakingModel,
}

impl<'a> StakingChecker<'a> {
    pub fn new(genesis: &'a Genesis, history: &'a History) -> Self {
        let version = (history.epochs.first())
            .map_or(ProtocolVersion::FIRST_EPOCH_VERSION, |record| record.protocol_version);
        Self {
            epochs: &history.epochs,
            handoffs: &history.handoffs,
            unchecked_epochs: &history.epochs,
            model: StakingModel::new(&genesis.spec, version),
        }
    }

    /// Compares the model with each set whose epoch started within the first `log_size` entries.
    pub fn check_frozen_sets(&mut self, log_size: u64, findings: &mut Findings) {
        while let [outgoing, later @ ..] = self.unchecked_epochs
            && outgoing.freeze_position.is_some_and(|position| position.0 <= log_size)
        {
            // The log does not list the placements, so the evidence of inactivity is taken as reported.
            if self.model.get_frozen_members().is_none()
                && let Err(error) = self.model.freeze_set(&outgoing.suspended_validators)
            {
                let epoch = outgoing.response.epoch;
                let message =
                    format_args!("the freeze of epoch {epoch} suspends validators, but {error}");
                findings.add_violation(Promise::P4, message);
            }
            let Some(incoming) = later.first().filter(|record| record.start_position.0 <= log_size)
            else {
                return;
            };
            let expected = self.model.get_frozen_members().expect("the set is frozen");
            let actual: BTreeMap<_, _> =
                incoming.validators.iter().map(|member| (&member.account, member)).collect();
            let accounts = expected.keys().chain(actual.keys().copied());
            let get_pair = |account| (actual.get(account).copied(), expected.get(account));
            if let Some((actual, expected)) = accounts.map(get_pair).find(|pair| pair.0 != pair.1) {
                let epoch = incoming.response.epoch;
                let message = format_args!(
                    "epoch {epoch} has {actual:?}, but the changes before its freeze give {expected:?}"
                );
                findings.add_violation(Promise::P4, message);
            }
            self.model.start_epoch(&incoming.validators, incoming.protocol_version);
            self.unchecked_epochs = later;
        }
    }

    /// Returns the fees of `entry`.
    pub fn check_entry(&mut self, entry: &LogEntry, findings: &mut Findings) -> Fees {
        self.check_frozen_sets(entry.position.0, findings);
        let fee = self.model.get_fee(&entry.transaction.body);
        let account_fee = self.model.get_parameters(entry.epoch).account_fee;
        if let Some(due_ms) = self.check_position(entry, findings)
            && entry.transaction.body.action.is_stake_change()
        {
            let has_transcript = self.handoffs.iter().any(|SignedHandoff { statement, .. }| {
                statement.epoch == entry.epoch.next() && statement.log_size <= entry.position.0
            });
            let is_late = entry.timestamp_ms >= due_ms.saturating_add(self.model.get_late_age_ms());
            if let Err(error) = self.model.apply_entry(entry, is_late && !has_transcript) {
                findings.add_violation(Promise::P4, format_args!("{error}"));
            }
        }
        Fees { fee, account_fee }
    }

    /// Compares `entry` with its epoch's start, freeze and end. Returns when that freeze is due, or
    /// `None` if the entry is outside the epoch.
    fn check_position(&self, entry: &LogEntry, findings: &mut Findings) -> Option<u64> {
        let LogEntry { position, epoch, timestamp_ms, .. } = *entry;
        let next_start = find_epoch(self.epochs, epoch.next()).map(|next| next.start_position);
        let record = find_epoch(self.epochs, epoch).filter(|record| {
            record.start_position <= position && next_start.is_none_or(|start| position < start)
        });
        let Some(record) = record else {
            let message = format_args!("position {position} is outside its epoch {epoch}");
            findings.add_violation(Promise::P3, message);
            return None;
        };
        let is_frozen = record.freeze_position.is_some_and(|freeze| freeze <= position);
        let duration_ms = self.model.get_parameters(epoch).epoch_duration_ms;
        // A requested freeze is in the block after its vote, which may have the same timestamp.
        let request_ms = self.model.get_freeze_request_ms();
        let scheduled_ms = record.start_timestamp_ms.saturating_add(duration_ms);
        let due_ms = request_ms.unwrap_or(scheduled_ms);
        require!(
            findings,
            P4,
            is_frozen == (timestamp_ms >= due_ms) || request_ms.is_some() && timestamp_ms == due_ms,
            "position {position} has timestamp {timestamp_ms} and the freeze was due at {due_ms}, \
             but the freeze position is {:?}",
            record.freeze_position
        );
        Some(due_ms)
    }
}
