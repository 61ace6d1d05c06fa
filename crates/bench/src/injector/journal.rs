//! The wrapper that delays the syncs of the journal.

use std::sync::Arc;
use std::time::Duration;

use handoff_engine::{Actor, BoxedActor, EngineError, Host, JournalInput};

use super::{Control, Effect};

struct SlowJournal {
    inner: BoxedActor<JournalInput>,
    control: Arc<Control>,
    is_sync_requested: bool,
}

pub(super) fn wrap_journal(
    inner: BoxedActor<JournalInput>,
    control: Arc<Control>,
) -> BoxedActor<JournalInput> {
    Box::new(SlowJournal { inner, control, is_sync_requested: false })
}

impl Actor for SlowJournal {
    type Input = JournalInput;

    fn handle_input(
        &mut self,
        input: JournalInput,
        host: &mut dyn Host,
    ) -> Result<(), EngineError> {
        self.is_sync_requested |= matches!(input, JournalInput::Append { sync_id: Some(_), .. });
        self.inner.handle_input(input, host)
    }

    fn poll(&mut self, host: &mut dyn Host) -> Result<Option<Duration>, EngineError> {
        if std::mem::take(&mut self.is_sync_requested) {
            let injections = self.control.injections.lock().clone();
            for (number, effect) in injections.iter() {
                if let Effect::SlowSync { delay_ms } = effect {
                    self.control.count_effect(*number);
                    std::thread::sleep(Duration::from_millis(*delay_ms));
                }
            }
        }
        self.inner.poll(host)
    }
}
