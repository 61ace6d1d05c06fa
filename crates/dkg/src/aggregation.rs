//! The aggregator role: sums dealings into a candidate, or adopts another aggregator's.
//!
//! Aggregators start one after another and never stop, so one honest aggregator suffices. One that
//! has received a valid candidate waits longer and then adopts that candidate, so validators
//! normally verify a single transcript.
//!
//! Dealings count only from a prefix of the dealers by descending stake, which grows while stake is
//! missing, and from small validators only while theirs can complete the threshold. Many small
//! validators therefore cannot force a search through their invalid dealings.
//!
//! In a large set most dealings arrive in partial sums. If two requests to the relays leave too little
//! stake, the prefix grows into their groups, so no relay is needed for liveness.

use std::collections::BTreeSet;
use std::time::Duration;

use handoff_crypto::{Aggregator, CryptoError, Dealing, PartialSum};
use handoff_types::{Threshold, ValidatorIndex};
use tracing::{debug, warn};

use crate::attestation::Attester;
use crate::context::Context;
use crate::dealing::Dealer;
use crate::gate::GateStep;
use crate::proposal::Proposal;
use crate::schedule::{ResendTimer, double, get_aggregator_delay, get_sum_delay, is_small};
use crate::session::Session;
use crate::{Message, Progress};

/// How many step timeouts another aggregator's valid candidate gets to be committed.
const HOLD_STEP_COUNT: u32 = 3;
/// The first request for more dealings asks for this much stake beyond what is missing.
const REQUEST_MARGIN_PERCENT: usize = 4;
/// A request is postponed once for each such part of the required stake, so dealers that respond to one
/// by one cannot delay it for long.
const POSTPONEMENT_PARTS: u128 = 8;

pub(crate) struct Aggregation {
    aggregator: Aggregator,
    /// This many of the largest dealers deal unprompted.
    first_dealer_count: usize,
    /// Single dealings count from this many of the largest dealers.
    dealer_limit: usize,
    request_timer: ResendTimer,
    /// When the first request is sent early, because the dealings have stopped arriving.
    early_request_at: Option<Duration>,
    /// The parts of the required stake that were held when a request was last postponed.
    postponed_parts: u128,
    /// The total stake of the small dealers.
    small_stake: u128,
    /// When the held dealings, which reach the threshold, are summed.
    sum_at: Option<Duration>,
    /// Whether the sum is valid. The dealings that arrived during its verification are then not decoded.
    has_sum: bool,
    pub proposal: Option<Proposal>,
}

impl Aggregation {
    pub fn new(session: &Session, context: &Context) -> Self {
        let deadline = context.now + context.local.step_timeout;
        let dealers = &session.key_session.dealers;
        let small = session.stake_order.iter().copied().filter(|index| is_small(dealers, *index));
        let first_dealer_count = session.select_first_dealers(context).len();
        Self {
            aggregator: Aggregator::new(&session.dkg_session),
            first_dealer_count,
            dealer_limit: first_dealer_count.min(session.direct_count),
            request_timer: ResendTimer { deadline, attempt_count: 0 },
            early_request_at: None,
            postponed_parts: 0,
            small_stake: dealers.sum_stake(small),
            sum_at: None,
            has_sum: false,
            proposal: None,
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
        if self.is_collecting(session, context)
            && session.stake_order[..self.dealer_limit].contains(&dealer)
            && self.is_useful(session, dealer)
            && !self.aggregator.has_dealer(dealer)
        {
            match self.aggregator.add(dealing) {
                Ok(()) => self.postpone_request(session, context),
                Err(_) => session.exclude_dealers(&[dealer], context),
            }
        }
    }

    pub fn handle_partial_sum(
        &mut self,
        session: &Session,
        relay: ValidatorIndex,
        sum: &PartialSum,
        context: &mut Context,
    ) {
        let is_in_group = |dealer: &ValidatorIndex| {
            usize::from(*dealer) < session.stake_order.len()
                && session.select_dealer_relays(*dealer, context).contains(&relay)
        };
        if self.is_collecting(session, context) && sum.get_dealers().iter().all(is_in_group) {
            match self.aggregator.add_partial_sum(relay, sum) {
                Ok(()) => self.postpone_request(session, context),
                Err(CryptoError::InvalidDealings { dealers }) => {
                    session.exclude_dealers(&dealers, context)
                }
                _ => {}
            }
        }
    }

    fn is_collecting(&self, session: &Session, context: &Context) -> bool {
        let own_index = context.find_own_index(&session.key_session.dealers);
        self.proposal.is_none()
            && !self.has_sum
            && own_index.is_some_and(|index| session.may_aggregate(index, context))
    }

    /// While dealings keep arriving, more dealers would only compete with them for CPU time.
    fn postpone_request(&mut self, session: &Session, context: &Context) {
        let held_parts = self.aggregator.get_stake() * POSTPONEMENT_PARTS
            / session.dkg_session.get_required_stake();
        if held_parts > self.postponed_parts {
            self.postponed_parts = held_parts;
            let deadline = context.now + context.local.step_timeout / 2;
            self.request_timer.deadline = self.request_timer.deadline.max(deadline);
        }
        if self.request_timer.attempt_count == 0
            && self.can_silent_dealers_be_faulty(session, context)
        {
            self.early_request_at = Some(context.now + context.get_quiet_period());
        }
    }

    /// A small dealer is useful only while small dealers can supply the missing stake.
    fn is_useful(&self, session: &Session, dealer: ValidatorIndex) -> bool {
        !is_small(&session.key_session.dealers, dealer)
            || (1..=self.small_stake).contains(&self.get_missing_stake(session))
    }

    fn get_missing_stake(&self, session: &Session) -> u128 {
        session.dkg_session.get_required_stake().saturating_sub(self.aggregator.get_stake())
    }

    /// The dealers that should have dealt and have not.
    fn list_silent_dealers(&self, session: &Session, context: &Context) -> Vec<ValidatorIndex> {
        let dealers = &session.key_session.dealers;
        let expected = &session.stake_order[..self.dealer_limit.max(self.first_dealer_count)];
        (expected.iter().copied())
            .filter(|dealer| !self.aggregator.get_dealers().contains(dealer))
            .filter(|dealer| !context.is_excluded(&dealers[*dealer]))
            .filter(|dealer| context.is_reachable(dealers, *dealer))
            .collect()
    }

    /// More silent stake than can be faulty means that dealings are slow, were lost or went to
    /// earlier aggregators. More dealers would then only add load.
    fn can_silent_dealers_be_faulty(&self, session: &Session, context: &Context) -> bool {
        let dealers = &session.key_session.dealers;
        dealers.sum_stake(self.list_silent_dealers(session, context))
            < dealers.get_required_stake(Threshold::OneThird)
    }

    pub fn record_progress(&self, progress: &mut Progress) {
        progress.dealers = self.aggregator.get_dealers().iter().copied().collect();
    }

    /// When the dealings are summed, or more are requested. It may be in the past.
    pub fn get_deadline(&self) -> Option<Duration> {
        self.sum_at.or(self.early_request_at)
    }

    /// Takes the next step that is due. Returns whether another may follow at once.
    pub fn advance(
        &mut self,
        session: &Session,
        dealer: &mut Dealer,
        attester: &mut Attester,
        context: &mut Context,
    ) -> bool {
        if self.proposal.is_some() {
            return false;
        }
        let Some(index) = context.find_own_index(&session.key_session.dealers) else {
            return false;
        };
        let (rank, step_timeout) = (session.get_rank(index, context), context.local.step_timeout);
        let hold_until = attester.first_received_at.map(|at| at + HOLD_STEP_COUNT * step_timeout);
        let delay = get_aggregator_delay(rank, context.local);
        let is_first = hold_until.is_none() && delay.is_zero();
        if !is_first && !context.has_expired(hold_until.unwrap_or(session.started_at) + delay) {
            return false;
        }
        if let Some(verified) = attester.get_first_candidate() {
            let (transcript, is_adopted) =
                (verified.get_transcript().clone(), hold_until.is_some());
            let silent_dealers = self.list_silent_dealers(session, context);
            self.proposal = Some(Proposal::new(session, transcript, is_adopted, silent_dealers));
            self.aggregator = Aggregator::new(&session.dkg_session);
            return true;
        }
        if !self.aggregator.has_required_stake() {
            // The time that its own dealing takes tells this node whether the others are late.
            if context.has_expired(self.request_timer.deadline)
                && dealer.create_dealing(session, context)
            {
                return true;
            }
            self.request_dealings(session, context);
            return false;
        }
        let sum_at = context.now + get_sum_delay(rank, context.local);
        let is_due = context.now >= *self.sum_at.get_or_insert(sum_at);
        if is_due {
            self.sum_dealings(session, attester, context);
        }
        is_due
    }

    /// Proposing is left to the next call, so that a candidate that arrived meanwhile overtakes it.
    fn sum_dealings(&mut self, session: &Session, attester: &mut Attester, context: &mut Context) {
        let (epoch, dealer_count) =
            (session.key_session.epoch.0, self.aggregator.get_dealers().len());
        debug!(epoch, dealer_count, "summing the dealings");
        context.record_step(GateStep::DealingsReceived);
        match self.aggregator.finish(&mut context.local.randomness) {
            Ok(verified) => {
                self.has_sum = true;
                attester.add_verified(verified);
            }
            Err(CryptoError::InvalidDealings { dealers }) if !dealers.is_empty() => {
                session.exclude_dealers(&dealers, context);
                self.early_request_at = Some(context.now);
            }
            Err(cause) => {
                warn!(epoch, %cause, "the sum of valid dealings is unusable");
                *self = Self::new(session, context);
            }
        }
    }

    fn request_dealings(&mut self, session: &Session, context: &mut Context) {
        if self.early_request_at.take_if(|at| context.now >= *at).is_some() {
            self.request_timer.deadline = Duration::ZERO;
        }
        let interval = context.local.step_timeout;
        let Some(attempt) = self.request_timer.start_attempt(context, interval) else {
            return;
        };
        let dealers = &session.key_session.dealers;
        let margin = double(REQUEST_MARGIN_PERCENT, attempt) as u128 * dealers.get_total_stake();
        if attempt > 1 || self.can_silent_dealers_be_faulty(session, context) {
            let stake = self.get_missing_stake(session) + margin / 100;
            let mut remaining = session.stake_order[self.dealer_limit..].to_vec();
            remaining.retain(|dealer| !self.aggregator.get_dealers().contains(dealer));
            let last = context.select_prefix(dealers, &remaining, stake).last();
            let position = session.stake_order.iter().position(|dealer| Some(dealer) == last);
            self.dealer_limit = position.map_or(self.dealer_limit, |position| position + 1);
        }
        let epoch = session.key_session.epoch.0;
        debug!(epoch, attempt, dealer_limit = self.dealer_limit, "requested dealings");
        let (mut missing, relayed): (Vec<_>, Vec<_>) =
            (self.list_silent_dealers(session, context).into_iter())
                .partition(|dealer| session.stake_order[..self.dealer_limit].contains(dealer));
        missing.retain(|dealer| self.is_useful(session, *dealer));
        let relays: BTreeSet<_> = relayed
            .into_iter()
            .flat_map(|dealer| session.select_dealer_relays(dealer, context))
            .collect();
        let session_id = session.get_id();
        context.send(dealers, missing, Message::DealingRequest { session_id });
        context.send(dealers, relays, Message::PartialSumRequest { session_id });
    }
}
