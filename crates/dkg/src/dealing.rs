//! The dealer role of an outgoing validator.
//!
//! Only the largest validators deal unprompted, to the first aggregators or to their relays. The
//! others deal when an aggregator requests it, and requests also repair every loss. A process deals
//! at most once per session.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_crypto::Dealing;
use handoff_types::ValidatorIndex;

use crate::Message;
use crate::context::Context;
use crate::gate::GateStep;
use crate::session::Session;

/// The outgoing validators that wait for a dealing or a partial sum from this node.
#[derive(Default)]
pub(crate) struct ResponseQueue {
    recipients: BTreeSet<ValidatorIndex>,
    /// When each of them was last sent one.
    sent_at: BTreeMap<ValidatorIndex, Duration>,
}

impl ResponseQueue {
    pub fn is_empty(&self) -> bool {
        self.recipients.is_empty()
    }

    pub fn add_recipients(&mut self, recipients: impl IntoIterator<Item = ValidatorIndex>) {
        self.recipients.extend(recipients);
    }

    /// Ignores a request that may have crossed the last response, which is far larger.
    pub fn handle_request(&mut self, aggregator: ValidatorIndex, context: &Context) {
        let interval = context.local.step_timeout / 2;
        if self.sent_at.get(&aggregator).is_none_or(|at| context.has_expired(*at + interval)) {
            self.recipients.insert(aggregator);
        }
    }

    pub fn send_response(&mut self, session: &Session, message: Message, context: &mut Context) {
        self.sent_at.extend(self.recipients.iter().map(|recipient| (*recipient, context.now)));
        context.send(&session.key_session.dealers, std::mem::take(&mut self.recipients), message);
    }
}

#[derive(Default)]
pub(crate) struct Dealer {
    dealing: Option<Dealing>,
    has_started: bool,
    pub responses: ResponseQueue,
}

impl Dealer {
    /// Creates this node's dealing unless it exists. Returns whether it did any work.
    pub fn create_dealing(&mut self, session: &Session, context: &mut Context) -> bool {
        let member = context.local.keyring.find_membership(&session.key_session.dealers);
        let Some(member) = member.filter(|_| self.dealing.is_none()) else { return false };
        let randomness = &mut context.local.randomness;
        self.dealing =
            Some(member.keys.create_dealing(&session.dkg_session, member.index, randomness));
        context.record_step(GateStep::Dealt);
        true
    }

    /// Deals if an aggregator needs it. Returns whether it did any work.
    pub fn send_dealing(
        &mut self,
        session: &Session,
        has_candidate: bool,
        context: &mut Context,
    ) -> bool {
        let dealers = &session.key_session.dealers;
        let Some(index) = context.find_own_index(dealers) else { return false };
        if !std::mem::replace(&mut self.has_started, true)
            && !has_candidate
            && session.select_first_dealers(context).contains(&index)
        {
            let relays = session.select_dealer_relays(index, context);
            let recipients =
                if relays.is_empty() { session.select_collectors(0, context) } else { relays };
            self.responses.add_recipients(recipients);
        }
        if self.responses.is_empty() {
            return false;
        }
        self.create_dealing(session, context);
        let Some(dealing) = self.dealing.clone() else { return false };
        let message = Message::Dealing { session_id: session.get_id(), dealing };
        self.responses.send_response(session, message, context);
        true
    }
}
