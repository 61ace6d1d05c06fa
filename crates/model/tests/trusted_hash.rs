//! The rules of `--trusted-hash` hold, and each changed rule has a counterexample.

use handoff_model::trusted_hash::{
    NO_FALSE_STOP, NODE_CATCHES_UP, ONLY_COMMITTED_STATE, ONLY_TRUE_GENERATION, Rule,
    TrustedHashModel,
};
use handoff_model::{assert_counterexample, assert_properties};

#[test]
fn a_node_accepts_only_the_committed_state_although_retired_keys_have_leaked() {
    assert_properties(TrustedHashModel { rule: Rule::Product });
}

#[test]
fn each_changed_rule_violates_a_property() {
    for (rule, property) in [
        (Rule::AcceptExpiredCheckpoint, ONLY_COMMITTED_STATE),
        (Rule::AcceptExpiredCertificate, ONLY_COMMITTED_STATE),
        (Rule::CompareOnlyStatement, ONLY_COMMITTED_STATE),
        (Rule::OmitLineageFromHash, ONLY_TRUE_GENERATION),
        (Rule::IgnoreOfferedLineage, NO_FALSE_STOP),
        (Rule::RequireGenerationInState, NODE_CATCHES_UP),
        (Rule::RequireInitialState, NODE_CATCHES_UP),
        (Rule::SkipTrustTransfer, NODE_CATCHES_UP),
    ] {
        assert_counterexample(TrustedHashModel { rule }, property);
    }
}
