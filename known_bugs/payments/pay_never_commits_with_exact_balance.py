"""Expected: `handoff pay` pays a file if the sender has the `total_with_fees` that `--dry-run` prints.

Actual: `handoff pay` never pays a large file if the sender has exactly the total that `--dry-run` prints.

The chain has the default account fee, which no row pays, because the recipients exist. BLOCK_INTERVAL_MS stands for
the commit latency of five regions, and MAX_EXPIRY_MS shortens the period of 60 s. --control also funds an account
fee for each row.
"""

import os
import subprocess
import time

from harness.common import IS_CONTROL, Command, HarnessError, Verdict, print_log
from harness.loopback import Cluster, run_main, start_nodes

ROW_COUNT, AMOUNT, MAX_ACCOUNT_FEE = 2500, 100, 1000
BLOCK_INTERVAL_MS, MAX_EXPIRY_MS = 350, 10_000


def run_test(cluster: Cluster) -> Verdict:
    node, *_ = nodes = [cluster.create_node() for _ in range(4)]
    recipients = [os.urandom(32).hex() for _ in range(ROW_COUNT)]
    balances = dict.fromkeys(recipients, 1) | {cluster.sender: ROW_COUNT * (AMOUNT + MAX_ACCOUNT_FEE * IS_CONTROL)}
    cluster.create_genesis(
        nodes,
        balances=balances,
        block_interval_ms=BLOCK_INTERVAL_MS,
        min_round_timeout_ms=1000,
        max_expiry_ms=MAX_EXPIRY_MS,
    )
    start_nodes(nodes)
    (cluster.directory / "payments.csv").write_text(
        "recipient,amount\n" + "".join(f"{recipient},{AMOUNT}\n" for recipient in recipients)
    )
    arguments: Command = [
        "pay",
        "payments.csv",
        "--journal",
        "payments.journal",
        "--owner-key",
        cluster.sender_key_file,
        "--node",
        node.url,
    ]
    print_log("--dry-run:", estimate := cluster.run_cli(*arguments, "--dry-run"))
    if not 0 < int(estimate["account_fee"] or 0) <= MAX_ACCOUNT_FEE:
        raise HarnessError(f"account_fee is {estimate['account_fee']}, expected 1 to {MAX_ACCOUNT_FEE}")

    start_time = time.monotonic()
    result = subprocess.run(
        [cluster.program, *arguments], cwd=cluster.directory, capture_output=True, text=True, timeout=145
    )
    print_log(result.stderr.splitlines()[-1])
    log_size = node.get_status()["log_size"]
    return log_size != ROW_COUNT, (
        f"`pay` exited with {result.returncode} after {time.monotonic() - start_time:.0f} s and "
        f"{result.stderr.count('looking up')} look-ups of all recipients, and the log has {log_size} of "
        f"{ROW_COUNT} rows"
    )


run_main(run_test)
