"""Expected: An observer whose link carries several times the chain's traffic catches up after a pause.

Actual: After a pause of 15 s, an observer falls ever further behind on a link with four times the chain's traffic.

The chain commits 4,000 transfers a second, which is about 6 Mbit/s. All peer traffic toward the observer shares one
link of LINK_MBIT. The observer is paused for PAUSE_S. --control leaves out the pause.
"""

import random
import re
import signal
import subprocess
import time

from harness.common import IS_CONTROL, HarnessError, Verdict, poll_until, print_log, wait_until
from harness.load import TransferSigner, derive_keys, encode_transfer, start_load
from harness.loopback import Cluster, run_main, start_nodes

VALIDATOR_COUNT, LINK_MBIT = 7, 24
TRANSFER_RATE, ACCOUNT_COUNT, PAUSE_S, TIMEOUT_S = 4000, 500_000, 15, 50


def limit_new_connections() -> None:
    """Limits what the validators send on the peer connections that do not exist yet."""
    connections = subprocess.check_output(
        ["ss", "-tnH", "state", "established", "dport = :7400"], text=True
    ).splitlines()
    exempt_ports = {line.split()[2].rsplit(":")[1] for line in connections}
    commands = [
        "qdisc add dev lo root handle 1: htb",
        f"class add dev lo parent 1: classid 1:1 htb rate {LINK_MBIT}mbit quantum 1500",
        f"qdisc add dev lo parent 1:1 bfifo limit {LINK_MBIT * 6250}",
        *(
            f"filter add dev lo parent 1: protocol ip prio 1 u32 match ip dport {port} 0xffff flowid 1:0"
            for port in exempt_ports
        ),
        "filter add dev lo parent 1: protocol ip prio 2 u32 match ip sport 7400 0xffff flowid 1:1",
    ]
    for command in commands:
        subprocess.run(["tc", *command.split()], check=True)


def count_link_bytes() -> int:
    return int(
        re.findall(r"Sent (\d+)", subprocess.check_output(["tc", "-s", "class", "show", "dev", "lo"], text=True))[0]
    )


def run_test(cluster: Cluster) -> Verdict:
    subprocess.run(["ip", "link", "set", "lo", "mtu", "9000", "gso_max_size", "9000"], check=True)
    validators, observer = [cluster.create_node() for _ in range(VALIDATOR_COUNT)], cluster.create_node(role="observer")
    keys, accounts = derive_keys(20), [random.randbytes(32) for _ in range(ACCOUNT_COUNT)]
    cluster.create_genesis(
        validators, balances={account.hex(): 10**9 for account in accounts + [key[0] for key in keys]}
    )
    start_nodes(validators)
    time.sleep(2)
    limit_new_connections()
    observer.start_node()
    wait_until(observer.is_ready, 60, "the observer is ready")
    signer = TransferSigner(cluster.chain_id, keys)
    start_load(
        cluster,
        validators[:1],
        lambda: signer.sign_actions([encode_transfer(random.choice(accounts)) for _ in range(100)]),
        PAUSE_S + TIMEOUT_S + 30,
        1,
        8,
        batch_rate=TRANSFER_RATE // 100,
    )
    time.sleep(8)

    def is_current() -> bool | None:
        return observer.send_request("/v1/epoch")[0] == 200

    wait_until(is_current, 10, "the observer serves reads under load")
    if not IS_CONTROL:
        cluster.pause_process(observer.process)
    time.sleep(PAUSE_S)
    log_size, resume_bytes = validators[0].get_status()["log_size"], count_link_bytes()
    if log_size < TRANSFER_RATE * (PAUSE_S + 4) or resume_bytes < ACCOUNT_COUNT * 40:
        raise HarnessError(f"the log has only {log_size} entries, or the link has carried only {resume_bytes} bytes")
    observer.process.send_signal(signal.SIGCONT)
    start_time, lags = time.monotonic(), []
    while (elapsed_s := time.monotonic() - start_time) < TIMEOUT_S:
        initial_bytes, initial_time = count_link_bytes(), time.monotonic()
        if poll_until(is_current, 8):
            return (
                False,
                f"the observer serves reads {time.monotonic() - start_time:.1f} s later, after "
                f"{(count_link_bytes() - resume_bytes) / 1e6:.1f} MB",
            )
        lags.append(validators[0].get_status()["log_size"] - observer.get_status()["log_size"])
        mbit = (count_link_bytes() - initial_bytes) * 8e-6 / (time.monotonic() - initial_time)
        print_log(
            f"lag of {lags[-1]} entries, {mbit:.0f} Mbit/s on the link, stage {observer.get_status()['sync']['stage']}"
        )
    return (
        True,
        f"{elapsed_s:.0f} s after a pause of {PAUSE_S} s, the observer serves no read on a link of {LINK_MBIT} "
        f"Mbit/s; its lags in entries were {lags}",
    )


run_main(run_test)
