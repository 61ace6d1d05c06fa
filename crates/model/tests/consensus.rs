//! The product's rules hold within the bounds, and each weakened rule has a counterexample.

use handoff_model::consensus::{ConsensusModel, Fault, NO_FORK, PLAN_COVERS, PROGRESS, Rule};
use handoff_model::{assert_counterexample, assert_properties};

fn create_model(term_count: u8, rounds_per_term: u8, block_count: usize) -> ConsensusModel {
    ConsensusModel {
        rule: Rule::Product,
        term_count,
        rounds_per_term,
        block_count,
        has_handovers: true,
        legacy_round_count: 0,
        fault: Fault::Crash,
        restart_count: 0,
        checks_progress: false,
    }
}

fn add_fault(model: ConsensusModel, fault: Fault) -> ConsensusModel {
    ConsensusModel { fault, restart_count: 1, ..model }
}

fn add_upgrade(model: ConsensusModel, legacy_round_count: u8) -> ConsensusModel {
    ConsensusModel { legacy_round_count, ..model }
}

fn add_progress(model: ConsensusModel) -> ConsensusModel {
    ConsensusModel { checks_progress: true, ..model }
}

fn remove_handovers(model: ConsensusModel) -> ConsensusModel {
    ConsensusModel { has_handovers: false, ..model }
}

macro_rules! test_properties {
    ($($(#[$attribute:meta])* $name:ident: $model:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            assert_properties($model);
        }
    )*};
}

macro_rules! test_counterexamples {
    ($($(#[$attribute:meta])* $name:ident: $rule:ident, $property:ident, $model:expr;)*) => {$(
        #[test]
        $(#[$attribute])*
        fn $name() {
            assert_counterexample(ConsensusModel { rule: Rule::$rule, ..$model }, $property);
        }
    )*};
}

test_properties! {
    two_terms_are_safe: create_model(2, 2, 4);
    three_terms_are_safe: create_model(3, 2, 3);
    honest_validators_never_deadlock: add_progress(create_model(3, 1, 2));
    resume_on_intact_record_never_deadlocks:
        add_progress(add_fault(create_model(2, 1, 2), Fault::Crash));
    nonce_recovers_lost_disk: add_fault(create_model(2, 2, 3), Fault::LostDisk);
    nonce_recovers_lost_disk_that_keeps_root_anchor: ConsensusModel {
        rule: Rule::KeepAnchorsAfterRecovery,
        ..add_fault(create_model(2, 2, 3), Fault::LostDisk)
    };
    nonce_recovers_rollback: add_fault(create_model(2, 2, 2), Fault::DetectedRollback);
    covered_rollback_is_safe: add_fault(create_model(2, 2, 3), Fault::UndetectedRollback);
    immediate_resume_beside_rollback_is_safe: add_fault(create_model(2, 2, 2), Fault::PowerLoss);
    plan_keeps_commits: add_fault(create_model(4, 1, 2), Fault::LostQuorum);
    upgrade_keeps_commits: add_upgrade(create_model(2, 1, 4), 3);
    upgrade_never_deadlocks: add_progress(add_upgrade(remove_handovers(create_model(2, 1, 3)), 2));
    nonce_recovers_two_lost_disks:
        ConsensusModel { restart_count: 2, ..add_fault(create_model(2, 2, 3), Fault::LostDisk) };
    nonce_recovers_lost_disk_after_upgrade:
        add_fault(add_upgrade(create_model(2, 1, 3), 2), Fault::LostDisk);
}

test_properties! {
    #[ignore = "takes minutes"]
    large_three_terms_are_safe: create_model(3, 2, 4);
    #[ignore = "takes minutes"]
    large_long_terms_are_safe: create_model(2, 3, 5);
    #[ignore = "takes minutes"]
    large_lost_disk_in_two_terms_is_safe: add_fault(create_model(2, 2, 4), Fault::LostDisk);
    #[ignore = "takes minutes"]
    large_lost_disk_in_three_terms_is_safe: add_fault(create_model(3, 2, 3), Fault::LostDisk);
    #[ignore = "takes minutes"]
    large_detected_rollback_is_safe: add_fault(create_model(2, 2, 3), Fault::DetectedRollback);
    #[ignore = "takes minutes"]
    large_covered_rollback_is_safe: add_fault(create_model(3, 1, 3), Fault::UndetectedRollback);
    #[ignore = "takes minutes"]
    large_lost_disk_with_four_blocks_is_safe: add_fault(create_model(3, 2, 4), Fault::LostDisk);
    #[ignore = "takes minutes"]
    large_immediate_resume_is_safe: add_fault(create_model(2, 2, 3), Fault::PowerLoss);
    #[ignore = "takes minutes"]
    large_immediate_resume_in_three_terms_is_safe: add_fault(create_model(3, 1, 2), Fault::PowerLoss);
    #[ignore = "takes minutes"]
    large_plan_keeps_commits: add_fault(create_model(4, 1, 3), Fault::LostQuorum);
    #[ignore = "takes minutes"]
    large_upgrade_keeps_commits: add_upgrade(create_model(2, 2, 5), 4);
    #[ignore = "takes minutes"]
    large_honest_validators_never_deadlock: add_progress(create_model(3, 2, 3));
}

test_counterexamples! {
    low_certificate_anchor_forks: LowCertificateAnchor, NO_FORK, create_model(1, 2, 3);
    late_justified_anchor_forks:
        LateJustifiedAnchor, NO_FORK, remove_handovers(create_model(2, 2, 3));
    ignored_locks_fork: IgnoreReportedLocks, NO_FORK, create_model(2, 1, 2);
    uncertified_parent_forks: UncertifiedParent, NO_FORK, remove_handovers(create_model(2, 1, 3));
    commit_after_timeout_forks: CommitAfterTimeout, NO_FORK, create_model(2, 1, 2);
    commit_without_lock_forks: CommitWithoutLock, NO_FORK, create_model(2, 1, 2);
    overwritten_lock_forks: OverwriteLock, NO_FORK, remove_handovers(create_model(2, 2, 3));
    unlimited_lookahead_delays_progress:
        UnlimitedLookahead, PROGRESS, add_progress(create_model(3, 1, 3));
    unlimited_lookahead_exceeds_plan: UnlimitedLookahead, PLAN_COVERS, create_model(3, 1, 3);
    certified_term_from_vote_exceeds_plan: VoteRaisesCertifiedTerm, PLAN_COVERS, create_model(3, 1, 3);
    shared_certified_term_forks:
        SharedCertifiedTerm, NO_FORK, add_fault(remove_handovers(create_model(3, 1, 3)), Fault::LostDisk);
    early_timeout_forks:
        EarlyTimeout, NO_FORK, add_fault(remove_handovers(create_model(3, 1, 3)), Fault::LostDisk);
    takeover_below_last_vote_forks: TakeoverBelowLastVote, NO_FORK, create_model(2, 1, 2);
    unrecorded_takeover_vote_forks: UnrecordedTakeoverVote, NO_FORK, create_model(2, 1, 2);
    plan_without_margin_forks:
        PlanWithoutMargin, NO_FORK, add_fault(remove_handovers(create_model(3, 1, 2)), Fault::LostQuorum);
    plan_without_lock_forks:
        PlanWithoutLock, NO_FORK, add_fault(remove_handovers(create_model(4, 1, 2)), Fault::LostQuorum);
    stale_nonce_forks:
        StaleNonce, NO_FORK, add_fault(remove_handovers(create_model(2, 2, 3)), Fault::LostDisk);
    recovery_without_abandoning_forks:
        RecoverWithoutAbandoning, NO_FORK, add_fault(remove_handovers(create_model(2, 2, 3)), Fault::LostDisk);
    anchors_kept_after_rollback_fork:
        KeepAnchorsAfterRecovery, NO_FORK, add_fault(create_model(2, 1, 3), Fault::UndetectedRollback);
    resume_below_signed_term_forks:
        ResumeBelowSignedTerm, NO_FORK, add_fault(remove_handovers(create_model(2, 1, 2)), Fault::UndetectedRollback);
    resume_below_lock_forks:
        ResumeBelowLock, NO_FORK, add_fault(remove_handovers(create_model(2, 1, 2)), Fault::UndetectedRollback);
    migration_without_lock_forks:
        MigrateWithoutLock, NO_FORK, add_upgrade(create_model(2, 1, 3), 2);
    root_anchor_after_migration_forks:
        MigrateWithRootAnchor, NO_FORK, add_upgrade(create_model(1, 1, 3), 2);
    replayed_legacy_timeouts_fork:
        ReplayLegacyTimeouts, NO_FORK, add_upgrade(create_model(2, 1, 2), 1);
    commit_vote_for_legacy_block_forks:
        CommitLegacyBlock, NO_FORK, add_upgrade(create_model(1, 1, 2), 2);
    two_chain_commit_in_new_term_forks: TwoChainCommitInNewTerms, NO_FORK, create_model(2, 2, 3);
}
