//! An activation needs its support and blocks no handoff, and each weakened rule has a counterexample.

use handoff_model::activation::{
    ActivationModel, COMPLETES, READABLE, REVERSIBLE, Rule, SUPPORTED,
};
use handoff_model::{assert_counterexample, assert_properties};

#[test]
fn an_activation_is_safe_while_operators_upgrade_and_go_back() {
    assert_properties(ActivationModel(Rule::Product));
}

#[test]
fn each_weakened_rule_violates_its_property() {
    for (rule, property) in [
        (Rule::NoConfirmation, SUPPORTED),
        (Rule::ConfirmWithQuorum, SUPPORTED),
        (Rule::NoFallback, COMPLETES),
        (Rule::StopAtConfirmation, COMPLETES),
        (Rule::MarkAtSelection, REVERSIBLE),
        (Rule::MarkAtBoundary, READABLE),
    ] {
        assert_counterexample(ActivationModel(rule), property);
    }
}
