//! The log on standard error.
//!
//! While standard error blocks, 8,192 lines are queued and the rest are dropped. An exiting process
//! waits at most 5 s for those lines, and 5 s for its error message.

use std::io::IsTerminal;

use tracing_appender::non_blocking::{NonBlockingBuilder, WorkerGuard};
use tracing_subscriber::filter::{LevelFilter, ParseError, Targets};
use tracing_subscriber::prelude::*;

use crate::write_final_output;

/// Further lines are dropped. At about 200 bytes a line, the queue holds under 2 MiB.
const MAX_QUEUED_LOG_LINES: usize = 8192;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LogFormat {
    Text,
    /// Each line is an object with `timestamp`, `level`, `target` and `fields`, which has `message`.
    Json,
}

/// Dropping it writes the queued log lines with [`write_final_output`].
#[must_use]
pub struct LogGuard(Option<WorkerGuard>);

impl Drop for LogGuard {
    fn drop(&mut self) {
        let guard = self.0.take();
        write_final_output(|| drop(guard));
    }
}

/// A target that `directives` does not name logs at `info`, unless they include a bare level.
fn parse_log_filter(directives: &str) -> Result<Targets, ParseError> {
    // `Targets` would read an empty directive as the level `error`.
    let directives = directives.split(',').map(str::trim).filter(|text| !text.is_empty());
    // The last directive for a target replaces the earlier ones.
    std::iter::once("info").chain(directives).collect::<Vec<_>>().join(",").parse()
}

/// Is like [`init_formatted_logging`] with [`LogFormat::Text`].
pub fn init_logging() -> LogGuard {
    init_formatted_logging(LogFormat::Text)
}

/// Logs to standard error. `RUST_LOG` selects levels, as in `warn,handoff_network=debug`.
///
/// A thread does the writing, so a blocked standard error stops no actor. Dropping the result
/// writes the queued lines.
pub fn init_formatted_logging(format: LogFormat) -> LogGuard {
    let (writer, guard) = NonBlockingBuilder::default()
        .buffered_lines_limit(MAX_QUEUED_LOG_LINES)
        .thread_name("log")
        .finish(std::io::stderr());
    let parsed_filter = parse_log_filter(&std::env::var("RUST_LOG").unwrap_or_default());
    let default_filter = Targets::new().with_default(LevelFilter::INFO);
    let filter = parsed_filter.as_ref().unwrap_or(&default_filter).clone();
    let layer = tracing_subscriber::fmt::layer().with_writer(writer);
    let layer = match format {
        LogFormat::Text => layer.with_ansi(std::io::stderr().is_terminal()).boxed(),
        LogFormat::Json => layer.json().boxed(),
    };
    tracing_subscriber::registry().with(layer).with(filter).init();
    if let Err(error) = parsed_filter {
        tracing::warn!(%error, "RUST_LOG is invalid, so the level is info");
    }
    LogGuard(Some(guard))
}

#[cfg(test)]
mod tests {
    use tracing::Level;

    use super::*;

    #[test]
    fn only_an_explicit_level_lowers_the_log_level() {
        for (directives, expected_level) in [
            ("", Level::INFO),
            ("warning", Level::INFO),
            ("other_program=debug", Level::INFO),
            ("debug,", Level::DEBUG),
            ("error", Level::ERROR),
            ("warn, handoff_node=debug", Level::DEBUG),
        ] {
            let filter = parse_log_filter(directives).unwrap();
            let levels = [Level::TRACE, Level::DEBUG, Level::INFO, Level::WARN, Level::ERROR];
            let level = levels.into_iter().find(|level| filter.would_enable("handoff_node", level));
            assert_eq!(level, Some(expected_level), "RUST_LOG={directives}");
        }
        assert!(parse_log_filter("handoff_node=verbose").is_err());
    }
}
