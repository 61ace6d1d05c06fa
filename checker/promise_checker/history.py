"""The values that one part of the replayed state has had."""

from bisect import bisect_left, bisect_right
from typing import Generic, TypeVar

T = TypeVar("T")


class History(Generic[T]):
    def __init__(self, value: T) -> None:
        self.values = [value]
        # The first log size of each value, and the last one of each value but the newest.
        self.first_sizes = [0]
        self.last_sizes: list[int] = []

    def record(self, value: T, log_size: int, has_entry: bool = True) -> None:
        """`value` holds from `log_size` on. Without an entry as its cause, the previous one held at that size too."""
        if value != self.values[-1]:
            self.values.append(value)
            self.first_sizes.append(log_size)
            self.last_sizes.append(log_size - has_entry)

    def list_values(self, min_log_size: int, max_log_size: int) -> list[T]:
        return self.values[bisect_left(self.last_sizes, min_log_size) : bisect_right(self.first_sizes, max_log_size)]
