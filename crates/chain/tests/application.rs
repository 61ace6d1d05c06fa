//! A second application, which shares no code with the ledger.
#![allow(clippy::unwrap_used)]

use std::convert::Infallible;

use handoff_chain::{
    Admission, Application, ApplicationChunks, ApplicationLayout, BalanceTable, Chain, Chunk,
    ChunkId, Execution, ExecutionContext, Hashed, MerkleVector, Persistence, ProvenSet, Queries,
    Refusal, SnapshotBuilder, ValidatorPolicy,
};
use handoff_ledger::Ledger;
use handoff_ledger::testing::{TestChain, build_parameters, build_transfer, derive_account};
use handoff_types::{
    AccountId, DecodeError, Epoch, Genesis, GenesisError, Outcome, Term, TransactionBody,
};

type Senders = MerkleVector<AccountId, 8>;

/// Lists the sender of each transaction. The validators never change.
#[derive(Clone)]
struct SenderList {
    validators: ProvenSet,
    senders: Senders,
}

impl Application for SenderList {
    type GenesisError = GenesisError;

    fn get_name() -> Option<&'static str> {
        Some("sender-list")
    }

    fn from_genesis(genesis: &Genesis, _: &BalanceTable) -> Result<Self, GenesisError> {
        Ok(Self { validators: ProvenSet::from_genesis(genesis)?, senders: Senders::default() })
    }

    fn get_validator_policy(&self) -> &dyn ValidatorPolicy {
        &self.validators
    }

    fn get_validator_policy_mut(&mut self) -> &mut dyn ValidatorPolicy {
        &mut self.validators
    }
}

impl Admission for SenderList {}

impl Queries for SenderList {}

impl Execution for SenderList {
    fn check_transaction(&self, _: &ExecutionContext, _: &TransactionBody) -> Result<(), Refusal> {
        Ok(())
    }

    fn execute_transaction(&mut self, _: &ExecutionContext, body: &TransactionBody) -> Outcome {
        self.senders.push_item(body.sender);
        Outcome::Transferred
    }
}

impl Persistence for SenderList {
    fn take_snapshot(&self) -> Box<dyn Application> {
        Box::new(self.clone())
    }

    fn get_layout(&self) -> ApplicationLayout {
        let (table_chunk_count, table_length) =
            (self.senders.get_chunk_count(), self.senders.get_length());
        ApplicationLayout { table_chunk_count, table_length, ..ApplicationLayout::default() }
    }

    fn get_chunk(&self, id: ChunkId) -> Option<Chunk> {
        match id {
            ChunkId::ApplicationValue => {
                Some(Chunk::from_value(&Hashed::new(self.validators.clone())))
            }
            ChunkId::ApplicationTable(index) => self.senders.get_chunk(index),
            _ => None,
        }
    }

    fn decode_chunk(id: ChunkId, bytes: &[u8]) -> Result<Chunk, DecodeError> {
        match id {
            ChunkId::ApplicationValue => Chunk::decode_value::<ProvenSet>(bytes),
            _ => Senders::decode_chunk(bytes),
        }
    }

    fn restore_snapshot(chunks: ApplicationChunks, _: Option<&Self>) -> Option<Self> {
        Some(Self {
            validators: ProvenSet::clone(&*chunks.value.into_value::<ProvenSet>()?),
            senders: Senders::from_chunks(chunks.table)?,
        })
    }
}

#[test]
fn another_application_gets_handoffs_replay_protection_and_snapshots() {
    let mut chain = TestChain::new(0, build_parameters());
    chain.ledger = Chain::from_genesis::<SenderList>(&chain.genesis, &[]).unwrap();
    chain.term = Term::FIRST;
    let genesis_state = chain.ledger.take_snapshot();
    for sender in [7, 8] {
        let transaction = chain.build_transaction(sender, build_transfer(0, 1));
        chain.commit_block(vec![transaction.clone()], None);
        chain.finish_epoch();
        assert!(chain.commit_block(vec![transaction], None).entries.is_empty());
    }
    assert_eq!(chain.ledger.get_view().get_epoch(), Epoch(2));

    let read_chunks = || chain.ledger.encode_chunks().map(Ok::<_, Infallible>);
    let mut builder = SnapshotBuilder::new(chain.ledger.compute_manifest(), &genesis_state);
    builder.reuse_snapshot(&genesis_state);
    for id in builder.iter_missing_chunks().collect::<Vec<_>>() {
        builder.add_chunk(id, &chain.ledger.encode_chunk(id).unwrap()).unwrap();
    }
    for restored in [Chain::from_chunks::<SenderList>(read_chunks()), builder.build_chain()] {
        let restored = restored.unwrap();
        assert_eq!(restored.compute_checkpoint(), chain.ledger.compute_checkpoint());
        let senders = restored.get_application::<SenderList>().unwrap().senders.iter_from(0);
        assert!(senders.eq(&[derive_account(7), derive_account(8)]));
    }
    assert!(Chain::from_chunks::<Ledger>(read_chunks()).is_err());
}

#[test]
fn no_transaction_can_supply_a_proven_set() {
    let mut genesis = TestChain::new(0, build_parameters()).genesis;
    let bytes = borsh::to_vec(&ProvenSet::from_genesis(&genesis).unwrap()).unwrap();
    // The chain has loaded a state on this thread before.
    let chain = Chain::from_genesis::<SenderList>(&genesis, &[]).unwrap();
    Chain::from_chunks::<SenderList>(chain.encode_chunks().map(Ok::<_, Infallible>)).unwrap();
    assert!(borsh::from_slice::<ProvenSet>(&bytes).is_err());
    assert!(SenderList::decode_chunk(ChunkId::ApplicationValue, &bytes).is_err());

    let registrations = &mut genesis.spec.validators;
    registrations[0].keys.encryption_proof = registrations[1].keys.encryption_proof;
    assert!(matches!(ProvenSet::from_genesis(&genesis), Err(GenesisError::KeyProof { .. })));
}
