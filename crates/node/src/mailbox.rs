//! The first-in, first-out queue of one actor. A push never waits.
//!
//! Each input's [`OverflowPolicy`] bounds the queue. A peer's message carries the network's
//! [`Permit`], and client requests are limited in [`crate::handle`].

use std::mem::discriminant;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use handoff_engine::{MAX_BACKLOG_BYTES, OverflowPolicy, QueuedInput};
use handoff_network::Permit;
use parking_lot::{Condvar, Mutex};

pub(crate) type Batch<T> = Vec<(T, Option<Permit>)>;

struct State<T> {
    inputs: Batch<T>,
    /// When the oldest of `inputs` was pushed.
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
        let state = Mutex::new(State { inputs: Vec::new(), pushed_at: None, is_closed: false });
        Self { state, has_inputs: Condvar::new(), backlog_bytes: AtomicUsize::new(0) }
    }
}

impl<T: QueuedInput> Mailbox<T> {
    pub(crate) fn push(&self, input: T) {
        self.push_with_permit(input, None);
    }

    pub(crate) fn push_with_permit(&self, input: T, permit: Option<Permit>) {
        let policy = input.get_overflow_policy();
        self.backlog_bytes.fetch_add(policy.get_backlog_bytes(), Ordering::Relaxed);
        let mut state = self.state.lock();
        if policy == OverflowPolicy::KeepNewest {
            state.inputs.retain(|(queued, _)| discriminant(queued) != discriminant(&input));
        }
        state.inputs.push((input, permit));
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

    /// Waits for an input or for `deadline`, and moves all inputs to the empty `batch`.
    /// Returns whether the mailbox is still open, and when the oldest input was pushed.
    pub(crate) fn take_batch(
        &self,
        batch: &mut Batch<T>,
        deadline: Option<Instant>,
    ) -> (bool, Option<Instant>) {
        let mut state = self.state.lock();
        let is_idle = |state: &mut State<T>| state.inputs.is_empty() && !state.is_closed;
        match deadline {
            None => self.has_inputs.wait_while(&mut state, is_idle),
            Some(deadline) => _ = self.has_inputs.wait_while_until(&mut state, is_idle, deadline),
        }
        std::mem::swap(&mut state.inputs, batch);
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
    use super::{Batch, MAX_BACKLOG_BYTES, Mailbox, OverflowPolicy, QueuedInput};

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
    fn a_newer_state_replaces_only_the_queued_state() {
        let mailbox = Mailbox::default();
        for input in [TestInput::State(1), TestInput::Block(1), TestInput::State(2)] {
            mailbox.push(input);
        }
        let expected = [(TestInput::Block(1), false), (TestInput::State(2), false)];
        assert_eq!(drain_mailbox(&mailbox), expected);
    }
}
