//! Admission, credits, quotas, fair turns and orphaned blocks.

mod admission;
mod large_transactions;
mod paid_blocks;
mod stake_changes;
mod turns;

use std::ops::Range;
use std::time::Duration;

use handoff_chain::Refusal;
use handoff_crypto::SigningKey;
use handoff_mempool::{
    Batch, Class, CommittedState, Conditions, FlowTuning, InclusionBound, Item, Mempool, Purpose,
    Resolution, Route, Segment,
};
use handoff_types::{
    Action, Amount, Block, ChainId, Epoch, HashedTransaction, Header, LogEntry, Nonce, Outcome,
    Payload, Position, PublicKey, Round, SharedPayload, Transaction, TransactionBody,
    TransactionId, VerifiedTransaction,
};

const TUNING: FlowTuning = FlowTuning::DEFAULT;
const REFUSAL: Refusal = Refusal::UnpaidFee { balance: Amount(0), fee: Amount(1) };
const VALIDATOR_COUNT: usize = 50;
const TRANSFER_BYTES: usize = 165;
const BASE_CREDIT_COUNT: usize =
    (TUNING.total_credit_bytes / VALIDATOR_COUNT).div_ceil(TRANSFER_BYTES);
const BOUND: InclusionBound = InclusionBound {
    timeout: Duration::from_millis(300),
    block_interval: Duration::from_millis(25),
    term_started_at: Duration::ZERO,
    expects_backlog: false,
};
const FUNDED: Conditions = Conditions {
    state: &State { is_funded: true },
    is_current: true,
    is_behind: false,
    time_ms: 0,
    min_lifetime_ms: 125,
    max_expiry_ms: 100_000,
    max_clock_drift_ms: 2000,
    validator_count: VALIDATOR_COUNT,
    is_staked: true,
    commit_timeout: Duration::from_millis(500),
    now: Duration::ZERO,
};
const UNFUNDED: Conditions = Conditions { state: &State { is_funded: false }, ..FUNDED };

struct State {
    is_funded: bool,
}

impl CommittedState for State {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, _: &Transaction) -> Result<(), Refusal> {
        if self.is_funded { Ok(()) } else { Err(REFUSAL) }
    }
}

fn create_mempool(max_pending_count: usize) -> Mempool {
    Mempool::new(ChainId::from_name("test"), max_pending_count, TUNING)
}

fn sign_actions(seed: u8, nonces: Range<usize>, action: &Action) -> Vec<VerifiedTransaction> {
    let (key, chain_id) = (SigningKey::from_seed(&[seed; 32]), ChainId::from_name("test"));
    let sign_action = |nonce| {
        let (sender, nonce) = (key.get_public_key(), Nonce(nonce as u64));
        let body = TransactionBody { sender, nonce, expires_at_ms: 60_000, action: action.clone() };
        body.sign(&chain_id, &key).verify(&chain_id).expect("the transaction is valid")
    };
    nonces.map(sign_action).collect()
}

fn sign_transfers(seed: u8, nonces: Range<usize>) -> Vec<VerifiedTransaction> {
    let (recipient, reference) = (PublicKey([1; 32]), String::new());
    sign_actions(seed, nonces, &Action::Transfer { recipient, amount: Amount(1), reference })
}

fn build_route(peer: u8, is_staked: bool) -> Route {
    Route { peer: PublicKey([peer; 32]), is_staked, origin: None, purpose: Purpose::Propose }
}

fn enqueue_transfers(mempool: &mut Mempool, route: Route, transfers: Vec<VerifiedTransaction>) {
    let items =
        transfers.into_iter().map(|transfer| (Class::Transfer, Item::Transaction(transfer)));
    mempool.enqueue_items(route, items, FUNDED);
}

fn build_block(round: u64, Segment { transactions, barriers, .. }: Segment) -> Block {
    let header = Header { round: Round(round), ..Header::default() };
    Block {
        header,
        payload: SharedPayload::from(Payload { transactions, barriers, ..Payload::default() }),
    }
}

fn build_entries(block: &Block) -> Vec<LogEntry> {
    Vec::from_iter(block.payload.transactions.iter().map(|transaction| LogEntry {
        position: Position(0),
        epoch: Epoch(0),
        timestamp_ms: 0,
        transaction: transaction.clone(),
        outcome: Outcome::Transferred,
    }))
}

fn commit_block(mempool: &mut Mempool, block: &Block, conditions: Conditions) {
    mempool.record_commit(block, std::iter::empty(), conditions.state, conditions.now);
    mempool.follow_state(conditions);
}

fn take_segment(mempool: &mut Mempool, now: Duration) -> Segment {
    let mut segment = Segment::default();
    segment.extend(mempool.take_sendable(Conditions { now, ..FUNDED }).0);
    segment
}

fn propose_nonces(mempool: &mut Mempool) -> Vec<u64> {
    let mut payload = Payload::default();
    mempool.fill_payload(&mut payload, TUNING.min_block_bytes, FUNDED);
    payload.transactions.iter().map(|transaction| transaction.body.nonce.0).collect()
}

fn count_refusals(
    mempool: &mut Mempool,
    transactions: Vec<VerifiedTransaction>,
    now: Duration,
) -> usize {
    mempool.submit_transactions(transactions, Conditions { now, ..FUNDED });
    let refusals: Vec<_> = take_admissions(mempool).into_iter().filter_map(Result::err).collect();
    assert!(refusals.iter().all(|refusal| *refusal == Resolution::SenderOverloaded));
    refusals.len()
}

fn take_admissions(mempool: &mut Mempool) -> Vec<Result<(), Resolution>> {
    mempool.take_admissions().into_iter().map(|admission| admission.result).collect()
}

/// A funded state whose blocks execute no expiry after this time in milliseconds.
struct ExpiryLimitState(u64);

impl CommittedState for ExpiryLimitState {
    fn get_chain_time_ms(&self) -> u64 {
        0
    }

    fn get_latest_expiry_ms(&self) -> u64 {
        self.0
    }

    fn find_position(&self, _: &TransactionId) -> Option<Position> {
        None
    }

    fn check_transaction(&self, _: &Transaction) -> Result<(), Refusal> {
        Ok(())
    }
}

/// Verifies everything in the unverified queue, and returns the number of transactions.
fn verify_unverified_queue(mempool: &mut Mempool) -> usize {
    verify_in_state(mempool, FUNDED)
}

fn verify_in_state(mempool: &mut Mempool, conditions: Conditions) -> usize {
    let mut count = 0;
    for Batch { lane_id, barriers, transactions } in mempool.take_verification_job(conditions) {
        let verify_transaction = |hashed: &HashedTransaction| {
            hashed.as_ref().clone().verify(&ChainId::from_name("test")).expect("it is valid")
        };
        let transactions: Vec<_> = transactions.iter().map(verify_transaction).collect();
        count += transactions.len();
        mempool.receive_verified(Batch { lane_id, barriers, transactions }, conditions);
    }
    count
}
