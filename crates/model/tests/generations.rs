//! The rules of `handoff recover` hold, and each changed rule has a counterexample.

use handoff_model::generations::{
    GenerationModel, LOSSLESS_PLAN_KEEPS_COMMITS, NEWEST_GENERATION_RUNS, NO_DISCARDED_BLOCK, Rule,
};
use handoff_model::{assert_counterexample, assert_properties};

const ONE_RECOVERY: GenerationModel = GenerationModel {
    rule: Rule::Product,
    block_count: 3,
    recovery_count: 1,
    has_backups: true,
    has_handoff: false,
};
const TWO_RECOVERIES: GenerationModel =
    GenerationModel { block_count: 2, recovery_count: 2, ..ONE_RECOVERY };
const HANDOFF: GenerationModel =
    GenerationModel { has_backups: false, has_handoff: true, ..ONE_RECOVERY };

#[test]
fn one_recovery_is_safe_beside_stragglers_and_replayed_certificates() {
    assert_properties(ONE_RECOVERY);
}

#[test]
fn two_recoveries_from_the_same_backups_are_safe() {
    assert_properties(TWO_RECOVERIES);
}

#[test]
fn a_recovery_with_two_live_epochs_is_safe() {
    assert_properties(HANDOFF);
}

#[test]
fn each_changed_rule_violates_a_property() {
    for (rule, model, property) in [
        (Rule::NoDomain, ONE_RECOVERY, NO_DISCARDED_BLOCK),
        (Rule::NoDomain, ONE_RECOVERY, NEWEST_GENERATION_RUNS),
        (Rule::SplitAtAbandonedTerm, ONE_RECOVERY, NO_DISCARDED_BLOCK),
        (Rule::SplitAtAbandonedTerm, ONE_RECOVERY, NEWEST_GENERATION_RUNS),
        (Rule::OneIntactReport, ONE_RECOVERY, LOSSLESS_PLAN_KEEPS_COMMITS),
        (Rule::PlainCounter, TWO_RECOVERIES, NEWEST_GENERATION_RUNS),
        (Rule::CompareOnlyNewBranch, TWO_RECOVERIES, NO_DISCARDED_BLOCK),
        (Rule::AcceptDiscardedReport, TWO_RECOVERIES, NO_DISCARDED_BLOCK),
        (Rule::CompareOnlyHead, HANDOFF, NO_DISCARDED_BLOCK),
    ] {
        assert_counterexample(GenerationModel { rule, ..model }, property);
    }
}
