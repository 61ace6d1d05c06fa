"""Expected: A `block_interval_ms` above 1,000 acts as 1,000.

Actual: With a fee and a `block_interval_ms` above 1,000, every transaction with a shorter lifetime expires on a
healthy chain.

--control votes for 1,000 instead of 30,000.
"""

import collections

from harness.common import require_value
from harness.governance import Network, Node, Owner, map_in_parallel, run_test

LIFETIME_MS = 8000


def test_short_lifetime(is_control: bool) -> str | None:
    with Network() as network:
        nodes, sender = network.create_nodes(4), Owner()
        owners, recipient = [node.owner for node in nodes], nodes[-1].owner.account
        balances = {owner.account: 10**9 for owner in [sender, *owners]}
        network.create_genesis(
            dict.fromkeys(nodes, 1000), balances, {"epoch_duration_ms": 2000, "transaction_fee": "3"}
        )
        network.start_nodes(nodes)
        changes = {
            "block_interval_ms": 1000 if is_control else 30_000,
            "min_round_timeout_ms": 60_000,
            "epoch_duration_ms": 600_000,
        }
        proposal = {"type": "set_parameters", "changes": changes}
        results = map_in_parallel(lambda node: node.submit_action(node.owner, "vote", proposal=proposal), nodes[:3])
        if all(result.get("reason") == "invalid_parameters" for result in results):
            return None
        nodes[0].wait_for_epoch(next(result["effective_epoch"] for result in results if result.get("vote") == "passed"))

        def submit_transfer(node: Node) -> str:
            result = node.submit_action(sender, "transfer", lifetime_ms=LIFETIME_MS, recipient=recipient, amount=1)
            require_value("status" in result or result.get("retryable") is False, f"the status is final: {result}")
            return result.get("status") or result["code"]

        statuses = collections.Counter(map_in_parallel(submit_transfer, nodes[:3] * 4, 12))
        nodes[0].commit_action(sender, "transfer", lifetime_ms=60_000, recipient=recipient, amount=1)
        if statuses["committed"]:
            return None
        return f"transfers with a lifetime of {LIFETIME_MS} ms were {dict(statuses)}, and one with 60,000 ms committed"


run_test(test_short_lifetime)
