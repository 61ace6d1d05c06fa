import time

import pytest

from promise_checker.clock import Clock


def test_the_clock_follows_a_later_chain_time_but_no_jump_of_the_system_clock(monkeypatch: pytest.MonkeyPatch) -> None:
    def set_clocks(system_ms: int, monotonic_ms: int) -> None:
        monkeypatch.setattr(time, "time_ns", lambda: system_ms * 1_000_000)
        monkeypatch.setattr(time, "monotonic_ns", lambda: monotonic_ms * 1_000_000)

    set_clocks(100_000, 5)
    clock = Clock()
    set_clocks(121_010, 15)
    assert clock.get_time_ms() == 100_010
    clock.advance_to(90_000)
    assert clock.get_time_ms() == 100_010
    clock.advance_to(121_000)
    set_clocks(121_020, 25)
    assert clock.get_time_ms() == 121_010
