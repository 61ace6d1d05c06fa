"""Expected: A former validator that runs as an observer repairs a damaged snapshot from its peers.

Actual: A former validator that runs as an archive or observer cannot start after one damaged snapshot, or on a new
disk.

--control leaves the snapshot intact.
"""

import shutil

from harness.common import IS_CONTROL, print_log
from harness.storage import (
    OWNER_KEY_PAIRS,
    Cluster,
    flip_byte,
    poll_until,
    run_command,
    run_test,
    sign_action,
    start_nodes,
    wait_until,
)

LEAVE_ACTION = b"\2"


def check_cluster(cluster: Cluster) -> str | None:
    nodes = [cluster.add_node(snapshot_interval=40_000) for _ in range(4)]
    cluster.create_genesis(nodes, epoch_duration_ms=5000)
    validators, archive = nodes[:3], nodes[3]
    start_nodes(nodes)
    leave = sign_action(cluster.chain_id, OWNER_KEY_PAIRS[archive.index], {"type": "leave"}, LEAVE_ACTION)
    status, body = validators[0].send_request("/v1/transactions", leave)
    assert body.get("status") == "committed", (status, body)
    run_command("wait", "--retired", "--node", archive.url, "--timeout-seconds", 90)
    archive.stop_process()
    archive.update_settings(role="observer", seeds=[node.peer_address for node in validators])
    start_nodes([archive])
    cluster.prune_first_journal_segment(validators, archive)
    archive.stop_process()
    if not IS_CONTROL:
        flip_byte(archive.list_snapshots()[0], 100)
    for _ in range(2):
        archive.start_process()
        wait_until(
            lambda: not archive.is_running() or archive.is_ready(), 60, "the archive neither exits nor becomes ready"
        )
        if archive.is_running():
            return None
    error, epoch = archive.read_last_log_line(), validators[0].get_status()["local_epoch"]
    shutil.rmtree(archive.data_directory)
    archive.start_process()
    poll_until(lambda: not archive.is_running() or archive.is_ready(), 20)
    print_log("with an empty data directory:", "it runs" if archive.is_running() else archive.read_last_log_line())
    return f"in epoch {epoch}, each start of the archive exits: {error}"


run_test(check_cluster)
