//! Status, health and metrics. They describe the local node, and take no read barrier.

use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::sync::atomic::Ordering;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::header;
use axum::response::IntoResponse;
use handoff_api::{
    EpochPhase, ErrorCode, Health, LatencySamples, RecordFreshness, Recovery, Status,
};
use handoff_engine::{Freshness, RecoveryState, ReplicaStatus};
use handoff_types::{AccountId, Epoch, Position};

use crate::http::request::Query;
use crate::http::{Api, ApiState, Error, Result};

/// The status is served after this long even if the health checks have stalled.
const DIAGNOSIS_TIMEOUT: Duration = Duration::from_secs(1);

/// The part of [`Status`] whose changes end a long poll.
#[derive(Hash)]
struct Milestones {
    local_epoch: Epoch,
    phase: EpochPhase,
    leader: Option<AccountId>,
    checkpoint_epoch: Option<Epoch>,
    recovery: Recovery,
    is_ready: bool,
    is_next_validator: bool,
    has_retired: bool,
}

impl Milestones {
    fn compute_token(&self) -> u32 {
        BuildHasherDefault::<DefaultHasher>::new().hash_one(self) as u32
    }
}

impl Api {
    fn get_milestones(&self, replica: &ReplicaStatus) -> Milestones {
        let (latest, view) = (&self.node.latest, &replica.view);
        let checkpoint_epoch =
            latest.checkpoint.borrow().as_ref().map(|signed| signed.checkpoint.epoch);
        let is_next_validator = view.get_next_validators().is_some_and(|next| {
            latest.identities.borrow().iter().any(|identity| next.find_identity(identity).is_some())
        });
        let is_ready = self.node.is_ready(replica);
        let members = view.get_validators().get_members();
        Milestones {
            local_epoch: view.get_epoch(),
            phase: (&view.phase).into(),
            leader: replica
                .leader
                .and_then(|index| members.get(usize::from(index)))
                .map(|member| member.account),
            checkpoint_epoch,
            recovery: match replica.recovery {
                RecoveryState::AwaitingNonceOrQuorum => Recovery::AwaitingNonceOrQuorum,
                RecoveryState::AwaitingNonceOrConfirmation => Recovery::AwaitingNonceOrConfirmation,
                RecoveryState::AwaitingNonce => Recovery::AwaitingNonce,
                RecoveryState::Recovered => Recovery::Recovered,
            },
            is_ready,
            is_next_validator,
            has_retired: is_ready
                && checkpoint_epoch == Some(view.get_epoch())
                && !self.node.is_in_any_set(replica)
                && !self.node.network.is_needed_as_relay(view.get_validators()),
        }
    }

    async fn wait_for_milestone(&self, old_token: u32) {
        let mut replica = self.node.latest.replica_status.subscribe();
        let mut checkpoint = self.node.latest.checkpoint.subscribe();
        let mut findings = self.node.latest.findings.subscribe();
        while self.get_milestones(&self.node.get_replica_status()).compute_token() == old_token {
            tokio::select! {
                _ = replica.changed() => {}
                _ = checkpoint.changed() => {}
                _ = findings.changed() => {}
            }
        }
    }

    /// Waits until the diagnosis describes the local epoch, which takes one health check after a switch.
    async fn wait_for_diagnosis(&self) {
        let epoch = self.node.get_replica_status().view.get_epoch();
        let mut diagnosis = self.node.latest.diagnosis.subscribe();
        let update = diagnosis.wait_for(|diagnosis| diagnosis.epoch >= epoch);
        _ = tokio::time::timeout(DIAGNOSIS_TIMEOUT, update).await;
    }

    fn explain_unreadiness(&self, replica: &ReplicaStatus) -> String {
        let fault = self.node.find_health_fault(replica).map(|fault| fault.to_string());
        let staleness =
            (!replica.is_current || fault.is_none()).then(|| self.explain_staleness(replica));
        let clock_fault = replica.clock.fault.map(|fault| fault.to_string());
        [fault, staleness, clock_fault].into_iter().flatten().collect::<Vec<_>>().join("; ")
    }

    fn build_status(&self) -> Result<Status> {
        let (latest, spec) = (&self.node.latest, &self.node.genesis.spec);
        let replica = self.node.get_replica_status();
        let (milestones, summary) = (self.get_milestones(&replica), &replica.view.summary);
        let mut sync = latest.sync_status.borrow().clone();
        sync.is_safe_to_remove &= milestones.has_retired
            && Some(self.node.get_time().monotonic) < sync.removal_expires_at;
        let checkpoint_height =
            latest.checkpoint.borrow().as_ref().map(|signed| signed.checkpoint.height);
        let dkg = latest.dkg_status.borrow().clone();
        let diagnosis = latest.diagnosis.borrow().clone();
        Ok(Status {
            scope: "local".into(),
            software_version: env!("CARGO_PKG_VERSION").into(),
            protocol: Some(self.node.describe_protocol(&replica, diagnosis.upgrade)),
            chain_name: spec.chain_name.clone(),
            chain_id: self.node.chain_id,
            genesis_hash: Some(self.node.genesis_hash),
            needs_bound_signatures: self.has_shared_chain_id
                || replica.head_state.get_bound_signature_epoch().is_some(),
            change_token: milestones.compute_token(),
            is_ready: milestones.is_ready,
            not_ready_reason: (!milestones.is_ready).then(|| self.explain_unreadiness(&replica)),
            clock_fault: replica.clock.fault.map(|fault| fault.to_string()),
            clock_offset_ms: replica.clock.system_lead_ms,
            recovery: milestones.recovery,
            record_freshness: Some(match replica.freshness {
                Freshness::Unknown => RecordFreshness::Unknown,
                Freshness::Confirmed => RecordFreshness::Confirmed,
                Freshness::Witnessed => RecordFreshness::Witnessed,
            }),
            run_id: Some(self.node.run_id),
            warnings: diagnosis.warnings,
            chain_stopped_for_ms: diagnosis.chain_stopped_for_ms,
            missing_validators: diagnosis.missing_validators,
            missing_stake: diagnosis.missing_stake,
            unconfirmed_validators: diagnosis.unconfirmed_validators,
            total_stake: diagnosis.total_stake,
            late_handoff: diagnosis.late_handoff,
            disk: diagnosis.disk,
            local_epoch: milestones.local_epoch,
            phase: milestones.phase,
            epoch_start_timestamp_ms: summary.start_timestamp_ms,
            epoch_duration_ms: replica.parameters.epoch_duration_ms,
            freeze_timestamp_ms: summary.freeze_timestamp_ms,
            transcript_timestamp_ms: summary.transcript_timestamp_ms,
            leader: milestones.leader,
            round: replica.round,
            height: replica.head.height,
            peer_height: replica.peer_height,
            peer_count: self.node.get_peer_count(),
            timestamp_ms: replica.head.timestamp_ms,
            log_size: replica.log_size,
            oldest_position: Position(self.oldest_position.load(Ordering::Relaxed)),
            missing_entry_count: sync.missing_entry_count,
            checkpoint_epoch: milestones.checkpoint_epoch,
            checkpoint_height,
            pending_transaction_count: replica.get_pending_transaction_count(),
            validator: replica.own_index.map(|index| replica.view.get_validators()[index].account),
            suspension: diagnosis.suspension,
            is_standby: self.node.is_standby() && replica.own_index.is_none(),
            is_next_validator: milestones.is_next_validator,
            has_retired: milestones.has_retired,
            is_disk_removable: sync.is_safe_to_remove,
            dkg,
            sync: serde_json::to_value(sync).map_err(Error::report_internal)?,
        })
    }
}

/// Returns this node's local state, which may be behind the chain.
#[utoipa::path(
    get,
    path = "/v1/status",
    params(
        ("changed_from" = Option<u32>, Query, description = "An earlier `change_token`."),
        ("wait_ms" = Option<u64>, Query, description = "How long to wait for another token."),
    ),
    responses((status = 200, body = Status, description = "The status."))
)]
pub async fn get_status(State(api): ApiState, query: Query) -> Result<Json<Status>> {
    if let Some(token) = query.changed_from {
        let wait_for_change = async {
            api.wait_for_milestone(token).await;
            Ok(())
        };
        api.run_local_poll(&query, wait_for_change).await?;
    }
    api.wait_for_diagnosis().await;
    api.build_status().map(Json)
}

/// Returns the commit latency of this node's clients in the last 120 seconds that had commits.
#[utoipa::path(
    get,
    path = "/v1/latency",
    responses((status = 200, body = LatencySamples, description = "One sample for each second."))
)]
pub async fn get_latency(State(api): ApiState) -> Json<LatencySamples> {
    Json(LatencySamples { samples: api.latencies.list_samples() })
}

/// Succeeds while the process serves requests.
#[utoipa::path(
    get,
    path = "/health/live",
    responses((status = 200, body = Health, description = "The node is running."))
)]
pub async fn check_liveness() -> Json<Health> {
    Json(Health { status: "live".into() })
}

/// Succeeds while the node follows the chain and its keys and disk are usable. Otherwise it is
/// `stale`, with the reason.
#[utoipa::path(
    get,
    path = "/health/ready",
    responses((status = 200, body = Health, description = "The node is committing."))
)]
pub async fn check_readiness(State(api): ApiState) -> Result<Json<Health>> {
    let replica = api.node.get_replica_status();
    if api.node.is_ready(&replica) {
        return Ok(Json(Health { status: "ready".into() }));
    }
    Err(Error::new(ErrorCode::Stale, format!("not ready: {}", api.explain_unreadiness(&replica))))
}

/// Returns metrics in the Prometheus text format.
#[utoipa::path(
    get,
    path = "/metrics",
    responses((status = 200, body = String, description = "The metrics."))
)]
pub async fn get_metrics(State(api): ApiState) -> impl IntoResponse {
    ([(header::CONTENT_TYPE, crate::metrics::CONTENT_TYPE)], api.node.encode_metrics())
}
