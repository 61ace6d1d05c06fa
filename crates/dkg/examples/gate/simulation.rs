//! One handoff among validators with Zipf stakes.
//!
//! A node handles its queued inputs in one job, like the node's key thread. Running jobs share the
//! cores equally, and a job's messages leave when it ends. A link carries one message at a time in
//! each direction.

use std::collections::{BTreeMap, HashMap};
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use handoff_crypto::hash_parts;
use handoff_dkg::{DkgProfile, Event, Participant, ceremony};
use handoff_epoch::{match_command, verify_command};
use handoff_signer::{Keyring, OnlineKeys};
use handoff_types::*;

use crate::cpu_time::measure_cpu_time;
use crate::fixtures::*;
use crate::regions::Regions;

/// The leader is in the first region, and is not one of the ten largest validators.
const LEADER: usize = 10;
/// By then every node has loaded its shares of the genesis key.
const FREEZE_TIME: Duration = Duration::from_secs(60);
/// The time that one byte takes on a link of 1 Gbit/s.
const BYTE_DURATION: Duration = Duration::from_nanos(8);

/// Which ten validators fail. Only stopped ones close their connections.
#[derive(Clone, Copy, PartialEq, clap::ValueEnum)]
enum Fault {
    None,
    LargestStopped,
    LargestPaused,
    /// The nine largest pause, and the leader, whose replacement takes no time.
    LeaderPaused,
    RandomPaused,
}

#[derive(clap::Args)]
pub struct Scenario {
    #[arg(long, default_value_t = 150, value_parser = clap::value_parser!(u16).range(100..=1024))]
    validators: u16,
    #[arg(long, default_value_t = 0.6)]
    zipf_exponent: f64,
    #[arg(long, default_value = "none")]
    fault: Fault,
    /// Runs all nodes on one machine with this many cores. By default each node has one core and
    /// 1 Gbit/s, in one of five regions.
    #[arg(long)]
    cores: Option<u32>,
    /// Sets each node's `shared_cores`.
    #[arg(long)]
    shared_cores: bool,
}

#[derive(Clone, Default)]
pub struct NodeCost {
    pub cpu_time: Duration,
    pub sent_bytes: usize,
    pub received_bytes: usize,
    pub sent_count: usize,
    pub received_count: usize,
}

/// Covers the time from the leader's commit of the freeze to the first checkpoint of the new key.
#[derive(Default)]
pub struct Measurement {
    pub gate: Duration,
    /// The time until a transcript with its signatures reached the leader.
    pub certification_time: Duration,
    pub node_costs: Vec<NodeCost>,
}

enum Input {
    Message(Peer, Rc<[u8]>),
    /// Encoded, so that nodes share no decoded key. An active view comes with its checkpoint.
    View(Rc<[u8]>),
}

struct Links {
    nodes: HashMap<PublicKey, usize>,
    regions: Regions,
    /// The node that is running a job.
    sender: usize,
    outbox: Vec<(usize, Rc<[u8]>)>,
}

impl Transport for Links {
    fn send(&mut self, recipients: &[PublicKey], _: Channel, message: Vec<u8>) {
        let message = Rc::<[u8]>::from(message);
        let recipients = recipients.iter().filter_map(|recipient| self.nodes.get(recipient));
        self.outbox.extend(recipients.map(|node| (*node, message.clone())));
    }

    fn get_round_trip(&self, peer: &PublicKey) -> Option<Duration> {
        self.nodes.get(peer).map(|node| 2 * self.regions.get_link_delay(self.sender, *node))
    }

    fn list_peers(&self) -> Vec<PublicKey> {
        self.nodes.keys().copied().collect()
    }
}

struct Job {
    remaining_cpu: Duration,
    outbox: Vec<(usize, Rc<[u8]>)>,
}

struct Node {
    participant: Participant,
    peer: Peer,
    inbox: Vec<Input>,
    job: Option<Job>,
    uplink_idle_at: Duration,
    downlink_idle_at: Duration,
}

impl Node {
    /// Starts a job if there is an input or a deadline has passed. Returns its CPU time.
    fn start_job(&mut self, now: Duration, links: &mut Links) -> Duration {
        let participant = &mut self.participant;
        let is_due = participant.get_deadline().is_some_and(|deadline| deadline <= now);
        if self.job.is_some() || (self.inbox.is_empty() && !is_due) {
            return Duration::ZERO;
        }
        let now = Time { monotonic: now, wall_ms: 0 };
        let ((), cpu) = measure_cpu_time(|| {
            for input in self.inbox.drain(..) {
                match input {
                    Input::Message(peer, bytes) => {
                        participant.handle_message(&peer, &bytes, now, links)
                    }
                    Input::View(bytes) => {
                        let view: Arc<EpochState> =
                            decode(&bytes).expect("the view was encoded here");
                        participant.update_view(view.clone(), now, links);
                        if matches!(view.phase, Phase::Active) {
                            let checkpoint = create_checkpoint(&view, Height(view.get_epoch().0));
                            participant.sign_checkpoint(checkpoint, now, links);
                        }
                    }
                }
            }
            participant.handle_timeout(now, links);
        });
        self.job = Some(Job { remaining_cpu: cpu, outbox: std::mem::take(&mut links.outbox) });
        cpu
    }
}

enum Arrival {
    /// The first byte of a message has reached the recipient's link.
    FirstByte(Peer, Rc<[u8]>),
    Complete(Input),
    /// A command has reached the leader.
    Step(ReconfigurationCommand),
}

/// Arrivals by time, each for one node.
type Arrivals = BTreeMap<Duration, Vec<(usize, Arrival)>>;

fn select_faulty_nodes(scenario: &Scenario, randomness: &mut Randomness) -> Vec<usize> {
    match scenario.fault {
        Fault::None => Vec::new(),
        Fault::LargestStopped | Fault::LargestPaused => (0..10).collect(),
        Fault::LeaderPaused => (0..9).chain([LEADER]).collect(),
        Fault::RandomPaused => {
            let mut nodes: Vec<_> = (0..usize::from(scenario.validators)).collect();
            (0..10).map(|_| nodes.swap_remove(randomness.sample_index(nodes.len()))).collect()
        }
    }
}

/// Returns the validators of the first regions that together hold more than 1/3 of the stake.
fn select_preferred_leaders(validators: &ValidatorSet, regions: &Regions) -> Vec<ValidatorIndex> {
    let mut leaders = validators.order_by_stake();
    leaders.sort_by_key(|index| regions.get_region(usize::from(*index)));
    let mut missing_stake = validators.get_required_stake(Threshold::OneThird);
    leaders.retain(|index| {
        let is_needed = missing_stake > 0;
        missing_stake = missing_stake.saturating_sub(validators.sum_stake([*index]));
        is_needed
    });
    leaders.sort_unstable();
    leaders
}

pub fn measure_gate(scenario: &Scenario, seed: u64) -> Measurement {
    let (mut randomness, node_count) = (Randomness::from_seed(seed), scenario.validators.into());
    let faulty_nodes = select_faulty_nodes(scenario, &mut randomness);
    let compute_stake = |rank| (1e9 * (rank as f64).powf(-scenario.zipf_exponent)) as u64;
    let stakes: Vec<_> = (1..=node_count).map(compute_stake).collect();
    let (spec, keys): (_, Vec<_>) =
        (create_spec(&stakes), (0..node_count).map(create_keys).collect());
    let genesis = ceremony::run_local(&spec, &keys, &mut randomness).expect("all validators deal");
    let genesis_session = spec.build_session().expect("the specification is valid");
    let validators = create_set(&stakes);

    let mut running_stakes = stakes.clone();
    faulty_nodes.iter().for_each(|node| running_stakes[*node] = 0);
    let quorum_stake = validators.get_required_stake(Threshold::TwoThirds);
    let regions = Regions::new(scenario.cores.is_some(), &running_stakes, quorum_stake);
    let leaders = select_preferred_leaders(&validators, &regions);
    let commit_delays: Vec<_> =
        (0..node_count).map(|node| regions.get_commit_delay(node)).collect();
    let commit_view = |arrivals: &mut Arrivals, proposed_at: Duration, view: &EpochState| {
        let mut view = view.clone();
        view.leader_preference.leaders.clone_from(&leaders);
        let bytes = Rc::<[u8]>::from(encode(&view));
        for (node, delay) in commit_delays.iter().enumerate() {
            let arrival = Arrival::Complete(Input::View(bytes.clone()));
            arrivals.entry(proposed_at + *delay).or_default().push((node, arrival));
        }
    };
    let mut view = create_view(&genesis_session, &genesis.transcript);
    let mut arrivals = Arrivals::new();
    commit_view(&mut arrivals, Duration::ZERO, &view);
    let (chain_id, anchor_hash) = (spec.get_chain_id(), hash_parts(&[&seed.to_le_bytes()]));
    let session = KeySession::new(chain_id, Epoch(1), anchor_hash, validators.clone(), validators);
    view.phase = Phase::Frozen { session };
    commit_view(&mut arrivals, FREEZE_TIME, &view);
    let started_at = FREEZE_TIME + commit_delays[LEADER];

    let identities = keys.iter().map(|keys| keys.public.identity_key).zip(0..);
    let is_stopped =
        |node: &_| scenario.fault == Fault::LargestStopped && faulty_nodes.contains(node);
    let nodes = identities.filter(|(_, node)| !is_stopped(node)).collect();
    let mut links = Links { nodes, regions, sender: 0, outbox: Vec::new() };
    let create_node = |keys: Arc<OnlineKeys>| {
        let peer = Peer::new([keys.public.identity_key]);
        let mut participant = Participant::new(
            Keyring(vec![keys]),
            randomness.fork(),
            DkgProfile::for_host(scenario.shared_cores),
        );
        participant.set_ready(true, Time::default(), &mut links);
        let (inbox, job, uplink_idle_at, downlink_idle_at) = Default::default();
        Node { participant, peer, inbox, job, uplink_idle_at, downlink_idle_at }
    };
    let mut nodes: Vec<_> = keys.into_iter().map(create_node).collect();

    let byte_duration = if scenario.cores.is_some() { Duration::ZERO } else { BYTE_DURATION };
    let core_count = scenario.cores.map_or(node_count as f64, f64::from);
    let (mut now, mut certification_time) = (Duration::ZERO, None);
    let mut node_costs = vec![NodeCost::default(); node_count];
    let running_nodes: Vec<_> = (0..node_count).filter(|node| running_stakes[*node] > 0).collect();
    loop {
        for &node in &running_nodes {
            links.sender = node;
            node_costs[node].cpu_time += nodes[node].start_job(now, &mut links);
        }
        let job_count = nodes.iter().filter(|node| node.job.is_some()).count();
        let slowdown = (job_count as f64 / core_count).max(1.0);
        let wake_times = running_nodes.iter().filter_map(|node| match &nodes[*node].job {
            Some(job) => Some(now + job.remaining_cpu.mul_f64(slowdown) + Duration::from_micros(1)),
            None => nodes[*node].participant.get_deadline(),
        });
        let next = wake_times.chain(arrivals.keys().next().copied()).min().expect("timers run");
        let progress = (next - now).div_f64(slowdown);
        if (now..=next).contains(&FREEZE_TIME) {
            node_costs.fill(NodeCost::default());
        }
        now = next;

        for (sender, node) in nodes.iter_mut().enumerate() {
            node.job
                .iter_mut()
                .for_each(|job| job.remaining_cpu = job.remaining_cpu.saturating_sub(progress));
            let Some(job) = node.job.take_if(|job| job.remaining_cpu.is_zero()) else { continue };
            for (recipient, bytes) in job.outbox {
                node_costs[sender].sent_bytes += bytes.len();
                node_costs[sender].sent_count += 1;
                let sent_at = node.uplink_idle_at.max(now);
                node.uplink_idle_at = sent_at + byte_duration * bytes.len() as u32;
                let arrival = (recipient, Arrival::FirstByte(node.peer.clone(), bytes));
                let link_delay = links.regions.get_link_delay(sender, recipient);
                arrivals.entry(sent_at + link_delay).or_default().push(arrival);
            }
            for event in node.participant.take_events() {
                match event {
                    Event::Step(step) if match_command(&view, &step).is_ok() => {
                        verify_command(&view, &step).expect("an emitted step is valid");
                        let received_at = now + links.regions.get_link_delay(sender, LEADER);
                        arrivals
                            .entry(received_at)
                            .or_default()
                            .push((LEADER, Arrival::Step(step)));
                    }
                    Event::Checkpoint(signed) if signed.checkpoint.epoch == Epoch(1) => {
                        let certification_time = certification_time.unwrap_or_default();
                        return Measurement {
                            gate: now - started_at,
                            certification_time,
                            node_costs,
                        };
                    }
                    _ => {}
                }
            }
        }
        for (recipient, arrival) in arrivals.remove(&now).unwrap_or_default() {
            let node = &mut nodes[recipient];
            match arrival {
                Arrival::FirstByte(peer, bytes) => {
                    node_costs[recipient].received_bytes += bytes.len();
                    node_costs[recipient].received_count += 1;
                    node.downlink_idle_at =
                        node.downlink_idle_at.max(now) + byte_duration * bytes.len() as u32;
                    let arrival = Arrival::Complete(Input::Message(peer, bytes));
                    arrivals.entry(node.downlink_idle_at).or_default().push((recipient, arrival));
                }
                Arrival::Complete(input) => node.inbox.push(input),
                Arrival::Step(step) if match_command(&view, &step).is_ok() => {
                    certification_time.get_or_insert(now - started_at);
                    view = apply_step(&view, &step);
                    commit_view(&mut arrivals, now, &view);
                    // The leader proposes the rest of the tail once it has committed the switch.
                    if let Some((next, _)) = view.get_next_epoch() {
                        commit_view(&mut arrivals, now + commit_delays[LEADER], next);
                    }
                }
                Arrival::Step(_) => {}
            }
        }
    }
}
