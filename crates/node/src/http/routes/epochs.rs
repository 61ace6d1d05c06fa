//! Epochs, validator sets, transcripts, handoffs and genesis. None of them is ever pruned.

use std::sync::Arc;

use axum::extract::State;
use axum::response::Response;
use borsh::BorshDeserialize;
use futures_util::FutureExt;
use handoff_api::{
    EpochInfo, EpochPhase, EpochStart, EpochTranscript, EpochWeights, ErrorCode, FutureSet,
    Handoff, HandoffPage, NextValidators, Participation, ValidatorParticipation,
};
use handoff_chain::Snapshot;
use handoff_crypto::{Transcript, Weights};
use handoff_types::{
    Amount, Epoch, EpochSummary, Genesis, Hash, Threshold, Validator, ValidatorSet, decode,
    get_encoded_size,
};

use crate::http::request::{PathParameter, Query};
use crate::http::{Api, ApiState, Error, Result};

/// Reads one epoch that has started in `state`. Its methods may block on the disk.
struct EpochReader<'a> {
    api: &'a Api,
    state: &'a Snapshot,
    summary: &'a EpochSummary,
}

impl<'a> EpochReader<'a> {
    fn new(api: &'a Api, state: &'a Snapshot, epoch: Epoch) -> Self {
        Self { api, state, summary: state.get_epoch_summary(epoch).expect("the epoch has started") }
    }

    fn read_blob<T: BorshDeserialize>(&self, name: &str, hash: Hash) -> Result<Arc<T>> {
        let bytes = self.api.node.storage.blobs.get(hash)?.ok_or_else(|| {
            let epoch = self.summary.epoch;
            let message = format!("this node has yet to backfill the {name} of epoch {epoch}");
            Error::new(ErrorCode::HistoryUnavailable, message)
        })?;
        decode(&bytes).map(Arc::new).map_err(Error::report_internal)
    }

    fn read_validators(&self) -> Result<Arc<ValidatorSet>> {
        let (session, hash) = (&self.state.get_view().session, self.summary.validator_set_hash);
        match [&session.recipients, &session.dealers].into_iter().find(|set| set.get_hash() == hash)
        {
            Some(set) => Ok(set.clone()),
            None => self.read_blob("validator set", hash),
        }
    }

    fn read_transcript(&self) -> Result<Arc<Transcript>> {
        let view = self.state.get_view();
        if view.get_epoch() == self.summary.epoch {
            return Ok(view.transcript.clone());
        }
        self.read_blob("transcript", self.summary.transcript_hash)
    }

    fn read_participation(&self) -> Result<Participation> {
        let (node, epoch) = (&self.api.node, self.summary.epoch);
        let record = node.participation.read_record(epoch).map_err(Error::report_internal)?;
        let record = record.unwrap_or_default();
        let has_ended = self.state.get_epoch_summary(epoch.next()).is_some();
        let dealers = match has_ended {
            true => Self::new(self.api, self.state, epoch.next()).read_transcript()?.get_dealers(),
            false => Vec::new(),
        };
        let describe_member = |(member, index): (&Validator, u16)| {
            let counts = record.validators.get(usize::from(index)).copied().unwrap_or_default();
            ValidatorParticipation {
                account: member.account,
                stake: member.stake,
                vote_fraction: record.get_vote_fraction(&counts),
                certified_fraction: record.get_certified_fraction(&counts),
                led_term_count: counts.led_term_count,
                failed_term_count: counts.failed_term_count,
                has_dealt: dealers.contains(&index),
                software_version: node.find_software_version(&member.keys.identity_key),
            }
        };
        let set = self.read_validators()?;
        Ok(Participation {
            epoch,
            has_ended,
            block_count: record.block_count,
            has_all_blocks: record.has_all_blocks,
            certificate_count: record.certificate_count,
            validators: set.get_members().iter().zip(0..).map(describe_member).collect(),
            stops: record.stops,
            conflicts: node.participation.read_conflicts(epoch).map_err(Error::report_internal)?,
        })
    }

    fn read_info(&self) -> Result<EpochInfo> {
        let Self { api, state, summary } = *self;
        let (validators, transcript) = (self.read_validators()?, self.read_transcript()?);
        let dealer_epoch = Epoch(summary.epoch.0.saturating_sub(1));
        let outgoing = Self::new(api, state, dealer_epoch).read_validators()?;
        let (dealers, next) =
            (transcript.get_dealers(), state.get_epoch_summary(summary.epoch.next()));
        let view = state.get_view();
        let protocol_version = view.find_epoch_version(summary.epoch);
        let next_protocol_version = match next {
            Some(next) => Some(view.find_epoch_version(next.epoch)),
            None => view.get_selected_version(),
        };
        Ok(EpochInfo {
            epoch: summary.epoch,
            protocol_version,
            next_protocol_version: next_protocol_version.filter(|next| *next > protocol_version),
            phase: next.map_or((&state.get_view().phase).into(), |_| EpochPhase::Ended),
            group_key: summary.group_key,
            validator_set_hash: summary.validator_set_hash,
            validators: validators.get_members().to_vec(),
            total_stake: Amount(validators.get_total_stake()),
            start_position: summary.start_position,
            start_timestamp_ms: summary.start_timestamp_ms,
            freeze_position: summary.freeze_position,
            freeze_timestamp_ms: summary.freeze_timestamp_ms,
            suspended_validators: summary.suspended_accounts.clone(),
            transcript_timestamp_ms: summary.transcript_timestamp_ms,
            end_timestamp_ms: next.map(|next| next.start_timestamp_ms),
            transcript_hash: summary.transcript_hash,
            transcript_bytes: get_encoded_size(&transcript),
            dealers: dealers.iter().map(|index| outgoing[*index].account).collect(),
            dealer_stake: Amount(outgoing.sum_stake(dealers)),
            dealer_stake_required: Amount(outgoing.get_required_stake(Threshold::OneHalf)),
        })
    }
}

impl Api {
    async fn encode_epoch<T: serde::Serialize>(
        self: &Arc<Self>,
        state: Arc<Snapshot>,
        epoch: Epoch,
        read: impl FnOnce(&EpochReader) -> Result<T> + Send + 'static,
    ) -> Result<Response> {
        self.run_blocking(move |api| {
            api.encode_large_response(&read(&EpochReader::new(api, &state, epoch))?)
        })
        .await
    }
}

/// Returns the current epoch, from behind the read barrier.
#[utoipa::path(
    get,
    path = "/v1/epoch",
    responses((status = 200, body = EpochInfo, description = "The current epoch."))
)]
pub async fn get_current_epoch(State(api): ApiState) -> Result<Response> {
    let state = api.read_present_state().await?;
    let epoch = state.get_view().get_epoch();
    api.encode_epoch(state, epoch, |reader| reader.read_info()).await
}

/// Returns a started epoch. One that has not ended comes from behind the read barrier.
#[utoipa::path(
    get,
    path = "/v1/epochs/{epoch}",
    params(("epoch" = u64, Path)),
    responses((status = 200, body = EpochInfo, description = "The epoch."))
)]
pub async fn get_epoch(
    State(api): ApiState,
    PathParameter(epoch): PathParameter<Epoch>,
) -> Result<Response> {
    let state = api.read_epoch_state(epoch, epoch.next()).await?;
    api.encode_epoch(state, epoch, |reader| reader.read_info()).await
}

/// Returns the set and the key with which an epoch started, also while the chain is stopped.
#[utoipa::path(
    get,
    path = "/v1/epochs/{epoch}/start",
    params(("epoch" = u64, Path)),
    responses((status = 200, body = EpochStart, description = "The epoch, which may have ended."))
)]
pub async fn get_epoch_start(
    State(api): ApiState,
    PathParameter(epoch): PathParameter<Epoch>,
) -> Result<Response> {
    let state = api.read_epoch_state(epoch, epoch).await?;
    api.encode_epoch(state, epoch, |reader| reader.read_info().map(EpochStart::from)).await
}

/// Returns an epoch's key shares, the stake that can forge a signature and the stake that can
/// always sign.
#[utoipa::path(
    get,
    path = "/v1/epochs/{epoch}/weights",
    params(("epoch" = u64, Path)),
    responses((status = 200, body = EpochWeights, description = "The weights."))
)]
pub async fn get_weights(
    State(api): ApiState,
    PathParameter(epoch): PathParameter<Epoch>,
) -> Result<Response> {
    let state = api.read_epoch_state(epoch, epoch).await?;
    api.encode_epoch(state, epoch, move |reader| {
        let validators = reader.read_validators()?;
        let stakes: Vec<_> = validators.get_members().iter().map(|member| member.stake.0).collect();
        let weights = Weights::compute(&stakes);
        Ok(EpochWeights {
            epoch,
            weights: weights.get_weights().to_vec(),
            total_weight: weights.get_total(),
            threshold: weights.get_threshold(),
            total_stake: Amount(validators.get_total_stake()),
            min_forging_stake: Amount(weights.get_min_forging_stake()),
            always_signing_stake: Amount(weights.get_always_signing_stake()),
        })
    })
    .await
}

/// Returns this node's record of each validator's work in a started epoch.
#[utoipa::path(
    get,
    path = "/v1/epochs/{epoch}/participation",
    params(("epoch" = u64, Path)),
    responses((status = 200, body = Participation, description = "The record."))
)]
pub async fn get_participation(
    State(api): ApiState,
    PathParameter(epoch): PathParameter<Epoch>,
) -> Result<Response> {
    let state = api.read_epoch_state(epoch, epoch).await?;
    api.encode_epoch(state, epoch, |reader| reader.read_participation()).await
}

/// Returns the DKG transcript that produced an epoch's key.
#[utoipa::path(
    get,
    path = "/v1/epochs/{epoch}/transcript",
    params(("epoch" = u64, Path)),
    responses((status = 200, body = EpochTranscript, description = "The transcript."))
)]
pub async fn get_transcript(
    State(api): ApiState,
    PathParameter(epoch): PathParameter<Epoch>,
) -> Result<Response> {
    let state = api.read_epoch_state(epoch, epoch).await?;
    api.encode_epoch(state, epoch, move |reader| {
        let (anchor_hash, transcript) = (reader.summary.anchor_hash, reader.read_transcript()?);
        Ok(EpochTranscript { epoch, anchor_hash, transcript })
    })
    .await
}

/// Returns the frozen next set and the pending set, from behind the read barrier.
#[utoipa::path(
    get,
    path = "/v1/validators/next",
    responses((status = 200, body = NextValidators, description = "The sets."))
)]
pub async fn get_next_validators(State(api): ApiState) -> Result<Response> {
    let state = api.read_present_state().await?;
    api.run_blocking(move |api| {
        let (view, pending) =
            (state.get_view(), state.list_pending_validators().into_iter().cloned().collect());
        let pending = ValidatorSet::new(pending).map_err(Error::report_internal)?;
        api.encode_large_response(&NextValidators {
            current_epoch: view.get_epoch(),
            frozen: view
                .get_next_validators()
                .map(|set| FutureSet::new(view.get_epoch().next(), set)),
            pending: FutureSet::new(state.get_view().get_effective_epoch(), &pending),
        })
    })
    .await
}

/// Returns consecutive handoffs, oldest first.
///
/// Repeat it with `wait_ms` to subscribe. Only an empty page means that no later epoch had started
/// when the request arrived.
#[utoipa::path(
    get,
    path = "/v1/handoffs",
    params(
        ("from" = Option<u64>, Query, description = "The first epoch entered. Default 1."),
        ("limit" = Option<u64>, Query, minimum = 1, description = "Default 100, at most 1,000."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for the first handoff."),
    ),
    responses((status = 200, body = HandoffPage, description = "A page."))
)]
pub async fn get_handoffs(State(api): ApiState, query: Query) -> Result<Response> {
    let from = Epoch(query.from.unwrap_or(1).max(1));
    let has_started = |state: &Snapshot| state.get_view().get_epoch() >= from;
    let mut latest = api.node.latest.snapshot.subscribe();
    let is_known = has_started(&api.node.get_replica_status().head_state);
    let epoch_start =
        latest.wait_for(|state| is_known || state.as_ref().is_some_and(has_started)).map(drop);
    let wakeup = api.run_long_poll(&query, api.wait_for_wakeup(epoch_start)).await?;
    let permit = wakeup.and_then(|((), permit)| permit);
    let state = api.read_epoch_state(Epoch(0), from).await?;
    api.run_with_permit(permit, move |api| {
        let summaries = state.iter_epoch_summaries(from).take(query.get_page_size());
        let lineage = &state.get_view().lineage;
        let handoffs = summaries.filter_map(|summary| {
            let generation_preimage = summary.find_preimage(lineage);
            Some(Handoff { generation_preimage, ..summary.handoff.as_ref()?.into() })
        });
        api.encode_large_response(&HandoffPage { handoffs: handoffs.collect() })
    })
    .await
}

/// Returns the genesis file.
#[utoipa::path(
    get,
    path = "/v1/genesis",
    responses((status = 200, body = Genesis, description = "The genesis file."))
)]
pub async fn get_genesis(State(api): ApiState) -> Result<Response> {
    api.run_blocking(|api| api.encode_large_response(&api.node.genesis)).await
}
