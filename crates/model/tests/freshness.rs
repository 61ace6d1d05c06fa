//! No number of rollbacks forks the chain, and each changed rule or assumption has a counterexample.

use handoff_model::freshness::{FreshnessModel, NO_FORK, Rule};
use handoff_model::{assert_counterexample, assert_properties};

fn build_model(rule: Rule, byzantine_count: usize) -> FreshnessModel {
    FreshnessModel { rule, validator_count: 4, byzantine_count }
}

#[test]
fn any_number_of_rollbacks_is_safe_beside_a_byzantine_validator() {
    assert_properties(build_model(Rule::Product, 0));
    assert_properties(build_model(Rule::Product, 1));
    assert_properties(FreshnessModel { validator_count: 5, ..build_model(Rule::Product, 1) });
}

#[test]
fn each_weakened_rule_and_each_false_assumption_forks() {
    for rule in [
        Rule::NoWitnessRequired,
        Rule::LateWitness,
        Rule::WitnessAtStart,
        Rule::DurableConfirmation,
        Rule::FalseConfirmation,
        Rule::RestoredWitness,
    ] {
        assert_counterexample(build_model(rule, 1), NO_FORK);
    }
}

/// A lost commit vote can complete a certificate after the responses.
#[test]
fn responses_of_peers_with_current_records_do_not_make_an_old_record_safe() {
    for (peer_count, byzantine_count) in [(2, 0), (3, 1)] {
        let rule = Rule::PeerResponses { peer_count, is_fenced: false };
        assert_counterexample(build_model(rule, byzantine_count), NO_FORK);
    }
}

/// So only a quorum of responses tolerates every Byzantine minority, and a quorum can commit the nonce.
#[test]
fn fenced_responses_are_safe_only_if_they_share_an_honest_validator_with_every_quorum() {
    const QUORUM_SIZE: usize = 3;
    for peer_count in 1..=3 {
        for byzantine_count in 0..=1 {
            let rule = Rule::PeerResponses { peer_count, is_fenced: true };
            let model = build_model(rule, byzantine_count);
            match peer_count + QUORUM_SIZE > model.validator_count + byzantine_count {
                true => assert_properties(model),
                false => assert_counterexample(model, NO_FORK),
            }
        }
    }
}
