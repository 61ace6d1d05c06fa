//! Prometheus metrics. They describe the local node. No name or label depends on the epoch.
//!
//! The commit path updates only a few counters. Gauges are computed when they are scraped.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use handoff_api::{MissingValidator, UpgradeProgress};
use handoff_chain::{ExecutedBlock, Snapshot};
use handoff_engine::{RecoveryState, ReplicaStatus, Resolution};
use handoff_network::Traffic;
use handoff_remote_signer::RemoteSigner;
use handoff_staking::Staking;
use handoff_sync::SyncStage;
use handoff_types::{Channel, Outcome, Phase, Time, Transport};
use prometheus_client::metrics::counter::{ConstCounter, Counter};
use prometheus_client::metrics::family::Family;
use prometheus_client::metrics::gauge::{ConstGauge, Gauge};
use prometheus_client::metrics::histogram::{Histogram, exponential_buckets};
use prometheus_client::registry::Registry;

use crate::diagnosis::describe_needed_upgrade;
use crate::handle::Node;
use crate::participation::ValidatorCounts;
use crate::process;
use crate::stages::Stage;

pub const CONTENT_TYPE: &str = "application/openmetrics-text; version=1.0.0; charset=utf-8";
/// A handoff's window runs from its freeze until this long after its switch.
const HANDOFF_WINDOW_MS: u64 = 2000;

type StakeFamily = Family<[(&'static str, String); 5], Gauge<f64, AtomicU64>>;
type CounterFamily = Family<[(&'static str, &'static str); 1], Counter>;
type HistogramFamily = Family<[(&'static str, &'static str); 1], Histogram>;

pub struct Metrics {
    commit_latency: Histogram,
    block_latency: Histogram,
    stages: HistogramFamily,
    pub(crate) signer_vote_latency: Histogram,
    resolutions: CounterFamily,
    pub(crate) overloaded_responses: Counter,
    max_handoff_interval_us: AtomicU64,
    last_handoff_duration_ms: AtomicU64,
}

impl Default for Metrics {
    fn default() -> Self {
        // From 10 ms to 20 s.
        let create_histogram = || Histogram::new(exponential_buckets(0.01, 2_f64.sqrt(), 23));
        Self {
            commit_latency: create_histogram(),
            block_latency: create_histogram(),
            // From 1 ms to 4 s.
            stages: Family::new_with_constructor(|| {
                Histogram::new(exponential_buckets(0.001, 2_f64.sqrt(), 25))
            }),
            // From 0.25 ms to 4 s.
            signer_vote_latency: Histogram::new(exponential_buckets(0.00025, 2.0, 15)),
            resolutions: Family::default(),
            overloaded_responses: Counter::default(),
            max_handoff_interval_us: AtomicU64::new(0),
            last_handoff_duration_ms: AtomicU64::new(0),
        }
    }
}

fn convert_to_seconds(milliseconds: u64) -> f64 {
    milliseconds as f64 / 1000.0
}

impl Metrics {
    pub(crate) fn record_resolutions<'a>(&self, resolutions: impl Iterator<Item = &'a Resolution>) {
        let get_name = |resolution: &Resolution| match resolution {
            Resolution::Committed { outcome: Outcome::Rejected(_), .. } => "rejected",
            Resolution::Committed { .. } => "committed",
            Resolution::Duplicate { .. } => "duplicate",
            Resolution::Expired => "expired",
            Resolution::ExpiryTooFar => "expiry_too_far",
            Resolution::Refused(refusal) if !refusal.concerns_account() => "refused",
            Resolution::Refused(_) => "unknown_account",
            Resolution::Evicted => "evicted",
            Resolution::Overloaded | Resolution::SenderOverloaded => "overloaded",
            Resolution::Stale => "stale",
        };
        let mut names = resolutions.map(get_name).peekable();
        while let Some(name) = names.next() {
            let count = 1 + std::iter::from_fn(|| names.next_if_eq(&name)).count();
            self.resolutions.get_or_create(&[("result", name)]).inc_by(count as u64);
        }
    }

    pub(crate) fn record_commit_latency(&self, latency: Duration) {
        self.commit_latency.observe(latency.as_secs_f64());
    }

    pub(crate) fn record_stage(&self, (name, duration): Stage) {
        self.stages.get_or_create(&[("stage", name)]).observe(duration.as_secs_f64());
    }

    pub(crate) fn record_block(&self, block: &ExecutedBlock, now: Time) {
        let latency_ms = now.wall_ms.saturating_sub(block.head.timestamp_ms);
        self.block_latency.observe(convert_to_seconds(latency_ms));
    }

    pub(crate) fn record_progress(&self, previous: &ReplicaStatus, status: &ReplicaStatus) {
        let (before, after) = (&previous.view.summary, &status.view.summary);
        if before.freeze_timestamp_ms.is_none() && after.freeze_timestamp_ms.is_some() {
            self.max_handoff_interval_us.store(0, Relaxed);
        }
        if let Some(freeze_ms) = before.freeze_timestamp_ms
            && after.epoch == before.epoch.next()
        {
            let duration_ms = after.start_timestamp_ms.saturating_sub(freeze_ms);
            self.last_handoff_duration_ms.store(duration_ms, Relaxed);
        }
        let epoch_age_ms = previous.head.timestamp_ms.saturating_sub(after.start_timestamp_ms);
        let is_in_window = after.freeze_timestamp_ms.is_some()
            || (after.handoff.is_some() && epoch_age_ms < HANDOFF_WINDOW_MS);
        if let Some((earlier, later)) = previous.last_commit_at.zip(status.last_commit_at)
            && is_in_window
        {
            let interval_us = later.saturating_sub(earlier).as_micros() as u64;
            self.max_handoff_interval_us.fetch_max(interval_us, Relaxed);
        }
    }

    pub(crate) fn encode_text(&self, node: &Node) -> String {
        let mut root = Registry::default();
        register_process(&mut root);
        let registry = root.sub_registry_with_prefix("handoff");
        let status = node.get_replica_status();
        for (name, help, value) in self.list_gauges(node, &status) {
            registry.register(name, help, ConstGauge::new(value));
        }
        let help = "Terms that a timeout certificate ended";
        registry.register("round_timeouts", help, ConstCounter::new(status.timeout_count));
        let help = "Takeovers by a standby that have committed";
        registry.register("takeovers", help, ConstCounter::new(status.takeover_count));
        let help = "Transactions submitted to this node, by result";
        registry.register("submissions", help, self.resolutions.clone());
        let help = "HTTP responses with status 429";
        registry.register("http_overloaded_responses", help, self.overloaded_responses.clone());
        let help = "From a submission to this node until its commit";
        registry.register("commit_latency_seconds", help, self.commit_latency.clone());
        let help = "From a block's timestamp until its execution on this node";
        registry.register("block_latency_seconds", help, self.block_latency.clone());
        let help = "The stages of the latency of a sample of transactions";
        registry.register("transfer_stage_seconds", help, self.stages.clone());
        if let Some(link) = node.signer.as_ref().map(RemoteSigner::get_status) {
            let help = "1 if the remote signer responds";
            registry.register(
                "signer_is_connected",
                help,
                ConstGauge::new(i64::from(link.is_connected)),
            );
            let help = "Requests that the remote signer refused";
            registry.register("signer_refusals", help, ConstCounter::new(link.refusal_count));
            let help = "From a request for a vote until the remote signer's signature";
            registry.register("signer_vote_seconds", help, self.signer_vote_latency.clone());
        }
        register_traffic(registry, node);
        register_diagnosis(registry, node);
        register_protocol(registry, node, &status);
        register_suspensions(registry, &status.head_state);
        register_resources(registry, node);
        crate::stores::register_metrics(registry, node);
        register_participation(registry, node, &status);
        let mut text = String::new();
        prometheus_client::encoding::text::encode(&mut text, &root)
            .expect("a String takes any text");
        text
    }

    #[rustfmt::skip]
    fn list_gauges(&self, node: &Node, status: &ReplicaStatus) -> Vec<(&'static str, &'static str, f64)> {
        let (now, summary) = (node.get_time(), &status.view.summary);
        let clock = status.clock;
        let dkg = node.latest.dkg_status.borrow().clone();
        let sync = node.latest.sync_status.borrow().clone();
        let checkpoint_ms = node.latest.checkpoint.borrow().as_ref().map(|signed| signed.checkpoint.timestamp_ms);
        let compute_age = |timestamp_ms: u64| convert_to_seconds(now.wall_ms.saturating_sub(timestamp_ms));
        let commit_age = now.monotonic.saturating_sub(status.last_commit_at.unwrap_or_default());
        let phase = match status.view.phase {
            Phase::Active => 0.0,
            Phase::Frozen { .. } => 1.0,
            Phase::KeyCommitted { .. } | Phase::Switching { .. } => 2.0,
        };
        let connected_validators = status.view.get_validators().iter_identities().filter(|identity| node.network.is_connected(identity));
        let has_invalid_shares = [dkg.has_valid_shares, dkg.has_valid_next_shares].contains(&Some(false));
        vec![
            ("epoch", "The epoch of the last executed block", summary.epoch.0 as f64),
            ("height", "The height of the last executed block", status.head.height.0 as f64),
            ("log_size", "Entries in the log", status.log_size as f64),
            ("is_current", "1 if this node follows the chain and serves clients", status.is_current.into()),
            ("is_ready", "1 if this node is current and its keys and disk are usable", node.is_ready(status).into()),
            ("has_clock_fault", "1 if the system clock, the majority's clocks or chain time is far from network time", clock.fault.is_some().into()),
            ("is_clock_synchronized", "1 if more than half of the stake has confirmed this validator's network time", clock.is_synchronized.into()),
            ("clock_offset_seconds", "The system clock minus network time", clock.system_lead_ms as f64 / 1000.0),
            ("majority_clock_offset_seconds", "The stake-weighted median of the validators' system clocks minus network time", clock.majority_lead_ms as f64 / 1000.0),
            ("chain_time_lead_seconds", "Chain time minus network time", clock.chain_lead_ms as f64 / 1000.0),
            ("is_recovered", "1 if the recovery after the last start has ended", (status.recovery == RecoveryState::Recovered).into()),
            ("needs_confirmation", "1 if the stopped chain needs confirmations, and this validator awaits `handoff confirm-intact`", (status.recovery == RecoveryState::AwaitingNonceOrConfirmation && node.latest.diagnosis.borrow().lacks_confirmations()).into()),
            ("has_witness_error", "1 if this node cannot write its witness", node.witnesses.get_write_error().is_some().into()),
            ("is_standby", "1 if another node holds the lease of this node's remote signer", node.is_standby().into()),
            ("is_validator", "1 if this node is in the set of its epoch", status.own_index.is_some().into()),
            ("validators", "Members of the set of this node's epoch", status.view.get_validators().get_members().len() as f64),
            ("peers", "Other validators of this node's epoch that it reaches", connected_validators.count() as f64),
            ("connections", "Direct connections to peers, also to observers", node.get_peer_count() as f64),
            ("relayed_peers", "Validators that this node reaches only through other validators", node.network.get_relayed_peer_count() as f64),
            ("pending_transactions", "Transactions of this node's clients that await their commit", status.get_pending_transaction_count() as f64),
            ("commit_age_seconds", "Since the last commit, or since the start", commit_age.as_secs_f64()),
            ("checkpoint_age_seconds", "Since the newest verified checkpoint, or since the start", checkpoint_ms.map_or(now.monotonic.as_secs_f64(), compute_age)),
            ("delay_seconds", "Since the freeze of the running handoff, or 0", summary.freeze_timestamp_ms.map_or(0.0, compute_age)),
            ("last_duration_seconds", "From the freeze to the switch of the last handoff", convert_to_seconds(self.last_handoff_duration_ms.load(Relaxed))),
            ("max_commit_interval_seconds", "The longest commit interval from the last freeze to 2 s after its switch", self.max_handoff_interval_us.load(Relaxed) as f64 / 1e6),
            ("dkg_phase", "0 for active, 1 for frozen, 2 for key_committed", phase),
            ("dkg_dealer_stake", "Outgoing stake whose dealings were received", dkg.dealer_stake_received.0 as f64),
            ("dkg_dealer_stake_required", "Outgoing stake that a transcript needs", dkg.dealer_stake_required.0 as f64),
            ("dkg_ready_stake", "Incoming stake that is ready", dkg.ready_stake.0 as f64),
            ("dkg_ready_stake_required", "Incoming stake that a switch needs", dkg.ready_stake_required.0 as f64),
            ("dkg_transcript_bytes", "The size of the newest committed transcript", dkg.transcript_bytes as f64),
            ("dkg_shares", "This node's shares of the current key", dkg.share_count as f64),
            ("dkg_has_invalid_shares", "1 if this node cannot use its current or next shares", has_invalid_shares.into()),
            ("catch_up_lag_blocks", "From this node's height to the highest that a peer claims", status.peer_height.0.saturating_sub(status.head.height.0) as f64),
            ("backfill_missing_entries", "Log entries that this node has yet to fetch", sync.missing_entry_count as f64),
            ("lost_entries", "Log entries that neither this node nor a reachable peer holds", sync.count_lost_entries() as f64),
            ("is_pruning_suspended", "1 if pruning waits for the confirmation of an archive", sync.pruning_error.is_some().into()),
            ("is_trust_expired", "1 if catch-up needs --trusted-hash", (sync.stage == SyncStage::TrustExpired).into()),
        ]
    }
}

fn build_stake_family(validators: &[MissingValidator]) -> StakeFamily {
    let family = StakeFamily::default();
    for MissingValidator { account, stake, address, name, contact, reason, .. } in validators {
        let labels = [
            ("account", account.to_string()),
            ("address", address.clone()),
            ("reason", reason.get_name().into()),
            ("name", name.clone()),
            ("contact", contact.clone()),
        ];
        family.get_or_create(&labels).set(stake.0 as f64);
    }
    family
}

#[rustfmt::skip]
fn register_diagnosis(registry: &mut Registry, node: &Node) {
    let diagnosis = node.latest.diagnosis.borrow().clone();
    let (late, disk) = (diagnosis.late_handoff.as_ref(), diagnosis.disk);
    let gauges = [
        ("chain_stopped_seconds", "Since the last commit of a stopped chain, or 0", Some(diagnosis.chain_stopped_for_ms.map_or(0.0, convert_to_seconds))),
        ("missing_stake_ratio", "The part of the stake that is unreachable or cannot vote", Some(diagnosis.missing_stake.0 as f64 / diagnosis.total_stake.0 as f64)),
        ("is_address_unreachable", "1 if neither this validator nor another has reached its registered address", Some(diagnosis.is_address_unreachable.into())),
        ("is_validator_suspended", "1 if this node's validator is suspended", Some(diagnosis.suspension.is_some().into())),
        ("has_foreign_next_keys", "1 if this validator is rotating to keys that this node lacks", Some(diagnosis.has_foreign_next_keys.into())),
        ("is_late", "1 if the running handoff is late", Some(late.is_some().into())),
        ("disk_available_bytes", "Free space for the data directory", disk.map(|disk| disk.available_bytes as f64)),
        ("disk_total_bytes", "The size of the data directory's file system", disk.map(|disk| disk.total_bytes as f64)),
    ];
    for (name, help, value) in gauges {
        value.inspect(|value| registry.register(name, help, ConstGauge::new(*value)));
    }
    let help = "The stake of each validator that is unreachable or cannot vote";
    registry.register("missing_validator_stake", help, build_stake_family(&diagnosis.missing_validators));
    let help = "The stake of each validator that a late handoff waits for";
    registry.register("late_validator_stake", help, build_stake_family(late.map_or(&[], |late| &late.missing_validators)));
}

#[rustfmt::skip]
fn register_protocol(registry: &mut Registry, node: &Node, status: &ReplicaStatus) {
    let upgrade = node.latest.diagnosis.borrow().upgrade.clone();
    let protocol = node.describe_protocol(status, upgrade);
    let gauges = [
        ("protocol_version", "The protocol version of this node's epoch", protocol.active_version.0.into()),
        ("newest_protocol_version", "The newest version that this program speaks", protocol.newest_version.0.into()),
        ("is_outdated", "1 if the chain has activated a version that this program lacks", protocol.required_version.is_some().into()),
        ("needs_upgrade", "1 if over a third of the stake has announced a version that this node or its signer lacks", describe_needed_upgrade(&protocol).is_some().into()),
        ("upgraded_stake_ratio", "The part of the pending stake that supports the next version, which activates at 5/6", protocol.upgrade.as_ref().map_or(0.0, UpgradeProgress::get_upgraded_fraction)),
    ];
    for (name, help, value) in gauges {
        registry.register(name, help, ConstGauge::new(value));
    }
    let family = Family::<_, Gauge<f64, AtomicU64>>::default();
    for validator in protocol.upgrade.into_iter().flat_map(|upgrade| upgrade.outdated_validators) {
        let labels = [("account", validator.account.to_string()), ("address", validator.address), ("name", validator.name), ("contact", validator.contact)];
        family.get_or_create(&labels).set(validator.stake.0 as f64);
    }
    registry.register("outdated_validator_stake", "The stake of each validator that lacks the next version", family);
}

fn register_suspensions(registry: &mut Registry, state: &Snapshot) {
    let Some(staking) = Staking::find_in_snapshot(state) else { return };
    let [stakes, epoch_counts] = [(); 2].map(|()| Family::<_, Gauge<f64, AtomicU64>>::default());
    for (member, _) in staking.iter_suspended_members() {
        stakes.get_or_create(&[("account", member.account.to_string())]).set(member.stake.0 as f64);
    }
    for (account, count) in staking.iter_inactive_epoch_counts() {
        epoch_counts.get_or_create(&[("account", account.to_string())]).set(count.into());
    }
    registry.register("suspended_validator_stake", "The stake of each suspended validator", stakes);
    let help = "Each unreachable validator's count toward max_inactive_epochs";
    registry.register("validator_inactive_epochs", help, epoch_counts);
}

fn register_resources(registry: &mut Registry, node: &Node) {
    let [used, limits] = [(); 2].map(|()| Family::<_, Gauge<f64, AtomicU64>>::default());
    for usage in node.latest.resources.borrow().iter() {
        let labels = [("resource", usage.resource.name)];
        used.get_or_create(&labels).set(usage.used as f64);
        limits.get_or_create(&labels).set(usage.limit as f64);
    }
    registry.register("resource_used", "The use of each resource that has a limit", used);
    registry.register("resource_limit", "The limit of that resource", limits);
}

#[rustfmt::skip]
fn register_participation(registry: &mut Registry, node: &Node, status: &ReplicaStatus) {
    let members = status.view.get_validators().get_members();
    let record = node.participation.find_record(status.view.get_epoch()).unwrap_or_default();
    let mut register = |name, help, get_value: &dyn Fn(&ValidatorCounts) -> Option<f64>| {
        let family = Family::<_, Gauge<f64, AtomicU64>>::default();
        for (member, counts) in members.iter().zip(&record.validators) {
            if let Some(value) = get_value(counts) {
                family.get_or_create(&[("account", member.account.to_string())]).set(value);
            }
        }
        registry.register(name, help, family);
    };
    register("validator_vote_ratio", "The part of this epoch's commits at which a validator was voting", &|counts| record.get_vote_fraction(counts));
    register("validator_led_terms", "The terms that a validator has led in this epoch", &|counts| Some(counts.led_term_count as f64));
    register("validator_failed_terms", "Its terms in this epoch that a standby took over or a timeout ended", &|counts| Some(counts.failed_term_count as f64));
    let versions = Family::<_, Gauge>::default();
    for version in members.iter().filter_map(|member| node.find_software_version(&member.keys.identity_key)) {
        versions.get_or_create(&[("version", version)]).inc();
    }
    registry.register("validator_versions", "Directly connected validators, by the software version that they report", versions);
    registry.register("conflicting_votes", "Verified proofs of conflicting votes", node.participation.conflict_count.clone());
}

fn register_traffic(registry: &mut Registry, node: &Node) {
    let mut register = |name, help, select: fn(&Traffic) -> &AtomicU64| {
        let family = CounterFamily::default();
        for (label, channel) in
            [("consensus", Channel::Consensus), ("keys", Channel::Keys), ("sync", Channel::Sync)]
        {
            let total = select(node.network.get_traffic(channel)).load(Relaxed);
            family.get_or_create(&[("channel", label)]).inc_by(total);
        }
        registry.register(name, help, family);
    };
    register("peer_sent_bytes", "Message bytes sent to peers", |traffic| &traffic.sent_bytes);
    register("peer_received_bytes", "Message bytes received from peers", |traffic| {
        &traffic.received_bytes
    });
    register("peer_dropped_messages", "Messages past a queue limit", |traffic| {
        &traffic.dropped_messages
    });
    let help = "Messages that only a later protocol version defines";
    register("peer_unknown_messages", help, |traffic| &traffic.unknown_messages);
    let help = "Control messages, streams and relay packets of a later protocol version";
    let count = ConstCounter::new(node.network.get_unknown_frame_count());
    registry.register("peer_unknown_frames", help, count);
}

fn register_process(registry: &mut Registry) {
    let cpu_seconds = ConstCounter::new(process::get_cpu_seconds());
    registry.register("process_cpu_seconds", "User and system CPU time", cpu_seconds);
    if let Some((current, peak)) = process::read_resident_bytes() {
        let (current, peak) = (ConstGauge::new(current), ConstGauge::new(peak));
        registry.register("process_resident_memory_bytes", "Resident memory", current);
        registry.register("process_peak_resident_memory_bytes", "Peak resident memory", peak);
    }
}
