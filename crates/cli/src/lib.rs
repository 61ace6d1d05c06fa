//! The `handoff` command, for the ledger or any other application. `docs/operators/cli.md` has its common
//! options and its exit codes.
//!
//! ```no_run
//! fn main() -> std::process::ExitCode {
//!     handoff_cli::Program::new::<handoff_ledger::Ledger>().run_command_line()
//! }
//! ```

mod accounts;
mod agreement;
mod checkpoint_wait;
mod config;
mod confirmation;
mod exit;
mod genesis;
mod governance;
mod keys;
mod light_client;
mod nodes;
mod output;
mod participation;
mod passphrases;
mod pay;
mod preview;
mod program;
mod proofs;
mod queries;
mod reachability;
mod receipt_links;
mod recovery;
mod service;
mod signature;
mod signer;
mod state;
mod state_file;
mod status;
mod transactions;
mod upgrade;
mod validator;
mod verified_entries;

use std::path::PathBuf;

use anyhow::Result;
use clap::Subcommand;
use handoff_client::api::parse_account;
use handoff_node::{Hooks, StartOptions};
use handoff_types::{AccountId, Epoch, TransactionId, TrustedHash};

use crate::config::ConfigPath;
use crate::nodes::Nodes;
pub use crate::output::Output;
pub use crate::program::Program;
pub use crate::transactions::Sender;

#[derive(Subcommand)]
enum Command {
    /// Run a local cluster with load and membership changes until SIGTERM or SIGINT
    Devnet(handoff_devnet::DevnetArguments),
    /// Run a validator or a non-voting node until SIGTERM or SIGINT
    Node {
        #[command(flatten)]
        config: ConfigPath,
        /// The data directory is a restored backup: do not vote until a fresh nonce commits. If 1/3
        /// or more of the stake waits like this, the chain stops until `handoff recover`
        #[arg(long)]
        restored: bool,
        /// Renew an expired trusting period with the trusted_hash of `handoff trusted-hash` or of
        /// `handoff recover plan`
        #[arg(long, value_name = "HASH")]
        trusted_hash: Option<TrustedHash>,
        /// Convert a data directory of release 0.4.0 although a change of owner may be pending. Until
        /// that takes effect, the old owner key may keep its vote, or neither key may have it
        #[arg(long)]
        allow_pending_owner_change: bool,
        #[command(flatten)]
        service: service::ServiceOptions,
    },
    /// Let the running node resume a stopped chain after a restart of its machine
    ///
    /// Run this on the node's machine, and only if the data directory is not a restored copy and
    /// its key has not run elsewhere since: a false confirmation can fork the chain. It is valid
    /// until the node stops.
    ConfirmIntact(ConfigPath),
    /// Write or check a node's configuration
    #[command(subcommand)]
    Config(config::Command),
    /// Check the preconditions of an upgrade to this release
    #[command(subcommand)]
    Upgrade(upgrade::Command),
    /// Generate, show, prove, encrypt and remove keys
    #[command(subcommand)]
    Keys(keys::Command),
    /// Hold a validator's keys in a process of their own, which enforces the safety rules
    #[command(subcommand)]
    Signer(signer::Command),
    /// Create a chain by exchanging files
    #[command(subcommand)]
    Genesis(genesis::Command),
    /// Restart a chain on which 1/3 or more of the stake has lost or restored its data directory
    #[command(subcommand)]
    Recover(recovery::Command),
    /// Write the validator sets and the balances of a stopped node to files
    Export(recovery::Export),
    #[command(flatten)]
    Client(Box<ClientCommand>),
}

#[derive(Subcommand)]
enum ClientCommand {
    /// Join, leave or change a validator
    #[command(subcommand)]
    Validator(validator::Command),
    /// Show proposals and limits, or vote as the owner or the operator of a validator
    #[command(subcommand)]
    Governance(governance::Command),
    /// Send an amount to an account
    Transfer(transactions::Transfer),
    /// Pay each row of a CSV file exactly once
    Pay(pay::Pay),
    /// Sign a transaction with an external Ed25519 signer, such as a hardware module
    #[command(subcommand)]
    Signature(signature::Command),
    /// Submit transactions that were signed with --output
    Submit {
        #[arg(required = true, value_name = "FILE")]
        files: Vec<PathBuf>,
        #[command(flatten)]
        reachability: reachability::ReachabilityCheck,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Show whether a transaction is unknown, pending, committed, rejected or expired
    Transaction {
        id: TransactionId,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Show the current balance of an account
    Account {
        #[arg(value_parser = parse_account)]
        account: AccountId,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// List the log entries that an account sent or received
    Entries(accounts::ListEntries),
    /// Fetch and verify the entries or the deposits of an account, up to the end of the log
    VerifyEntries(verified_entries::VerifyEntries),
    /// Show the balance of an account at a stated log size
    Balance(accounts::ShowBalance),
    /// Fetch the balance of an account with its proof, and verify it
    VerifyBalance(accounts::VerifyBalance),
    /// Show the value of a key in the state of an application other than the ledger
    State(state::ShowState),
    /// Fetch the value of a key in such a state with its proof, and verify it
    VerifyState(state::VerifyState),
    /// Show the current epoch with the frozen and the pending set, or a started epoch
    Epoch {
        epoch: Option<Epoch>,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Show one node's record of each validator's votes, terms and version in an epoch
    Participation {
        /// The default is the node's current epoch
        epoch: Option<Epoch>,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Verify the proofs of conflicting votes in the output of `participation --json`
    VerifyConflicts {
        file: PathBuf,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Show one node's local state, and what a running handoff waits for
    Status {
        /// Succeed whenever the node responds, as a liveness check should
        #[arg(long)]
        allow_not_ready: bool,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Wait until a node is ready, has reached an epoch or has retired
    Wait(status::Wait),
    /// Show the hash that identifies a node's epoch, for --trusted-hash elsewhere
    TrustedHash {
        /// Print the hash although no node is ready, because the whole chain has stopped
        #[arg(long)]
        allow_not_ready: bool,
        #[command(flatten)]
        nodes: Nodes,
    },
    /// Save the receipt of a log entry, with the handoffs that lead to its key
    Receipt(proofs::FetchReceipt),
    /// Link a saved receipt to the newest checkpoint, also if no node has its entry any longer
    LinkReceipt(receipt_links::LinkReceipt),
    /// Verify a receipt offline
    Verify(proofs::Verify),
    /// Follow a chain by its handoffs and checkpoints, and keep the trusted state in a file
    LightClient(light_client::Follow),
    /// Verify every transcript and handoff from genesis
    Audit(proofs::Audit),
}

async fn run_client_command(command: ClientCommand, output: &Output) -> Result<()> {
    match command {
        ClientCommand::Validator(command) => command.run_command(output).await,
        ClientCommand::Governance(command) => command.run_command(output).await,
        ClientCommand::Transfer(command) => command.run_command(output).await,
        ClientCommand::Pay(command) => command.run_command(output).await,
        ClientCommand::Signature(command) => command.run_command(output),
        ClientCommand::Submit { files, reachability, nodes } => {
            transactions::submit_files(&files, &reachability, &nodes, output).await
        }
        ClientCommand::Transaction { id, nodes } => {
            output.print_result(&nodes.select_chain()?.find_transaction(&id).await?)
        }
        ClientCommand::Account { account, nodes } => {
            queries::show_account(account, &nodes, output).await
        }
        ClientCommand::Entries(command) => command.run_command(output).await,
        ClientCommand::VerifyEntries(command) => command.run_command(output).await,
        ClientCommand::Balance(command) => command.run_command(output).await,
        ClientCommand::VerifyBalance(command) => command.run_command(output).await,
        ClientCommand::State(command) => command.run_command(output).await,
        ClientCommand::VerifyState(command) => command.run_command(output).await,
        ClientCommand::Epoch { epoch, nodes } => queries::show_epoch(epoch, &nodes, output).await,
        ClientCommand::Participation { epoch, nodes } => {
            participation::show_participation(epoch, &nodes, output).await
        }
        ClientCommand::VerifyConflicts { file, nodes } => {
            participation::verify_conflicts(&file, &nodes, output).await
        }
        ClientCommand::Status { allow_not_ready, nodes } => {
            status::show_status(allow_not_ready, &nodes, output).await
        }
        ClientCommand::Wait(command) => command.run_command(output).await,
        ClientCommand::TrustedHash { allow_not_ready, nodes } => {
            queries::show_trusted_hash(allow_not_ready, &nodes, output).await
        }
        ClientCommand::Receipt(command) => command.run_command(output).await,
        ClientCommand::LinkReceipt(command) => command.run_command(output).await,
        ClientCommand::Verify(command) => command.run_command(output),
        ClientCommand::LightClient(command) => command.run_command(output).await,
        ClientCommand::Audit(command) => command.run_command(output).await,
    }
}

/// Returns an error with which an application's subcommand exits with the code for invalid input.
pub fn create_input_error(message: impl std::fmt::Display) -> anyhow::Error {
    exit::Exit::InvalidInput.create_error(message.to_string())
}

fn run_future(future: impl Future<Output = Result<()>>) -> Result<()> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
    let result = runtime.block_on(future);
    // Dropping the runtime would wait for the name look-up of an abandoned request.
    runtime.shutdown_background();
    result
}

impl Command {
    fn find_service_options(&self) -> Option<service::ServiceOptions> {
        match self {
            Self::Node { service, .. } | Self::Signer(signer::Command::Run { service, .. }) => {
                Some(*service)
            }
            _ => None,
        }
    }
}

fn run_command(program: &Program, command: Command, output: &Output) -> Result<()> {
    match command {
        Command::Node { config, restored, trusted_hash, allow_pending_owner_change, .. } => {
            let options = StartOptions { is_restored: restored, trusted_hash };
            let config = config.read_config()?;
            let tools = program.select_tools(&config);
            (tools.check_conversion)(&config, allow_pending_owner_change)?;
            Ok((tools.run_node)(&config, options, Hooks::default())?)
        }
        Command::Devnet(arguments) => handoff_devnet::run_devnet(
            arguments,
            program.get_application_name(),
            program.build_load_action,
        ),
        Command::ConfirmIntact(config) => {
            run_future(confirmation::confirm_record(&config.read_config()?, output))
        }
        Command::Config(command) => command.run_command(program, output),
        Command::Upgrade(command) => command.run_command(program, output),
        Command::Keys(command) => run_future(command.run_command(output)),
        Command::Signer(command) => command.run_command(output),
        Command::Genesis(command) => command.run_command(program, output),
        Command::Recover(command) => command.run_command(program, output),
        Command::Export(command) => command.run_command(program, output),
        Command::Client(command) => run_future(run_client_command(*command, output)),
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    #[test]
    fn a_command_does_not_wait_for_an_abandoned_blocking_task() -> anyhow::Result<()> {
        let (release_sender, release_receiver) = std::sync::mpsc::channel();
        super::run_future(async {
            let (start_sender, start_receiver) = tokio::sync::oneshot::channel();
            tokio::task::spawn_blocking(move || {
                start_sender.send(()).ok();
                release_receiver.recv_timeout(Duration::from_secs(30))
            });
            Ok(start_receiver.await?)
        })?;
        assert!(release_sender.send(()).is_ok(), "run_future waited for the blocking task");
        Ok(())
    }
}
