"""Expected: A lossless recovery resumes the chain, whenever a standby starts.

Actual: A recovery fails if a validator's standby starts before the other validators.

Two of four validators lose their disks. All follow docs/operators/recovery.md, and the validator with the standby is
the first to reach step 6, by HEAD_START_S. --control starts the standby after the other validators.
"""

import shutil
import time

from harness.common import IS_CONTROL, HarnessError, Verdict, poll_until, print_log, wait_until
from harness.machines import Cluster, run_main, start_standbys, start_validators

HEAD_START_S = 8
RESUME_TIMEOUT_S = 45


def run_test(cluster: Cluster) -> Verdict:
    peers = [cluster.create_node() for _ in range(3)]
    active = cluster.create_node(has_signer=True)
    validators, standby = list(cluster.nodes), cluster.create_node(standby_of=active)
    cluster.create_genesis(validators, stakes=[1000, 1000, 1000, 1500])
    start_validators(validators)
    cluster.wait_for_commit(active)
    start_standbys([standby])
    cluster.wait_for_commit(standby)

    for node in [standby, *validators]:
        node.stop_process()
    for node in peers[:2]:
        shutil.rmtree(node.data_directory)
    paths = [cluster.directory / f"{node.name}.json" for node in validators]
    for node, path in zip(validators, paths, strict=False):
        node.run_cli("recover", "report", "--output", path, *["--intact"] * (node not in peers[:2]))
    plan = active.run_cli("recover", "plan", *paths)
    if not plan["is_lossless"]:
        raise HarnessError(f"the plan is not lossless: {plan}")
    for node in validators:
        node.run_cli("recover", "apply", *paths, "--plan-hash", plan["plan_hash"])

    active.signer.stop_process()
    active.signer.replace_record()
    active.signer.start_process()
    active.start_process()
    wait_until(lambda: active.get_status().get("recovery"), 30, "the first node reports its recovery state")
    print_log("the first node after its start:", active.get_summary())
    if not IS_CONTROL:
        standby.start_process()
    time.sleep(HEAD_START_S)
    for node in peers + [standby] * IS_CONTROL:
        node.start_process()
    if poll_until(lambda: cluster.commit_transfer(peers[2]), RESUME_TIMEOUT_S):
        return False, "a transfer committed"
    states = []
    for node in (standby, active):
        node.try_cli("signer", "promote")
        is_resumed = bool(poll_until(lambda: cluster.commit_transfer(peers[2]), 15))
        states.append(f"{node.name} promoted: recovery={node.get_status().get('recovery')}, resumed={is_resumed}")
    return True, f"no transfer committed for {RESUME_TIMEOUT_S} s; {'; '.join(states)}"


run_main(run_test)
