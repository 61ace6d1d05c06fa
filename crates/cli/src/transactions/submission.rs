//! Submits signed transactions, and prints one result for each, in their order.
//!
//! A transaction's id is printed before it leaves, so an unknown outcome can be looked up.

use std::collections::VecDeque;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use handoff_client::api::Commit;
use handoff_client::{Client, ClientError, DEFAULT_EXPIRY, SubmitError, get_unix_time_ms};
use handoff_types::{ChainId, Transaction, TransactionId};
use serde_json::json;
use tokio::sync::Semaphore;

use crate::exit::{Exit, ReportedFailure, classify_error, describe_rejection};
use crate::output::{InputResult, Output, print_progress};

/// How long after its expiry a transaction's outcome is still awaited.
const EXPIRY_GRACE_PERIOD: Duration = Duration::from_secs(15);
const MAX_CONCURRENT_SUBMISSIONS: usize = 256;

/// A node can respond with the commit of another transaction, whose receipt would then verify.
fn check_commit_id(expected: TransactionId, commit: Commit) -> Result<Commit, SubmitError> {
    if commit.id == expected {
        return Ok(commit);
    }
    let cause = format!("the commit has id {}, expected {expected}", commit.id);
    let error = ClientError::InvalidResponse { url: "a node".into(), status: 200, cause };
    Err(SubmitError::Unresolved(error))
}

/// Returns the exit code, unless the transaction has succeeded and its result was printed.
fn report_outcome(
    (file, id): (Option<&Path>, TransactionId),
    result: Result<Commit, SubmitError>,
    is_one_of_several: bool,
    output: &Output,
) -> Option<Exit> {
    let position = result.as_ref().ok().map(|commit| commit.position);
    let (value, error) = match result {
        Ok(commit) => {
            let create_error = |reason| {
                Exit::Rejected.create_error(format!("transaction {id} was rejected: {reason}"))
            };
            (json!(commit), describe_rejection(&commit).map(create_error))
        }
        Err(error) => {
            let error = anyhow::Error::new(error).context(format!("transaction {id}"));
            (json!({ "id": id }), Some(error))
        }
    };
    let exit = error.as_ref().map(classify_error);
    let result = InputResult { file, value, error, is_one_of_several };
    match (output.print_input_result(result), position) {
        // After any other failure code, a script may sign a second payment.
        (Err(error), Some(position)) if exit.is_none() => {
            print_progress(format_args!(
                "error: transaction {id} has committed at position {position}, but its result was \
                 not printed: {error}"
            ));
            Some(Exit::OutcomeUnknown)
        }
        _ => exit,
    }
}

/// Each of `inputs` has the file that it came from, if any. An unknown outcome takes precedence as the
/// exit code, since signing that transaction again could pay twice.
pub async fn submit_transactions(
    inputs: Vec<(Option<&Path>, Transaction)>,
    chain_id: &ChainId,
    client: &Client,
    output: &Output,
) -> Result<()> {
    let (mut exits, has_several_inputs) = (Vec::new(), inputs.len() > 1);
    let semaphore = Arc::new(Semaphore::new(MAX_CONCURRENT_SUBMISSIONS));
    let mut submissions = VecDeque::new();
    for (file, transaction) in inputs {
        let permit = semaphore.clone().acquire_owned().await?;
        let id = transaction.body.compute_id(chain_id);
        let source = file.map(|path| format!(" from {}", path.display())).unwrap_or_default();
        print_progress(format_args!("submitting transaction {id}{source}"));
        let remaining =
            Duration::from_millis(id.get_expiry_ms().saturating_sub(get_unix_time_ms()));
        let client = client.with_timeout(remaining.min(DEFAULT_EXPIRY) + EXPIRY_GRACE_PERIOD);
        let submission = tokio::spawn(async move {
            let _permit = permit;
            check_commit_id(id, client.submit_transaction(&transaction).await?)
        });
        submissions.push_back(((file, id), submission));
        let finished_count = submissions.iter().take_while(|(_, task)| task.is_finished()).count();
        for (input, submission) in submissions.drain(..finished_count) {
            exits.extend(report_outcome(input, submission.await?, has_several_inputs, output));
        }
    }
    for (input, submission) in submissions {
        exits.extend(report_outcome(input, submission.await?, has_several_inputs, output));
    }
    let exit = exits.into_iter().max_by_key(|exit| *exit == Exit::OutcomeUnknown);
    exit.map_or(Ok(()), |exit| Err(ReportedFailure(exit).into()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_commit_of_another_transaction_leaves_the_outcome_unknown() -> Result<()> {
        let id = "01".repeat(32);
        let fields = json!({ "id": id, "position": 0, "epoch": 0, "outcome": "success" });
        let commit: Commit = serde_json::from_value(fields)?;
        assert_eq!(check_commit_id(commit.id, commit.clone()).as_ref(), Ok(&commit));
        let result = check_commit_id("02".repeat(32).parse()?, commit);
        assert!(matches!(result, Err(SubmitError::Unresolved(_))), "{result:?}");
        Ok(())
    }
}
