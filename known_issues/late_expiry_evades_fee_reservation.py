"""One batch puts 999 transfers into blocks without a fee: they expire 1.9 s too late, and another empties the account.

--control gives the 999 transfers a valid expiry, and leaves funds for them.
"""

import re
import time

from nacl.signing import SigningKey

from harness import Cluster, HarnessError, Node, run_test, start_nodes

FEE, MAX_EXPIRY_MS, ROUND_COUNT, TRANSFER_COUNT = 10, 300_000, 5, 999


def count_log_entries(node: Node) -> int:
    entry_count = position = 0
    while (page := node.fetch_json(f"/v1/log?from={position}&limit=1000"))["entries"]:
        entry_count += len(page["entries"])
        position = page["next_position"]
    return entry_count


def check_cluster(cluster: Cluster, is_control: bool) -> str | None:
    nodes = [cluster.create_node() for _ in range(4)]
    cluster.create_genesis(transaction_fee=str(FEE))
    start_nodes(nodes)
    senders: list[bytes] = []
    expiry_ms = 30_000 if is_control else MAX_EXPIRY_MS + 1900
    for _ in range(ROUND_COUNT):
        senders.append(bytes(cluster.sender_key.verify_key))
        balance = int(nodes[0].fetch_json(f"/v1/accounts/{senders[-1].hex()}")["balance"])
        batch = [cluster.sign_transfer(expiry_ms=expiry_ms) for _ in range(TRANSFER_COUNT)]
        batch.append(cluster.sign_transfer(balance - FEE - is_control * TRANSFER_COUNT * (FEE + 1)))
        last_result = nodes[0].fetch_json("/v1/transactions/batch", {"transactions": batch})["results"][-1]
        if last_result.get("status") != "committed":
            raise HarnessError(f"the last transfer did not commit: {last_result}")
        cluster.sender_key, cluster.recipient_key = cluster.recipient_key, SigningKey.generate()
    time.sleep(3)
    journal = b"".join(path.read_bytes() for path in (nodes[1].directory / "data" / "journal").iterdir())
    # A sender is followed by the nonce. One match for each sender is its use as a recipient.
    included_count = sum(len(set(re.findall(re.escape(sender) + b"(.{8})", journal, re.DOTALL))) for sender in senders)
    fee_count = count_log_entries(nodes[1])
    summary = f"a peer's journal has about {included_count} distinct transfers, and {fee_count} fees were paid"
    print(summary)
    return summary if included_count > 10 * fee_count else None


run_test(check_cluster)
