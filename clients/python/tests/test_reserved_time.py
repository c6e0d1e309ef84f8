"""The time that a deadline reserves for waiting threads."""

import pytest

from meridian._clock import read_clock
from meridian._core.deadline import Deadline


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the reserved time ignores the round trip")
def test_reserved_time_leaves_room_for_a_slow_renewal():
    ttl, round_trip = 3, 1.6
    deadline = Deadline()
    deadline.waiters.update(range(900))
    deadline.start(ttl)
    deadline.extend(read_clock() - round_trip + ttl, ttl)
    assert deadline.get_remaining() > ttl / 5  # The answer to the next renewal arrives then.
