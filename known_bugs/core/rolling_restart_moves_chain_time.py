"""Expected: Restarts of validators below 1/3 of the stake, one at a time, do not move chain time to the wrong system
clocks.

Actual: If all system clocks are wrong, rapid restarts of one validator at a time move chain time by the clocks'
whole error.

All system clocks are an hour ahead. Each restart begins once the previous node is synchronized. The control waits 2
s more between two restarts.
"""

import itertools
import signal
import time

from harness.common import Verdict, poll_until, require_value
from harness.filtered_links import Cluster, Node, run_test

STAKES = [18, 33, 24, 25]
CLOCK_OFFSET_S = 3600
RESTART_DURATION_S = 100
EPOCH_DURATION_MS = 10000
# The bound is 1% of the run's duration, plus the 2 s that a timestamp may be ahead.
MAX_LEAD_S = 10


def is_synchronized(node: Node) -> bool:
    return "\nhandoff_is_clock_synchronized 1" in node.send_request("/metrics", timeout_s=1)[1].get("text", "")


def measure_lead_s(node: Node) -> float:
    """Returns chain time minus real time."""
    return node.get_status().get("timestamp_ms", 0) / 1000 - time.time()


def reproduce_bug(is_control: bool) -> Verdict:
    with Cluster(STAKES, {"epoch_duration_ms": EPOCH_DURATION_MS}, has_seeds=True) as cluster:
        nodes, running_node = cluster.nodes, cluster.nodes[-1]
        cluster.create_genesis()
        for node in nodes:
            node.set_clock_offset(0)
        cluster.start_nodes()
        require_value(poll_until(lambda: all(map(is_synchronized, nodes)), 20), "every validator is synchronized")
        for node in nodes:
            node.set_clock_offset(CLOCK_OFFSET_S)
        require_value(
            poll_until(
                lambda: all(node.get_status().get("clock_offset_ms", 0) > 990 * CLOCK_OFFSET_S for node in nodes), 20
            ),
            "every system clock has jumped",
        )

        deadline = time.monotonic() + RESTART_DURATION_S
        restart_count = 0
        for node in itertools.cycle(nodes[:2]):
            restart_count += 1
            node.stop_process(signal.SIGKILL)
            node.start_process()
            require_value(
                poll_until(lambda: is_synchronized(node), 30, 0.005),
                f"node {node.index} synchronizes after its restart",
            )
            if is_control:
                time.sleep(2)
            if node is nodes[1] and (
                time.monotonic() > deadline or abs(node.get_status().get("clock_offset_ms") or 0) < 500 * CLOCK_OFFSET_S
            ):
                time.sleep(3)
                if time.monotonic() > deadline or measure_lead_s(running_node) > MAX_LEAD_S:
                    break

        for node in nodes:
            node.set_clock_offset(0)
        time.sleep(3)
        lead_s, result = measure_lead_s(running_node), running_node.submit_transfer()
        return lead_s > MAX_LEAD_S, (
            f"after {restart_count} restarts and the correction of the clocks, chain time is {lead_s:+.1f} s from "
            "real time, "
            f"and a transfer with a lifetime of 60 s is {result.get('status', result.get('code'))}"
        )


run_test(reproduce_bug)
