//! Each row has the events of a term that began at 0 ms on a local network, and the expected decision.

use std::time::Duration;

use handoff_types::{Header, Parameters, Round, Time};

use super::LeaderFault::{
    CannotVote, ChainTimeStalled, NoCommit, OutOfTurn, Overdue, Silent, SplitVotes,
};
use super::{LeaderLink, LeaderMonitor, NetworkCondition, Observation, Policy, Role};
use crate::TuningProfile;
use Event::{Commit, Disconnection, OverdueItem, OwnStall, Pong, Proposal, Tail, Timeouts};

#[derive(Clone, Copy, Debug)]
enum Event {
    /// The variant holds the announced `max_gap_ms`.
    Proposal(u16),
    /// A commit decides all proposals.
    Commit,
    /// The leader's last block of the previous epoch.
    Tail,
    Timeouts(u64),
    OverdueItem,
    OwnStall,
    /// The variant holds the queue delay in milliseconds.
    Pong(u64),
    Disconnection,
}

const NO_GAP_LIMIT: u16 = u16::MAX;

fn apply_policy<T>(events: &[(u64, Event)], decide: impl FnOnce(Policy) -> T) -> T {
    let condition =
        &mut NetworkCondition::new(TuningProfile::new(&Parameters::default(), 4, false));
    let mut monitor = LeaderMonitor::new(0, Duration::ZERO);
    let mut leader_link = LeaderLink::Connected(Duration::ZERO);
    for (&(time_ms, event), index) in events.iter().zip(0..) {
        let (now, round) = (Duration::from_millis(time_ms), Round(1 << 32 | index));
        match event {
            Proposal(max_gap_ms) => {
                let header = Header { round, ..Header::default() };
                monitor.record_proposal(condition, &header, max_gap_ms, now);
                let policy = Policy { monitor: &monitor, condition, leader_link };
                monitor.held_until = policy.find_vote_hold_end();
            }
            Commit => _ = monitor.record_commit(condition, (round, true), now),
            Tail => monitor.follow_tail(&LeaderMonitor::new(0, now), true),
            Timeouts(count) => monitor.start_term(condition, count, 0, now),
            OverdueItem => monitor.is_overdue = true,
            Pong(delay_ms) => condition.record_queue_delay(Duration::from_millis(delay_ms)),
            OwnStall => monitor.record_own_stall(now),
            Disconnection => leader_link = LeaderLink::Disconnected,
        }
    }
    decide(Policy { monitor: &monitor, condition, leader_link })
}

#[test]
fn the_voters_and_the_leader_are_ready_before_a_standby_takes_over() {
    let create_standby = |rank| Role::Standby { rank, round_trip: Duration::from_millis(50) };
    let roles = [Role::Voter, Role::Leader, create_standby(0), create_standby(1)];
    for (events, expected_ms) in [
        (&[][..], [230, 245, 260, 400]),
        (&[(20, Tail)], [150, 165, 180, 320]),
        (&[(0, Proposal(25))], [55, 70, 85, 225]),
        (&[(0, Proposal(25)), (50, Proposal(25))], [105, 120, 135, 275]),
        (&[(0, Proposal(25)), (100, Proposal(25))], [100, 170, 185, 325]),
        (&[(10, Proposal(0))], [10, 10, 10, 210]),
        (&[(0, Proposal(300)), (0, Disconnection)], [0, 0, 0, 200]),
        (&[(0, Timeouts(3)), (0, Proposal(25))], [85, 115, 145, 375]),
    ] {
        let get_times =
            |policy: Policy| roles.map(|role| policy.get_takeover_time(role).as_millis());
        assert_eq!(apply_policy(events, get_times), expected_ms, "{events:?}");
    }
}

#[test]
fn a_late_leader_waits_for_a_claim_however_long_it_was_stalled() {
    for (now_ms, expected_ms) in [(65, 145), (140, 170), (6000, 6030)] {
        let now = Duration::from_millis(now_ms);
        let hold_end = apply_policy(&[(0, Proposal(25))], |policy| policy.get_hold_end(now));
        assert_eq!(hold_end.as_millis(), expected_ms, "at {now:?}");
    }
}

#[test]
fn a_voter_withholds_its_vote_for_a_proposal_that_may_have_crossed_a_claim() {
    for (arrival_ms, expected_ms) in [(55, None), (56, Some(145)), (145, Some(145)), (146, None)] {
        let events = [(0, Proposal(25)), (arrival_ms, Proposal(25))];
        let hold_end = apply_policy(&events, |policy| policy.find_vote_hold_end());
        assert_eq!(hold_end.map(|end| end.as_millis()), expected_ms, "at {arrival_ms} ms");
    }
}

#[test]
fn a_voter_withholds_its_vote_for_a_resignation() {
    let events = [(0, Proposal(25)), (25, Proposal(0))];
    let hold_end = apply_policy(&events, |policy| policy.find_vote_hold_end());
    assert_eq!(hold_end, Some(Duration::from_millis(145)));
}

/// The second standby claims 25 + 150 + 20 ms after a proposal arrives, or 170 ms after a resignation.
#[test]
fn a_block_that_could_cross_the_claim_of_the_second_standby_waits_for_it() {
    let standby = Role::Standby { rank: 0, round_trip: Duration::ZERO };
    for (max_gap_ms, role, round_trip_ms, block_ms, expected_ms) in [
        (25, standby, 20, 85, 85),
        (25, standby, 20, 165, 165),
        (25, standby, 20, 166, 245),
        (25, Role::Leader, 20, 145, 245),
        (25, Role::Leader, 20, 300, 300),
        (25, Role::Leader, 10, 166, 225),
        // The voters complain at 275 ms.
        (25, Role::Leader, 60, 206, 245),
        (0, standby, 20, 0, 0),
        (0, Role::Leader, 20, 120, 220),
    ] {
        let [round_trip, block_at] = [round_trip_ms, block_ms].map(Duration::from_millis);
        let postpone = |policy: Policy| policy.postpone_contested_block(role, block_at, round_trip);
        let actual_ms = apply_policy(&[(0, Proposal(max_gap_ms))], postpone).as_millis();
        assert_eq!(actual_ms, expected_ms, "{role:?} at {block_at:?}, gap {max_gap_ms} ms");
    }
}

#[test]
fn a_voter_complains_at_the_earliest_deadline() {
    let settled = Observation { is_term_settled: true, ..Observation::default() };
    let with_standby = Observation { has_connected_standby: true, ..settled };
    let at_boundary = Observation { has_reached_boundary: true, ..settled };
    let after_takeover = Observation { uncertified_takeover_at: Some(Duration::ZERO), ..settled };
    let (proposal, no_gap_limit) = ((0, Proposal(25)), (0, Proposal(NO_GAP_LIMIT)));
    let late_pong = (0, Pong(16));
    let only_proposals = Vec::from_iter((0..32).map(|index| (25 * index, Proposal(60_000))));
    for (events, observed, expected) in [
        (&[proposal][..], settled, (125, Silent)),
        (&[proposal], with_standby, (250, NoCommit)),
        (&[proposal, (0, Commit)], with_standby, (275, Silent)),
        (&[proposal], Observation::default(), (250, NoCommit)),
        (&[proposal], at_boundary, (250, NoCommit)),
        (&[proposal, (0, Disconnection)], settled, (0, Silent)),
        (&[proposal, (0, Disconnection)], with_standby, (250, NoCommit)),
        (&[], Observation { has_declined_term: true, ..settled }, (0, Silent)),
        (&[no_gap_limit, (50, Commit)], settled, (400, NoCommit)),
        (&only_proposals, settled, (250, NoCommit)),
        (&only_proposals, Observation { voted_bytes: 20 << 20, ..settled }, (506, NoCommit)),
        (&[(0, Timeouts(5)), no_gap_limit], settled, (1000, NoCommit)),
        (&[no_gap_limit, late_pong, late_pong, late_pong], settled, (500, NoCommit)),
        (&[no_gap_limit, late_pong, (0, Pong(15)), late_pong, late_pong], settled, (250, NoCommit)),
        (&[no_gap_limit], after_takeover, (100, SplitVotes)),
        (&[proposal, (0, OverdueItem)], settled, (0, Overdue)),
        (&[no_gap_limit, (11_400, Commit)], settled, (11_500, OutOfTurn)),
        (&[proposal], Observation { is_handover_disputed: true, ..settled }, (0, OutOfTurn)),
        (&[proposal, (6000, OwnStall), (7000, OwnStall)], settled, (6250, Silent)),
        (&[(6000, OwnStall)], Observation { cannot_vote: true, ..settled }, (0, CannotVote)),
        (&[proposal, (1100, Commit), (1100, Proposal(25))], settled, (1225, Silent)),
    ] {
        let find_fault = |policy: Policy| policy.find_first_fault(&observed, Time::default());
        let (deadline, fault) = apply_policy(events, find_fault);
        assert_eq!((deadline.as_millis(), fault), expected, "{events:?} with {observed:?}");
    }
}

#[test]
fn chain_time_is_stalled_only_if_it_is_also_behind_the_clock() {
    let events = [(0, Proposal(25)), (1100, Commit), (1100, Proposal(25))];
    for (wall_ms, expected_fault) in [(2000, NoCommit), (2001, ChainTimeStalled)] {
        let now = Time { monotonic: Duration::from_millis(1100), wall_ms };
        let find_fault = |policy: Policy| policy.find_first_fault(&Observation::default(), now);
        assert_eq!(apply_policy(&events, find_fault).1, expected_fault, "at {wall_ms} ms");
    }
}
