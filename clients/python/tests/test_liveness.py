"""The number of ticks after which a connection without input is suspect."""

import asyncio
from unittest.mock import Mock

import pytest

from meridian._link.liveness import TICK, LivenessMonitor


@pytest.mark.parametrize(
    ("has_standby", "answer_ticks", "expected"),
    [(False, [], 5), (True, [], 3), (True, [2], 3), (True, [3], 6), (True, [6, 3], 12)],
)
def test_timeout_depends_on_the_standby_and_the_slowest_answer(monkeypatch, has_standby, answer_ticks, expected):
    loop = Mock(time=lambda: 1.0)
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    monitor = LivenessMonitor(Mock(has_ready_standby=lambda: has_standby))

    def run_ticks(tick_count):
        for _ in range(tick_count):
            loop.call_later.call_args.args[1]()

    for tick_count in answer_ticks:
        monitor.record_request()
        run_ticks(tick_count)
        monitor.record_input()
        monitor.record_response(1, is_pong=True)
        run_ticks(1)
    monitor.record_request()
    run_ticks(expected - 1)
    assert not monitor.is_suspect
    run_ticks(1)
    assert monitor.is_suspect


def test_slow_response_frame_causes_a_failover(monkeypatch: pytest.MonkeyPatch) -> None:
    loop = Mock(time=lambda: 1.0)
    monkeypatch.setattr(asyncio, "get_running_loop", lambda: loop)
    monitor = LivenessMonitor(Mock(has_ready_standby=lambda: True))
    monitor.record_request()
    for _ in range(round(10 / TICK)):
        monitor.record_input()
        loop.call_later.call_args.args[1]()
    assert monitor.is_suspect
