//! Collects the confirmations of a selected protocol version, which arrive with `Ready`.
//!
//! A collector with a quorum of `Ready` waits for further responses only while they can still give the
//! version 5/6 of the stake, and for at most a step timeout. The handoff then keeps the old version.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::ConsensusSignature;
use handoff_types::{MultiSignature, Threshold, ValidatorIndex, ValidatorSet};

use crate::context::Context;
use crate::signatures::SignaturePool;

pub(crate) enum Verdict {
    Pending,
    Confirmed(MultiSignature),
    Unconfirmed,
}

pub(crate) struct Confirmations {
    incoming: Arc<ValidatorSet>,
    pool: SignaturePool,
    /// The members whose latest `Ready` had no confirmation.
    declining_members: BTreeSet<ValidatorIndex>,
    /// When the candidate first had its other signatures.
    certified_at: Option<Duration>,
}

impl Confirmations {
    pub fn new(incoming: &Arc<ValidatorSet>, message: Vec<u8>, context: &Context) -> Self {
        let mut pool = SignaturePool::new(incoming, Threshold::FiveSixths, message, context);
        // The switch's proposer keeps the lead only if it is a signer.
        pool.includes_all_signers = true;
        let (declining_members, certified_at) = Default::default();
        Self { incoming: incoming.clone(), pool, declining_members, certified_at }
    }

    /// Records a signed `Ready`. One without `confirmation` revokes an earlier confirmation.
    pub fn add_response(
        &mut self,
        member: ValidatorIndex,
        confirmation: Option<ConsensusSignature>,
    ) {
        self.remove_response(member);
        match confirmation {
            Some(signature) => self.pool.add_signature(member, signature),
            None => drop(self.declining_members.insert(member)),
        }
    }

    pub fn remove_response(&mut self, member: ValidatorIndex) {
        self.pool.remove_signature(member);
        self.declining_members.remove(&member);
    }

    /// Lists the members that have not responded, by descending stake.
    pub fn list_awaited(&self) -> Vec<ValidatorIndex> {
        let mut members = self.incoming.order_by_stake();
        members.retain(|member| {
            self.pool.is_missing(*member) && !self.declining_members.contains(member)
        });
        members
    }

    /// The caller has the candidate's attestations and a quorum of `Ready`.
    pub fn decide_version(&mut self, context: &mut Context) -> Verdict {
        self.pool.verify_sum(context);
        if let Some(confirmations) = self.pool.get_result() {
            return Verdict::Confirmed(confirmations.clone());
        }
        let (incoming, signers) = (&self.incoming, self.pool.get_signers());
        let possible_signers =
            (0..incoming.get_members().len() as ValidatorIndex).filter(|member| {
                !context.is_excluded(&incoming[*member])
                    && !self.declining_members.contains(member)
                    && (signers.contains(*member) || context.is_reachable(incoming, *member))
            });
        let is_possible = incoming.sum_stake(possible_signers)
            >= incoming.get_required_stake(Threshold::FiveSixths);
        let deadline = *self.certified_at.get_or_insert(context.now) + context.local.step_timeout;
        if is_possible && !context.has_expired(deadline) {
            Verdict::Pending
        } else {
            Verdict::Unconfirmed
        }
    }
}
