"""An event loop that other threads call into."""

import asyncio
import contextlib
import sys
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from queue import Empty, SimpleQueue
from typing import Any, TypeVar

from meridian._blocking.latch import Latch, WaiterGroup
from meridian._fork import ForkDetector, create_fork_error
from meridian._log import log_error
from meridian.errors import ClosedError

Result = TypeVar("Result")

_WAKEUP_RETRY_SECONDS = 0.5
_HEARTBEAT_INTERVAL = 0.25
_MAX_HEARTBEAT_DELAY = 0.1
_MAX_STARVATION_SLEEP = 1.0


class LoopThread:
    """It has no mutex, because a signal handler may make a call while its thread is inside another."""

    def __init__(self) -> None:
        _reject_finalization()
        self._loop = asyncio.new_event_loop()
        self._loop.set_exception_handler(_log_loop_error)
        self._fork_detector = ForkDetector()
        self._is_stopped = False
        self._callbacks: deque[Callable[[], object]] = deque()
        self._waking_thread_id: int | None = None
        """The thread whose wakeup of the loop is pending. It covers the callbacks of other threads."""
        self._tasks: set[asyncio.Task[object]] = set()
        self._stop_requested = asyncio.Event()
        self._exited = Latch()
        self._callers = WaiterGroup()
        self._heartbeat_due_at = time.monotonic()
        self._thread = threading.Thread(target=self._run_loop, name="meridian", daemon=True)
        try:
            self._thread.start()
        except BaseException:  # After a KeyboardInterrupt, the thread may be running.
            self._schedule_callback(self._stop_requested.set)
            raise

    @property
    def is_exiting(self) -> bool:
        return self._stop_requested.is_set()

    def run_coroutine(
        self, start: Callable[[], Awaitable[Result]], discard: Callable[[Result], object] | None = None
    ) -> Result:
        """Awaits start() on the loop. After a KeyboardInterrupt it is canceled, or discard gets its result."""
        finished: SimpleQueue[asyncio.Task[Result] | None] = SimpleQueue()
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
            if task and not task.cancel() and discard and not task.cancelled() and not task.exception():
                discard(task.result())

        try:
            try:
                self._schedule_callback(start_task)
                outcome = self._wait_for_item(finished)
            finally:
                self._callers.remove_waiter(finished)
            if not outcome.cancelled() and not outcome.exception():
                return outcome.result()  # Inside try, because a signal handler can raise after any of these calls.
        except BaseException:
            with contextlib.suppress(ClosedError):
                # The task takes its first step before the cancellation, so that a release or a close still starts.
                self._schedule_callback(lambda: self._loop.call_soon(cancel_task))
            raise
        if outcome.cancelled():
            raise ClosedError("the client is closed")
        return outcome.result()

    def run_function(self, function: Callable[[], Result]) -> Result:
        async def call_function() -> Result:
            return function()

        return self.run_coroutine(call_function)

    def sleep_if_starved(self) -> None:
        """Releases the global interpreter lock if the loop is late. Among hundreds of busy threads it cannot renew."""
        delay = time.monotonic() - self._heartbeat_due_at
        if delay > _MAX_HEARTBEAT_DELAY:
            time.sleep(min(delay, _MAX_STARVATION_SLEEP))

    def stop(self) -> None:
        """Waits for the calls that have started. Later ones raise ClosedError."""
        if self._fork_detector.is_in_child or sys.is_finalizing():
            return
        with contextlib.suppress(ClosedError):
            self._schedule_callback(self._stop_requested.set)
        self._is_stopped = True
        self._wake_loop()
        if threading.get_ident() != self._thread.ident:
            self._exited.wait()

    def _wait_for_item(self, queue: SimpleQueue[Result | None]) -> Result:
        while not (self._exited.is_set and queue.empty()):
            if self._fork_detector.is_in_child:  # A signal handler has forked.
                raise create_fork_error()
            if threading.get_ident() == self._thread.ident:
                raise RuntimeError("a finalizer on the client's thread cannot wait for a call of that client")
            try:
                if item := queue.get(timeout=_WAKEUP_RETRY_SECONDS if self._callers.add_waiter(queue) else None):
                    return item
            except Empty:
                if self._callbacks:  # A KeyboardInterrupt may have canceled another thread's wakeup.
                    self._wake_loop()
        raise ClosedError("the client is closed")

    def _schedule_callback(self, callback: Callable[[], object]) -> None:
        if self._fork_detector.is_in_child:
            raise create_fork_error()
        if self._is_stopped:
            raise ClosedError("the client is closed")
        _reject_finalization()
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

    def _record_heartbeat(self) -> None:
        self._heartbeat_due_at = time.monotonic() + _HEARTBEAT_INTERVAL
        self._loop.call_later(_HEARTBEAT_INTERVAL, self._record_heartbeat)

    def _run_loop(self) -> None:
        async def serve_calls() -> None:
            self._record_heartbeat()
            await self._stop_requested.wait()
            await asyncio.gather(*self._tasks, return_exceptions=True)

        try:
            with asyncio.Runner(loop_factory=lambda: self._loop) as runner:
                runner.run(serve_calls())
        finally:
            self._exited.set()


def _reject_finalization() -> None:
    if sys.is_finalizing():  # A daemon thread never runs again.
        raise ClosedError("the interpreter is exiting")


def _log_loop_error(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    log_error("The client's event loop has an error: %s", context["message"], error=context.get("exception"))
