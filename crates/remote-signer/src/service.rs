//! The signer's decisions on handoffs, votes and timeouts. It does no network I/O.
//!
//! The rules for votes are those of [`SafetyRules`], which trusts its caller to have verified the
//! certificates. This module verifies them against the set that the handoffs from genesis name. No
//! response is returned before the record that covers it is durable.
//!
//! A key that `keys prune` has removed stays in memory for at least three epochs, or until a
//! restart.

use std::collections::{BTreeMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::time::Instant;

use handoff_crypto::CryptoError;
use handoff_signer::{
    Anchor, Keyring, Membership, Reservation, SafetyRules, Seed, TermProof, VoteRequest, Voter,
};
use handoff_types::limits::MAX_KEYRING_KEYS;
use handoff_types::{
    Certificate, CertificateError, ChainId, Epoch, EpochKey, GenesisSpec, Hash, Lineage,
    ProtocolVersion, PublicKey, Round, SafetyRecord, SignedHandoff, Term, ValidatorSet,
    VersionError, VersionRange, VoteDomains,
};
use parking_lot::Mutex;

use crate::RecordFile;
use crate::dkg_rules::LoadedTranscript;
use crate::lease::LeaseTable;
use crate::metrics::Metrics;
use crate::protocol::{
    ConsensusRequest, EpochStart, ExportedIdentity, MAX_HANDOFFS_PER_REQUEST, Response,
    SignedVotes, SignerStatus,
};
use crate::record::{SignerRecord, TrustedEpoch};
use crate::retired_epochs::RetiredEpoch;

/// A pending key is in the set after at most two epoch starts, and the signer may be one behind.
const REMOVED_KEY_EPOCH_COUNT: u64 = 3;

#[derive(Debug, thiserror::Error)]
pub(crate) enum Refusal {
    #[error("the request is for epoch {actual}, and the signer is in epoch {trusted}")]
    Epoch { trusted: Epoch, actual: Epoch },
    #[error("the node is in generation {actual}, and the signer in generation {trusted}")]
    Generation { trusted: u64, actual: u64 },
    #[error("the {name} is {actual}, expected {expected}")]
    Mismatch { name: &'static str, expected: Hash, actual: Hash },
    #[error(
        "{0}, so the node's chain contradicts the signer's record. If this node has applied a \
         recovery plan with a loss, replace signer.record; otherwise the node may be compromised. See \"A remote \
         signer fails\" in the runbook"
    )]
    OtherHistory(Box<Self>),
    #[error(
        "`handoff recover report --seal` has sealed the signer, so it signs nothing on this chain"
    )]
    Sealed,
    #[error("another node holds the lease")]
    Standby,
    #[error("the validator set names no key of the signer")]
    NotMember,
    #[error("a request has {count} {name}, expected at most {max_count}")]
    TooMany { name: &'static str, count: usize, max_count: usize },
    #[error(
        "the safety rules forbid it in epoch {epoch}, with a last vote in round {last_voted_round} \
         and abandoned term {abandoned_term}"
    )]
    Unsafe { epoch: Epoch, last_voted_round: Round, abandoned_term: Term },
    #[error("the signer has signed another {0} that is at least as high")]
    Conflict(&'static str),
    #[error("the signer is outdated: {0}")]
    Version(#[from] VersionError),
    #[error("a certificate is invalid: {0}")]
    Certificate(#[from] CertificateError),
    #[error("a handoff or a transcript is invalid: {0}")]
    Crypto(#[from] CryptoError),
}

impl From<Refusal> for Response {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal.to_string())
    }
}

pub(crate) fn check_hash(name: &'static str, expected: Hash, actual: Hash) -> Result<(), Refusal> {
    (actual == expected).then_some(()).ok_or(Refusal::Mismatch { name, expected, actual })
}

/// Like [`check_hash`], for an `expected` hash that the record has from a handoff or an epoch's start.
fn check_recorded_hash(name: &'static str, expected: Hash, actual: Hash) -> Result<(), Refusal> {
    check_hash(name, expected, actual).map_err(|mismatch| Refusal::OtherHistory(mismatch.into()))
}

pub(crate) fn check_chain(expected: ChainId, actual: ChainId) -> Result<(), Refusal> {
    check_hash("chain id", Hash(expected.0), Hash(actual.0))
}

pub(crate) fn check_version(version: ProtocolVersion) -> Result<(), Refusal> {
    Ok(VersionRange::SUPPORTED.check_implemented(version)?)
}

fn check_count(name: &'static str, count: usize, max_count: usize) -> Result<(), Refusal> {
    (count <= max_count).then_some(()).ok_or(Refusal::TooMany { name, count, max_count })
}

pub(crate) struct State {
    pub record: SignerRecord,
    pub file: RecordFile,
    pub trusting_period_ms: u64,
    keyring: Keyring,
    /// The keys of `keyring` that have left the key file, each with the epochs started since.
    removed_keys: BTreeMap<PublicKey, u64>,
    identities: Vec<ExportedIdentity>,
    pub key_file_error: Option<String>,
    /// See [`crate::protocol::Lease::is_record_current`].
    pub is_record_current: bool,
    boot_id: Option<String>,
    /// After a restart, a node sends the lineage and the trusted epochs' starts again.
    pub lineage: Lineage,
    pub started_epochs: BTreeMap<Epoch, EpochStart>,
}

/// An error from a method means that the record cannot be written. The process must then stop.
pub struct SigningService {
    pub(crate) chain_id: ChainId,
    pub(crate) state: Mutex<State>,
    /// The most recently used one is last.
    pub(crate) transcripts: Mutex<VecDeque<Arc<LoadedTranscript>>>,
    pub(crate) leases: Mutex<LeaseTable>,
    pub(crate) started_at: Instant,
    pub(crate) metrics: Metrics,
}

enum Decision {
    Respond(Response),
    Sign(Reservation),
}

impl SigningService {
    pub fn new(spec: &GenesisSpec, file: RecordFile, seeds: &[Seed]) -> Self {
        let state = State {
            record: file.get_record().clone(),
            file,
            trusting_period_ms: spec.parameters.trusting_period_ms,
            keyring: Keyring(Vec::new()),
            removed_keys: BTreeMap::new(),
            identities: Vec::new(),
            key_file_error: None,
            is_record_current: false,
            boot_id: crate::read_boot_id(),
            lineage: Lineage::default(),
            started_epochs: BTreeMap::new(),
        };
        let service = Self {
            chain_id: spec.get_chain_id(),
            state: Mutex::new(state),
            transcripts: Mutex::default(),
            leases: Mutex::default(),
            started_at: Instant::now(),
            metrics: Metrics::default(),
        };
        service.set_seeds(seeds);
        service
    }

    /// Follows a change of the key file. A key that a set may name stays until a restart.
    pub fn set_seeds(&self, seeds: &[Seed]) {
        self.set_marked_seeds(seeds, &[]);
    }

    /// Like [`Self::set_seeds`]. `generated_keys` are the identities that were generated for this record.
    pub fn set_marked_seeds(&self, seeds: &[Seed], generated_keys: &[PublicKey]) {
        let keyring: Keyring = seeds.iter().map(Seed::derive_online_keys).collect();
        let identities = seeds.iter().zip(&keyring.0).map(|(seed, keys)| ExportedIdentity {
            keys: keys.get_public_keys().clone(),
            identity_seed: *seed.derive_identity_seed(),
            is_generated: generated_keys.contains(&keys.get_public_keys().identity_key),
        });
        let identities = identities.collect();
        let state = &mut *self.state.lock();
        state.merge_keyring(&keyring);
        // A key that has left the key file may sign elsewhere.
        state.record.covered_keys.retain(|identity| keyring.has_identity(identity));
        (state.identities, state.key_file_error) = (identities, None);
    }

    /// Replaces the value of [`crate::read_boot_id`], by which nodes recognize their own machine.
    pub fn set_boot_id(&self, boot_id: String) {
        self.state.lock().boot_id = Some(boot_id);
    }

    /// Reports to the nodes that the key file is unusable, until [`Self::set_seeds`].
    pub fn set_key_file_error(&self, error: String) {
        self.state.lock().key_file_error = Some(error);
    }

    /// Handles the requests in order, with one sync for all of them.
    pub fn handle_consensus_requests(
        &self,
        requests: Vec<ConsensusRequest>,
    ) -> io::Result<Vec<Response>> {
        let state = &mut *self.state.lock();
        let mut rules = state.build_rules();
        let decide = |request| {
            let decision = state.decide_request(self.chain_id, &mut rules, request);
            decision.unwrap_or_else(|refusal| Decision::Respond(refusal.into()))
        };
        let decisions: Vec<_> = requests.into_iter().map(decide).collect();
        let (safety, sync_id) = rules.take_sync_request().expect("new rules request a sync");
        state.record.safety = SafetyRecord { covered_keys: None, ..safety };
        state.file.write_record(&state.record)?;
        rules.complete_sync(sync_id);
        let respond = |decision| match decision {
            Decision::Respond(response) => response,
            Decision::Sign(reservation) => match rules.sign_reservation(&reservation) {
                Some(signature) => Response::Signature(signature),
                None => Refusal::Conflict("epoch").into(),
            },
        };
        Ok(decisions.into_iter().map(respond).collect())
    }
}

impl State {
    /// The record is never replaced by an older one, so it covers every key without a recovery.
    fn build_rules(&self) -> SafetyRules {
        let identities: Vec<_> = self.keyring.iter_identities().collect();
        let mut rules = SafetyRules::new(self.record.safety.clone(), &identities);
        rules.resume_from_record();
        rules
    }

    /// Adds the keys of `loaded`, and marks the others as removed.
    fn merge_keyring(&mut self, loaded: &Keyring) {
        let identities: Vec<_> = self.keyring.iter_identities().collect();
        self.removed_keys = (identities.iter())
            .filter(|identity| !loaded.has_identity(identity))
            .map(|identity| (*identity, self.removed_keys.get(identity).copied().unwrap_or(0)))
            .collect();
        let added = loaded
            .0
            .iter()
            .filter(|keys| !identities.contains(&keys.get_public_keys().identity_key));
        self.keyring.0.extend(added.cloned());
        self.drop_removed_keys();
    }

    /// The signer does not know the frozen and the pending set. So it keeps a removed key for
    /// [`REMOVED_KEY_EPOCH_COUNT`] epochs, and until a started set names a newer key instead.
    fn drop_removed_keys(&mut self) {
        let identities: Vec<_> = self.keyring.iter_identities().collect();
        let (mut is_replaced, mut unnamed_count) = (false, 0);
        for identity in identities.iter().rev() {
            if self
                .started_epochs
                .values()
                .any(|start| start.validators.find_identity(identity).is_some())
            {
                is_replaced = true;
            } else if let Some(epoch_count) = self.removed_keys.get(identity) {
                let has_expired = is_replaced && *epoch_count >= REMOVED_KEY_EPOCH_COUNT;
                if has_expired || unnamed_count == MAX_KEYRING_KEYS {
                    self.keyring.0.retain(|keys| keys.get_public_keys().identity_key != *identity);
                    self.removed_keys.remove(identity);
                } else {
                    unnamed_count += 1;
                }
            }
        }
    }

    pub fn list_exported_identities(&self) -> impl Iterator<Item = PublicKey> {
        self.identities.iter().map(|identity| identity.keys.identity_key)
    }

    pub fn refuse_epoch(&self, actual: Epoch) -> Refusal {
        Refusal::Epoch { trusted: self.record.newest_epoch.epoch, actual }
    }

    pub fn get_epoch(&self, epoch: Epoch) -> Result<&TrustedEpoch, Refusal> {
        self.record.find_epoch(epoch).ok_or_else(|| self.refuse_epoch(epoch))
    }

    fn check_unsealed(&self) -> Result<(), Refusal> {
        if self.record.is_sealed { Err(Refusal::Sealed) } else { Ok(()) }
    }

    pub fn find_membership(&self, validators: &ValidatorSet) -> Result<Membership, Refusal> {
        self.check_unsealed()?;
        self.keyring.find_membership(validators).ok_or(Refusal::NotMember)
    }

    fn decide_request(
        &mut self,
        chain_id: ChainId,
        rules: &mut SafetyRules,
        request: ConsensusRequest,
    ) -> Result<Decision, Refusal> {
        match request {
            ConsensusRequest::Vote { epoch, request } => {
                return self.decide_vote(chain_id, rules, epoch, *request);
            }
            ConsensusRequest::IdentityKeys => {
                return Ok(Decision::Respond(Response::IdentityKeys(self.identities.clone())));
            }
            ConsensusRequest::Follow { lineage, recovery_proof, handoffs, epochs } => {
                self.check_unsealed()?;
                check_count("handoffs", handoffs.len(), MAX_HANDOFFS_PER_REQUEST)?;
                check_count("epochs", epochs.len(), 2)?;
                self.record.safety =
                    SafetyRecord { covered_keys: None, ..rules.get_record().clone() };
                if self.follow_lineage(chain_id, lineage, recovery_proof.as_ref(), &epochs)? {
                    *rules = self.build_rules();
                }
                handoffs.iter().try_for_each(|handoff| self.follow_handoff(chain_id, handoff))?;
                // The newest is first, so that a refusal of the ending epoch does not affect it.
                epochs.into_iter().rev().try_for_each(|start| self.start_epoch(start))?;
                self.drop_removed_keys();
            }
            ConsensusRequest::Seal { report_hash } => {
                self.record.is_sealed = true;
                tracing::warn!("sealed the record, so the signer signs nothing more on this chain");
                let seals = self.keyring.sign_seals(&report_hash);
                return Ok(Decision::Respond(Response::Seals(seals)));
            }
            ConsensusRequest::OfferRecord { generation_number, record } => {
                self.record.safety =
                    SafetyRecord { covered_keys: None, ..rules.get_record().clone() };
                self.merge_offered_record(chain_id, generation_number, *record)?;
                rules.merge_record(&self.record.safety);
            }
            ConsensusRequest::SignedVotes => {
                let (generation_number, record) =
                    (self.record.generation_number, rules.get_record().clone());
                let votes = SignedVotes { generation_number, record };
                return Ok(Decision::Respond(Response::SignedVotes(votes.into())));
            }
            ConsensusRequest::CoveredKeys => {
                let keys = self.record.covered_keys.clone();
                return Ok(Decision::Respond(Response::CoveredKeys(keys)));
            }
            ConsensusRequest::Status => {}
        }
        Ok(Decision::Respond(Response::Status(SignerStatus {
            keys: self.identities.iter().map(|identity| identity.keys.clone()).collect(),
            key_file_error: self.key_file_error.clone(),
            trusted_epoch: self.record.newest_epoch.epoch,
            generation_number: self.record.generation_number,
            progress: rules.get_record().get_progress(),
            boot_id: self.boot_id.clone(),
            has_standby: self.record.has_standby,
            started_epochs: self.started_epochs.keys().copied().collect(),
        })))
    }

    /// Ignores a handoff that the signer has passed.
    fn follow_handoff(
        &mut self,
        chain_id: ChainId,
        handoff: &SignedHandoff,
    ) -> Result<(), Refusal> {
        let TrustedEpoch { epoch, group_key, statement_hash, .. } = self.record.newest_epoch;
        let SignedHandoff { statement, signature } = handoff;
        if statement.epoch <= epoch {
            return Ok(());
        }
        if statement.epoch != epoch.next() {
            return Err(self.refuse_epoch(statement.epoch));
        }
        check_chain(chain_id, statement.chain_id)?;
        check_recorded_hash("previous statement", statement_hash, statement.previous_hash)?;
        EpochKey { chain_id, epoch, group_key }.verify(&statement.encode_message(), signature)?;
        let previous = std::mem::replace(&mut self.record.newest_epoch, statement.into());
        let retired = RetiredEpoch { trusted: previous, retired_at_ms: statement.timestamp_ms };
        if let Err(error) = self.file.retired_epochs.write_epoch(&retired) {
            tracing::warn!(%epoch, %error, "cannot store the key of a retired epoch");
        }
        self.record.previous_epoch = Some(retired.trusted);
        self.started_epochs.retain(|started, _| *started >= epoch);
        tracing::info!(epoch = %statement.epoch, "verified a handoff");
        Ok(())
    }

    /// Ignores an epoch that the signer has passed or has yet to reach.
    fn start_epoch(&mut self, start: EpochStart) -> Result<(), Refusal> {
        let EpochStart { epoch, ref validators, start_block_hash, .. } = start;
        let Some(trusted) = self.record.find_epoch_mut(epoch) else { return Ok(()) };
        check_recorded_hash("validator set", trusted.validator_set_hash, validators.get_hash())?;
        let expected = *trusted.start_block_hash.get_or_insert(start_block_hash);
        check_recorded_hash("start block", expected, start_block_hash)?;
        if self.started_epochs.insert(epoch, start).is_none() {
            self.removed_keys.values_mut().for_each(|epoch_count| *epoch_count += 1);
        }
        Ok(())
    }

    fn decide_vote(
        &self,
        chain_id: ChainId,
        rules: &mut SafetyRules,
        epoch: Epoch,
        request: VoteRequest,
    ) -> Result<Decision, Refusal> {
        self.check_unsealed()?;
        let statement_hash = self.get_epoch(epoch)?.statement_hash;
        let EpochStart { ref validators, start_block_hash, protocol_version, .. } =
            *self.started_epochs.get(&epoch).ok_or_else(|| self.refuse_epoch(epoch))?;
        check_version(protocol_version)?;
        let membership = self.find_membership(validators)?;
        let domains =
            VoteDomains::new(chain_id, epoch, statement_hash, protocol_version, &self.lineage);
        let voter = Voter { domains, epoch, start_block_hash, membership };
        let record = rules.find_voting_record(&voter).ok_or_else(|| self.refuse_epoch(epoch))?;
        let (last_voted_round, abandoned_term) = (record.last_voted_round, record.abandoned_term);
        let refuse_as_unsafe = || Refusal::Unsafe { epoch, last_voted_round, abandoned_term };
        let verify_certificate = |certificate: &Certificate| {
            let is_known = record.lock.as_ref() == Some(certificate)
                || *certificate == Certificate::for_epoch_start(epoch, start_block_hash);
            if is_known { Ok(()) } else { certificate.verify(&voter.domains, validators) }
        };
        match rules.find_term_proof(&voter, &request).ok_or_else(refuse_as_unsafe)? {
            TermProof::Record => {}
            TermProof::Certificate(certificate) => verify_certificate(certificate)?,
            TermProof::Timeout(timeout) => timeout.verify(&voter.domains, validators)?,
        }
        let reservation = match request {
            VoteRequest::Complaint { term } => rules.reserve_complaint(&voter, term),
            VoteRequest::Prepare(request) => {
                match rules.find_anchor(&voter, &request).ok_or_else(refuse_as_unsafe)? {
                    Anchor::LastVote => {}
                    Anchor::Certificate(certificate) => verify_certificate(certificate)?,
                    Anchor::Timeout(timeout, parent) => {
                        timeout.verify(&voter.domains, validators)?;
                        verify_certificate(parent)?;
                    }
                }
                rules.reserve_prepare_vote(&voter, *request)
            }
            VoteRequest::Commit(certificate) => {
                verify_certificate(&certificate)?;
                rules.reserve_commit_vote(&voter, &certificate)
            }
            VoteRequest::Timeout { term, highest, previous } => {
                if let Some(lock) = &record.lock
                    && lock.get_round() > highest.get_round()
                {
                    return Ok(Decision::Respond(Response::Locked(Box::new(lock.clone()))));
                }
                verify_certificate(&highest)?;
                rules.reserve_timeout(&voter, term, &highest, previous.as_ref())
            }
        };
        reservation.map(Decision::Sign).ok_or_else(refuse_as_unsafe)
    }
}
