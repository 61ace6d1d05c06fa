//! Runs the `sh` blocks of `docs/operators/launch.md` as written, against real processes.
#![cfg(test)]

use std::fs::{self, File};
use std::net::TcpListener;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::atomic::{AtomicUsize, Ordering};

use handoff_devnet::TestDirectory;
use rustix::process::{Pid, Signal, kill_process_group};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_handoff");
/// Inserted before the last block, which stops the nodes.
const LIVE_CHECKS: &str = r#"
expect_exit() { local status=0; "${@:2}" || status=$?; test $status = "$1"; }
expect_exit 5 handoff transfer --owner-key owner3/owner.key --recipient "${ACCOUNT[1]}" --amount 1
expect_exit 5 handoff validator leave --owner-key owner4/owner.key --field effective_epoch
expect_exit 3 handoff validator rotate-keys --owner-key owner1/owner.key --keys owner2/keys.json
expect_exit 4 handoff status --node "${API[4]}"
expect_exit 8 handoff epoch 1000000
handoff transaction "$(handoff submit transfer.json --field id)" --json >transaction.json
handoff epoch --json >epoch.json
exec 3<>"/dev/tcp/127.0.0.1/$((PORT + 81))"
printf 'GET /metrics HTTP/1.0\r\n\r\n' >&3
cat <&3 >metrics.txt
"#;

/// Follows the manual's first transfer. The joiner holds over 1/3 of the stake and is not running.
const INCIDENTS: &str = r#"
handoff transfer --owner-key owner1/owner.key --recipient "${ACCOUNT[5]}" --amount 1000
handoff keys prove --config node5/config.toml --chain-name "$CHAIN" --account "${ACCOUNT[5]}" \
  --output keys.json
admit_joiner() {
  for n in 1 2 3; do
    handoff governance vote admit --owner-key owner$n/owner.key --account "$1" --stake "$2"
  done
}
admit_joiner "${ACCOUNT[5]}" 3000
EPOCH=$(handoff validator join --owner-key owner5/owner.key --keys keys.json --stake 3000 \
  --skip-reachability-check \
  --address "127.0.0.1:$((PORT + 5))" --field effective_epoch)
is_late() {
  handoff status >late.txt && grep -q 'ready_stake: 4000 of 4667 required' late.txt &&
    grep -q 'waiting_for: readiness' late.txt
}
until is_late; do ((SECONDS < 120)); sleep 0.2; done
test "$(handoff status --field dkg.not_ready)" = "${ACCOUNT[5]}"
test "$(handoff validator set-address --owner-key owner1/owner.key \
  --address "localhost:$((PORT + 1))" --field effective_epoch)" = $((EPOCH + 1))
test "$(handoff epoch --field frozen_set.epoch)" = "$EPOCH"

# A node that only the pending set names has not retired.
create_node 6 && start_node 6
handoff wait --node "${API[6]}" --retired --timeout-seconds 120
handoff transfer --owner-key owner1/owner.key --recipient "${ACCOUNT[6]}" --amount 10
admit_joiner "${ACCOUNT[6]}" 10
handoff keys prove --config node6/config.toml --chain-name "$CHAIN" --account "${ACCOUNT[6]}" \
  --output keys6.json
handoff validator join --owner-key owner6/owner.key --keys keys6.json --stake 10 \
  --address "127.0.0.1:$((PORT + 6))"
until test "$(handoff status --node "${API[6]}" --field has_retired)" = false; do
  ((SECONDS < 120)); sleep 0.2
done
handoff validator leave --owner-key owner6/owner.key
kill "${PID[6]}" && wait "${PID[6]}"

start_node 5
handoff wait --epoch "$EPOCH" --timeout-seconds 120

if handoff node --config node3/config.toml 2>second-process.txt; then exit 1; fi
kill "${PID[3]}" && wait "${PID[3]}"
cp -r node3/data backup
start_node 3
handoff wait --node "${API[3]}" --timeout-seconds 120
kill -KILL "${PID[3]}" && ! wait "${PID[3]}"
rm -r node3/data && mv backup node3/data
handoff node --config node3/config.toml --restored 2>>node3/node.log &
handoff wait --node "${API[3]}" --timeout-seconds 120

kill -KILL "${PID[4]}" && ! wait "${PID[4]}"
rm -r node4/data
start_node 4
handoff wait --node "${API[4]}" --timeout-seconds 120

# Without nodes 1 and 2, a quorum needs the votes of both recovered nodes.
for n in 1 2; do kill "${PID[n]}" && wait "${PID[n]}"; done
export HANDOFF_NODE="${API[1]},${API[3]},${API[4]}"
handoff transfer --owner-key owner1/owner.key --recipient "${ACCOUNT[2]}" --amount 1
handoff account "${ACCOUNT[2]}" --field balance >balance.txt
"#;

fn list_blocks(manual: &str) -> Vec<&str> {
    manual.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0).collect()
}

fn read_repository_file(path: &str) -> String {
    fs::read_to_string(Path::new(env!("CARGO_MANIFEST_DIR")).join("../..").join(path)).unwrap()
}

/// Stays below the ephemeral range, where outgoing connections could take a port.
fn find_free_base_port() -> u16 {
    let is_free = |base: &u16| {
        (1..=6).chain(81..=86).all(|offset| TcpListener::bind(("127.0.0.1", base + offset)).is_ok())
    };
    static CALL_COUNT: AtomicUsize = AtomicUsize::new(0);
    let first_index = std::process::id() as usize + 12 * CALL_COUNT.fetch_add(1, Ordering::Relaxed);
    (7500..9900).step_by(100).cycle().skip(first_index % 24).find(is_free).unwrap()
}

fn run_script(script: &str, directory: &Path) {
    let binary_directory = Path::new(BINARY).parent().unwrap().display();
    let log = File::create(directory.join("script.log")).unwrap();
    let mut shell = Command::new("bash")
        .args(["-euxo", "pipefail", "-c", script])
        .current_dir(directory)
        .env("PATH", format!("{binary_directory}:{}", std::env::var("PATH").unwrap()))
        .env("PORT", find_free_base_port().to_string())
        .stdout(log.try_clone().unwrap())
        .stderr(log)
        .process_group(0)
        .spawn()
        .unwrap();
    let status = shell.wait().unwrap();
    kill_process_group(Pid::from_child(&shell), Signal::KILL).ok();
    if !status.success() {
        let node_logs = (1..=6).map(|index| format!("node{index}/node.log"));
        for name in node_logs.chain(["script.log".into()]) {
            eprintln!("{name}:\n{}", fs::read_to_string(directory.join(&name)).unwrap_or_default());
        }
        panic!("the script failed: {status}");
    }
}

fn assert_exit_code(directory: &Path, arguments: &str, expected: i32, expected_text: &str) {
    let mut command = Command::new(BINARY);
    let output = command.args(arguments.split(' ')).arg("--json").current_dir(directory).output();
    let output = output.unwrap();
    let result: Value = serde_json::from_slice(&output.stdout).unwrap();
    assert_eq!(output.status.code(), Some(expected), "{arguments}: {result}");
    assert!(result.to_string().contains(expected_text), "{arguments}: {result}");
}

#[test]
fn documented_commands_run_a_network_from_ceremony_to_receipt() {
    let manual = read_repository_file("docs/operators/launch.md");
    let mut blocks = list_blocks(&manual);
    blocks.insert(blocks.len() - 1, LIVE_CHECKS);
    let directory = TestDirectory::create().unwrap();
    let directory = directory.path();
    run_script(&blocks.concat(), directory);

    let read_text = |name: &str| fs::read_to_string(directory.join(name)).unwrap();
    let read_json = |name: &str| serde_json::from_str::<Value>(&read_text(name)).unwrap();
    let (epoch, mut receipt) = (read_json("epoch.json"), read_json("receipt.json"));
    let validators = epoch["validators"].as_array().unwrap();
    assert_eq!((validators.len(), epoch["total_stake"].as_str()), (4, Some("4200")));
    let rotated_keys = &read_json("owner2/keys.json")["keys"]["keys"];
    assert!(validators.iter().any(|validator| validator["keys"] == *rotated_keys));
    assert_eq!(read_json("transaction.json")["position"], receipt["entry"]["position"]);
    let transfer_epoch = receipt["entry"]["epoch"].as_u64().unwrap();
    assert!(receipt["checkpoint"]["epoch"].as_u64().unwrap() >= transfer_epoch + 2);

    let (metrics, alerts) = (read_text("metrics.txt"), read_repository_file("deploy/alerts.yml"));
    let words = alerts.split(|character: char| !character.is_alphanumeric() && character != '_');
    // These have series only during an incident, where `api/diagnosis.rs` reads them.
    let incident_metrics = ["handoff_missing_validator_stake", "handoff_late_validator_stake"];
    // This one has series only during an upgrade.
    let words = words.filter(|name| *name != "handoff_outdated_validator_stake");
    // These need a remote signer, and `api/remote_signer.rs` and `api/standby.rs` read them.
    let signer_metrics = [
        "handoff_signer_is_connected",
        "handoff_signer_refusals_total",
        "handoff_signer_lease_changes_total",
        "handoff_signer_standby_nodes",
    ];
    let words = words.filter(|name| !signer_metrics.contains(name));
    // These need an object store, and `api/stores.rs` reads them.
    let words = words.filter(|name| {
        !["handoff_store_has_error", "handoff_store_damaged_entries"].contains(name)
    });
    for name in
        words.filter(|word| word.starts_with("handoff_") && !incident_metrics.contains(word))
    {
        assert!(metrics.contains(&format!("\n{name}")), "an alert uses the unknown metric {name}");
    }

    let verify = "verify receipt.json --genesis ceremony/genesis.json";
    assert_exit_code(directory, verify, 0, "invoice 17");
    let mut assert_forgery_fails = |pointer: &str, value: Value, expected_text: &str| {
        let original = std::mem::replace(receipt.pointer_mut(pointer).unwrap(), value);
        fs::write(directory.join("receipt.json"), receipt.to_string()).unwrap();
        assert_exit_code(directory, verify, 7, expected_text);
        *receipt.pointer_mut(pointer).unwrap() = original;
    };
    assert_forgery_fails("/entry/transaction/body/action/amount", "5000".into(), "differs");
    assert_forgery_fails("/proof/0", "00".repeat(32).into(), "does not place the entry");
    assert_forgery_fails("/handoffs", Value::Array(Vec::new()), "is unknown");

    // Existing keys get no fresh safety record, and a used directory gets no fresh keys.
    fs::remove_dir_all(directory.join("node1/data")).unwrap();
    assert_exit_code(directory, "keys generate --config node1/config.toml", 3, "already exists");
    assert!(!directory.join("node1/data").exists());
    fs::remove_file(directory.join("node3/node.key")).unwrap();
    assert_exit_code(directory, "keys generate --config node3/config.toml", 3, "node3/data");
    assert!(!directory.join("node3/node.key").exists());
    let finalize = "genesis finalize --spec ceremony/spec.json --output x ceremony/dealing1.json";
    assert_exit_code(directory, finalize, 3, "2001 is required");
}

#[test]
fn runbook_resolves_a_late_handoff_a_restored_disk_and_a_lost_disk() {
    let manual = read_repository_file("docs/operators/launch.md");
    let blocks = list_blocks(&manual);
    let transfer_index =
        blocks.iter().position(|block| block.contains("handoff transfer")).unwrap();
    let directory = TestDirectory::create().unwrap();
    run_script(&(blocks[..=transfer_index].concat() + INCIDENTS), directory.path());
    let read_text = |name: &str| fs::read_to_string(directory.path().join(name)).unwrap();
    assert_eq!(read_text("balance.txt"), "301\n");
    assert!(
        read_text("second-process.txt").contains("lock"),
        "{}",
        read_text("second-process.txt")
    );
}
