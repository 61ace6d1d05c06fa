//! Whether this node's validator is suspended, and the log of every suspension.

use handoff_api::Suspension;
use handoff_chain::Snapshot;
use handoff_staking::Staking;
use handoff_types::{AccountId, Epoch, PublicKey};

/// Returns the suspension of the validator that has one of `own_identities`, or `recorded_account`.
pub(super) fn find_own_suspension(
    state: &Snapshot,
    own_identities: &[PublicKey],
    recorded_account: Option<AccountId>,
) -> Option<Suspension> {
    let (member, first_epoch) =
        (Staking::find_in_snapshot(state)?.iter_suspended_members()).find(|(member, _)| {
            own_identities.contains(&member.keys.identity_key)
                || Some(member.account) == recorded_account
        })?;
    Some(Suspension { account: member.account, first_epoch })
}

pub(super) fn describe_suspension(Suspension { account, first_epoch }: Suspension) -> String {
    format!(
        "validator {account} is suspended from epoch {first_epoch} on, because the other validators \
         could not reach it or got no votes from it. Its stake stays bonded, and this node follows \
         the chain without voting: remove the cause, and send `handoff validator resume`"
    )
}

#[derive(Default)]
pub(super) struct SuspensionLog {
    /// The first epoch whose freeze has not been logged.
    next_epoch: Option<Epoch>,
}

impl SuspensionLog {
    /// Logs the suspensions of each freeze since the previous call.
    pub fn log_suspensions(&mut self, state: &Snapshot) {
        let next_epoch = self.next_epoch.get_or_insert(state.get_view().get_epoch());
        let summaries = state.iter_epoch_summaries(*next_epoch);
        for summary in summaries.filter(|summary| summary.freeze_position.is_some()) {
            *next_epoch = summary.epoch.next();
            for account in &summary.suspended_accounts {
                tracing::warn!(%account, first_epoch = %next_epoch, "an inactive validator is suspended");
            }
        }
    }
}
