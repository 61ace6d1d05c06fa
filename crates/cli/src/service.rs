//! What `node` and `signer run` share: the log, the handling of panics and the final error.

use std::process::ExitCode;

use anyhow::Result;
use handoff_node::LogFormat;

use crate::exit::classify_error;
use crate::output::{Output, describe_error};

#[derive(Clone, Copy, clap::ValueEnum)]
enum FormatName {
    Text,
    Json,
}

#[derive(Clone, Copy, clap::Args)]
pub struct ServiceOptions {
    /// The format of the log on standard error. With `json`, each line is an object
    #[arg(long, value_name = "FORMAT", env = "HANDOFF_LOG_FORMAT", default_value = "text")]
    log_format: FormatName,
}

impl ServiceOptions {
    /// Runs `run` and reports its error. A blocked output cannot keep the process from ending.
    pub fn run_service(self, output: &Output, run: impl FnOnce() -> Result<()>) -> ExitCode {
        let format = match self.log_format {
            FormatName::Text => LogFormat::Text,
            FormatName::Json => LogFormat::Json,
        };
        let log_guard = handoff_node::init_formatted_logging(format);
        handoff_node::abort_on_panic();
        let Err(error) = run() else { return ExitCode::SUCCESS };
        let (exit, output) = (classify_error(&error), output.clone());
        if format == LogFormat::Json {
            tracing::error!(exit_code = exit as u8, "{}", describe_error(&error));
        }
        drop(log_guard);
        handoff_node::write_final_output(move || match format {
            LogFormat::Text => output.print_error(exit, &error),
            LogFormat::Json => output.print_json_error(exit, &error),
        });
        ExitCode::from(exit as u8)
    }
}
