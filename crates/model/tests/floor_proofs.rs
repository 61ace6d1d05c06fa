//! The proofs of a later history reach peers in every epoch, and each changed rule has a counterexample.

use handoff_model::floor_proofs::{EVIDENCE_PREVENTS_RESUME, FloorProofModel, Rule};
use handoff_model::{assert_counterexample, assert_properties};

#[test]
fn evidence_prevents_a_resumption_in_any_earlier_epoch() {
    assert_properties(FloorProofModel { rule: Rule::Product });
}

#[test]
fn each_weakened_rule_resumes_below_a_verified_floor() {
    for rule in [
        Rule::IgnoreFloorQuery,
        Rule::OmitIntermediateHandoffs,
        Rule::JournalOneProof,
        Rule::SkipJournalAfterRecovery,
        Rule::IgnoreProofBelowFloor,
    ] {
        assert_counterexample(FloorProofModel { rule }, EVIDENCE_PREVENTS_RESUME);
    }
}
