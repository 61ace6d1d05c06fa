//! A chain with real DKGs and threshold signatures, and without consensus.
//!
//! Blocks carry no votes, and transactions carry no signatures, since the ledger reads neither.

use std::sync::Arc;

use handoff_chain::{Chain, ExecutedBlock};
use handoff_crypto::{Aggregator, ThresholdSignature, VerifiedTranscript, hash_parts};
use handoff_signer::{Keyring, Membership, OnlineKeys, Signer};
use handoff_types::SharedPayload;
use handoff_types::*;

use crate::Ledger;

pub const START_TIME_MS: u64 = 1_800_000_000_000;
pub const GENESIS_VALIDATOR_COUNT: u64 = 4;
pub const GENESIS_STAKE: Stake = Stake(100);
pub const GENESIS_BALANCE: Amount = Amount(1_000_000);
/// [`derive_keys`] seeds below this bound can deal and sign.
pub const KEY_SEED_COUNT: u64 = 16;

pub fn derive_account(seed: u64) -> AccountId {
    PublicKey(hash_parts(&[b"account", &seed.to_le_bytes()]).0)
}

pub fn derive_key_seed(seed: u64) -> [u8; 32] {
    hash_parts(&[b"keys", &seed.to_le_bytes()]).0
}

pub fn derive_keys(seed: u64) -> OnlineKeys {
    OnlineKeys::from_seed(&derive_key_seed(seed))
}

/// Accounts `0..account_count`, each with [`GENESIS_BALANCE`].
pub fn build_balances(account_count: u64) -> Vec<(AccountId, Amount)> {
    (0..account_count).map(|seed| (derive_account(seed), GENESIS_BALANCE)).collect()
}

/// Epochs of 10 s, a trusting period of 100 s and an unbonding period of 120 s.
pub fn build_parameters() -> Parameters {
    Parameters {
        epoch_duration_ms: 10_000,
        trusting_period_ms: 100_000,
        unbonding_period_ms: 120_000,
        min_stake: Stake(10),
        min_validators: 3,
        max_validators: 6,
        // The format fixture hashes the parameters, so it must not follow these defaults.
        block_interval_ms: 30,
        leader_term_rounds: 64,
        ..Parameters::default()
    }
}

pub fn build_transfer(recipient: u64, amount: u128) -> Action {
    let (recipient, amount) = (derive_account(recipient), Amount(amount));
    Action::Transfer { recipient, amount, reference: String::new() }
}

fn run_dkg(session: &KeySession, keyring: &Keyring, seed: u64) -> VerifiedTranscript {
    let (dkg_session, randomness) = (session.build_dkg_session(), &mut Randomness::from_seed(seed));
    let mut aggregator = Aggregator::new(&dkg_session);
    for Membership { index, keys } in list_memberships(keyring, &session.dealers) {
        let dealing = dkg_session.deal(index.into(), keys.expose_identity_key(), randomness);
        aggregator.add(&dealing).expect("the dealing is valid");
    }
    aggregator.finish(randomness).expect("all dealers have dealt")
}

fn list_memberships(keyring: &Keyring, validators: &ValidatorSet) -> Vec<Membership> {
    let find_membership =
        |keys: &Arc<dyn Signer>| Keyring(vec![keys.clone()]).find_membership(validators);
    keyring.0.iter().filter_map(find_membership).collect()
}

/// Accounts `0..4` are the genesis validators, with the keys of the same seeds.
pub struct TestChain {
    pub genesis: Genesis,
    pub balances: Vec<(AccountId, Amount)>,
    pub ledger: Chain,
    /// The timestamp of the next block.
    pub time_ms: u64,
    /// The term of the next block. Term 0 gives the blocks of release 0.3.0, whose switch has no tail.
    pub term: Term,
    /// The rules of the next block, unless its term is 0. From version 5 on, the epoch decides them.
    pub protocol_version: ProtocolVersion,
    /// The same dealers create the same group key until it changes.
    pub dkg_seed: u64,
    /// Every block so far, and its result.
    pub history: Vec<(Block, ExecutedBlock)>,
    keyring: Keyring,
    /// The key of each epoch.
    transcripts: Vec<(Arc<ValidatorSet>, VerifiedTranscript)>,
    next_nonce: u64,
}

impl TestChain {
    pub fn new(account_count: u64, parameters: Parameters) -> Self {
        let balances = build_balances(account_count);
        let chain_name = "test".to_owned();
        let register = |seed| Registration {
            account: derive_account(seed),
            stake: GENESIS_STAKE,
            keys: *Self::prove_keys(seed, seed),
            address: format!("validator-{seed}.invalid:1"),
        };
        let spec = GenesisSpec {
            format_version: GENESIS_FORMAT_VERSION,
            protocol_version: None,
            application: None,
            chain_name,
            created_at_ms: START_TIME_MS,
            parameters,
            validators: (0..GENESIS_VALIDATOR_COUNT).map(register).collect(),
            balances_hash: hash_balances(&balances),
        };
        Self::from_spec(spec, balances)
    }

    pub fn from_spec(spec: GenesisSpec, balances: Vec<(AccountId, Amount)>) -> Self {
        let keyring = (0..KEY_SEED_COUNT).map(derive_keys).collect();
        let session = spec.build_session().expect("the parameters are valid");
        let verified = run_dkg(&session, &keyring, 1);
        let genesis = Genesis { spec, transcript: Arc::new(verified.get_transcript().clone()) };
        Self {
            ledger: Chain::from_genesis::<Ledger>(&genesis, &balances)
                .expect("the balances are valid"),
            genesis,
            balances,
            time_ms: START_TIME_MS,
            term: Term(0),
            protocol_version: ProtocolVersion::default(),
            dkg_seed: 1,
            history: Vec::new(),
            keyring,
            transcripts: vec![(session.recipients, verified)],
            next_nonce: 0,
        }
    }

    /// Like [`TestChain::new`], whose blocks are those of release 0.3.0.
    pub fn with_current_rules(account_count: u64, parameters: Parameters) -> Self {
        Self { term: Term::FIRST, ..Self::new(account_count, parameters) }
    }

    pub fn prove_keys(account_seed: u64, key_seed: u64) -> Box<ProvenKeys> {
        let (chain_id, account) = (ChainId::from_name("test"), derive_account(account_seed));
        let randomness = &mut Randomness::from_seed(account_seed << 32 | key_seed);
        Box::new(derive_keys(key_seed).prove_keys(&chain_id, &account, randomness))
    }

    /// The transaction expires 30 s after the next block.
    pub fn build_transaction(&mut self, sender: u64, action: Action) -> Transaction {
        self.next_nonce += 1;
        let (sender, nonce) = (derive_account(sender), Nonce(self.next_nonce));
        let body = TransactionBody { sender, nonce, expires_at_ms: self.time_ms + 30_000, action };
        Transaction { body, signature: Default::default() }
    }

    /// Builds the next block, and advances the time by 1 ms.
    pub fn build_block(
        &mut self,
        transactions: Vec<Transaction>,
        step: Option<ReconfigurationCommand>,
    ) -> Block {
        let (head, epoch) = (self.ledger.get_head(), self.ledger.get_view().get_epoch());
        let protocol_version =
            if self.term < Term::FIRST { ProtocolVersion::V1 } else { self.protocol_version };
        let legacy_version = (protocol_version < ProtocolVersion::V5).then_some(protocol_version);
        let payload = Payload { transactions, command: step, legacy_version, ..Payload::default() };
        let parent_hash = self.ledger.get_view().get_expected_parent_hash(&head);
        let mut parent = QuorumCertificate::from_block(epoch, Round(0), parent_hash);
        parent.target.round = head.round;
        let header = Header {
            epoch,
            round: head.round.next().max(self.term.get_first_round()),
            height: head.height.next(),
            timestamp_ms: self.time_ms,
            parent,
            payload_hash: payload.compute_hash(),
            ..Header::default()
        };
        self.time_ms += 1;
        Block { header, payload: SharedPayload::from(payload) }
    }

    pub fn commit_block(
        &mut self,
        transactions: Vec<Transaction>,
        step: Option<ReconfigurationCommand>,
    ) -> ExecutedBlock {
        let block = self.build_block(transactions, step);
        let executed = self.ledger.execute_block(&block);
        self.history.push((block, executed.clone()));
        executed
    }

    /// Commits `action` in a block of its own.
    pub fn commit_action(&mut self, sender: u64, action: Action) -> Outcome {
        let transaction = self.build_transaction(sender, action);
        self.commit_block(vec![transaction], None).entries[0].outcome.clone()
    }

    /// The step that the phase waits for. In phase `Active`, it moves the time to the freeze.
    pub fn prepare_step(&mut self) -> Option<ReconfigurationCommand> {
        let view = self.ledger.get_view().clone();
        match &view.phase {
            Phase::Active => {
                let duration_ms = self.ledger.get_parameters().epoch_duration_ms;
                self.time_ms = self.time_ms.max(view.summary.start_timestamp_ms + duration_ms);
                None
            }
            Phase::Switching { .. } => None,
            Phase::Frozen { session } => {
                let verified = run_dkg(session, &self.keyring, self.dkg_seed);
                let transcript = Arc::new(verified.get_transcript().clone());
                self.transcripts.truncate(session.epoch.0 as usize);
                self.transcripts.push((session.recipients.clone(), verified));
                let (session_id, attestations) = (session.session_id, Default::default());
                let certified = CertifiedTranscript { session_id, transcript, attestations };
                if self.term.get_first_round().is_legacy() {
                    return Some(ReconfigurationCommand::Transcript(Arc::new(certified)));
                }
                let ready = ReadyTranscript { certified, readiness: MultiSignature::default() };
                if view.get_selected_version().is_none() {
                    return Some(ReconfigurationCommand::ReadyTranscript(Arc::new(ready)));
                }
                let signers = (0..session.recipients.get_members().len() as u16).collect();
                let confirmations = MultiSignature { signers, signature: Default::default() };
                Some(ReconfigurationCommand::Activation(Arc::new(Activation {
                    ready,
                    confirmations,
                })))
            }
            Phase::KeyCommitted { session, statement, .. } => {
                let signature = self.sign_message(view.get_epoch(), &statement.encode_message());
                let handoff =
                    SignedHandoff { statement: HandoffStatement::clone(statement), signature };
                let signers = (0..session.recipients.get_members().len() as u16).collect();
                let readiness = MultiSignature { signers, signature: Default::default() };
                Some(ReconfigurationCommand::Switch(Arc::new(Switch { handoff, readiness })))
            }
        }
    }

    /// Commits one empty block that freezes, commits the transcript or switches.
    pub fn advance_phase(&mut self) -> ExecutedBlock {
        let step = self.prepare_step();
        self.commit_block(Vec::new(), step)
    }

    pub fn finish_epoch(&mut self) {
        let epoch = self.ledger.get_view().get_epoch();
        while self.ledger.get_view().get_epoch() == epoch {
            self.advance_phase();
        }
    }

    /// Commits the announcements of the whole pending set, and hands off to the next protocol version.
    /// The phase must be `Active`.
    pub fn activate_next_version(&mut self) {
        let build_announcement = |member: &Validator| Announcement {
            identity_key: member.keys.identity_key,
            signature: Default::default(),
        };
        let members = self.ledger.list_pending_validators().into_iter();
        let announcements = Announcements(members.map(build_announcement).collect());
        self.commit_block(Vec::new(), Some(ReconfigurationCommand::Announcements(announcements)));
        self.finish_epoch();
    }

    /// Commits a placement with the reports of the current validators. `find_unreachable` maps a
    /// reporter to the validators that it cannot reach, or to `None` if the placement omits its report.
    pub fn commit_reports(
        &mut self,
        find_unreachable: impl Fn(&AccountId) -> Option<Vec<AccountId>>,
    ) {
        let view = self.ledger.get_view();
        let members = view.get_validators().get_members();
        let reports = members.iter().zip(0..).filter_map(|(reporter, index)| {
            let unreachable = find_unreachable(&reporter.account)?;
            let measure = |member: &Validator| match unreachable.contains(&member.account) {
                true => UNKNOWN_ROUND_TRIP_MS,
                false => 1,
            };
            let round_trips_ms: Vec<_> = members.iter().map(measure).collect();
            Some(RoundTripReport::new(view, index, &round_trips_ms, |_| Default::default()))
        });
        let placement = Arc::new(Placement::new(view, reports));
        let sequence = placement.sequence;
        self.commit_block(Vec::new(), Some(ReconfigurationCommand::Placement(placement)));
        assert_eq!(self.ledger.get_view().get_placement_sequence(), sequence + 1);
    }

    /// Runs an epoch in which no validator reaches those of `seeds`, and returns the accounts that its
    /// freeze has suspended. The phase must be `Active`.
    pub fn finish_epoch_without(&mut self, seeds: &[u64]) -> Vec<AccountId> {
        let accounts: Vec<_> = seeds.iter().copied().map(derive_account).collect();
        self.commit_reports(|reporter| (!accounts.contains(reporter)).then(|| accounts.clone()));
        self.advance_phase();
        let suspended_accounts = self.ledger.get_view().summary.suspended_accounts.clone();
        self.finish_epoch();
        suspended_accounts
    }

    /// Builds the generation of a recovery plan that keeps the blocks up to the head.
    pub fn build_generation(&self, number: u64) -> Generation {
        let view = self.ledger.get_view();
        Generation {
            number,
            parent_id: view.lineage.compute_id(),
            plan_hash: Hash::default(),
            branch_epoch: view.get_epoch(),
            branch_rounds: [self.ledger.get_head().round, Round(0)],
            log_size: self.ledger.get_log_size(),
            first_trusted_epoch: view.get_effective_epoch(),
        }
    }

    /// Begins generation `number` after the head.
    pub fn commit_generation(&mut self, number: u64) {
        let generation = Arc::new(self.build_generation(number));
        self.commit_block(Vec::new(), Some(ReconfigurationCommand::Recover(generation)));
    }

    /// Signs with the group key of `epoch`.
    pub fn sign_message(&self, epoch: Epoch, message: &[u8]) -> ThresholdSignature {
        let (validators, verified) = &self.transcripts[epoch.0 as usize];
        let randomness = &mut Randomness::from_seed(2);
        let sign_part = |Membership { index, keys }| {
            let shares = verified.decrypt_shares(usize::from(index), keys.expose_decryption_key());
            (usize::from(index), shares.expect("the key is the member's").sign(message, randomness))
        };
        let parts: Vec<_> =
            list_memberships(&self.keyring, validators).into_iter().map(sign_part).collect();
        let parts: Vec<_> = parts.iter().map(|(index, part)| (*index, part)).collect();
        verified.combine(message, &parts).expect("all members have signed")
    }

    pub fn sign_checkpoint(&self, checkpoint: Checkpoint) -> SignedCheckpoint {
        let signature = self.sign_message(checkpoint.epoch, &checkpoint.encode_message());
        SignedCheckpoint { checkpoint, signature }
    }
}
