"""Expected: A node that was down during a key rotation at its signer catches up and votes.

Actual: A node that was down during a key rotation and `keys prune` at its signer exits at its start, unless another
node holds the lease.

--control omits `keys prune`.
"""

import signal

from harness.common import IS_CONTROL, Verdict, poll_until, print_log, wait_until
from harness.machines import Cluster, run_main, start_standbys, start_validators


def check_return_after_rotation(cluster: Cluster) -> Verdict:
    validators = [cluster.create_node(has_signer=index == 0) for index in range(4)]
    first, second = validators[0], cluster.create_node(standby_of=validators[0])
    cluster.create_genesis(validators, epoch_duration_ms=4000)
    start_validators(validators)
    start_standbys([second])
    first.stop_process(signal.SIGKILL)
    wait_until(second.is_voting, 30, "the standby takes over")
    first.signer.config.write_text(first.signer.config.read_text().replace(first.api_address, second.api_address))
    first.signer.run_cli("keys", "add")
    epoch = second.rotate_keys(second.prove_keys())
    second.run_cli("wait", "--node", second.url, "--epoch", epoch, "--timeout-seconds", 60)
    if not IS_CONTROL:
        print_log(
            wait_until(
                lambda: (result := first.signer.try_cli("keys", "prune"))[0] == 0 and result[1],
                20,
                "keys prune succeeds",
            )
        )
    second.run_cli("wait", "--node", second.url, "--epoch", epoch + 4, "--timeout-seconds", 60)
    second.stop_process(signal.SIGKILL)
    first.start_process()
    poll_until(lambda: first.is_voting() or not first.is_running(), 40)
    print_log(first.get_summary(), first.log_path.read_text().splitlines()[-2:])
    return not first.is_voting(), f"exit code {first.process.poll()}"


run_main(check_return_after_rotation)
