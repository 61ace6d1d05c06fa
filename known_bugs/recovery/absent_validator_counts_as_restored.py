"""Expected: A validator that has voted in the recovered chain votes again after a clean restart.

Actual: After a recovery with a loss, each restart of a validator that took no part counts as a restore, and can stop
the chain.

All four validators are restored from backups. Three recover the chain, and the fourth starts as usual and votes
again. Later, one validator is down and the fourth is restarted. With --control, the fourth takes part in the
recovery.
"""

import signal

from harness.common import IS_CONTROL, print_log
from harness.recovery import Cluster, run_command, run_test, sign_transfer, start_nodes, stop_nodes
from harness.storage import poll_until, wait_until

LOST_EPOCH_COUNT = 3


def check_cluster(cluster: Cluster) -> str | None:
    validators = [cluster.add_node() for _ in range(4)]
    absent = validators[3]
    cluster.create_genesis(validators, epoch_duration_ms=3_600_000)
    start_nodes(validators)
    cluster.commit_transfers(validators, 10)
    for node in reversed(validators):
        node.take_backup()
        cluster.commit_transfers(validators, 10)
    for epoch in range(LOST_EPOCH_COUNT):
        for node in validators[:3]:
            run_command(
                "governance", "vote", "freeze-now", "--owner-key", node.owner_key, "--epoch", epoch, "--node", node.url
            )
        for node in validators:
            node.wait_for_epoch(epoch + 1)
    cluster.commit_transfers(validators, 10)
    stop_nodes(validators)
    for node in validators:
        node.restore_backup()

    participants = validators if IS_CONTROL else validators[:3]
    plan = cluster.recover_chain(participants)
    start_nodes(participants)
    if not IS_CONTROL:
        start_nodes([absent], "--restored")
    for node in validators:
        node.wait_for_epoch(plan["first_trusted_epoch"])
    stop_nodes(validators[:1])
    cluster.commit_transfers(validators[1:], 10)
    wait_until(lambda: absent.get_status()["record_freshness"] == "witnessed", 30, "node 3 has no witness")
    print_log(
        "node 3 votes in epoch",
        absent.get_status()["local_epoch"],
        "with the counter",
        absent.vote_counter.read_text().strip(),
    )

    absent.stop_process(signal.SIGTERM)
    absent.start_process()
    transfer = sign_transfer(cluster.chain_id)
    if poll_until(lambda: validators[1].send_request("/v1/transactions", transfer)[0] == 200, 60):
        return None
    status, confirmation = absent.get_status(), absent.try_command("confirm-intact")
    stop_nodes([absent])
    report = absent.try_command("recover", "report", "--intact", "--output", cluster.directory / "intact.json")
    print_log(*[line for line in absent.read_log().splitlines() if "vote counter" in line][-1:])
    return (
        "3 of 4 validators run with intact disks, but no transfer commits for 60 s after a clean restart of node "
        f"3: it has recovery {status['recovery']}, "
        f"confirm-intact exits with {confirmation.returncode}, and recover report --intact with "
        f"{report.returncode}: {report.stderr.strip()}"
    )


run_test(check_cluster)
