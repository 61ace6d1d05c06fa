"""Expected: `handoff pay` pays each row once with any copy of its journal.

Actual: If the clocks of the validators and of the payer were all ahead on a history that a recovery discards, an old
copy of the journal pays a row whose lost transaction can still commit.

--control leaves the payer's clock right.
"""

import glob
import json
import zlib

from harness.common import IS_CONTROL, HarnessError, Verdict, print_log, require_value
from harness.loopback import Cluster, run_main, start_nodes
from harness.payment_scenario import (
    get_received_amount,
    recover_from_backups,
    run_payment,
    start_payment,
    take_backups,
    wait_for_payment,
    write_payments,
)

ROW_COUNT, CLOCK_OFFSET_S = 10, 130


def run_test(cluster: Cluster) -> Verdict:
    nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis(nodes, epoch_duration_ms=3_600_000)
    start_nodes(nodes)
    write_payments(cluster, "payroll", ROW_COUNT)
    run_payment(cluster, "payroll", nodes)
    # With other nonces, the first line is the journal of a run that was killed before its first signature.
    journal = cluster.directory / "payroll.journal"
    header = json.loads(journal.read_text().splitlines()[0].split(" ", 1)[1])
    header["plan"]["first_nonce"] = "0"
    old_copy = f"{zlib.crc32(json.dumps(header).encode()):08x} {json.dumps(header)}\n"
    opening_amount = get_received_amount(cluster, nodes[0])
    take_backups(nodes)

    wrong_clock = {
        "LD_PRELOAD": require_value(glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1"), "libfaketime is installed")[0],
        "FAKETIME": f"+{CLOCK_OFFSET_S}",
        "FAKETIME_DONT_FAKE_MONOTONIC": "1",
        "NO_FAKE_STAT": "1",
        "FAKETIME_DISABLE_SHM": "1",
    }
    for node in nodes:
        node.environment = wrong_clock
    start_nodes(nodes)
    journal.write_text(old_copy)
    process = start_payment(cluster, "payroll", nodes, None if IS_CONTROL else wrong_clock)
    _, results, message = wait_for_payment(cluster, "payroll", process)
    print_log(message)
    paths = [f"/v1/log/{result['position']}" for result in results if result["status"] == "paid"]
    lost_transactions = [nodes[0].send_request(path)[1]["transaction"] for path in paths]

    for node in nodes:
        node.environment = {}
    recover_from_backups(cluster, nodes)
    journal.write_text(old_copy)
    exit_code, _, message = run_payment(cluster, "payroll", nodes)
    if exit_code:
        raise HarnessError(f"pay exited with {exit_code} after the recovery: {message}")
    nodes[0].send_request("/v1/transactions/batch", {"transactions": lost_transactions})
    received_amount = get_received_amount(cluster, nodes[0]) - opening_amount
    return received_amount != ROW_COUNT, f"the recipient has {received_amount}, expected {ROW_COUNT}"


run_main(run_test)
