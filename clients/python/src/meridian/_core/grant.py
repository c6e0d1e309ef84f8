"""Held locks."""

import asyncio
import copy
from collections import deque
from collections.abc import Callable
from typing import Self

from meridian._core.call import settle_future
from meridian._core.command import Cleanup, Command
from meridian._core.namespace_session import NamespaceSession
from meridian._core.telemetry import Observation
from meridian._generated import wire_pb2 as wire
from meridian._wire import EXCLUSIVE, MAX_LABEL_SIZE, LockNames, Mode, check_text, create_response_error, encode_value
from meridian.errors import FailedPreconditionError, LockLostError, MeridianError, NotHeldError, ResourceExhaustedError

MAX_QUEUED_PROCLAMATIONS = 1024


class _Proclamation(Command):
    def __init__(
        self,
        namespace_session: NamespaceSession,
        request: wire.Request,
        on_outcome: Callable[[MeridianError | None], None],
    ) -> None:
        super().__init__(namespace_session, request)
        self.result: asyncio.Future[None] = self.channel.loop.create_future()
        self._on_outcome = on_outcome

    def handle_outcome(self, response: wire.Response) -> None:
        self._on_outcome(None if response.status == wire.STATUS_OK else create_response_error(response))

    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        self._on_outcome(error)

    def complete(self, error: MeridianError | None) -> None:
        self.finish()
        settle_future(self.result, error)


class Grant:
    """A held lock, several that were acquired together, or a won election. Once it ends it is never valid again.

    As a context manager it is released on exit, which raises LockLostError if it was lost inside the block.
    """

    def __init__(
        self,
        namespace_session: NamespaceSession,
        names: LockNames,
        token: int,
        mode: Mode = EXCLUSIVE,
        slot: int = 0,
        observation: Observation | None = None,
    ) -> None:
        self.token = token
        """The fencing token, or an election's term. Pass it with each write to a guarded resource."""
        self.shared = mode.shared
        """Whether other shared grants may hold the same locks."""
        self.permits = mode.permits
        """The lock's number of permits, or 0 if the grant is no permit."""
        self.slot = slot
        """A permit's slot, from 0, which no other valid grant of the lock has. Otherwise 0."""
        self._namespace_session, self._names, self._observation = namespace_session, names, observation
        self._end_cause: MeridianError | None = None
        self._ended: asyncio.Future[MeridianError] = namespace_session.channel.loop.create_future()
        self._release: asyncio.Future[None] | None = None
        self._close_delay: asyncio.Future[None] | None = None
        self._is_entered = False
        """Whether a with block has started. Only its release shows that it has ended."""
        self._cancellation: wire.Request | None = None
        """Set if the grant has a minimum hold, which a RELEASE would keep."""
        # Only the first is ever sent, so the retry of an older value cannot overwrite a newer one.
        self._proclamations: deque[_Proclamation] = deque()
        namespace_session.dependents[self] = None

    @property
    def paths(self) -> list[str]:
        """The path of each lock, sorted, so that holders who fence them in this order cannot deadlock."""
        return sorted(f"{self._names.namespace}/{name}" for name in (self._names.name, *self._names.additional_names))

    @property
    def path(self) -> str:
        """The path of the only lock. Raises FailedPreconditionError for several, because no one of them fences all."""
        if self._names.additional_names:
            raise FailedPreconditionError(f"a grant of several locks has no path; use each of paths ({self.paths})")
        return f"{self._names.namespace}/{self._names.name}"

    async def __aenter__(self) -> Self:
        self._is_entered = True
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        was_released = self._release is not None
        try:
            await self.release()
        except MeridianError:
            if error_type is None and not was_released:
                raise

    def is_valid(self) -> bool:
        """Reads the clock, so the result is correct even if the event loop was blocked. Any thread may call it."""
        return self.get_remaining() > 0

    def get_remaining(self) -> float:
        """Returns the seconds that the grant lasts if no further renewal succeeds, or 0 if it has ended."""
        remaining = self._namespace_session.deadline.get_remaining()
        return 0.0 if self._end_cause or self._namespace_session.end_cause else remaining

    def read_end_cause(self) -> MeridianError | None:
        """Returns the result of wait_until_ended, or None while the grant is valid. Any thread may call it."""
        session_cause = self._namespace_session.read_end_cause()
        return self._end_cause or session_cause

    async def wait_until_ended(self) -> MeridianError:
        """Returns LockLostError just before the deadline, NotHeldError after a release, or ClosedError."""
        self._namespace_session.check_deadline()
        return copy.copy(await asyncio.shield(self._ended))

    def add_end_callback(self, callback: Callable[[MeridianError], object]) -> None:
        """Makes the event loop call callback with the result of wait_until_ended, for example to cancel a task."""
        self._ended.add_done_callback(lambda ended: callback(ended.result()))

    async def release(self, *, successor: str = "") -> None:
        """Ends the grant at once, and returns when the release is durable. A repeated call has the first's result.

        successor is the label of the waiter that gets the lock. If there is none, the lock goes to the next waiter and
        the call raises FailedPreconditionError. After UnavailableError or a cancellation, the release continues.
        """
        await asyncio.shield(self.start_release(successor))

    def start_release(self, successor: str = "") -> asyncio.Future[None]:
        """Like release, for callers that do not wait."""
        if self._release:
            return self._release
        request = wire.Request(
            operation=wire.OPERATION_RELEASE,
            name=self._names.name,
            additional_names=self._names.additional_names,
            token=self.token,
            successor=check_text("successor", successor, MAX_LABEL_SIZE),
        )
        self._namespace_session.check_deadline()
        if self._close_delay:
            settle_future(self._close_delay, None)
        if self._end_cause:
            self._release = self._namespace_session.channel.loop.create_future()
            settle_future(self._release, self._end_cause)
        else:
            self._end(NotHeldError("the grant was released"))
            self._release = Cleanup(self._namespace_session, request).start()
        return self._release

    def _withdraw(self) -> None:
        """Frees the locks of a grant that the application will never get."""
        if self._cancellation and not self._release:
            self._release = Cleanup(self._namespace_session, self._cancellation).start(ends_hold=True)
            if not self._end_cause:
                self._end(NotHeldError("the grant was released"))
            if self._close_delay:
                settle_future(self._close_delay, None)
        self.start_release()

    async def proclaim(self, value: str | bytes) -> None:
        """Replaces the lock's value and keeps the token. Concurrent calls take effect in order."""
        request = wire.Request(
            operation=wire.OPERATION_PROCLAIM, name=self._names.name, token=self.token, value=encode_value(value)
        )
        self._namespace_session.check_deadline()
        if self._end_cause:
            raise copy.copy(self._end_cause)
        if len(self._proclamations) >= MAX_QUEUED_PROCLAMATIONS:
            raise ResourceExhaustedError(f"the grant has {MAX_QUEUED_PROCLAMATIONS} unfinished proclamations")
        proclamation = _Proclamation(self._namespace_session, request, self._finish_proclamation)
        self._proclamations.append(proclamation)
        if len(self._proclamations) == 1:
            proclamation.transmit()
        await proclamation.result

    def _finish_proclamation(self, error: MeridianError | None) -> None:
        if isinstance(error, NotHeldError):
            self._end(LockLostError("the token was rejected"))
            return
        self._proclamations.popleft().complete(error)
        if self._proclamations:
            self._proclamations[0].transmit()

    def _end(self, cause: MeridianError) -> None:
        self._end_cause = cause
        del self._namespace_session.dependents[self]
        while self._proclamations:
            self._proclamations.popleft().complete(cause)
        self._ended.set_result(cause)
        self._report_end(cause)

    def _report_end(self, cause: MeridianError) -> None:
        """Tells the client's listeners, once. An elector calls it before the release of a revoked grant."""
        if self._observation:
            self._observation.report_end(cause, is_past_deadline=self._namespace_session.deadline.get_remaining() == 0)

    def _has_outlasted_close(self) -> bool:
        return self._is_entered and self._close_delay is not None and not self._close_delay.done()

    def handle_session_close(self, cause: MeridianError) -> None:
        self._close_delay = self._namespace_session.channel.loop.create_future()
        self._namespace_session.close_delays.append(self._close_delay)
        self._end(cause)

    handle_namespace_session_end = _end
