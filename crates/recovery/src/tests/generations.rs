//! The generation that a plan continues, and the one that it begins.

use handoff_types::{Checkpoint, Epoch, Hash, Lineage, Round, TrustedHash};

use super::Fixture;
use crate::{Plan, RecoveryError, Report};

/// Returns reports without an intact disk, whose plan locks the first of the two blocks.
fn build_lossy_fixture() -> Fixture {
    let mut fixture = Fixture::new();
    fixture.lock_block(0, 0);
    fixture.reports[0].state.blocks = fixture.blocks.to_vec();
    fixture.reports.iter_mut().for_each(|report| report.is_intact = false);
    fixture
}

/// Returns the reports after nodes 0 to 2 have applied the lossy plan, and that plan.
fn build_applied_fixture() -> Result<(Fixture, Plan), RecoveryError> {
    let mut fixture = build_lossy_fixture();
    let plan = fixture.compute_plan()?;
    for report in &mut fixture.reports[..3] {
        (report.state.record, report.is_intact) = (plan.build_safety_record(report), true);
        report.state.lineage = plan.lineage.clone();
    }
    Ok((fixture, plan))
}

#[test]
fn only_a_plan_that_may_lose_a_commit_begins_a_generation_at_its_locks() -> Result<(), RecoveryError>
{
    assert_eq!(Fixture::new().compute_plan()?.summary.generation, None);
    let fixture = build_lossy_fixture();
    let Plan { summary, lineage, .. } = fixture.compute_plan()?;
    let generation = summary.generation.expect("the plan is not lossless");
    assert_eq!((generation.parent_id, generation.plan_hash), (Hash::default(), summary.plan_hash));
    assert_eq!(generation.branch_rounds, [fixture.blocks[0].header.round, Round(0)]);
    assert_eq!((generation.branch_epoch, generation.first_trusted_epoch), (Epoch(0), Epoch(1)));
    assert_eq!(lineage.get_generations(), [generation]);
    Ok(())
}

#[test]
fn the_number_is_the_median_report_time_or_else_above_every_reported_one()
-> Result<(), RecoveryError> {
    let mut fixture = build_lossy_fixture();
    for (report, time_ms) in fixture.reports.iter_mut().zip([u64::MAX, 7000, 0, 9000]) {
        report.written_at_ms = Some(time_ms);
    }
    let plan = fixture.compute_plan()?;
    assert_eq!(plan.lineage.get_number(), 7);
    fixture.reports[2].state.lineage = plan.lineage;
    assert_eq!(fixture.compute_plan()?.lineage.get_number(), 8);
    Ok(())
}

#[test]
fn a_generation_without_a_certificate_is_replaced_and_discards_nothing() -> Result<(), RecoveryError>
{
    let (mut fixture, first) = build_applied_fixture()?;
    fixture.reports[3].state.head = fixture.chain.history[1].1.head;
    fixture.lock_block(3, 1);
    let second = fixture.compute_plan()?;
    let [generation] = second.lineage.get_generations() else { panic!("expected one generation") };
    assert!(generation.number > first.lineage.get_number());
    assert_eq!(generation.branch_rounds[0], fixture.blocks[1].header.round);
    Ok(())
}

#[test]
fn a_started_generation_ignores_a_discarded_lock_and_refuses_a_discarded_head()
-> Result<(), RecoveryError> {
    let (mut fixture, first) = build_applied_fixture()?;
    fixture.reports[0].state.committed_generation = first.lineage.get_number();
    fixture.lock_block(3, 1);
    let second = fixture.compute_plan()?;
    assert!(second.summary.is_lossless, "{:?}", second.summary.possible_loss);
    assert_eq!(second.records[0].lock, first.records[0].lock);
    assert_eq!(second.lineage.list_generations_since(&first.lineage).len(), 1);
    assert_eq!(second.lineage.get_generations()[0], first.lineage.get_generations()[0]);

    fixture.reports[3].state.head = fixture.chain.history[1].1.head;
    fixture.assert_refusal("3.json holds a history that the recovery of generation 1 in 0.json");
    Ok(())
}

#[test]
fn a_plan_keeps_the_entries_of_a_continued_generation_of_which_a_report_has_no_block()
-> Result<(), RecoveryError> {
    let (mut fixture, first) = build_applied_fixture()?;
    let state = &mut fixture.reports[0].state;
    (state.committed_generation, state.log_size) = (first.lineage.get_number(), 7);
    state.head = fixture.chain.history[0].1.head;
    let second = fixture.compute_plan()?;
    let find_kept_size = |report| second.find_kept_log_size(report);
    let kept_sizes = Vec::from_iter(fixture.reports.iter().map(find_kept_size));
    assert_eq!(kept_sizes, [Some(7), Some(7), Some(7), Some(0)]);
    Ok(())
}

#[test]
fn a_certificate_after_the_branch_verifies_only_in_the_new_domain() -> Result<(), RecoveryError> {
    let (mut fixture, first) = build_applied_fixture()?;
    let lock = fixture.certify_block_in_lineage(1, 3, &first.lineage);
    fixture.reports[1].state.record.epochs[0].lock = Some(lock.clone());
    assert_eq!(fixture.compute_plan()?.records[0].lock, Some(lock));
    fixture.lock_block(1, 1);
    fixture.assert_refusal("1.json is invalid");

    // A node's own report omits such a lock, which an interrupted `apply` leaves.
    let chain_id = fixture.chain.genesis.spec.get_chain_id();
    fixture.reports.iter_mut().for_each(|report| report.remove_discarded_certificates(chain_id));
    assert_eq!(fixture.compute_plan()?.records[0].lock, first.records[0].lock);
    Ok(())
}

#[test]
fn two_started_generations_with_one_number_are_a_fork() -> Result<(), RecoveryError> {
    let (mut fixture, first) = build_applied_fixture()?;
    let mut sibling = first.lineage.get_generations()[0].clone();
    sibling.plan_hash = Hash([1; 32]);
    fixture.reports[3].state.lineage = Lineage::try_from(vec![sibling])?;
    fixture.reports.iter_mut().for_each(|report| report.state.committed_generation = 1);
    fixture.assert_refusal("have different blocks");
    Ok(())
}

#[test]
fn the_trusted_hash_names_a_state_only_if_every_report_of_the_epoch_has_the_same()
-> Result<(), RecoveryError> {
    let mut fixture = build_lossy_fixture();
    let statement_hash = fixture.chain.genesis.compute_hash();
    let checkpoint = fixture.chain.ledger.compute_checkpoint();
    let set_checkpoint = |report: &mut Report| report.initial_checkpoint = Some(checkpoint.clone());
    fixture.reports[1..].iter_mut().for_each(set_checkpoint);
    assert_eq!(fixture.compute_plan()?.summary.trusted_hash, statement_hash.into());

    set_checkpoint(&mut fixture.reports[0]);
    let Plan { summary, lineage, .. } = fixture.compute_plan()?;
    assert_eq!(lineage.get_generations().len(), 1);
    assert_eq!(
        summary.trusted_hash,
        TrustedHash::with_state(statement_hash, &checkpoint, &lineage)
    );

    fixture.reports[0].initial_checkpoint =
        Some(Checkpoint { state_root: Hash::default(), ..checkpoint });
    assert!(matches!(fixture.compute_plan(), Err(RecoveryError::Fork { .. })));
    Ok(())
}
