"""Waiting for the event loop's thread, without a mutex that it needs."""

import contextlib
import math
import threading
from collections.abc import Callable
from queue import Empty, SimpleQueue
from typing import Any
from weakref import WeakKeyDictionary

from meridian._clock import add_jitter, read_clock
from meridian._core.deadline import Deadline

MIN_JITTERED_WAIT = 0.25
MAX_WAIT = 3600.0
MAX_TIMED_WAITERS = 256


class WaiterGroup:
    """Threads that poll one condition. MAX_TIMED_WAITERS have a timeout, and each that leaves wakes another.

    A thread that waits for the global interpreter lock retries every 5 ms. If thousands of timeouts expire during one
    garbage collection, those retries use all CPU time, and the process does not recover.
    """

    def __init__(self) -> None:
        self._timed: set[SimpleQueue[Any]] = set()
        self._untimed: set[SimpleQueue[Any]] = set()

    def add_waiter(self, waiter: SimpleQueue[Any]) -> bool:
        """Returns whether waiter must poll. Call it before each sleep."""
        self._untimed.add(waiter)  # This comes first, so that a thread that leaves meanwhile finds it.
        is_main_thread = threading.get_ident() == threading.main_thread().ident  # Only it survives a handler's fork.
        if waiter in self._timed or len(self._timed) < MAX_TIMED_WAITERS or is_main_thread:
            self._timed.add(waiter)
            self._untimed.discard(waiter)
        return waiter in self._timed

    def remove_waiter(self, waiter: SimpleQueue[Any]) -> None:
        self._timed.discard(waiter)
        self._untimed.discard(waiter)
        if len(self._timed) < MAX_TIMED_WAITERS:
            with contextlib.suppress(KeyError):
                self._untimed.pop().put(None)


_groups_by_deadline: WeakKeyDictionary[Deadline, WaiterGroup] = WeakKeyDictionary()


class Latch:
    """Like threading.Event, whose set would block while a signal handler has interrupted a call of wait."""

    def __init__(self) -> None:
        self.is_set = False
        self._waiters: set[SimpleQueue[None]] = set()

    def set(self) -> None:
        self.is_set = True
        for waiter in self._waiters.copy():
            waiter.put(None)

    def wait(
        self,
        timeout: float | None = None,
        get_remaining: Callable[[], float] = lambda: MAX_WAIT,
        deadline: Deadline | None = None,
    ) -> bool:
        """Returns True once the latch is set or get_remaining() is 0 seconds, or False after timeout seconds.

        get_remaining must return 0 once deadline has passed.
        """
        group = _groups_by_deadline.setdefault(deadline, WaiterGroup()) if deadline else WaiterGroup()
        timeout_at = math.inf if timeout is None else read_clock() + timeout
        waiter: SimpleQueue[None] = SimpleQueue()
        try:
            self._waiters.add(waiter)
            if deadline:
                deadline.waiters.add(waiter)
            while not self.is_set and (remaining := get_remaining()) > 0:
                if (until_timeout := timeout_at - read_clock()) <= 0:
                    return False
                # Thousands of threads can share a deadline. If all woke at once, they would delay its renewal.
                delay = add_jitter(remaining) if remaining > MIN_JITTERED_WAIT else remaining
                with contextlib.suppress(Empty):
                    waiter.get(timeout=min(delay if group.add_waiter(waiter) else MAX_WAIT, until_timeout))
            return True
        finally:
            self._waiters.discard(waiter)
            if deadline:
                deadline.waiters.discard(waiter)
            group.remove_waiter(waiter)
