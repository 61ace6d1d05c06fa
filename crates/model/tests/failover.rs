//! A validator's two nodes never vote twice in a round, and each changed rule has a counterexample.

use handoff_model::failover::{FailoverModel, ONE_VOTE_PER_ROUND, Rule};
use handoff_model::{assert_counterexample, assert_properties};

#[test]
fn failovers_are_safe_across_restarts_and_lost_records() {
    assert_properties(FailoverModel(Rule::Product));
}

#[test]
fn each_weakened_rule_and_the_false_assumption_repeat_a_round() {
    for rule in [
        Rule::NoOfferRequired,
        Rule::DurableOffer,
        Rule::NoMerge,
        Rule::OfferBeforeRecovery,
        Rule::RestoreBesideReplacedNode,
    ] {
        assert_counterexample(FailoverModel(rule), ONE_VOTE_PER_ROUND);
    }
}
