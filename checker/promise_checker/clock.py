"""The time from which the workload computes expiries."""

import time


class Clock:
    """Starts at the system clock, and then follows the monotonic clock, as the nodes' network time does.

    The system clock jumps after a pause of the virtual machine. Running nodes ignore that jump, so an expiry from the
    system clock would get `expiry_too_far`. Nodes that all restart adopt it, so the clock never lags the chain's time.
    """

    def __init__(self) -> None:
        self.offset_ms = (time.time_ns() - time.monotonic_ns()) // 1_000_000

    def get_time_ms(self) -> int:
        return time.monotonic_ns() // 1_000_000 + self.offset_ms

    def advance_to(self, timestamp_ms: int) -> None:
        self.offset_ms += max(timestamp_ms - self.get_time_ms(), 0)
