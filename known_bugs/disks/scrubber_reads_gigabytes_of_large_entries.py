"""Expected: The scrubber reads about 4 MiB a second, also if transactions are large.

Actual: With large application transactions, the scrubber reads up to 1.3 GB a second instead of 4 MiB.

--control commits small transactions.
"""

import os
import pathlib
import time

from harness.common import IS_CONTROL, print_log
from harness.storage import Cluster, Node, run_test, start_nodes

os.environ["HANDOFF_PROGRAM"] = "handoff-key-value"
WRITE_COUNT, KEY_COUNT, VALUE_LENGTH = 6000, 8, 8 if IS_CONTROL else 8000
MEASURED_TIME_S, MAX_MIB_PER_SECOND = 3, 10 * 4


def count_read_bytes(node: Node) -> int:
    """Omits the thread that loaded the state, since that has ended."""
    paths = pathlib.Path(f"/proc/{node.process.pid}/task").glob("*/io")
    return sum(int(path.read_text().split()[1]) for path in paths)


def check_cluster(cluster: Cluster) -> str | None:
    node = cluster.add_node(snapshot_interval=1000, account_index=False)
    cluster.create_genesis([node])
    start_nodes([node])
    cluster.commit_writes(node, WRITE_COUNT, KEY_COUNT, VALUE_LENGTH)
    node.stop_process()
    # A start begins a pass of the scrubber.
    node.start_process()
    node.get_status()
    time.sleep(MEASURED_TIME_S)
    read_mib, log_mib = (
        count_read_bytes(node) >> 20,
        sum(path.stat().st_size for path in node.data_directory.glob("history/*.entries")) >> 20,
    )
    print_log(f"the log has {log_mib} MiB, and the idle node has read {read_mib} MiB")
    if read_mib > MEASURED_TIME_S * MAX_MIB_PER_SECOND:
        return f"an idle node read {read_mib} MiB of its log of {log_mib} MiB in {MEASURED_TIME_S} s"
    return None


run_test(check_cluster)
