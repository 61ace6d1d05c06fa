//! Application transactions, their results and state proofs, on the key-value example.

use std::convert::Infallible;
use std::sync::LazyLock;

use handoff_api::{Commit, StateProofInfo};
use handoff_chain::{Chain, Snapshot, StateMap, find_proved_value};
use handoff_key_value::{AtomicWrite, KeyValueStore, Operation, WriteResult};
use handoff_ledger::testing::{TestChain, build_parameters};
use handoff_types::{
    Action, Block, LogEntry, Outcome, ProtocolVersion, StateProof, decode, encode,
};
use handoff_verifier::{TrustedState, read_state_value};

use crate::limit_allocation;

const KEYS: [&str; 4] = ["a", "k1", "k2", "k3"];

struct Fixture {
    chain: TestChain,
    /// The block follows the head, and has one write.
    next_block: Block,
    trusted_state: TrustedState,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let template = TestChain::with_current_rules(6, build_parameters());
    let mut spec = template.genesis.spec;
    spec.protocol_version = Some(ProtocolVersion::V6);
    let mut chain = TestChain::from_spec(spec, template.balances);
    chain.ledger =
        Chain::from_genesis::<KeyValueStore>(&chain.genesis, &chain.balances[..]).unwrap();
    chain.term = template.term;
    let puts = ["k1", "k3"].map(|key| Operation::Put { key: key.into(), value: key.repeat(2) });
    chain.commit_action(5, AtomicWrite::new(puts.into()).unwrap().build_action());
    let operations = vec![
        Operation::Require { key: "k2".into(), value: None },
        Operation::Delete { key: "k1".into() },
        Operation::Put { key: "k2".into(), value: "2".into() },
    ];
    let write = chain.build_transaction(5, AtomicWrite::new(operations).unwrap().build_action());
    let next_block = chain.build_block(vec![write], None);
    Fixture {
        trusted_state: TrustedState::from_genesis(&chain.genesis).unwrap(),
        chain,
        next_block,
    }
});

fn read_value(state: &Snapshot, key: &str) -> Option<Vec<u8>> {
    state.query_state(key).map(String::into_bytes)
}

/// A rejected or refused action changes no value, and any resulting state restores and proves its keys.
fn check_action(action: Action) {
    let (before, mut block) = (FIXTURE.chain.ledger.take_snapshot(), FIXTURE.next_block.clone());
    block.payload.edit_payload(|payload| payload.transactions[0].body.action = action);
    let mut chain = Chain::from_snapshot(before.clone());
    let entries = chain.execute_block(&block).entries;
    let is_unchanged = entries.iter().all(|entry| entry.outcome.is_rejection());
    let restored =
        Chain::from_chunks::<KeyValueStore>(chain.encode_chunks().map(Ok::<_, Infallible>))
            .unwrap();
    for key in KEYS {
        let actual = find_proved_value(&restored.prove_state(key).unwrap().page, key).unwrap();
        assert_eq!(actual, read_value(if is_unchanged { &before } else { &chain }, key));
    }
}

fn check_entry(bytes: &[u8]) {
    let Ok(entry) = limit_allocation(bytes, || decode::<LogEntry>(bytes)) else { return };
    assert!(encode(&entry) == bytes, "an entry has two encodings");
    let json =
        serde_json::to_vec(&Commit::from_entry(&FIXTURE.trusted_state.chain_id, &entry)).unwrap();
    assert_eq!(serde_json::from_slice::<Commit>(&json).unwrap().get_outcome(), entry.outcome);
    if let Outcome::Application(result) = &entry.outcome
        && let Some(decoded) = WriteResult::decode_result(result)
    {
        assert_eq!(decoded.encode_result(), *result);
    }
}

fn check_proof(info: StateProofInfo) {
    let Ok(proof) = info.decode() else { return };
    if let Ok(value) = read_state_value(&proof)
        && FIXTURE.trusted_state.verify_state_page(&proof, FIXTURE.chain.time_ms).is_ok()
    {
        assert_eq!(value, read_value(&FIXTURE.chain.ledger, &proof.key));
    }
}

/// The first byte selects the type.
pub fn check_application(input: &[u8]) {
    LazyLock::force(&FIXTURE);
    match input {
        [0, bytes @ ..] => {
            limit_allocation(bytes, || decode(bytes)).into_iter().for_each(check_action)
        }
        [1, bytes @ ..] => check_entry(bytes),
        [2, bytes @ ..] => serde_json::from_slice(bytes).into_iter().for_each(check_proof),
        [3, bytes @ ..] => limit_allocation(bytes, || {
            KEYS.iter().for_each(|key| drop(find_proved_value(bytes, key)));
            let map = StateMap::decode_chunk(bytes)
                .ok()
                .and_then(|chunk| StateMap::from_chunks(vec![chunk]));
            map.iter().for_each(|map| assert!(map.prove_key("k2").is_some()));
        }),
        [4, bytes @ ..] => _ = serde_json::from_slice::<(Action, Commit)>(bytes),
        _ => {}
    }
}

pub fn list_seeds() -> Vec<Vec<u8>> {
    let Fixture { chain, next_block, trusted_state } = &*FIXTURE;
    let (action, entry) =
        (&next_block.payload.transactions[0].body.action, &chain.history[0].1.entries[0]);
    let commit = Commit::from_entry(&trusted_state.chain_id, entry);
    let json = [vec![4], serde_json::to_vec(&(action, commit)).unwrap()].concat();
    let mut seeds = vec![encode(&(0_u8, action)), encode(&(1_u8, entry)), json];
    let checkpoint = chain.sign_checkpoint(chain.ledger.compute_checkpoint());
    for key in KEYS {
        let path = chain.ledger.prove_state(key).unwrap();
        seeds.push([&[3], &path.page[..]].concat());
        let info = StateProofInfo::from(StateProof {
            key: key.into(),
            path,
            checkpoint: checkpoint.clone(),
        });
        seeds.push([vec![2], serde_json::to_vec(&info).unwrap()].concat());
    }
    seeds
}
