//! `handoff recover` and `handoff export`. Both work on the files of a stopped node.

use std::path::PathBuf;

use anyhow::Result;
use handoff_node::files::{WriteMode, read_genesis, read_json, write_json};
use handoff_recovery::{LogVerification, NamedReport, Plan, RecoveryError};
use handoff_types::{Epoch, Hash};
use serde_json::json;

use crate::Program;
use crate::config::ConfigPath;
use crate::exit::Exit;
use crate::output::{Output, print_progress};

#[derive(clap::Args)]
pub struct Reports {
    #[command(flatten)]
    config: ConfigPath,
    /// The report of every node that takes part
    #[arg(required = true, value_name = "REPORT")]
    files: Vec<PathBuf>,
}

impl Reports {
    fn compute_plan(&self) -> Result<Plan> {
        let genesis = read_genesis(&self.config.read_config()?.genesis_file)?;
        Ok(Plan::new(&genesis, read_reports(&self.files)?)?)
    }
}

fn read_reports(files: &[PathBuf]) -> Result<Vec<NamedReport>> {
    files.iter().map(|path| Ok((path.display().to_string(), read_json(path)?))).collect()
}

fn describe_next_step(has_remote_signer: bool, first_trusted_epoch: Option<Epoch>) -> String {
    // Only its own node can detect every outdated report, and no validator resumes from such a plan.
    let mut text =
        "Wait until `handoff recover apply` has succeeded on every node whose report is \
                    intact or has the plan's height. If it fails on one of them, all operators \
                    write new reports. "
            .to_owned();
    if has_remote_signer {
        text += "Stop the signer, move its record_file (signer.record) away, run `handoff signer \
                 init` and start the signer. ";
    }
    text += "Start the node without --restored.";
    if let Some(epoch) = first_trusted_epoch {
        text += &format!(
            " The chain hands off at once, because the keys before epoch {epoch} may have signed \
             lost receipts. Run `handoff wait --epoch {epoch}`, and publish `handoff trusted-hash`."
        );
    }
    text
}

#[derive(clap::Subcommand)]
pub enum Command {
    /// Describe a stopped node's data directory for the other operators
    Report {
        #[command(flatten)]
        config: ConfigPath,
        /// The data directory was never lost, restored or rolled back since the node last voted
        #[arg(long)]
        intact: bool,
        /// Permanently disable the node and its keys on the chain with this genesis, for a lossless
        /// `handoff export`. This cannot be undone
        #[arg(long, value_name = "GENESIS_HASH")]
        seal: Option<Hash>,
        /// Verify the whole log instead of the newest entries that take 8 s. For a long log, only
        /// such a report lets a plan be is_lossless
        #[arg(long)]
        verify_all: bool,
        /// The file to create. It contains no secret
        #[arg(long, value_name = "FILE")]
        output: PathBuf,
    },
    /// Show what a recovery from these reports keeps and what it could lose. It changes nothing
    Plan(Reports),
    /// Replace a stopped node's safety record by that of the plan
    Apply {
        #[command(flatten)]
        reports: Reports,
        /// The plan_hash on which all operators have agreed
        #[arg(long, value_name = "HASH")]
        plan_hash: Hash,
        /// Apply a plan that has a possible_loss
        #[arg(long)]
        accept_loss: bool,
    },
}

impl Command {
    pub fn run_command(self, program: &Program, output: &Output) -> Result<()> {
        match self {
            Self::Report { config, intact, seal, verify_all, output: path } => {
                let verification =
                    if verify_all { LogVerification::All } else { LogVerification::Newest };
                let config = config.read_config()?;
                let node = (program.select_tools(&config).open_stopped_node)(config)?;
                let report = match seal {
                    Some(genesis_hash) => {
                        node.create_sealed_report(intact, verification, genesis_hash)?
                    }
                    None => node.create_report(intact, verification)?,
                };
                write_json(&path, &report, WriteMode::CreateNew)?;
                for error in &report.store_errors {
                    print_progress(format_args!("the report may omit entries in a store: {error}"));
                }
                let (is_intact, height) =
                    (report.iter_intact_keys().next().is_some(), report.get_height());
                if intact && !is_intact {
                    print_progress(format_args!(
                        "the report does not count as intact, because the safety record in this \
                         data directory covers none of the node's keys"
                    ));
                }
                output.print_result(
                    &json!({ "file": path, "is_intact": is_intact, "is_sealed": seal.is_some(), "height": height }),
                )
            }
            Self::Plan(reports) => {
                let result = json!(reports.compute_plan()?.summary);
                // The text output has the number of these transactions, since there can be thousands.
                let (mut summary, name) = (result.clone(), "uncertified_transactions");
                summary[name] = json!(result[name].as_array().map(Vec::len));
                output.print_with_summary(&result, &summary)
            }
            Self::Apply { reports, plan_hash, accept_loss } => {
                let plan = reports.compute_plan()?;
                let summary = &plan.summary;
                if summary.plan_hash != plan_hash {
                    return Err(Exit::InvalidInput.create_error(format!(
                        "these reports have plan_hash {}, expected {plan_hash}; every operator \
                         needs the same reports",
                        summary.plan_hash
                    )));
                }
                if !summary.possible_loss.is_empty() && !accept_loss {
                    return Err(RecoveryError::PossibleLoss(summary.possible_loss.clone()).into());
                }
                let config = reports.config.read_config()?;
                let next_step =
                    describe_next_step(config.remote_signer.is_some(), summary.first_trusted_epoch);
                (program.select_tools(&config).open_stopped_node)(config)?.apply_plan(&plan)?;
                output.print_result(&json!({
                    "plan_hash": plan_hash,
                    "first_trusted_epoch": summary.first_trusted_epoch,
                    "generation": summary.generation.as_ref().map(|generation| generation.number),
                    "unverified_positions": summary.unverified_positions,
                    "next_step": next_step,
                }))
            }
        }
    }
}

#[derive(clap::Args)]
pub struct Export {
    #[command(flatten)]
    config: ConfigPath,
    /// Where to create validators.json, parameters.toml and balances.csv
    #[arg(long, value_name = "DIRECTORY")]
    output_directory: PathBuf,
    /// Reports of `handoff recover report`, which add the last blocks. Sealed ones prove that none is missing
    #[arg(value_name = "REPORT")]
    files: Vec<PathBuf>,
    /// Export a state that may lack acknowledged transactions
    #[arg(long)]
    accept_loss: bool,
}

impl Export {
    pub fn run_command(self, program: &Program, output: &Output) -> Result<()> {
        let (config, reports) = (self.config.read_config()?, read_reports(&self.files)?);
        output.print_result(&(program.select_tools(&config).export_state)(
            config,
            reports,
            self.accept_loss,
            &self.output_directory,
        )?)
    }
}

#[cfg(test)]
mod tests {
    use super::describe_next_step;

    #[test]
    fn the_next_step_first_waits_for_every_intact_node() {
        for has_remote_signer in [false, true] {
            let text = describe_next_step(has_remote_signer, None);
            assert!(text.starts_with("Wait until `handoff recover apply` has succeeded"), "{text}");
        }
    }
}
