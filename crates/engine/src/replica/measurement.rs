//! What the replica derives from the transport's round trips: its timeouts, its locality, and its
//! report for the placement of leaders.

use std::time::Duration;

use handoff_types::{Landmarks, Threshold, UNKNOWN_ROUND_TRIP_MS, ValidatorIndex};

use super::Replica;
use crate::{Host, Message};

impl Replica {
    pub(super) fn measure_network(&mut self, host: &mut dyn Host) {
        let now = host.get_time().monotonic;
        let state = self.get_state().clone();
        self.localities.retain_peers(|peer| {
            host.is_connected(peer)
                || state.iter_sets().any(|set| set.find_identity(peer).is_some())
        });
        self.update_leavers();
        let validators = state.get_validators();
        let indices = 0..validators.get_members().len() as ValidatorIndex;
        let round_trips: Vec<_> =
            indices.clone().map(self.epochs.current.bind_round_trips(host)).collect();
        let mut connected: Vec<_> = round_trips
            .iter()
            .zip(indices)
            .filter_map(|(round_trip, index)| Some(((*round_trip)?, index)))
            .collect();
        connected.sort_unstable();
        let mut missing_stake = validators.get_required_stake(Threshold::TwoThirds);
        let last_of_quorum = connected.iter().find(|(_, index)| {
            missing_stake = missing_stake.saturating_sub(validators.sum_stake([*index]));
            missing_stake == 0
        });
        if let Some((round_trip, _)) = last_of_quorum {
            let preference = &state.leader_preference;
            let scores_ms =
                preference.leaders.iter().map(|index| preference.scores_ms[usize::from(*index)]);
            let leader_round_trip =
                Duration::from_millis(scores_ms.max().unwrap_or_default().into());
            self.epochs.iter_mut().for_each(|live| {
                live.consensus.set_quorum_round_trip(*round_trip, leader_round_trip)
            });
        }

        // A validator that signs nothing, or withholds its votes, is reported like an unreachable one.
        let consensus = &self.epochs.current.consensus;
        let is_voting = |index| {
            !consensus.is_silent(index, now)
                && !self.vote_audits.is_withholding(&validators[index].keys.identity_key)
        };
        let round_trips: Vec<_> = (round_trips.iter().zip(0..))
            .map(|(round_trip, index)| round_trip.filter(|_| is_voting(index)))
            .collect();
        let by_identity = connected
            .iter()
            .map(|(round_trip, index)| (validators[*index].keys.identity_key, *round_trip));
        let max_round_trip = consensus.get_near_round_trip();
        let vote_delay = self.localities.update_vote_delay(consensus.get_own_vote_delay());
        let vote_delay_ms = vote_delay.as_millis().try_into().unwrap_or(u16::MAX);
        let (proposers, mut peers) = (self.list_proposers(usize::MAX), host.list_peers());
        peers.sort_by_key(|peer| !proposers.contains(peer));
        let Some((anchor, peers)) =
            self.localities.update_own_anchor(by_identity, max_round_trip, &peers, now)
        else {
            // In one locality, a placement serves only to show which validators are inactive.
            let has_absent = round_trips.contains(&None);
            if self.commands.is_absence_reportable(&state, has_absent, now) {
                let presence: Vec<_> = round_trips
                    .iter()
                    .map(|round_trip| round_trip.and(Some(Duration::ZERO)))
                    .collect();
                self.report_round_trips(&presence, host);
            }
            return;
        };
        Message::Locality { anchor, vote_delay_ms }.send(&peers, host);
        for live in self.epochs.iter_mut() {
            if let Some(own_index) = live.consensus.get_own_index() {
                live.consensus.record_vote_delay(own_index, vote_delay);
            }
        }
        if last_of_quorum.is_some() {
            self.report_round_trips(&round_trips, host);
        }
    }

    fn update_leavers(&mut self) {
        let live = &mut self.epochs.current;
        let next_validators = live.state.get_next_validators();
        let pending_set = self.chain.get_validator_policy().get_pending_set();
        live.consensus.set_leavers(|validator| match next_validators {
            Some(validators) => validators.find_account(&validator.account).is_none(),
            None => !pending_set.contains_key(&validator.account),
        });
    }

    fn report_round_trips(&mut self, round_trips: &[Option<Duration>], host: &mut dyn Host) {
        let (live, now) = (&self.epochs.current, host.get_time().monotonic);
        let (Some(voter), Some(leader)) = (live.consensus.get_voter(), live.consensus.get_leader())
        else {
            return;
        };
        if !self.commands.start_report(&live.state, self.chain.get_head().timestamp_ms, now)
            || Landmarks::for_next_placement(&live.state).get_weight(voter.membership.index) == 0
        {
            return;
        }
        let convert_to_ms =
            |round_trip: &Option<Duration>| (*round_trip)?.as_millis().try_into().ok();
        let round_trips_ms: Vec<_> = round_trips
            .iter()
            .map(|round_trip| convert_to_ms(round_trip).unwrap_or(UNKNOWN_ROUND_TRIP_MS))
            .collect();
        let member = &voter.membership;
        let report =
            member.keys.create_round_trip_report(&live.state, member.index, &round_trips_ms);
        if leader == member.index {
            self.commands
                .add_report(&live.state, report, now)
                .expect("this node's own report is valid");
        } else {
            let (epoch, sequence) = (live.state.get_epoch(), live.state.get_placement_sequence());
            Message::RoundTrips { epoch, sequence, report }
                .send(&[live.get_identity(leader)], host);
        }
    }
}
