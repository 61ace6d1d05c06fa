//! `handoff status` and `handoff wait`: one node's local state, which may be behind the chain.

use std::time::{Duration, Instant};

use anyhow::Result;
use handoff_client::api::{DkgPhase, HandoffGate, MissingValidator, Status};
use handoff_client::{NodeClient, get_unix_time_ms};
use handoff_types::Epoch;
use serde_json::{Value, json};

use crate::exit::Exit;
use crate::nodes::{NodeList, Nodes};
use crate::output::{Output, print_progress};

const POLL_INTERVAL: Duration = Duration::from_millis(100);
const REPORT_INTERVAL: Duration = Duration::from_secs(1);
/// The text output has at most this many rows of each list.
const MAX_LIST_LENGTH: usize = 10;

fn describe_gate(status: &Status) -> &'static str {
    match status.chain_stopped_for_ms {
        Some(_) => "the chain, which has stopped: see \"The chain has stopped\" in the runbook",
        None => {
            let is_frozen = status.freeze_timestamp_ms.is_some();
            HandoffGate::from_status(&status.dkg, status.local_epoch, is_frozen).get_description()
        }
    }
}

fn summarize_validators(validators: &[MissingValidator]) -> Value {
    let summarize_validator = |missing: &MissingValidator| {
        json!({
            "account": missing.account,
            "stake": missing.stake,
            "address": missing.address,
            "reason": missing.reason,
            "missing_seconds": missing.missing_for_ms / 1000,
            "name": missing.name,
            "contact": missing.contact,
        })
    };
    validators.iter().map(summarize_validator).collect()
}

fn summarize_handoff(status: &Status) -> Value {
    let (dkg, now_ms) = (&status.dkg, get_unix_time_ms());
    let mut summary = json!({ "phase": status.phase, "waiting_for": describe_gate(status) });
    match status.freeze_timestamp_ms {
        Some(freeze_ms) => {
            summary["seconds_since_freeze"] = json!(now_ms.saturating_sub(freeze_ms) / 1000)
        }
        None if status.chain_stopped_for_ms.is_some() => {}
        None => {
            let freeze_ms =
                status.epoch_start_timestamp_ms.saturating_add(status.epoch_duration_ms);
            summary["seconds_until_freeze"] = json!(freeze_ms.saturating_sub(now_ms) / 1000);
        }
    }
    let format_progress =
        |actual: u128, required: u128| json!(format!("{actual} of {required} required"));
    if dkg.phase != DkgPhase::Active {
        summary["session_id"] = json!(dkg.session_id);
        summary["dealer_stake"] =
            format_progress(dkg.dealer_stake_received.0, dkg.dealer_stake_required.0);
    }
    if dkg.phase == DkgPhase::Frozen {
        summary["missing_dealers"] = json!(dkg.missing_dealers);
        summary["attested_stake"] =
            format_progress(dkg.attested_stake.0, dkg.attested_stake_required.0);
    } else if dkg.phase == DkgPhase::KeyCommitted {
        summary["endorsed_shares"] =
            format_progress(dkg.endorsed_weight as u128, dkg.endorsed_weight_required as u128);
        summary["missing_endorsers"] = json!(dkg.missing_endorsers);
    }
    if dkg.phase != DkgPhase::Active {
        summary["ready_stake"] = format_progress(dkg.ready_stake.0, dkg.ready_stake_required.0);
        summary["not_ready"] = json!(dkg.not_ready);
        summary["has_valid_next_shares"] = json!(dkg.has_valid_next_shares);
    }
    if let Some(late) = &status.late_handoff {
        summary["missing_validators"] = summarize_validators(&late.missing_validators);
    }
    summary
}

/// Follows each list that it shortens by a field that counts the omitted rows.
fn truncate_lists(value: Value) -> Value {
    let Value::Object(fields) = value else { return value };
    let truncate_field = |(name, value): (String, Value)| match value {
        Value::Array(mut rows) if rows.len() > MAX_LIST_LENGTH => {
            let omitted_count = rows.drain(MAX_LIST_LENGTH..).count();
            let note = json!(format!("{omitted_count} more, which --json lists"));
            vec![(name.clone(), rows.into()), (format!("{name}_omitted"), note)]
        }
        value => vec![(name, truncate_lists(value))],
    };
    Value::Object(fields.into_iter().flat_map(truncate_field).collect())
}

fn print_status(status: &Status, output: &Output) -> Result<()> {
    let mut result = json!(status);
    result["waiting_for"] = json!(describe_gate(status));
    let summary = json!({
        "chain_name": status.chain_name,
        "warnings": status.warnings,
        "is_ready": status.is_ready,
        "not_ready_reason": status.not_ready_reason,
        "clock_fault": status.clock_fault,
        "clock_offset_ms": status.clock_offset_ms,
        "recovery": status.recovery,
        "local_epoch": status.local_epoch,
        "height": status.height,
        "log_size": status.log_size,
        "validator": status.validator.map_or("none".into(), |account| account.to_string()),
        "suspension": status.suspension,
        "is_standby": status.is_standby.then_some(true),
        "share_count": status.dkg.share_count,
        "has_valid_shares": status.dkg.has_valid_shares,
        "has_retired": status.has_retired,
        "is_disk_removable": status.is_disk_removable,
        "disk_available_bytes": status.disk.map(|disk| disk.available_bytes),
        "handoff": summarize_handoff(status),
        "protocol": status.protocol,
        "sync": (!status.is_ready || status.missing_entry_count > 0).then_some(&status.sync),
        "missing_validators": summarize_validators(&status.missing_validators),
    });
    output.print_with_summary(&result, &truncate_lists(summary))
}

pub async fn show_status(allow_not_ready: bool, nodes: &Nodes, output: &Output) -> Result<()> {
    let status = nodes.create_first_client()?.get_status().await?;
    print_status(&status, output)?;
    status.not_ready_reason.filter(|_| !allow_not_ready).map_or(Ok(()), |reason| {
        Err(Exit::Unavailable.create_error(format!("the node is not ready: {reason}")))
    })
}

#[derive(clap::Args)]
pub struct Wait {
    /// Also wait until the node has verified a checkpoint of this epoch or a later one
    #[arg(long)]
    epoch: Option<Epoch>,
    /// Also wait until the node is in no current, frozen or pending set, and may stop
    #[arg(long)]
    retired: bool,
    /// Also wait until the current validators hold this retired node's log
    #[arg(long)]
    disk_removable: bool,
    /// Fail after this long. Without it, wait indefinitely
    #[arg(long, value_name = "SECONDS")]
    timeout_seconds: Option<u64>,
    #[command(flatten)]
    nodes: Nodes,
}

/// Whether the archives have yet to complete a verification that began after the first call.
fn is_audit_pending(sync: &serde_json::Value, first_pass_count: &mut Option<u64>) -> bool {
    let Some(pass_count) = sync["audit_pass_count"].as_u64() else { return false };
    // A restart of the node resets the count.
    first_pass_count.take_if(|first| *first > pass_count);
    pass_count - *first_pass_count.get_or_insert(pass_count) < 2
}

impl Wait {
    fn find_unmet_condition(&self, status: &Status) -> Option<String> {
        let epoch = status.local_epoch;
        if let Some(reason) = &status.not_ready_reason {
            Some(reason.clone())
        } else if status.checkpoint_epoch < self.epoch {
            Some(format!("the node is in epoch {epoch}"))
        } else if self.retired && !status.has_retired {
            Some(format!("the node has not retired in epoch {epoch}"))
        } else if self.disk_removable && !status.is_disk_removable {
            Some(format!("the node's disk is still needed in epoch {epoch}"))
        } else {
            None
        }
    }

    /// Returns why waiting for a removable disk would never end.
    fn find_removal_error(&self, status: &Status) -> Option<String> {
        let error = status.sync["removal_error"].as_str().map(str::to_owned);
        error.filter(|_| self.disk_removable && status.has_retired)
    }

    /// Any node can show that the chain has reached `--epoch`. The other conditions concern the first.
    fn select_nodes(&self) -> Result<NodeList> {
        if self.epoch.is_none() || self.retired || self.disk_removable {
            return Ok(NodeList(vec![self.nodes.create_first_client()?]));
        }
        self.nodes.select_chain()
    }

    pub async fn run_command(self, output: &Output) -> Result<()> {
        let nodes = self.select_nodes()?;
        let mut last_condition = "the node has not responded".to_owned();
        let mut next_report_at = Instant::now();
        let mut first_pass_count = None;
        let poll = async {
            loop {
                let status =
                    nodes.query_ready_node(NodeClient::get_status, |status| status.timestamp_ms);
                let condition = match status.await {
                    Ok(status) if let Some(reason) = self.find_removal_error(&status) => {
                        return Err(Exit::Unavailable.create_error(reason));
                    }
                    Ok(status) => match self.find_unmet_condition(&status) {
                        Some(condition) => condition,
                        None if self.disk_removable
                            && is_audit_pending(&status.sync, &mut first_pass_count) =>
                        {
                            "the archives are verifying the node's entries again".to_owned()
                        }
                        None => return print_status(&status, output),
                    },
                    Err(error) if error.is_retryable() => error.to_string(),
                    Err(error) => return Err(error.into()),
                };
                if condition != last_condition && Instant::now() >= next_report_at {
                    print_progress(format_args!("waiting: {condition}"));
                    (last_condition, next_report_at) =
                        (condition, Instant::now() + REPORT_INTERVAL);
                }
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        let timeout = self.timeout_seconds.map_or(Duration::MAX, Duration::from_secs);
        let result = tokio::time::timeout(timeout, poll).await;
        result.map_err(|_| {
            Exit::Unavailable.create_error(format!("after {timeout:?}, {last_condition}"))
        })?
    }
}

#[cfg(test)]
mod tests {
    use super::{json, truncate_lists};

    #[test]
    fn a_removal_waits_for_a_whole_new_audit_pass() {
        let mut first_pass_count = None;
        let results = [None, Some(5), Some(6), Some(0), Some(1), Some(2)].map(|pass_count| {
            super::is_audit_pending(
                &json!({ "audit_pass_count": pass_count }),
                &mut first_pass_count,
            )
        });
        assert_eq!(results, [false, true, true, true, true, false]);
    }

    #[test]
    fn long_lists_keep_their_first_rows_and_count_the_rest() {
        let list_rows = |count: u32| (0..count).collect::<Vec<_>>();
        let summary = json!({ "short": list_rows(10), "handoff": { "long": list_rows(995) } });
        let handoff =
            json!({ "long": list_rows(10), "long_omitted": "985 more, which --json lists" });
        assert_eq!(truncate_lists(summary), json!({ "short": list_rows(10), "handoff": handoff }));
    }
}
