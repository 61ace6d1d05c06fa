//! The overlapped switch keeps P1 to P3, and each weakened rule has a counterexample.

use handoff_model::switch::{
    KEY_COMMITTED, ONE_LOG, ONE_START, RECORD_COMPLETE, Rule, SwitchModel, TAIL_COMMITS,
};
use handoff_model::{assert_counterexample, assert_properties};

fn create_model(rule: Rule, restart_count: u8) -> SwitchModel {
    let has_competing_keys = restart_count == 0;
    SwitchModel { rule, tail_length: 2, restart_count, has_competing_keys, has_takeover: false }
}

fn create_takeover_model(rule: Rule, restart_count: u8) -> SwitchModel {
    SwitchModel { has_takeover: true, ..create_model(rule, restart_count) }
}

#[test]
fn overlap_is_safe_with_takeover_and_restart() {
    assert_properties(create_takeover_model(Rule::Product, 1));
}

#[test]
#[ignore = "takes minutes"]
fn large_overlap_is_safe_with_takeover_and_two_restarts() {
    assert_properties(create_takeover_model(Rule::Product, 2));
}

#[test]
#[ignore = "takes minutes"]
fn large_overlap_is_safe_with_takeover_and_competing_keys() {
    assert_properties(SwitchModel {
        has_competing_keys: true,
        ..create_takeover_model(Rule::Product, 1)
    });
}

#[test]
fn root_at_takeover_gives_two_roots() {
    assert_counterexample(create_takeover_model(Rule::RootAtTakeover, 1), ONE_START);
}

#[test]
fn takeover_that_ends_tail_changes_positions() {
    assert_counterexample(create_takeover_model(Rule::TakeoverEndsTail, 1), ONE_LOG);
}

#[test]
fn overlap_is_safe_with_competing_keys() {
    assert_properties(create_model(Rule::Product, 0));
}

#[test]
#[ignore = "takes minutes"]
fn large_overlap_is_safe_with_competing_keys_and_two_restarts() {
    assert_properties(SwitchModel { has_competing_keys: true, ..create_model(Rule::Product, 2) });
}

#[test]
fn overlap_is_safe_with_two_restarts() {
    assert_properties(create_model(Rule::Product, 2));
}

#[test]
fn legacy_switch_without_tail_is_safe() {
    assert_properties(SwitchModel { tail_length: 0, ..create_model(Rule::Product, 1) });
}

#[test]
fn start_at_prepare_certificate_gives_two_roots() {
    assert_counterexample(create_model(Rule::StartAtPrepareCertificate, 0), ONE_START);
}

#[test]
fn execution_before_boundary_changes_positions() {
    assert_counterexample(create_model(Rule::ExecuteBeforeBoundary, 0), ONE_LOG);
}

#[test]
fn endorsement_before_commit_signs_uncommitted_key() {
    assert_counterexample(create_model(Rule::EndorseUncommitted, 0), KEY_COMMITTED);
}

#[test]
fn drop_after_ready_discards_endorsed_key() {
    assert_counterexample(create_model(Rule::DropAfterReady, 0), KEY_COMMITTED);
}

#[test]
fn stop_at_switch_leaves_tail_uncommitted() {
    assert_counterexample(create_model(Rule::StopAtSwitch, 0), TAIL_COMMITS);
}

#[test]
fn tail_nonce_does_not_recover_new_epoch() {
    assert_counterexample(create_model(Rule::TailNonceRecoversBoth, 1), RECORD_COMPLETE);
}

#[test]
fn shared_complete_flag_resumes_on_empty_record() {
    assert_counterexample(create_model(Rule::SharedCompleteFlag, 2), RECORD_COMPLETE);
}

#[test]
fn single_record_loses_tail_signatures() {
    assert_counterexample(create_model(Rule::SingleRecord, 0), RECORD_COMPLETE);
}
