//! The key that sends a transaction, and the validator for which an operator key sends it.

use std::path::PathBuf;

use anyhow::{Context, Result};
use handoff_client::api::parse_account;
use handoff_crypto::SigningKey;
use handoff_node::files::OwnerKeyFile;
use handoff_types::{AccountId, Action, TransactionError};

use crate::exit::Exit;
use crate::nodes::{Nodes, OPTIONAL_QUERY_TIMEOUT};
use crate::output::print_progress;
use crate::passphrases::PassphrasePath;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("other_key").args(["operator_key", "external_key"]))]
pub struct SendingKey {
    /// The key of the sending account. --operator-key and --external-key take precedence
    #[arg(long, value_name = "FILE", env = "HANDOFF_OWNER_KEY")]
    #[arg(required_unless_present = "other_key")]
    owner_key: Option<PathBuf>,
    /// Sign with a validator's operator key, which `handoff validator set-operator` has named
    #[arg(long, value_name = "FILE")]
    operator_key: Option<PathBuf>,
    /// The public key of an external Ed25519 signer, which is the sender. --output then writes an
    /// unsigned transaction for `handoff signature`
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account, requires = "local_result")]
    external_key: Option<AccountId>,
    /// Act as the operator of this owner's validator. For --operator-key, the default is the only
    /// validator that it operates
    #[arg(long, value_name = "ACCOUNT", value_parser = parse_account, requires = "other_key")]
    validator: Option<AccountId>,
    #[command(flatten)]
    passphrase: PassphrasePath,
}

/// Returns `validator` if `operator` operates it, or else the owner of its only validator.
async fn find_operated_validator(
    operator: AccountId,
    validator: Option<AccountId>,
    nodes: &Nodes,
) -> Result<AccountId> {
    let response = nodes.query(async |node| node.get_validator_profiles().await).await;
    let response = response.context(
        "cannot look up the key's validator, which only --validator with --output avoids",
    )?;
    let accounts = (response.profiles.iter())
        .filter(|profile| profile.operator == Some(operator))
        .map(|profile| profile.account)
        .filter(|account| validator.is_none_or(|validator| validator == *account));
    match Vec::from_iter(accounts)[..] {
        [account] => Ok(account),
        [] => Err(Exit::Rejected.create_error(format!(
            "key {operator} is not the operator of {}, so nothing was signed; an owner names it \
             with `handoff validator set-operator`",
            validator.map_or("any validator".into(), |account| format!("validator {account}"))
        ))),
        ref accounts => Err(Exit::InvalidInput.create_error(format!(
            "key {operator} operates {} validators, so --validator must name one of {}",
            accounts.len(),
            Vec::from_iter(accounts.iter().map(ToString::to_string)).join(", ")
        ))),
    }
}

/// Follows the failure of an action that `sender` has sent as an owner, if it is an operator.
pub async fn suggest_operator_option(sender: AccountId, nodes: &Nodes) {
    let request = nodes.query(async |node| node.get_validator_profiles().await);
    if let Ok(Ok(response)) = tokio::time::timeout(OPTIONAL_QUERY_TIMEOUT, request).await
        && response.profiles.iter().any(|profile| profile.operator == Some(sender))
    {
        print_progress(format_args!(
            "note: key {sender} is an operator key, which acts for its validator only with \
             --operator-key"
        ));
    }
}

impl SendingKey {
    /// Returns the sender, and its secret key unless that is external.
    pub fn unlock_key(&self) -> Result<(AccountId, Option<SigningKey>)> {
        if let Some(account) = self.external_key {
            return Ok((account, None));
        }
        let path = self.operator_key.as_ref().or(self.owner_key.as_ref());
        let path = path.expect("the command line requires one of the three keys");
        let key = OwnerKeyFile::unlock(path, &mut self.passphrase.build_source())?;
        Ok((key.derive_account(), Some(key.derive_signing_key())))
    }

    /// Wraps `action` in an [`Action::Operate`] if `sender` acts as an operator. A transaction that
    /// `is_deferred` to a file may precede the operator's appointment, and needs no node.
    pub async fn wrap_action(
        &self,
        sender: AccountId,
        action: Action,
        is_deferred: bool,
        nodes: &Nodes,
    ) -> Result<Action> {
        if self.operator_key.is_none() && self.validator.is_none() {
            return Ok(action);
        }
        anyhow::ensure!(action.is_allowed_for_operator(), TransactionError::OwnerOnlyAction);
        let account = match self.validator {
            Some(account) if is_deferred => account,
            validator => find_operated_validator(sender, validator, nodes).await?,
        };
        Ok(Action::Operate { account, action: action.into() })
    }
}
