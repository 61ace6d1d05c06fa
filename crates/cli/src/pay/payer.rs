//! Pays the open rows of a journal in rounds. A round reads the log up to the present, and then
//! submits the rows that it lacks, until the end of the [period](super::plan).
//!
//! The payer waits up to 60 s for a row's transactions to expire before it reports `unpaid`, and
//! stops once no row has got a result, and no look-up has found a recipient, for 90 s. A second command
//! with the same journal waits for the first.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use handoff_client::api::{ErrorCode, MAX_BATCH_SIZE};
use handoff_client::{Client, ClientError, SubmitError, get_unix_time_ms};
use handoff_crypto::SigningKey;
use handoff_types::SigningDomain;
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::{Instant, sleep};

use super::concurrency::ConcurrencyLimit;
use super::cost::Cost;
use super::journal::Journal;
use super::plan::Plan;
use super::reader::ChainReader;
use crate::checkpoint_wait::RETRY_INTERVAL;
use crate::output::print_progress;

const PROGRESS_INTERVAL: Duration = Duration::from_secs(1);
/// The run ends after this long without a new result. It exceeds the longest period.
pub const STALL_TIMEOUT: Duration = Duration::from_secs(90);

/// Returns whether the nodes would repeat `error` for another transaction of the same row.
fn is_refusal(error: &SubmitError) -> bool {
    let (code, is_retryable) = match error {
        SubmitError::Refused(error) => (Some(error.code), false),
        SubmitError::Unresolved(error) => (error.get_code(), error.is_retryable()),
        SubmitError::Timeout { .. } => (None, true),
    };
    !is_retryable
        && !matches!(code, Some(ErrorCode::Expired | ErrorCode::Pruned | ErrorCode::ExpiryTooFar))
}

fn describe_refusal(error: SubmitError) -> String {
    match error {
        SubmitError::Unresolved(cause) => cause.to_string(),
        error => error.to_string(),
    }
}

/// Fails if `chain_time_ms` is `period_ms` or more ahead of `local_time_ms`.
pub fn check_clock_lead(
    chain_time_ms: u64,
    local_time_ms: u64,
    period_ms: NonZeroU64,
) -> Result<()> {
    let lead_ms = chain_time_ms.saturating_sub(local_time_ms);
    anyhow::ensure!(
        lead_ms < period_ms.get(),
        "chain time is {} s ahead of this machine's clock. Correct the wrong clocks, since a \
         transaction that is signed now could pay its row twice after a recovery",
        lead_ms / 1000
    );
    Ok(())
}

/// Signs and submits rows.
pub struct Submitter {
    pub client: Client,
    pub key: SigningKey,
    pub domain: SigningDomain,
}

impl Submitter {
    /// Returns the rows that have no commit, each with its error.
    async fn submit_batch(
        self: Arc<Self>,
        plan: Arc<Plan>,
        row_indexes: Vec<usize>,
        expires_at_ms: u64,
    ) -> Result<Vec<(usize, SubmitError)>> {
        let bodies =
            Vec::from_iter(row_indexes.iter().map(|index| plan.build_body(*index, expires_at_ms)));
        let signer = self.clone();
        let sign_bodies = move || {
            Vec::from_iter(bodies.into_iter().map(|body| body.sign(signer.domain, &signer.key)))
        };
        let results = self.client.submit_batch(&spawn_blocking(sign_bodies).await?).await;
        let rows = row_indexes.into_iter().zip(results);
        Ok(rows.filter_map(|(row_index, result)| Some((row_index, result.err()?))).collect())
    }
}

/// Counts the rows with a result, and prints that count once in each [`PROGRESS_INTERVAL`].
struct Progress {
    entry_count: usize,
    changed_at: Instant,
    printed_at: Instant,
}

impl Progress {
    fn update_count(&mut self, journal: &Journal) {
        let (now, entry_count) = (Instant::now(), journal.count_entries());
        if std::mem::replace(&mut self.entry_count, entry_count) != entry_count {
            self.changed_at = now;
        }
        if now >= self.printed_at + PROGRESS_INTERVAL {
            self.printed_at = now;
            let row_count = journal.get_entries().len();
            print_progress(format_args!("{entry_count} of {row_count} rows have a result"));
        }
    }
}

/// How a run has ended.
pub enum Ending {
    /// No transaction of a row without an entry can commit any more. The error is the cause of such rows
    /// that the nodes have not refused.
    Settled(Option<anyhow::Error>),
    /// Rows without an entry may have committed, or may still.
    Interrupted(anyhow::Error),
}

pub struct Payer {
    pub journal: Journal,
    /// The cause for each row that the nodes have refused. This run does not submit those again.
    pub refusals: BTreeMap<usize, String>,
    reader: ChainReader,
    submitter: Arc<Submitter>,
    progress: Progress,
    /// Every transaction that any run has signed expires by this time. `None` means that it is unknown.
    last_expiry_ms: Option<u64>,
    /// The present generation, and the local time by which this run had seen it.
    generation_time_ms: Option<(u64, u64)>,
}

impl Payer {
    pub fn new(journal: Journal, reader: ChainReader, submitter: Submitter) -> Self {
        let (entry_count, now) = (journal.count_entries(), Instant::now());
        let progress = Progress { entry_count, changed_at: now, printed_at: now };
        let (submitter, refusals) = (Arc::new(submitter), BTreeMap::new());
        Self {
            journal,
            refusals,
            reader,
            submitter,
            progress,
            last_expiry_ms: None,
            generation_time_ms: None,
        }
    }

    pub async fn pay_rows(&mut self) -> Ending {
        loop {
            let changed_at = self.progress.changed_at;
            let account_count = self.reader.count_existing_accounts();
            let result = self.run_round().await;
            if self.reader.count_existing_accounts() != account_count {
                self.progress.changed_at = Instant::now();
            }
            self.progress.update_count(&self.journal);
            let last_error = match result {
                Ok(Some(ending)) => return ending,
                Ok(None) => None,
                Err(error) => match error.downcast_ref::<ClientError>() {
                    // The next round rewinds the cursor after `history_replaced`.
                    Some(cause) if cause.is_retryable() || cause.get_resume_cursor().is_some() => {
                        Some(error)
                    }
                    _ => return Ending::Interrupted(error),
                },
            };
            if self.progress.changed_at.elapsed() >= STALL_TIMEOUT {
                let cause = last_error.map(|error| format!(": {error}")).unwrap_or_default();
                let message = format!("no row has got a result for {STALL_TIMEOUT:?}{cause}");
                return Ending::Interrupted(anyhow::anyhow!(message));
            }
            if self.progress.changed_at == changed_at {
                sleep(RETRY_INTERVAL).await;
            }
        }
    }

    /// Returns an upper bound on the expiries that a run may have signed before the last recovery, also
    /// with another copy of the journal.
    fn compute_min_expiry_ms(&mut self) -> u64 {
        let (generation, signed_expiry_ms) =
            (self.journal.get_cursor().generation, self.journal.get_signed_expiry_ms());
        if generation == self.journal.start.generation {
            return signed_expiry_ms;
        }
        self.generation_time_ms.take_if(|(known, _)| *known != generation);
        let (_, time_ms) = *self.generation_time_ms.get_or_insert((generation, get_unix_time_ms()));
        signed_expiry_ms.max(self.journal.plan.compute_expiry_ms(time_ms))
    }

    async fn run_round(&mut self) -> Result<Option<Ending>> {
        let state = self.reader.update_journal(&mut self.journal).await?;
        let min_expiry_ms = self.compute_min_expiry_ms();
        let (plan, entries) = (self.journal.plan.clone(), self.journal.get_entries());
        if !entries.contains(&None) {
            return Ok(Some(Ending::Settled(None)));
        }
        let (time_ms, log_size) = (state.account.timestamp_ms, state.account.log_size);
        let expires_at_ms = plan.compute_expiry_ms(time_ms);
        if expires_at_ms < min_expiry_ms || time_ms < plan.started_at_ms {
            let start_ms = plan.compute_start_ms(min_expiry_ms).max(plan.started_at_ms);
            let delay_ms = start_ms.saturating_sub(time_ms);
            anyhow::ensure!(
                delay_ms <= plan.period_ms.get(),
                "chain time is behind this journal's last run or this machine's clock, so \
                 transactions from before a recovery may still commit. To pay no row twice, the open \
                 rows must wait for {} s of chain time",
                delay_ms.div_ceil(1000)
            );
            sleep(Duration::from_millis(delay_ms)).await;
            return Ok(None);
        }
        let remaining_time = Duration::from_millis(expires_at_ms - time_ms);
        let iter_rows = || (0..entries.len()).filter(|index| !self.refusals.contains_key(index));
        let open_rows = Vec::from_iter(iter_rows().filter(|index| entries[*index].is_none()));
        // The balance is from before the entries at `log_size` and later.
        let unbooked_rows = iter_rows().filter(|index| {
            entries[*index].as_ref().is_none_or(|entry| entry.commit.position.0 >= log_size)
        });
        let cost = Cost::new(unbooked_rows.map(|index| &plan.payments[index]), &state);
        let account_count = self.reader.count_existing_accounts();
        let shortage = cost.find_shortage(&mut self.reader).await?;
        // A look-up can outlast the period. The next round has a present state, and reuses its result.
        if shortage.is_none() && self.reader.count_existing_accounts() > account_count {
            return Ok(None);
        }
        if open_rows.is_empty() || shortage.is_some() {
            if time_ms >= *self.last_expiry_ms.get_or_insert(expires_at_ms) {
                return Ok(Some(Ending::Settled(shortage)));
            }
            print_progress(format_args!(
                "the open rows cannot be paid now; waiting {remaining_time:.0?} until their \
                 transactions have expired"
            ));
            sleep(remaining_time).await;
            return Ok(None);
        }
        let (local_time_ms, start_ms) = (get_unix_time_ms(), plan.compute_start_ms(expires_at_ms));
        if local_time_ms < start_ms {
            check_clock_lead(time_ms, local_time_ms, plan.period_ms)?;
            sleep(Duration::from_millis(start_ms - local_time_ms)).await;
            return Ok(None);
        }
        self.journal.record_expiry(expires_at_ms)?;
        self.last_expiry_ms = Some(expires_at_ms);
        let Self { journal, refusals, reader, submitter, progress, .. } = self;
        let submit_rows = async {
            let (mut batches, mut tasks) = (open_rows.chunks(MAX_BATCH_SIZE), JoinSet::new());
            let mut limit = ConcurrencyLimit::default();
            loop {
                for batch in
                    batches.by_ref().take(limit.get_batch_count().saturating_sub(tasks.len()))
                {
                    let (submitter, started_at) = (submitter.clone(), Instant::now());
                    let submission =
                        submitter.submit_batch(plan.clone(), batch.into(), expires_at_ms);
                    tasks.spawn(async move { (submission.await, started_at.elapsed()) });
                }
                let Some(result) = tasks.join_next().await else { return anyhow::Ok(()) };
                let (failures, duration) = result?;
                limit.record_duration(duration);
                let failures = failures?.into_iter().filter(|(_, error)| is_refusal(error));
                refusals.extend(failures.map(|(index, error)| (index, describe_refusal(error))));
            }
        };
        let follow_log = async {
            while journal.get_entries().contains(&None) {
                match reader.read_page(journal, PROGRESS_INTERVAL).await {
                    Err(error) if error.downcast_ref().is_some_and(ClientError::is_retryable) => {
                        sleep(RETRY_INTERVAL).await;
                    }
                    result => _ = result?,
                }
                progress.update_count(journal);
            }
            anyhow::Ok(())
        };
        tokio::select! {
            result = submit_rows => result?,
            result = follow_log => result?,
            () = sleep(remaining_time) => {}
        }
        Ok(None)
    }
}
