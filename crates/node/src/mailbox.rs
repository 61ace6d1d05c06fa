//! The queue of one actor. A push never waits.
//!
//! Inputs are first in, first out until a batch is long. Peers then take turns, so that one peer's
//! backlog delays no other peer's messages, no local input and no timer. Each peer's inputs keep their order.
//!
//! Each input's [`OverflowPolicy`] bounds the queue. A peer's message carries the network's
//! [`Permit`], and client requests are limited in [`crate::handle`].

use std::collections::{BTreeMap, VecDeque};
use std::mem::discriminant;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use handoff_engine::{MAX_BACKLOG_BYTES, OverflowPolicy, QueuedInput};
use handoff_network::Permit;
use handoff_types::PublicKey;
use parking_lot::{Condvar, Mutex};

/// Beyond this length, a batch takes only a turn of each peer's further inputs.
const MAX_ORDERED_INPUTS: usize = 1024;
const INPUTS_PER_TURN: usize = 128;

pub(crate) type Batch<T> = Vec<(T, Option<Permit>)>;

struct State<T> {
    inputs: Batch<T>,
    /// Each peer's inputs that follow those in `inputs`. No queue is empty.
    peer_backlogs: BTreeMap<PublicKey, VecDeque<(T, Option<Permit>)>>,
    /// When the first input since the last batch was pushed.
    pushed_at: Option<Instant>,
    is_closed: bool,
}

pub(crate) struct Mailbox<T> {
    state: Mutex<State<T>>,
    has_inputs: Condvar,
    /// The size of the inputs that apply back-pressure and have not been processed.
    backlog_bytes: AtomicUsize,
}

impl<T> Default for Mailbox<T> {
    fn default() -> Self {
        let (inputs, peer_backlogs) = Default::default();
        let state = Mutex::new(State { inputs, peer_backlogs, pushed_at: None, is_closed: false });
        Self { state, has_inputs: Condvar::new(), backlog_bytes: AtomicUsize::new(0) }
    }
}

impl<T: QueuedInput> Mailbox<T> {
    pub(crate) fn push(&self, input: T) {
        self.push_from_peer(input, None, None);
    }

    pub(crate) fn push_from_peer(&self, input: T, peer: Option<PublicKey>, permit: Option<Permit>) {
        let policy = input.get_overflow_policy();
        self.backlog_bytes.fetch_add(policy.get_backlog_bytes(), Ordering::Relaxed);
        let mut state = self.state.lock();
        if policy == OverflowPolicy::KeepNewest {
            state.inputs.retain(|(queued, _)| discriminant(queued) != discriminant(&input));
        }
        let is_long = state.inputs.len() >= MAX_ORDERED_INPUTS;
        match peer.filter(|peer| is_long || state.peer_backlogs.contains_key(peer)) {
            Some(peer) => state.peer_backlogs.entry(peer).or_default().push_back((input, permit)),
            None => state.inputs.push((input, permit)),
        }
        state.pushed_at.get_or_insert_with(Instant::now);
        drop(state);
        self.has_inputs.notify_one();
    }

    pub(crate) fn is_backlogged(&self) -> bool {
        self.backlog_bytes.load(Ordering::Relaxed) >= MAX_BACKLOG_BYTES
    }

    /// The next batch is the last.
    pub(crate) fn close(&self) {
        self.state.lock().is_closed = true;
        self.has_inputs.notify_one();
    }

    /// Waits for an input or for `deadline`, and moves the next inputs to the empty `batch`.
    /// Returns whether the mailbox is still open, and when the oldest input was pushed.
    pub(crate) fn take_batch(
        &self,
        batch: &mut Batch<T>,
        deadline: Option<Instant>,
    ) -> (bool, Option<Instant>) {
        let mut state = self.state.lock();
        let is_idle = |state: &mut State<T>| {
            state.inputs.is_empty() && state.peer_backlogs.is_empty() && !state.is_closed
        };
        match deadline {
            None => self.has_inputs.wait_while(&mut state, is_idle),
            Some(deadline) => _ = self.has_inputs.wait_while_until(&mut state, is_idle, deadline),
        }
        std::mem::swap(&mut state.inputs, batch);
        state.peer_backlogs.retain(|_, backlog| {
            batch.extend(backlog.drain(..backlog.len().min(INPUTS_PER_TURN)));
            !backlog.is_empty()
        });
        (!state.is_closed, state.pushed_at.take())
    }

    /// Empties `batch`, and releases each input's permit and backlog after `handle_input`.
    pub(crate) fn process_batch<E>(
        &self,
        batch: &mut Batch<T>,
        mut handle_input: impl FnMut(T) -> Result<(), E>,
    ) -> Result<(), E> {
        for (input, _permit) in batch.drain(..) {
            let size_bytes = input.get_overflow_policy().get_backlog_bytes();
            handle_input(input)?;
            self.backlog_bytes.fetch_sub(size_bytes, Ordering::Relaxed);
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[derive(Debug, PartialEq)]
    enum TestInput {
        Block(usize),
        State(usize),
    }

    impl QueuedInput for TestInput {
        fn get_overflow_policy(&self) -> OverflowPolicy {
            match self {
                Self::Block(_) => {
                    OverflowPolicy::BackPressure { size_bytes: MAX_BACKLOG_BYTES / 2 }
                }
                Self::State(_) => OverflowPolicy::KeepNewest,
            }
        }
    }

    /// Returns each input, with whether the mailbox was backlogged while it was processed.
    fn drain_mailbox(mailbox: &Mailbox<TestInput>) -> Vec<(TestInput, bool)> {
        let (mut batch, mut processed) = (Batch::new(), Vec::new());
        mailbox.take_batch(&mut batch, None);
        let result = mailbox.process_batch(&mut batch, |input| {
            processed.push((input, mailbox.is_backlogged()));
            Ok::<_, ()>(())
        });
        assert_eq!(result, Ok(()));
        processed
    }

    #[test]
    fn a_push_past_the_limit_returns_and_the_backlog_lasts_until_inputs_are_processed() {
        let mailbox = Mailbox::default();
        (0..3).for_each(|index| mailbox.push(TestInput::Block(index)));
        let expected = [(0, true), (1, true), (2, false)];
        let expected =
            expected.map(|(index, is_backlogged)| (TestInput::Block(index), is_backlogged));
        assert_eq!(drain_mailbox(&mailbox), expected);
    }

    #[test]
    fn one_peers_backlog_keeps_its_order_and_does_not_delay_another_peer() {
        let (mailbox, [flooder, voter]) =
            (Mailbox::default(), [1, 2].map(|byte| PublicKey([byte; 32])));
        let push_block =
            |index, peer| mailbox.push_from_peer(TestInput::Block(index), Some(peer), None);
        (0..8000).for_each(|index| push_block(index, flooder));
        let mut inputs = Vec::new();
        for index in 8000..8010 {
            push_block(index, flooder);
            push_block(usize::MAX, voter);
            let batch = drain_mailbox(&mailbox);
            assert!(batch.len() <= MAX_ORDERED_INPUTS + 2 * INPUTS_PER_TURN, "{}", batch.len());
            let (votes, others): (Vec<_>, _) = (batch.into_iter().map(|(input, _)| input))
                .partition(|input| *input == TestInput::Block(usize::MAX));
            assert_eq!(votes.len(), 1);
            inputs.extend(others);
        }
        while inputs.len() < 8010 {
            inputs.extend(drain_mailbox(&mailbox).into_iter().map(|(input, _)| input));
        }
        assert_eq!(inputs, Vec::from_iter((0..8010).map(TestInput::Block)));
    }

    #[test]
    fn a_newer_state_replaces_only_the_queued_state() {
        let mailbox = Mailbox::default();
        for input in [TestInput::State(1), TestInput::Block(1), TestInput::State(2)] {
            mailbox.push(input);
        }
        let expected = [(TestInput::Block(1), false), (TestInput::State(2), false)];
        assert_eq!(drain_mailbox(&mailbox), expected);
    }
}
