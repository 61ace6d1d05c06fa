//! Plans from constructed reports, for states that a kill of real nodes produces only by chance.

mod generations;

use handoff_crypto::aggregate_signatures;
use handoff_ledger::testing::{
    TestChain, build_parameters, build_transfer, derive_account, derive_keys,
};
use handoff_signer::{Keyring, Signer};
use handoff_types::{
    Action, Amount, Block, Certificate, CommitProof, Epoch, Hash, Lineage, MultiSignature,
    ParameterChanges, Parameters, Proposal, QuorumCertificate, SafetyRecord, Stake, Term,
    ValidatorSet, VoteKind,
};

use crate::export::{get_last_parameters, partition_stake};
use crate::report::{DiskState, REPORT_FORMAT_VERSION, compute_epoch_term_count, get_fingerprint};
use crate::{NamedReport, Plan, RecoveryError, Report};

/// Four intact disks at genesis, which have voted for two uncommitted blocks with one transfer each.
struct Fixture {
    chain: TestChain,
    reports: Vec<Report>,
    blocks: [Block; 2],
}

impl Fixture {
    fn new() -> Self {
        Self::with_term(Term(3))
    }

    fn with_term(term: Term) -> Self {
        Self::with_parameters(term, build_parameters())
    }

    fn with_parameters(term: Term, parameters: Parameters) -> Self {
        let mut chain = TestChain::new(4, parameters);
        chain.term = term;
        let list_keys = |seed| vec![derive_keys(seed).get_public_keys().identity_key];
        let build_report = |seed| Report {
            format_version: REPORT_FORMAT_VERSION,
            genesis_hash: chain.genesis.compute_hash(),
            nonce: Hash::default(),
            identity_keys: list_keys(seed),
            is_intact: true,
            log_ranges: Vec::new(),
            unverified_log_ranges: Vec::new(),
            store_ranges: Vec::new(),
            unverified_store_ranges: Vec::new(),
            store_errors: Vec::new(),
            has_committed_key: false,
            written_at_ms: None,
            last_vote_at_ms: None,
            epoch_term_count: compute_epoch_term_count(&chain.genesis.spec.parameters),
            log_root: Hash::default(),
            block_fingerprints: Vec::new(),
            replaced_locks: Vec::new(),
            initial_checkpoint: None,
            conflict: None,
            state: DiskState {
                epoch: Epoch(0),
                head: chain.ledger.get_head(),
                log_size: 0,
                validators: chain.ledger.get_view().get_validators().clone(),
                next_validators: None,
                handoffs: Vec::new(),
                record: SafetyRecord {
                    covered_keys: Some(list_keys(seed)),
                    ..SafetyRecord::default()
                },
                protocol_versions: vec![chain.ledger.get_view().protocol_version],
                lineage: Default::default(),
                committed_generation: 0,
                first_trusted_epoch: Epoch(0),
                vote_counter: Default::default(),
                last_commit: None,
                blocks: Vec::new(),
            },
            unexecuted_entry: None,
            seals: Vec::new(),
        };
        let mut reports: Vec<_> = (0..4).map(build_report).collect();
        let blocks = [0, 1].map(|index| {
            chain.commit_action(0, build_transfer(1, 5));
            chain.history[index].0.clone()
        });
        for report in &mut reports {
            report.state.record.epochs[0].last_voted_round = blocks[1].header.round;
        }
        Self { chain, reports, blocks }
    }

    /// Signs the block at `index` with the keys of the first `signer_count` validators.
    fn certify_block(&self, index: usize, signer_count: u64) -> Certificate {
        self.certify_block_in_lineage(index, signer_count, &Lineage::default())
    }

    fn certify_block_in_lineage(
        &self,
        index: usize,
        signer_count: u64,
        lineage: &Lineage,
    ) -> Certificate {
        let (kind, target) = (VoteKind::Prepare, self.blocks[index].header.compute_vote_target());
        let message =
            target.encode_message(kind, &self.chain.ledger.get_view().build_vote_domains(lineage));
        let keys: Vec<_> = (0..signer_count).map(derive_keys).collect();
        let signatures: Vec<_> =
            keys.iter().map(|keys| keys.expose_consensus_key().sign(&message)).collect();
        let validators = &self.reports[0].state.validators;
        let identities = keys.iter().map(|keys| keys.get_public_keys().identity_key);
        let votes = MultiSignature {
            signers: identities
                .filter_map(|identity| validators.find_identity(&identity))
                .collect(),
            signature: aggregate_signatures(&signatures).expect("there is a signature"),
        };
        Certificate { kind, quorum: QuorumCertificate { target, votes } }
    }

    fn lock_block(&mut self, report_index: usize, block_index: usize) {
        let lock = self.certify_block(block_index, 3);
        self.reports[report_index].state.record.epochs[0].lock = Some(lock);
    }

    fn seal_report(&mut self, index: usize) {
        let keyring = Keyring::from_iter([derive_keys(index as u64)]);
        self.reports[index].seals = keyring.sign_seals(&self.reports[index].compute_hash());
    }

    fn list_named_reports(&self) -> Vec<NamedReport> {
        (0..).map(|index| format!("{index}.json")).zip(self.reports.clone()).collect()
    }

    fn merge_reports(&self) -> Result<Plan, RecoveryError> {
        Plan::merge_reports(&self.chain.genesis, self.list_named_reports())
    }

    fn compute_plan(&self) -> Result<Plan, RecoveryError> {
        Plan::new(&self.chain.genesis, self.list_named_reports())
    }

    fn assert_refusal(&self, expected_text: &str) {
        let message = self.compute_plan().err().map(|error| error.to_string());
        assert!(message.as_ref().is_some_and(|text| text.contains(expected_text)), "{message:?}");
    }
}

#[test]
fn a_lock_on_one_disk_keeps_its_blocks_from_other_disks() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.lock_block(0, 0);
    fixture.lock_block(1, 1);
    fixture.reports[2].state.blocks = fixture.blocks[..1].to_vec();
    fixture.reports[3].state.blocks = fixture.blocks[1..].to_vec();
    let plan = fixture.compute_plan()?;
    assert_eq!(plan.records[0].lock, Some(fixture.certify_block(1, 3)));
    assert_eq!((plan.blocks.len(), plan.summary.certified_transaction_count), (2, 2));
    assert!(plan.summary.is_lossless && plan.summary.uncertified_transactions.is_empty());

    fixture.reports.reverse();
    assert_eq!(fixture.compute_plan()?.summary.plan_hash, plan.summary.plan_hash);
    Ok(())
}

#[test]
fn a_lock_without_its_blocks_is_a_possible_loss_and_a_commit_is_an_error()
-> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.lock_block(0, 0);
    fixture.lock_block(1, 1);
    fixture.reports[2].state.blocks = fixture.blocks[..1].to_vec();
    let plan = fixture.compute_plan()?;
    assert_eq!(plan.records[0].lock, Some(fixture.certify_block(0, 3)));
    assert_eq!(
        plan.summary.possible_loss,
        ["1.json has a certificate whose blocks no report holds."]
    );

    fixture.reports[3].state.last_commit = Some(fixture.certify_block(1, 3));
    fixture.assert_refusal("3.json has commits that no certified chain in the reports reaches");
    Ok(())
}

#[test]
fn one_intact_disk_of_four_promises_nothing_about_its_uncertified_blocks()
-> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.lock_block(0, 0);
    fixture.reports[0].state.blocks = fixture.blocks.to_vec();
    fixture.reports[2..].iter_mut().for_each(|report| report.is_intact = false);
    assert!(fixture.compute_plan()?.summary.is_lossless);
    fixture.reports[1].is_intact = false;
    let summary = fixture.compute_plan()?.summary;
    assert!(!summary.is_lossless);
    assert_eq!(Vec::from_iter(summary.uncertified_transactions), fixture.chain.history[1].1.ids);
    Ok(())
}

#[test]
fn the_record_abandons_two_terms_beyond_every_record_and_counter() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports[0].state.record.epochs[0].abandoned_term = Term(7);
    assert_eq!(fixture.compute_plan()?.records[0].abandoned_term, Term(9));
    fixture.reports[1].state.vote_counter = (Epoch(0), Term(20).get_first_round());
    let record = &fixture.compute_plan()?.records[0];
    assert_eq!(
        (record.abandoned_term, record.last_voted_round),
        (Term(22), Term(22).get_last_round())
    );

    fixture.reports[1].state.record.epochs[0].abandoned_term = Term(u64::MAX);
    fixture.assert_refusal("expected at most 100005");
    Ok(())
}

#[test]
fn a_false_certificate_payload_set_or_head_is_refused() {
    let mut fixture = Fixture::new();
    fixture.reports[0].state.blocks = fixture.blocks.to_vec();
    fixture.reports[0].state.record.epochs[0].lock = Some(fixture.certify_block(1, 2));
    fixture.assert_refusal("0.json is invalid: the signers hold 200 stake");
    fixture.reports[0].state.blocks[0].payload = Default::default();
    fixture.assert_refusal("has a wrong payload");
    fixture.reports[0].state.epoch = Epoch(1);
    fixture.assert_refusal("its handoffs do not name its validators of epoch 1");
    fixture.reports[0].state.head.block_hash = Hash([1; 32]);
    fixture.assert_refusal("have different blocks at height 0");
}

#[test]
fn a_record_is_intact_only_if_it_covers_its_key_and_every_known_signature()
-> Result<(), RecoveryError> {
    let changes: [fn(&mut SafetyRecord); 4] = [
        |record| record.covered_keys = None,
        |record| record.covered_keys = Some(Vec::new()),
        |record| record.covered_keys = Some(vec![derive_keys(3).get_public_keys().identity_key]),
        |record| record.epochs[0].last_voted_round = Term(2).get_last_round(),
    ];
    for (index, change_record) in changes.into_iter().enumerate() {
        let mut fixture = Fixture::new();
        fixture.lock_block(0, 0);
        fixture.reports[0].state.blocks = fixture.blocks.to_vec();
        fixture.reports[2..].iter_mut().for_each(|report| report.is_intact = false);
        assert!(fixture.compute_plan()?.summary.is_lossless);
        change_record(&mut fixture.reports[1].state.record);
        assert!(!fixture.compute_plan()?.summary.is_lossless, "change {index}");
    }
    Ok(())
}

#[test]
fn the_first_trusted_epoch_is_the_first_whose_dkg_has_not_begun() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    assert_eq!(fixture.compute_plan()?.summary.first_trusted_epoch, None);
    // A lossless plan continues the handoff that an earlier plan asked for.
    fixture.reports[0].state.first_trusted_epoch = Epoch(9);
    assert_eq!(fixture.compute_plan()?.summary.first_trusted_epoch, Some(Epoch(1)));
    for Report { is_intact, state, .. } in &mut fixture.reports {
        (*is_intact, state.first_trusted_epoch) = (false, Epoch(0));
        state.next_validators = Some(state.validators.clone());
    }
    assert_eq!(fixture.compute_plan()?.summary.first_trusted_epoch, Some(Epoch(2)));
    Ok(())
}

#[test]
fn a_plan_is_lossless_only_if_the_reports_hold_every_entry() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports.iter_mut().for_each(|report| report.state.log_size = 100);
    fixture.reports[0].log_ranges = vec![0..10, 60..100];
    fixture.reports[1].log_ranges = vec![5..8, 20..70];
    let summary = fixture.compute_plan()?.summary;
    assert_eq!((summary.is_lossless, summary.first_trusted_epoch), (false, None));
    assert!(matches!(&summary.possible_loss[..], [loss] if loss.contains("positions 10 to 19.")));

    fixture.reports[2].log_ranges.push(10..20);
    assert!(fixture.compute_plan()?.summary.is_lossless);
    Ok(())
}

#[test]
fn an_entry_that_no_report_has_verified_is_a_possible_loss_that_retires_no_key()
-> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports.iter_mut().for_each(|report| report.state.log_size = 100);
    fixture.reports[0].log_ranges = vec![30..40, 60..100];
    fixture.reports[0].unverified_log_ranges = vec![0..10, 20..60];
    let summary = fixture.compute_plan()?.summary;
    assert_eq!(summary.unverified_positions, [0..10, 20..30, 40..60]);
    assert!(
        matches!(&summary.possible_loss[..], [loss, _] if loss.contains("positions 10 to 19."))
    );

    fixture.reports[1].log_ranges.push(10..20);
    let summary = fixture.compute_plan()?.summary;
    let expected = "No report has read 40 log entries from position 0 on";
    assert!(!summary.is_lossless);
    assert!(matches!(&summary.possible_loss[..], [loss] if loss.contains(expected)));
    assert_eq!(summary.first_trusted_epoch, None);

    fixture.reports[2].log_ranges.push(0..60);
    assert!(fixture.compute_plan()?.summary.is_lossless);
    Ok(())
}

#[test]
fn an_unexecuted_entry_is_a_possible_loss_unless_a_kept_block_has_it() -> Result<(), RecoveryError>
{
    let mut fixture = Fixture::new();
    fixture.reports[0].state.blocks = fixture.blocks.to_vec();
    let hash = fixture.reports[1].compute_hash();
    fixture.reports[1].unexecuted_entry = fixture.chain.history[1].1.entries.last().cloned();
    assert_ne!(fixture.reports[1].compute_hash(), hash);
    for (block_index, expected) in [(0, false), (1, true)] {
        fixture.lock_block(0, block_index);
        let summary = fixture.compute_plan()?.summary;
        assert_eq!((summary.is_lossless, summary.generation.is_none()), (expected, expected));
    }
    Ok(())
}

#[test]
fn only_a_validator_without_an_intact_report_needs_attestations() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    for (intact_count, expected) in [(2, [Some(true), Some(false)]), (1, [None, None])] {
        fixture.reports[intact_count..].iter_mut().for_each(|report| report.is_intact = false);
        let plan = fixture.compute_plan()?;
        let applied = [0, 3].map(|index| plan.build_applied_plan(&fixture.reports[index]));
        assert_eq!(applied.map(|plan| Some(plan?.is_attested())), expected);
    }
    Ok(())
}

#[test]
fn a_plan_names_the_receipts_before_a_gap_as_a_possible_loss() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports.iter_mut().for_each(|report| report.state.log_size = 100);
    fixture.reports[0].log_ranges = vec![5..10, 20..100];
    let losses = fixture.compute_plan()?.summary.possible_loss;
    assert!(!losses[0].contains("Receipts below"), "{losses:?}");
    assert!(losses[1].contains("Receipts below position 10 may be lost too"), "{losses:?}");
    Ok(())
}

#[test]
fn an_export_needs_intact_sealed_reports_from_a_third_of_the_stake() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports[1].is_intact = false;
    for (index, expected_stake) in [(0, Some(100)), (1, Some(100)), (2, None)] {
        fixture.seal_report(index);
        let losses = fixture.merge_reports()?.describe_unsealed_epochs()?;
        let expected = expected_stake.map(|stake| format!("hold {stake} of 400 stake"));
        assert_eq!(losses.len(), expected.iter().count(), "{losses:?}");
        assert!(expected.is_none_or(|text| losses[0].contains(&text)), "{losses:?}");
    }
    fixture.assert_refusal("0.json is sealed");

    // Validator 2 has signed above its sealed record, so its key has run elsewhere.
    fixture.lock_block(3, 1);
    fixture.reports[2].state.record.epochs[0].last_voted_round = fixture.blocks[0].header.round;
    fixture.seal_report(2);
    assert_eq!(fixture.merge_reports()?.describe_unsealed_epochs()?.len(), 1);
    Ok(())
}

#[test]
fn the_seal_of_an_edited_report_is_invalid() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports[0].is_intact = false;
    fixture.seal_report(0);
    fixture.reports[0].is_intact = true;
    let error =
        fixture.merge_reports()?.describe_unsealed_epochs().expect_err("the seal is invalid");
    assert!(error.to_string().contains("0.json is invalid: its seal"), "{error}");
    Ok(())
}

#[test]
fn a_commit_proof_of_term_0_locks_its_block_without_the_child() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::with_term(Term(0));
    let certificate = fixture.certify_block(1, 3).quorum;
    let (certificate, _) = CommitProof { descendants: Vec::new(), certificate }.get_commit();
    let head = fixture.chain.history[0].1.head;
    fixture.reports[0].state.head = head;
    fixture.reports[0].state.last_commit = Some(certificate.clone());
    let lock = fixture.compute_plan()?.records[0].lock.as_ref().map(|lock| *lock.get_target());
    assert_eq!(lock.map(|lock| (lock.round, lock.block_hash)), Some((head.round, head.block_hash)));

    let mut forged = certificate;
    forged.quorum.target.block_hash = Hash([1; 32]);
    fixture.reports[0].state.head.block_hash = Hash([1; 32]);
    fixture.reports[0].state.last_commit = Some(forged);
    fixture.assert_refusal("0.json is invalid");
    Ok(())
}

#[test]
fn a_report_stays_current_after_an_interrupted_write_of_the_plan_blocks() {
    let Fixture { reports, blocks, .. } = Fixture::new();
    let state = DiskState { blocks: blocks[..1].to_vec(), ..reports[0].state.clone() };
    assert!(reports[0].has_state_before_plan(state.clone(), &blocks));
    assert!(!reports[0].has_state_before_plan(state, &blocks[1..]));
}

#[test]
fn a_report_from_before_another_nodes_last_vote_is_not_intact() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports[2..].iter_mut().for_each(|report| report.is_intact = false);
    fixture.reports[3].last_vote_at_ms = Some(20_000);
    for (written_at_ms, expected) in [(10_000, false), (20_000, true)] {
        fixture.reports[0].written_at_ms = Some(written_at_ms);
        assert_eq!(fixture.compute_plan()?.summary.is_lossless, expected);
    }
    Ok(())
}

#[test]
fn an_intact_report_must_follow_those_without_a_vote_counter() -> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    fixture.reports[2..].iter_mut().for_each(|report| report.is_intact = false);
    fixture.reports[3].written_at_ms = Some(20_000);
    for (written_at_ms, round_offset, expected) in
        [(10_000, 0, false), (20_000, 0, true), (10_000, 1, true)]
    {
        fixture.reports[0].written_at_ms = Some(written_at_ms);
        fixture.reports[3].state.vote_counter =
            (Epoch(0), handoff_types::Round(fixture.blocks[1].header.round.0 + round_offset));
        assert_eq!(fixture.compute_plan()?.summary.is_lossless, expected);
    }
    Ok(())
}

#[test]
fn a_committed_key_requires_a_quorum_of_the_incoming_set() {
    let mut fixture = Fixture::new();
    let leaver_key = fixture.reports[0].identity_keys[0];
    let mut members = fixture.reports[0].state.validators.get_members().to_vec();
    members.retain(|member| member.keys.identity_key != leaver_key);
    let incoming = ValidatorSet::new(members).ok().map(std::sync::Arc::new);
    fixture.reports.pop();
    fixture.reports.iter_mut().for_each(|report| report.state.next_validators = incoming.clone());
    assert!(fixture.compute_plan().is_ok());
    fixture.reports.iter_mut().for_each(|report| report.has_committed_key = true);
    fixture.assert_refusal("the reports cover 200 stake of epoch 1");
}

#[test]
fn an_export_has_the_parameters_that_passed_after_the_freeze() {
    let mut chain = TestChain::with_current_rules(4, build_parameters());
    chain.commit_action(0, build_transfer(1, 5));
    chain.advance_phase();
    let changes = ParameterChanges { epoch_duration_ms: Some(20_000), ..Default::default() };
    for voter in 0..3 {
        let proposal = Proposal::SetParameters { changes: changes.clone() };
        chain.commit_action(voter, Action::Vote { proposal: Box::new(proposal) });
    }
    assert_eq!(chain.ledger.get_next_parameters().epoch_duration_ms, 10_000);
    assert_eq!(get_last_parameters(&chain.ledger).epoch_duration_ms, 20_000);
}

#[test]
fn an_export_lists_the_stake_of_a_departing_member_as_unbonding() {
    let parameters = Parameters { max_validators: 4, ..build_parameters() };
    let mut chain = TestChain::with_current_rules(5, parameters);
    chain.commit_action(3, Action::SetStake { stake: Stake(90) });
    let (keys, address) = (TestChain::prove_keys(4, 4), "joiner.invalid:1".into());
    chain.commit_action(4, Action::Join { stake: Stake(100), keys, address });
    let (pending_set, unbonding) = partition_stake(&chain.ledger);
    assert_eq!(
        (pending_set.len(), unbonding),
        (4, vec![(derive_account(3), Amount(10)), (derive_account(3), Amount(90))])
    );
}

#[test]
fn an_export_lists_the_stake_of_a_suspended_validator_as_unbonding() {
    let parameters = Parameters { max_inactive_epochs: 2, ..build_parameters() };
    let mut chain = TestChain::with_current_rules(5, parameters);
    chain.activate_next_version();
    chain.finish_epoch_without(&[3]);
    chain.finish_epoch_without(&[3]);
    let (pending_set, unbonding) = partition_stake(&chain.ledger);
    assert_eq!((pending_set.len(), unbonding), (3, vec![(derive_account(3), Amount(100))]));
}

/// With `leader_term_rounds` of 1, a chain passes this many terms within minutes of a backup.
#[test]
fn a_plan_accepts_a_vote_counter_that_short_terms_have_advanced() {
    let parameters =
        Parameters { leader_term_rounds: 1, block_interval_ms: 1, ..build_parameters() };
    let mut fixture = Fixture::with_parameters(Term(3), parameters);
    for report in &mut fixture.reports {
        report.is_intact = false;
        report.state.vote_counter = (Epoch(0), Term(100_500).get_first_round());
    }
    let result = fixture.compute_plan();
    assert!(
        !matches!(result, Err(RecoveryError::TermTooHigh { .. })),
        "the plan refuses a true vote counter"
    );
    result.expect("the reports are valid");
}

#[test]
fn the_limit_of_a_term_follows_the_lowest_count_of_the_newest_reports() {
    let parameters = Parameters { leader_term_rounds: 1, ..Parameters::default() };
    let term_count = compute_epoch_term_count(&parameters);
    assert_eq!((compute_epoch_term_count(&Parameters::default()), term_count), (720, 288_000));
    let mut fixture = Fixture::new();
    fixture.reports.iter_mut().for_each(|report| report.epoch_term_count = term_count);
    fixture.reports[0].state.vote_counter = (Epoch(0), Term(388_000).get_first_round());
    assert!(fixture.compute_plan().is_ok());
    fixture.reports[0].state.vote_counter = (Epoch(0), Term(388_001).get_first_round());
    fixture.reports[0].epoch_term_count = u64::MAX;
    fixture.assert_refusal("expected at most 388000");
}

#[test]
fn a_lower_head_with_a_later_round_time_or_log_is_a_fork() {
    let changes: [fn(&mut DiskState); 3] = [
        |state| state.head.round = Term(4).get_first_round(),
        |state| state.head.timestamp_ms += 60_000,
        |state| state.log_size = 1,
    ];
    for change_state in changes {
        let mut fixture = Fixture::new();
        for index in 0..2 {
            fixture.reports[index].state.head = fixture.chain.history[index].1.head;
            fixture.lock_block(index, index);
        }
        assert!(fixture.compute_plan().is_ok());
        change_state(&mut fixture.reports[0].state);
        fixture.assert_refusal("0.json and 1.json have different blocks at height 1");
    }
}

#[test]
fn unproven_entries_are_a_possible_loss_unless_a_node_serves_the_next_entry()
-> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    for (index, log_size) in [10, 20].into_iter().enumerate() {
        let state = &mut fixture.reports[index].state;
        (state.head, state.log_size) = (fixture.chain.history[index].1.head, log_size);
        fixture.lock_block(index, index);
    }
    fixture.reports[0].log_ranges = vec![0..10; 1];
    fixture.reports[1].log_ranges = vec![0..4, 11..20];
    let losses = fixture.compute_plan()?.summary.possible_loss;
    assert_eq!(losses.len(), 2, "{losses:?}");
    assert!(losses[0].contains("No report holds log positions 10 to 10."), "{losses:?}");
    assert!(losses[1].contains("the stored log positions 4 to 9 belong"), "{losses:?}");

    fixture.reports[1].log_ranges.push(10..11);
    assert!(fixture.compute_plan()?.summary.is_lossless);
    Ok(())
}

#[test]
fn only_a_fingerprint_or_an_equal_log_proves_the_entries_of_a_lower_report()
-> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    for (index, log_size) in [10, 20].into_iter().enumerate() {
        let state = &mut fixture.reports[index].state;
        (state.head, state.log_size) = (fixture.chain.history[index].1.head, log_size);
        fixture.lock_block(index, index);
    }
    let list_unproven = |fixture: &Fixture| {
        let reports = fixture.compute_plan()?.summary.reports.into_iter();
        Ok::<Vec<_>, RecoveryError>(reports.map(|report| report.unproven_positions).collect())
    };
    let hashes = fixture.blocks.iter().rev().map(|block| block.header.compute_hash());
    fixture.reports[1].block_fingerprints = hashes.map(get_fingerprint).collect();
    assert_eq!(list_unproven(&fixture)?, [None, None, None, None]);
    fixture.reports[1].block_fingerprints.pop();
    assert_eq!(list_unproven(&fixture)?, [Some(0..10), None, None, None]);
    fixture.reports[0].state.log_size = 20;
    assert_eq!(list_unproven(&fixture)?, [None, None, None, None]);
    fixture.reports[0].log_root = Hash([1; 32]);
    fixture.assert_refusal("0.json and 1.json have different blocks at height 1");
    Ok(())
}

#[test]
fn a_lock_that_does_not_extend_the_newest_head_is_a_fork() {
    let (mut fixture, fork) = (Fixture::new(), Fixture::with_term(Term(4)));
    fixture.reports[0].state.head = fixture.chain.history[0].1.head;
    fixture.lock_block(0, 0);
    fixture.reports[1].state.blocks = fork.blocks.to_vec();
    assert!(fixture.compute_plan().is_ok());
    fixture.reports[1].state.record.epochs[0].lock = Some(fork.certify_block(1, 3));
    fixture.assert_refusal("0.json and 1.json have different blocks at height 1");
}

#[test]
fn different_handoffs_to_one_epoch_are_a_fork() {
    let mut fixture = Fixture::new();
    for (report, transfer_count) in fixture.reports.iter_mut().zip([1, 2]) {
        let mut chain = TestChain::new(4, build_parameters());
        for _ in 0..transfer_count {
            chain.commit_action(0, build_transfer(1, 5));
        }
        chain.finish_epoch();
        report.state.handoffs.extend(chain.ledger.get_view().summary.handoff.clone());
        (report.state.epoch, report.state.head) = (Epoch(1), chain.ledger.get_head());
    }
    fixture.assert_refusal("0.json and 1.json have different blocks");
}

#[test]
fn a_lock_that_a_plan_of_a_later_epoch_replaced_keeps_its_blocks_and_its_term()
-> Result<(), RecoveryError> {
    let mut fixture = Fixture::new();
    for report in &mut fixture.reports {
        report.state.record.forget_epochs_before(Epoch(2));
    }
    fixture.reports[0].replaced_locks = vec![fixture.certify_block(1, 3)];
    fixture.reports[0].state.blocks = fixture.blocks.to_vec();
    let plan = fixture.compute_plan()?;
    assert_eq!(
        (plan.summary.certified_transaction_count, plan.records[0].abandoned_term),
        (2, Term(5))
    );
    Ok(())
}

#[test]
fn a_report_of_an_unknown_protocol_version_names_the_required_release() {
    let (mut fixture, version) = (Fixture::new(), handoff_types::ProtocolVersion::NEWEST.next());
    fixture.reports[1].state.protocol_versions.push(version);
    fixture.assert_refusal(&format!("install release 0.{version}.0"));
}
