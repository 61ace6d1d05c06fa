//! Each test lists inputs with their times and their expected outputs, for member 0 of ten.

use std::time::Duration;

use handoff_resume::Freshness::{Confirmed, Unknown, Witnessed};
use handoff_resume::RecordState::{BeforeBoundary, Missing, Present, Unconfirmed};
use handoff_resume::{
    Freshness, Input, LocalView, Output, RecordState, Response, ResumeMachine, StakeTotals,
    WaitReason,
};
use handoff_types::{Epoch, PublicKey, Round, ValidatorIndex};

const TOTALS: StakeTotals = StakeTotals { member_count: 10, total_stake: 10, quorum_stake: 7 };
const OBSERVER: PublicKey = PublicKey([200; 32]);
const VIEW: LocalView = LocalView {
    stall_timeout: Duration::from_secs(1),
    own_response: Some(build_response(0, Present)),
    validators: TOTALS,
    previous_validators: TOTALS,
    connected_peers: &[],
    has_reached_floor: true,
    has_certified_history: true,
    is_plan_attested: true,
};
const OBSERVED_VIEW: LocalView = LocalView { connected_peers: &[OBSERVER], ..VIEW };

const fn build_response(index: ValidatorIndex, record_state: RecordState) -> Response {
    Response { index, stake: 1, previous_membership: Some((index, 1)), record_state }
}

/// A time in milliseconds is the first field of each step.
enum Step<'a> {
    Apply(u64, Input<'a>),
    /// The members in this range respond.
    Responses(u64, std::ops::Range<ValidatorIndex>, RecordState),
    ExpectWait(u64, LocalView<'a>, WaitReason),
    ExpectResume(u64, LocalView<'a>),
    /// The observer is connected, and the challenge goes to these peers.
    ExpectChallenge(u64, &'a [PublicKey], Option<&'a [PublicKey]>),
}
use Step::{Apply, ExpectChallenge, ExpectResume, ExpectWait, Responses};

#[track_caller]
fn run_steps(freshness: Freshness, steps: &[Step]) -> ResumeMachine {
    let mut machine = ResumeMachine::new(freshness);
    for (step_index, step) in steps.iter().enumerate() {
        let (time_ms, inputs, expected) = match step {
            Apply(time_ms, input) => (time_ms, vec![*input], None),
            Responses(time_ms, indices, state) => {
                let responses = indices.clone().map(|index| build_response(index, *state));
                (time_ms, responses.map(Input::Response).collect(), None)
            }
            ExpectWait(time_ms, view, reason) => {
                (time_ms, vec![Input::Poll(*view)], Some(Output::Wait(*reason)))
            }
            ExpectResume(time_ms, view) => {
                (time_ms, vec![Input::Poll(*view)], Some(Output::Resume))
            }
            ExpectChallenge(time_ms, members, recipients) => {
                let input = Input::Challenge { members, connected_peers: &[OBSERVER] };
                (time_ms, vec![input], recipients.map(|peers| Output::Challenge(peers.to_vec())))
            }
        };
        for input in inputs {
            let actual = machine.apply_input(input, Duration::from_millis(*time_ms));
            assert_eq!(actual, expected, "step {step_index} with {freshness:?}");
        }
    }
    machine
}

#[test]
fn the_first_resumption_time_depends_on_the_freshness_and_the_responses() {
    let cases = [
        (Witnessed, 7, None, Some(3_500)),
        (Witnessed, 6, None, None),
        (Witnessed, 6, Some(Unconfirmed), None),
        (Confirmed, 9, None, Some(3_500)),
        (Confirmed, 8, None, Some(30_000)),
        (Confirmed, 7, Some(Missing), Some(3_500)),
        (Confirmed, 7, Some(Unconfirmed), Some(3_500)),
        (Confirmed, 6, Some(Unconfirmed), None),
        (Unknown, 10, None, None),
    ];
    for case @ (freshness, present_count, other_state, expected_ms) in cases {
        let mut steps = vec![Responses(0, 1..present_count, Present)];
        steps.extend(other_state.map(|state| Responses(0, present_count..10, state)));
        let mut machine = run_steps(freshness, &steps);
        let actual_ms = (0..200_000).step_by(100).find(|time_ms| {
            machine.apply_input(Input::Poll(VIEW), Duration::from_millis(*time_ms))
                == Some(Output::Resume)
        });
        assert_eq!(actual_ms, expected_ms, "{case:?}");
    }
}

#[test]
fn a_record_without_a_witness_resumes_only_after_its_confirmation() {
    let machine = run_steps(
        Unknown,
        &[
            Responses(0, 1..10, Present),
            ExpectWait(999, VIEW, WaitReason::NotStalled),
            ExpectWait(60_000, VIEW, WaitReason::Unconfirmed),
            Apply(60_000, Input::Confirm),
            ExpectWait(60_000, LocalView { own_response: None, ..VIEW }, WaitReason::NoRecord),
            ExpectResume(60_000, VIEW),
        ],
    );
    assert_eq!(machine.get_freshness(), Witnessed);
}

#[test]
fn the_response_is_unconfirmed_until_an_input_shows_the_record_to_be_current() {
    for (input, freshness, expected) in [
        (Input::StateReplaced, Unknown, [Missing, Unconfirmed, Unconfirmed]),
        (Input::Confirm, Confirmed, [Missing, Present, BeforeBoundary]),
        (Input::RecordWitnessed, Witnessed, [Missing, Present, BeforeBoundary]),
    ] {
        let machine = run_steps(Unknown, &[Apply(0, input)]);
        assert_eq!(machine.get_freshness(), freshness);
        let stored_states = [Missing, Present, BeforeBoundary];
        assert_eq!(stored_states.map(|state| machine.get_record_state(state)), expected);
    }
    assert_eq!(run_steps(Witnessed, &[Apply(0, Input::Confirm)]).get_freshness(), Witnessed);
}

#[test]
fn only_a_launch_skips_the_reconnect_delay() {
    let start = |is_launch| Apply(500, Input::Start { is_launch });
    run_steps(Witnessed, &[start(true), Responses(500, 1..10, Present), ExpectResume(1_500, VIEW)]);
    run_steps(
        Witnessed,
        &[
            start(false),
            Responses(500, 1..10, Present),
            ExpectWait(3_999, VIEW, WaitReason::Reconnecting),
            ExpectResume(4_000, VIEW),
        ],
    );
}

#[test]
fn only_the_commit_of_a_newly_certified_block_discards_the_responses() {
    for (input, is_discarded) in [
        (Input::Commit(Epoch(1), Round(5)), false),
        (Input::Commit(Epoch(1), Round(6)), true),
        (Input::Commit(Epoch(2), Round(1)), true),
        (Input::StateReplaced, true),
    ] {
        let last_step = match is_discarded {
            true => ExpectWait(9_000, VIEW, WaitReason::NoQuorum),
            false => ExpectResume(5_000, VIEW),
        };
        let steps = [
            Apply(1_000, Input::Stall(Epoch(1), Round(5))),
            Apply(2_000, Input::Stall(Epoch(1), Round(9))),
            Responses(2_000, 1..10, Present),
            Apply(5_000, input),
            last_step,
        ];
        run_steps(Witnessed, &steps);
    }
}

#[test]
fn earlier_stalls_count_toward_the_quorum_delay() {
    run_steps(
        Confirmed,
        &[
            ExpectWait(29_000, VIEW, WaitReason::NoQuorum),
            Apply(29_000, Input::Commit(Epoch(0), Round(1))),
            Responses(30_000, 1..7, Present),
            ExpectWait(30_999, VIEW, WaitReason::NoQuorum),
            ExpectResume(31_000, VIEW),
        ],
    );
}

#[test]
fn a_challenge_goes_to_each_peer_whose_response_can_change() {
    let members = [0, 1, 2, 3].map(|byte| PublicKey([byte; 32]));
    run_steps(
        Witnessed,
        &[
            Responses(0, 0..1, Present),
            Responses(0, 1..2, Missing),
            Responses(0, 2..3, Unconfirmed),
            ExpectChallenge(1_000, &members, Some(&[members[2], members[3], OBSERVER])),
            ExpectChallenge(1_399, &members, None),
            Apply(1_399, Input::PeerReport { peer: OBSERVER, is_ahead: false }),
            ExpectChallenge(1_400, &members, Some(&members[2..])),
        ],
    );
}

#[test]
fn a_connected_peer_delays_the_resumption_until_its_deadline() {
    let report = |time_ms, is_ahead| Apply(time_ms, Input::PeerReport { peer: OBSERVER, is_ahead });
    for (reports, expected_ms) in [
        (vec![], 9_000),
        (vec![report(6_000, true)], 36_000),
        (vec![report(6_000, true), report(20_000, true)], 36_000),
    ] {
        let mut steps =
            vec![Responses(0, 1..10, Present), ExpectChallenge(5_000, &[], Some(&[OBSERVER]))];
        steps.extend(reports);
        steps.push(ExpectWait(expected_ms - 1, OBSERVED_VIEW, WaitReason::PeerPending));
        steps.push(ExpectResume(expected_ms, OBSERVED_VIEW));
        run_steps(Witnessed, &steps);
    }
}

#[test]
fn peers_without_a_challenge_delay_the_resumption_by_35_s_in_total() {
    run_steps(
        Witnessed,
        &[
            Responses(0, 1..10, Present),
            ExpectWait(5_000, OBSERVED_VIEW, WaitReason::PeerPending),
            ExpectWait(39_999, OBSERVED_VIEW, WaitReason::PeerPending),
            ExpectResume(40_000, OBSERVED_VIEW),
        ],
    );
}

#[test]
fn evidence_of_a_later_history_overrides_a_witness_and_a_confirmation() {
    let below_floor = LocalView { has_reached_floor: false, ..VIEW };
    let uncertified = LocalView { has_certified_history: false, ..VIEW };
    let unattested = LocalView { is_plan_attested: false, ..VIEW };
    let before_boundary =
        LocalView { own_response: Some(build_response(0, BeforeBoundary)), ..VIEW };
    for freshness in [Confirmed, Witnessed] {
        run_steps(
            freshness,
            &[
                Responses(0, 1..10, Present),
                ExpectWait(100_000, below_floor, WaitReason::BelowFloor),
                ExpectWait(100_000, uncertified, WaitReason::UncertifiedEntry),
                ExpectWait(100_000, unattested, WaitReason::UnattestedPlan),
                Responses(100_000, 1..7, BeforeBoundary),
                ExpectWait(100_000, before_boundary, WaitReason::LostBoundaryVotes),
                ExpectResume(100_000, VIEW),
            ],
        );
    }
}
