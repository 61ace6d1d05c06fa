"""A wide-area network of network namespaces, which `benchmarks/wan-forwarder` connects.

It needs root and iproute2. It changes nothing outside the namespaces that it creates, and deletes them.
"""

import json
import os
import subprocess
from collections.abc import Iterator, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import asdict, dataclass, field
from ipaddress import IPv4Address
from pathlib import Path
from typing import IO

FORWARDER_PATH = Path(__file__).parents[1] / "wan-forwarder/target/release/handoff-wan-forwarder"
MEGABITS_PER_SECOND = 1000
# A device drops the packets beyond this many that the forwarder has not read yet.
DEVICE_QUEUE_LENGTH = 10_000


@dataclass(frozen=True)
class Link:
    delay_ms: float
    jitter_ms: float = 0
    loss_fraction: float = 0


def get_address(host_index: int) -> str:
    return str(IPv4Address("10.0.0.0") + host_index + 1)


def run_ip(*arguments: object) -> None:
    subprocess.run(["ip", *map(str, arguments)], check=True)


def stop_process(process: subprocess.Popen[str]) -> None:
    process.terminate()
    process.wait()


@dataclass
class Network:
    namespaces: list[str]
    cleanup: ExitStack
    # The forwarder's counts, once the network has closed.
    statistics: dict[str, object] = field(default_factory=dict)

    def start_process(
        self, host_index: int, command: Sequence[object], output: IO[str] | int | None = None
    ) -> subprocess.Popen[str]:
        """Start `command` on a host. It gets SIGTERM when the network closes."""
        arguments = ["ip", "netns", "exec", self.namespaces[host_index], *map(str, command)]
        process = subprocess.Popen(arguments, stdout=output, stderr=output, text=True)
        self.cleanup.callback(stop_process, process)
        return process


@contextmanager
def create_network(links: Sequence[Sequence[Link]], mtu: int, seed: int) -> Iterator[Network]:
    """Create one host for each row of `links`, which has that host's link to every host."""
    hub = f"handoff-wan-{os.getpid()}"
    namespaces = [f"{hub}-{index}" for index in range(len(links))]
    with ExitStack() as cleanup:
        for namespace in [hub, *namespaces]:
            run_ip("netns", "add", namespace)
            cleanup.callback(run_ip, "netns", "delete", namespace)
        # A link must not wait for a core behind the processes that it connects.
        command = ["ip", "netns", "exec", hub, "chrt", "--fifo", "1", str(FORWARDER_PATH)]
        forwarder = cleanup.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        assert forwarder.stdin and forwarder.stdout
        topology = {
            "links": [[asdict(link) for link in row] for row in links],
            "megabits_per_second": MEGABITS_PER_SECOND,
            "seed": seed,
        }
        print(json.dumps(topology), file=forwarder.stdin, flush=True)
        if (line := forwarder.stdout.readline()) != "ready\n":
            raise RuntimeError(f"expected 'ready' from {FORWARDER_PATH}, got {line!r}")
        for index, namespace in enumerate(namespaces):
            device = f"wan{index}"
            run_ip("-n", hub, "link", "set", device, "netns", namespace)
            run_ip("-n", namespace, "address", "add", f"{get_address(index)}/16", "dev", device)
            settings = ["mtu", mtu, "txqueuelen", DEVICE_QUEUE_LENGTH]
            run_ip("-n", namespace, "link", "set", device, *settings, "up")
            run_ip("-n", namespace, "link", "set", "lo", "up")
        with ExitStack() as processes:
            network = Network(namespaces, processes)
            yield network
        network.statistics = json.loads(forwarder.communicate()[0])
