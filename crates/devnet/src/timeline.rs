//! When each step of each handoff was first observed at any node.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use clap::ValueEnum;
use handoff_api::EpochPhase;
use handoff_types::{Epoch, ProtocolVersion, SignedCheckpoint};
use serde::{Deserialize, Serialize};

/// The steps of an epoch, in order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, ValueEnum)]
#[serde(rename_all = "snake_case")]
#[value(rename_all = "snake_case")]
pub enum EventKind {
    EpochStart,
    Freeze,
    Transcript,
    /// Ends the epoch, so it coincides with the next epoch's start.
    Switch,
}

/// The event with which a phase begins.
impl From<EpochPhase> for EventKind {
    fn from(phase: EpochPhase) -> Self {
        match phase {
            EpochPhase::Active => Self::EpochStart,
            EpochPhase::Frozen => Self::Freeze,
            EpochPhase::KeyCommitted | EpochPhase::Ended => Self::Transcript,
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Event {
    pub epoch: Epoch,
    pub kind: EventKind,
}

impl Event {
    pub fn new(epoch: Epoch, kind: EventKind) -> Self {
        Self { epoch, kind }
    }

    fn get_successor(self) -> Self {
        match self.kind {
            EventKind::EpochStart => Self::new(self.epoch, EventKind::Freeze),
            EventKind::Freeze => Self::new(self.epoch, EventKind::Transcript),
            EventKind::Transcript => Self::new(self.epoch, EventKind::Switch),
            EventKind::Switch => Self::new(self.epoch.next(), EventKind::EpochStart),
        }
    }

    /// Checks that a run of `handoff_count` handoffs can wait for `offset_ms` after this event.
    pub fn check_trigger(self, offset_ms: i64, handoff_count: u64) -> Result<()> {
        ensure!(
            self <= Self::new(Epoch(handoff_count), EventKind::EpochStart),
            "epoch is {}, but with handoffs = {handoff_count} the run ends before this event",
            self.epoch
        );
        ensure!(
            offset_ms >= 0 || self.kind == EventKind::Freeze,
            "offset_ms is {offset_ms}, but may be negative only with at = \"freeze\""
        );
        ensure!(
            i32::try_from(offset_ms).is_ok(),
            "offset_ms is {offset_ms}, above 2^31 in magnitude"
        );
        Ok(())
    }
}

#[derive(Clone, Default)]
pub struct Timeline {
    /// When each event was observed. They are consecutive.
    pub events: BTreeMap<Event, u64>,
    /// The chain's timestamp of each epoch's start.
    pub start_timestamps_ms: BTreeMap<Epoch, u64>,
    /// The chain's timestamp of each epoch's freeze block.
    pub freeze_timestamps_ms: BTreeMap<Epoch, u64>,
    /// The first checkpoint that was received with each epoch's key, and when. Not verified.
    pub first_checkpoints: BTreeMap<Epoch, (u64, SignedCheckpoint)>,
    /// The active protocol version of each epoch.
    pub protocol_versions: BTreeMap<Epoch, ProtocolVersion>,
    /// The epochs whose freeze was observed to select a new version.
    pub selecting_epochs: BTreeSet<Epoch>,
}

impl Timeline {
    pub fn get_last_event(&self) -> Option<Event> {
        self.events.keys().next_back().copied()
    }

    pub fn get_epoch(&self) -> Epoch {
        self.get_last_event().map(|event| event.epoch).unwrap_or_default()
    }

    pub fn find_event_us(&self, epoch: Epoch, kind: EventKind) -> Option<u64> {
        self.events.get(&Event::new(epoch, kind)).copied()
    }

    /// Returns the first observed epoch with a newer protocol version than the first of all.
    pub fn find_activation(&self) -> Option<(Epoch, ProtocolVersion)> {
        let first_version = self.protocol_versions.values().next()?;
        let mut versions = self.protocol_versions.iter().map(|(epoch, version)| (*epoch, *version));
        versions.find(|(_, version)| version > first_version)
    }

    /// The first checkpoint whose key shows that `epoch` has ended.
    pub fn find_signature_us(&self, epoch: Epoch) -> Option<u64> {
        self.first_checkpoints.range(epoch.next()..).next().map(|(_, (time_us, _))| *time_us)
    }

    /// Records `event` and every earlier one that was not observed. Returns whether it is new.
    pub(crate) fn record_event(&mut self, event: Event, time_us: u64) -> bool {
        let first_event = Event::new(event.epoch, EventKind::EpochStart);
        let mut next = self.get_last_event().map_or(first_event, Event::get_successor);
        let is_new = next <= event;
        while next <= event {
            self.events.insert(next, time_us);
            next = next.get_successor();
        }
        is_new
    }
}

#[cfg(test)]
mod tests {
    use super::EventKind::*;
    use super::*;

    #[test]
    fn skipped_events_are_filled_in_and_lagging_responses_are_ignored() {
        let mut timeline = Timeline::default();
        assert!(timeline.record_event(Event::new(Epoch(0), Freeze), 10));
        assert!(!timeline.record_event(Event::new(Epoch(0), Freeze), 20));
        assert!(!timeline.record_event(Event::new(Epoch(0), EpochStart), 30));
        assert!(timeline.record_event(Event::new(Epoch(1), EpochStart), 40));
        assert_eq!(timeline.events.values().copied().collect::<Vec<_>>(), [10, 10, 40, 40, 40]);
        assert_eq!(timeline.find_event_us(Epoch(0), Switch), Some(40));
    }
}
