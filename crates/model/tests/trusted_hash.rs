//! The rules of `--trusted-hash` hold, and each changed rule has a counterexample.

use handoff_model::trusted_hash::{
    NO_FORGED_STATE, NODE_CATCHES_UP, ONLY_COMMITTED_STATE, Rule, TrustedHashModel,
};
use handoff_model::{assert_counterexample, assert_properties};

#[test]
fn a_node_accepts_only_the_committed_state_although_retired_keys_have_leaked() {
    assert_properties(TrustedHashModel { rule: Rule::Product, has_old_set_bound: true });
}

#[test]
fn the_bound_on_the_new_set_alone_excludes_a_forged_tail_but_not_an_abandoned_one() {
    assert_properties(TrustedHashModel { rule: Rule::Product, has_old_set_bound: false });
}

#[test]
fn each_changed_rule_violates_a_property() {
    for (rule, has_old_set_bound, property) in [
        (Rule::AcceptExpiredCheckpoint, true, NO_FORGED_STATE),
        (Rule::SumDifferentAttestations, true, NO_FORGED_STATE),
        (Rule::CompareOnlyIdentityKeys, true, NO_FORGED_STATE),
        (Rule::AcceptQuarter, true, NO_FORGED_STATE),
        (Rule::CountRetiredKeys, true, ONLY_COMMITTED_STATE),
        (Rule::IgnoreNewStake, false, NO_FORGED_STATE),
        (Rule::SkipTrustTransfer, true, NODE_CATCHES_UP),
    ] {
        assert_counterexample(TrustedHashModel { rule, has_old_set_bound }, property);
    }
}
