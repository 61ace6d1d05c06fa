"""Expected: A refused start leaves the data directory usable by release 0.5.0.

Actual: A start that refuses the key file still converts a directory of 0.5.0, which that release then refuses.

With --control, `upgrade check` takes the place of the refused start.
"""

import shutil

from harness.common import IS_CONTROL, print_log
from harness.recovery import Cluster, run_test, start_nodes, stop_nodes
from harness.storage import poll_until

EARLIER_PROGRAM = "handoff-0.5.0"


def check_cluster(cluster: Cluster) -> str | None:
    validators = [cluster.add_node() for _ in range(4)]
    node, other_key_file = validators[0], cluster.add_node().directory / "node.key"
    cluster.create_genesis(validators)
    start_nodes(validators)
    cluster.commit_transfers(validators, 10)
    stop_nodes([node])

    key_file, saved_key_file = node.directory / "node.key", cluster.directory / "saved.key"
    shutil.copy(key_file, saved_key_file)
    shutil.copy(other_key_file, key_file)
    node.program = "handoff"
    if IS_CONTROL:
        result = node.try_command("upgrade", "check")
        refusal = result.stdout + result.stderr
    else:
        node.start_process()
        node.process.wait(60)
        refusal = node.read_log().splitlines()[-1]
    if "the key file lacks" not in refusal:
        raise RuntimeError(f"expected a refusal of the key file, got {refusal!r}")
    print_log(refusal)

    shutil.copy(saved_key_file, key_file)
    node.program = EARLIER_PROGRAM
    node.start_process()
    poll_until(lambda: not node.is_running() or node.fetch_status().get("is_ready"), 60)
    if node.is_running():
        node.wait_until_ready()
        return None
    return f"after the refused start, release 0.5.0 exits with the right key file: {node.read_log().splitlines()[-1]}"


run_test(check_cluster, EARLIER_PROGRAM)
