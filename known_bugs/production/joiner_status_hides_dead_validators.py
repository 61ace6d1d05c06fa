"""Expected: A joiner lists a validator that dies during a late handoff as `unreachable`.

Actual: From the freeze on, a joiner's status omits every validator that dies.

--control reads the status of an observer.
"""

import time

from harness.common import Json, Verdict, poll_until, require_value
from harness.filtered_links import run_test
from harness.wan import Cluster


def test_joiner_status(is_control: bool) -> Verdict:
    # The absent joiner keeps the handoff late.
    with Cluster([100] * 4, {"has_stake_limits": False}, spare_count=3) as cluster:
        validator, _, _, dead_node, joiner, observer, absent_joiner = cluster.nodes
        cluster.start_chain(cluster.nodes[:-1])
        for node, stake in ((joiner, "10"), (absent_joiner, "300")):
            result = validator.submit_action(
                {"type": "join", "stake": stake, "keys": node.prove_keys(), "address": node.address}, key=node.key
            )
            require_value(result.get("outcome") == "success", f"the join succeeds: {result}")
        time.sleep(6)
        cluster.pass_proposal("freeze-now", "--epoch", 0)
        require_value(
            poll_until(lambda: joiner.get_status().get("is_next_validator"), 10), "the frozen set has the joiner"
        )
        time.sleep(3)
        dead_node.stop_process()
        time.sleep(25)

        def find_reason(missing_validators: list[Json]) -> str | None:
            return next(
                (missing["reason"] for missing in missing_validators if missing["account"] == dead_node.account), None
            )

        require_value(
            find_reason(validator.get_status()["missing_validators"]) == "unreachable", "a validator lists the dead one"
        )
        status = (observer if is_control else joiner).get_status()
        require_value(
            status.get("is_ready") and status["late_handoff"], "the examined node is ready, and the handoff is late"
        )
        reason, late_reason = (
            find_reason(status["missing_validators"]),
            find_reason(status["late_handoff"]["missing_validators"]),
        )
        return reason != "unreachable", (
            f"25 s after the kill, the validator's reason is {reason} in missing_validators and {late_reason} in "
            "late_handoff, "
            f"and missing_stake is {status['missing_stake']} of {status['total_stake']}"
        )


run_test(test_joiner_status)
