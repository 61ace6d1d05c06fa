"""A validator whose syncs take 6 s lists itself as `not_voting` most of the time, but stays ready.

Requires gcc. --control delays no sync.
"""

import subprocess
import time
from pathlib import Path

from harness import Cluster, run_test, start_nodes, wait_for_readiness

SYNC_DELAY_S, SAMPLE_COUNT = 6, 70
LIBRARY_SOURCE = r"""
#define _GNU_SOURCE
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int descriptor) {
    if (access(getenv("SLOW_SYNC_FLAG"), F_OK) == 0) sleep(DELAY_S);
    return syscall(SYS_fdatasync, descriptor);
}
"""


def build_slow_sync_prefix(flag_file: Path) -> list[str]:
    """Returns a command prefix that delays each `fdatasync` by SYNC_DELAY_S while `flag_file` exists."""
    library = flag_file.with_suffix(".so")
    command = ["gcc", "-shared", "-fPIC", f"-DDELAY_S={SYNC_DELAY_S}", "-xc", "-", "-o", str(library)]
    subprocess.run(command, input=LIBRARY_SOURCE, text=True, check=True)
    return ["env", f"LD_PRELOAD={library}", f"SLOW_SYNC_FLAG={flag_file}"]


def check_cluster(cluster: Cluster, is_control: bool) -> str | None:
    nodes = [cluster.create_node() for _ in range(4)]
    node, flag_file = nodes[3], cluster.directory / "slow.flag"
    cluster.create_genesis([1000, 1000, 1000, 300])
    node.start_node(prefix=build_slow_sync_prefix(flag_file))
    start_nodes(nodes[:3])
    wait_for_readiness(nodes)
    if not is_control:
        flag_file.touch()
    ready_count = missing_count = 0
    for _ in range(SAMPLE_COUNT):
        time.sleep(0.5)
        ready_count += node.send_request("/health/ready")[0] == 200
        missing_validators = node.fetch_json("/v1/status")["missing_validators"]
        missing_count += any(
            (entry["account"], entry["reason"]) == (node.account, "not_voting") for entry in missing_validators
        )
    summary = f"of {SAMPLE_COUNT} samples, the node was not_voting in {missing_count} and ready in {ready_count}"
    print(summary)
    return summary if missing_count > SAMPLE_COUNT / 2 and ready_count > 0.75 * SAMPLE_COUNT else None


run_test(check_cluster)
