"""Blocking sessions and grants."""

import contextlib
import copy
import threading
from collections.abc import Awaitable, Callable, Iterable, Sequence
from functools import partial
from typing import Self

from meridian import aio
from meridian._blocking.latch import Latch
from meridian._blocking.loop_thread import LoopThread
from meridian._blocking.signals import is_in_green_thread, is_in_signal_handler
from meridian.errors import ClosedError, MeridianError

_entered_grants: dict["Grant", int] = {}
"""The grants whose with blocks are running, and the IDs of their threads."""


class Grant:
    """A held lock, several that were acquired together, or a won election. Once it ends it is never valid again.

    As a context manager it is released on exit, which raises LockLostError if it was lost inside the block.
    """

    def __init__(self, thread: LoopThread, grant: aio.Grant) -> None:
        self.token = grant.token
        """The fencing token, or an election's term. Pass it with each write to a guarded resource."""
        self.shared = grant.shared
        """Whether other shared grants may hold the same locks."""
        self.permits = grant.permits
        """The lock's number of permits, or 0 if the grant is no permit."""
        self.slot = grant.slot
        """A permit's slot, from 0, which no other valid grant of the lock has. Otherwise 0."""
        self._thread, self._grant = thread, grant
        self._ended = Latch()
        self._is_awaited = False
        grant.add_end_callback(self._handle_end)

    @property
    def paths(self) -> list[str]:
        """The path of each lock, sorted, so that holders who fence them in this order cannot deadlock."""
        return self._grant.paths

    @property
    def path(self) -> str:
        """The path of the only lock. Raises FailedPreconditionError for several, because no one of them fences all."""
        return self._grant.path

    def __enter__(self) -> Self:
        _entered_grants[self], self._grant._is_entered = threading.get_ident(), True
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        _entered_grants.pop(self, None)
        with contextlib.suppress(ClosedError) if error_type else contextlib.nullcontext():
            self._thread.run_coroutine(lambda: self._grant.__aexit__(error_type))

    def is_valid(self) -> bool:
        """Reads the clock, so the result is correct even after a pause."""
        return self._grant.is_valid()

    def get_remaining(self) -> float:
        """Returns the seconds that the grant lasts if no further renewal succeeds, or 0 if it has ended."""
        return self._grant.get_remaining()

    def wait_until_ended(self, timeout: float | None = None) -> MeridianError | None:
        """Returns LockLostError, NotHeldError after a release, or ClosedError. Returns None after timeout."""
        if self.is_valid():
            if not self._is_awaited:
                self._is_awaited = True  # This comes first, so that the waker learns of an end in either order.
                try:
                    self._thread.waker.watch_grant(self._grant, self._ended.set)
                except BaseException:  # A KeyboardInterrupt. Other threads may already rely on the flag.
                    self._thread.waker.watch_grant(self._grant, self._ended.set)
                    raise
            self._ended.wait(timeout, lambda: not self.is_valid())
        return copy.copy(self._grant.read_end_cause())

    def add_end_listener(self, listener: Callable[[MeridianError], object]) -> None:
        """Calls listener once with the result of wait_until_ended, on the client's listener thread.

        It must not block, because all listeners share that thread. Raises ClosedError if the client is closed.
        """

        def call_listener() -> None:
            if cause := self._grant.read_end_cause():
                listener(copy.copy(cause))

        def add_listener() -> None:
            self._thread.listeners.start()
            self._thread.listeners.watch_grant_from_loop(self._grant, call_listener)

        self._thread.run_function(add_listener)

    def _handle_end(self, _: MeridianError) -> None:
        if self._is_awaited:
            self._thread.waker.report_end(self._grant)

    def proclaim(self, value: str | bytes) -> None:
        """Replaces the lock's value and keeps the token."""
        self._thread.run_coroutine(lambda: self._grant.proclaim(value))

    def release(self, *, successor: str = "") -> None:
        """Ends the grant, and returns when the release is durable. A repeated call has the first's result.

        successor is the label of the waiter that gets the lock. If there is none, the lock goes to the next waiter and
        the call raises FailedPreconditionError. After UnavailableError, the release continues in the background.
        """
        self._thread.run_coroutine(lambda: self._grant.release(successor=successor))


def abandon_interrupted_grants(thread: LoopThread, list_sessions: Callable[[], Iterable[aio.Session]]) -> None:
    """Leaves to expire each listed session that has a grant under which the calling thread may be working.

    That work cannot use the stop timeout, and resumes after the close. It is the grant's block or, in a signal handler,
    any work under a grant that is not in the block of another thread. The blocks of all green threads count,
    because a handler runs in whichever of them is running, or in the hub.
    """
    thread_id = threading.get_ident()

    def has_grants() -> bool:
        return any(session.list_grants() for session in list_sessions())

    # Only a handler or a finalizer blocks the loop. The search for a handler is too slow for a close without grants.
    is_interruption = thread.is_blocking_loop() or (thread.run_function(has_grants) and is_in_signal_handler())
    default_thread_id = thread_id if is_interruption else None
    thread_ids = {grant._grant: entering_id for grant, entering_id in _entered_grants.copy().items()}
    if default_thread_id and is_in_green_thread():
        thread_ids.clear()

    async def abandon_sessions() -> None:
        for session in list(list_sessions()):
            if any(thread_ids.get(grant, default_thread_id) == thread_id for grant in session.list_grants()):
                session.abandon_grants()

    if default_thread_id or thread_id in thread_ids.values():
        thread.run_closing_step(abandon_sessions)


class Session:
    """Acquires locks and renews them. It outlives the loss of its grants. Locks are not reentrant.

    A timeout in seconds, or a KeyboardInterrupt, withdraws an acquisition. With wait_for_availability it retries
    instead of raising UnavailableError or ResourceExhaustedError. A timeout of 0 or less makes one attempt.
    """

    def __init__(self, thread: LoopThread, session: aio.Session) -> None:
        self._thread, self._session = thread, session

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def acquire(
        self,
        paths: str | Sequence[str],
        *,
        timeout: float | None = None,
        wait_for_availability: bool = False,
        min_hold: float = 0,
        shared: bool = False,
        permits: int | None = None,
    ) -> Grant:
        """Waits in the FIFO queue of "namespace/name". A list takes up to 32 locks of one namespace, all or none.

        The locks are not granted again until min_hold seconds, at most a day, after the grant. That outlasts a release,
        a crash of the holder and a takeover.

        With shared, the locks are shared with other such acquisitions, and with no other. With permits, from 1 to
        10,000, the call takes one of that many permits of one lock. It raises FailedPreconditionError while a holder or
        waiter has another number.
        """
        return self._run_acquisition(
            partial(self._session.acquire, paths, min_hold=min_hold, shared=shared, permits=permits),
            timeout,
            wait_for_availability,
        )

    def try_acquire(
        self,
        paths: str | Sequence[str],
        *,
        timeout: float | None = None,
        wait_for_availability: bool = False,
        min_hold: float = 0,
        shared: bool = False,
        permits: int | None = None,
    ) -> Grant:
        """Like acquire, but raises LockedError if any lock is taken."""
        return self._run_acquisition(
            partial(self._session.try_acquire, paths, min_hold=min_hold, shared=shared, permits=permits),
            timeout,
            wait_for_availability,
        )

    def campaign(
        self, path: str, value: str | bytes, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Grant:
        """Waits until the session leads the election at path. Observers see value. Releasing the grant resigns."""
        return self._run_acquisition(partial(self._session.campaign, path, value), timeout, wait_for_availability)

    def close(self) -> None:
        """Ends the session's grants and acquisitions with ClosedError.

        It frees their locks once they are released, or after 0.5 s. Inside the block of a grant or a signal handler, it
        lets them expire.
        """
        with contextlib.suppress(ClosedError):
            abandon_interrupted_grants(self._thread, lambda: [self._session])
            self._thread.run_closing_step(self._session.close)

    def _abandon_grants(self) -> None:
        with contextlib.suppress(ClosedError):
            self._thread.run_function(self._session.abandon_grants)

    def _run_acquisition(
        self, acquire: Callable[..., Awaitable[aio.Grant]], timeout: float | None, wait_for_availability: bool
    ) -> Grant:
        async def acquire_and_wrap() -> tuple[aio.Grant, Grant]:
            grant = await acquire(timeout=timeout, wait_for_availability=wait_for_availability)
            return grant, Grant(self._thread, grant)

        return self._thread.run_coroutine(acquire_and_wrap, discard=lambda grants: grants[0]._withdraw())[1]
