"""Expected: The Rust client commits valid transfers promptly through its three idle nodes.

Actual: With one overloaded node and some refused transactions, the Rust client fails valid transfers unsent.

With --control, every sender is funded.
"""

from harness.loopback import run_main
from harness.overloaded_node_scenario import run_scenario

run_main(lambda cluster: run_scenario(cluster, "http1"))
