//! Snapshots and transactions into the ledger.

use std::convert::Infallible;

use handoff_chain::{Chain, Manifest, SnapshotBuilder};
use handoff_ledger::Ledger;
use handoff_ledger::LedgerQueries;
use handoff_ledger::testing::derive_account;
use handoff_types::{
    Block, Nonce, Payload, SharedPayload, Transaction, TransactionBody, decode, encode,
};

use crate::fixtures::{CHAIN, list_actions, list_operator_actions};
use crate::limit_allocation;

fn load_chunks(chunks: impl IntoIterator<Item = Vec<u8>>) -> Option<Chain> {
    Chain::from_chunks::<Ledger>(chunks.into_iter().map(Ok::<_, Infallible>)).ok()
}

/// The first byte selects the part that the rest replaces. Part 0 is the manifest.
pub fn check_snapshot(input: &[u8]) {
    let Some((&index, bytes)) = input.split_first() else { return };
    let mut parts: Vec<_> = CHAIN.ledger.encode_chunks().collect();
    let Some(part) = parts.get_mut(usize::from(index)) else { return };
    *part = bytes.to_vec();
    if let Some(ledger) = limit_allocation(bytes, || load_chunks(parts)) {
        let is_same_state = ledger.compute_checkpoint() == CHAIN.ledger.compute_checkpoint();
        assert!(index == 0 || is_same_state, "chunk {index} changed the state");
    }
    if let Ok(manifest) = Manifest::from_bytes(bytes) {
        let mut builder = SnapshotBuilder::new(manifest, &CHAIN.ledger);
        builder.reuse_snapshot(&CHAIN.ledger);
        builder.replace_manifest(CHAIN.ledger.compute_manifest());
        builder.reuse_snapshot(&CHAIN.ledger);
        let ledger = builder.build_chain().unwrap();
        assert_eq!(ledger.compute_checkpoint(), CHAIN.ledger.compute_checkpoint());
    }
}

pub fn list_snapshots() -> Vec<Vec<u8>> {
    let parts = CHAIN.ledger.encode_chunks().zip(0..);
    parts.map(|(part, index)| [vec![index], part].concat()).collect()
}

/// Verifies each transaction, and executes all of them in every phase of a recorded chain, as if
/// their senders had signed them. The supply must not change, and the state must serialize.
pub fn check_transactions(input: &[u8]) {
    let Ok((block_index, transactions)) = decode::<(u8, Vec<Transaction>)>(input) else { return };
    let Some((block, _)) = CHAIN.history.get(usize::from(block_index)) else { return };
    let chain_id = CHAIN.genesis.spec.get_chain_id();
    for transaction in &transactions {
        assert!(transaction.clone().verify(&chain_id).is_err(), "no sender has a known key");
    }
    let mut ledger = Chain::from_genesis::<Ledger>(&CHAIN.genesis, &CHAIN.balances).unwrap();
    let supply = ledger.compute_supply();
    let payload = SharedPayload::from(Payload { transactions, ..Payload::clone(&block.payload) });
    let edited = Block { header: block.header.clone(), payload };
    for (index, (block, _)) in CHAIN.history.iter().enumerate() {
        ledger.execute_block(if index == usize::from(block_index) { &edited } else { block });
    }
    assert_eq!(ledger.compute_supply(), supply);
    let loaded = load_chunks(ledger.encode_chunks()).expect("an executed state loads");
    assert_eq!(loaded.compute_checkpoint(), ledger.compute_checkpoint());
}

pub fn list_transactions() -> Vec<Vec<u8>> {
    let build_seed = |((block, _), index): (&(Block, _), u8)| {
        let build_transaction = |(sender, action)| {
            let (sender, expires_at_ms) = (derive_account(sender), block.header.timestamp_ms + 9);
            let body = TransactionBody { sender, nonce: Nonce(0), expires_at_ms, action };
            Transaction { body, signature: Default::default() }
        };
        encode(&(
            index,
            list_actions()
                .into_iter()
                .chain(list_operator_actions())
                .map(build_transaction)
                .collect::<Vec<_>>(),
        ))
    };
    CHAIN.history.iter().zip(0..).map(build_seed).collect()
}
