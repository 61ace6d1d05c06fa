//! The direct voters whose commit votes a leader does not ask for, unless the commit is late.
//!
//! A commit vote costs its voter a pairing check, a sync and a signature. On shared cores, the votes
//! beyond a quorum only delay the others. A spare voter still signs every prepare vote, and to the
//! voting rules it has merely missed a message.

use std::time::Duration;

use handoff_types::{Certificate, ValidatorIndex, VoteKind};

use crate::ConsensusMessage;
use crate::context::EpochContext;
use crate::effect::Outbox;
use crate::ordering::CertificateStore;

struct Postponed {
    certificate: Certificate,
    voters: Vec<ValidatorIndex>,
    due_at: Duration,
}

#[derive(Default)]
pub(crate) struct SpareVoters {
    postponed: Option<Postponed>,
}

impl SpareVoters {
    /// Removes the spare voters from `voters`, which are in descending order of stake. The signers
    /// of `certificate` have just proved that they run, so they remain. The others get it at `due_at`.
    pub fn postpone_certificate(
        &mut self,
        context: &EpochContext,
        certificate: &Certificate,
        voters: &mut Vec<ValidatorIndex>,
        is_active: impl Fn(ValidatorIndex) -> bool,
        due_at: Duration,
    ) {
        // While an earlier commit is outstanding, a failed voter must not postpone every fallback.
        if certificate.kind != VoteKind::Prepare || self.postponed.take().is_some() {
            return;
        }
        let (validators, signers) = (&context.validators, &certificate.quorum.votes.signers);
        let target_stake = validators.get_total_stake() * context.tuning.first_voters_percent;
        let mut stake = validators.sum_stake(signers.list(validators).unwrap_or_default());
        let is_spare = |index: &mut ValidatorIndex| {
            let is_spare = !signers.contains(*index) && 100 * stake >= target_stake;
            if !is_spare && !signers.contains(*index) && is_active(*index) {
                stake += validators.sum_stake([*index]);
            }
            is_spare
        };
        let voters: Vec<_> = voters.extract_if(.., is_spare).collect();
        if !voters.is_empty() {
            self.postponed = Some(Postponed { certificate: certificate.clone(), voters, due_at });
        }
    }

    /// Sends the postponed certificate if it is due and its block has not committed.
    pub fn poll(&mut self, store: &CertificateStore, outbox: &mut Outbox, now: Duration) {
        self.postponed.take_if(|postponed| {
            !store.is_new(VoteKind::Commit, postponed.certificate.get_round())
        });
        if let Some(Postponed { certificate, voters, .. }) =
            self.postponed.take_if(|postponed| outbox.poll_deadline(postponed.due_at, now))
        {
            outbox.send_message(voters, ConsensusMessage::Certificate(certificate));
        }
    }
}
