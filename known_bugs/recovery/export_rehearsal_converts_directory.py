"""Expected: `export` leaves the directory of a stopped validator usable by release 0.5.0.

Actual: `export` silently converts a validator's directory of 0.5.0, which that release then refuses.

--control runs `upgrade check` instead.
"""

from harness.common import IS_CONTROL, print_log
from harness.recovery import Cluster, run_test, start_nodes, try_command
from harness.storage import poll_until


def check_cluster(cluster: Cluster) -> str | None:
    validators = [cluster.add_node() for _ in range(4)]
    cluster.create_genesis(validators)
    start_nodes(validators)
    cluster.commit_transfers(validators, 10)
    node = validators[0]
    node.stop_process()
    arguments = ["upgrade", "check"] if IS_CONTROL else ["export", "--output-directory", cluster.directory / "export"]
    result = try_command(*arguments, "--config", node.config)
    print_log(arguments[0], result.returncode, result.stderr)
    node.start_process()
    poll_until(lambda: not node.is_running() or node.fetch_status().get("is_ready"), 60)
    if node.is_running():
        return None
    return (
        f"after `{arguments[0]}` with exit code {result.returncode}, release 0.5.0 exits with: "
        f"{node.read_log().splitlines()[-1]}"
    )


run_test(check_cluster, "handoff-0.5.0")
