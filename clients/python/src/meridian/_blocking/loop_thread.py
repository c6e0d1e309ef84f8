"""An event loop that other threads call into."""

import asyncio
import contextlib
import os
import threading
from collections import deque
from collections.abc import Awaitable, Callable
from queue import Empty, SimpleQueue
from typing import TypeVar

from meridian.errors import ClosedError

Result = TypeVar("Result")

_WAKEUP_RETRY_SECONDS = 0.5


class LoopThread:
    def __init__(self) -> None:
        self._loop = asyncio.new_event_loop()
        self._pid = os.getpid()
        # Orders the start of each call before or after stop. A signal handler may call while its thread does.
        self._lock = threading.RLock()
        self._is_stopped = False
        self._callbacks: deque[Callable[[], None]] = deque()
        self._waking_thread_id: int | None = None
        """The thread whose wakeup of the loop is pending. It covers the callbacks of other threads."""
        self._tasks: set[asyncio.Task[object]] = set()
        self._stop_requested = asyncio.Event()
        self._thread = threading.Thread(target=self._run_loop, name="meridian", daemon=True)
        self._thread.start()

    def run_coroutine(
        self, start: Callable[[], Awaitable[Result]], discard: Callable[[Result], object] | None = None
    ) -> Result:
        """Awaits start() on the loop. After a KeyboardInterrupt it is canceled, or discard gets its result."""
        finished: SimpleQueue[asyncio.Task[Result]] = SimpleQueue()
        task: asyncio.Task[Result] | None = None

        async def run_call() -> Result:
            return await start()

        def start_task() -> None:
            nonlocal task
            self._tasks.add(task := self._loop.create_task(run_call()))
            task.add_done_callback(finish_task)

        def finish_task(done: asyncio.Task[Result]) -> None:
            self._tasks.remove(done)
            if not done.cancelled():
                done.exception()  # An interrupted caller does not retrieve it.
            finished.put(done)

        def cancel_task() -> None:
            if task and not task.cancel() and discard and not task.exception():
                discard(task.result())

        try:
            self._schedule_callback(start_task)
            outcome = self._wait_for_item(finished)
        except BaseException:
            with contextlib.suppress(ClosedError):
                self._schedule_callback(cancel_task)
            raise
        return outcome.result()

    def run_function(self, function: Callable[[], Result]) -> Result:
        async def call_function() -> Result:
            return function()

        return self.run_coroutine(call_function)

    def stop(self) -> None:
        """Waits for the calls that have started. Later ones raise ClosedError."""
        with self._lock, contextlib.suppress(ClosedError):
            self._schedule_callback(self._stop_requested.set)
            self._is_stopped = True
        self._wake_loop()
        self._thread.join()

    def _wait_for_item(self, queue: SimpleQueue[Result]) -> Result:
        while True:
            try:
                return queue.get(timeout=_WAKEUP_RETRY_SECONDS)
            except Empty:
                if self._callbacks:  # A KeyboardInterrupt may have canceled another thread's wakeup.
                    self._wake_loop()

    def _schedule_callback(self, callback: Callable[[], None]) -> None:
        if os.getpid() != self._pid:
            raise ClosedError(f"the client belongs to process {self._pid}; connect again after a fork")
        with self._lock:
            if self._is_stopped:
                raise ClosedError("the client is closed")
            self._callbacks.append(callback)
        # A signal can interrupt a thread before its own wakeup, so a thread relies only on those of others.
        if self._waking_thread_id in (None, thread_id := threading.get_ident()):
            self._waking_thread_id = thread_id
            self._wake_loop()

    def _wake_loop(self) -> None:
        with contextlib.suppress(RuntimeError):  # The loop has already run the callbacks, and closed.
            self._loop.call_soon_threadsafe(self._run_callbacks)

    def _run_callbacks(self) -> None:
        self._waking_thread_id = None
        while self._callbacks:
            self._loop.call_soon(self._callbacks.popleft())

    def _run_loop(self) -> None:
        async def serve_calls() -> None:
            await self._stop_requested.wait()
            await asyncio.gather(*self._tasks, return_exceptions=True)

        with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
            runner.run(serve_calls())
