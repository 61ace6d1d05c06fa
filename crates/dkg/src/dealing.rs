//! The dealer role of an outgoing validator.
//!
//! Only the largest validators deal unprompted. The others deal when an aggregator requests it, and
//! requests also repair every loss. A process deals at most once per session.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use handoff_crypto::Dealing;
use handoff_types::ValidatorIndex;
use tracing::debug;

use crate::Message;
use crate::context::Context;
use crate::handoff::Session;

#[derive(Default)]
pub(crate) struct Dealer {
    dealing: Option<Dealing>,
    has_started: bool,
    /// The aggregators that wait for the dealing.
    recipients: BTreeSet<ValidatorIndex>,
    /// When each aggregator was last sent the dealing.
    sent_at: BTreeMap<ValidatorIndex, Duration>,
}

impl Dealer {
    /// Ignores a request that may have crossed the dealing, which is far larger.
    pub fn handle_request(&mut self, aggregator: ValidatorIndex, context: &Context) {
        let interval = context.local.step_timeout / 2;
        if self.sent_at.get(&aggregator).is_none_or(|at| context.has_expired(*at + interval)) {
            self.recipients.insert(aggregator);
        }
    }

    /// Creates this node's dealing unless it exists. Returns whether it did any work.
    pub fn create_dealing(&mut self, session: &Session, context: &mut Context) -> bool {
        let member = context.local.keyring.find_membership(&session.key_session.dealers);
        let Some(member) = member.filter(|_| self.dealing.is_none()) else { return false };
        let randomness = &mut context.local.randomness;
        self.dealing =
            Some(member.keys.create_dealing(&session.dkg_session, member.index, randomness));
        debug!(epoch = session.key_session.epoch.0, "dealt");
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
        let Some(member) = context.local.keyring.find_membership(dealers) else { return false };
        if !std::mem::replace(&mut self.has_started, true)
            && !has_candidate
            && session.select_first_dealers(context).contains(&member.index)
        {
            self.recipients.extend(session.select_collectors(0, context));
        }
        if self.recipients.is_empty() {
            return false;
        }
        self.create_dealing(session, context);
        let Some(dealing) = &self.dealing else { return false };
        let message = Message::Dealing { session_id: session.get_id(), dealing: dealing.clone() };
        self.sent_at.extend(self.recipients.iter().map(|recipient| (*recipient, context.now)));
        context.send(dealers, std::mem::take(&mut self.recipients), message);
        true
    }
}
