//! Drops keep P1, P3 and P4 and always give an exit, and each weakened rule has a counterexample.

use handoff_model::governance::{
    CHANGES_KEEP_EPOCHS, DROPS_AUTHORIZED, ENDORSED_SET_STARTS, EXIT_EXISTS, GovernanceModel,
    REPLACEMENT_EXISTS, Rule, STAKE_CONSERVED,
};
use handoff_model::{assert_counterexample, assert_properties};

#[test]
fn drops_that_race_the_transcript_are_safe() {
    assert_properties(GovernanceModel { rule: Rule::Product });
}

#[test]
fn each_weakened_rule_violates_its_property() {
    for (rule, property) in [
        (Rule::DropAfterTranscript, ENDORSED_SET_STARTS),
        (Rule::KeepSessionId, ENDORSED_SET_STARTS),
        (Rule::FreezeAgain, CHANGES_KEEP_EPOCHS),
        (Rule::HalfOfStakePasses, DROPS_AUTHORIZED),
        (Rule::AlwaysUnbond, STAKE_CONSERVED),
        (Rule::VoteKeepsMinValidators, EXIT_EXISTS),
        (Rule::NoReplacement, REPLACEMENT_EXISTS),
    ] {
        assert_counterexample(GovernanceModel { rule }, property);
    }
}
