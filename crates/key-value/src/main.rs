//! The program of the key-value store: every subcommand of `handoff`, and two of its own.

mod demo;

use std::process::ExitCode;

use anyhow::{Context, Result};
use handoff_cli::{Output, Program, Sender};
use handoff_key_value::{AtomicWrite, KeyValueStore, LegacyStore, Operation};
use handoff_types::Action;

/// The load of `devnet` overwrites this many keys.
const LOAD_KEY_COUNT: u64 = 10_000;

#[derive(clap::Subcommand)]
enum Command {
    /// Change several keys atomically: all deletions and then all puts, or none of them
    Write(Box<WriteArguments>),
    /// Start four nodes, and time puts, gets, a catch-up and a restart
    Demo {
        #[arg(long, default_value_t = 1000, value_parser = clap::value_parser!(u32).range(1..))]
        key_count: u32,
    },
}

#[derive(clap::Args)]
struct WriteArguments {
    /// Set a key. Like the next three options, it may be repeated
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_row)]
    put: Vec<(String, String)>,
    /// Remove a key
    #[arg(long, value_name = "KEY")]
    delete: Vec<String>,
    /// Change nothing unless a key has this value
    #[arg(long, value_name = "KEY=VALUE", value_parser = parse_row)]
    require: Vec<(String, String)>,
    /// Change nothing unless a key is absent
    #[arg(long, value_name = "KEY")]
    require_absent: Vec<String>,
    #[command(flatten)]
    sender: Sender,
}

fn parse_row(text: &str) -> Result<(String, String)> {
    let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
    Ok((key.into(), value.into()))
}

async fn send_write(arguments: WriteArguments, output: &Output) -> Result<()> {
    let WriteArguments { put, delete, require, require_absent, sender } = arguments;
    let operations =
        (require.into_iter().map(|(key, value)| Operation::Require { key, value: Some(value) }))
            .chain(require_absent.into_iter().map(|key| Operation::Require { key, value: None }))
            .chain(delete.into_iter().map(|key| Operation::Delete { key }))
            .chain(put.into_iter().map(|(key, value)| Operation::Put { key, value }));
    let write = AtomicWrite::new(operations.collect()).map_err(handoff_cli::create_input_error)?;
    sender.send_action(write.build_action(), None, output).await
}

async fn run_command(command: Command, output: &Output) -> Result<()> {
    match command {
        Command::Write(arguments) => send_write(*arguments, output).await,
        Command::Demo { key_count } => {
            // The cluster needs a runtime with several threads.
            let run = move || tokio::runtime::Runtime::new()?.block_on(demo::run_demo(key_count));
            tokio::task::spawn_blocking(run).await?
        }
    }
}

fn build_load_action(sample: u64) -> Action {
    let put = Operation::Put {
        key: format!("key-{}", sample % LOAD_KEY_COUNT),
        value: sample.to_string(),
    };
    AtomicWrite::new(vec![put]).expect("the key and the value are short").build_action()
}

fn main() -> ExitCode {
    Program::new::<KeyValueStore>()
        .with_earlier_application::<LegacyStore>()
        .with_devnet_load(build_load_action)
        .run_extended_command_line(run_command)
}
