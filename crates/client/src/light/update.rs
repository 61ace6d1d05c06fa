//! Fetches one provider's proof, and verifies it against the trusted state alone.

use handoff_api::ErrorCode;
use handoff_types::{BalanceProof, Epoch, Receipt, SignedCheckpoint, SignedHandoff};
use handoff_verifier::{
    Evidence, HandoffHistory, TrustedState, VerifyError, get_consistency_sizes, verify_consistency,
};

use super::error::{LightClientError, Result, create_stale_error, replace_not_found};
use super::pages::{PageReader, fetch_checkpoint, fetch_page};
use super::{LightClient, get_thread_count, run_blocking};
use crate::{ClientError, NodeClient, get_unix_time_ms};

/// What one provider has proved. The proofs remain comparable even if a later step fails.
#[derive(Clone)]
pub(super) struct Update<'a> {
    pub provider: &'a NodeClient,
    /// They are consecutive, and begin after the trusted state's latest epoch.
    pub handoffs: Vec<SignedHandoff>,
    pub checkpoint: Option<SignedCheckpoint>,
    pub state: TrustedState,
    /// The verified handoffs of the provider's history, which determine its generation.
    pub history: HandoffHistory,
    /// Whether `history` has another handoff than the trusted one.
    pub is_fork: bool,
    /// Whether the provider has proved that its log and the trusted log do not diverge.
    pub is_consistent: bool,
    /// The epoch that the provider's checkpoint names. It is unverified.
    pub claimed_epoch: Option<Epoch>,
    /// The provider responded with `not_found`, but its checkpoint did not verify.
    pub is_not_found_discarded: bool,
}

/// An update, and its proof or the cause of its failure.
pub(super) type UpdateResult<'a, T> = (Update<'a>, Result<T>);

/// A response that is valid only with its checkpoint.
pub(super) trait Proof {
    /// Whether the caller relies on the checkpoint even if it does not advance the trusted state.
    const IS_RETURNED: bool = true;

    fn get_checkpoint(&self) -> &SignedCheckpoint;

    /// `state` has verified the checkpoint.
    fn verify_content(&self, state: &TrustedState) -> Result<()>;
}

impl Proof for SignedCheckpoint {
    const IS_RETURNED: bool = false;

    fn get_checkpoint(&self) -> &SignedCheckpoint {
        self
    }

    fn verify_content(&self, _: &TrustedState) -> Result<()> {
        Ok(())
    }
}

impl Proof for Receipt {
    fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.checkpoint
    }

    fn verify_content(&self, state: &TrustedState) -> Result<()> {
        Ok(state.verify_receipt(self, get_unix_time_ms()).map(drop)?)
    }
}

impl Proof for BalanceProof {
    fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.checkpoint
    }

    fn verify_content(&self, state: &TrustedState) -> Result<()> {
        Ok(state.verify_balance(self, get_unix_time_ms()).map(drop)?)
    }
}

impl Update<'_> {
    pub fn get_log_size(&self) -> Option<u64> {
        self.checkpoint.as_ref().map(|signed| signed.checkpoint.log_size)
    }

    /// Verifies each page before it requests the next, so a provider cannot send an endless chain.
    async fn advance_to_checkpoint(&mut self, signed: &SignedCheckpoint) -> Result<()> {
        let (epoch, mut reader) = (signed.checkpoint.epoch, PageReader::new(self.provider));
        self.claimed_epoch = Some(epoch);
        while self.state.get_latest().epoch < epoch {
            let page = reader.fetch_page(self.state.get_latest().epoch.next(), epoch).await?;
            let (state, handoffs) = (self.state.clone(), page.handoffs.clone());
            let verify =
                move || state.verify_handoffs(&handoffs, get_unix_time_ms(), get_thread_count());
            let state = run_blocking(verify).await?;
            self.history.append_handoffs(&self.state, &page.handoffs);
            self.history.add_preimages(&page.preimages);
            self.handoffs.extend(page.handoffs);
            self.state = state;
        }
        self.state = self.state.verify_checkpoint(signed, get_unix_time_ms())?;
        self.checkpoint = Some(signed.clone());
        Ok(())
    }
}

/// Verifies that the logs of two verified checkpoints do not diverge.
pub(super) async fn check_log(
    provider: &NodeClient,
    known: &SignedCheckpoint,
    signed: &SignedCheckpoint,
) -> Result<()> {
    let sizes = get_consistency_sizes(&known.checkpoint, &signed.checkpoint);
    let Some((old_size, new_size)) = sizes else { return Ok(()) };
    let proof = match provider.get_consistency_proof(old_size, new_size).await {
        Err(error) if error.get_code() == Some(ErrorCode::Pruned) => {
            return Err(LightClientError::PrunedLog { log_size: old_size });
        }
        result => replace_not_found(provider, "consistency proof", result)?.proof,
    };
    verify_consistency(&known.checkpoint, &signed.checkpoint, &proof).map_err(|error| {
        Evidence::from_logs(known, signed, proof).map_or(error.into(), LightClientError::Conflict)
    })
}

impl LightClient {
    pub(super) async fn fetch_update<'a, T: Proof>(
        &self,
        provider: &'a NodeClient,
        request: impl Future<Output = Result<T>>,
    ) -> UpdateResult<'a, T> {
        let mut update = Update {
            provider,
            handoffs: Vec::new(),
            checkpoint: None,
            state: self.state.clone(),
            history: self.history.clone(),
            is_fork: false,
            is_consistent: false,
            claimed_epoch: None,
            is_not_found_discarded: false,
        };
        let verification = async {
            let proof = match request.await {
                Ok(proof) => proof,
                Err(error) => return Err(self.diagnose_refusal(&mut update, error).await),
            };
            let signed = proof.get_checkpoint();
            self.verify_checkpoint(&mut update, signed).await?;
            proof.verify_content(&update.state)?;
            // A provider that lags changes nothing, and cannot prove anything about a longer log.
            if let Some(known) = &self.state.checkpoint
                && (T::IS_RETURNED || update.state != self.state)
            {
                check_log(provider, known, signed).await?;
                update.is_consistent = true;
            }
            Ok(proof)
        };
        let result = verification.await;
        (update, result)
    }

    /// A provider may lack an entry or an account because it has another history. So its newest
    /// checkpoint is added to `update`, to be compared in place of the refused proof. If that
    /// checkpoint is unavailable or invalid, the cause replaces a `not_found`.
    async fn diagnose_refusal(
        &self,
        update: &mut Update<'_>,
        error: LightClientError,
    ) -> LightClientError {
        use LightClientError::{OldCheckpoint, Request};
        if !matches!(error, Request(ClientError::Api(_)) | OldCheckpoint { .. }) {
            return error;
        }
        let verification = async {
            let signed = fetch_checkpoint(update.provider).await?.decode()?;
            self.verify_checkpoint(update, &signed).await?;
            let is_recovered =
                update.history.get_generation_number() > self.history.get_generation_number();
            match &self.state.checkpoint {
                Some(known) if is_recovered => check_log(update.provider, known, &signed).await,
                _ => Ok(()),
            }
        };
        if let Err(cause) = verification.await {
            update.is_not_found_discarded = error.has_code(ErrorCode::NotFound);
            if update.is_not_found_discarded || matches!(cause, LightClientError::Conflict(_)) {
                return cause;
            }
        }
        error
    }

    /// Advances `update` to `signed`. A failure distinguishes a fork and a lagging provider from an
    /// invalid proof.
    async fn verify_checkpoint(
        &self,
        update: &mut Update<'_>,
        signed: &SignedCheckpoint,
    ) -> Result<()> {
        let cause = match update.advance_to_checkpoint(signed).await {
            Err(LightClientError::Verify(cause)) => cause,
            result => return result,
        };
        update.history.truncate_after(signed.checkpoint.epoch);
        let known = self.state.checkpoint.as_ref();
        let evidence = match cause {
            VerifyError::TrustExpired { .. } => None,
            // The verifier returns this error only for a valid signature.
            VerifyError::ConflictingCheckpoint { .. } => {
                known.and_then(|known| Evidence::from_checkpoints(known, signed))
            }
            _ => (self.fetch_fork(update).await)
                .or_else(|| self.history.find_checkpoint_conflict(known?, signed)),
        };
        // A lagging provider's checkpoint precedes the trusted one. A restored chain's does not.
        let is_restored = known.is_some_and(|known| {
            known.checkpoint.epoch > signed.checkpoint.epoch
                && known.checkpoint.timestamp_ms < signed.checkpoint.timestamp_ms
        });
        Err(match (evidence, cause) {
            (Some(evidence), _) => LightClientError::Conflict(evidence),
            (None, VerifyError::RetiredKey { epoch, current_epoch }) if !is_restored => {
                create_stale_error(
                    update.provider,
                    format!("has a checkpoint of epoch {epoch}, expected at least {current_epoch}"),
                )
            }
            (None, cause) => cause.into(),
        })
    }

    /// Compares the provider's handoffs with the trusted history. A fork replaces `update.history`.
    pub(super) async fn fetch_fork(&self, update: &mut Update<'_>) -> Option<Evidence> {
        let (first, last) = self.history.get_epoch_range()?.into_inner();
        let mut page = fetch_page(update.provider, first, last).await.ok()?;
        // A later handoff of the fork may have a higher generation.
        if let Some(epoch) = update.claimed_epoch.filter(|epoch| *epoch > last) {
            let later = fetch_page(update.provider, last.next(), epoch).await.unwrap_or_default();
            page.handoffs.extend(later.handoffs);
            page.preimages.extend(later.preimages);
        }
        let (state, history) = (self.state.clone(), self.history.clone());
        let find_fork =
            move || history.find_fork(&state, &page.handoffs, &page.preimages, get_thread_count());
        let fork = run_blocking(find_fork).await?;
        (update.history, update.is_fork) = (fork.history, true);
        Some(fork.evidence)
    }
}
