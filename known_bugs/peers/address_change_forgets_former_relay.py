"""Expected: A former validator remains the relay of each node that needs it.

Actual: A change of address, or a brief direct link, makes validators forget a former validator that is their only
relay, and the chain stops.

--control omits the change of address. --single uses one validator with 35% of the stake behind the relay. --flap
replaces the change of address with a repair of the direct links for 6 s.
"""

import sys
import time

from harness.common import Verdict, poll_until, require_value
from harness.filtered_links import Cluster, run_test


def test_address_change(is_control: bool) -> Verdict:
    is_single = "--single" in sys.argv
    stakes = [10**12, 10**12, 10**12, 16 * 10**11, 10**12] if is_single else [10**12] * 5
    with Cluster(stakes, {"epoch_duration_ms": 4000}) as cluster:
        cluster.create_genesis()
        *validators, relay = cluster.nodes
        near, far = (validators[:3], validators[3:]) if is_single else (validators[:2], validators[2:])
        for node in far:  # Both the old and the new address reach these nodes.
            node.config.write_text(node.config.read_text().replace(node.address + '"', f'0.0.0.0:{node.peer_port}"', 1))
            require_value('listen_address = "0.0.0.0:' in node.config.read_text(), "listen_address is 0.0.0.0")
        pairs = [(first.index, second.index) for first in near for second in far]
        cluster.block_links(pairs + [pair[::-1] for pair in pairs])
        cluster.start_nodes()

        def wait_for_epochs(epoch_count: int, timeout_s: float) -> bool | None:
            expected = near[0].get_status()["local_epoch"] + epoch_count
            return poll_until(lambda: near[0].get_status().get("local_epoch", 0) >= expected, timeout_s)

        def list_relay_file_sizes() -> list[int | None]:
            paths = [node.directory / "data/journal/relays" for node in validators]
            return [path.stat().st_size if path.exists() else None for path in paths]

        require_value(wait_for_epochs(1, 60), "a handoff completes through the relay")
        require_value(
            poll_until(lambda: relay.submit_action({"type": "leave"}).get("outcome") == "success", 30),
            "the relay's leave succeeds",
        )
        require_value(wait_for_epochs(4, 90), "four handoffs complete after the leave")
        print("sizes of journal/relays before:", list_relay_file_sizes(), flush=True)
        is_flapping = "--flap" in sys.argv
        if is_flapping and not is_control:
            cluster.block_links()
            time.sleep(6)
            cluster.block_links(pairs + [pair[::-1] for pair in pairs])
        for node in [] if is_control or is_flapping else far:
            response = node.submit_action({"type": "set_address", "address": f"127.0.0.2:{node.peer_port}"})
            require_value(response.get("outcome") == "success", f"set_address succeeds: {response}")
        is_live = wait_for_epochs(3, 60)
        print("sizes of journal/relays after:", list_relay_file_sizes(), flush=True)
        cluster.print_statuses()
        require_value(all(node.process.poll() is None for node in cluster.nodes), "all five processes run")
        if is_live:
            return False, "three more handoffs completed through the former validator"
        height = near[0].get_status()["height"]
        time.sleep(10)
        require_value(near[0].get_status()["height"] == height, "the height is constant")
        return (
            True,
            f"the chain has stopped at height {height}, although the relay runs and the links are as they were before",
        )


run_test(test_address_change)
