//! `handoff confirm-intact`. It reads the running node's status, and writes to its data directory.

use std::time::Duration;

use anyhow::Result;
use handoff_client::api::{RecordFreshness, Recovery};
use handoff_node::files::{Config, write_confirmation};
use serde_json::json;

use crate::config::{check_local_genesis, create_local_client};
use crate::exit::Exit;
use crate::output::Output;

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// A node reads the file ten times a second, unless its disk hangs.
const ACKNOWLEDGEMENT_TIMEOUT: Duration = Duration::from_secs(20);

pub async fn confirm_record(config: &Config, output: &Output) -> Result<()> {
    let node = create_local_client(config)?;
    let mut status = node.get_status().await?;
    check_local_genesis(config, &status)?;
    let Some(run_id) = status.run_id else {
        let message = format!("release {} needs no confirmation", status.software_version);
        return Err(Exit::InvalidInput.create_error(message));
    };
    let deadline = tokio::time::Instant::now() + ACKNOWLEDGEMENT_TIMEOUT;
    let mut is_written = false;
    loop {
        if status.validator.is_some() && status.recovery == Recovery::AwaitingNonce {
            return Err(Exit::Rejected.create_error(
                "the data directory is new, restored or older than this validator's signatures, so \
                 only a committed nonce lets it vote; see \"The chain has stopped\" in the runbook",
            ));
        }
        if status.run_id != Some(run_id) {
            return Err(Exit::Unavailable.create_error("the node has restarted; retry"));
        }
        if status.record_freshness != Some(RecordFreshness::Unknown) {
            let (freshness, recovery) = (status.record_freshness, status.recovery);
            return output
                .print_result(&json!({ "record_freshness": freshness, "recovery": recovery }));
        }
        if tokio::time::Instant::now() >= deadline {
            return Err(Exit::Unavailable.create_error(format!(
                "the node at {} has not read the confirmation in {} within \
                 {ACKNOWLEDGEMENT_TIMEOUT:?}; check that it uses this configuration",
                node.get_url(),
                config.data_directory.display()
            )));
        }
        if !std::mem::replace(&mut is_written, true) {
            write_confirmation(&config.data_directory, run_id)?;
        }
        tokio::time::sleep(POLL_INTERVAL).await;
        status = node.get_status().await?;
    }
}
