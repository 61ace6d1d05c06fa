"""Expected: A validator votes again within two handoffs of the documented repair of a compromised node.

Actual: A compromised node can move its signer to an invented generation, after which it never signs for the real
chain.

The node's machine copies its own recovery report under the other validators' public keys, applies the resulting
plan, and starts the node for a moment. The other validators keep running, and no recovery takes place. --control
omits these steps.
"""

import json
import os
import time
from collections.abc import Sequence

from harness.common import print_log, wait_until
from harness.compromised_node import run_compromise_test
from harness.machines import Node, run_main


def report_false_generation(node: Node, peers: Sequence[Node]) -> None:
    paths = [node.directory / "report.json"]
    node.run_cli("recover", "report", "--output", paths[0])
    for peer in peers:
        identity_keys = [keys["identity_key"] for keys in peer.run_cli("keys", "show")["keys"]]
        paths.append(node.directory / f"report_{peer.name}.json")
        paths[-1].write_text(
            json.dumps(
                json.loads(paths[0].read_text()) | {"identity_keys": identity_keys, "nonce": os.urandom(32).hex()}
            )
        )
    plan = node.run_cli("recover", "plan", *paths)
    node.run_cli("recover", "apply", *paths, "--plan-hash", plan["plan_hash"], "--accept-loss")
    node.set_partition(peers)
    node.start_process()
    wait_until(lambda: node.get_status().get("recovery"), 30, "the node starts in the false generation")
    time.sleep(2)
    node.stop_process()
    node.set_partition([])
    print_log(node.signer.find_log_lines("adopted a generation"))


run_main(lambda cluster: run_compromise_test(cluster, report_false_generation))
