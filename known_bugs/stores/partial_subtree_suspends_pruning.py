"""Expected: A node that was stopped for longer than its peers' retention prunes again.

Actual: A node with its own stores never prunes again after a long stop, even with `archives = []`, so its disk
fills.

Each operator has two buckets of its own.
"""

from harness.common import IS_CONTROL, SUBTREE_LENGTH, Json, print_log
from harness.storage import Cluster, poll_until, run_test, start_nodes, wait_until

SNAPSHOT_INTERVAL = 5000


def check_cluster(cluster: Cluster) -> str | None:
    servers = cluster.start_minio_servers(2)

    def list_stores(operator: str) -> list[Json]:
        return [server.settings | {"url": f"s3://bucket/{operator}"} for server in servers]

    settings = {"retained_log_entries": 1000, "snapshot_interval": SNAPSHOT_INTERVAL}
    validator = cluster.add_node(stores=list_stores("first"), **settings)
    observer = cluster.add_node(
        role="observer", seeds=[validator.peer_address], stores=list_stores("second"), **settings
    )
    cluster.create_genesis([validator], epoch_duration_ms=3000, min_validators=1)
    start_nodes([validator, observer])
    # In the control, the node stops exactly at the end of a subtree.
    stop_position = SUBTREE_LENGTH + 1000 * (not IS_CONTROL)
    cluster.commit_transfers([observer], stop_position)
    wait_until(
        lambda: observer.send_request(f"/v1/log/{stop_position - 1}")[0] == 200, 30, "the observer lacks the last entry"
    )
    observer.stop_process()

    cluster.commit_transfers([validator], 2 * SUBTREE_LENGTH + 2000 - stop_position)
    cluster.make_pruning_due([validator], SNAPSHOT_INTERVAL)
    wait_until(lambda: validator.get_oldest_position() == 2 * SUBTREE_LENGTH, 90, "the validator does not prune")
    cluster.wait_for_handoff(validator)
    cluster.wait_for_handoff(validator)
    start_nodes([observer])
    wait_until(
        lambda: observer.send_request(f"/v1/log/{2 * SUBTREE_LENGTH}")[0] == 200, 90, "the observer does not backfill"
    )
    cluster.commit_transfers([observer], SUBTREE_LENGTH)
    cluster.make_pruning_due([observer], SNAPSHOT_INTERVAL)

    def has_pruned() -> bool:
        return observer.get_oldest_position() == 3 * SUBTREE_LENGTH

    if poll_until(has_pruned, 25):
        return None
    sync_status = observer.get_status()["sync"]
    print_log({name: sync_status[name] for name in ("permanent_gaps", "pruning_error", "stores")})
    if observer.send_request(f"/v1/log/{SUBTREE_LENGTH + 2000}")[0] == 200:
        raise RuntimeError("the observer has no gap")

    # The remedy of docs/operators/retention.md, "Pruning is suspended".
    observer.stop_process()
    observer.update_settings(archives=[])
    start_nodes([observer])
    cluster.make_pruning_due([observer], SNAPSHOT_INTERVAL)
    if poll_until(has_pruned, 25):
        return None
    status = observer.get_status()
    return (
        f"with two working stores, and also with `archives = []`, oldest_position stays {status['oldest_position']}: "
        f"{status['sync']['pruning_error']}"
    )


run_test(check_cluster)
