"""Expected: The TypeScript client commits valid transfers promptly through its three idle nodes.

Actual: With one overloaded node and some refused transactions, the TypeScript client delays valid transfers until
some expire.

With --control, every sender is funded.
"""

from harness.loopback import run_main
from harness.overloaded_node_scenario import run_scenario

run_main(lambda cluster: run_scenario(cluster, "typescript"))
