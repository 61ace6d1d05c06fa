//! `handoff upgrade`.

use anyhow::Result;
use serde_json::json;

use crate::Program;
use crate::config::ConfigPath;
use crate::exit::Exit;
use crate::output::{Output, print_progress};

#[derive(clap::Subcommand)]
pub enum Command {
    /// Check that this release can start on a node's files. Changes nothing, so the node may be running
    Check {
        #[command(flatten)]
        path: ConfigPath,
    },
}

impl Command {
    pub fn run_command(self, program: &Program, output: &Output) -> Result<()> {
        let Self::Check { path } = self;
        let config = path.read_config()?;
        let report = (program.select_tools(&config).check_upgrade)(&config)?;
        for path in &report.temporary_key_files {
            print_progress(format!(
                "warning: delete {}, which may hold plain seeds",
                path.display()
            ));
        }
        let lines: Vec<_> = report.unmet_preconditions.iter().map(ToString::to_string).collect();
        if !lines.is_empty() {
            let message = format!("do not upgrade this node yet:\n{}", lines.join("\n"));
            return Err(Exit::InvalidInput.create_error(message));
        }
        output.print_result(&json!({
            "stored_format_version": report.stored_format_version,
            "format_version": report.format_version,
        }))
    }
}
