"""Expected: A validator with an empty disk catches up, whatever votes are open.

Actual: With 1,000 validators, open votes of under 5% of the stake make the snapshot impossible to download, so no
node can join or replace a lost disk.

The set has 1,000 members, of which four running ones hold 95% of the stake. Each of the others casts its 8 emergency
votes. Three handoffs follow, so that a catch-up takes a snapshot, and one running validator then loses its disk.
--control names one account in each vote instead of 32.
"""

import resource
import shutil
import time

from harness.common import HarnessError
from harness.governance import Network, map_in_parallel, poll_until, run_test

VALIDATOR_COUNT, VOTES_PER_OWNER, MAX_PROPOSAL_ACCOUNTS = 1000, 8, 32
LARGE_STAKE, SMALL_STAKE, HANDOFF_COUNT, CATCH_UP_TIMEOUT_S = 5_000_000, 1000, 3, 45


def test_catch_up(is_control: bool) -> str | None:
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Network() as network:
        *nodes, restarted = all_nodes = network.create_nodes(4)
        small = [network.create_stopped_identity() for _ in range(VALIDATOR_COUNT - len(all_nodes))]
        network.create_genesis(
            dict.fromkeys(all_nodes, LARGE_STAKE) | dict.fromkeys(small, SMALL_STAKE),
            {nodes[0].owner.account: 1000},
            {},
        )
        network.start_nodes(all_nodes)
        accounts = [member.owner.account for member in small]
        account_count = 1 if is_control else MAX_PROPOSAL_ACCOUNTS
        proposals = [
            {"type": "remove", "accounts": sorted(accounts[MAX_PROPOSAL_ACCOUNTS * index :][:account_count])}
            for index in range(VOTES_PER_OWNER)
        ]
        votes = [
            member.owner.sign_action("vote", lifetime_ms=280_000, proposal=proposal)
            for proposal in proposals
            for member in small
        ]
        start_time = time.monotonic()
        results = map_in_parallel(
            lambda pair: nodes[pair[0] % 3].submit_transaction(pair[1], timeout_s=120), enumerate(votes), 48
        )
        recorded_count = sum(result.get("outcome") == "success" for result in results)
        print(
            f"{recorded_count} of {len(votes)} votes were recorded in {time.monotonic() - start_time:.0f} s", flush=True
        )
        for epoch in range(HANDOFF_COUNT):
            nodes[0].pass_proposal([member.owner for member in all_nodes], "freeze_now", epoch=epoch)
            nodes[0].wait_for_epoch(epoch + 1)
        restarted.kill_process()
        shutil.rmtree(restarted.directory / "data")
        restarted.start_process()
        if poll_until(lambda: restarted.get_status().get("is_ready"), CATCH_UP_TIMEOUT_S):
            return None
        nodes[0].commit_action(nodes[0].owner, "transfer", recipient=nodes[1].owner.account, amount=1)
        failures = restarted.find_log_lines("no peer serves the snapshot")
        if restarted.has_exited() or not failures:
            raise HarnessError(
                f"the node is not ready, but no download has failed: {restarted.find_log_lines('.')[-3:]}"
            )
        return (
            f"a validator with an empty disk is at height 0 after {CATCH_UP_TIMEOUT_S} s while the chain commits: "
            f"{len(failures)} downloads have failed, the last with `{failures[-1].split('catch_up: ')[-1]}`"
        )


run_test(test_catch_up)
