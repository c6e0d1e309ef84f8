"""Waiting for the client's threads, without a mutex that they need."""

import contextlib
import math
import queue
import threading
from collections.abc import Callable

from meridian._clock import read_clock

MAIN_THREAD_POLL_INTERVAL = 0.5
MAX_WAIT = 3600.0


def get_poll_interval() -> float:
    """Only the main thread polls, because only it survives the fork of a signal handler.

    A thread that waits for the global interpreter lock retries every 5 ms. If thousands of timeouts expired during one
    garbage collection, those retries would use all CPU time, and the process would not recover.
    """
    return MAIN_THREAD_POLL_INTERVAL if threading.get_ident() == threading.main_thread().ident else MAX_WAIT


class Latch:
    """Like threading.Event, whose set would block while a signal handler has interrupted a call of wait."""

    def __init__(self) -> None:
        self.is_set = False
        self._waiters: set[queue.SimpleQueue[None]] = set()

    def set(self) -> None:
        self.is_set = True
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait(self, timeout: float | None, is_done: Callable[[], bool]) -> None:
        """Returns once the latch is set, or after timeout seconds. It does not sleep while is_done returns True."""
        timeout_at = math.inf if timeout is None else read_clock() + timeout
        waiter: queue.SimpleQueue[None] = queue.SimpleQueue()
        try:
            self._waiters.add(waiter)
            while not self.is_set and not is_done() and (remaining := timeout_at - read_clock()) > 0:
                with contextlib.suppress(queue.Empty):
                    waiter.get(timeout=min(get_poll_interval(), remaining))
        finally:
            self._waiters.discard(waiter)
