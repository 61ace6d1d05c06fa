"""Expected: `handoff pay` leaves no row `rejected` if a passed fee increase takes effect during its run.

Actual: If a passed fee increase takes effect during `handoff pay`, it can spend fees on rejected rows, which its
journal never pays.

The sender's balance is the total of `--dry-run`. --control has the same handoff without the vote for the fee.
"""

import collections

from harness.common import IS_CONTROL, HarnessError, Verdict, print_log, wait_until
from harness.loopback import Cluster, run_main, start_nodes
from harness.payment_scenario import start_payment, vote_for_proposal, wait_for_payment, write_payments

ROW_COUNT, AMOUNT, FEE, RAISED_FEE = 60_000, 1000, 1, 10


def run_test(cluster: Cluster) -> Verdict:
    nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis(
        nodes,
        balances={cluster.sender: ROW_COUNT * (AMOUNT + FEE)},
        transaction_fee=str(FEE),
        epoch_duration_ms=3_600_000,
    )
    start_nodes(nodes)
    if not IS_CONTROL:
        (cluster.directory / "changes.toml").write_text(f'transaction_fee = "{RAISED_FEE}"\n')
        print_log(vote_for_proposal(cluster, nodes, "set-parameters", "--parameters", "changes.toml"))
    write_payments(cluster, "payroll", ROW_COUNT, AMOUNT)
    vote_for_proposal(cluster, nodes[:2], "freeze-now", "--epoch", 0)
    process = start_payment(cluster, "payroll", nodes)
    wait_until(
        lambda: (cluster.directory / "payroll.journal").exists() or process.poll() is not None,
        30,
        "pay creates its journal",
        interval_s=0.01,
    )
    vote_for_proposal(cluster, nodes[2:3], "freeze-now", "--epoch", 0)
    exit_code, results, message = wait_for_payment(cluster, "payroll", process)
    counts = dict(
        collections.Counter((result.get("status"), result.get("fee"), result.get("reason")) for result in results)
    )
    print_log(message)
    if exit_code == 0 and not IS_CONTROL:
        raise HarnessError(f"the payment ended before the fee rose: {counts}")
    return any(
        status == "rejected" for status, _, _ in counts
    ), f"pay exited with {exit_code}, and the counts by (status, fee, reason) are {counts}"


run_main(run_test)
