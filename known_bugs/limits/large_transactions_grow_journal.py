"""Expected: The journal stays near its documented size, also if transactions are large.

Actual: Large application transactions grow the journal far beyond its documented size, because no snapshot becomes
due.

One validator of the key-value example, with the default configuration, overwrites eight keys. One node keeps the
test's disk use below 2 GB. --control commits the same number of transactions with values of 8 bytes.
"""

import base64
import concurrent.futures
import os
import signal
import time

from harness.common import BINARY_DIRECTORY, IS_CONTROL, Json, Verdict, encode_bytes, print_log, wait_until
from harness.loopback import Cluster, run_main, start_nodes

VALUE_LENGTH = 8 if IS_CONTROL else 8000
OPERATION_COUNT, BATCH_SIZE, TRANSACTION_COUNT = 8, 7, 14000
# docs/performance.md states 70 to 130 MB, and segments that are up to four times as long under a heavy load.
MAX_JOURNAL_MB = 4 * 130


def sign_write(cluster: Cluster) -> Json:
    puts = [
        b"\0" + encode_bytes(b"key%d" % index) + encode_bytes(base64.b64encode(os.urandom(VALUE_LENGTH * 3 // 4)))
        for index in range(OPERATION_COUNT)
    ]
    data, work = OPERATION_COUNT.to_bytes(4, "little") + b"".join(puts), 128 * OPERATION_COUNT
    return cluster.sign_action(
        {"type": "application", "work": work, "data": data.hex()},
        b"\x0b" + work.to_bytes(4, "little") + encode_bytes(data),
    )


def run_test(cluster: Cluster) -> Verdict:
    cluster.program = BINARY_DIRECTORY / "handoff-key-value"
    node = cluster.create_node()
    cluster.create_genesis([node], epoch_duration_ms=5000)
    start_nodes([node])

    def submit_batch(_: object) -> tuple[int | None, Json]:
        return node.send_request(
            "/v1/transactions/batch", {"transactions": [sign_write(cluster) for _ in range(BATCH_SIZE)]}
        )

    with concurrent.futures.ThreadPoolExecutor(8) as pool:
        wait_until(
            lambda: node.get_status()["log_size"] >= TRANSACTION_COUNT or not list(pool.map(submit_batch, range(40))),
            120,
            f"log_size reaches {TRANSACTION_COUNT}",
            interval_s=0,
        )
    time.sleep(10)
    journal_mb = sum(path.stat().st_size for path in (node.data_directory / "journal").iterdir()) // 10**6
    status = node.get_status()
    print_log(
        "height:",
        status["height"],
        "snapshots:",
        sorted(path.name for path in (node.data_directory / "snapshots").iterdir()),
    )
    node.stop_node(signal.SIGKILL)
    start_time = time.monotonic()
    start_nodes([node])
    return journal_mb > MAX_JOURNAL_MB, (
        f"the journal has {journal_mb} MB after {status['log_size']} transactions on {OPERATION_COUNT} keys, "
        f"and a restart takes {time.monotonic() - start_time:.1f} s"
    )


run_main(run_test)
