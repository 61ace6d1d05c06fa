//! Runs the small scenarios on real processes. Nothing here asserts on speed.
#![cfg(test)]

use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::sync::LazyLock;

use handoff_devnet::{PortAllocator, Process, TestDirectory};
use parking_lot::{Condvar, Mutex};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_handoff-bench");
const HEADER: &str = "seed = 1\nvalidators = 4\nepoch_seconds = 3\nhandoffs = 1\n";

/// How many more clusters `cargo test` may run at once: one for each core. Under cargo-nextest each
/// test has its own process, and .config/nextest.toml sets the limit.
static FREE_SLOTS: LazyLock<Mutex<usize>> =
    LazyLock::new(|| Mutex::new(std::thread::available_parallelism().unwrap().get().min(6)));
static SLOT_RELEASED: Condvar = Condvar::new();

/// A directory, and the right to run one cluster.
struct Workspace(TestDirectory);

impl Drop for Workspace {
    fn drop(&mut self) {
        *FREE_SLOTS.lock() += 1;
        SLOT_RELEASED.notify_one();
    }
}

impl Workspace {
    fn new() -> Self {
        let mut free_slots = FREE_SLOTS.lock();
        SLOT_RELEASED.wait_while(&mut free_slots, |count| *count == 0);
        *free_slots -= 1;
        Self(TestDirectory::create().unwrap())
    }

    fn get_path(&self, name: &str) -> PathBuf {
        self.0.path().join(name)
    }

    fn write_file(&self, name: &str, text: &str) {
        std::fs::write(self.get_path(name), text).unwrap();
    }

    fn read_file(&self, name: &str) -> String {
        std::fs::read_to_string(self.get_path(name)).unwrap()
    }

    fn run_command(&self, arguments: &str) -> Output {
        let mut command = Command::new(PROGRAM);
        command.args(arguments.split(' ')).current_dir(self.0.path());
        if arguments.starts_with("run ") {
            command.args(["--directory", "runs", "--node-program", PROGRAM]);
        }
        let output = command.output().unwrap();
        println!(
            "{}{}",
            String::from_utf8_lossy(&output.stderr),
            String::from_utf8_lossy(&output.stdout)
        );
        output
    }

    fn read_report(&self) -> Value {
        serde_json::from_str(&self.read_file("report.json")).unwrap()
    }

    /// Runs a command that writes `report.json`, and asserts that every promise held.
    fn assert_success(&self, arguments: &str) -> Value {
        assert!(self.run_command(arguments).status.success());
        let report = self.read_report();
        assert_eq!(report["violations"], Value::Array(vec![]));
        assert_eq!(report["unacknowledged"], 0);
        for name in ["log_entries", "epoch_reads", "balance_reads", "receipts", "handoffs"] {
            assert!(report["checked"][name].as_u64().unwrap() > 0, "no {name} were checked");
        }
        report
    }

    /// Returns the first error of a scenario that must fail.
    fn run_failing_scenario(&self, text: &str) -> String {
        self.write_file("scenario.toml", text);
        assert_eq!(
            self.run_command("run scenario.toml --report report.json").status.code(),
            Some(1)
        );
        self.read_report()["errors"][0].as_str().unwrap().to_owned()
    }
}

fn run_small_scenario(name: &str) -> Value {
    let workspace = Workspace::new();
    let path =
        Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../scenarios/small/{name}.toml"));
    std::fs::copy(path, workspace.get_path("scenario.toml")).unwrap();
    let report = workspace.assert_success("run scenario.toml --report report.json");
    assert_eq!(workspace.get_path("runs").read_dir().unwrap().count(), 0);
    report
}

fn sum_handoffs(report: &Value, field: &str) -> u64 {
    report["handoffs"]
        .as_array()
        .unwrap()
        .iter()
        .map(|handoff| handoff[field].as_u64().unwrap())
        .sum()
}

macro_rules! define_scenario_tests {
    ($($test:ident: $scenario:literal,)*) => {
        $(#[test] fn $test() { run_small_scenario($scenario); })*
    };
}

define_scenario_tests! {
    promises_hold_with_killed_slow_and_paused_dealers: "faulty_dealers",
    promises_hold_with_offline_wiped_and_rolled_back_nodes: "recovery",
    promises_hold_when_all_nodes_restart_in_each_phase: "cluster_restart",
    promises_hold_with_32_percent_of_stake_down: "minority_down",
    promises_hold_when_leaders_fail: "leader_failures",
    promises_hold_with_byzantine_dealers_and_equivocation: "byzantine",
    promises_hold_with_skewed_clocks: "clock_skew",
    promises_hold_through_partitions: "partitions",
    promises_hold_under_overload: "overload",
    promises_hold_when_30_percent_of_stake_leads_slowly_or_censors: "faulty_leader_coalition",
    promises_hold_when_the_leader_and_another_pause_at_the_freeze: "leader_and_largest_paused",
    promises_hold_when_the_leader_fails_inside_the_overlap: "overlap_failures",
    promises_hold_with_withholding_and_equivocating_aggregators: "faulty_aggregators",
}

#[test]
fn the_chain_keeps_handing_off_while_40_percent_of_stake_dies() {
    let report = run_small_scenario("dying_stake");
    let handoffs = report["handoffs"].as_array().unwrap().iter();
    let lists = handoffs.filter_map(|handoff| handoff["suspended_validators"].as_array());
    assert_eq!(lists.flatten().count(), 4);
    assert_eq!((sum_handoffs(&report, "left"), sum_handoffs(&report, "joined")), (4, 0));
}

/// Asserts that each fault's node led, and that another led before the fault ended.
fn assert_leaders_were_replaced(report: &Value) {
    for fault in report["faults"].as_array().unwrap() {
        let get_ms = |name: &str| fault[name].as_f64().unwrap();
        let duration_ms = get_ms("end_time_ms") - get_ms("start_time_ms");
        assert!(get_ms("max_lead_ms") < duration_ms, "the leader was not replaced: {fault}");
    }
}

#[test]
fn promises_hold_for_reads_beyond_their_share() {
    let report = run_small_scenario("reads");
    for count in [&report["read_latency"]["count"], &report["checked"]["page_entries"]] {
        assert!(count.as_u64() > Some(0), "{report}");
    }
}

#[test]
fn slow_leader_is_replaced() {
    assert_leaders_were_replaced(&run_small_scenario("slow_leader"));
}

#[test]
fn censoring_leader_is_replaced() {
    assert_leaders_were_replaced(&run_small_scenario("censoring_leader"));
}

#[test]
fn log_survives_the_deletion_of_every_genesis_disk() {
    assert!(sum_handoffs(&run_small_scenario("turnover"), "left") >= 7);
}

#[test]
fn handoff_waits_for_absent_incoming_stake() {
    let report = run_small_scenario("absent_joiners");
    let (fault, handoff) = (&report["faults"][0], &report["handoffs"][0]);
    let switch_time_ms =
        handoff["freeze_time_ms"].as_f64().unwrap() + handoff["switch_ms"].as_f64().unwrap();
    assert!(switch_time_ms > fault["end_time_ms"].as_f64().unwrap());
}

#[test]
fn run_writes_a_history_and_a_report_that_can_be_plotted() {
    let workspace = Workspace::new();
    let burst = "[[load.burst]]\nepoch = 0\nat = 'switch'\nduration_ms = 1000\nrate = 500";
    workspace.write_file("scenario.toml", &format!("\u{feff}{HEADER}[load]\nrate = 20\n{burst}"));
    let report =
        workspace.assert_success("run scenario.toml --report report.json --history history");
    assert_eq!(report["handoffs_completed"], 1);
    let entry_count = workspace.read_file("history").matches("{\"type\":\"log_entry\"").count();
    assert_eq!(report["checked"]["log_entries"], entry_count);
    assert!(entry_count > 300, "the burst is missing from {entry_count} entries");
    assert!(workspace.run_command("plot report.json --output plot.svg").status.success());
    assert!(workspace.read_file("plot.svg").contains("new key signs"));
}

#[test]
fn missed_handoff_fails_the_run() {
    let fault = "[[fault]]\nepoch = 0\nat = 'epoch_start'\naction = 'slow_dealer'\nselect = 'all'\ndelay_ms = 600000";
    let header =
        HEADER.replace("epoch_seconds = 3", "epoch_seconds = 10\nhandoff_timeout_seconds = 10");
    let error = Workspace::new().run_failing_scenario(&format!("{header}{fault}"));
    assert!(error.starts_with("missed handoff"), "{error}");
}

#[test]
fn fault_without_effect_fails_the_run() {
    let fault = "[[fault]]\nepoch = 0\nat = 'freeze'\naction = 'kill'\nselect = 'joining'";
    let error = Workspace::new().run_failing_scenario(&format!("{HEADER}{fault}"));
    assert!(error.contains("did not take effect"), "{error}");
}

/// Generates four validators and two spares, and returns a free port.
fn generate_network(workspace: &Workspace, tables: &str) -> u16 {
    let mut allocator = PortAllocator::default();
    let ports: Vec<_> = (0..60).map(|_| allocator.allocate_address().unwrap().port()).collect();
    let first_port = ports.windows(13).find(|range| range[12] == range[0] + 12).unwrap()[0];
    // The nodes start later, so their ports stay reserved until the test process ends.
    std::mem::forget(allocator);
    let scenario = HEADER.replace("handoffs = 1", "handoffs = 2");
    workspace.write_file("scenario.toml", &format!("{scenario}{tables}"));
    workspace.write_file("hosts", "# One machine\r\n127.0.0.1\r\n");
    let generate = "generate scenario.toml --hosts hosts --directory network --nodes-per-host 6";
    assert!(
        workspace.run_command(&format!("{generate} --first-port {first_port}")).status.success()
    );
    first_port + 12
}

/// Generates, installs and starts a network. Returns its nodes and a free port.
async fn start_network(workspace: &Workspace, tables: &str) -> (Vec<Process>, u16) {
    let free_port = generate_network(workspace, tables);
    let install = workspace
        .run_command("install network --host 127.0.0.1 --listen 127.0.0.1 --directory host");

    let mut nodes = Vec::new();
    for config in
        String::from_utf8(install.stdout).unwrap().lines().map(|path| workspace.get_path(path))
    {
        let command = [PROGRAM, "node", "--config", config.to_str().unwrap()].map(String::from);
        nodes.push(Process::spawn(&command, &config.with_file_name("node.log")).await.unwrap());
    }
    assert_eq!(nodes.len(), 6);
    (nodes, free_port)
}

#[tokio::test]
async fn host_applies_each_fault_to_the_selected_nodes_and_the_report_has_the_stages() {
    let workspace = Workspace::new();
    let format_fault = |epoch, keys| {
        format!("[[fault]]\nepoch = {epoch}\nat = 'freeze'\nduration_ms = 1500\n{keys}\n")
    };
    let slow_sync =
        format_fault(0, "action = 'slow_sync'\ndelay_ms = 50\nselect = 'largest'\ncount = 3");
    generate_network(
        &workspace,
        &(slow_sync + &format_fault(1, "action = 'kill'\nselect = 'random'\ncount = 1")),
    );
    let [network, directory] =
        ["network", "host"].map(|name| workspace.get_path(name).display().to_string());
    let options = ["--host=127.0.0.1", "--listen=127.0.0.1", "--first-epoch=2"];
    let command = [PROGRAM, "host", &network, "--directory", &directory, "--node-program", PROGRAM];
    let command: Vec<_> = command.into_iter().chain(options).map(String::from).collect();
    let host = Process::spawn(&command, &workspace.get_path("host.log")).await.unwrap();

    let report = workspace.assert_success("drive network --first-epoch 2 --report report.json");
    assert_eq!(host.get_exit_status(), None, "{}", workspace.read_file("host.log"));
    let parse_number = |line: &str| serde_json::from_str::<Value>(line).unwrap()["fault"].take();
    assert_eq!(
        Vec::from_iter(workspace.read_file("host.log").lines().map(parse_number)),
        [1, 1, 1, 2]
    );
    let stages = &report["handoffs"][0]["stages"];
    assert!(
        stages["sync"]["p99_bound_ms"].as_f64().is_none_or(|bound_ms| bound_ms >= 50.0),
        "{stages}"
    );
    for name in ["forwarding", "queue", "verification", "sync", "prepare", "commit", "execution"] {
        assert!(stages[name]["mean_ms"].as_f64() > Some(0.0), "{name} is missing from {stages}");
    }
}

#[tokio::test]
async fn three_drivers_share_the_load_and_one_history() {
    let workspace = &Workspace::new();
    let (_nodes, port) =
        start_network(workspace, "[load]\nrate = 600\nbatch_size = 5\nretry_overloaded = false")
            .await;
    let drive =
        format!("drive network --first-epoch 2 --drivers 3 --first-driver 127.0.0.1:{port}");
    let report = std::thread::scope(|scope| {
        for index in 1..3 {
            let arguments = format!("{drive} --driver-index {index} --report share-{index}.json");
            scope.spawn(move || assert!(workspace.run_command(&arguments).status.success()));
        }
        workspace.assert_success(&format!("{drive} --report report.json"))
    });
    let drivers = report["drivers"].as_array().unwrap();
    let counts: Vec<_> =
        drivers.iter().map(|driver| driver["submissions"].as_u64().unwrap()).collect();
    assert!(counts.len() == 3 && !counts.contains(&0), "the drivers submitted {counts:?}");
    let submission_count: u64 = counts.iter().sum();
    assert_eq!(report["checked"]["acknowledgements"], submission_count);
    assert_eq!(report["checked"]["log_entries"], submission_count);
    assert!(report["requests_per_transfer"].as_f64().unwrap() >= 1.0);
}

#[tokio::test]
async fn operator_finds_the_leader_at_the_freeze_and_makes_it_censor() {
    let workspace = &Workspace::new();
    let _network = start_network(workspace, "").await;
    let get_config = |index| format!("--config host/nodes/validator-{index}/config.toml");
    let inject = |index, action: &str| {
        let output = workspace.run_command(&format!("inject {} {action}", get_config(index)));
        serde_json::from_slice::<Value>(&output.stdout).unwrap()["effect_count"].as_u64().unwrap()
    };
    workspace.assert_success("drive network --report report.json");
    let epoch = workspace.read_report()["handoffs"][1]["epoch"].as_u64().unwrap() + 2;
    let mut exit_codes = std::thread::scope(|scope| {
        let spawn_wait = |index| {
            let arguments =
                format!("wait {} --epoch {epoch} --at freeze --largest 2", get_config(index));
            scope.spawn(move || workspace.run_command(&arguments).status.code().unwrap())
        };
        [0, 1, 2, 3].map(spawn_wait).map(|thread| thread.join().unwrap())
    });
    exit_codes.sort_unstable();
    assert_eq!(exit_codes, [0, 0, 3, 3]);

    let is_leader = |index: &usize| {
        workspace.run_command(&format!("wait {} --leader", get_config(*index))).status.success()
    };
    let leader_index = (0..4).cycle().take(400).find(is_leader).unwrap();
    assert_eq!(inject(leader_index, "censor"), 0);
    workspace.assert_success("drive network --report report.json");
    assert!(inject(leader_index, "none") > 0);
}

#[tokio::test]
async fn generated_network_can_be_driven_twice() {
    let workspace = Workspace::new();
    let _network =
        start_network(&workspace, "[churn]\njoins = 1\nleaves = 1\n[load]\nbatch_size = 4").await;
    for _ in 0..2 {
        let report = workspace.assert_success("drive network --report report.json");
        assert!(sum_handoffs(&report, "joined") > 0 && sum_handoffs(&report, "left") > 0);
        assert!(
            ["cpu_seconds", "max_rss_mib", "bytes_sent"]
                .iter()
                .all(|name| report[name].as_f64().unwrap() > 0.0)
        );
    }
}
