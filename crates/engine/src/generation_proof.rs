//! What shows a node of an older generation that a quorum has begun a newer one.

use borsh::{BorshDeserialize, BorshSerialize};
use handoff_chain::Snapshot;
use handoff_types::{Certificate, Epoch, EpochKey, HandoffStatement, Hash, Lineage, RecoveryProof};

/// Each part proves one generation, and through its id every earlier one.
#[derive(Clone, Debug, BorshSerialize, BorshDeserialize)]
pub struct GenerationProof {
    pub lineage: Lineage,
    /// The sender's highest certificate, for a recipient in the same epoch.
    pub certificate: Certificate,
    pub recovery_proof: Option<RecoveryProof>,
    /// The statement that the recipient's operator trusts, and the hash of its transcript.
    pub trusted_statement: Option<(HandoffStatement, Hash)>,
}

impl GenerationProof {
    /// Builds the proof of the node with `lineage` and `state` for a peer in generation `peer_number`.
    pub fn new(
        lineage: &Lineage,
        state: &Snapshot,
        certificate: Certificate,
        peer_number: u64,
    ) -> Self {
        let find_summary = |epoch| state.get_epoch_summary(epoch).cloned();
        let mut recovery_proof = RecoveryProof::build(lineage, peer_number, find_summary);
        // The branch of a generation that `lineage` lacks is unknown.
        if let Some(proof) = &mut recovery_proof
            && !lineage.has_generation(peer_number)
        {
            proof.prepend_handoffs(find_summary);
        }
        Self { lineage: lineage.clone(), certificate, recovery_proof, trusted_statement: None }
    }

    /// Adds the statement with `trusted_hash`, if its epoch has lasted into the trusting period.
    pub fn add_trusted_statement(&mut self, state: &Snapshot, trusted_hash: Hash) {
        let min_start_ms =
            state.get_head().timestamp_ms.saturating_sub(state.get_parameters().trusting_period_ms);
        let mut statement_hash = state.get_view().compute_statement_hash();
        for epoch in (1..=state.get_view().get_epoch().0).rev() {
            let Some(summary) = state.get_epoch_summary(Epoch(epoch)) else { return };
            let Some(handoff) = &summary.handoff else { return };
            if statement_hash == trusted_hash {
                self.trusted_statement = Some((handoff.statement.clone(), summary.transcript_hash));
            }
            if statement_hash == trusted_hash || summary.start_timestamp_ms < min_start_ms {
                return;
            }
            statement_hash = handoff.statement.previous_hash;
        }
    }

    /// Returns the part of `lineage` that the statement with `trusted_hash` names. That needs no key,
    /// and so holds after the node's trust has expired.
    pub fn verify_trusted_statement(&self, trusted_hash: Hash) -> Option<Lineage> {
        let (statement, transcript_hash) = self.trusted_statement.as_ref()?;
        let preimage = self.lineage.find_preimage(statement, *transcript_hash)?;
        (statement.compute_hash() == trusted_hash)
            .then(|| self.lineage.truncate_to(preimage.generation.number))
    }

    /// Returns the longest part of `lineage` that the signatures prove to a node with `state`, whose
    /// trust must not have expired at `now_ms`.
    pub fn verify_lineage(&self, state: &Snapshot, now_ms: u64) -> Option<Lineage> {
        let lineages = [self.verify_certificate(state), self.verify_handoffs(state, now_ms)];
        lineages.into_iter().flatten().max_by_key(Lineage::get_number)
    }

    fn verify_certificate(&self, state: &Snapshot) -> Option<Lineage> {
        let (view, target) = (state.get_view(), self.certificate.get_target());
        let next = view.get_next_epoch().map(|(next, _)| next);
        let live = next.into_iter().chain([view]).find(|live| live.get_epoch() == target.epoch)?;
        let generation = self.lineage.find_generation(target.epoch, target.round)?;
        let domains = live.build_vote_domains(&self.lineage);
        self.certificate.verify(&domains, live.get_validators()).ok()?;
        Some(self.lineage.truncate_to(generation.number))
    }

    fn verify_handoffs(&self, state: &Snapshot, now_ms: u64) -> Option<Lineage> {
        let proof = self.recovery_proof.as_ref()?.skip_known_handoffs(|handoff| {
            let summary = state.get_epoch_summary(handoff.statement.epoch);
            summary
                .and_then(|own| own.handoff.as_ref())
                .is_some_and(|own| own.statement == handoff.statement)
        });
        let epoch = proof.find_signing_epoch()?;
        let group_key = state.get_epoch_summary(epoch)?.group_key;
        let retired_at_ms =
            state.get_epoch_summary(epoch.next()).map_or(now_ms, |next| next.start_timestamp_ms);
        let is_trusted =
            now_ms.saturating_sub(retired_at_ms) < state.get_parameters().trusting_period_ms;
        let key = EpochKey { chain_id: state.get_view().session.chain_id, epoch, group_key };
        is_trusted.then(|| proof.verify(&self.lineage, key))?
    }
}
