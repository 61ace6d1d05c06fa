"""Expected: A validator that stopped within the trusting period catches up without `--trusted-hash`.

Actual: A start with a damaged snapshot increment erases the node's trust, so after one more restart it needs
`--trusted-hash`.

--control leaves out the first start, during which the node reaches no peer.
"""

import subprocess
import time

from harness.common import IS_CONTROL
from harness.storage import Cluster, flip_byte, poll_until, run_test, start_nodes, wait_until

TRUSTING_PERIOD_S, SNAPSHOT_INTERVAL = 30, 20_000


def check_cluster(cluster: Cluster) -> str | None:
    validators = [cluster.add_node(snapshot_interval=SNAPSHOT_INTERVAL) for _ in range(4)]
    cluster.create_genesis(
        validators,
        epoch_duration_ms=4000,
        trusting_period_ms=1000 * TRUSTING_PERIOD_S,
        unbonding_period_ms=2000 * TRUSTING_PERIOD_S,
    )
    node = validators[0]
    start_nodes(validators)
    # A large replay window postpones the next base, like a large state.
    cluster.commit_transfers(validators, 3 * SNAPSHOT_INTERVAL, 290_000)
    base = wait_until(node.list_snapshots, 20, "no snapshot")[0]
    time.sleep(TRUSTING_PERIOD_S + 10)
    first_segment = node.data_directory / "journal" / f"{0:020}.segment"
    wait_until(
        lambda: cluster.commit_transfers(validators, 20_000, 290_000) and not first_segment.exists(),
        120,
        "the journal is not pruned",
    )
    node.stop_process()
    assert node.list_snapshots()[0] == base, "the node has written another base"
    flip_byte(node.list_snapshots()[1], 100)
    if not IS_CONTROL:
        ports = ", ".join(other.peer_address.split(":")[1] for other in validators)
        rules = (
            "table inet outage "
            f"{{ chain output {{ type filter hook output priority 0; tcp dport {{ {ports} }} tcp flags syn drop; }}; }}"
        )
        subprocess.run(["nft", "-f", "-"], input=rules, text=True, check=True)
        node.start_process()
        node.get_status()
        time.sleep(1)
        node.stop_process()
        subprocess.run(["nft", "delete", "table", "inet", "outage"], check=True)
    node.start_process()
    if poll_until(node.is_ready, 20):
        return None
    assert validators[1].is_ready(), "the chain has stopped"
    return (
        "the validator stopped within the trusting period, but does not catch up: "
        f"{str(node.get_status()['sync']['error'])[:200]}"
    )


run_test(check_cluster)
