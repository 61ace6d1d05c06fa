"""Expected: `submitBatch` commits the valid transfers of a call while one of its four nodes is down.

Actual: With one node down, TypeScript's `submitBatch` lets thousands of valid transfers expire unsent behind a few
refused ones.

One transfer in 1,000 has a sender without funds. All options and expiries have their defaults. --control leaves all
nodes running.
"""

import json
import signal
import subprocess

from harness.common import IS_CONTROL, SOURCE_DIRECTORY, Command, HarnessError, Verdict
from harness.loopback import Cluster, run_main, start_nodes

TRANSFER_COUNT, UNFUNDED_INTERVAL = 20_000, 1000


def run_test(cluster: Cluster) -> Verdict:
    nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis(nodes)
    start_nodes(nodes)
    if not IS_CONTROL:
        nodes[-1].stop_node(signal.SIGKILL)
    plan = {
        "seed": bytes(cluster.sender_key).hex(),
        "recipient": cluster.recipient,
        "transfer_count": TRANSFER_COUNT,
        "unfunded_interval": UNFUNDED_INTERVAL,
    }
    (cluster.directory / "plan.json").write_text(json.dumps(plan))
    command: Command = [
        "node",
        SOURCE_DIRECTORY / "known_bugs/harness/submit_batch.mjs",
        "genesis.json",
        "plan.json",
        *(node.url for node in nodes),
    ]
    result = json.loads(
        subprocess.run(command, cwd=cluster.directory, stdout=subprocess.PIPE, check=True, timeout=300).stdout
    )
    log_size = nodes[0].get_status()["log_size"]
    if not cluster.commit_transfer(nodes[0]):
        raise HarnessError("the chain has stopped")
    expected_count = TRANSFER_COUNT - TRANSFER_COUNT // UNFUNDED_INTERVAL
    return result["counts"].get(
        "funded success"
    ) != expected_count, f"{result}; the log has {log_size} of {expected_count} funded transfers"


run_main(run_test)
