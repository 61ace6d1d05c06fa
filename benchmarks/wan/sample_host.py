"""Print one line of JSON a second with this host's CPU times and its clock's offset, until SIGTERM.

The offset is to the host that runs `--serve-clock`, which should be the first driver's.
"""

import argparse
import contextlib
import json
import socket
import struct
import time
from collections import defaultdict
from pathlib import Path

CLOCK_PORT = 7301
PROBE_COUNT = 3
# The columns of the first line of /proc/stat.
CPU_STATES = ("user", "nice", "system", "idle", "iowait", "irq", "softirq", "steal")


def get_unix_time_us() -> int:
    return time.time_ns() // 1000


def serve_clock() -> None:
    with socket.socket(type=socket.SOCK_DGRAM) as server:
        server.bind(("", CLOCK_PORT))
        while True:
            request, address = server.recvfrom(8)
            server.sendto(request + struct.pack("q", get_unix_time_us()), address)


def probe_clock(client: socket.socket) -> tuple[int, int] | None:
    """Return the round trip and the server's time minus this host's, in microseconds, or None after a loss."""
    try:
        client.send(struct.pack("q", get_unix_time_us()))
        sent_us, server_us = struct.unpack("qq", client.recv(16))
    except OSError:
        return None
    received_us = get_unix_time_us()
    return received_us - sent_us, server_us - (sent_us + received_us) // 2


def read_thread_times(process_name: str) -> dict[str, list[int]]:
    """Return the nanoseconds that the threads of each name have run, and have waited for a core."""
    times: dict[str, list[int]] = defaultdict(lambda: [0, 0])
    for process in Path("/proc").glob("[0-9]*"):
        # A process can end at any time.
        with contextlib.suppress(OSError):
            if (process / "comm").read_text().strip() == process_name:
                for thread in (process / "task").iterdir():
                    total = times[(thread / "comm").read_text().strip()]
                    running_ns, waiting_ns, _ = map(int, (thread / "schedstat").read_text().split())
                    total[:] = total[0] + running_ns, total[1] + waiting_ns
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    role = parser.add_mutually_exclusive_group(required=True)
    role.add_argument("--serve-clock", action="store_true")
    role.add_argument("--clock-host")
    parser.add_argument("--process-name", default="handoff")
    arguments = parser.parse_args()
    if arguments.serve_clock:
        serve_clock()
    with socket.socket(type=socket.SOCK_DGRAM) as client:
        client.settimeout(0.5)
        client.connect((arguments.clock_host, CLOCK_PORT))
        while True:
            ticks = map(int, Path("/proc/stat").read_text().split()[1 : 1 + len(CPU_STATES)])
            sample = {
                "unix_us": get_unix_time_us(),
                "cpu_ticks": dict(zip(CPU_STATES, ticks, strict=True)),
                "threads": read_thread_times(arguments.process_name),
                "probes": [probe for _ in range(PROBE_COUNT) if (probe := probe_clock(client))],
            }
            print(json.dumps(sample), flush=True)
            time.sleep(1 - time.time() % 1)


if __name__ == "__main__":
    main()
