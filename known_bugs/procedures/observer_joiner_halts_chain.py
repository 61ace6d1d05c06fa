"""Expected: An observer's keys cannot join, or its set does not take over without a running quorum.

Actual: A joiner with `role = "observer"` signs `Ready` and exits at the switch, so one failed validator stops the
chain.

--control gives the joiner the role validator.
"""

from harness.common import IS_CONTROL, HarnessError, Verdict
from harness.operator_network import Network, get_peer_address, get_status, run_scenario, wait_until


def join_with_observer_role(network: Network) -> Verdict:
    for index in range(1, 5):
        network.create_node(index)
    network.create_node(5, "--role", "validator" if IS_CONTROL else "observer")
    network.create_genesis(range(1, 5), epoch_duration_ms=15_000)
    network.start_nodes()

    proof = network.prove_keys(5, "keys.json", must_succeed=False)
    join = network.run_command(
        "validator",
        "join",
        "--owner-key",
        "owner5.key",
        "--keys",
        "keys.json",
        "--stake",
        1000,
        "--address",
        get_peer_address(5),
        "--field",
        "effective_epoch",
        must_succeed=False,
    )
    if proof.returncode or join.returncode:
        if IS_CONTROL:
            raise HarnessError(f"the join failed: {proof.stderr}{join.stderr}")
        return False, "the commands refused the observer's keys"
    effective_epoch = int(join.stdout)
    print("the joiner's warnings after the join:", get_status(5).get("warnings"))

    # The outgoing set keeps 75% of its stake. Without node 5, the incoming set has 60%, which is below the Ready
    # quorum.
    network.stop_process("node4")
    transfer_arguments = [
        "transfer",
        "--owner-key",
        "owner1.key",
        "--recipient",
        network.accounts[2],
        "--amount",
        1,
        "--expiry-seconds",
        15,
    ]
    network.run_command(*transfer_arguments)
    has_switched = wait_until(lambda: get_status(1).get("local_epoch", 0) >= effective_epoch, 50)
    transfer = network.run_command(*transfer_arguments, must_succeed=False)
    joiner_exit_code = network.processes["node5"].poll()
    print("the joiner's last log line:", (network.directory / "node5.log").read_text().splitlines()[-1])
    verdict = (
        f"has_switched={has_switched}, joiner_exit_code={joiner_exit_code}, transfer_exit_code={transfer.returncode}, "
        f"warnings={get_status(1)['warnings']}"
    )
    return transfer.returncode != 0, verdict


run_scenario(join_with_observer_role)
