//! Verifies and submits single transactions, in batches as large as the load makes them.
//!
//! A batch is whatever arrived during the previous one. Only at a high rate does it wait for more.

use std::sync::Arc;
use std::time::{Duration, Instant};

use handoff_api::ErrorCode;
use handoff_types::{
    Randomness, SigningDomain, Transaction, TransactionError, verify_each_transaction,
};
use tokio::sync::{mpsc, oneshot};

use super::{Error, Result};
use crate::NodeHandle;
use crate::submissions::Submission;

const MAX_QUEUE_LENGTH: usize = 4096;
const MAX_BATCH_SIZE: usize = 512;
/// A batch this small takes under 0.3 ms, and a blocking thread would cost two wake-ups.
const MAX_INLINE_BATCH_SIZE: usize = 64;
/// One signature alone costs ten times as much as one in a batch of 32. So a batch that follows
/// another within this time waits for the timer's next tick, which is at most 1 ms.
const MIN_BATCH_INTERVAL: Duration = Duration::from_micros(250);

type Job = (Transaction, oneshot::Sender<std::result::Result<Arc<Submission>, TransactionError>>);

impl From<TransactionError> for Error {
    fn from(error: TransactionError) -> Self {
        Self::new(ErrorCode::InvalidTransaction, error.to_string())
    }
}

pub(super) struct SignatureQueue(mpsc::Sender<Job>);

fn submit_jobs(
    node: &NodeHandle,
    domain: SigningDomain,
    jobs: Vec<Job>,
    mut randomness: Randomness,
) {
    let (transactions, senders): (Vec<_>, Vec<_>) = jobs.into_iter().unzip();
    let verdicts = verify_each_transaction(domain, transactions, &mut randomness);
    let (mut valid_transactions, mut valid_senders) = (Vec::new(), Vec::new());
    for (sender, verdict) in senders.into_iter().zip(verdicts) {
        match verdict {
            Ok(transaction) => {
                valid_transactions.push(transaction);
                valid_senders.push(sender);
            }
            Err(error) => _ = sender.send(Err(error)),
        }
    }
    for (sender, submission) in valid_senders.into_iter().zip(node.submit_each(valid_transactions))
    {
        sender.send(Ok(submission)).ok();
    }
}

impl SignatureQueue {
    pub fn start(node: NodeHandle, domain: SigningDomain) -> Self {
        let (sender, mut receiver) = mpsc::channel::<Job>(MAX_QUEUE_LENGTH);
        tokio::spawn(async move {
            let (mut randomness, mut jobs) = (Randomness::from_os(), Vec::new());
            let mut next_batch_at = Instant::now();
            while receiver.recv_many(&mut jobs, MAX_BATCH_SIZE).await > 0 {
                if jobs.len() < MAX_INLINE_BATCH_SIZE && Instant::now() < next_batch_at {
                    tokio::time::sleep_until(next_batch_at.into()).await;
                    let waiting_jobs = std::iter::from_fn(|| receiver.try_recv().ok());
                    jobs.extend(waiting_jobs.take(MAX_BATCH_SIZE - jobs.len()));
                }
                jobs.retain(|(_, sender)| !sender.is_closed());
                let (jobs, randomness) = (std::mem::take(&mut jobs), randomness.fork());
                if jobs.len() <= MAX_INLINE_BATCH_SIZE {
                    submit_jobs(&node, domain, jobs, randomness);
                } else {
                    let node = node.clone();
                    let submit = move || submit_jobs(&node, domain, jobs, randomness);
                    tokio::task::spawn_blocking(submit).await.ok();
                }
                next_batch_at = Instant::now() + MIN_BATCH_INTERVAL;
            }
        });
        Self(sender)
    }

    pub async fn submit_transaction(&self, transaction: Transaction) -> Result<Arc<Submission>> {
        let (sender, receiver) = oneshot::channel();
        self.0.try_send((transaction, sender)).map_err(|_| {
            let message = format!("{MAX_QUEUE_LENGTH} signatures already await verification");
            Error::new(ErrorCode::Overloaded, message)
        })?;
        Ok(receiver.await.map_err(Error::report_internal)??)
    }
}
