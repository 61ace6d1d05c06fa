//! Runs the product's [`ResumeMachine`] for one challenge among validators of equal stake.

use std::time::Duration;

use handoff_resume::{
    Freshness, Input, LocalView, Output, QUORUM_RESUME_DELAY, RecordState, Response, ResumeMachine,
    StakeTotals,
};

/// Returns whether a validator resumes once all of its time limits have passed. `has_reached_floor`
/// and `own_state` describe the validator, and `peer_states` the responses of other members.
pub(crate) fn poll_after_longest_wait(
    freshness: Freshness,
    member_count: usize,
    (own_state, has_reached_floor): (RecordState, bool),
    peer_states: &[RecordState],
) -> bool {
    let build_response = |index, record_state| Response {
        index,
        stake: 1,
        previous_membership: Some((index, 1)),
        record_state,
    };
    let mut machine = ResumeMachine::new(freshness);
    for (state, index) in peer_states.iter().zip(1..) {
        machine.apply_input(Input::Response(build_response(index, *state)), Duration::ZERO);
    }
    let total_stake = member_count as u128;
    let totals = StakeTotals { member_count, total_stake, quorum_stake: total_stake * 2 / 3 + 1 };
    let view = LocalView {
        stall_timeout: Duration::from_secs(1),
        own_response: Some(build_response(0, own_state)),
        validators: totals,
        previous_validators: totals,
        connected_peers: &[],
        has_reached_floor,
        has_certified_history: true,
        is_plan_attested: true,
    };
    machine.apply_input(Input::Poll(view), QUORUM_RESUME_DELAY) == Some(Output::Resume)
}
