"""Expected: A validator votes again within two handoffs of the documented repair of a compromised node.

Actual: A compromised node can disable its signer permanently with a seal, also for new keys.

The holder of connection.key runs `recover report --seal` on the node's machine. --control omits that command.
"""

from collections.abc import Sequence

from harness.common import print_log
from harness.compromised_node import run_compromise_test
from harness.machines import Node, run_main


def seal_signer(node: Node, peers: Sequence[Node]) -> None:
    genesis_hash = peers[0].get_status()["genesis_hash"]
    exit_code, _ = node.try_cli("recover", "report", "--seal", genesis_hash, "--output", "report.json")
    print_log(f"recover report --seal exited with {exit_code}")


run_main(lambda cluster: run_compromise_test(cluster, seal_signer))
