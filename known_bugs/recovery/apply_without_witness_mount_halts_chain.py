"""Expected: `recover apply` without the node's witness directory is refused, or the chain resumes.

Actual: `recover apply` in a container without the witness mount succeeds, but the chain does not resume and the
command cannot be repeated.

All validators are restored from backups without a reboot. --control runs `recover apply` with the node's /dev/shm.
"""

import pathlib
import subprocess
from collections.abc import Sequence

from harness.common import IS_CONTROL, Command, Json, print_log
from harness.recovery import Cluster, Node, get_program, run_test, start_nodes, stop_nodes
from harness.storage import poll_until

CONTAINER_PREFIX = ["unshare", "--mount", "sh", "-c", 'mount -t tmpfs tmpfs /dev/shm && exec "$@"', "sh"]


def apply_plan(
    nodes: Sequence[Node], plan: Json, reports: Sequence[pathlib.Path], prefix: Sequence[str]
) -> list[tuple[int, str]]:
    """Returns (exit code, standard error) for each node."""
    commands: list[Command] = [
        [
            *prefix,
            get_program(),
            "recover",
            "apply",
            "--config",
            node.config,
            "--plan-hash",
            plan["plan_hash"],
            "--accept-loss",
            *reports,
        ]
        for node in nodes
    ]
    results = [
        subprocess.run(command, capture_output=True, text=True, stdin=subprocess.DEVNULL) for command in commands
    ]
    return [(result.returncode, result.stderr.strip()[-200:]) for result in results]


def check_cluster(cluster: Cluster) -> str | None:
    validators = [cluster.add_node() for _ in range(4)]
    cluster.create_genesis(validators, epoch_duration_ms=3_600_000)
    start_nodes(validators)
    cluster.commit_transfers(validators, 10)
    for node in validators:
        node.take_backup()
    cluster.force_handoff(validators)
    cluster.commit_transfers(validators, 10)
    stop_nodes(validators)
    for node in validators:
        node.restore_backup()
    reports = cluster.write_reports(validators)
    plan = cluster.compute_plan(validators[0], reports)
    results = apply_plan(validators, plan, reports, [] if IS_CONTROL else CONTAINER_PREFIX)
    print_log("apply:", results)
    # A refusal is a correct fix.
    if any(exit_code for exit_code, _ in results):
        assert not IS_CONTROL, "the control's apply has failed"
        return None
    for node in validators:
        node.start_process()

    def confirm_and_check() -> bool:
        for node in validators:
            if node.fetch_status().get("recovery") == "awaiting_nonce_or_confirmation":
                node.try_command("confirm-intact")
        return all(node.fetch_status().get("is_ready") for node in validators)

    if poll_until(confirm_and_check, 60, interval_s=1):
        return None
    states = [(status["recovery"], status["record_freshness"]) for status in (node.get_status() for node in validators)]
    stop_nodes(validators)
    return (
        f"every apply succeeded, and after 60 s the validators have {states}; a repeated apply with the witness "
        f"directory gives {apply_plan(validators[:1], plan, reports, [])}"
    )


run_test(check_cluster)
