"""Waiting for the event loop's thread, without a mutex that it needs."""

import contextlib
import math
from collections.abc import Callable
from queue import Empty, SimpleQueue

from meridian._clock import add_jitter, read_clock

MIN_JITTERED_WAIT = 0.25
MAX_WAIT = 3600.0


class Latch:
    """Like threading.Event, whose set would block while a signal handler has interrupted a call of wait."""

    def __init__(self) -> None:
        self.is_set = False
        self._waiters: set[SimpleQueue[None]] = set()

    def set(self) -> None:
        self.is_set = True
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait(self, timeout: float | None = None, get_remaining: Callable[[], float] = lambda: MAX_WAIT) -> bool:
        """Returns True once the latch is set or get_remaining() is 0 seconds, or False after timeout seconds."""
        timeout_at = math.inf if timeout is None else read_clock() + timeout
        waiter: SimpleQueue[None] = SimpleQueue()
        try:
            self._waiters.add(waiter)
            while not self.is_set and (remaining := get_remaining()) > 0:
                if (until_timeout := timeout_at - read_clock()) <= 0:
                    return False
                # Thousands of threads can share a deadline. If all woke at once, they would delay its renewal.
                delay = add_jitter(remaining) if remaining > MIN_JITTERED_WAIT else remaining
                with contextlib.suppress(Empty):
                    waiter.get(timeout=min(delay, until_timeout))
            return True
        finally:
            self._waiters.discard(waiter)
