//! The evidence that the intact reports of a recovery plan were current.
//!
//! Only `recover apply` on an intact report's own node can detect that the report is outdated. So a
//! validator that reported no intact record resumes from the plan only after *attestations* from
//! stake that intersects every quorum. A member attests if it has applied the plan with an intact
//! report, or has itself received such attestations.

use std::collections::BTreeSet;

use handoff_storage::AppliedPlan;
use handoff_types::{Epoch, Hash, Peer, Threshold, ValidatorIndex};

use super::Replica;
use crate::penalties::Sender;
use crate::{Host, JournalInput, Message};

#[derive(Default)]
pub(super) struct PlanAttestations {
    plan: Option<AppliedPlan>,
    attesters: BTreeSet<(Epoch, ValidatorIndex)>,
}

impl PlanAttestations {
    pub fn new(plan: Option<AppliedPlan>) -> Self {
        Self { plan, attesters: BTreeSet::new() }
    }

    pub fn are_complete(&self) -> bool {
        self.plan.as_ref().is_none_or(AppliedPlan::is_attested)
    }

    fn can_attest(&self, plan_hash: Hash, epoch: Epoch) -> bool {
        self.plan.as_ref().is_some_and(|plan| {
            plan.plan_hash == plan_hash
                && plan.unattested_sets.iter().all(|(other, _)| *other != epoch)
        })
    }

    /// Returns whether this attestation completes those of `epoch`.
    fn add_attestation(&mut self, peer: &Peer, plan_hash: Hash, epoch: Epoch) -> bool {
        let Some(plan) = self.plan.as_mut().filter(|plan| plan.plan_hash == plan_hash) else {
            return false;
        };
        let mut completed_sets = plan.unattested_sets.extract_if(.., |(other, validators)| {
            let Some(index) = validators.find_peer(peer).filter(|_| *other == epoch) else {
                return false;
            };
            self.attesters.insert((epoch, index));
            let attesters = self.attesters.iter().filter(|(other, _)| *other == epoch);
            let stake = validators.sum_stake(attesters.map(|(_, index)| *index));
            validators.get_total_stake() - stake
                < validators.get_required_stake(Threshold::TwoThirds)
        });
        completed_sets.next().is_some()
    }
}

impl Replica {
    pub fn set_applied_plan(&mut self, plan: Option<AppliedPlan>) {
        self.resumption.attestations = PlanAttestations::new(plan);
    }

    /// Asks the members that have yet to attest. A committed nonce makes that unnecessary.
    pub(super) fn request_plan_attestations(&mut self, host: &mut dyn Host) {
        let PlanAttestations { plan, attesters } = &mut self.resumption.attestations;
        if plan.take_if(|plan| !plan.is_attested() && self.safety.has_recovered_any_key()).is_some()
        {
            host.post(JournalInput::AppliedPlan(None));
        }
        let Some(AppliedPlan { plan_hash, unattested_sets }) = plan else { return };
        for (epoch, validators) in unattested_sets {
            let members = validators.iter_identities().zip(0..);
            let recipients = members.filter(|(identity, index)| {
                !attesters.contains(&(*epoch, *index)) && host.is_connected(identity)
            });
            let recipients: Vec<_> = recipients.map(|(identity, _)| identity).collect();
            Message::PlanQuery { plan_hash: *plan_hash, epoch: *epoch }.send(&recipients, host);
        }
    }

    pub(super) fn respond_to_plan_query(
        &mut self,
        sender: &Sender,
        (plan_hash, epoch): (Hash, Epoch),
        host: &mut dyn Host,
    ) {
        if self.resumption.attestations.can_attest(plan_hash, epoch) {
            self.limits.record_response(sender.source, 0);
            Message::PlanAttestation { plan_hash, epoch }.send(&[sender.identity], host);
        }
    }

    pub(super) fn receive_plan_attestation(
        &mut self,
        sender: &Sender,
        (plan_hash, epoch): (Hash, Epoch),
        host: &mut dyn Host,
    ) {
        let attestations = &mut self.resumption.attestations;
        if attestations.add_attestation(&sender.peer, plan_hash, epoch) {
            tracing::info!(%plan_hash, %epoch, "the intact reports of the recovery plan were current");
            host.post(JournalInput::AppliedPlan(attestations.plan.clone()));
        }
    }
}
