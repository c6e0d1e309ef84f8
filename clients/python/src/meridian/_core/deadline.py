"""The instant at which a namespace session's grants end."""

import math

from meridian._clock import read_clock
from meridian._fork import ForkDetector

EXPIRY_MARGIN = 0.02
"""A deadline passes this long before the protocol's, to absorb timer latency."""


class Deadline:
    """A deadline that any thread may read.

    Invariant: once a reader has seen it pass, every later reader does. It has no mutex, because the event loop would
    wait for a reader that is preempted, or interrupted by a signal handler.
    """

    def __init__(self) -> None:
        self._ends_at = math.inf
        self._is_provisional = True
        self._has_passed = False
        self._fork_detector = ForkDetector()

    @property
    def is_started(self) -> bool:
        return self._ends_at != math.inf

    def get_remaining(self) -> float:
        # The clock is read first, so that a preempted reader does not compare it with an outdated deadline.
        now = read_clock()
        remaining = self._ends_at - now
        if remaining <= 0 or self._fork_detector.is_in_child:  # A child would not learn of its parent's release.
            self._has_passed = True
        return 0.0 if self._has_passed else remaining

    def start(self, ttl: float) -> None:
        """Sets the provisional deadline, which covers no grant."""
        self._ends_at = read_clock() + ttl - EXPIRY_MARGIN

    def extend(self, valid_until: float) -> None:
        """Moves the deadline forward, or replaces the provisional one, which ignored the delegation lease."""
        ends_at = valid_until - EXPIRY_MARGIN
        if self.get_remaining() > 0 and (self._is_provisional or ends_at > self._ends_at):
            self._ends_at, self._is_provisional = ends_at, False
