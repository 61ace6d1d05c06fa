"""Expected: The vote of an operator key that has ended never counts again.

Actual: The vote of an ended and revoked operator key counts again after a new join, and can decide a `remove`.

The key's validator leaves, so that its operator ends, and joins again without an operator. The owner also sends a
revocation. --control casts one unrelated vote while the validator is outside the set, which deletes the old vote.
"""

from harness.common import HarnessError
from harness.governance import Network, Owner, run_test, wait_until


def test_ended_operator(is_control: bool) -> str | None:
    with Network() as network:
        nodes = network.create_nodes(5)
        node, returning, target, thief = nodes[0], nodes[3], nodes[4], Owner()
        owner, removal = returning.owner, {"type": "remove", "accounts": [target.owner.account]}
        network.create_genesis(dict.fromkeys(nodes, 1000), {owner.account: 1000}, {"epoch_duration_ms": 2000})
        network.start_nodes(nodes)
        node.commit_action(owner, "set_operator", operator=thief.account)
        node.commit_action(thief, "operate", account=owner.account, action={"type": "vote", "proposal": removal})
        node.commit_action(owner, "leave")
        wait_until(lambda: not node.get_json("/v1/validators/profiles")["profiles"], 60, "the operator ends")
        if node.get_json("/v1/governance")["proposals"]:
            raise HarnessError("the vote is listed while its validator is outside the set")
        if is_control:
            node.commit_action(node.owner, "vote", proposal={"type": "admit", "account": Owner().account, "stake": "1"})
        node.wait_for_epoch(
            node.commit_action(owner, "join", stake=1000, keys=returning.prove_keys(), address=returning.address)[
                "effective_epoch"
            ]
        )
        node.commit_action(owner, "set_operator", operator=None)
        votes = [node.commit_action(member.owner, "vote", proposal=removal)["vote"] for member in nodes[:3]]
        if "passed" in votes:
            return (
                f"the votes of 3 of 5 equal owners gave {votes}, because the vote of an ended and revoked "
                "operator counted; "
                "the removed owner's unbondings are "
                f"{node.get_json(f'/v1/accounts/{target.owner.account}')['unbondings']}"
            )
    return None


run_test(test_ended_operator)
