//! The rules for resuming hold, and each changed rule has a counterexample.

use handoff_model::resume::{EVIDENCE_PREVENTS_RESUME, INTACT_QUORUM_RESUMES, ResumeModel, Rule};
use handoff_model::{assert_counterexample, assert_properties};

#[test]
fn evidence_prevents_a_resumption_from_old_records() {
    assert_properties(ResumeModel { rule: Rule::Product, is_intact: false });
}

#[test]
fn an_intact_quorum_resumes_despite_false_responses() {
    assert_properties(ResumeModel { rule: Rule::Product, is_intact: true });
}

#[test]
fn each_weakened_rule_resumes_from_old_records() {
    for rule in [
        Rule::VolatileFloor,
        Rule::VolatileProof,
        Rule::SnapshotReachesFloor,
        Rule::IgnoreBoundaryResponses,
        Rule::SkipDelayAtGenesis,
    ] {
        assert_counterexample(ResumeModel { rule, is_intact: false }, EVIDENCE_PREVENTS_RESUME);
    }
}

#[test]
fn a_stricter_boundary_rule_stops_an_intact_quorum() {
    let model = ResumeModel { rule: Rule::IgnoreBoundaryBlock, is_intact: true };
    assert_counterexample(model, INTACT_QUORUM_RESUMES);
}
