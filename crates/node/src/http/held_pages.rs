//! Charges the entries that a request holds between the job that reads them and the one that encodes them.

use std::sync::Arc;

use handoff_storage::MAX_ENTRY_PAGE_BYTES;
use handoff_types::LogEntry;
use tokio::sync::OwnedSemaphorePermit;

use super::shares::{Limit, RequestClass};
use super::stored::{LogReader, LogResult};
use super::{Api, Result, ThreadPermit};

pub(super) struct HeldPage<T> {
    pub value: T,
    /// Drop it together with the entries.
    pub charge: OwnedSemaphorePermit,
}

/// A full budget refuses the page before it is read, so that the queued reads yield to the encoding.
fn read_within_limit<T>(
    limit: &Limit,
    get_entries: fn(&T) -> &[LogEntry],
    read_value: impl FnOnce() -> LogResult<T>,
) -> LogResult<Result<HeldPage<T>>> {
    if let Err(error) = limit.check_capacity(MAX_ENTRY_PAGE_BYTES) {
        return Ok(Err(error));
    }
    let value = read_value()?;
    let entries = get_entries(&value);
    let data_bytes: usize = entries.iter().map(LogEntry::count_application_bytes).sum();
    let charge = limit.acquire_permits(size_of_val(entries) + data_bytes);
    Ok(charge.map(|charge| HeldPage { value, charge }))
}

impl Api {
    /// Like [`Api::read_log`], for a `query` whose result has many entries.
    pub(super) async fn read_page<T: Send + 'static>(
        self: &Arc<Self>,
        permit: Option<ThreadPermit>,
        get_entries: fn(&T) -> &[LogEntry],
        query: impl FnOnce(&LogReader) -> LogResult<T> + Clone + Send + 'static,
    ) -> Result<HeldPage<T>> {
        let limit = self.shares.get_share(RequestClass::get_current()).page_bytes.clone();
        let read = move |log: &LogReader| read_within_limit(&limit, get_entries, || query(log));
        self.read_log(permit, read).await?
    }
}

#[cfg(test)]
mod tests {
    use handoff_api::ErrorCode;
    use handoff_ledger::testing::{TestChain, build_parameters, build_transfer};
    use handoff_types::Action;

    use super::*;

    #[test]
    fn a_page_is_refused_unread_while_held_pages_fill_the_limit() {
        let mut chain = TestChain::new(2, build_parameters());
        let transfer = chain.build_transaction(0, build_transfer(1, 1));
        let mut entry = chain.commit_block(vec![transfer], None).entries[0].clone();
        entry.transaction.body.action =
            Action::Application { work: 0, data: vec![0; 64_000].into() };
        let (limit, mut read_count) = (Limit::new("bytes", 3 * MAX_ENTRY_PAGE_BYTES), 0);
        let mut read_page = || {
            let read_entries = || {
                read_count += 1;
                Ok(vec![entry.clone(); 60])
            };
            read_within_limit(&limit, Vec::as_slice, read_entries).unwrap()
        };
        let mut pages = Vec::from_iter((0..3).filter_map(|_| read_page().ok()));
        assert_eq!(pages.len(), 3);
        assert_eq!(read_page().err().map(|error| error.0.code), Some(ErrorCode::Overloaded));
        pages.pop();
        assert!(read_page().is_ok());
        assert_eq!(read_count, 4);
    }
}
