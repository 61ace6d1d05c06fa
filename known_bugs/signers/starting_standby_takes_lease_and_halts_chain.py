"""Expected: The healthy active node votes again after a restart of its signer.

Actual: After a restart of the signer, a standby without peers takes the lease from the healthy node, which then
cannot vote.

The quorum needs the validator, whose standby reaches no validator. The standby restarts while the signer is down,
and both nodes retry every 100 ms. A pause of the active node for RECONNECTION_DELAY_S selects the order in which the
standby connects first. --control does not restart the standby.
"""

import signal
import time

from harness.common import IS_CONTROL, Verdict, poll_until, print_log, wait_until
from harness.machines import Cluster, run_main, start_standbys, start_validators

RECONNECTION_DELAY_S = 0.6
RESUME_TIMEOUT_S = 45


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(2)]
    active = cluster.create_node(has_signer=True)
    validators, standby = list(cluster.nodes), cluster.create_node(standby_of=active)
    cluster.create_genesis(validators)
    start_validators(validators)
    cluster.wait_for_commit(active)
    start_standbys([standby])
    standby.set_partition(validators)
    time.sleep(4)
    cluster.wait_for_commit(active)

    signer = active.signer
    signer.stop_process()
    if not IS_CONTROL:
        standby.stop_process()
        standby.start_process()
    time.sleep(3)
    active.process.send_signal(signal.SIGSTOP)
    signer.start_process()
    wait_until(
        lambda: len(signer.find_log_lines("started the signer")) == 2, 20, "the signer restarts", interval_s=0.02
    )
    time.sleep(RECONNECTION_DELAY_S)
    active.process.send_signal(signal.SIGCONT)
    if poll_until(lambda: cluster.commit_transfer(peers[0]), RESUME_TIMEOUT_S):
        return False, "a transfer committed after the signer's restart"
    print(*signer.find_log_lines("started the signer|gave the lease"), sep="\n")
    print_log("signer promote on the standby:", standby.try_cli("signer", "promote"))
    summary = active.get_summary()
    return (
        True,
        f"no transfer committed for {RESUME_TIMEOUT_S} s, and the healthy node has "
        f"recovery={summary['recovery']}, is_standby={summary['is_standby']}",
    )


run_main(run_test)
