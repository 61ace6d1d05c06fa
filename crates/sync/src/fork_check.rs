//! Detecting a fork within one generation that began before this node's epoch, so that none of its
//! offers verifies. A peer of an older generation responds to no request of this check.
//!
//! A validator whose offer is refused, or that is behind this node during a stall, is asked for its
//! earlier handoffs. The first one that differs from this node's has the signature of a retired key,
//! which may have leaked. So it is a conflict only if validators with more than 1/3 of the current
//! stake, and thus an honest one, serve one.
//!
//! Validators that are only behind must be a quorum: fewer can run no chain, and the other validators'
//! offers stop them.

use std::collections::BTreeMap;
use std::time::Duration;

use handoff_storage::Conflict;
use handoff_types::{Epoch, EpochKey, Height, PublicKey, SignedHandoff, Threshold};

use crate::requests::{Context, Requests, SentRequest};
use crate::server::HANDOFF_PAGE_LENGTH;
use crate::synchronizer::LocalState;
use crate::{CatchUpRequest, Request, Response};

/// Each validator is checked at most once in this time, and its response counts until then.
const CHECK_LIFETIME: Duration = Duration::from_secs(30);

struct PeerCheck {
    expires_at: Duration,
    /// The stake that must serve conflicting handoffs when this peer's response arrives.
    threshold: Threshold,
    conflicting_handoff: Option<SignedHandoff>,
}

#[derive(Default)]
pub struct ForkCheck {
    /// By the identity key of a validator.
    checks: BTreeMap<PublicKey, PeerCheck>,
}

/// Requests the handoffs after `epoch`. No catch-up request is the same, unless it is from genesis.
fn build_request(epoch: Epoch, local: &LocalState) -> Request {
    Request::CatchUp(CatchUpRequest {
        height: Height(0),
        log_size: 0,
        epoch,
        accepts_blocks: false,
        generation_number: local.lineage.get_number(),
        state_hash: None,
        max_page_bytes: u32::MAX,
    })
}

fn request_page_ending_at(
    epoch: Epoch,
    peer: PublicKey,
    local: &LocalState,
    requests: &mut Requests,
    context: &mut Context,
) {
    let previous_epoch = Epoch(epoch.0.saturating_sub(HANDOFF_PAGE_LENGTH as u64));
    requests.send_request(peer, build_request(previous_epoch, local), context);
}

impl ForkCheck {
    /// Asks `peer` for its handoffs, if it is a validator that was not asked recently, or only with a
    /// higher `threshold`.
    pub fn start_check(
        &mut self,
        peer: PublicKey,
        threshold: Threshold,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) {
        let (now, epoch) = (context.now.monotonic, local.snapshot.get_view().get_epoch());
        self.checks.retain(|_, check| now < check.expires_at);
        let get_stake = |threshold| context.validators.get_required_stake(threshold);
        if epoch > Epoch(0)
            && (self.checks.get(&peer))
                .is_none_or(|check| get_stake(threshold) < get_stake(check.threshold))
            && context.validators.find_identity(&peer).is_some()
            && context.transport.is_connected(&peer)
        {
            let expires_at = now + CHECK_LIFETIME;
            let check = PeerCheck { expires_at, threshold, conflicting_handoff: None };
            self.checks.insert(peer, check);
            request_page_ending_at(epoch, peer, local, requests, context);
        }
    }

    /// Returns the epoch after which `sent` requests handoffs, if it belongs to a check.
    pub fn find_requested_epoch(&self, sent: &SentRequest, local: &LocalState) -> Option<Epoch> {
        let Request::CatchUp(CatchUpRequest { epoch, .. }) = sent.request else { return None };
        (self.checks.contains_key(&sent.peer) && sent.request == build_request(epoch, local))
            .then_some(epoch)
    }

    /// Compares the handoffs after `requested_epoch` in the response of `peer` with this node's.
    pub fn handle_response(
        &mut self,
        (peer, requested_epoch): (PublicKey, Epoch),
        response: Response,
        local: &LocalState,
        requests: &mut Requests,
        context: &mut Context,
    ) -> Option<Conflict> {
        let handoffs = match response {
            Response::Handoffs(handoffs) => handoffs,
            Response::Offer(offer) => offer.handoffs,
            _ => return None,
        };
        let check = self.checks.get_mut(&peer)?;
        // The peer's epoch precedes this page.
        if handoffs.is_empty() && requested_epoch > Epoch(0) {
            request_page_ending_at(requested_epoch, peer, local, requests, context);
            return None;
        }
        let previous_summaries = local.snapshot.iter_epoch_summaries(requested_epoch);
        let summaries = local.snapshot.iter_epoch_summaries(requested_epoch.next());
        let ((previous, own), handoff) =
            previous_summaries.zip(summaries).zip(handoffs).find(|((_, own), handoff)| {
                own.handoff.as_ref().is_some_and(|own| own.statement != handoff.statement)
            })?;
        let chain_id = local.view.session.chain_id;
        let key = EpochKey { chain_id, epoch: previous.epoch, group_key: previous.group_key };
        if handoff.statement.epoch != own.epoch
            || key.verify(&handoff.statement.encode_message(), &handoff.signature).is_err()
        {
            // The histories may have diverged before this page.
            if previous.epoch == requested_epoch && requested_epoch > Epoch(0) {
                request_page_ending_at(requested_epoch, peer, local, requests, context);
            }
            return None;
        }
        check.conflicting_handoff = Some(handoff);
        let threshold = check.threshold;
        // A valid signature is rare enough to justify a request to every validator.
        let validators = context.validators;
        for identity in validators.iter_identities() {
            self.start_check(identity, threshold, local, requests, context);
        }
        self.find_conflict(own.epoch, threshold, context)
    }

    fn find_conflict(
        &self,
        epoch: Epoch,
        threshold: Threshold,
        context: &Context,
    ) -> Option<Conflict> {
        let validators = context.validators;
        let (members, handoffs): (Vec<_>, Vec<_>) = (self.checks.iter())
            .filter_map(|(identity, check)| {
                validators.find_identity(identity).zip(check.conflicting_handoff.clone())
            })
            .unzip();
        let (stake, total_stake) = (validators.sum_stake(members), validators.get_total_stake());
        (stake >= validators.get_required_stake(threshold)).then_some(Conflict::PeerHandoffs {
            stake,
            total_stake,
            epoch,
            handoffs,
        })
    }
}
