"""Expected: A directory store works on a network file system without hard links, such as an SMB share.

Actual: A directory store on a file system without hard links never receives an object.

A preloaded library makes link and linkat fail with EOPNOTSUPP in one node. --control omits it.
"""

import subprocess

from harness.common import IS_CONTROL, Verdict, poll_until
from harness.loopback import Cluster, run_main, start_nodes

LIBRARY_SOURCE = """
#include <errno.h>
int link(const char *source, const char *target) { errno = EOPNOTSUPP; return -1; }
int linkat(int source_directory, const char *source, int target_directory, const char *target, int flags) {
    errno = EOPNOTSUPP;
    return -1;
}
"""
PUBLICATION_TIMEOUT_S = 20


def run_test(cluster: Cluster) -> Verdict:
    node, *_ = nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis(nodes, epoch_duration_ms=3000)
    library, store_directory = cluster.directory / "no_hard_links.so", cluster.directory / "backing" / "store"
    subprocess.run(
        ["gcc", "-shared", "-fPIC", "-x", "c", "-o", library, "-"], input=LIBRARY_SOURCE, text=True, check=True
    )
    store_directory.mkdir(parents=True)
    cluster.mount_fuse(store_directory.parent, cluster.directory / "share")
    node.add_store(url="../share/store")
    node.environment = {} if IS_CONTROL else {"LD_PRELOAD": str(library)}
    start_nodes(nodes)
    has_epochs = poll_until(lambda: list(store_directory.glob("*/epochs/*")), PUBLICATION_TIMEOUT_S)
    error = node.get_status()["sync"]["stores"][0]["error"]
    return (
        not has_epochs,
        f"the store has {len(list(store_directory.rglob('*')))} paths, and its error is "
        f"{error and error.split('failed: ')[-1]!r}",
    )


run_main(run_test)
