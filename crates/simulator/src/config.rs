//! The settings of a run.

use std::time::Duration;

use handoff_engine::{MAX_BACKLOG_BYTES, Options};
use handoff_types::{Amount, Parameters, ProtocolVersion};

use crate::{ChainConfig, ConfirmationPolicy, Hardware, Regions};

#[derive(Clone, Debug)]
pub struct Config {
    pub seed: u64,
    pub chain: ChainConfig,
    /// The genesis parameter. Without the limits, a third of the stake or more can join at once.
    pub has_stake_limits: bool,
    /// The genesis parameter.
    pub transaction_fee: Amount,
    /// The genesis parameter. Unless it is 0, a set may have at most 160 validators.
    pub max_inactive_epochs: u32,
    /// The version of epoch 0, and the newest one of the program with which each node starts.
    pub protocol_version: ProtocolVersion,
    /// The largest one-way delay between two nodes, without faults.
    pub max_latency: Duration,
    /// If this is set, it replaces `max_latency`.
    pub regions: Option<Regions>,
    /// Without this, CPU time, bandwidth and syncs cost nothing.
    pub hardware: Option<Hardware>,
    /// The mean time between two client requests.
    pub request_interval: Duration,
    pub snapshot_interval: u64,
    /// See [`Options::avoids_opening_balances`].
    pub avoids_opening_balances: bool,
    /// For one node. The others keep everything.
    pub retained_log_entries: Option<u64>,
    pub segment_bytes: u64,
    /// See [`Options::has_shared_cores`].
    pub has_shared_cores: bool,
    /// Makes the DKG use relays in groups of three, which otherwise takes hundreds of validators.
    pub has_dkg_relays: bool,
    /// Replaces [`MAX_BACKLOG_BYTES`].
    pub max_backlog_bytes: usize,
    pub confirmation_policy: ConfirmationPolicy,
}

impl Config {
    pub fn new(seed: u64, stakes: Vec<u64>) -> Self {
        Self {
            seed,
            has_stake_limits: true,
            transaction_fee: Amount(0),
            max_inactive_epochs: 0,
            protocol_version: crate::NEW_VERSION,
            chain: ChainConfig {
                stakes,
                epoch_duration_ms: 1500,
                leader_term_rounds: 4,
                block_interval_ms: 125,
                name: None,
            },
            regions: None,
            hardware: None,
            max_latency: Duration::from_millis(10),
            request_interval: Duration::from_millis(100),
            snapshot_interval: 400,
            avoids_opening_balances: false,
            retained_log_entries: None,
            segment_bytes: 8192,
            has_shared_cores: false,
            has_dkg_relays: false,
            max_backlog_bytes: MAX_BACKLOG_BYTES,
            confirmation_policy: ConfirmationPolicy::IntactDisks,
        }
    }

    /// Returns a configuration with the timing of a new chain, and without background clients.
    pub fn with_default_parameters(seed: u64, stakes: Vec<u64>) -> Self {
        let Parameters { epoch_duration_ms, leader_term_rounds, block_interval_ms, .. } =
            Parameters::default();
        Self {
            chain: ChainConfig {
                stakes,
                epoch_duration_ms,
                leader_term_rounds,
                block_interval_ms,
                name: None,
            },
            request_interval: Duration::from_secs(1_000_000),
            snapshot_interval: Options::default().snapshot_interval,
            segment_bytes: 1 << 20,
            ..Self::new(seed, Vec::new())
        }
    }
}
