//! `handoff pay`, which pays each row of a CSV file exactly once. [`plan`] has the argument.

mod concurrency;
mod cost;
mod journal;
mod payer;
mod plan;
mod reader;

use std::num::NonZeroU64;
use std::path::PathBuf;

use anyhow::{Context, Result};
use handoff_client::api::{Cursor, OutcomeKind};
use handoff_client::{DEFAULT_EXPIRY, NodeClient, get_unix_time_ms};
use handoff_node::files::{FileError, OwnerKeyFile, Payment, PaymentFile, read_payments};
use handoff_types::{
    AccountId, Amount, Hash, Nonce, Position, Randomness, SigningDomain, TransactionId,
};
use serde::Serialize;
use serde_json::{Value, json};

use self::cost::Cost;
use self::journal::Journal;
use self::payer::{Ending, Payer, Submitter, check_clock_lead};
use self::plan::Plan;
use self::reader::ChainReader;
use crate::exit::{Exit, ReportedFailure};
use crate::nodes::Nodes;
use crate::output::{Output, print_progress};
use crate::passphrases::PassphrasePath;

/// Text output lists at most this many of the rows that are not paid.
const MAX_LISTED_ROW_COUNT: usize = 100;

#[derive(clap::Args)]
pub struct Pay {
    /// A CSV file whose header names the columns recipient, amount and optionally reference
    file: PathBuf,
    /// Identifies this run of payments, and is created by the first command. Repeat the command with
    /// the same journal after any failure. A new journal pays every row again
    #[arg(long, value_name = "FILE")]
    journal: PathBuf,
    /// The key of the sending account
    #[arg(long, value_name = "FILE", env = "HANDOFF_OWNER_KEY")]
    owner_key: PathBuf,
    #[command(flatten)]
    passphrase: PassphrasePath,
    /// Check the file and the balance for all of its rows. Sign nothing, and ignore the journal
    #[arg(long)]
    dry_run: bool,
    #[command(flatten)]
    nodes: Nodes,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
enum RowStatus {
    Paid,
    /// The row is in the log without effect, and is not submitted again.
    Rejected,
    /// The row is not in the log. Only a later run with this journal can pay it.
    Unpaid,
    Unknown,
}

#[derive(Serialize)]
struct RowResult<'a> {
    line: usize,
    #[serde(flatten)]
    payment: &'a Payment,
    status: RowStatus,
    position: Option<Position>,
    id: Option<TransactionId>,
    fee: Option<Amount>,
    /// The code of a rejection, or the nodes' message for a row that they have refused.
    reason: Value,
}

impl Pay {
    /// Fails unless `journal` was created for `file` and `sender`.
    fn check_journal(
        &self,
        journal: &Journal,
        file: &PaymentFile,
        sender: AccountId,
    ) -> Result<()> {
        let (plan, journal_name) = (&journal.plan, self.journal.display());
        if plan.sender != sender {
            let cause =
                format!("is the key of {sender}, but {journal_name} pays from {}", plan.sender);
            return Err(FileError::new(&self.owner_key, cause).into());
        }
        let mut row_pairs = file.payments.iter().zip(&plan.payments);
        let (actual_count, expected_count) = (file.payments.len(), plan.payments.len());
        let difference = match row_pairs.position(|(actual, expected)| actual != expected) {
            Some(index) => {
                format!(
                    "line {}: expected {}",
                    file.line_numbers[index],
                    json!(plan.payments[index])
                )
            }
            None if actual_count == expected_count => return Ok(()),
            None => format!("has {actual_count} rows, expected {expected_count}"),
        };
        let cause = format!(
            "{difference}, as when {journal_name} was created. Restore the file, and put further \
             payments into another file with its own journal. A new journal would pay every row again"
        );
        Err(FileError::new(&self.file, cause).into())
    }

    /// Checks the balance, and creates the journal unless another process has.
    async fn create_journal(
        &self,
        reader: &mut ChainReader,
        payments: Vec<Payment>,
        (sender, genesis_hash): (AccountId, Hash),
    ) -> Result<()> {
        // A recovery between these two requests leaves an old generation, which only rewinds the cursor.
        let generation = reader.fetch_generation(0).await?.generation;
        let state = reader.fetch_state(&sender).await?;
        // The balance may already be reduced by the payments of the process that created the journal.
        if self.journal.try_exists()? {
            return Ok(());
        }
        let period_ms = state.max_expiry_ms.min(DEFAULT_EXPIRY.as_millis() as u64);
        let period_ms = NonZeroU64::new(period_ms).context("the node's max_expiry_ms is 0")?;
        // A journal pays no row before its start, even after a recovery has corrected chain time.
        check_clock_lead(state.account.timestamp_ms, get_unix_time_ms(), period_ms).map_err(
            |error| Exit::Unavailable.create_error(format!("nothing was signed: {error}")),
        )?;
        if let Some(shortage) = Cost::new(payments.iter(), &state).find_shortage(reader).await? {
            return Err(shortage.context("nothing was signed"));
        }
        let plan = Plan {
            genesis_hash,
            sender,
            first_nonce: Nonce(Randomness::from_os().sample_u64()),
            started_at_ms: state.account.timestamp_ms,
            period_ms,
            payments,
        };
        let start = Cursor { position: Position(state.account.log_size), generation };
        Ok(Journal::create_file(&self.journal, plan, start)?)
    }

    pub async fn run_command(mut self, output: &Output) -> Result<()> {
        let file = read_payments(&self.file)?;
        let key = OwnerKeyFile::unlock(&self.owner_key, &mut self.passphrase.build_source())?
            .derive_signing_key();
        let (sender, row_count) = (key.get_public_key(), file.payments.len());
        let status = self.nodes.query(NodeClient::get_status).await?;
        let genesis_hash = status.genesis_hash.context("the node's status lacks genesis_hash")?;
        self.nodes.set_default_genesis_hash(genesis_hash);
        let mut reader = ChainReader::new(self.nodes.select_chain()?);
        if self.dry_run {
            let state = reader.fetch_state(&sender).await?;
            let cost = Cost::new(file.payments.iter(), &state);
            let account_fee_count = cost.count_new_accounts(&mut reader).await?;
            return output.print_result(&json!({
                "row_count": row_count,
                "total_with_fees": cost.check_balance(account_fee_count)?,
                "fee": state.fee,
                "account_fee": state.account_fee,
                "account_fee_count": account_fee_count,
                "sender_balance": state.account.balance,
            }));
        }
        if !self.journal.try_exists()? {
            self.create_journal(&mut reader, file.payments.clone(), (sender, genesis_hash)).await?;
        }
        let journal = Journal::open_file(&self.journal)?;
        if let expected = journal.plan.genesis_hash
            && expected != genesis_hash
        {
            let cause = format!("has the genesis hash {expected}, but the node has {genesis_hash}");
            return Err(FileError::new(&self.journal, cause).into());
        }
        self.check_journal(&journal, &file, sender)?;
        print_progress(format_args!(
            "paying {row_count} rows from {sender}; the journal has the results of {}",
            journal.count_entries()
        ));
        let domain = SigningDomain { chain_id: status.chain_id, genesis_hash: Some(genesis_hash) };
        let client = self.nodes.create_failover_client(Some(&status))?;
        let mut payer = Payer::new(journal, reader, Submitter { client, key, domain });
        let mut ending = payer.pay_rows().await;
        if let Err(error) = payer.journal.sync_records() {
            ending = Ending::Interrupted(error.into());
        }
        report_results(&file, &payer, ending, output)
    }
}

/// Prints one result for each row. Every failure is `outcome_unknown` unless all results are final
/// and were printed, because a script may pay again after another code.
fn report_results(
    file: &PaymentFile,
    payer: &Payer,
    ending: Ending,
    output: &Output,
) -> Result<()> {
    let (open_status, cause) = match ending {
        Ending::Settled(cause) => (RowStatus::Unpaid, cause),
        Ending::Interrupted(cause) => (RowStatus::Unknown, Some(cause)),
    };
    let build_result = |row_index: usize| {
        let entry = payer.journal.get_entries()[row_index].as_ref();
        let (status, reason) = match entry.map(|entry| &entry.commit) {
            Some(commit) if commit.outcome == OutcomeKind::Success => {
                (RowStatus::Paid, Value::Null)
            }
            Some(commit) => (RowStatus::Rejected, json!(commit.reason)),
            None => (open_status, json!(payer.refusals.get(&row_index))),
        };
        RowResult {
            line: file.line_numbers[row_index],
            payment: &file.payments[row_index],
            status,
            position: entry.map(|entry| entry.commit.position),
            id: entry.map(|entry| entry.commit.id),
            fee: entry.and_then(|entry| entry.fee),
            reason,
        }
    };
    let results = Vec::from_iter((0..file.payments.len()).map(build_result));
    let count_rows = |status| results.iter().filter(|result| result.status == status).count();
    let failures = (results.iter().filter(|result| result.status != RowStatus::Paid)).map(
        |result| json!({ "line": result.line, "status": result.status, "reason": result.reason }),
    );
    let (row_count, paid_count) = (results.len(), count_rows(RowStatus::Paid));
    let summary = json!({
        "row_count": row_count,
        "paid_count": paid_count,
        "rejected_count": count_rows(RowStatus::Rejected),
        "unpaid_count": count_rows(RowStatus::Unpaid),
        "unknown_count": count_rows(RowStatus::Unknown),
        "first_failed_rows": Vec::from_iter(failures.take(MAX_LISTED_ROW_COUNT)),
    });
    let print_error = output.print_results(&results, || summary).err();
    let is_final = open_status == RowStatus::Unpaid && print_error.is_none();
    if is_final && paid_count == row_count {
        print_progress(format_args!("all {row_count} rows are paid"));
        return Ok(());
    }
    let cause = print_error.or(cause).map(|error| format!(": {error:#}")).unwrap_or_default();
    let advice = if is_final { "" } else { "; repeat this command with the same journal" };
    print_progress(format_args!("error: {paid_count} of {row_count} rows are paid{cause}{advice}"));
    Err(ReportedFailure(if is_final { Exit::Rejected } else { Exit::OutcomeUnknown }).into())
}
