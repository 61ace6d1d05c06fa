//! Where this node sends its votes, and the certificates that it passes on.
//!
//! Both votes on a block follow the routing of that block's own proposal, so a change of the leader
//! or of an aggregator does not disturb the blocks in flight. Only if both aggregators of a group
//! fail does a vote wait for a timer, and then go directly to the leader.

use std::cmp::Reverse;
use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use handoff_types::{Certificate, Round, Term, ValidatorIndex, VoteKind};

use super::{Fanout, Role, Shares};
use crate::condition::NetworkCondition;
use crate::context::EpochContext;
use crate::effect::Outbox;
use crate::health::PeerHealth;
use crate::ordering::CertificateStore;
use crate::{ConsensusMessage, Effect, Recipients, Routing, Vote};

pub(crate) struct Route {
    pub proposer: ValidatorIndex,
    pub routing: Routing,
}

impl Route {
    pub fn has_role(&self, index: ValidatorIndex) -> bool {
        self.proposer == index
            || self.routing.iter_aggregators().any(|aggregator| aggregator == index)
    }

    /// Lists the validators that sum the votes of `voter`.
    pub fn list_collectors(&self, voter: ValidatorIndex, round: Round) -> &[ValidatorIndex] {
        let group = self.routing.find_group(voter);
        group.map_or(std::slice::from_ref(&self.proposer), |group| group.get_collectors(round))
    }

    /// Whether the proposer sends its votes to every group, since a quorum may need them. No sum
    /// carries them if it is in no group. If its group has no other voter that could bypass faulty
    /// aggregators, it would not send its certificates to the other groups either.
    fn needs_proposer_broadcast(&self) -> bool {
        !self.routing.has_redundant_group(self.proposer)
    }
}

#[derive(Default)]
pub(crate) struct VoteRouter {
    /// The map has an entry for each accepted proposal since the last commit or timeout.
    routes: BTreeMap<Round, Arc<Route>>,
    /// This node's votes that no certificate covers, each with the time of its last transmission.
    sent: VecDeque<(Vote, Duration)>,
    /// After a vote had to be resent, the next ones also go to the leader until this time.
    bypass_until: Duration,
    /// The prepare and the commit certificates that this node passes on as a collector.
    fanouts: [Fanout<Certificate>; 2],
}

impl VoteRouter {
    pub fn add_route(&mut self, round: Round, proposer: ValidatorIndex, routing: &Routing) {
        let is_same = |route: &&Arc<Route>| route.proposer == proposer && route.routing == *routing;
        let route = self.find_route(round).filter(is_same).cloned();
        let route = route.unwrap_or_else(|| Arc::new(Route { proposer, routing: routing.clone() }));
        self.routes.insert(round, route);
    }

    /// A fetched block has no routing of its own, and uses that of the nearest proposal.
    pub fn find_route(&self, round: Round) -> Option<&Arc<Route>> {
        let earlier = self.routes.range(..=round).next_back();
        earlier.or(self.routes.first_key_value()).map(|(_, route)| route)
    }

    pub fn iter_routes(&self) -> impl Iterator<Item = &Arc<Route>> {
        self.routes.values()
    }

    pub fn remove_decided_routes(&mut self, commit_round: Round) {
        while self.routes.keys().nth(1).is_some_and(|round| *round <= commit_round) {
            self.routes.pop_first();
        }
    }

    /// Stops resending the votes up to `term`.
    pub fn abandon_term(&mut self, term: Term) {
        self.sent.retain(|(vote, _)| vote.target.round.get_term() > term);
    }

    pub fn send_vote(
        &mut self,
        vote: Vote,
        leader: Option<ValidatorIndex>,
        health: &PeerHealth,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        let route = self.find_route(vote.target.round).zip(outbox.own_index);
        let collectors =
            route.map_or(&[][..], |(route, voter)| route.list_collectors(voter, vote.target.round));
        let should_bypass =
            now < self.bypass_until || collectors.iter().all(|index| health[*index].is_faulty());
        let leader = leader.filter(|leader| should_bypass && !collectors.contains(leader));
        let broadcast_route = route
            .filter(|(route, voter)| route.proposer == *voter && route.needs_proposer_broadcast());
        let aggregators = broadcast_route
            .into_iter()
            .flat_map(|(route, _)| route.routing.iter_collectors(vote.target.round));
        let recipients = collectors.iter().copied().chain(leader).chain(aggregators);
        outbox.send_message(recipients, ConsensusMessage::Vote(vote.clone()));
        self.sent.push_back((vote, now));
    }

    /// A vote that no certificate follows in time goes to the leader, past aggregators that may be
    /// withholding it. The newest of each kind is repeated until a certificate covers it.
    pub fn resend_votes(
        &mut self,
        store: &CertificateStore,
        condition: &NetworkCondition,
        leader: Option<ValidatorIndex>,
        outbox: &mut Outbox,
        now: Duration,
    ) {
        self.sent.retain(|(vote, _)| store.is_new(vote.kind, vote.target.round));
        // While validators hang, the quorum that votes may be twice as distant as the measured one.
        let delay = 2 * condition.commit_round_trip + condition.get_stage_timeout();
        while let Some((vote, _)) =
            self.sent.pop_front_if(|(_, sent_at)| outbox.poll_deadline(*sent_at + delay, now))
        {
            tracing::debug!(round = %vote.target.round, kind = ?vote.kind, "resending a vote");
            self.bypass_until = now + condition.get_commit_timeout();
            outbox.send_message(leader, ConsensusMessage::Vote(vote.clone()));
            let is_newer =
                |other: &Vote| other.kind == vote.kind && other.target.round > vote.target.round;
            if !self.sent.iter().any(|(other, _)| is_newer(other)) {
                self.sent.push_back((vote, now));
            }
        }
    }

    pub fn record_certificate_copy(&mut self, sender: ValidatorIndex, certificate: &Certificate) {
        self.fanouts[certificate.kind as usize].record_copy(sender, certificate.get_round());
    }

    /// Sends the certificates that this node's partner has not confirmed to that partner's members.
    pub fn send_overdue_certificates(&mut self, outbox: &mut Outbox, now: Duration) {
        for fanout in &mut self.fanouts {
            for (members, certificate) in fanout.take_overdue_messages(now) {
                outbox.send_message(members, ConsensusMessage::Certificate(certificate));
            }
            if let Some(deadline) = fanout.get_deadline() {
                outbox.poll_deadline(deadline, now);
            }
        }
    }

    /// Passes a new certificate on to the validators that vote through this node, whoever formed
    /// it, and to `bypassing_voters`. A partner's confirmation is due after `delay`.
    pub fn distribute_certificate(
        &mut self,
        context: &EpochContext,
        certificate: &Certificate,
        bypassing_voters: &[ValidatorIndex],
        remove_spare_voters: impl FnOnce(&mut Vec<ValidatorIndex>),
        outbox: &mut Outbox,
        (delay, now): (Duration, Duration),
    ) {
        let Some((route, own_index)) =
            self.find_route(certificate.get_round()).cloned().zip(outbox.own_index)
        else {
            return;
        };
        let (message, routing) =
            (ConsensusMessage::Certificate(certificate.clone()), &route.routing);
        let (role, is_proposer) =
            ((Role::Collector, certificate.get_round()), route.proposer == own_index);
        let members =
            Shares::new(&context.validators, routing, role, own_index).map(|mut shares| {
                let members = std::mem::take(&mut shares.recipients);
                self.fanouts[certificate.kind as usize].defer_message(
                    certificate,
                    shares,
                    delay,
                    now,
                );
                members
            });
        let is_direct = |index: &ValidatorIndex| {
            (is_proposer && routing.find_group(*index).is_none())
                || bypassing_voters.binary_search(index).is_ok()
        };
        // The copies leave one after another, so the votes that count most should start first.
        let mut direct_voters: Vec<_> = context.iter_indices().filter(is_direct).collect();
        direct_voters.sort_by_key(|index| Reverse(context.validators[*index].stake));
        if is_proposer && routing.groups.is_empty() {
            remove_spare_voters(&mut direct_voters);
        }
        outbox.send_message(members.into_iter().flatten().chain(direct_voters), message.clone());
        if is_proposer && certificate.kind == VoteKind::Commit {
            outbox.effects.push_back(Effect::Send(Recipients::NonVoters, message));
        }
    }
}
