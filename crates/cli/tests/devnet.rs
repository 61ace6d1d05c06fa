//! `handoff devnet` as an outside script uses it.
#![cfg(test)]

use std::io::{BufRead, BufReader, Lines};
use std::path::Path;
use std::process::{Child, ChildStdout, Command, Stdio};
use std::time::{Duration, Instant};

use handoff_devnet::TestDirectory;
use rustix::process::{Pid, Signal, kill_process};
use serde_json::Value;

const PROGRAM: &str = env!("CARGO_BIN_EXE_handoff");
const TIMEOUT: Duration = Duration::from_secs(120);

/// Kills the process on drop.
struct Process(Child);

impl Drop for Process {
    fn drop(&mut self) {
        self.0.kill().ok();
        self.0.wait().ok();
    }
}

fn build_command(directory: &Path, options: &str) -> Command {
    let mut command = Command::new(PROGRAM);
    command.args(["devnet", "--validators", "4", "--epoch-seconds", "2", "--directory"]);
    command.arg(directory).args(options.split_whitespace());
    command
}

fn start_devnet(directory: &Path, options: &str) -> (Process, Lines<BufReader<ChildStdout>>) {
    let mut child = build_command(directory, options).stdout(Stdio::piped()).spawn().unwrap();
    let mut lines = BufReader::new(child.stdout.take().unwrap()).lines();
    let process = Process(child);
    wait_for_line(&mut lines, "The chain is committing");
    (process, lines)
}

fn wait_for_line(lines: &mut Lines<BufReader<ChildStdout>>, expected: &str) {
    let deadline = Instant::now() + TIMEOUT;
    let mut lines = lines
        .map(Result::unwrap)
        .inspect(|line| println!("{line}"))
        .take_while(|_| Instant::now() < deadline);
    assert!(lines.any(|line| line.contains(expected)), "no line contains {expected:?}");
}

fn read_nodes(directory: &Path) -> Vec<Value> {
    let text = std::fs::read_to_string(directory.join("devnet.json")).unwrap();
    let manifest: Value = serde_json::from_str(&text).unwrap();
    assert!(Path::new(manifest["genesis"].as_str().unwrap()).is_file());
    manifest["nodes"].as_array().unwrap().clone()
}

fn get_pid(node: &Value) -> Pid {
    Pid::from_raw(node["pid"].as_i64().unwrap() as i32).unwrap()
}

/// An orphan may remain a zombie, which has an empty command line.
fn is_running(node: &Value) -> bool {
    std::fs::read(format!("/proc/{}/cmdline", node["pid"])).is_ok_and(|bytes| !bytes.is_empty())
}

#[test]
fn transfers_commit_through_membership_changes_until_sigterm() {
    let directory = TestDirectory::create().unwrap();
    let (mut devnet, mut lines) = start_devnet(directory.path(), "");
    for expected in ["handoff to epoch 3", "the new group key signed", "transfers committed"] {
        wait_for_line(&mut lines, expected);
    }
    let nodes = read_nodes(directory.path());
    assert!(nodes.iter().any(|node| node["name"].as_str() > Some("validator-3")));

    let second = build_command(directory.path(), "").output().unwrap();
    assert!(String::from_utf8_lossy(&second.stderr).contains("another devnet is running"));
    kill_process(Pid::from_child(&devnet.0), Signal::TERM).unwrap();
    assert!(devnet.0.wait().unwrap().success());
    assert!(!nodes.iter().any(is_running));
}

#[test]
fn the_node_whose_url_is_printed_never_leaves() {
    let directory = TestDirectory::create().unwrap();
    let (_devnet, mut lines) = start_devnet(directory.path(), "--rate 0 --churn 4");
    let url_line = lines.next().unwrap().unwrap();
    wait_for_line(&mut lines, "handoff to epoch 4");
    let url = url_line.split_whitespace().last().unwrap();
    let status = ["status", "--field", "validator", "--node", url];
    let output = Command::new(PROGRAM).args(status).output().unwrap();
    let account = read_nodes(directory.path())[0]["account"].clone();
    assert_eq!(String::from_utf8_lossy(&output.stdout).trim(), account, "{output:?}");
}

#[test]
fn stopped_node_is_left_to_its_user_and_no_node_survives_sigkill() {
    let directory = TestDirectory::create().unwrap();
    let (mut devnet, mut lines) = start_devnet(directory.path(), "--rate 0 --churn 0");
    let nodes = read_nodes(directory.path());
    assert!(nodes.len() == 4 && nodes.iter().all(is_running));
    kill_process(get_pid(&nodes[0]), Signal::KILL).unwrap();
    wait_for_line(&mut lines, "validator-0 exited");
    wait_for_line(&mut lines, "handoff to epoch");

    let command: Vec<String> = serde_json::from_value(nodes[0]["command"].clone()).unwrap();
    let _restarted = Process(
        Command::new(&command[0]).args(&command[1..]).stderr(Stdio::null()).spawn().unwrap(),
    );
    let wait = ["wait", "--node", nodes[0]["api_url"].as_str().unwrap()];
    assert!(Command::new(PROGRAM).args(wait).status().unwrap().success());

    devnet.0.kill().unwrap();
    let deadline = Instant::now() + TIMEOUT;
    while nodes.iter().any(is_running) {
        assert!(Instant::now() < deadline, "a node outlived the devnet");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn files_of_another_program_are_not_replaced() {
    let directory = TestDirectory::create().unwrap();
    let path = directory.path().join("genesis.json");
    std::fs::write(&path, "original").unwrap();
    let output = build_command(directory.path(), "").output().unwrap();
    assert!(String::from_utf8_lossy(&output.stderr).contains("was not written by a devnet"));
    assert_eq!(std::fs::read_to_string(path).unwrap(), "original");
}
