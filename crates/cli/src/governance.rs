//! `handoff governance`: proposals, for which the owners of validators vote.

use std::path::{Path, PathBuf};

use anyhow::Result;
use handoff_client::api::{ErrorCode, SuspendedValidator, parse_account};
use handoff_client::{ClientError, NodeClient};
use handoff_node::files::{self, FileError};
use handoff_types::{AccountId, Action, Epoch, ParameterChanges, Proposal, Stake};
use serde_json::Value;

use crate::nodes::Nodes;
use crate::output::Output;
use crate::transactions::Sender;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Show the parameters, the open proposals, the stake limits and a late handoff
    Show(Nodes),
    /// Vote for a proposal. The first vote opens it, and more than 2/3 of stake passes it
    #[command(subcommand)]
    Vote(ProposalCommand),
    /// Retract a vote for a proposal that has not passed
    #[command(subcommand)]
    Retract(ProposalCommand),
}

#[derive(clap::Args)]
pub struct Accounts {
    /// The owner account of a validator. Repeat it for up to 32 validators
    #[arg(long = "account", value_name = "ACCOUNT", required = true, value_parser = parse_account)]
    accounts: Vec<AccountId>,
}

impl Accounts {
    fn into_sorted(mut self) -> Vec<AccountId> {
        self.accounts.sort_unstable();
        self.accounts.dedup();
        self.accounts
    }
}

#[derive(clap::Subcommand)]
pub enum ProposalCommand {
    /// Drop members from the frozen set of a late handoff, whose DKG then restarts
    Drop {
        /// The epoch that the late handoff would begin
        #[arg(long)]
        epoch: Epoch,
        #[command(flatten)]
        accounts: Option<Accounts>,
        /// Replace the whole frozen set by the current validators that have registered a node again
        #[arg(long, conflicts_with = "accounts")]
        all_members: bool,
        #[command(flatten)]
        sender: Sender,
    },
    /// Remove validators as if they had left
    Remove {
        #[command(flatten)]
        accounts: Accounts,
        #[command(flatten)]
        sender: Sender,
    },
    /// Approve one join, which is then exempt from the limit on new stake
    Admit {
        /// The joiner's owner account
        #[arg(long, value_parser = parse_account)]
        account: AccountId,
        /// The most that it may bond. 0 revokes an approval
        #[arg(long)]
        stake: Stake,
        #[command(flatten)]
        sender: Sender,
    },
    /// Change protocol parameters at a handoff
    SetParameters {
        /// A TOML file with only the parameters that change
        #[arg(long, value_name = "FILE")]
        parameters: PathBuf,
        #[command(flatten)]
        sender: Sender,
    },
    /// Freeze the current epoch at once, so that the accepted stake changes take effect in seconds
    FreezeNow {
        /// The current epoch
        #[arg(long)]
        epoch: Epoch,
        #[command(flatten)]
        sender: Sender,
    },
    /// From a handoff on, accept only signatures that cover the genesis hash. It cannot be undone, and
    /// wallets from before 0.6.0 stop working
    RequireBoundSignatures {
        #[command(flatten)]
        sender: Sender,
    },
}

fn read_parameter_changes(path: &Path) -> Result<ParameterChanges> {
    let changes = files::read_toml(path)?;
    if changes == ParameterChanges::default() {
        return Err(FileError::new(path, "it lists no parameter, expected at least one").into());
    }
    Ok(changes)
}

impl ProposalCommand {
    async fn send_action(
        self,
        build_action: fn(Box<Proposal>) -> Action,
        output: &Output,
    ) -> Result<()> {
        let (proposal, sender) = match self {
            Self::Drop { epoch, accounts, all_members, sender } => {
                let mut accounts = accounts.map(Accounts::into_sorted).unwrap_or_default();
                accounts.extend(all_members.then_some(Proposal::ALL_MEMBERS));
                (Proposal::Drop { epoch, accounts }, sender)
            }
            Self::Remove { accounts, sender } => {
                (Proposal::Remove { accounts: accounts.into_sorted() }, sender)
            }
            Self::Admit { account, stake, sender } => (Proposal::Admit { account, stake }, sender),
            Self::SetParameters { parameters, sender } => {
                (Proposal::SetParameters { changes: read_parameter_changes(&parameters)? }, sender)
            }
            Self::FreezeNow { epoch, sender } => (Proposal::FreezeNow { epoch }, sender),
            Self::RequireBoundSignatures { sender } => {
                (Proposal::RequireBoundSignatures {}, sender)
            }
        };
        sender.send_action(build_action(proposal.into()), None, output).await
    }
}

/// A text table omits objects, so this encodes each proposal and each scheduled set of parameters as JSON.
fn summarize_governance(mut governance: Value) -> Value {
    for (list, field) in [("proposals", "proposal"), ("scheduled_parameters", "parameters")] {
        for row in governance.get_mut(list).and_then(Value::as_array_mut).into_iter().flatten() {
            let object = row.as_object_mut().and_then(|fields| fields.shift_remove(field));
            row[field] = object.unwrap_or_default().to_string().into();
        }
    }
    governance
}

/// Returns no validator if the application lacks the staking module.
pub async fn fetch_suspended_validators(
    node: &NodeClient,
) -> Result<Vec<SuspendedValidator>, ClientError> {
    match node.get_governance().await {
        Err(error) if error.get_code() == Some(ErrorCode::UnknownRoute) => Ok(Vec::new()),
        result => result.map(|governance| governance.suspended_validators),
    }
}

impl Command {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        match self {
            Self::Show(nodes) => {
                let governance = nodes.query(async |node| node.get_governance().await).await?;
                let result = serde_json::to_value(governance)?;
                output.print_with_summary(&result, &summarize_governance(result.clone()))
            }
            Self::Vote(command) => {
                command.send_action(|proposal| Action::Vote { proposal }, output).await
            }
            Self::Retract(command) => {
                command.send_action(|proposal| Action::RetractVote { proposal }, output).await
            }
        }
    }
}
