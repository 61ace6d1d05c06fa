//! The snapshots that this node serves.
//!
//! Each costs the pages that have changed since it was taken. At most [`RECENT_COUNT`] recent
//! ones, the newest signed one, the initial state of an epoch without a signed one and
//! [`MAX_PIN_COUNT`] pinned ones are kept.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_types::{Checkpoint, Height, SignedCheckpoint};

use crate::initial_state::InitialState;

/// Covers the signing of a checkpoint, its offer, and the first requests to other peers.
const RECENT_COUNT: usize = 4;
const MAX_PIN_COUNT: usize = 6;
/// Anyone can connect under many identities, so the other slots are kept for validators.
const MAX_OBSERVER_PIN_COUNT: usize = 3;
const PIN_IDLE_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_PIN_AGE: Duration = Duration::from_secs(300);
/// How long the blocks that follow a state are kept after the last request for that state.
const BLOCK_PIN_TIMEOUT: Duration = Duration::from_secs(20);
/// All pins together hold at most the pages that this many transactions have replaced.
const MAX_PIN_LAG: u64 = 2_000_000;
/// A smaller state is fetched while it is among the recent ones, so it needs no pin.
const MIN_SHARED_TABLE_LENGTH: usize = 1 << 20;

struct Pin {
    snapshot: Snapshot,
    checkpoint: Option<SignedCheckpoint>,
    created_at: Duration,
    used_at: Duration,
}

#[derive(Default)]
pub struct Retention {
    recent: VecDeque<Snapshot>,
    /// Checkpoints whose snapshot has yet to arrive, oldest first.
    unmatched: VecDeque<SignedCheckpoint>,
    signed: Option<(SignedCheckpoint, Snapshot)>,
    initial_state: Option<InitialState>,
    pins: BTreeMap<Height, Pin>,
    /// The log size of each state whose following blocks a download will need, and its last request.
    served_states: BTreeMap<Height, (u64, Duration)>,
}

/// Adds a state or a signed checkpoint to those that wait for their counterpart, oldest first.
///
/// A full `queue` keeps its oldest element until the counterparts have reached it, which
/// `is_passed` tells. So some pairs match however far apart their two halves arrive.
pub fn push_unmatched<T>(queue: &mut VecDeque<T>, item: T, is_passed: impl Fn(&T) -> bool) {
    if queue.len() == RECENT_COUNT {
        queue.remove(usize::from(!is_passed(&queue[0])));
    }
    queue.push_back(item);
}

impl Retention {
    pub fn add_snapshot(&mut self, snapshot: Snapshot) {
        let checkpoints = self.signed.iter().map(|(signed, _)| signed).chain(&self.unmatched);
        let signed_height = checkpoints.map(|signed| signed.checkpoint.height).max();
        push_unmatched(&mut self.recent, snapshot, |oldest| {
            Some(oldest.get_head().height) <= signed_height
        });
        std::mem::take(&mut self.unmatched)
            .into_iter()
            .for_each(|signed| self.add_checkpoint(signed));
    }

    pub fn add_checkpoint(&mut self, signed: SignedCheckpoint) {
        let height = signed.checkpoint.height;
        if self.signed.as_ref().is_some_and(|(newest, _)| newest.checkpoint.height >= height) {
            return;
        }
        let state_height = self.recent.back().map(|snapshot| snapshot.get_head().height);
        match self.find_snapshot(height) {
            Some(snapshot) => self.set_signed(signed, snapshot.clone()),
            None => push_unmatched(&mut self.unmatched, signed, |oldest| {
                Some(oldest.checkpoint.height) <= state_height
            }),
        }
    }

    pub fn set_signed(&mut self, signed: SignedCheckpoint, snapshot: Snapshot) {
        let epoch = signed.checkpoint.epoch;
        self.initial_state.take_if(|state| state.snapshot.get_view().get_epoch() <= epoch);
        if let Some(pin) = self.pins.get_mut(&signed.checkpoint.height) {
            pin.checkpoint = Some(signed.clone());
        }
        self.signed = Some((signed, snapshot));
    }

    /// Returns the newest signed state, if it `is_useful`. While no slot is free to pin that, it
    /// prefers the newest pinned one, so that any number of downloads share the slots.
    pub fn select_offer(
        &self,
        is_validator: bool,
        is_useful: impl Fn(&Checkpoint) -> bool,
    ) -> Option<(&SignedCheckpoint, &Snapshot)> {
        let pins = self.pins.values().rev().filter(|_| !self.has_free_slot(is_validator));
        let pinned = pins.filter_map(|pin| Some((pin.checkpoint.as_ref()?, &pin.snapshot)));
        let newest = self.signed.iter().map(|(signed, snapshot)| (signed, snapshot));
        let is_large = |(_, snapshot): &(_, &Snapshot)| {
            snapshot.get_application_layout().table_length >= MIN_SHARED_TABLE_LENGTH
        };
        pinned.filter(is_large).chain(newest).find(|(signed, _)| is_useful(&signed.checkpoint))
    }

    fn has_free_slot(&self, is_validator: bool) -> bool {
        self.pins.len() < if is_validator { MAX_PIN_COUNT } else { MAX_OBSERVER_PIN_COUNT }
    }

    /// Keeps the initial state of an epoch until a checkpoint of that epoch is offered.
    pub fn set_initial_state(&mut self, snapshot: Snapshot) {
        let signed = self.signed.iter().map(|(_, snapshot)| snapshot);
        let epoch = snapshot.get_view().get_epoch();
        let mut known = signed.chain(self.initial_state.iter().map(|state| &state.snapshot));
        if known.all(|other| other.get_view().get_epoch() < epoch) {
            self.initial_state = Some(InitialState::new(snapshot));
        }
    }

    pub fn get_initial_state(&self) -> Option<&InitialState> {
        self.initial_state.as_ref()
    }

    fn find_snapshot(&self, height: Height) -> Option<&Snapshot> {
        let signed = self.signed.iter().map(|(_, snapshot)| snapshot);
        let pinned = self.pins.get(&height).map(|pin| &pin.snapshot);
        self.recent
            .iter()
            .chain(signed)
            .chain(self.initial_state.iter().map(|state| &state.snapshot))
            .chain(pinned)
            .find(|snapshot| snapshot.get_head().height == height)
    }

    /// Returns the snapshot at `height`, and keeps it while it is in use if a slot is free.
    pub fn pin_snapshot(
        &mut self,
        height: Height,
        is_validator: bool,
        now: Duration,
    ) -> Option<Snapshot> {
        let snapshot = self.find_snapshot(height)?.clone();
        self.served_states.insert(height, (snapshot.get_log_size(), now));
        if let Some(pin) = self.pins.get_mut(&height) {
            pin.used_at = now;
        } else if self.has_free_slot(is_validator) {
            let signed = self.signed.as_ref().map(|(signed, _)| signed);
            let checkpoint = signed.filter(|signed| signed.checkpoint.height == height).cloned();
            let pin = Pin { snapshot: snapshot.clone(), checkpoint, created_at: now, used_at: now };
            self.pins.insert(height, pin);
        }
        Some(snapshot)
    }

    pub fn release_pins(&mut self, now: Duration) {
        let log_size = self.recent.back().map_or(0, Snapshot::get_log_size);
        self.pins.retain(|_, pin| {
            now < pin.used_at + PIN_IDLE_TIMEOUT
                && now < pin.created_at + MAX_PIN_AGE
                && log_size <= pin.snapshot.get_log_size() + MAX_PIN_LAG
        });
        self.served_states.retain(|_, (served_size, used_at)| {
            now < *used_at + BLOCK_PIN_TIMEOUT && log_size <= *served_size + MAX_PIN_LAG
        });
    }

    /// Returns the first block that a peer will request after its download. Without it, that peer
    /// would need another snapshot.
    pub fn get_first_pinned_block(&self) -> Option<Height> {
        self.served_states.keys().next().map(|height| height.next())
    }
}

#[cfg(test)]
mod tests {
    use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};

    use super::*;

    #[test]
    fn a_state_is_offered_although_it_and_its_checkpoint_arrive_six_intervals_apart() {
        let mut chain = TestChain::new(4, build_parameters());
        let snapshots = Vec::from_iter((0..30).map(|_| {
            chain.commit_action(0, build_transfer(1, 5));
            chain.ledger.take_snapshot()
        }));
        for (state_offset, checkpoint_offset) in [(6, 0), (0, 6)] {
            let mut retention = Retention::default();
            for index in 0..24 {
                retention.add_snapshot(snapshots[index + state_offset].clone());
                let checkpoint = snapshots[index + checkpoint_offset].compute_checkpoint();
                retention
                    .add_checkpoint(SignedCheckpoint { checkpoint, signature: Default::default() });
            }
            let height =
                retention.select_offer(true, |_| true).map(|(signed, _)| signed.checkpoint.height);
            assert!(height > Some(snapshots[12].get_head().height), "{height:?}");
        }
    }
}
