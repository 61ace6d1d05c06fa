//! The store's rules on a chain without consensus.
#![allow(clippy::unwrap_used)]

use std::convert::Infallible;

use handoff_chain::{Chain, Refusal};
use handoff_client::api::{BalanceProofInfo, StateProofInfo};
use handoff_client::verifier::{TrustedState, VerifyError, read_state_value};
use handoff_key_value::{AtomicWrite, KeyValueStore, MAX_OPERATION_COUNT, Operation, WriteResult};
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_types::{
    Action, Amount, BalanceProof, Epoch, Outcome, Parameters, ProtocolVersion, PublicKey,
    Rejection, Stake, StateProof, encode,
};
use serde_json::{Value, json};

fn create_chain(protocol_version: ProtocolVersion) -> TestChain {
    create_configured_chain(protocol_version, build_parameters())
}

fn create_configured_chain(protocol_version: ProtocolVersion, parameters: Parameters) -> TestChain {
    let template = TestChain::with_current_rules(6, parameters);
    let mut spec = template.genesis.spec;
    spec.protocol_version = Some(protocol_version);
    let mut chain = TestChain::from_spec(spec, template.balances);
    chain.ledger =
        Chain::from_genesis::<KeyValueStore>(&chain.genesis, &chain.balances[..]).unwrap();
    chain.term = template.term;
    chain
}

fn build_put(key: &str, value: &str) -> Operation {
    Operation::Put { key: key.into(), value: value.into() }
}

fn build_requirement(key: &str, value: Option<&str>) -> Operation {
    Operation::Require { key: key.into(), value: value.map(Into::into) }
}

fn build_action(operations: Vec<Operation>) -> Action {
    AtomicWrite::new(operations).unwrap().build_action()
}

fn commit_write(chain: &mut TestChain, operations: Vec<Operation>) -> WriteResult {
    match chain.commit_action(5, build_action(operations)) {
        Outcome::Application(result) => WriteResult::decode_result(&result).unwrap(),
        outcome => panic!("the outcome is {outcome:?}"),
    }
}

/// Returns the refusal, and checks that a block which has the transaction nevertheless skips it.
fn find_refusal(chain: &mut TestChain, sender: u64, action: Action) -> Refusal {
    let transaction = chain.build_transaction(sender, action);
    let refusal = chain.ledger.check_transaction(&transaction).unwrap_err();
    assert_eq!(chain.commit_block(vec![transaction], None).entries, []);
    refusal
}

#[test]
fn a_write_applies_all_of_its_operations_or_none() {
    let chain = &mut create_chain(ProtocolVersion::V6);
    let result =
        commit_write(chain, vec![build_put("a", "1"), build_put("b", "2"), build_put("a", "3")]);
    assert_eq!(result, WriteResult::Applied { had_values: vec![false, false, true] });

    let build_move = |expected| {
        let deletion = Operation::Delete { key: "a".into() };
        vec![
            deletion,
            build_put("c", "3"),
            build_requirement("c", None),
            build_requirement("a", expected),
        ]
    };
    let read_values = |chain: &TestChain| ["a", "b", "c"].map(|key| chain.ledger.query_state(key));
    for expected in [Some("1"), None] {
        let result = commit_write(chain, build_move(expected));
        assert_eq!(result, WriteResult::UnmetRequirement { operation_index: 3 });
        assert_eq!(read_values(chain), [Some("3".into()), Some("2".into()), None]);
    }
    let result = commit_write(chain, build_move(Some("3")));
    assert_eq!(result, WriteResult::Applied { had_values: vec![true, false, false, true] });
    assert_eq!(read_values(chain), [None, Some("2".into()), Some("3".into())]);
}

#[test]
fn an_invalid_write_or_an_unknown_sender_gets_no_entry() {
    let chain = &mut create_chain(ProtocolVersion::V6);
    let balance_key = format!("balance/{}", derive_account(5));
    for operations in [
        vec![],
        vec![build_put("a", "1"); MAX_OPERATION_COUNT + 1],
        vec![build_put("a", "1"), build_put("", "1")],
        vec![build_put(&"k".repeat(257), "1")],
        vec![build_put("a", &"v".repeat(8193))],
        vec![build_put("..", "1")],
        vec![build_put(&balance_key, "1")],
        vec![Operation::Delete { key: balance_key }],
    ] {
        let action = Action::Application { work: 65_536, data: encode(&operations).into() };
        let expected = Refusal::Application(AtomicWrite::new(operations).unwrap_err());
        assert_eq!(find_refusal(chain, 5, action), expected);
    }
    let malformed = Action::Application { work: 128, data: [1, 0, 0, 0, 9].into() };
    assert!(matches!(find_refusal(chain, 5, malformed), Refusal::Application(_)));
    let cheap =
        Action::Application { work: 255, data: encode(&vec![build_put("a", "1"); 2]).into() };
    assert_eq!(
        find_refusal(chain, 5, cheap),
        Refusal::InsufficientWork { expected: 256, actual: 255 }
    );

    let action = build_action(vec![build_put("a", "1")]);
    assert_eq!(find_refusal(chain, 9, action.clone()), Refusal::UnknownSender(derive_account(9)));
    assert_eq!(chain.ledger.query_state("a"), None);
    assert_eq!(chain.commit_action(5, build_transfer(9, 1)), Outcome::Transferred);
    assert!(!chain.commit_action(9, action).is_rejection());
}

#[test]
fn a_write_is_refused_until_version_6_is_active() {
    let (chain, put) = (&mut create_chain(ProtocolVersion::V5), vec![build_put("a", "1")]);
    let (expected, actual) = (ProtocolVersion::V6, ProtocolVersion::V5);
    assert_eq!(
        find_refusal(chain, 5, build_action(put.clone())),
        Refusal::InactiveVersion { expected, actual }
    );
    chain.activate_next_version();
    assert_eq!(commit_write(chain, put), WriteResult::Applied { had_values: vec![false] });
}

#[test]
fn the_ledger_refuses_an_application_transaction_in_version_6() {
    let chain = &mut TestChain::with_current_rules(6, build_parameters());
    chain.activate_next_version();
    assert_eq!(chain.ledger.get_view().get_active_version(), ProtocolVersion::V6);
    let refusal = find_refusal(chain, 5, build_action(vec![build_put("a", "1")]));
    assert_eq!(refusal, Refusal::Application("the ledger has no application transactions"));
}

#[test]
fn stake_is_bonded_from_the_map_and_returns_to_it_also_after_a_restart() {
    let chain = &mut create_chain(ProtocolVersion::V6);
    let read_balance =
        |chain: &TestChain| chain.ledger.query_state(&format!("balance/{}", derive_account(5)));
    let build_join = |account_seed| Action::Join {
        stake: Stake(50),
        keys: TestChain::prove_keys(account_seed, 5),
        address: "joiner.invalid:1".into(),
    };
    assert_eq!(
        chain.commit_action(5, build_join(4)),
        Outcome::Rejected(Rejection::InvalidKeyProof)
    );
    assert_eq!(
        chain.commit_action(5, build_join(5)),
        Outcome::StakeChanged { effective_epoch: Epoch(1) }
    );
    chain.finish_epoch();
    assert_eq!(chain.ledger.get_view().get_validators().get_members().len(), 5);
    assert_eq!(
        chain.commit_action(5, Action::Leave {}),
        Outcome::StakeChanged { effective_epoch: Epoch(2) }
    );
    chain.finish_epoch();
    assert_eq!(read_balance(chain).as_deref(), Some("999950"));

    let chunks = chain.ledger.encode_chunks().map(Ok::<_, Infallible>);
    let mut restored = Chain::from_chunks::<KeyValueStore>(chunks).unwrap();
    chain.time_ms += build_parameters().unbonding_period_ms;
    chain.commit_block(Vec::new(), None);
    restored.execute_block(&chain.history.last().unwrap().0);
    assert_eq!(read_balance(chain).as_deref(), Some("1000000"));
    assert_eq!(restored.compute_checkpoint(), chain.ledger.compute_checkpoint());
}

#[test]
fn an_operator_acts_for_its_validator_after_a_restart_but_writes_no_key() {
    let (chain, operator) = (&mut create_chain(ProtocolVersion::V6), 20);
    let (account, address) = (derive_account(0), "moved.invalid:2".into());
    let operation = Action::Operate { account, action: Action::SetAddress { address }.into() };
    chain.commit_action(0, Action::SetOperator { operator: Some(derive_account(operator)) });
    let chunks = chain.ledger.encode_chunks().map(Ok::<_, Infallible>);
    chain.ledger = Chain::from_chunks::<KeyValueStore>(chunks).unwrap();
    assert_eq!(
        chain.commit_action(operator, operation.clone()),
        Outcome::StakeChanged { effective_epoch: Epoch(1) }
    );
    let refusal = find_refusal(chain, operator, build_action(vec![build_put("a", "1")]));
    assert_eq!(refusal, Refusal::UnknownSender(derive_account(operator)));
    chain.commit_action(0, Action::SetOperator { operator: None });
    assert_eq!(find_refusal(chain, operator, operation), Refusal::NotOperator(account));
}

/// Returns balance proofs of a value that has the bytes of the ledger's row, and checks that they fail.
fn forge_balances(chain: &mut TestChain, state: &TrustedState) -> Vec<BalanceProofInfo> {
    let (account, balance) = (PublicKey([b'a'; 32]), Amount(100));
    // The value follows 13 bytes and two keys, so the row begins at offset 48 of the page.
    let value = "-".repeat(48 - 13 - 4) + str::from_utf8(&encode(&(account, balance))).unwrap();
    commit_write(chain, vec![build_put("k0", &value)]);
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    let [path, first] = ["k0", ""].map(|key| chain.ledger.prove_state(key).unwrap());
    assert_eq!(path.page[48..], encode(&(account, balance)));
    let forge_proof = |first_page| {
        let mut proof =
            BalanceProof { account, balance, path: path.clone(), checkpoint: checkpoint.clone() };
        proof.path.first_page = first_page;
        let result = state.verify_balance(&proof, chain.time_ms);
        assert!(matches!(result, Err(VerifyError::InvalidBalanceProof { .. })), "{result:?}");
        proof.into()
    };
    [None, Some((first.page, first.branches))].map(forge_proof).into()
}

/// Returns the content of `vectors/state_proofs.json`, and checks each case.
fn generate_proof_vectors() -> Value {
    let chain = &mut create_chain(ProtocolVersion::V6);
    // The last two keys have the opposite order in UTF-16.
    let rows = [("k1", "1"), ("k3", ""), ("k5", "5"), ("\u{ff61}", "7"), ("\u{1f600}", "9")];
    commit_write(chain, rows.map(|(key, value)| build_put(key, value)).into());
    let (state, now_ms) = (TrustedState::from_genesis(&chain.genesis).unwrap(), chain.time_ms);
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    let snapshot = chain.ledger.take_snapshot();
    let prove_key = |key| snapshot.prove_state(key).unwrap();
    commit_write(chain, vec![Operation::Delete { key: "k5".into() }]);
    let mut altered = prove_key("k1");
    *altered.page.last_mut().unwrap() = b'2';

    let valid = [
        ("a", None),
        ("k1", Some("1")),
        ("k2", None),
        ("k3", Some("")),
        ("\u{ff62}", None),
        ("\u{1f601}", None),
    ];
    let invalid = [
        ("k3", prove_key("k1")),
        ("k1", prove_key("k3")),
        ("\u{1f600}", prove_key("\u{ff61}")),
        ("\u{ff61}", prove_key("\u{1f600}")),
        ("k5", chain.ledger.prove_state("k5").unwrap()),
        ("k1", altered),
    ];
    let cases = (valid.map(|(key, value)| (key, prove_key(key), Some(value))).into_iter())
        .chain(invalid.map(|(key, path)| (key, path, None)));
    let check_case = |(key, path, expected): (&str, _, Option<Option<&str>>)| {
        let proof = StateProof { key: key.into(), path, checkpoint: checkpoint.clone() };
        match (
            state.verify_state_page(&proof, now_ms).and_then(|_| read_state_value(&proof)),
            expected,
        ) {
            (Ok(actual), Some(expected)) => assert_eq!(actual, expected.map(Into::into), "{key}"),
            (Err(VerifyError::InvalidStateProof { .. }), None) => {}
            (actual, _) => panic!("the proof of {key} gave {actual:?}, expected {expected:?}"),
        }
        json!({
            "proof": StateProofInfo::from(proof),
            "value": expected.flatten().map(hex::encode),
            "error": expected.is_none().then_some("invalid_state_proof"),
        })
    };
    let cases = Vec::from_iter(cases.map(check_case));
    let forged_balances = forge_balances(chain, &state);
    json!({ "state": state, "now_ms": now_ms, "cases": cases, "forged_balances": forged_balances })
}

/// With `REWRITE_VECTORS` set, it writes the file first.
#[test]
fn a_proof_shows_a_value_or_an_absence_and_nothing_else() {
    let (path, expected) = (
        concat!(env!("CARGO_MANIFEST_DIR"), "/../../vectors/state_proofs.json"),
        generate_proof_vectors(),
    );
    if std::env::var_os("REWRITE_VECTORS").is_some() {
        std::fs::write(path, format!("{expected:#}\n")).unwrap();
    }
    assert_eq!(serde_json::from_slice::<Value>(&std::fs::read(path).unwrap()).unwrap(), expected);
}

#[test]
fn an_inactive_validator_is_suspended_and_resumes_from_a_snapshot() {
    let parameters = Parameters { max_inactive_epochs: 2, ..build_parameters() };
    let chain = &mut create_configured_chain(ProtocolVersion::V6, parameters);
    assert_eq!(chain.finish_epoch_without(&[0]), []);
    assert_eq!(chain.finish_epoch_without(&[0]), [derive_account(0)]);
    chain.finish_epoch();
    let chunks = chain.ledger.encode_chunks().map(Ok::<_, Infallible>);
    chain.ledger = Chain::from_chunks::<KeyValueStore>(chunks).unwrap();
    let outcome = chain.commit_action(0, Action::Resume {});
    assert_eq!(outcome, Outcome::StakeChanged { effective_epoch: Epoch(4) });
    chain.finish_epoch();
    assert_eq!(chain.ledger.get_view().get_validators().get_members().len(), 4);
}
