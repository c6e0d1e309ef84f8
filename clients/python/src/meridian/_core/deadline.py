"""The instant at which a namespace session's grants end."""

import math
import os
import threading

from meridian._clock import read_clock

EXPIRY_MARGIN = 0.02
"""A deadline passes this long before the protocol's, to absorb timer latency."""

_fork_depth = 0


def _record_fork() -> None:
    global _fork_depth
    _fork_depth += 1


os.register_at_fork(after_in_child=_record_fork)


class Deadline:
    """A deadline that any thread may read.

    Invariant: once a reader has seen it pass, it never moves. The lock orders all readings of the clock for that.
    """

    def __init__(self) -> None:
        self._lock = threading.RLock()  # A signal handler may read while its thread does.
        self._ends_at = math.inf
        self._is_provisional = True
        self._fork_depth = _fork_depth

    @property
    def is_started(self) -> bool:
        return self._ends_at != math.inf

    def get_remaining(self) -> float:
        if self._fork_depth != _fork_depth:
            return 0.0  # A forked child would not learn of its parent's release.
        with self._lock:
            return max(0.0, self._ends_at - read_clock())

    def start(self, ttl: float) -> None:
        """Sets the provisional deadline, which covers no grant."""
        self._ends_at = read_clock() + ttl - EXPIRY_MARGIN

    def extend(self, valid_until: float) -> None:
        """Moves the deadline forward, or replaces the provisional one, which ignored the delegation lease."""
        ends_at = valid_until - EXPIRY_MARGIN
        with self._lock:
            if read_clock() < self._ends_at and (self._is_provisional or ends_at > self._ends_at):
                self._ends_at, self._is_provisional = ends_at, False
