//! Learning of a newer generation, and following it or stopping.
//!
//! A node after generation 0 sends each new peer its number. A peer that receives a higher number asks
//! for the [`GenerationProof`]. The generation is proven by that proof's signatures, by a verified
//! snapshot, by the operator's trusted hash, or by validators with more than 1/3 of the stake, one of which is honest.
//!
//! A node whose head the generation may have discarded stops, and deletes nothing. Any other stores
//! its safety record without the discarded locks, then the lineage, and votes again after its nonce.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Bound;

use handoff_chain::Snapshot;
use handoff_storage::JournalRecord;
use handoff_types::{Hash, Lineage, Peer, PublicKey, Threshold, ValidatorSet};

use super::Replica;
use super::epochs::{Environment, LiveEpochs};
use crate::penalties::Sender;
use crate::{GenerationProof, Host, JournalInput, Message, Options, SyncInput};

/// Whether `state` follows the branch of a generation of `lineage`, and does not name it. Such a state
/// is of a discarded history, or cannot be told from one, so no node signs it, or installs it
/// without an operator's hash.
pub(crate) fn lacks_generation(state: &Snapshot, lineage: &Lineage) -> bool {
    let view = state.get_view();
    lineage.discards_head(&view.lineage, view.get_epoch(), state.get_head().round)
}

/// A connected peer's claim to be in a newer generation.
#[derive(Default)]
struct Claim {
    /// Only a requested proof is verified.
    is_proof_requested: bool,
    /// The id of the lineage in the peer's last proof.
    lineage_id: Option<Hash>,
}

pub(super) struct Generations {
    /// The lineage is ahead of that of the state until `Recover` has committed.
    pub lineage: Lineage,
    /// A newer lineage, which waits until the executor is idle.
    proven_lineage: Option<Lineage>,
    /// The connected peers that have been told the number of `lineage`.
    informed_peers: BTreeSet<PublicKey>,
    claims: BTreeMap<PublicKey, Claim>,
    last_requested_peer: PublicKey,
    trusted_hash: Option<Hash>,
}

impl Generations {
    pub fn new(lineage: Lineage, options: &Options) -> Self {
        Self {
            lineage,
            proven_lineage: None,
            informed_peers: BTreeSet::new(),
            claims: BTreeMap::new(),
            last_requested_peer: PublicKey::default(),
            trusted_hash: options.trusted_hash.map(|hash| hash.statement_hash),
        }
    }

    fn build_message(&self) -> Message {
        Message::Generation { number: self.lineage.get_number(), trusted_hash: self.trusted_hash }
    }

    pub fn record_claim(&mut self, peer: PublicKey, number: u64) {
        if number > self.lineage.get_number() {
            self.claims.entry(peer).or_default();
        }
    }

    pub fn remove_peer(&mut self, peer: &Peer) {
        peer.get_identities().iter().for_each(|identity| _ = self.informed_peers.remove(identity));
    }

    pub fn record_proven_lineage(&mut self, lineage: Lineage) {
        if lineage.get_number() > self.proven_lineage.as_ref().unwrap_or(&self.lineage).get_number()
        {
            self.proven_lineage = Some(lineage);
        }
    }

    /// Tells the peers that have connected since the last call the number of a generation after 0.
    pub fn inform_peers(&mut self, host: &mut dyn Host) {
        if self.lineage.get_number() > 0 {
            let peers = BTreeSet::from_iter(host.list_peers());
            let recipients = Vec::from_iter(peers.difference(&self.informed_peers).copied());
            self.build_message().send(&recipients, host);
            self.informed_peers = peers;
        }
    }

    /// Asks the next claimant in turn for its proof. Claims are free, so the rate of these calls
    /// limits what false ones cost.
    pub fn request_proof(&mut self, host: &mut dyn Host) {
        self.claims.retain(|peer, _| host.is_connected(peer));
        let later =
            self.claims.range((Bound::Excluded(self.last_requested_peer), Bound::Unbounded));
        if let Some((&peer, _)) = later.chain(&self.claims).next() {
            self.claims.entry(peer).or_default().is_proof_requested = true;
            self.last_requested_peer = peer;
            self.build_message().send(&[peer], host);
        }
    }

    /// Returns whether the proof of `peer` was requested.
    fn record_proof(&mut self, peer: &PublicKey, lineage: &Lineage) -> bool {
        self.claims.get_mut(peer).is_some_and(|claim| {
            claim.lineage_id = Some(lineage.compute_id());
            std::mem::take(&mut claim.is_proof_requested)
        })
    }

    fn is_claimed_by_honest_validator(&self, lineage: &Lineage, validators: &ValidatorSet) -> bool {
        let lineage_id = Some(lineage.compute_id());
        let claims = self.claims.iter().filter(|(_, claim)| claim.lineage_id == lineage_id);
        let indices = claims.filter_map(|(peer, _)| validators.find_identity(peer));
        validators.sum_stake(indices) >= validators.get_required_stake(Threshold::OneThird)
    }
}

impl Replica {
    pub(super) fn receive_generation_number(
        &mut self,
        sender: &Sender,
        number: u64,
        trusted_hash: Option<Hash>,
        host: &mut dyn Host,
    ) {
        self.generations.record_claim(sender.identity, number);
        let lineage = &self.generations.lineage;
        if number < lineage.get_number() {
            let certificate =
                self.epochs.current.consensus.get_core().get_certificates().highest.clone();
            let mut proof = GenerationProof::new(lineage, &self.chain, certificate, number);
            trusted_hash
                .into_iter()
                .for_each(|hash| proof.add_trusted_statement(&self.chain, hash));
            self.limits.record_response(sender.source, handoff_types::get_encoded_size(&proof));
            Message::GenerationProof(Box::new(proof)).send(&[sender.identity], host);
        }
    }

    pub(super) fn receive_generation_proof(
        &mut self,
        sender: &Sender,
        proof: &GenerationProof,
        host: &dyn Host,
    ) {
        let (now, validators) = (host.get_time(), self.epochs.current.state.get_validators());
        if !self.generations.record_proof(&sender.identity, &proof.lineage) {
            return;
        }
        if let Some(lineage) =
            self.generations.trusted_hash.and_then(|hash| proof.verify_trusted_statement(hash))
        {
            self.generations.record_proven_lineage(lineage);
        }
        if self.has_trust_expired(now) {
            return;
        }
        let lineage =
            match self.generations.is_claimed_by_honest_validator(&proof.lineage, validators) {
                true => Some(proof.lineage.clone()),
                false => proof.verify_lineage(&self.chain, now.wall_ms),
            };
        lineage.into_iter().for_each(|lineage| self.generations.record_proven_lineage(lineage));
    }

    /// The executor must be idle, so that `self.chain` has every committed block.
    pub(super) fn adopt_proven_lineage(&mut self, host: &mut dyn Host) {
        let Some(lineage) = self.generations.proven_lineage.take() else { return };
        let previous = &self.generations.lineage;
        self.forks.check_lineage(&lineage, previous, &self.chain);
        if self.forks.has_conflict() {
            return;
        }
        tracing::warn!(
            generation = lineage.get_number(),
            "the operators have recovered the chain with a loss; this node has executed nothing that \
             they discarded, and follows the new generation"
        );
        let now = host.get_time().monotonic;
        self.safety.discard_history(|epoch, round| {
            lineage.find_generation(epoch, round) != previous.find_generation(epoch, round)
        });
        self.resumption.require_nonce(&mut self.safety, now);
        self.reset_resume_floor();
        self.journal.add_records([JournalRecord::Safety(self.safety.get_record().clone())]);
        self.post_records(None, host);
        host.post(JournalInput::Lineage(lineage.clone()));
        host.post(SyncInput::Lineage(lineage.clone()));

        let environment = Environment {
            keyring: &self.keyring,
            lineage: &lineage,
            safety: &self.safety,
            versions: self.options.versions,
            now,
        };
        let has_shared_cores = self.options.has_shared_cores;
        self.epochs = LiveEpochs::new(&self.chain, Vec::new(), has_shared_cores, environment);
        self.generations = Generations::new(lineage, &self.options);
        self.penalties = Default::default();
        self.status.offered_version = None;
        self.follow_branch();
        self.update_sync_status(host);
    }
}
