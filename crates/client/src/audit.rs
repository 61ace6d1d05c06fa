//! Verifies every transcript and handoff of a chain from public data alone.
//!
//! An audit shows that each group key came from a valid DKG among the validators that the previous
//! key endorsed. It applies no trusting period and does not execute the log.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{self, StreamExt, TryStreamExt};
use handoff_api::{EpochStart, EpochTranscript, MAX_PAGE_SIZE};
use handoff_crypto::CryptoError;
use handoff_types::{
    Amount, ChainId, DecodeError, Epoch, GenerationPreimage, Genesis, GenesisError, GroupKey, Hash,
    KeySession, Randomness, SignedHandoff, ValidatorSet, ValidatorSetError, get_encoded_size,
};
use handoff_verifier::{TrustedEpoch, TrustedState, VerifyError};
use serde::Serialize;

use crate::light::{PageReader, get_thread_count, run_blocking};
use crate::{ClientError, NodeClient};

#[derive(Debug, thiserror::Error)]
pub enum AuditError {
    #[error(transparent)]
    Request(#[from] ClientError),
    #[error(transparent)]
    Decode(#[from] DecodeError),
    #[error(transparent)]
    Genesis(#[from] GenesisError),
    #[error(transparent)]
    Verify(#[from] VerifyError),
    #[error("the validator set of epoch {epoch} is invalid: {cause}")]
    ValidatorSet { epoch: Epoch, cause: ValidatorSetError },
    #[error("the {name} of epoch {epoch} is {actual}, but its handoff statement has {expected}")]
    Mismatch { epoch: Epoch, name: &'static str, expected: String, actual: String },
    #[error("the transcript of epoch {epoch} is invalid: {cause}")]
    Transcript { epoch: Epoch, cause: CryptoError },
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize)]
pub struct AuditedEpoch {
    pub epoch: Epoch,
    pub group_key: GroupKey,
    /// The hash of the epoch's handoff statement, or the genesis hash.
    pub statement_hash: Hash,
    /// The number of the generation that signed the statement. It is 0 before any recovery with a loss.
    pub generation: u64,
    pub validator_count: usize,
    pub dealer_count: usize,
    pub dealer_stake: Amount,
    /// The total stake of the dealers' set.
    pub outgoing_stake: Amount,
    pub transcript_bytes: usize,
}

fn require_equal<T: PartialEq + ToString>(
    epoch: Epoch,
    name: &'static str,
    expected: T,
    actual: T,
) -> Result<(), AuditError> {
    if expected == actual {
        return Ok(());
    }
    let (expected, actual) = (expected.to_string(), actual.to_string());
    Err(AuditError::Mismatch { epoch, name, expected, actual })
}

/// Audits every epoch that had started when the call began, and returns the last.
///
/// Passes each verified epoch to `report_progress`, in order.
pub async fn audit_chain(
    genesis: &Genesis,
    provider: &NodeClient,
    report_progress: impl FnMut(&AuditedEpoch),
) -> Result<AuditedEpoch, AuditError> {
    let current_epoch = provider.get_current_epoch().await?.epoch;
    audit_to_epoch(genesis, provider, current_epoch, report_progress).await
}

/// Like [`audit_chain`], at least up to `current_epoch`. It works while the chain is stopped.
pub async fn audit_to_epoch(
    genesis: &Genesis,
    provider: &NodeClient,
    current_epoch: Epoch,
    mut report_progress: impl FnMut(&AuditedEpoch),
) -> Result<AuditedEpoch, AuditError> {
    let mut state = TrustedState::from_genesis(genesis)?;
    let chain_id = state.chain_id;
    let (spec, transcript, trusted) =
        (genesis.spec.clone(), genesis.transcript.clone(), state.current);
    let verify = move || verify_transcript(&spec.verify()?, &transcript, &trusted);
    let mut last = run_blocking(verify).await?;
    report_progress(&last);
    let mut dealers = genesis.spec.build_session()?.recipients;
    let mut reader = PageReader::new(provider);
    while last.epoch < current_epoch {
        let from = last.epoch.next();
        let response = reader.get_handoffs(from, MAX_PAGE_SIZE, Duration::ZERO).await?;
        let page = response.decode()?;
        if page.is_empty() {
            let latest_epoch = last.epoch;
            return Err(VerifyError::UnknownKey { epoch: current_epoch, latest_epoch }.into());
        }
        // The verifier skips handoffs that it already knows, which an audit must not.
        for (handoff, expected) in page.iter().zip((from.0..).map(Epoch)) {
            require_equal(expected, "epoch number", handoff.statement.epoch, expected)?;
        }
        let handoffs = page.clone();
        let verify = move || state.verify_handoff_signatures(&handoffs, get_thread_count());
        state = run_blocking(verify).await?;
        let preimages = response.handoffs.into_iter().map(|handoff| handoff.generation_preimage);
        let mut results = stream::iter(page.into_iter().zip(preimages))
            .map(async |(handoff, preimage)| {
                let (recipients, transcript) =
                    fetch_epoch(provider, handoff.statement.epoch).await?;
                Ok::<_, AuditError>((handoff, preimage, recipients, transcript))
            })
            .buffered(get_thread_count().get())
            .map_ok(|(handoff, preimage, recipients, transcript)| {
                let dealers = std::mem::replace(&mut dealers, recipients.clone());
                run_blocking(move || {
                    verify_epoch(chain_id, &handoff, preimage, dealers, recipients, &transcript)
                })
            })
            .try_buffered(get_thread_count().get());
        while let Some(audited) = results.try_next().await? {
            report_progress(&audited);
            last = audited;
        }
    }
    Ok(last)
}

async fn fetch_epoch(
    provider: &NodeClient,
    epoch: Epoch,
) -> Result<(Arc<ValidatorSet>, EpochTranscript), AuditError> {
    let start_path = format!("/v1/epochs/{epoch}/start");
    let fetch_start = provider.get_json::<EpochStart>(&start_path);
    let (info, transcript) = tokio::try_join!(fetch_start, provider.get_transcript(epoch))?;
    let set = ValidatorSet::new(info.validators);
    let set = set.map_err(|cause| AuditError::ValidatorSet { epoch, cause })?;
    Ok((Arc::new(set), transcript))
}

/// `preimage` is that of the handoff's statement, as `Handoff::decode` has checked.
fn verify_epoch(
    chain_id: ChainId,
    SignedHandoff { statement, .. }: &SignedHandoff,
    preimage: Option<GenerationPreimage>,
    dealers: Arc<ValidatorSet>,
    recipients: Arc<ValidatorSet>,
    EpochTranscript { anchor_hash, transcript, .. }: &EpochTranscript,
) -> Result<AuditedEpoch, AuditError> {
    let epoch = statement.epoch;
    require_equal(
        epoch,
        "validator set hash",
        statement.validator_set_hash,
        recipients.get_hash(),
    )?;
    let (generation, transcript_hash) = preimage
        .map_or((0, statement.transcript_hash), |preimage| {
            (preimage.generation.number, preimage.transcript_hash)
        });
    require_equal(epoch, "transcript hash", transcript_hash, transcript.get_hash())?;
    require_equal(epoch, "group key", statement.group_key, transcript.get_group_key())?;
    let session = KeySession::new(chain_id, epoch, *anchor_hash, dealers, recipients);
    Ok(AuditedEpoch { generation, ..verify_transcript(&session, transcript, &statement.into())? })
}

fn verify_transcript(
    session: &KeySession,
    transcript: &handoff_crypto::Transcript,
    &TrustedEpoch { epoch, group_key, statement_hash, .. }: &TrustedEpoch,
) -> Result<AuditedEpoch, AuditError> {
    let result =
        session.build_dkg_session().verify_transcript(transcript, &mut Randomness::from_os());
    result.map_err(|cause| AuditError::Transcript { epoch, cause })?;
    let dealers = transcript.get_dealers();
    Ok(AuditedEpoch {
        epoch,
        group_key,
        statement_hash,
        generation: 0,
        validator_count: session.recipients.get_members().len(),
        dealer_count: dealers.len(),
        dealer_stake: Amount(session.dealers.sum_stake(dealers)),
        outgoing_stake: Amount(session.dealers.get_total_stake()),
        transcript_bytes: get_encoded_size(transcript),
    })
}
