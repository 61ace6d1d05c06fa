"""Expected: After a second recovery that discards the first one's generation, `handoff pay` pays the lost rows with the
same journal.

Actual: After a second recovery, `handoff pay` cannot pay its lost rows through pruning nodes, although they hold
every entry that it needs.

The nodes have pruned the start of the log, but hold everything from the journal's first line on. Both recoveries
restore the same backups. --control does not repeat the payment between the two recoveries.
"""

import collections

from harness.common import IS_CONTROL, HarnessError, Verdict, print_log, wait_until
from harness.loopback import Cluster, run_main, start_nodes
from harness.payment_scenario import (
    get_received_amount,
    recover_from_backups,
    run_payment,
    set_snapshot_interval,
    take_backups,
    vote_for_proposal,
    write_payments,
)

ROW_COUNT, SNAPSHOT_INTERVAL = 10, 400


def run_test(cluster: Cluster) -> Verdict:
    nodes = [cluster.create_node() for _ in range(4)]
    archive = cluster.create_node(role="archive")
    for node in nodes:
        node.set_config_value("retained_log_entries", 1000)
        node.set_config_value("archives", [archive.peer_address])
        node.set_config_value("seeds", [archive.peer_address])
        set_snapshot_interval(node, SNAPSHOT_INTERVAL)
    cluster.create_genesis(nodes, epoch_duration_ms=3_600_000)
    start_nodes(nodes)
    archive.start_node()
    cluster.fill_log(nodes[0], 2000)
    vote_for_proposal(cluster, nodes, "freeze-now", "--epoch", 0)
    cluster.run_cli("wait", "--epoch", 1, "--node", nodes[0].url)
    cluster.fill_log(nodes[0], 6000)
    wait_until(lambda: all(node.get_status()["oldest_position"] > 0 for node in nodes), 60, "the validators prune")
    archive.stop_node()
    take_backups(nodes)
    start_nodes(nodes)
    opening_amount = get_received_amount(cluster, nodes[0])
    write_payments(cluster, "payroll", ROW_COUNT)

    def pay_all_rows() -> int:
        exit_code, results, message = run_payment(cluster, "payroll", nodes)
        if exit_code:
            raise HarnessError(f"pay exited with {exit_code} before the second recovery: {message}")
        return min(result["position"] for result in results)

    first_position = pay_all_rows()
    recover_from_backups(cluster, nodes)
    if not IS_CONTROL:
        pay_all_rows()
    plan = recover_from_backups(cluster, nodes)
    oldest_positions = [node.get_status()["oldest_position"] for node in nodes]
    print_log(
        f"the first row had position {first_position}, the plan has log_size {plan['log_size']}, and the oldest "
        f"positions are {oldest_positions}"
    )
    for _ in range(3):
        exit_code, results, message = run_payment(cluster, "payroll", nodes)
    received_amount = get_received_amount(cluster, nodes[0]) - opening_amount
    counts = dict(collections.Counter(result.get("status") for result in results))
    return (
        (exit_code, received_amount) != (0, ROW_COUNT),
        f"the third repetition exited with {exit_code} and {counts}, and the recipient has {received_amount} of "
        f"{ROW_COUNT}: {message}",
    )


run_main(run_test)
