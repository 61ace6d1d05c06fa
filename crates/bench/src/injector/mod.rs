//! `handoff-bench node`: the product's node, with each actor wrapped so that faults can alter what
//! it sends and receives.
//!
//! The harness writes the active faults to a file beside the configuration and then a line to the
//! node's standard input. The node reads the file at start, after each line and five times a
//! second, so faults survive restarts and `inject` needs only the file. It writes how often each fault had an effect to a file of its own.

mod actor;
mod byzantine;
mod jitter;
mod journal;
mod leader;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_consensus::TuningProfile;
use handoff_devnet::LocalNode;
use handoff_node::files::{Config, read_genesis, read_json};
use handoff_node::{Hooks, StartOptions};
use handoff_types::PublicKey;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

const INJECTIONS_FILE: &str = "faults.json";
pub const COUNT_WRITE_INTERVAL: Duration = Duration::from_millis(200);
/// A node whose messages or clock are off by this much may fail its read barriers.
const TOLERATED_OFFSET_MS: u64 = 200;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Effect {
    Slow {
        delay_ms: u64,
    },
    SlowDealer {
        delay_ms: u64,
    },
    SlowSync {
        delay_ms: u64,
    },
    /// Drops all messages to and from peers outside `side`. Connections stay open.
    Partition {
        side: Vec<PublicKey>,
    },
    ClockSkew {
        skew_ms: i64,
    },
    ByzantineDealer,
    Equivocate,
    SlowLeader {
        /// How late each proposal is. `None` is almost the silence margin.
        delay_ms: Option<u64>,
        omit_transactions: bool,
    },
    Censor,
    WithholdingAggregator,
    /// Delays messages to other regions, and adds twice that to their round trips.
    Regions {
        delay_ms: u64,
        /// The largest random delay that is added to each message, also within a region.
        #[serde(default)]
        jitter_ms: u64,
    },
    /// The process stops itself, once, when it leads between a switch block and the boundary.
    PauseInOverlap,
}

impl Effect {
    pub fn may_prevent_serving(&self) -> bool {
        match self {
            Self::Partition { .. } => true,
            Self::Slow { delay_ms } => *delay_ms > TOLERATED_OFFSET_MS,
            Self::Regions { delay_ms, jitter_ms } => delay_ms + jitter_ms > TOLERATED_OFFSET_MS,
            Self::ClockSkew { skew_ms } => skew_ms.unsigned_abs() > TOLERATED_OFFSET_MS,
            Self::SlowDealer { .. }
            | Self::SlowSync { .. }
            | Self::ByzantineDealer
            | Self::Equivocate
            | Self::SlowLeader { .. }
            | Self::Censor
            | Self::WithholdingAggregator
            | Self::PauseInOverlap => false,
        }
    }

    fn is_censoring(&self) -> bool {
        matches!(self, Self::Censor | Self::SlowLeader { omit_transactions: true, .. })
    }
}

/// A node's active faults, by their number in the scenario.
pub type Injections = BTreeMap<usize, Effect>;

/// Atomic, without the syncs that would delay a fault.
fn replace_file(path: &Path, content: &str) -> std::io::Result<()> {
    let temporary_path = path.with_extension("tmp");
    std::fs::write(&temporary_path, content)?;
    std::fs::rename(temporary_path, path)
}

pub fn write_injection_file(directory: &Path, injections: &Injections) -> Result<()> {
    let path = directory.join(INJECTIONS_FILE);
    let result = replace_file(&path, &serde_json::to_string(injections)?);
    result.with_context(|| format!("cannot write {}", path.display()))
}

pub fn write_injections(local: &LocalNode, injections: &Injections) -> Result<()> {
    write_injection_file(&local.directory, injections)?;
    local.get_process().map_or(Ok(()), |process| process.write_line("reload"))
}

fn get_count_path(directory: &Path, fault_number: usize) -> PathBuf {
    directory.join(format!("fault-{fault_number}.count"))
}

pub fn read_effect_count(directory: &Path, fault_number: usize) -> u64 {
    read_json(&get_count_path(directory, fault_number)).unwrap_or_default()
}

/// What the wrappers of one process share.
#[derive(Default)]
struct Control {
    directory: PathBuf,
    injections: Mutex<Arc<Injections>>,
    /// Orders the reloads, so that an older content of the file never replaces a newer one.
    reload_lock: Mutex<()>,
    unwritten_counts: Mutex<BTreeMap<usize, u64>>,
    jitter: jitter::Jitter,
}

impl Control {
    fn count_effect(&self, fault_number: usize) {
        *self.unwritten_counts.lock().entry(fault_number).or_default() += 1;
    }

    /// Sums the skews for one reading of the node's system clock, and counts that as their effect.
    fn read_clock_skew_ms(&self) -> i64 {
        let injections = self.injections.lock().clone();
        let skews_ms = injections.iter().filter_map(|(number, effect)| {
            let Effect::ClockSkew { skew_ms } = effect else { return None };
            self.count_effect(*number);
            Some(skew_ms)
        });
        skews_ms.sum()
    }

    fn load_injections(&self) -> Result<()> {
        let _guard = self.reload_lock.lock();
        let path = self.directory.join(INJECTIONS_FILE);
        let injections: Injections =
            if path.exists() { read_json(&path)? } else { Injections::new() };
        *self.injections.lock() = Arc::new(injections);
        Ok(())
    }

    fn reload_on_input(&self) -> Result<()> {
        std::io::stdin().lines().try_for_each(|_| self.load_injections())
    }

    fn sync_files(&self) -> Result<()> {
        loop {
            std::thread::sleep(COUNT_WRITE_INTERVAL);
            self.load_injections()?;
            let counts = std::mem::take(&mut *self.unwritten_counts.lock());
            for (number, count) in counts {
                let total = read_effect_count(&self.directory, number) + count;
                replace_file(&get_count_path(&self.directory, number), &total.to_string())?;
            }
        }
    }
}

pub fn run_node(config_path: &Path) -> Result<()> {
    let _log_guard = handoff_node::init_logging();
    let config = Config::read(config_path)?;
    let control =
        Arc::new(Control { directory: config_path.with_file_name(""), ..Control::default() });
    control.load_injections()?;
    for run_task in [Control::reload_on_input, Control::sync_files] {
        let control = control.clone();
        let run = move || run_task(&control).expect("the fault files are readable and writable");
        std::thread::Builder::new().name("injector".into()).spawn(run)?;
    }
    let spec = read_genesis(&config.genesis_file)?.spec;
    let tuning = TuningProfile::new(&spec.parameters, spec.validators.len(), config.shared_cores);
    let hooks = Hooks {
        get_clock_offset_ms: {
            let control = control.clone();
            Box::new(move || control.read_clock_skew_ms())
        },
        wrap_actors: Box::new(move |mut actors, keyring| {
            actors.journal = journal::wrap_journal(actors.journal, control.clone());
            actor::wrap_actors(actors, &control, keyring, tuning)
        }),
    };
    Ok(handoff_node::run_node(&config, StartOptions::default(), hooks)?)
}
