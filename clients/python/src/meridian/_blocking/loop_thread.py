"""An event loop that other threads call into."""

import asyncio
import contextlib
import contextvars
import queue
import sys
import threading
import time
from collections import deque
from collections.abc import Awaitable, Callable
from typing import Any, TypeVar

from meridian._blocking.latch import Latch, get_poll_interval
from meridian._blocking.notifier import Notifier
from meridian._blocking.signals import is_in_green_hub
from meridian._fork import ForkDetector, create_fork_error
from meridian._log import log_error
from meridian.errors import ClosedError, FailedPreconditionError

Result = TypeVar("Result")

_WAKEUPS_PER_BATCH = 32
_HEARTBEAT_INTERVAL = 0.25
_MAX_HEARTBEAT_DELAY = 0.1
_MAX_STARVATION_SLEEP = 1.0


class LoopThread:
    """It has no mutex, because a signal handler may make a call while its thread is inside another."""

    def __init__(self) -> None:
        """Owns no thread or descriptor until start."""
        _reject_finalization()
        self.waker = Notifier("meridian-waker", _WAKEUPS_PER_BATCH)
        """Wakes the threads that wait for a grant's end or a campaign's stop. It runs no code of the application."""
        self.listeners = Notifier("meridian-listener")
        """Calls the application's listeners. The loop starts it for the first one."""
        self._loop: asyncio.AbstractEventLoop | None = None
        self._fork_detector = ForkDetector()
        self._is_stopped = self._has_started = False
        self._callbacks: deque[Callable[[], object]] = deque()
        self._waking_thread_id: int | None = None
        """The thread whose wakeup of the loop is pending. It covers the callbacks of other threads."""
        self._tasks: set[asyncio.Task[object]] = set()
        self._stop_requested = asyncio.Event()
        self._exited = Latch()
        self._exit_error: Exception | None = None
        self._callers: set[queue.SimpleQueue[Any]] = set()
        self._heartbeat_due_at = time.monotonic()
        self._thread_id: int | None = None
        self._thread = threading.Thread(target=self._run_loop, name="meridian", daemon=True)

    def start(self) -> None:
        """The caller must call stop even if this raises: after a KeyboardInterrupt, the thread may be running."""
        self._thread.start()
        self._has_started = True

    def run_coroutine(
        self, start: Callable[[], Awaitable[Result]], discard: Callable[[Result], object] | None = None
    ) -> Result:
        """Awaits start() on the loop. After a KeyboardInterrupt it is canceled, or discard gets its result."""
        finished: queue.SimpleQueue[asyncio.Task[Result] | None] = queue.SimpleQueue()
        task: asyncio.Task[Result] | None = None
        context = contextvars.copy_context()  # It has the caller's span, for the client's listeners.

        async def run_call() -> Result:
            return await start()

        def start_task() -> None:
            nonlocal task
            self._tasks.add(task := asyncio.create_task(run_call(), context=context))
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
                self._callers.add(finished)
                self.schedule_callback(start_task)
                outcome = self._wait_for_item(finished)
            finally:
                self._callers.discard(finished)
            if not outcome.cancelled() and not outcome.exception():
                return outcome.result()  # Inside try, because a signal handler can raise after any of these calls.
        except BaseException:
            with contextlib.suppress(ClosedError):
                # The task takes its first step before the cancellation, so that a release or a close still starts.
                self.schedule_callback(lambda: asyncio.get_running_loop().call_soon(cancel_task))
            raise
        if outcome.cancelled():
            raise ClosedError("the client is closed")
        return outcome.result()

    def run_function(self, function: Callable[[], Result]) -> Result:
        async def call_function() -> Result:
            return function()

        return self.run_coroutine(call_function)

    def run_closing_step(self, start: Callable[[], Awaitable[None]]) -> None:
        """Awaits start() on the loop. A caller that blocks the loop or a hub only schedules it, in order."""

        async def run_step() -> None:
            with contextlib.suppress(ClosedError):
                await start()

        def start_task() -> None:
            self._tasks.add(task := asyncio.create_task(run_step()))
            task.add_done_callback(self._tasks.remove)

        if self.is_blocking_loop():
            self.schedule_callback(start_task)
        else:
            self.run_coroutine(start)

    def is_blocking_loop(self) -> bool:
        return threading.get_ident() == self._thread_id or is_in_green_hub()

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
            self.schedule_callback(self._stop_requested.set)
        self._is_stopped = True
        self._wake_loop()
        if self._has_started and not self.is_blocking_loop():
            self._exited.wait(None, lambda: self._fork_detector.is_in_child)

    def _wait_for_item(self, items: "queue.SimpleQueue[Result | None]") -> Result:
        while not (self._exited.is_set and items.empty()):
            if self._fork_detector.is_in_child:  # A signal handler has forked.
                raise create_fork_error()
            if threading.get_ident() == self._thread_id:
                raise RuntimeError("a finalizer on the client's thread cannot wait for a call of that client")
            with contextlib.suppress(queue.Empty):
                if item := items.get(timeout=get_poll_interval()):
                    return item
        raise self._exit_error or ClosedError("the client is closed")

    def schedule_callback(self, callback: Callable[[], object]) -> None:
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
        if self._loop:  # Otherwise the first heartbeat runs the callbacks.
            with contextlib.suppress(RuntimeError):  # The loop has already run the callbacks, and closed.
                self._loop.call_soon_threadsafe(self._run_callbacks)

    def _run_callbacks(self) -> None:
        self._waking_thread_id = None
        while self._callbacks:
            asyncio.get_running_loop().call_soon(self._callbacks.popleft())

    def _record_heartbeat(self) -> None:
        self._heartbeat_due_at = time.monotonic() + _HEARTBEAT_INTERVAL
        asyncio.get_running_loop().call_later(_HEARTBEAT_INTERVAL, self._record_heartbeat)
        self._run_callbacks()  # A KeyboardInterrupt may have canceled the wakeup that other threads rely on.

    def _run_loop(self) -> None:
        async def serve_calls() -> None:
            self._loop = asyncio.get_running_loop()
            self._loop.set_exception_handler(_log_loop_error)
            self._record_heartbeat()
            await self._stop_requested.wait()
            await asyncio.gather(*self._tasks, return_exceptions=True)

        self._thread_id = threading.get_ident()
        try:
            _reject_shared_thread()
            self.waker.start()
            with asyncio.Runner(loop_factory=asyncio.new_event_loop) as runner:
                runner.run(serve_calls())
        except Exception as error:  # For example, the process is at its limit of threads or descriptors.
            self._exit_error = error
        finally:
            self.listeners.stop()
            self.waker.stop()
            self.waker.join()
            self._exited.set()
            for caller in self._callers.copy():
                caller.put(None)


def _reject_finalization() -> None:
    if sys.is_finalizing():  # A daemon thread never runs again.
        raise ClosedError("the interpreter is exiting")


def _reject_shared_thread() -> None:
    """Green threads share one system thread, on which asyncio permits one running loop."""
    try:
        asyncio.get_running_loop()
    except RuntimeError:
        return
    raise FailedPreconditionError(
        "under gevent or eventlet, a process can run only one event loop, and it already has one; "
        "share one meridian.Client, or close it before the next connect"
    )


def _log_loop_error(_: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
    log_error("The client's event loop has an error: %s", context["message"], error=context.get("exception"))
