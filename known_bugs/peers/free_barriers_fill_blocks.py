"""Expected: A chain with fees stores little for a peer without stake or an account.

Actual: A peer without stake or an account puts 48 KB of unpaid barriers into every block of a chain with fees.

--control sends messages of the same size that nodes ignore.
"""

import contextlib
import os
import time

from harness.common import Verdict, encode_integer, require_value
from harness.filtered_links import Cluster, Node, commit_transfer, read_line, run_test, start_mock_peer

BARRIER_COUNT, BYTES_PER_SECOND_PER_NODE, DURATION_S = 12_000, 4_000_000, 20
# An empty block takes about 1.3 KB of the journal.
MAX_BYTES_PER_BLOCK = 16_000
CONSENSUS_STREAM = 1


def measure_journal_bytes(node: Node) -> int:
    sizes = []
    for entry in os.scandir(node.directory / "data/journal"):
        with contextlib.suppress(FileNotFoundError):
            sizes.append(entry.stat().st_blocks * 512)
    return sum(sizes)


def check_journal(is_control: bool) -> Verdict:
    with Cluster([100] * 4, {"transaction_fee": "1000"}) as cluster:
        cluster.start_chain()
        # Message::Stream with BARRIER_COUNT barriers. In the control it is a Message::Proposers of the same size,
        # which nodes ignore.
        items, message_file = (
            encode_integer(BARRIER_COUNT, 4) + os.urandom(16 * BARRIER_COUNT),
            cluster.directory / "message",
        )
        message_file.write_bytes(
            bytes([22]) + encode_integer(BARRIER_COUNT // 2, 4) + items[4:]
            if is_control
            else bytes([0]) + items + bytes(8)
        )
        targets = [f"{node.address}=-" for node in cluster.nodes]
        with start_mock_peer(
            "flood", cluster, DURATION_S + 10, CONSENSUS_STREAM, message_file, BYTES_PER_SECOND_PER_NODE, 0, *targets
        ) as peer:
            require_value(read_line(peer) == "connected", "the mock peer connects")
            time.sleep(DURATION_S)
            require_value(commit_transfer(cluster.nodes[0]), "the chain commits")
        journal_bytes, status = min(map(measure_journal_bytes, cluster.nodes)), cluster.nodes[0].get_status()
        return journal_bytes > MAX_BYTES_PER_BLOCK * status["height"], (
            f"after {DURATION_S} s and {status['log_size']} paid log entry, each journal has at least "
            f"{journal_bytes / 1e6:.1f} MB in {status['height']} blocks"
        )


run_test(check_journal)
