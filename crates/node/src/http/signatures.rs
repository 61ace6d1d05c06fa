//! Verifies the signatures of single submissions, in batches as large as the load makes them.
//!
//! No submission waits for a batch to fill: a batch is whatever arrived during the previous one.

use handoff_api::ErrorCode;
use handoff_types::{
    Randomness, SigningDomain, Transaction, TransactionError, VerifiedTransaction,
    verify_each_transaction,
};
use tokio::sync::{mpsc, oneshot};

use super::{Error, Result};

const MAX_QUEUE_LENGTH: usize = 4096;
const MAX_BATCH_SIZE: usize = 512;
/// A batch this small costs about as much as waking a blocking thread.
const MAX_INLINE_BATCH_SIZE: usize = 8;

type Verdict = std::result::Result<VerifiedTransaction, TransactionError>;
type Job = (Transaction, oneshot::Sender<Verdict>);

impl From<TransactionError> for Error {
    fn from(error: TransactionError) -> Self {
        Self::new(ErrorCode::InvalidTransaction, error.to_string())
    }
}

pub(super) struct SignatureQueue(mpsc::Sender<Job>);

fn verify_jobs(domain: SigningDomain, jobs: Vec<Job>, randomness: &mut Randomness) {
    let (transactions, senders): (Vec<_>, Vec<_>) = jobs.into_iter().unzip();
    let verdicts = verify_each_transaction(domain, transactions, randomness);
    for (sender, verdict) in senders.into_iter().zip(verdicts) {
        sender.send(verdict).ok();
    }
}

impl SignatureQueue {
    pub fn start(domain: SigningDomain) -> Self {
        let (sender, mut receiver) = mpsc::channel(MAX_QUEUE_LENGTH);
        tokio::spawn(async move {
            let (mut randomness, mut jobs) = (Randomness::from_os(), Vec::new());
            while receiver.recv_many(&mut jobs, MAX_BATCH_SIZE).await > 0 {
                let (jobs, mut randomness) = (std::mem::take(&mut jobs), randomness.fork());
                if jobs.len() <= MAX_INLINE_BATCH_SIZE {
                    verify_jobs(domain, jobs, &mut randomness);
                } else {
                    let verify = move || verify_jobs(domain, jobs, &mut randomness);
                    tokio::task::spawn_blocking(verify).await.ok();
                }
            }
        });
        Self(sender)
    }

    pub async fn verify_transaction(
        &self,
        transaction: Transaction,
    ) -> Result<VerifiedTransaction> {
        let (sender, receiver) = oneshot::channel();
        self.0.try_send((transaction, sender)).map_err(|_| {
            let message = format!("{MAX_QUEUE_LENGTH} signatures already await verification");
            Error::new(ErrorCode::Overloaded, message)
        })?;
        Ok(receiver.await.map_err(Error::report_internal)??)
    }
}
