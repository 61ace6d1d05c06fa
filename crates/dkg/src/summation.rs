//! The role of a relay among the dealers: adds the dealings of its group into one partial sum.
//!
//! A relay sends the sum once it holds dealings from 2/3 of the reachable members, so it waits for no
//! paused one. An aggregator that lacks stake requests the sum of whatever the relay holds by then.
//! The relay verifies each sum, since aggregators blame it for an invalid one.

use handoff_crypto::{Aggregator, CryptoError, Dealing, PartialSum};
use handoff_types::ValidatorIndex;
use tracing::debug;

use crate::Message;
use crate::context::Context;
use crate::dealing::ResponseQueue;
use crate::session::Session;

/// A relay waits for the dealings of this part of its group.
pub(crate) const SUMMED_MEMBERS_PERCENT: usize = 66;

pub(crate) struct Summation {
    aggregator: Aggregator,
    /// The number of dealings at which the sum is sent without a request.
    required_count: usize,
    has_sent_unrequested: bool,
    /// The verified sum of all dealings in `aggregator`.
    sum: Option<PartialSum>,
    pub responses: ResponseQueue,
}

impl Summation {
    pub fn new(session: &Session) -> Self {
        Self {
            aggregator: Aggregator::new(&session.dkg_session),
            required_count: usize::MAX,
            has_sent_unrequested: false,
            sum: None,
            responses: ResponseQueue::default(),
        }
    }

    /// `dealer` must be both the sender of `dealing` and the dealer that it names.
    pub fn handle_dealing(
        &mut self,
        session: &Session,
        dealer: ValidatorIndex,
        dealing: &Dealing,
        context: &mut Context,
    ) {
        let validator = &session.key_session.dealers[dealer];
        let (tree, identity) = (&session.dealer_tree, &validator.keys.identity_key);
        let relays = tree.select_relays(identity, context);
        if !relays.iter().any(|relay| context.local.keyring.has_identity(relay))
            || self.aggregator.has_dealer(dealer)
        {
            return;
        }
        let reachable = tree.get_group(identity).iter().filter(|member| context.can_reach(member));
        self.required_count = (reachable.count() * SUMMED_MEMBERS_PERCENT).div_ceil(100);
        match self.aggregator.add(dealing) {
            Ok(()) => self.sum = None,
            Err(_) => context.exclude_validator(validator, "dealing"),
        }
    }

    /// Sends the sum if an aggregator needs it. Returns whether it did any work.
    pub fn send_sum(&mut self, session: &Session, context: &mut Context) -> bool {
        let dealer_count = self.aggregator.get_dealers().len();
        let is_unrequested = !self.has_sent_unrequested && dealer_count >= self.required_count;
        if dealer_count == 0 || (!is_unrequested && self.responses.is_empty()) {
            return false;
        }
        let randomness = &mut context.local.randomness;
        match self.sum.take().map_or_else(|| self.aggregator.finish_partial_sum(randomness), Ok) {
            Ok(sum) => {
                debug!(epoch = session.key_session.epoch.0, dealer_count, "sent a partial sum");
                if is_unrequested {
                    self.has_sent_unrequested = true;
                    self.responses.add_recipients(session.select_collectors(0, context));
                }
                self.sum = Some(sum.clone());
                let message = Message::PartialSum { session_id: session.get_id(), sum };
                self.responses.send_response(session, message, context);
            }
            Err(CryptoError::InvalidDealings { dealers }) if !dealers.is_empty() => {
                session.exclude_dealers(&dealers, context);
            }
            Err(_) => *self = Self::new(session),
        }
        true
    }
}
