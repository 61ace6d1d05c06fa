//! The chain of trust from this node's own state to a peer's manifest.
//!
//! Each attempt starts from the local state, so nothing that one peer sent constrains the next.

use std::num::NonZeroUsize;

use handoff_chain::Manifest;
use handoff_epoch::get_trusted_at_ms;
use handoff_types::*;
use handoff_verifier::{
    FormatVersion, MAX_CLOCK_DRIFT_MS, TrustedEpoch, TrustedState, VerifyError,
};

use crate::server::HANDOFF_PAGE_LENGTH;
use crate::{InitialStateOffer, Offer, ProgressEvidence};

/// Bounds the handoffs that wait for `trusted_hash`: 15 years of two-hour epochs, or 30 MB.
const MAX_UNVERIFIED_HANDOFFS: usize = 1 << 16;

#[derive(Debug, thiserror::Error)]
pub enum OfferError {
    #[error(transparent)]
    Proof(#[from] VerifyError),
    #[error("the manifest has hash {actual}, expected {expected}")]
    Manifest { expected: Hash, actual: Hash },
    #[error("the state has protocol version {0}, which this program lacks")]
    UnknownVersion(ProtocolVersion),
    #[error("the initial state does not have the trusted hash")]
    StateHash,
    #[error("the history of the trusted state lacks this node's epoch")]
    Unlinked,
    #[error("the page does not continue from epoch {0}")]
    NoProgress(Epoch),
    #[error("the offer has {0} handoffs, expected fewer than {HANDOFF_PAGE_LENGTH}")]
    HandoffCount(usize),
    #[error(transparent)]
    Snapshot(#[from] handoff_chain::SnapshotError),
    #[error("the state is of generation {actual}, after the branch of generation {expected}")]
    Generation { expected: u64, actual: u64 },
}

pub struct TrustChain {
    state: TrustedState,
    /// The operator's hash, while the trust has expired and no handoff has matched it.
    awaited_hash: Option<TrustedHash>,
    unverified: Vec<SignedHandoff>,
    evidence: Vec<ProgressEvidence>,
}

impl TrustChain {
    pub fn new(
        spec: &GenesisSpec,
        view: &EpochState,
        head: &ChainHead,
        trusted_hash: Option<TrustedHash>,
        now_ms: u64,
    ) -> Self {
        let EpochSummary { epoch, group_key, validator_set_hash, .. } = view.summary;
        let statement_hash = view.compute_statement_hash();
        let trusted_statement_hash = trusted_hash.map(|hash| hash.statement_hash);
        let state = TrustedState {
            format_version: FormatVersion,
            chain_id: view.session.chain_id,
            trusting_period_ms: spec.parameters.trusting_period_ms,
            trusted_at_ms: get_trusted_at_ms(spec, view, head, trusted_statement_hash, now_ms),
            current: TrustedEpoch { epoch, group_key, validator_set_hash, statement_hash },
            next: None,
            checkpoint: None,
            history: Default::default(),
        };
        let awaited_hash = trusted_hash.filter(|_| now_ms >= state.get_expiry_ms());
        Self { state, awaited_hash, unverified: Vec::new(), evidence: Vec::new() }
    }

    /// Why no signature is accepted, if that is so.
    pub fn find_expiry(&self, now_ms: u64) -> Option<VerifyError> {
        let (epoch, expired_at_ms) = (self.state.current.epoch, self.state.get_expiry_ms());
        (now_ms >= expired_at_ms).then_some(VerifyError::TrustExpired {
            epoch,
            expired_at_ms,
            now_ms,
        })
    }

    pub fn get_awaited_hash(&self) -> Option<TrustedHash> {
        self.awaited_hash
    }

    /// The epoch after which the next page of handoffs starts.
    pub fn get_last_epoch(&self) -> Epoch {
        Epoch(self.state.get_latest().epoch.0 + self.unverified.len() as u64)
    }

    /// Returns what was verified since the last call: each handoff, and the checkpoint.
    pub fn take_evidence(&mut self) -> Vec<ProgressEvidence> {
        std::mem::take(&mut self.evidence)
    }

    /// Adds a page that is not the last.
    pub fn extend_page(&mut self, page: Vec<SignedHandoff>, now_ms: u64) -> Result<(), OfferError> {
        let epoch = self.get_last_epoch();
        match self.verify_handoffs(page, now_ms) {
            Err(VerifyError::UnknownTrustedHash(_))
                if self.unverified.len() < MAX_UNVERIFIED_HANDOFFS => {}
            result => result?,
        }
        if self.get_last_epoch() > epoch { Ok(()) } else { Err(OfferError::NoProgress(epoch)) }
    }

    fn verify_handoffs(
        &mut self,
        page: Vec<SignedHandoff>,
        now_ms: u64,
    ) -> Result<(), VerifyError> {
        let first_epoch = self.state.get_latest().epoch.next();
        self.unverified.extend(page);
        let timestamps = self.unverified.iter().map(|handoff| handoff.statement.timestamp_ms);
        let now_ms = timestamps.fold(now_ms, advance_time);
        if let Some(hash) = self.awaited_hash {
            self.state = self.state.restore_trust(&self.unverified, hash.statement_hash, now_ms)?;
            self.awaited_hash = None;
        }
        let handoffs = std::mem::take(&mut self.unverified);
        self.state = self.state.verify_handoffs(&handoffs, now_ms, NonZeroUsize::MIN)?;
        // The verifier may skip a handoff of a known epoch, so only those in sequence count.
        let epochs = first_epoch.0..;
        let verified = handoffs.iter().zip(epochs);
        let verified = verified
            .take_while(|(handoff, epoch)| handoff.statement.epoch.0 == *epoch)
            .map(|(handoff, _)| handoff);
        self.evidence.extend(verified.cloned().map(ProgressEvidence::Handoff));
        Ok(())
    }

    /// Verifies the handoffs, then the checkpoint, then the manifest.
    pub fn verify_offer(&mut self, offer: &Offer, now_ms: u64) -> Result<(), OfferError> {
        self.verify_handoffs(offer.handoffs.clone(), now_ms)?;
        let handoff_times = offer.handoffs.iter().map(|handoff| handoff.statement.timestamp_ms);
        let now_ms = handoff_times
            .chain([offer.checkpoint.checkpoint.timestamp_ms])
            .fold(now_ms, advance_time);
        self.state = self.state.verify_checkpoint(&offer.checkpoint, now_ms)?;
        self.evidence.push(ProgressEvidence::Checkpoint(offer.checkpoint.clone()));
        check_manifest(&offer.manifest, &offer.checkpoint.checkpoint)
    }

    /// Verifies the checkpoint and the lineage by the operator's state hash, then the manifest.
    pub fn verify_initial_state(&self, offer: &InitialStateOffer) -> Result<(), OfferError> {
        let is_trusted = self.awaited_hash.is_some_and(|hash| {
            hash == TrustedHash::with_state(hash.statement_hash, &offer.checkpoint, &offer.lineage)
        });
        if !is_trusted {
            return Err(OfferError::StateHash);
        }
        check_manifest(&offer.manifest, &offer.checkpoint)
    }
}

/// Returns the time at which to verify a proof with `timestamp_ms`. A proof from the future shows that
/// this node's clock is slow, as a block would. A later time can only make more keys expire.
fn advance_time(now_ms: u64, timestamp_ms: u64) -> u64 {
    now_ms.max(timestamp_ms.saturating_sub(MAX_CLOCK_DRIFT_MS))
}

fn check_manifest(manifest: &[u8], checkpoint: &Checkpoint) -> Result<(), OfferError> {
    let (expected, actual) = (checkpoint.state_root, Manifest::hash_encoding(manifest));
    if actual == expected { Ok(()) } else { Err(OfferError::Manifest { expected, actual }) }
}

/// Tells the operator of a node whose trust has expired which value to pass as `--trusted-hash`.
/// `awaited_hash` is the present value, which no response has matched.
pub fn describe_expiry(expiry: &VerifyError, awaited_hash: Option<TrustedHash>) -> String {
    let cause = match awaited_hash {
        None => expiry.to_string(),
        Some(TrustedHash { statement_hash, state_hash: None }) => format!(
            "no peer has offered a signed checkpoint of the epoch that has the hash \
             {statement_hash}, or of a later one"
        ),
        Some(hash) => format!(
            "no peer has offered the state that has the hash {hash}, or a later signed checkpoint"
        ),
    };
    format!(
        "{cause}. Restart this node with --trusted-hash and the whole trusted_hash that `handoff \
         trusted-hash` prints for a node that you trust. If the chain has stopped, add \
         --allow-not-ready, ask a node with the highest local_epoch and keep that node running"
    )
}
