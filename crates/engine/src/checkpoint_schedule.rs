//! Selects the states whose checkpoints a node computes and signs.
//!
//! A threshold signature needs the parts of many validators for one height. So a node whose roots are
//! slower than the checkpoint interval skips states by a rule that all nodes share.

use std::time::Duration;

use handoff_chain::Snapshot;
use handoff_types::Epoch;

#[derive(Default)]
pub(crate) struct CheckpointSchedule {
    /// The next state to hash, and when that is due.
    deferred: Option<(Snapshot, Duration)>,
    /// A state after `deferred`. It is never skipped, because the chain may have stopped there.
    newest: Option<Snapshot>,
    is_hashing: bool,
}

fn get_epoch(snapshot: &Snapshot) -> Epoch {
    snapshot.get_view().get_epoch()
}

/// Among the waiting states, the one with the highest rank is not skipped. That is the initial state
/// of the newest epoch, or else the one whose interval number is divisible by the highest power of 2.
fn compute_rank(snapshot: &Snapshot) -> (Epoch, bool, u32) {
    let interval_number =
        snapshot.get_head().timestamp_ms / snapshot.get_parameters().checkpoint_interval_ms;
    (get_epoch(snapshot), snapshot.is_initial_state(), interval_number.trailing_zeros())
}

impl CheckpointSchedule {
    /// `snapshot` is later than every state that was added before.
    pub fn add_state(&mut self, snapshot: Snapshot) {
        if let Some(previous) = self.newest.replace(snapshot)
            && self.deferred.as_ref().map(|(deferred, _)| compute_rank(deferred))
                < Some(compute_rank(&previous))
        {
            self.deferred = Some((previous, Duration::ZERO));
        }
    }

    /// Returns the state to hash now. The next one follows [`Self::finish_hashing`].
    ///
    /// A state waits for `get_delay()`, or until a newer one of its epoch arrives, so that all
    /// validators sign the same heights whatever their delays.
    pub fn take_due_state(
        &mut self,
        now: Duration,
        get_delay: impl FnOnce() -> Duration,
    ) -> Option<Snapshot> {
        if self.is_hashing {
            return None;
        }
        let newest_epoch = self.newest.as_ref().map(get_epoch);
        let due = self.deferred.take_if(|(deferred, _)| Some(get_epoch(deferred)) == newest_epoch);
        if let Some(newest) = self.newest.take() {
            self.deferred = Some((newest, now + get_delay()));
        }
        let (snapshot, _) = due.or_else(|| self.deferred.take_if(|(_, due_at)| now >= *due_at))?;
        self.is_hashing = true;
        Some(snapshot)
    }

    pub fn finish_hashing(&mut self) {
        self.is_hashing = false;
    }

    pub fn get_deadline(&self) -> Option<Duration> {
        self.deferred.as_ref().filter(|_| !self.is_hashing).map(|(_, due_at)| *due_at)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use handoff_ledger::testing::{TestChain, build_parameters};
    use handoff_types::Height;

    use super::*;

    fn build_chain() -> TestChain {
        TestChain::with_current_rules(4, build_parameters())
    }

    fn commit_checkpoint(chain: &mut TestChain) -> Snapshot {
        chain.time_ms += chain.ledger.get_parameters().checkpoint_interval_ms;
        chain.commit_block(Vec::new(), None).checkpoint.unwrap()
    }

    fn take_height(schedule: &mut CheckpointSchedule, now: Duration) -> Option<Height> {
        let snapshot = schedule.take_due_state(now, || Duration::from_secs(1))?;
        Some(snapshot.get_head().height)
    }

    /// Returns the heights that a node hashes if `states_per_root` states arrive during each root.
    fn list_hashed_heights(states: &[Snapshot], states_per_root: usize) -> BTreeSet<Height> {
        let (mut schedule, mut heights) = (CheckpointSchedule::default(), BTreeSet::new());
        for arrived in states.chunks(states_per_root).chain([&[][..]; 2]) {
            arrived.iter().for_each(|state| schedule.add_state(state.clone()));
            schedule.finish_hashing();
            let due = schedule.take_due_state(Duration::ZERO, Duration::default);
            heights.extend(due.map(|state| state.get_head().height));
        }
        heights
    }

    #[test]
    fn nodes_with_different_slow_roots_hash_common_heights_and_the_last_one() {
        let mut chain = build_chain();
        let states = Vec::from_iter((0..64).map(|_| commit_checkpoint(&mut chain)));
        let mut common = list_hashed_heights(&states, 1);
        assert_eq!(common.len(), states.len());
        for (start, states_per_root) in [(0, 2), (1, 3), (2, 5), (0, 7)] {
            common = &common & &list_hashed_heights(&states[start..], states_per_root);
        }
        assert!(common.len() >= states.len() / 8, "{common:?}");
        assert_eq!(common.last(), Some(&chain.ledger.get_head().height));
    }

    #[test]
    fn the_initial_state_of_an_epoch_is_hashed_before_any_other_waiting_state() {
        let (mut chain, mut schedule) = (build_chain(), CheckpointSchedule::default());
        (0..3).for_each(|_| schedule.add_state(commit_checkpoint(&mut chain)));
        chain.finish_epoch();
        let initial_state = chain.ledger.take_snapshot();
        assert!(initial_state.is_initial_state());
        schedule.add_state(initial_state.clone());
        (0..9).for_each(|_| schedule.add_state(commit_checkpoint(&mut chain)));
        let expected = Some(initial_state.get_head().height);
        assert_eq!(take_height(&mut schedule, Duration::ZERO), expected);
    }

    #[test]
    fn a_state_waits_for_its_delay_and_for_the_previous_root() {
        let (mut chain, mut schedule) = (build_chain(), CheckpointSchedule::default());
        schedule.add_state(commit_checkpoint(&mut chain));
        assert_eq!(take_height(&mut schedule, Duration::ZERO), None);
        let due_at = schedule.get_deadline().unwrap();
        assert_eq!(take_height(&mut schedule, due_at), Some(Height(1)));
        (0..2).for_each(|_| schedule.add_state(commit_checkpoint(&mut chain)));
        assert_eq!((take_height(&mut schedule, 9 * due_at), schedule.get_deadline()), (None, None));
        schedule.finish_hashing();
        assert_eq!(take_height(&mut schedule, 9 * due_at), Some(Height(2)));
    }
}
