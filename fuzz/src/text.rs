//! The JSON of the API and the files that an operator writes. The first byte selects the type.

use std::sync::LazyLock;

use handoff_api::{
    AccountEntries, BalanceProofInfo, Commit, FutureSet, Handoff, HandoffPage, ReceiptInfo,
    ReceiptPage, TransactionStatus,
};
use handoff_node::files::{self, Config, KeyFile, OwnerKeyFile, Seed, WriteMode};
use handoff_types::{Genesis, Randomness, Transaction};
use handoff_verifier::{Evidence, TrustedState};
use serde::Serialize;
use serde::de::DeserializeOwned;
use tempfile::TempDir;

use crate::fixtures::{
    CHAIN, build_balance_proof, build_proved_page, build_receipt, list_entries, list_handoffs,
};
use crate::limit_allocation;

static DIRECTORY: LazyLock<TempDir> = LazyLock::new(|| TempDir::new().unwrap());

/// What parses must serialize to something that parses to the same value.
fn parse_json<T: Serialize + DeserializeOwned>(bytes: &[u8]) -> Option<T> {
    let value: T = limit_allocation(bytes, || serde_json::from_slice(bytes)).ok()?;
    let text = serde_json::to_string(&value).unwrap();
    assert_eq!(serde_json::to_string(&serde_json::from_str::<T>(&text).unwrap()).unwrap(), text);
    Some(value)
}

pub fn check_json(input: &[u8]) {
    let Some((kind, bytes)) = input.split_first() else { return };
    let chain_id = CHAIN.genesis.spec.get_chain_id();
    match kind {
        0 => {
            drop(parse_json::<Transaction>(bytes).map(|transaction| transaction.verify(&chain_id)))
        }
        1 => drop(parse_json::<HandoffPage>(bytes).map(|page| page.decode())),
        2 => drop(parse_json::<ReceiptInfo>(bytes).map(|receipt| receipt.decode())),
        3 => drop(parse_json::<TransactionStatus>(bytes)),
        4 => drop(
            parse_json::<TrustedState>(bytes).map(|state| state.get_key(state.get_latest().epoch)),
        ),
        5 => drop(parse_json::<Evidence>(bytes).map(|evidence| evidence.get_signer_epoch())),
        6 => drop(parse_json::<FutureSet>(bytes)),
        7 => parse_json::<BalanceProofInfo>(bytes)
            .and_then(|proof| proof.decode().ok())
            .iter()
            .for_each(crate::proofs::check_balance),
        8 => drop(parse_json::<AccountEntries>(bytes)),
        9 => parse_json::<ReceiptPage>(bytes)
            .and_then(|page| page.decode().ok())
            .iter()
            .for_each(crate::proofs::check_page),
        _ => {}
    }
}

fn encode_json(kind: u8, value: &impl Serialize) -> Vec<u8> {
    [vec![kind], serde_json::to_vec(value).unwrap()].concat()
}

pub fn list_json() -> Vec<Vec<u8>> {
    let (handoffs, entries, view) = (list_handoffs(), list_entries(), CHAIN.ledger.get_view());
    let mut conflicting = handoffs[0].clone();
    conflicting.statement.log_size += 1;
    let commit = Commit::from_entry(&view.session.chain_id, &entries[0]);
    let mut seeds = vec![
        encode_json(1, &HandoffPage { handoffs: handoffs.iter().map(Handoff::from).collect() }),
        encode_json(2, &ReceiptInfo::from(&build_receipt())),
        encode_json(3, &TransactionStatus::from(commit)),
        encode_json(4, &TrustedState::from_genesis(&CHAIN.genesis).unwrap()),
        encode_json(5, &Evidence::from_handoffs(&handoffs[0], &conflicting)),
        encode_json(6, &FutureSet::new(view.get_epoch(), view.get_validators())),
        encode_json(7, &BalanceProofInfo::from(build_balance_proof())),
        encode_json(
            8,
            &AccountEntries {
                entries: Vec::new(),
                next_position: entries[1].position,
                generation: 1,
            },
        ),
        encode_json(9, &ReceiptPage::from(&build_proved_page(&[2, 3, 4], 5))),
    ];
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../vectors/generations.json")).unwrap();
    seeds.push(encode_json(1, &vectors["histories"]["recovered"]));
    let vectors: serde_json::Value =
        serde_json::from_str(include_str!("../../vectors/operator.json")).unwrap();
    let operations = vectors["entries"].as_array().unwrap().iter();
    seeds.extend(operations.map(|vector| encode_json(0, &vector["entry"]["transaction"])));
    seeds.extend(entries.iter().take(8).map(|entry| encode_json(0, &entry.transaction)));
    seeds
}

pub fn check_file(input: &[u8]) {
    let Some((kind, bytes)) = input.split_first() else { return };
    let path = &DIRECTORY.path().join("input");
    // The readers of key files refuse other permissions.
    let file = tempfile::NamedTempFile::new_in(DIRECTORY.path()).unwrap();
    std::fs::write(&file, bytes).unwrap();
    file.persist(path).unwrap();
    match kind {
        0 => drop(limit_allocation(bytes, || files::read_balances(path))),
        1 => drop(Config::read(path)),
        2 => drop(KeyFile::read(path).map(|file| file.derive_keyring())),
        3 => drop(OwnerKeyFile::read(path).map(|file| file.derive_account())),
        4 => drop(files::read_genesis(path).map(|genesis: Genesis| {
            TrustedState::from_genesis(&genesis).ok();
            handoff_chain::Chain::from_genesis::<handoff_ledger::Ledger>(&genesis, &CHAIN.balances)
                .ok();
            genesis.verify(&mut Randomness::from_seed(0))
        })),
        5 => drop(files::read_payments(path)),
        _ => {}
    }
}

pub fn list_files() -> Vec<Vec<u8>> {
    let paths = [0, 1, 2, 3, 4, 5].map(|kind| DIRECTORY.path().join(kind.to_string()));
    let config = Config { seeds: vec!["seed.invalid:7400".into()], ..Config::default() };
    files::write_balances(&paths[0], &CHAIN.balances[..3]).unwrap();
    config.write(&paths[1], WriteMode::CreateNew).unwrap();
    KeyFile { seeds: vec![Seed::from_bytes([1; 32])] }
        .write(&paths[2], WriteMode::CreateNew)
        .unwrap();
    OwnerKeyFile { seed: Seed::from_bytes([2; 32]) }.write(&paths[3]).unwrap();
    files::write_genesis(&paths[4], &CHAIN.genesis).unwrap();
    let recipient = CHAIN.balances[0].0;
    let payments = format!("recipient,amount,reference\r\n{recipient},5,\"a, \"\"b\"\"\"\r\n");
    std::fs::write(&paths[5], payments).unwrap();
    let read_seed = |(path, kind)| [vec![kind], std::fs::read(path).unwrap()].concat();
    paths.iter().zip(0..).map(read_seed).collect()
}
