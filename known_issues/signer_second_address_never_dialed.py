"""A node does not reconnect to a signer whose name has two addresses, if the first one drops packets.

Requires nft. --control makes the first address refuse connections instead.
"""

import subprocess
import time

from harness import Cluster, poll_until, run_test, start_nodes

TIMEOUT_S = 30
RULESET = "table inet test {\nchain input {\ntype filter hook input priority 0;\nip6 daddr ::1 drop\n}\n}\n"


def check_cluster(cluster: Cluster, is_control: bool) -> str | None:
    nodes = [cluster.create_node(has_remote_signer=index == 3) for index in range(4)]
    cluster.create_genesis()
    node, hosts_file = nodes[3], cluster.directory / "hosts"
    hosts_file.write_text("::1 signer.test\n127.0.0.1 signer.test\n")
    # The mount and RULESET apply only to the namespaces that `run_test` created.
    subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
    named_address = node.signer_address.replace("127.0.0.1", "signer.test")
    node.config.write_text(node.config.read_text().replace(node.signer_address, named_address))
    start_nodes(nodes)
    if not is_control:
        subprocess.run(["nft", "-f", "-"], input=RULESET, text=True, check=True)
    node.signer_process.terminate()
    node.signer_process.wait(30)
    node.start_signer()
    time.sleep(1)
    if poll_until(node.is_ready, TIMEOUT_S):
        return None
    return f"not ready after {TIMEOUT_S} s: {node.fetch_json('/v1/status')['not_ready_reason']}"


run_test(check_cluster)
