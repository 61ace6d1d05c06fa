"""Runs "A compromised node with a remote signer" (docs/operators/lost-keys.md) after a misuse of connection.key."""

import shutil
import time
from collections.abc import Callable, Sequence

from harness.common import IS_CONTROL, HarnessError, Verdict, poll_until, print_log, wait_until
from harness.machines import Cluster, Node, start_validators

HANDOFF_COUNT = 4


def run_compromise_test(cluster: Cluster, misuse_connection_key: Callable[[Node, Sequence[Node]], None]) -> Verdict:
    """misuse_connection_key takes the stopped node and the other validators, and uses only the node's machine."""
    peers = [cluster.create_node() for _ in range(3)]
    node = cluster.create_node(has_signer=True)
    cluster.create_genesis(cluster.nodes, epoch_duration_ms=8000, max_inactive_epochs=0)
    start_validators(cluster.nodes)
    cluster.wait_for_commit(node)
    node.stop_process()
    if not IS_CONTROL:
        misuse_connection_key(node, peers)

    signer = node.signer
    (signer.directory / "connection.key").unlink()
    if (exit_code := signer.try_cli("signer", "init")[0]) != 3:
        raise HarnessError(f"signer init exited with {exit_code}, expected 3")
    signer.stop_process()
    signer.start_process()
    shutil.rmtree(node.data_directory)
    (node.directory / "node.key.counter").unlink(missing_ok=True)
    node.reset_memory()
    shutil.copy(signer.directory / "connection.key", node.directory)
    node.start_process()
    wait_until(lambda: node.get_status().get("recovery") == "recovered", 40, "the replaced node catches up")
    signer.run_cli("keys", "add")
    time.sleep(2)
    effective_epoch = node.run_cli(
        "validator", "rotate-keys", "--node", peers[0].url, "--owner-key", node.owner_key, "--keys", node.prove_keys()
    )["effective_epoch"]
    last_epoch = effective_epoch + HANDOFF_COUNT - 1
    wait_until(lambda: peers[0].get_status().get("local_epoch", 0) >= last_epoch, 120, f"epoch {last_epoch} starts")

    # Without this peer, a commit needs the vote of the repaired validator.
    peers[2].stop_process()
    time.sleep(1)
    if poll_until(lambda: cluster.commit_transfer(peers[0]), 20):
        return False, f"the validator votes in epoch {last_epoch}"
    print_log(node.get_summary())
    return (
        True,
        f"the validator does not vote {HANDOFF_COUNT} handoffs after its repair: "
        f"{node.get_status().get('not_ready_reason')}",
    )
