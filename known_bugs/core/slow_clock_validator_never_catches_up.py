"""Expected: A validator whose system clock is 15 minutes slow catches up after a pause of about 15 s.

Actual: A validator with a slow system clock never catches up after a short outage, so the chain can stop with 75% of
the stake running.

--control leaves the clock correct.
"""

import signal
import time

from harness.common import Json, Verdict, poll_until, require_value
from harness.filtered_links import Cluster, run_test

CLOCK_OFFSET_S = -900
PAUSE_S = 10
CATCH_UP_TIMEOUT_S = 20
COMMIT_TIMEOUT_S = 40


def reproduce_bug(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {"epoch_duration_ms": 3000}, has_seeds=True) as cluster:
        first_node, _, stopped_node, slow_node = cluster.nodes
        cluster.create_genesis()
        slow_node.set_clock_offset(0)
        cluster.start_nodes()
        slow_node.set_clock_offset(0 if is_control else CLOCK_OFFSET_S)
        time.sleep(3)
        require_value(
            is_control or slow_node.get_status().get("clock_offset_ms", 0) < 900 * CLOCK_OFFSET_S,
            "the system clock has jumped",
        )
        require_value(
            poll_until(lambda: "position" in slow_node.submit_transfer(), 30),
            "the validator with the slow clock serves before the pause",
        )

        slow_node.process.send_signal(signal.SIGSTOP)
        time.sleep(PAUSE_S)
        # The paused process may still execute the blocks in its sockets, which end with the disconnection.
        target_epoch = first_node.get_status()["local_epoch"] + 2
        require_value(
            poll_until(lambda: first_node.get_status().get("checkpoint_epoch", 0) >= target_epoch, 60),
            "two more handoffs complete during the pause",
        )
        slow_node.process.send_signal(signal.SIGCONT)

        def is_current(status: Json) -> bool | None:
            return status.get("is_ready") and status["local_epoch"] >= target_epoch

        has_caught_up = bool(poll_until(lambda: is_current(slow_node.get_status()), CATCH_UP_TIMEOUT_S))

        stopped_node.stop_process()
        time.sleep(2)
        has_committed = bool(poll_until(lambda: "position" in first_node.submit_transfer(), COMMIT_TIMEOUT_S, 0.5))
        cluster.print_statuses()
        refusal_count = slow_node.log.read_text().count("refusing a snapshot")
        return not (has_caught_up and has_committed), (
            f"the validator caught up within {CATCH_UP_TIMEOUT_S} s: {has_caught_up} ({refusal_count} refused "
            "snapshots); "
            f"a transfer committed within {COMMIT_TIMEOUT_S} s with 75% of the stake running and connected: "
            f"{has_committed}"
        )


run_test(reproduce_bug)
