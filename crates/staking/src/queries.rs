//! Reading the state of governance.

use std::collections::BTreeMap;

use handoff_chain::ExecutionContext;
use handoff_types::{AccountId, Amount, Epoch, Parameters, Proposal, Stake, encode};

use crate::Staking;
use crate::drops::get_late_time_ms;

/// A proposal with the votes that count now.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct OpenProposal {
    pub proposal: Proposal,
    pub voters: Vec<AccountId>,
    pub stake: Amount,
    /// When its oldest vote expires.
    pub expires_at_ms: u64,
}

/// What decides the outcome of the next vote or stake change.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GovernanceSummary {
    pub proposals: Vec<OpenProposal>,
    pub admissions: Vec<(AccountId, Stake)>,
    /// The parameters of each later epoch in which they change.
    pub scheduled_parameters: Vec<(Epoch, Parameters)>,
    pub min_stake: Stake,
    /// The new and inactive stake of the pending set.
    pub unproven_stake: Amount,
    pub inactive_validators: Vec<AccountId>,
    /// The displaced members that leave the pending set after the next freeze.
    pub departing_validators: Vec<AccountId>,
    /// The chain time from which members can be dropped, while the phase is `Frozen`.
    pub late_at_ms: Option<u64>,
    /// The chain time from which a member can withdraw, which each restart of the DKG postpones.
    pub withdrawal_at_ms: Option<u64>,
    /// Each owner that has offered its validator, with the account that may accept it.
    pub ownership_offers: Vec<(AccountId, AccountId)>,
}

impl Staking {
    pub fn summarize_governance(&self, context: ExecutionContext) -> GovernanceSummary {
        let (governance, state) = (&self.state.governance, context.epoch_state);
        let mut proposals = BTreeMap::new();
        for (voter, stake, vote) in self.state.iter_votes(context) {
            let open = proposals.entry(encode(&vote.proposal)).or_insert_with(|| OpenProposal {
                proposal: vote.proposal.clone(),
                voters: Vec::new(),
                stake: Amount(0),
                expires_at_ms: u64::MAX,
            });
            open.voters.push(voter);
            open.stake.0 += u128::from(stake.0);
            open.expires_at_ms = open.expires_at_ms.min(vote.expires_at_ms);
        }
        let scheduled = governance.scheduled_parameters.range(state.get_epoch().next()..);
        let unproven = (self.state.pending_set.values())
            .map(|member| self.compute_unproven_stake(&context, (member.account, member)));
        let members = state.get_validators().get_members().iter();
        let inactive = members.filter(|member| self.is_inactive(state, member));
        GovernanceSummary {
            proposals: proposals.into_values().collect(),
            admissions: governance.admissions.clone().into_iter().collect(),
            scheduled_parameters: scheduled
                .map(|(epoch, parameters)| (*epoch, parameters.clone()))
                .collect(),
            min_stake: self.compute_min_stake(&context),
            unproven_stake: Amount(unproven.sum()),
            inactive_validators: inactive.map(|member| member.account).collect(),
            departing_validators: (self.state.pending_set.values().map(|member| member.account))
                .filter(|account| self.is_departing(account))
                .collect(),
            late_at_ms: get_late_time_ms(&context),
            withdrawal_at_ms: self.get_withdrawal_time_ms(&context),
            ownership_offers: self.get_owners().offers.clone().into_iter().collect(),
        }
    }
}
