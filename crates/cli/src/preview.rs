//! What the command line checks about a transaction before it is signed.
//!
//! `transfer` accepts the all-zero account, from which nobody can spend, only in the checksummed
//! form. `--dry-run` exits with 5 if the balance is too low.

use anyhow::Result;
use handoff_chain::Refusal;
use handoff_client::NodeClient;
use handoff_client::api::ErrorCode;
use handoff_types::{Action, Amount, Proposal, ProtocolVersion, TransactionBody};
use serde_json::json;

use crate::exit::Exit;
use crate::nodes::Nodes;
use crate::output::Output;

/// Names a parameter for which the ledger would reject a vote. Without `nodes`, it checks only the
/// limits that hold on every chain.
pub async fn check_vote(proposal: &Proposal, nodes: Option<&Nodes>) -> Result<()> {
    let Proposal::SetParameters { changes } = proposal else { return Ok(()) };
    let result = match nodes {
        None => changes.check_ranges(),
        Some(nodes) => {
            let governance = nodes.query(async |node| node.get_governance().await).await?;
            let next = nodes.query(async |node| node.get_next_validators().await).await?;
            let scheduled = governance.scheduled_parameters.last();
            let parameters = scheduled.map_or(&governance.parameters, |last| &last.parameters);
            let members = (next.pending.validators.iter())
                .filter(|member| !governance.departing_validators.contains(&member.account));
            changes.check_changes(parameters, members.count())
        }
    };
    result.map_err(|error| Exit::Rejected.create_error(format!("{error}; nothing was signed")))
}

async fn check_protocol_version(action: &Action, nodes: &Nodes) -> Result<()> {
    let expected = action.get_first_version();
    if expected <= ProtocolVersion::V5 {
        return Ok(());
    }
    let actual = nodes.query(NodeClient::get_current_epoch).await?.protocol_version;
    if actual < expected {
        let refusal = Refusal::InactiveVersion { expected, actual };
        return Err(Exit::Rejected.create_error(format!("{refusal}; nothing was signed")));
    }
    Ok(())
}

/// Prints what `body` would cost, and fails if its sender's balance does not cover that.
pub async fn preview_transaction(
    body: &TransactionBody,
    nodes: &Nodes,
    output: &Output,
) -> Result<()> {
    check_protocol_version(&body.action, nodes).await?;
    let fetch_account = async |node: &NodeClient| match node.get_account(&body.sender).await {
        Err(error) if error.get_code() == Some(ErrorCode::UnknownRoute) => Ok(None),
        result => result.map(Some),
    };
    // Another application has neither the ledger's accounts nor its fees.
    let Some(account) = nodes.query(fetch_account).await? else {
        return output.print_result(&json!({ "transaction": body }));
    };
    let governance = nodes.query(async |node| node.get_governance().await).await?;
    let is_free =
        body.action.get_free_action().is_some_and(|action| account.free_actions.contains(&action));
    let mut fee = if is_free { Amount(0) } else { governance.parameters.transaction_fee };
    if let Action::Transfer { recipient, .. } = &body.action
        && governance.account_fee.is_some()
    {
        let recipient = nodes.query(async |node| node.get_account(recipient).await).await?;
        fee = recipient.account_fee.unwrap_or(fee);
    }
    let amount = match body.action {
        Action::Transfer { amount, .. } => amount,
        Action::Join { stake, .. } | Action::SetStake { stake } => {
            Amount(stake.0.saturating_sub(account.bonded_stake.0).into())
        }
        _ => Amount(0),
    };
    let balance = account.balance;
    if amount.0.checked_add(fee.0).is_none_or(|cost| cost > balance.0) {
        return Err(Exit::Rejected.create_error(format!(
            "the sender's balance is {balance}, below the amount of {amount} plus the transaction \
             fee of {fee}; nothing was signed"
        )));
    }
    let mut result = json!({ "transaction": body, "sender_balance": balance, "fee": fee });
    if body.action.is_stake_change() {
        result["sender_pending_stake"] = json!(account.bonded_stake);
        match body.action.get_inner_action() {
            Action::Withdraw { epoch } => result["effective_epoch"] = json!(epoch),
            Action::Vote { .. }
            | Action::RetractVote { .. }
            | Action::SetOwner { .. }
            | Action::SetOperator { .. }
            | Action::SetMetadata { .. } => {}
            _ => {
                let next = nodes.query(async |node| node.get_next_validators().await).await?;
                result["effective_epoch"] = json!(next.pending.epoch);
            }
        }
    }
    output.print_result(&result)
}
