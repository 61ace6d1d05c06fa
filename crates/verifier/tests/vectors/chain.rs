//! A seeded chain of four validators: a real DKG for each epoch, and a short log.

use std::sync::Arc;

use handoff_crypto::{Aggregator, SigningKey, ThresholdSignature, VerifiedTranscript, hash_parts};
use handoff_signer::OnlineKeys;
use handoff_types::merkle::{Frontier, hash_node};
use handoff_types::*;

pub const CHAIN_NAME: &str = "vectors";
pub const CREATED_AT_MS: u64 = 1_800_000_000_000;
pub const EPOCH_MS: u64 = 2 * 60 * 60 * 1000;
pub const SENDER_SEED: [u8; 32] = [7; 32];
const LAST_EPOCH: u64 = 3;

pub struct Chain {
    pub genesis: Genesis,
    pub chain_id: ChainId,
    pub entries: Vec<LogEntry>,
    /// Indexed by epoch.
    pub transcripts: Vec<VerifiedTranscript>,
    keys: Vec<OnlineKeys>,
    validators: Arc<ValidatorSet>,
    randomness: Randomness,
}

pub fn derive_account(seed_byte: u8) -> AccountId {
    SigningKey::from_seed(&[seed_byte; 32]).get_public_key()
}

pub fn create_transfer(amount: u128, reference: &str) -> Action {
    Action::Transfer {
        recipient: derive_account(8),
        amount: Amount(amount),
        reference: reference.into(),
    }
}

pub fn create_body(nonce: u64, action: Action) -> TransactionBody {
    let (sender, expires_at_ms) = (derive_account(SENDER_SEED[0]), CREATED_AT_MS + 60_000);
    TransactionBody { sender, nonce: Nonce(nonce), expires_at_ms, action }
}

pub fn sign_body(chain_id: &ChainId, body: TransactionBody) -> Transaction {
    body.sign(chain_id, &SigningKey::from_seed(&SENDER_SEED))
}

/// Covers every action, every outcome and the largest values.
fn create_entries(chain_id: &ChainId, randomness: &mut Randomness) -> Vec<LogEntry> {
    let account = derive_account(SENDER_SEED[0]);
    let keys = Box::new(OnlineKeys::from_seed(&[9; 32]).prove_keys(chain_id, &account, randomness));
    let changed = Outcome::StakeChanged { effective_epoch: Epoch(1) };
    let join =
        Action::Join { stake: Stake(500), keys: keys.clone(), address: "node.example:7000".into() };
    let results = [
        (create_transfer(1000, "invoice 42"), Outcome::Transferred),
        (create_transfer(1, ""), Outcome::Transferred),
        (create_transfer(u128::MAX - 1, &"\u{feff}é€".repeat(8)), Outcome::Transferred),
        (create_transfer(5000, "overdraft"), Outcome::Rejected(Rejection::InsufficientBalance)),
        (join, changed.clone()),
        (Action::SetStake { stake: Stake(u64::MAX) }, changed.clone()),
        (Action::RotateKeys { keys }, Outcome::Rejected(Rejection::DuplicateKey)),
        (Action::SetAddress { address: "[::1]:7000".into() }, changed),
        (Action::Leave {}, Outcome::Rejected(Rejection::TooFewValidators)),
    ];
    let create_entry = |((action, outcome), index): ((Action, Outcome), u64)| LogEntry {
        position: Position(index),
        epoch: Epoch(0),
        timestamp_ms: CREATED_AT_MS + 1000 + index,
        transaction: sign_body(chain_id, create_body(u64::MAX - index, action)),
        outcome,
    };
    results.into_iter().zip(0..).map(create_entry).collect()
}

pub fn compute_root(entries: &[LogEntry]) -> Hash {
    let mut frontier = Frontier::default();
    entries.iter().for_each(|entry| frontier.append_leaf(entry.compute_leaf_hash()));
    frontier.compute_root()
}

/// The recursive definition of RFC 6962. Returns the root and the audit path.
pub fn prove_inclusion(entries: &[LogEntry], index: usize) -> (Hash, Vec<Hash>) {
    if let [entry] = entries {
        return (entry.compute_leaf_hash(), Vec::new());
    }
    let (left, right) = entries.split_at(entries.len().next_power_of_two() / 2);
    let ((_, mut proof), sibling) = match index.checked_sub(left.len()) {
        None => (prove_inclusion(left, index), right),
        Some(index) => (prove_inclusion(right, index), left),
    };
    proof.push(compute_root(sibling));
    (hash_node(&compute_root(left), &compute_root(right)), proof)
}

fn run_dkg(
    spec: &GenesisSpec,
    keys: &[OnlineKeys],
    epoch: u64,
    randomness: &mut Randomness,
) -> VerifiedTranscript {
    let validators = spec.build_session().expect("the specification is valid").recipients;
    let set = || validators.clone();
    let session =
        KeySession::new(spec.get_chain_id(), Epoch(epoch), spec.compute_hash(), set(), set());
    let session = session.build_dkg_session();
    let mut aggregator = Aggregator::new(&session);
    for keys in keys {
        let dealing =
            session.deal(find_index(&validators, keys), keys.expose_identity_key(), randomness);
        aggregator.add(&dealing).expect("the dealing is valid");
    }
    aggregator.finish(randomness).expect("every validator has dealt")
}

impl Chain {
    pub fn new() -> Self {
        let mut randomness = Randomness::from_seed(1);
        let chain_id = ChainId::from_name(CHAIN_NAME);
        let keys: Vec<_> = (1..=4).map(|byte| OnlineKeys::from_seed(&[byte; 32])).collect();
        let register = |(keys, byte): (&OnlineKeys, u8)| Registration {
            account: derive_account(byte),
            stake: Stake(100 + u64::from(byte)),
            keys: keys.prove_keys(&chain_id, &derive_account(byte), &mut randomness),
            address: format!("validator-{byte}.example:7000"),
        };
        let spec = GenesisSpec {
            format_version: GENESIS_FORMAT_VERSION,
            protocol_version: None,
            application: None,
            chain_name: CHAIN_NAME.into(),
            created_at_ms: CREATED_AT_MS,
            parameters: Parameters {
                block_interval_ms: 30,
                leader_term_rounds: 64,
                ..Parameters::default()
            },
            validators: keys.iter().zip(1..).map(register).collect(),
            balances_hash: hash_balances(&[]),
        };
        let validators = spec.verify().expect("the specification is valid").recipients;
        let run_dkg = |epoch| run_dkg(&spec, &keys, epoch, &mut randomness);
        let transcripts: Vec<_> = (0..=LAST_EPOCH).map(run_dkg).collect();
        let genesis =
            Genesis { spec, transcript: Arc::new(transcripts[0].get_transcript().clone()) };
        let entries = create_entries(&chain_id, &mut randomness);
        Self { genesis, chain_id, entries, transcripts, keys, validators, randomness }
    }

    /// Gives `epoch` another group key.
    pub fn repeat_dkg(&mut self, epoch: u64) {
        self.transcripts[epoch as usize] =
            run_dkg(&self.genesis.spec, &self.keys, epoch, &mut self.randomness);
    }

    pub fn sign_message(&mut self, epoch: u64, message: &[u8]) -> ThresholdSignature {
        let transcript = &self.transcripts[epoch as usize];
        let sign_partial = |keys: &OnlineKeys| {
            let index = find_index(&self.validators, keys);
            let shares = transcript
                .decrypt_shares(index, keys.expose_decryption_key())
                .expect("a member has shares");
            (index, shares.sign(message, &mut self.randomness))
        };
        let partials: Vec<_> = self.keys.iter().map(sign_partial).collect();
        let partials: Vec<_> = partials.iter().map(|(index, partial)| (*index, partial)).collect();
        transcript.combine(message, &partials).expect("every member has signed")
    }

    pub fn create_statement(&self, epoch: u64) -> HandoffStatement {
        let transcript = self.transcripts[epoch as usize].get_transcript();
        HandoffStatement {
            chain_id: self.chain_id,
            epoch: Epoch(epoch),
            validator_set_hash: self.validators.get_hash(),
            group_key: transcript.get_group_key(),
            transcript_hash: transcript.get_hash(),
            log_size: self.entries.len() as u64,
            log_root: compute_root(&self.entries),
            timestamp_ms: CREATED_AT_MS + epoch * EPOCH_MS,
            previous_hash: match epoch {
                1 => self.genesis.compute_hash(),
                _ => self.create_statement(epoch - 1).compute_hash(),
            },
        }
    }

    /// A checkpoint ten seconds into `epoch`, over the whole log.
    pub fn create_checkpoint(&self, epoch: u64) -> Checkpoint {
        Checkpoint {
            chain_id: self.chain_id,
            epoch: Epoch(epoch),
            height: Height(100_000 * epoch + 300),
            block_hash: hash_parts(&[b"block", &epoch.to_le_bytes()]),
            log_size: self.entries.len() as u64,
            log_root: compute_root(&self.entries),
            state_root: hash_parts(&[b"state", &epoch.to_le_bytes()]),
            timestamp_ms: CREATED_AT_MS + epoch * EPOCH_MS + 10_000,
        }
    }
}

fn find_index(validators: &ValidatorSet, keys: &OnlineKeys) -> usize {
    validators.find_identity(&keys.public.identity_key).expect("the keys are a member's").into()
}
