//! The commands that sign a transaction, or submit signed files.

mod sending_key;
mod submission;

use std::path::PathBuf;

use anyhow::{Context, Result};
use handoff_client::api::Status;
use handoff_client::{DEFAULT_EXPIRY, NodeClient, get_unix_time_ms};
use handoff_node::files::{self, FileError, WriteMode, parse_recipient};
use handoff_types::{
    AccountId, Action, Amount, ChainId, Nonce, ProvenKeys, Randomness, SigningDomain, Transaction,
    TransactionBody, Validator,
};
use serde_json::json;

use self::sending_key::{SendingKey, suggest_operator_option};
use self::submission::submit_transactions;
use crate::exit::Exit;
use crate::genesis::read_json_files;
use crate::nodes::Nodes;
use crate::output::Output;
use crate::preview::{check_vote, preview_transaction};
use crate::reachability::ReachabilityCheck;
use crate::signature::UnsignedFile;

/// An external signer takes several manual steps. This leaves a minute of the default `max_expiry_ms`
/// for a clock that is ahead.
const EXTERNAL_KEY_EXPIRY_SECONDS: u64 = 240;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("local_result").args(["output", "dry_run"]))]
pub struct Sender {
    #[command(flatten)]
    key: SendingKey,
    /// The chain_name of the genesis file, with its suffix. Without it, the node is asked. With it,
    /// --output needs no network, and --genesis-hash binds the signature to that genesis
    #[arg(long, value_name = "NAME")]
    chain_name: Option<String>,
    /// Write the transaction to this file instead of submitting it
    #[arg(long, value_name = "FILE")]
    output: Option<PathBuf>,
    /// Show the transaction, the sender's state and the effective epoch. Sign nothing
    #[arg(long)]
    dry_run: bool,
    /// How long it may take to commit. The default is 60, or 240 with --external-key. Nodes refuse
    /// more than the chain's max_expiry_ms
    #[arg(long, value_name = "SECONDS")]
    expiry_seconds: Option<u32>,
    /// The expiry as Unix time, for a transaction that is submitted long after it is signed
    #[arg(long, value_name = "MILLISECONDS", conflicts_with = "expiry_seconds")]
    expires_at_ms: Option<u64>,
    /// Distinguishes otherwise equal transactions. Random by default
    #[arg(long)]
    nonce: Option<Nonce>,
    #[command(flatten)]
    reachability: ReachabilityCheck,
    #[command(flatten)]
    nodes: Nodes,
}

/// Fails if `proven` has the keys that the validator of `owner` has now and will keep. The chain would
/// accept that rotation, and its owner would take the keys for retired.
async fn refuse_unchanged_keys(
    owner: &AccountId,
    proven: &ProvenKeys,
    nodes: &Nodes,
) -> Result<()> {
    let fetch_sets = async |node: &NodeClient| {
        tokio::try_join!(node.get_current_epoch(), node.get_next_validators())
    };
    let (current, next) = nodes.query(fetch_sets).await?;
    let has_keys = |member: &Validator| member.keys == proven.keys;
    let is_unchanged = current.validators.iter().any(has_keys)
        && next.frozen.is_none_or(|set| set.validators.iter().any(has_keys))
        && next
            .pending
            .validators
            .iter()
            .any(|member| member.account == *owner && has_keys(member));
    if is_unchanged {
        return Err(Exit::InvalidInput.create_error(format!(
            "nothing was submitted: validator {owner} already has identity key {}; run `handoff keys \
             add`, and then `handoff keys prove` with a new --output",
            proven.keys.identity_key
        )));
    }
    Ok(())
}

impl Sender {
    /// The chain is `--chain-name`, else `default_chain_name`, else the node's.
    pub async fn send_action(
        self,
        action: Action,
        default_chain_name: Option<String>,
        output: &Output,
    ) -> Result<()> {
        let (sender, key) = self.key.unlock_key()?;
        let action =
            self.key.wrap_action(sender, action, self.output.is_some(), &self.nodes).await?;
        let default_seconds =
            if key.is_some() { DEFAULT_EXPIRY.as_secs() } else { EXTERNAL_KEY_EXPIRY_SECONDS };
        let expiry_seconds = self.expiry_seconds.map_or(default_seconds, u64::from);
        let default_expiry_ms = get_unix_time_ms() + expiry_seconds * 1000;
        let body = TransactionBody {
            sender,
            nonce: self.nonce.unwrap_or_else(|| Nonce(Randomness::from_os().sample_u64())),
            expires_at_ms: self.expires_at_ms.unwrap_or(default_expiry_ms),
            action,
        };
        body.check_form()?;
        if let Action::Vote { proposal } = &body.action {
            let is_offline = self.output.is_some() && self.chain_name.is_some();
            check_vote(proposal, (!is_offline).then_some(&self.nodes)).await?;
        }
        let (chain_name, status) = match self.chain_name.or(default_chain_name) {
            Some(name) => (name, None),
            None => {
                let status = self.nodes.query(async |node| node.get_status().await).await?;
                (status.chain_name.clone(), Some(status))
            }
        };
        let chain_id = ChainId::from_name(&chain_name);
        if let Action::Join { keys, .. } | Action::RotateKeys { keys } =
            body.action.get_inner_action()
        {
            keys.verify(&chain_id, body.get_principal()).map_err(|_| {
                let (account, advice) = (body.get_principal(), "run `handoff keys prove` for them");
                let message =
                    format!("the keys are not proved for account {account} on this chain");
                Exit::InvalidInput.create_error(format!("{message}; {advice}"))
            })?;
        }
        if self.dry_run {
            return preview_transaction(&body, &self.nodes, output).await;
        }
        // Every chain accepts a bound signature, so one is made unless a node shows that none is needed.
        let select_domain = |status: Option<&Status>, genesis_hash| {
            status.map_or(SigningDomain { chain_id, genesis_hash }, Status::get_signing_domain)
        };
        if let Some(path) = self.output {
            let domain = select_domain(status.as_ref(), self.nodes.get_configured_genesis_hash());
            let Some(key) = key else {
                let file = UnsignedFile { chain_name, genesis_hash: domain.genesis_hash, body };
                files::write_json(&path, &file, WriteMode::CreateNew)?;
                return output.print_result(&file.describe_transaction(&path));
            };
            let (id, transaction) = (body.compute_id(&chain_id), body.sign(domain, &key));
            files::write_json(&path, &transaction, WriteMode::CreateNew)?;
            return output.print_result(&json!({
                "id": id,
                "expires_at_ms": id.get_expiry_ms(),
                "genesis_hash": domain.genesis_hash,
                "file": path,
            }));
        }
        let status =
            if status.is_some() { status } else { self.nodes.fetch_optional_status().await? };
        if let Some(status) = status.as_ref().filter(|status| status.chain_id != chain_id) {
            return Err(Exit::InvalidInput.create_error(format!(
                "nothing was submitted: the transaction is for chain {chain_name:?}, but the node's \
                 chain is {:?}",
                status.chain_name
            )));
        }
        let domain = select_domain(status.as_ref(), self.nodes.require_genesis_hash()?);
        if let Action::RotateKeys { keys } = body.action.get_inner_action() {
            refuse_unchanged_keys(body.get_principal(), keys, &self.nodes).await?;
        }
        let transaction = body.sign(domain, &key.expect("an external key requires --output"));
        self.reachability.check_transaction(&transaction.body, &[], chain_id, &self.nodes).await?;
        let client = self.nodes.create_failover_client(status.as_ref())?;
        let needs_no_owner = transaction.body.action.is_allowed_for_operator();
        let result =
            submit_transactions(vec![(None, transaction)], &chain_id, &client, output).await;
        if result.is_err() && needs_no_owner {
            suggest_operator_option(sender, &self.nodes).await;
        }
        result
    }
}

pub async fn submit_files(
    paths: &[PathBuf],
    reachability: &ReachabilityCheck,
    nodes: &Nodes,
    output: &Output,
) -> Result<()> {
    let transactions: Vec<Transaction> = read_json_files(paths)?;
    let status = nodes.query(async |node| node.get_status().await).await?;
    let domain = SigningDomain { chain_id: status.chain_id, genesis_hash: status.genesis_hash };
    // A file that is invalid here may be valid on another chain, so it is not reported as rejected.
    for (path, transaction) in paths.iter().zip(&transactions) {
        transaction.clone().verify(domain).map_err(|error| {
            let chain_name = &status.chain_name;
            let cause = format!(
                "invalid on the node's chain {chain_name:?}, so nothing was submitted: {error}"
            );
            FileError::new(path, cause)
        })?;
        reachability
            .check_transaction(&transaction.body, &transactions, status.chain_id, nodes)
            .await
            .with_context(|| path.display().to_string())?;
    }
    let client = nodes.create_failover_client(Some(&status))?;
    let inputs = paths.iter().map(|path| Some(path.as_path())).zip(transactions).collect();
    submit_transactions(inputs, &status.chain_id, &client, output).await
}

#[derive(clap::Args)]
pub struct Transfer {
    /// The receiving account, as hex or in the checksummed form, which detects typing errors
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_recipient)]
    recipient: AccountId,
    /// A positive integer
    #[arg(long)]
    amount: Amount,
    /// Public text for the recipient, at most 64 bytes
    #[arg(long, value_name = "TEXT")]
    reference: Option<String>,
    #[command(flatten)]
    sender: Sender,
}

impl Transfer {
    pub async fn run_command(self, output: &Output) -> Result<()> {
        let Self { recipient, amount, reference, sender } = self;
        let action =
            Action::Transfer { recipient, amount, reference: reference.unwrap_or_default() };
        sender.send_action(action, None, output).await
    }
}
