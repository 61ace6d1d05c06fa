"""Expected: A restarted validator catches up from its honest peers.

Actual: A peer without stake keeps a restarted validator from catching up, by offering a snapshot that no honest node
serves any longer.

--control runs no mock peer.
"""

import contextlib
import signal
import time

from harness.common import Verdict, poll_until, require_value
from harness.filtered_links import Cluster, count_commits, read_line, run_test, start_mock_peer

IDENTITY_COUNT, DOWNTIME_S, CATCH_UP_TIMEOUT_S, MAX_RESTART_COUNT = 16, 12, 60, 4


def check_catch_up(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {}) as cluster:
        cluster.start_chain()
        *running_nodes, restarted_node = cluster.nodes
        for _ in range(MAX_RESTART_COUNT):
            restarted_node.stop_process(signal.SIGTERM)
            require_value(count_commits(running_nodes, 4), "the chain commits without the stopped validator")
            with contextlib.ExitStack() as stack:
                if not is_control:
                    peer = stack.enter_context(
                        start_mock_peer(
                            "outdated-offer",
                            cluster,
                            150,
                            running_nodes[0].address,
                            IDENTITY_COUNT,
                            restarted_node.address,
                        )
                    )
                    require_value(read_line(peer) == "recorded", "the mock peer has recorded an offer")
                count_commits(running_nodes, DOWNTIME_S - 4)
                restarted_node.start_process()
                started_at = time.monotonic()
                is_ready = poll_until(lambda: restarted_node.get_status().get("is_ready"), CATCH_UP_TIMEOUT_S)
                print(f"is_ready {bool(is_ready)} after {time.monotonic() - started_at:.1f} s", flush=True)
                if not is_ready:
                    status, head_height = restarted_node.get_status(), running_nodes[0].get_status()["height"]
                    require_value(count_commits(running_nodes, 1), "the other validators commit")
                    require_value(not is_control, "the validator catches up without the mock peer")
                    peer.kill()
                    started_at = time.monotonic()
                    is_ready = poll_until(lambda: restarted_node.get_status().get("is_ready"), 20)
                    return True, (
                        f"{CATCH_UP_TIMEOUT_S} s after its restart the validator is at height {status['height']} "
                        f"of {head_height}, in the stage {status['sync']['stage']}; "
                        f"is_ready is {bool(is_ready)} {time.monotonic() - started_at:.1f} s after the peer's exit"
                    )
        return False, f"the validator caught up after each of {MAX_RESTART_COUNT} restarts"


run_test(check_catch_up)
