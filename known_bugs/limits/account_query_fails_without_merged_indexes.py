"""Expected: A client that follows `retryable` and `next_position` reaches an account's entry on a node whose stores
have the whole log.

Actual: If the publisher has `account_index = false`, a node with a read-only store never returns an account's entry
that follows 33.5 million others.

A validator with `account_index = false` publishes 520 subtrees. An API node with the default `account_index` has the
same store as `read_only`. The queried account has one entry, at the end of the log. --control leaves `account_index`
of the validator at its default. It takes about 7 minutes and 10 GB of disk.
"""

import time

from harness.common import IS_CONTROL, SUBTREE_LENGTH, Json, Verdict, print_log, wait_until
from harness.load import TransferSigner, derive_keys, describe_node, encode_transfer, start_load
from harness.loopback import Cluster, run_main, start_nodes

SUBTREE_COUNT, QUERY_TIMEOUT_S = 520, 60


def run_test(cluster: Cluster) -> Verdict:
    validator, api_node, keys = cluster.create_node(), cluster.create_node(role="observer"), derive_keys(16)
    store_directory = cluster.directory / "store"
    store_directory.mkdir()
    (store_directory / "confirmed").touch()
    validator.set_config_value("account_index", IS_CONTROL)
    for node in (validator, api_node):
        node.set_config_value("retained_log_entries", 100_000)
        node.set_config_value("archives", [])
        node.add_store(url=str(store_directory), read_only=node is api_node)
    cluster.create_genesis([validator], balances={key[0].hex(): 10**12 for key in keys}, epoch_duration_ms=3000)
    start_nodes([validator])
    api_node.start_node()
    wait_until(api_node.is_ready, 30, "the API node is ready")
    signer, actions = (
        TransferSigner(cluster.chain_id, keys),
        [encode_transfer(keys[index % len(keys)][0]) for index in range(1000)],
    )
    stop_load = start_load(cluster, [validator], lambda: signer.sign_actions(actions, 10_000), 720, 2, 8)

    def has_pruned() -> bool:
        print_log(
            describe_node(validator),
            "|",
            describe_node(api_node),
            "| oldest_position",
            position := api_node.get_status().get("oldest_position", 0),
        )
        return position >= SUBTREE_COUNT * SUBTREE_LENGTH

    wait_until(has_pruned, 720, f"the API node prunes {SUBTREE_COUNT} subtrees", interval_s=10)
    stop_load()
    position = wait_until(lambda: cluster.commit_transfer(validator), 60, "the account's transfer commits")["position"]
    errors: list[Json] = []
    cursor, deadline = 0, time.monotonic() + QUERY_TIMEOUT_S
    while time.monotonic() < deadline:
        status, page = api_node.send_request(f"/v1/accounts/{cluster.recipient}/entries?from={cursor}")
        if status == 200 and page["entries"]:
            return False, f"the entry at position {page['entries'][0]['position']} arrived after {len(errors)} errors"
        if status == 200:
            cursor = page["next_position"]
        else:
            errors.append(page)
            time.sleep(1)
    print_log(
        "from the middle of the log:",
        str(api_node.send_request(f"/v1/accounts/{cluster.recipient}/entries?from={position // 2}"))[:100],
    )
    print_log("warnings:", api_node.get_status().get("warnings"), api_node.get_status().get("sync", {}).get("stores"))
    return (
        True,
        f"{len(errors)} retries in {QUERY_TIMEOUT_S} s did not return the entry at position {position}; the last "
        f"error is {errors[-1:]}",
    )


run_main(run_test)
