//! A valid history of two handoffs, with real keys, transcripts and signatures.

use std::sync::Arc;

use handoff_crypto::{Aggregator, ThresholdSignature, VerifiedTranscript};
use handoff_devnet::{KeySource, Submission, SubmissionKind};
use handoff_signer::OnlineKeys;
use handoff_types::merkle::Frontier;
use handoff_types::*;

use super::{Checker, Violation};
use crate::history::*;

pub const KEYS: KeySource = KeySource { seed: 7 };
const VALIDATOR_COUNT: usize = 4;
const EPOCH_DURATION_MS: u64 = 1000;
/// Each epoch has a transfer and a stake change before its freeze, and both again after it.
pub const ENTRIES_PER_EPOCH: u64 = 4;

pub struct Fixture {
    pub genesis: Genesis,
    pub history: History,
    pub log: Vec<LogEntry>,
    /// One for each epoch.
    pub transcripts: Vec<VerifiedTranscript>,
}

fn get_owner(node_index: usize) -> AccountId {
    KEYS.derive_owner_key(node_index).get_public_key()
}

fn derive_member_keys(member: &Validator) -> OnlineKeys {
    let node_index = (0..VALIDATOR_COUNT).find(|index| get_owner(*index) == member.account);
    KEYS.derive_online_keys(node_index.unwrap())
}

fn run_dkg(session: &KeySession, randomness: &mut Randomness) -> VerifiedTranscript {
    let dkg_session = session.build_dkg_session();
    let mut aggregator = Aggregator::new(&dkg_session);
    for (index, member) in session.dealers.get_members().iter().enumerate().take(3) {
        let dealing =
            dkg_session.deal(index, derive_member_keys(member).expose_identity_key(), randomness);
        aggregator.add(&dealing).unwrap();
    }
    aggregator.finish(randomness).unwrap()
}

fn build_spec(randomness: &mut Randomness) -> GenesisSpec {
    let chain_id = ChainId::from_name("fixture");
    let register = |index| Registration {
        account: get_owner(index),
        stake: Stake(100),
        keys: KEYS.derive_online_keys(index).prove_keys(&chain_id, &get_owner(index), randomness),
        address: format!("127.0.0.1:{}", index + 1),
    };
    GenesisSpec {
        format_version: GENESIS_FORMAT_VERSION,
        protocol_version: None,
        application: None,
        chain_name: "fixture".into(),
        created_at_ms: 0,
        parameters: Parameters { epoch_duration_ms: EPOCH_DURATION_MS, ..Default::default() },
        validators: (0..VALIDATOR_COUNT).map(register).collect(),
        balances_hash: Hash::default(),
    }
}

impl Fixture {
    pub fn new() -> Self {
        let randomness = &mut Randomness::from_seed(1);
        let spec = build_spec(randomness);
        let (mut session, mut anchor_hash) = (spec.build_session().unwrap(), spec.compute_hash());
        let transcripts = vec![run_dkg(&session, randomness)];
        let genesis =
            Genesis { spec, transcript: Arc::new(transcripts[0].get_transcript().clone()) };
        let mut members = session.recipients.get_members().to_vec();
        let mut fixture = Self { genesis, history: History::default(), log: vec![], transcripts };
        for epoch in (0..3).map(Epoch) {
            fixture.start_epoch(&session, anchor_hash);
            fixture.append_entries(epoch, false, &mut members);
            let next_set = Arc::new(ValidatorSet::new(members.clone()).unwrap());
            fixture.append_entries(epoch, true, &mut members);
            anchor_hash = Hash(randomness.sample_bytes());
            let (chain_id, dealers) = (session.chain_id, session.recipients);
            session = KeySession::new(chain_id, epoch.next(), anchor_hash, dealers, next_set);
            fixture.transcripts.push(run_dkg(&session, randomness));
        }
        fixture.add_receipt();
        fixture
    }

    pub fn sign_message(&self, epoch_index: usize, message: &[u8]) -> ThresholdSignature {
        let transcript = &self.transcripts[epoch_index];
        let members = self.history.epochs[epoch_index].validators.iter().enumerate();
        let partials: Vec<_> = members
            .map(|(index, member)| {
                let keys = derive_member_keys(member);
                let shares =
                    transcript.decrypt_shares(index, keys.expose_decryption_key()).unwrap();
                shares.sign(message, &mut Randomness::from_seed(index as u64))
            })
            .collect();
        transcript.combine(message, &partials.iter().enumerate().collect::<Vec<_>>()).unwrap()
    }

    fn compute_root(&self, log_size: usize) -> Hash {
        let mut frontier = Frontier::default();
        self.log[..log_size]
            .iter()
            .for_each(|entry| frontier.append_leaf(entry.compute_leaf_hash()));
        frontier.compute_root()
    }

    /// Entry `n` is scheduled at `100 n` microseconds and acknowledged 10 later.
    fn build_read<T>(&self, response: T) -> Read<T> {
        let sent_us = self.log.len() as u64 * 100 - 50 * u64::from(!self.log.is_empty());
        Read { node_index: 0, sent_us, received_us: sent_us + 5, response: Some(response) }
    }

    fn start_epoch(&mut self, session: &KeySession, anchor_hash: Hash) {
        let (epoch, log_size) = (session.epoch, self.log.len() as u64);
        let transcript = Arc::new(self.transcripts[epoch.0 as usize].get_transcript().clone());
        let (validator_set_hash, group_key) =
            (session.recipients.get_hash(), transcript.get_group_key());
        if let Some(previous_index) = self.history.epochs.len().checked_sub(1) {
            let previous_hash =
                self.history.handoffs.last().map(|handoff| handoff.statement.compute_hash());
            let statement = HandoffStatement {
                chain_id: session.chain_id,
                epoch,
                validator_set_hash,
                group_key,
                transcript_hash: transcript.get_hash(),
                log_size,
                log_root: self.compute_root(self.log.len()),
                timestamp_ms: 0,
                previous_hash: previous_hash.unwrap_or(self.genesis.compute_hash()),
            };
            let signature = self.sign_message(previous_index, &statement.encode_message());
            self.history.handoffs.push(SignedHandoff { statement, signature });
        }
        let response = EpochResponse { epoch, validator_set_hash, group_key };
        self.history.epoch_reads.push(self.build_read(response));
        self.history.past_epochs.push(PastEpochResponse { node_index: 1, response });
        self.history.epochs.push(EpochRecord {
            response,
            protocol_version: handoff_types::ProtocolVersion::V5,
            validators: session.recipients.get_members().to_vec(),
            start_position: Position(log_size),
            start_timestamp_ms: epoch.0 * 2 * EPOCH_DURATION_MS,
            freeze_position: Some(Position(log_size + ENTRIES_PER_EPOCH / 2)),
            suspended_validators: Vec::new(),
            anchor_hash,
            transcript,
        });
    }

    fn append_entries(&mut self, epoch: Epoch, is_frozen: bool, members: &mut [Validator]) {
        let timestamp_ms = (epoch.0 * 2 + u64::from(is_frozen)) * EPOCH_DURATION_MS;
        let account = KEYS.derive_load_key(1).get_public_key();
        let member = &mut members[usize::from(is_frozen)];
        member.stake.0 += 1;
        let effective_epoch = Epoch(epoch.0 + 1 + u64::from(is_frozen));
        let transfer =
            Action::Transfer { recipient: account, amount: Amount(1), reference: "".into() };
        for (sender, action, outcome) in [
            (KEYS.derive_load_key(0).get_public_key(), transfer, Outcome::Transferred),
            (
                member.account,
                Action::SetStake { stake: member.stake },
                Outcome::StakeChanged { effective_epoch },
            ),
        ] {
            let position = Position(self.log.len() as u64);
            let body =
                TransactionBody { sender, nonce: Nonce(position.0), expires_at_ms: 9999, action };
            let id = body.compute_id(&self.genesis.spec.get_chain_id());
            let transaction = Transaction { body, signature: Default::default() };
            let entry = LogEntry { position, epoch, timestamp_ms, transaction, outcome };
            self.history.submissions.push(Submission {
                clock_error_ms: 0,
                id,
                kind: SubmissionKind::Transfer,
                scheduled_us: position.0 * 100,
                finished_us: position.0 * 100 + 10,
                acknowledgement: Some((&entry).into()),
            });
            self.log.push(entry);
        }
        let log_size = self.log.len() as u64;
        let response =
            BalanceResponse { account, balance: Amount((log_size / 2).into()), log_size };
        self.history.balance_reads.push(self.build_read(response));
    }

    fn add_receipt(&mut self) {
        let checkpoint = Checkpoint {
            chain_id: self.genesis.spec.get_chain_id(),
            epoch: Epoch(0),
            height: Height(1),
            block_hash: Hash::default(),
            log_size: 2,
            log_root: self.compute_root(2),
            state_root: Hash::default(),
            timestamp_ms: 0,
        };
        let signature = self.sign_message(0, &checkpoint.encode_message());
        let receipt = Receipt {
            entry: self.log[0].clone(),
            proof: vec![self.log[1].compute_leaf_hash()],
            checkpoint: SignedCheckpoint { checkpoint, signature },
        };
        self.history.receipts.push(ReceiptResponse {
            node_index: 0,
            position: Position(0),
            receipt,
        });
    }

    /// Changes an entry's outcome and its acknowledgement alike.
    pub fn set_outcome(&mut self, position: usize, outcome: Outcome) {
        self.log[position].outcome = outcome;
        self.history.submissions[position].acknowledgement = Some((&self.log[position]).into());
    }

    /// Replaces an entry, which no signed root may cover.
    pub fn replace_entry(
        &mut self,
        position: usize,
        owner: usize,
        action: Action,
        outcome: Outcome,
    ) {
        let body = &mut self.log[position].transaction.body;
        (body.sender, body.action) = (get_owner(owner), action);
        self.history.submissions[position].id = body.compute_id(&self.genesis.spec.get_chain_id());
        self.history.balance_reads.clear();
        self.set_outcome(position, outcome);
    }

    pub fn check_history(&self) -> Vec<Violation> {
        let balances = vec![(KEYS.derive_load_key(0).get_public_key(), Amount(100))];
        let mut checker =
            Checker::new(&self.genesis, super::ModelBalances::new(balances), &self.history);
        self.log.chunks(5).for_each(|page| checker.check_entries(page));
        checker.finish_check()
    }
}
