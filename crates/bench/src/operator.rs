//! `handoff-bench inject` and `wait`: commands for one host of a network on separate machines.

use std::net::Ipv4Addr;
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result};
use handoff_api::{EpochPhase, Status};
use handoff_client::{NodeClient, get_unix_time_ms};
use handoff_devnet::{Event, EventKind, build_runtime};
use handoff_node::files::Config;
use handoff_types::{Epoch, Validator};

use crate::injector::{Effect, Injections, read_effect_count, write_injection_file};

/// The number under which `inject` stores its fault. Those of a scenario start at 1.
const FAULT_NUMBER: usize = 0;
const POLL_WAIT: Duration = Duration::from_secs(5);
/// The exit code of `wait` on a node that is not selected.
const NOT_SELECTED: u8 = 3;

#[derive(clap::Args)]
pub struct InjectArguments {
    /// The configuration of a node that runs as `handoff-bench node`.
    #[arg(long)]
    config: PathBuf,
    #[command(subcommand)]
    action: Action,
}

#[derive(clap::Subcommand)]
#[command(rename_all = "snake_case")]
enum Action {
    /// End the fault
    None,
    /// Propose almost as late as the silence timeout allows
    SlowLeader {
        /// How late each proposal is [default: 85% of the silence margin].
        #[arg(long = "delay-ms")]
        delay_ms: Option<u64>,
        /// Also omit other nodes' transactions and barriers.
        #[arg(long = "omit-transactions")]
        omit_transactions: bool,
    },
    /// Omit other nodes' transactions and barriers
    Censor,
    /// Send no partial aggregate and no certificate
    WithholdingAggregator,
    /// Send two versions of each consensus message
    Equivocate,
    /// Send invalid, conflicting and replayed dealings
    ByzantineDealer,
    /// Delay the messages of the DKG
    SlowDealer {
        #[arg(long = "delay-ms")]
        delay_ms: u64,
    },
    /// Delay every peer message
    Slow {
        #[arg(long = "delay-ms")]
        delay_ms: u64,
    },
    /// Stop as by SIGSTOP, once, when this node leads between a switch block and its boundary
    PauseInOverlap,
}

/// Replaces the node's injected fault, and prints how many messages the earlier ones have altered.
pub fn inject_fault(InjectArguments { config, action }: InjectArguments) -> Result<()> {
    Config::read(&config)?;
    let effect = match action {
        Action::None => None,
        Action::SlowLeader { delay_ms, omit_transactions } => {
            Some(Effect::SlowLeader { delay_ms, omit_transactions })
        }
        Action::Censor => Some(Effect::Censor),
        Action::WithholdingAggregator => Some(Effect::WithholdingAggregator),
        Action::Equivocate => Some(Effect::Equivocate),
        Action::ByzantineDealer => Some(Effect::ByzantineDealer),
        Action::SlowDealer { delay_ms } => Some(Effect::SlowDealer { delay_ms }),
        Action::Slow { delay_ms } => Some(Effect::Slow { delay_ms }),
        Action::PauseInOverlap => Some(Effect::PauseInOverlap),
    };
    let directory = config.with_file_name("");
    let injections: Injections = effect.map(|effect| (FAULT_NUMBER, effect)).into_iter().collect();
    write_injection_file(&directory, &injections)?;
    let effect_count = read_effect_count(&directory, FAULT_NUMBER);
    println!(
        "{}",
        serde_json::json!({"unix_ms": get_unix_time_ms(), "effect_count": effect_count})
    );
    Ok(())
}

#[derive(clap::Args)]
pub struct WaitArguments {
    /// The configuration of a node on this host.
    #[arg(long)]
    config: PathBuf,
    /// The chain's epoch [default: the node's current one].
    #[arg(long)]
    epoch: Option<u64>,
    /// The event to wait for. One that has passed returns at once.
    #[arg(long, value_enum, default_value_t = EventKind::EpochStart)]
    at: EventKind,
    /// Exit with 3 unless this node leads at the event, or `--largest` selects it.
    #[arg(long)]
    leader: bool,
    /// Exit with 3 unless this node is among this many largest validators, or `--leader` selects
    /// it. With `--leader`, the leader is not counted.
    #[arg(long)]
    largest: Option<usize>,
}

fn get_last_event(status: &Status) -> Event {
    Event::new(status.local_epoch, EventKind::from(status.phase))
}

pub fn connect_to_node(config: &Path) -> Result<NodeClient> {
    let mut address = Config::read(config)?.api_address;
    if address.ip().is_unspecified() {
        address.set_ip(Ipv4Addr::LOCALHOST.into());
    }
    Ok(NodeClient::new(&format!("http://{address}"))?)
}

/// Returns the node's first status from `event` on.
pub async fn wait_for_status(client: &NodeClient, event: Event) -> Result<Status> {
    let mut status = client.get_status().await?;
    while get_last_event(&status) < event {
        status = client.wait_for_status_change(status.change_token, POLL_WAIT).await?;
    }
    Ok(status)
}

fn is_selected(arguments: &WaitArguments, status: &Status, mut validators: Vec<Validator>) -> bool {
    let leader = status.leader.filter(|_| arguments.leader);
    validators.retain(|validator| Some(validator.account) != leader);
    validators.sort_by_key(|validator| (std::cmp::Reverse(validator.stake), validator.account));
    let largest =
        validators.iter().take(arguments.largest.unwrap_or(0)).map(|member| member.account);
    (!arguments.leader && arguments.largest.is_none())
        || largest.chain(leader).any(|account| Some(account) == status.validator)
}

/// Prints one line of JSON once the event has happened at this node.
pub fn wait_for_event(arguments: WaitArguments) -> Result<ExitCode> {
    build_runtime(1)?.block_on(async {
        let client = connect_to_node(&arguments.config)?;
        let epoch = arguments.epoch.map_or(client.get_status().await?.local_epoch, Epoch);
        wait_for_status(&client, Event::new(epoch, EventKind::EpochStart)).await?;
        // The set is read before the event, after which the chain may be stopped.
        let validators = match arguments.largest {
            Some(_) => client.get_epoch(epoch).await.context("cannot read the set")?.validators,
            None => Vec::new(),
        };
        let status = wait_for_status(&client, Event::new(epoch, arguments.at)).await?;
        let is_selected = is_selected(&arguments, &status, validators);
        let line = serde_json::json!({
            "unix_ms": get_unix_time_ms(),
            "epoch": status.local_epoch,
            "is_frozen": status.phase != EpochPhase::Active,
            "is_leader": status.leader.is_some() && status.leader == status.validator,
            "is_selected": is_selected,
        });
        println!("{line}");
        Ok(if is_selected { ExitCode::SUCCESS } else { ExitCode::from(NOT_SELECTED) })
    })
}
