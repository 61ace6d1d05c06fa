//! What a placement proves about each validator, whichever reports its proposer has selected.
//!
//! Both thresholds are shares of all landmarks, and not of the reporters. So omitting reports can
//! only make a result inconclusive.

use handoff_types::{EpochState, Landmarks, Placement, UNKNOWN_ROUND_TRIP_MS};

use crate::placement::iter_indices;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Reachability {
    /// More than 1/3 of the landmarks' weight, and thus an honest validator, has reached it.
    Reachable,
    /// More than 2/3 of that weight has not reached it, or has found that it does not vote.
    Unreachable,
    Inconclusive,
}

/// Returns one result for each member of the set of `state`, which accepts `placement` as its next.
pub fn assess_reachability(state: &EpochState, placement: &Placement) -> Vec<Reachability> {
    let (validators, landmarks) = (state.get_validators(), Landmarks::for_next_placement(state));
    let reports = placement.reports.iter();
    let reports: Vec<_> =
        reports.map(|report| (report, landmarks.get_weight(report.reporter))).collect();
    let reported_weight: u128 = reports.iter().map(|(_, weight)| weight).sum();
    let assess_member = |index| {
        let unreachable_weight: u128 = (reports.iter())
            .filter(|(report, _)| {
                report.get_round_trip_ms(validators, index) == UNKNOWN_ROUND_TRIP_MS
            })
            .map(|(_, weight)| weight)
            .sum();
        if 3 * unreachable_weight > 2 * landmarks.get_total_weight() {
            Reachability::Unreachable
        } else if 3 * (reported_weight - unreachable_weight) > landmarks.get_total_weight() {
            Reachability::Reachable
        } else {
            Reachability::Inconclusive
        }
    };
    iter_indices(validators).map(assess_member).collect()
}
