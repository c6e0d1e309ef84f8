"""Spreads a burst of work over event loop iterations, because no renewal is sent or read during one."""

import asyncio
from collections import deque

MAX_STARTS_PER_ITERATION = 128


class Pacer:
    """Lets at most MAX_STARTS_PER_ITERATION tasks continue in each iteration, in the order of their calls."""

    def __init__(self) -> None:
        self._loop = asyncio.get_running_loop()
        self._waiters: deque[asyncio.Future[None]] = deque()

    async def wait_for_iteration(self) -> None:
        if not self._waiters:
            self._loop.call_soon(self._wake_waiters)
        self._waiters.append(waiter := self._loop.create_future())
        await waiter

    def _wake_waiters(self) -> None:
        for _ in range(min(len(self._waiters), MAX_STARTS_PER_ITERATION)):
            if not (waiter := self._waiters.popleft()).cancelled():
                waiter.set_result(None)
        if self._waiters:
            self._loop.call_soon(self._wake_waiters)
