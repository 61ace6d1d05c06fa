"""Expected: Intact nodes keep running if two validators are restored from backups of a discarded history.

Actual: Validators that are restored from backups of a history that a recovery of 0.5.0 discarded make the intact
nodes exit.

With --control, they are restored from backups of the recovered history.
"""

from collections.abc import Sequence

from harness.common import IS_CONTROL, print_log
from harness.recovery import Cluster, Node, run_test, start_nodes, stop_nodes
from harness.storage import poll_until


def take_backups(cluster: Cluster, validators: Sequence[Node], name: str) -> None:
    for node in validators:
        node.take_backup(name)
        cluster.commit_transfers(validators, 10)


def check_cluster(cluster: Cluster) -> str | None:
    validators = [cluster.add_node() for _ in range(4)]
    intact, restored = validators[:2], validators[2:]
    cluster.create_genesis(validators, epoch_duration_ms=3_600_000)
    start_nodes(validators)
    cluster.commit_transfers(validators, 10)
    take_backups(cluster, validators, "first")
    for _ in range(5):
        cluster.force_handoff(validators)
    cluster.commit_transfers(validators, 10)
    poll_until(lambda: all(node.send_request("/v1/checkpoint")[1].get("epoch") == 5 for node in restored), 3)
    take_backups(cluster, restored, "discarded")
    stop_nodes(validators)
    for node in validators:
        node.restore_backup("first")
    plan = cluster.recover_chain(validators)
    start_nodes(validators)
    for node in validators:
        node.wait_for_epoch(plan["first_trusted_epoch"])
    cluster.force_handoff(validators)

    stop_nodes(validators)
    for node in validators:
        node.program = "handoff"
        node.run_command("upgrade", "check")
        node.start_process()
    for node in validators:
        node.get_status()
        node.run_command("confirm-intact")
    cluster.commit_transfers(validators, 10)
    take_backups(cluster, restored, "recovered")

    stop_nodes(restored)
    for node in restored:
        node.restore_backup("recovered" if IS_CONTROL else "discarded")
        print_log("upgrade check exits with", node.try_command("upgrade", "check").returncode)
        node.start_process("--restored")
    stopped = poll_until(lambda: [node for node in intact if not node.is_running()], 45)
    if not stopped:
        return None
    return (
        f"the intact node {stopped[0].index} exits, and refuses to start again: "
        f"{stopped[0].read_log().splitlines()[-1]}"
    )


run_test(check_cluster, "handoff-0.5.0")
