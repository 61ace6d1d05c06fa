//! The scenario file. `scenarios/README.md` describes each key.

use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use handoff_devnet::{
    ChurnSettings, Event, EventKind, KeySource, LoadSettings, NetworkSpec, StakeDistribution,
};
use handoff_types::limits::MAX_VALIDATORS;
use handoff_types::{Epoch, Parameters, ProtocolVersion};
use serde::{Deserialize, Serialize};

use crate::injector::Effect;

/// The limit of every duration, offset, delay and skew: 30 days.
const MAX_DURATION_MS: u64 = 30 * 24 * 60 * 60 * 1000;
const MAX_HANDOFFS: u64 = 100_000;

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Scenario {
    pub seed: u64,
    pub validators: usize,
    pub epoch_seconds: f64,
    pub handoffs: u64,
    /// How long after its due time a handoff counts as missed, not counting active faults.
    #[serde(default = "get_default_timeout_seconds")]
    handoff_timeout_seconds: u32,
    #[serde(default)]
    pub stake: StakeDistribution,
    #[serde(default)]
    pub churn: ChurnSettings,
    #[serde(default)]
    pub load: LoadSettings,
    #[serde(default, rename = "fault")]
    pub faults: Vec<Fault>,
    /// Overrides of the genesis [`Parameters`].
    #[serde(default)]
    parameters: toml::Table,
}

fn get_default_timeout_seconds() -> u32 {
    60
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultAction {
    Kill,
    Pause,
    Slow,
    SlowDealer,
    SlowSync,
    Partition,
    WipeDisk,
    RollbackDisk,
    ClockSkew,
    ByzantineDealer,
    Equivocate,
    SlowLeader,
    Censor,
    WithholdingAggregator,
    Regions,
    Upgrade,
}

impl FaultAction {
    /// Whether the fault is applied inside the node's process.
    pub fn requires_hooks(self) -> bool {
        !matches!(
            self,
            Self::Kill | Self::Pause | Self::WipeDisk | Self::RollbackDisk | Self::Upgrade
        )
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Selector {
    Random,
    Largest,
    Smallest,
    Joining,
    Leaving,
    Leader,
    All,
}

#[derive(Clone, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Fault {
    pub epoch: Epoch,
    pub at: EventKind,
    #[serde(default)]
    pub offset_ms: i64,
    pub action: FaultAction,
    pub select: Selector,
    pub count: Option<usize>,
    pub stake_fraction: Option<f64>,
    /// The leader is selected first, and counts towards `count` or `stake_fraction`.
    #[serde(default)]
    pub include_leader: bool,
    /// After its trigger, the fault waits until the leader has committed a switch block.
    #[serde(default)]
    pub in_overlap: bool,
    /// The fault belongs to the first handoff from `epoch` on that selects a new protocol version.
    #[serde(default)]
    pub in_activation: bool,
    #[serde(default)]
    pub omit_transactions: bool,
    /// In an upgrade, the stake that keeps the old program, and the stake that returns to it once.
    #[serde(default)]
    pub never_stake_fraction: f64,
    #[serde(default)]
    pub rollback_stake_fraction: f64,
    pub duration_ms: Option<u64>,
    pub duration_epochs: Option<u64>,
    pub delay_ms: Option<u64>,
    pub jitter_ms: Option<u64>,
    pub skew_ms: Option<i64>,
}

impl Fault {
    /// Whether the nodes must run as `handoff-bench node`.
    pub fn requires_hooks(&self) -> bool {
        self.in_overlap || self.action.requires_hooks()
    }

    pub fn requires_leader(&self) -> bool {
        self.include_leader || self.select == Selector::Leader
    }

    /// Returns `None` unless the fault acts inside the processes of `node_indices`.
    pub fn build_effect(
        &self,
        keys: KeySource,
        node_indices: impl IntoIterator<Item = usize>,
    ) -> Option<Effect> {
        let delay_ms = self.delay_ms.unwrap_or_default();
        let derive_identity = |index| keys.derive_online_keys(index).public.identity_key;
        Some(match self.action {
            FaultAction::Slow => Effect::Slow { delay_ms },
            FaultAction::SlowDealer => Effect::SlowDealer { delay_ms },
            FaultAction::Partition => {
                Effect::Partition { side: node_indices.into_iter().map(derive_identity).collect() }
            }
            FaultAction::ClockSkew => {
                Effect::ClockSkew { skew_ms: self.skew_ms.unwrap_or_default() }
            }
            FaultAction::ByzantineDealer => Effect::ByzantineDealer,
            FaultAction::Equivocate => Effect::Equivocate,
            FaultAction::SlowLeader => Effect::SlowLeader {
                delay_ms: self.delay_ms,
                omit_transactions: self.omit_transactions,
            },
            FaultAction::Censor => Effect::Censor,
            FaultAction::WithholdingAggregator => Effect::WithholdingAggregator,
            FaultAction::Regions => {
                Effect::Regions { delay_ms, jitter_ms: self.jitter_ms.unwrap_or_default() }
            }
            FaultAction::SlowSync => Effect::SlowSync { delay_ms },
            FaultAction::Kill
            | FaultAction::Pause
            | FaultAction::WipeDisk
            | FaultAction::RollbackDisk
            | FaultAction::Upgrade => return None,
        })
    }

    pub fn get_start_event(&self) -> Event {
        Event { epoch: self.epoch, kind: self.at }
    }

    /// The event that ends a fault with `duration_epochs`.
    pub fn get_end_event(&self) -> Option<Event> {
        let epoch = Epoch(self.epoch.0.saturating_add(self.duration_epochs?));
        Some(Event { epoch, kind: self.at })
    }

    fn validate_upgrade(&self) -> Result<()> {
        let is_upgrade = self.action == FaultAction::Upgrade;
        // With a sixth of the stake on the old program, no version would activate.
        for (name, fraction, max) in [
            ("never_stake_fraction", self.never_stake_fraction, 1.0 / 6.0),
            ("rollback_stake_fraction", self.rollback_stake_fraction, 1.0),
        ] {
            ensure!(is_upgrade || fraction == 0.0, "{name} is valid only with the action upgrade");
            ensure!(
                (0.0..max).contains(&fraction),
                "{name} is {fraction}, expected 0 to below {max:.3}"
            );
        }
        let has_all_nodes =
            self.select == Selector::All && self.count.is_none() && self.stake_fraction.is_none();
        ensure!(
            !is_upgrade || (has_all_nodes && self.duration_ms.is_some() && !self.in_activation),
            "the action upgrade requires select = \"all\" and duration_ms, and takes no count, \
             stake_fraction or in_activation"
        );
        ensure!(
            !self.in_activation
                || (self.at != EventKind::EpochStart
                    && self.offset_ms >= 0
                    && self.action != FaultAction::RollbackDisk),
            "in_activation requires a trigger at or after the freeze, and another action than rollback_disk"
        );
        Ok(())
    }

    fn validate(&self, handoff_count: u64) -> Result<()> {
        self.validate_upgrade()?;
        self.get_start_event().check_trigger(self.offset_ms, handoff_count)?;
        ensure!(
            self.duration_ms.is_none() || self.duration_epochs.is_none(),
            "duration_ms and duration_epochs are both set, expected at most one"
        );
        ensure!(self.duration_epochs != Some(0), "duration_epochs is 0, expected at least 1");
        match (self.count, self.stake_fraction) {
            (Some(_), Some(_)) => bail!("count and stake_fraction are both set, expected one"),
            (Some(0), _) => bail!("count is 0, expected at least 1"),
            (_, Some(fraction)) if !(fraction > 0.0 && fraction <= 1.0) => {
                bail!("stake_fraction is {fraction}, expected more than 0 and at most 1")
            }
            (None, None) => ensure!(
                !matches!(self.select, Selector::Random | Selector::Largest | Selector::Smallest),
                "this selector requires count or stake_fraction"
            ),
            _ => {}
        }
        let is_slow_leader = self.action == FaultAction::SlowLeader;
        ensure!(
            is_slow_leader
                || self.delay_ms.is_some()
                    == matches!(
                        self.action,
                        FaultAction::Slow
                            | FaultAction::SlowDealer
                            | FaultAction::SlowSync
                            | FaultAction::Regions
                    ),
            "delay_ms is required by the actions slow, slow_dealer, slow_sync and regions, \
             optional with slow_leader, and invalid with any other"
        );
        ensure!(
            is_slow_leader || !self.omit_transactions,
            "omit_transactions is valid only with the action slow_leader"
        );
        ensure!(
            !self.in_overlap || (self.select == Selector::Leader && !self.action.requires_hooks()),
            "in_overlap requires select = \"leader\" and the action kill, pause, wipe_disk or \
             rollback_disk"
        );
        ensure!(
            self.skew_ms.is_some() == (self.action == FaultAction::ClockSkew),
            "skew_ms is required by the action clock_skew, and invalid with any other"
        );
        ensure!(
            self.jitter_ms.is_none() || self.action == FaultAction::Regions,
            "jitter_ms is valid only with the action regions"
        );
        let skew_ms = self.skew_ms.map(i64::unsigned_abs);
        let values = [
            ("delay_ms", self.delay_ms),
            ("jitter_ms", self.jitter_ms),
            ("skew_ms", skew_ms),
            ("duration_ms", self.duration_ms),
        ];
        for (name, value) in values {
            let value = value.unwrap_or_default();
            ensure!(value <= MAX_DURATION_MS, "{name} is {value}, above {MAX_DURATION_MS}");
        }
        Ok(())
    }
}

impl Scenario {
    pub fn read_file(path: &Path) -> Result<Self> {
        let text = read_text(path)?;
        Self::parse_text(&text).with_context(|| format!("invalid scenario {}", path.display()))
    }

    pub fn parse_text(text: &str) -> Result<Self> {
        let scenario: Self = toml::from_str(text)?;
        scenario.validate()?;
        Ok(scenario)
    }

    fn validate(&self) -> Result<()> {
        let Self { validators, handoffs, epoch_seconds, .. } = *self;
        ensure!(
            (1..=MAX_VALIDATORS).contains(&validators),
            "validators is {validators}, expected 1 to {MAX_VALIDATORS}"
        );
        ensure!(
            (1..=MAX_HANDOFFS).contains(&handoffs),
            "handoffs is {handoffs}, expected 1 to {MAX_HANDOFFS}"
        );
        ensure!(epoch_seconds >= 0.1, "epoch_seconds is {epoch_seconds}, expected at least 0.1");
        self.stake.compute_stakes(validators)?;
        self.load.validate(handoffs)?;
        self.build_parameters()?.validate()?;
        for (fault, number) in self.faults.iter().zip(1..) {
            fault.validate(handoffs).with_context(|| format!("fault {number}"))?;
        }
        let count = self.faults.iter().filter(|fault| fault.action == FaultAction::Upgrade).count();
        ensure!(count <= 1, "{count} faults have the action upgrade, expected at most 1");
        ensure!(
            self.has_upgrade() || self.faults.iter().all(|fault| !fault.in_activation),
            "in_activation requires a fault with the action upgrade"
        );
        ensure!(
            !(self.has_upgrade() && self.faults.iter().any(Fault::requires_hooks)),
            "the action upgrade runs other programs, so it excludes the faults inside a process"
        );
        Ok(())
    }

    pub fn has_upgrade(&self) -> bool {
        self.faults.iter().any(|fault| fault.action == FaultAction::Upgrade)
    }

    /// Returns the faults of a run whose epoch 0 is the chain's `first_epoch`.
    pub fn list_faults_from(&self, first_epoch: Epoch) -> Vec<Fault> {
        let shift_epoch =
            |fault: Fault| Fault { epoch: Epoch(fault.epoch.0 + first_epoch.0), ..fault };
        self.faults.iter().cloned().map(shift_epoch).collect()
    }

    pub fn get_timeout(&self) -> Duration {
        Duration::from_secs(self.handoff_timeout_seconds.into())
    }

    /// Takes from `other` everything that the genesis does not depend on.
    pub fn replace_workload(&mut self, other: Self) -> Result<()> {
        let (expected, actual) = (self.load.accounts, other.load.accounts);
        ensure!(actual == expected, "load.accounts is {actual}, but the network has {expected}");
        let Self { handoffs, handoff_timeout_seconds, churn, load, faults, .. } = other;
        *self = Self { handoffs, handoff_timeout_seconds, churn, load, faults, ..self.clone() };
        Ok(())
    }

    pub fn build_network_spec(&self) -> Result<NetworkSpec> {
        Ok(NetworkSpec {
            protocol_version: match self.has_upgrade() {
                true => ProtocolVersion::NEWEST.previous(),
                false => ProtocolVersion::NEWEST,
            },
            application: None,
            chain_name: format!("bench-{}", self.seed),
            keys: KeySource { seed: self.seed },
            parameters: self.build_parameters()?,
            stakes: self.stake.compute_stakes(self.validators)?,
            load_account_count: self.load.accounts,
        })
    }

    fn build_parameters(&self) -> Result<Parameters> {
        ensure!(
            !self.parameters.contains_key("epoch_duration_ms"),
            "parameters.epoch_duration_ms is set, but epoch_seconds determines it"
        );
        let parameters: Parameters = self.parameters.clone().try_into().context("[parameters]")?;
        // Rejected churn would change what a scenario tests, so only its file can force the limits.
        let validator_count = self.validators;
        let absent_count = if self.faults.is_empty() { 0 } else { validator_count.div_ceil(5) };
        let has_stake_limits = match self.parameters.contains_key("has_stake_limits") {
            true => parameters.has_stake_limits,
            false => self.churn.fits_stake_limits(validator_count, absent_count),
        };
        let epoch_duration_ms = (self.epoch_seconds * 1000.0) as u64;
        Ok(Parameters { epoch_duration_ms, has_stake_limits, ..parameters })
    }
}

/// Reads a UTF-8 file without its byte order mark.
pub fn read_text(path: &Path) -> Result<String> {
    let text = std::fs::read_to_string(path);
    let text = text.with_context(|| format!("cannot read {}", path.display()))?;
    Ok(text.trim_start_matches('\u{feff}').to_owned())
}

#[cfg(test)]
mod tests {
    use super::*;

    const HEADER: &str = "seed = 1\nvalidators = 4\nepoch_seconds = 2\nhandoffs = 2\n";

    #[test]
    fn every_scenario_in_the_repository_is_valid() {
        let directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../scenarios");
        let paths = walkdir::WalkDir::new(directory).into_iter().map(|entry| entry.unwrap());
        let files: Vec<_> = paths
            .filter(|entry| entry.file_type().is_file() && entry.file_name() != "README.md")
            .collect();
        assert!(files.len() >= 3);
        for file in files {
            Scenario::read_file(file.path()).unwrap();
        }
    }

    #[test]
    fn parameters_override_the_defaults() {
        let text = format!("{HEADER}[parameters]\nblock_interval_ms = 7\n").replace('\n', "\r\n");
        let parameters = Scenario::parse_text(&text).unwrap().build_parameters().unwrap();
        let expected =
            Parameters { block_interval_ms: 7, epoch_duration_ms: 2000, ..Default::default() };
        assert_eq!(parameters, expected);
    }

    #[test]
    fn the_jitter_of_regions_defaults_to_zero() {
        let fault = "[[fault]]\nepoch = 0\nat = 'freeze'\nselect = 'all'\naction = 'regions'";
        for (line, jitter_ms) in [("", 0), ("jitter_ms = 10", 10)] {
            let text = format!("{HEADER}{fault}\ndelay_ms = 20\n{line}");
            let scenario = Scenario::parse_text(&text).unwrap();
            let effect = scenario.faults[0].build_effect(KeySource { seed: 1 }, []);
            assert_eq!(effect, Some(Effect::Regions { delay_ms: 20, jitter_ms }));
        }
    }

    #[test]
    fn invalid_scenarios_get_an_error_that_names_the_key() {
        let fault = "[[fault]]\nepoch = 0\nselect = 'all'\n";
        let regions = format!("{fault}at = 'freeze'\naction = 'regions'\ndelay_ms = 1\n");
        let upgrade = format!("{fault}at = 'freeze'\naction = 'upgrade'\n");
        let cases = [
            (format!("{regions}jitter_ms = -1"), "jitter_ms"),
            (format!("{regions}jitter_ms = 2592000001"), "jitter_ms is 2592000001"),
            (
                format!("{regions}jitter_ms = 1").replace("regions", "slow"),
                "jitter_ms is valid only",
            ),
            (upgrade.clone(), "duration_ms"),
            (
                format!("{upgrade}duration_ms = 1\nnever_stake_fraction = 0.2"),
                "never_stake_fraction is 0.2",
            ),
            (format!("{upgrade}duration_ms = 1\n{regions}"), "faults inside a process"),
            (format!("{regions}rollback_stake_fraction = 0.1"), "only with the action upgrade"),
            (format!("{regions}in_activation = true"), "in_activation requires"),
            ("validator = 3".to_owned(), "unknown field `validator`"),
            ("[load]\nrates = 1".into(), "unknown field `rates`"),
            ("[load]\nrate = -1".into(), "load.rate"),
            ("[load]\ninvalid_fraction = 2".into(), "load.invalid_fraction"),
            ("[stake]\ndistribution = 'equal'\nvalue = 1".into(), "unknown field `value`"),
            ("[parameters]\nblock_interval = 1".into(), "unknown field `block_interval`"),
            (format!("{fault}at = 'switch'\naction = 'kill'\noffset_ms = -1"), "offset_ms"),
            (format!("{fault}at = 'freeze'\naction = 'slow'"), "delay_ms"),
            (format!("{fault}at = 'freeze'\naction = 'kill'\nin_overlap = true"), "in_overlap"),
            (format!("{fault}at = 'freeze'\naction = 'kill'\nskew_ms = 1"), "skew_ms"),
            (format!("{fault}at = 'freeze'\naction = 'kill'").replace('0', "2"), "handoffs"),
            (format!("{fault}at = 'freeze'\naction = 'kill'").replace("all", "random"), "count"),
        ];
        for (text, expected) in cases {
            let error = Scenario::parse_text(&format!("{HEADER}{text}")).unwrap_err();
            assert!(format!("{error:#}").contains(expected), "{text}: {error:#}");
        }
    }
}
