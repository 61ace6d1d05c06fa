//! From the commit of the transcript and of `Ready` to the switch: endorsements and their collection.
//!
//! A validator endorses only after it has verified the committed transcript itself. Endorsements go
//! to the first collectors, and to twice as many with each resend. Any outgoing validator collects.

use std::sync::Arc;

use handoff_crypto::PartialSignature;
use handoff_signer::EndorsementRequest;
use handoff_types::{
    HandoffStatement, Hash, MultiSignature, ReconfigurationCommand, SignedHandoff, Switch,
    ValidatorIndex,
};

use crate::context::Context;
use crate::gate::GateStep;
use crate::key::CommittedKey;
use crate::partials::PartialPool;
use crate::schedule::{PendingCommand, ResendTimer};
use crate::session::Session;
use crate::{Message, Progress};

pub(crate) struct SwitchPreparation {
    statement: HandoffStatement,
    statement_hash: Hash,
    /// The committed `Ready` signatures, which the switch repeats.
    readiness: MultiSignature,
    own_endorsement: Option<PartialSignature>,
    endorsement_timer: ResendTimer,
    endorsements: PartialPool<()>,
    command: Option<PendingCommand>,
}

impl SwitchPreparation {
    pub fn new(statement: &HandoffStatement, readiness: &MultiSignature) -> Self {
        Self {
            statement: statement.clone(),
            statement_hash: statement.compute_hash(),
            readiness: readiness.clone(),
            own_endorsement: None,
            endorsement_timer: ResendTimer::default(),
            endorsements: PartialPool::default(),
            command: None,
        }
    }

    pub fn handle_message(&mut self, key: &CommittedKey, sender: ValidatorIndex, message: Message) {
        if let Message::Endorsement { statement_hash, partial } = message
            && statement_hash == self.statement_hash
        {
            self.endorsements.add_partial(key, sender, (), partial);
        }
    }

    pub fn record_progress(&self, progress: &mut Progress) {
        progress.endorsers = self.endorsements.iter_partials(&()).map(|part| part.0).collect();
        progress.ready = self.readiness.signers.clone();
        progress.prepared = self.readiness.signers.clone();
    }

    /// Takes the steps that are due. Returns whether more may follow at once.
    pub fn advance(
        &mut self,
        session: &Session,
        key: &CommittedKey,
        next_key: &mut CommittedKey,
        can_endorse: bool,
        context: &mut Context,
    ) -> bool {
        if key.get_signing_shares().is_some() && next_key.verify_transcript(context) {
            return true;
        }
        if can_endorse
            && next_key.get_verified().is_some()
            && self.send_endorsement(session, key, next_key, context)
        {
            return true;
        }
        self.collect_switch(key, context);
        false
    }

    /// Returns whether an endorsement was due.
    fn send_endorsement(
        &mut self,
        session: &Session,
        key: &CommittedKey,
        next_key: &CommittedKey,
        context: &mut Context,
    ) -> bool {
        let interval = 2 * context.local.step_timeout;
        let Some(shares) = key.get_signing_shares() else { return false };
        let Some(attempt) = self.endorsement_timer.start_attempt(context, interval) else {
            return false;
        };
        if self.own_endorsement.is_none() {
            let request = EndorsementRequest {
                statement: &self.statement,
                session: &next_key.session,
                transcript: &next_key.transcript,
                readiness: &self.readiness,
            };
            self.own_endorsement =
                shares.sign_endorsement(request, &mut context.local.randomness).ok();
        }
        // If a remote signer fails, the next attempt asks it again.
        let Some(partial) = &self.own_endorsement else { return true };
        let statement_hash = self.statement_hash;
        let message = Message::Endorsement { statement_hash, partial: partial.clone() };
        session.send_to_collectors(attempt, message, context);
        context.record_step(GateStep::Endorsed);
        true
    }

    fn collect_switch(&mut self, key: &CommittedKey, context: &mut Context) {
        if self.command.is_none()
            && let Some(((), signature)) =
                self.endorsements.try_combine(key, |()| self.statement.encode_message(), context)
        {
            context.record_step(GateStep::SwitchSigned);
            let handoff = SignedHandoff { statement: self.statement.clone(), signature };
            let switch = Switch { handoff, readiness: self.readiness.clone() };
            self.command =
                Some(PendingCommand::new(ReconfigurationCommand::Switch(Arc::new(switch))));
        }
        if let Some(command) = &mut self.command {
            command.emit_if_due(context);
        }
    }
}
