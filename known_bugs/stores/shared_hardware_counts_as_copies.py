"""Expected: A store does not count if the mount table or the resolver shows that it shares hardware with another copy.

Actual: A bindfs mount of the data disk counts as a copy, and so does a second bucket under another name of one server.

Both names resolve to the script's own server, through /etc/hosts of a private mount namespace.
--control uses the directory itself, and one name.
"""

import subprocess

from harness.common import IS_CONTROL
from harness.storage import Cluster, run_test, start_nodes, wait_until


def check_cluster(cluster: Cluster) -> str | None:
    hosts_file, source_directory = cluster.directory / "hosts", cluster.directory / "source"
    hosts_file.write_text("127.0.0.1 localhost first.example second.example\n")
    subprocess.run(["mount", "--bind", hosts_file, "/etc/hosts"], check=True)
    source_directory.mkdir()
    cluster.mount_directory(source_directory, cluster.directory / "mount")
    [server] = cluster.start_minio_servers(1)
    (server.directory / "second").mkdir()
    stores = [
        {"url": "s3://bucket", "endpoint": f"http://first.example:{server.port}"},
        {"url": "s3://second", "endpoint": f"http://{'first' if IS_CONTROL else 'second'}.example:{server.port}"},
        {"url": str(source_directory if IS_CONTROL else cluster.directory / "mount")},
    ]
    node = cluster.add_node(stores=stores)
    cluster.create_genesis([node], epoch_duration_ms=3000, min_validators=1)
    start_nodes([node])
    wait_until(
        lambda: all(
            store["unpublished_entry_count"] == 0 and not store["error"]
            for store in node.get_status()["sync"]["stores"]
        ),
        60,
        "a store does not respond",
    )
    names = [store["name"] for store in node.get_status()["sync"]["stores"][1:] if not store["uncounted_reason"]]
    return f"these stores count as further copies: {names}" if names else None


run_test(check_cluster)
