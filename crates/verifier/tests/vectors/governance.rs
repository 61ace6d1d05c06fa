//! `governance.json`, `account_fee.json`, `application.json`, `operator.json` and `suspension.json`:
//! the actions, outcomes and parameters that release 0.3.0 lacks.

use handoff_api::Entry;
use handoff_types::{
    Action, Amount, ApplicationResult, ChainId, Epoch, Genesis, Hash, LogEntry, Outcome,
    ParameterChanges, Parameters, Position, Proposal, Rejection, Stake,
};
use serde::{Deserialize, Serialize};

use crate::chain::{CREATED_AT_MS, SENDER_SEED, create_body, derive_account, sign_body};
use crate::encodings::EntryVector;
use crate::read_vectors;

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct GovernanceVectors {
    chain_id: ChainId,
    entries: Vec<EntryVector>,
    /// `genesis.json` with these parameters has `genesis_hash`.
    parameters: Parameters,
    genesis_hash: Hash,
}

pub fn generate_governance(mut genesis: Genesis) -> GovernanceVectors {
    let effective_epoch = Epoch(1);
    let (account, mut accounts) = (derive_account(1), [1, 2].map(derive_account).to_vec());
    accounts.sort();
    let changes = ParameterChanges {
        epoch_duration_ms: Some(60_000),
        min_stake: Some(Stake(u64::MAX)),
        max_validators: Some(300),
        transaction_fee: Some(Amount(u128::MAX)),
        has_stake_limits: Some(false),
        ..ParameterChanges::default()
    };
    let vote = |proposal: Proposal| Action::Vote { proposal: proposal.into() };
    let removal = Proposal::Remove { accounts: accounts.clone() };
    let log: Vec<Entry> = (read_vectors::<serde_json::Value>("log.json")["entries"].as_array())
        .into_iter()
        .flatten()
        .map(|vector| serde_json::from_value(vector["entry"].clone()).expect("it is an entry"))
        .collect();
    let mut actions = log.into_iter().map(|entry| entry.transaction.body.action);
    let join =
        actions.find(|action| matches!(action, Action::Join { .. })).expect("the log has a join");
    let results = [
        (Action::Withdraw { epoch: Epoch(1) }, Outcome::StakeChanged { effective_epoch }),
        (Action::SetOwner { owner: account }, Outcome::Rejected(Rejection::OwnerInUse)),
        (vote(Proposal::Drop { epoch: Epoch(1), accounts }), Outcome::VoteRecorded),
        (vote(removal.clone()), Outcome::Rejected(Rejection::NoEffect)),
        (Action::RetractVote { proposal: removal.into() }, Outcome::VoteRecorded),
        (vote(Proposal::Admit { account, stake: Stake(500) }), Outcome::VoteRecorded),
        (vote(Proposal::SetParameters { changes }), Outcome::ProposalPassed { effective_epoch }),
        (join.clone(), Outcome::Displaced { effective_epoch, account }),
        (join, Outcome::Rejected(Rejection::TooMuchUnprovenStake)),
        (Action::SetOwner { owner: account }, Outcome::Transferred),
        (Action::AcceptOwnership { account }, Outcome::Rejected(Rejection::NoOwnershipOffer)),
        (Action::Leave {}, Outcome::Rejected(Rejection::DisplacementPending)),
        (
            vote(Proposal::FreezeNow { epoch: Epoch(0) }),
            Outcome::ProposalPassed { effective_epoch },
        ),
    ];
    let parameters = &mut genesis.spec.parameters;
    (parameters.transaction_fee, parameters.requires_join_approval) = (Amount(7), true);
    build_vectors(genesis, results)
}

/// Returns the content of `account_fee.json`.
pub fn generate_account_fee(mut genesis: Genesis) -> GovernanceVectors {
    let account_fee = Amount(100_000_000);
    let transfer = Action::Transfer {
        recipient: derive_account(1),
        amount: Amount(5),
        reference: "first".into(),
    };
    let votes = [None, Some(false)].map(|has_stake_limits| {
        let changes = ParameterChanges {
            has_stake_limits,
            account_fee: Some(Amount(u128::MAX)),
            ..Default::default()
        };
        (
            Action::Vote { proposal: Proposal::SetParameters { changes }.into() },
            Outcome::VoteRecorded,
        )
    });
    genesis.spec.parameters.account_fee = account_fee;
    build_vectors(
        genesis,
        [(transfer, Outcome::AccountCreated { account_fee })].into_iter().chain(votes),
    )
}

/// Returns the content of `application.json`.
pub fn generate_application(genesis: Genesis) -> GovernanceVectors {
    let cases = [
        (0, &b""[..], 0, &b""[..]),
        (128, b"\x00\xff", 0, b"\x01"),
        (65_536, b"data", u32::MAX, b"cause"),
    ];
    let results = cases.map(|(work, data, code, result_data)| {
        let result = ApplicationResult::new(code, result_data).expect("the data is short");
        (Action::Application { work, data: data.into() }, Outcome::Application(result))
    });
    build_vectors(genesis, results)
}

/// Returns the content of `operator.json`.
pub fn generate_operator(genesis: Genesis) -> GovernanceVectors {
    let (account, effective_epoch) = (derive_account(1), Epoch(1));
    let metadata =
        Action::SetMetadata { name: "Nörd \"1\"".into(), contact: "a@b.example".into() };
    let keys = genesis.spec.validators[0].keys.clone().into();
    let proposal = Box::new(Proposal::FreezeNow { epoch: Epoch(0) });
    let own_results = [
        Action::SetOperator { operator: Some(derive_account(2)) },
        Action::SetOperator { operator: None },
        metadata.clone(),
        Action::SetMetadata { name: String::new(), contact: String::new() },
    ]
    .map(|action| (action, Outcome::Transferred));
    let operations = [
        (Action::RotateKeys { keys }, Outcome::StakeChanged { effective_epoch }),
        (
            Action::SetAddress { address: "node.example:7400".into() },
            Outcome::Rejected(Rejection::NotOperator),
        ),
        (metadata, Outcome::Transferred),
        (Action::Vote { proposal: proposal.clone() }, Outcome::ProposalPassed { effective_epoch }),
        (Action::RetractVote { proposal }, Outcome::VoteRecorded),
    ]
    .map(|(action, outcome)| (Action::Operate { account, action: action.into() }, outcome));
    build_vectors(genesis, own_results.into_iter().chain(operations))
}

/// Returns the content of `suspension.json`.
pub fn generate_suspension(mut genesis: Genesis) -> GovernanceVectors {
    let operation =
        Action::Operate { account: derive_account(1), action: Action::Resume {}.into() };
    let resumptions = [
        (Action::Resume {}, Outcome::StakeChanged { effective_epoch: Epoch(1) }),
        (operation, Outcome::Rejected(Rejection::NotSuspended)),
    ];
    let votes = [(None, 0), (Some(Amount(9)), u32::MAX)].map(|(account_fee, count)| {
        let changes = ParameterChanges {
            account_fee,
            max_inactive_epochs: Some(count),
            ..Default::default()
        };
        let proposal = Proposal::SetParameters { changes }.into();
        (Action::Vote { proposal }, Outcome::VoteRecorded)
    });
    genesis.spec.parameters.max_inactive_epochs = 12;
    build_vectors(genesis, resumptions.into_iter().chain(votes))
}

fn build_vectors(
    genesis: Genesis,
    results: impl IntoIterator<Item = (Action, Outcome)>,
) -> GovernanceVectors {
    let chain_id = genesis.spec.get_chain_id();
    let create_entry = |((action, outcome), index): ((Action, Outcome), u64)| {
        let transaction = sign_body(&chain_id, create_body(index, action));
        let (position, epoch, timestamp_ms) = (Position(index), Epoch(0), CREATED_AT_MS + index);
        EntryVector::new(
            &chain_id,
            &LogEntry { position, epoch, timestamp_ms, transaction, outcome },
        )
    };
    GovernanceVectors {
        chain_id,
        entries: results.into_iter().zip(0..).map(create_entry).collect(),
        genesis_hash: genesis.compute_hash(),
        parameters: genesis.spec.parameters,
    }
}

#[test]
fn governance_encodings_are_unchanged_and_survive_their_json() {
    for (file_name, expected) in [
        ("governance.json", generate_governance(read_vectors("genesis.json"))),
        ("account_fee.json", generate_account_fee(read_vectors("genesis.json"))),
        ("operator.json", generate_operator(read_vectors("genesis.json"))),
        ("suspension.json", generate_suspension(read_vectors("genesis.json"))),
        ("application.json", generate_application(read_vectors("genesis.json"))),
    ] {
        let stored: GovernanceVectors = read_vectors(file_name);
        assert_eq!(stored, expected);
        for EntryVector { entry, leaf_hash, .. } in stored.entries {
            assert_eq!(LogEntry::from(entry).compute_leaf_hash(), leaf_hash);
        }
    }
}

#[test]
fn the_bound_signature_is_unchanged() {
    let genesis: Genesis = read_vectors("genesis.json");
    let proposal = Proposal::RequireBoundSignatures {}.into();
    let body = create_body(0, Action::Vote { proposal });
    let chain_id = genesis.spec.get_chain_id();
    let expected = serde_json::json!({
        "chain_id": chain_id,
        "genesis_hash": genesis.compute_hash(),
        "id": body.compute_id(&chain_id),
        "transaction": body.sign(&genesis, &handoff_crypto::SigningKey::from_seed(&SENDER_SEED)),
    });
    assert_eq!(read_vectors::<serde_json::Value>("bound_signature.json"), expected);
}
