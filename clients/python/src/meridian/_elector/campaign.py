"""One instance's preparation, wait and term for one election."""

import asyncio
import contextlib
import copy
import time
from typing import Any, Protocol

from meridian._core.deadline import EXPIRY_MARGIN
from meridian._core.grant import Grant
from meridian._elector.cancellation import cancel_task, list_canceled_tasks
from meridian._fork import ForkDetector, create_fork_error
from meridian._log import log_error
from meridian.errors import LockLostError, MeridianError, NotHeldError

CLEANUP_POLL_INTERVAL = 0.25
REPORT_DELAY_TTL_SHARE = 0.1
"""Less than half of the time between a term's deadline and the next term, at the default clock drift bound."""


class CampaignOwner(Protocol):
    async def acquire_election(self, election: str) -> Grant: ...
    def report_change(self) -> None: ...
    def get_ttl(self) -> float: ...


class CampaignState:
    """The elector's side of a campaign. It lasts until the callback has returned and a revoked grant is released."""

    def __init__(self, owner: CampaignOwner, election: str, cleanup_timeout: float) -> None:
        self.election = election
        self.grant: Grant | None = None
        """Set once the work has started."""
        self.successor = ""
        self.stop_cause: MeridianError | None = None
        self.is_revoked = False
        self.revocation_deadline: asyncio.Future[None] | None = None
        """Completes at the last deadline of a revoked grant."""
        self.callback_task: asyncio.Task[None] | None = None
        self._owner, self._cleanup_timeout = owner, cleanup_timeout
        self._acquisition: asyncio.Task[None] | None = None
        self._fork_detector = ForkDetector()
        self._loop = asyncio.get_running_loop()
        self._is_stop_scheduled = False
        self._report_deadline: float | None = None

    def read_stop_cause(self) -> MeridianError | None:
        """Reads the clock. Any thread may call it. The loss of the grant replaces an earlier cause."""
        if self._fork_detector.is_in_child:
            return create_fork_error()
        end_cause = self.grant.read_end_cause() if self.grant else None
        if self.is_revoked:
            return _create_revocation_error()
        return end_cause if end_cause and not isinstance(end_cause, NotHeldError) else self.stop_cause

    def report_stop_cause(self) -> MeridianError | None:
        """Like read_stop_cause, but the cancellation comes first, because it would abort the reader's cleanup.

        A reader that keeps the event loop blocked cannot be canceled, so it gets the cause after a share of the TTL.
        """
        cause = self.read_stop_cause()
        if not cause or self._fork_detector.is_in_child:
            return cause
        if not self.stop_cause and not self._is_stop_scheduled:
            with contextlib.suppress(RuntimeError):  # The event loop may be closed.
                self._loop.call_soon_threadsafe(self.request_stop, cause)  # It precedes the reader's result.
            self._is_stop_scheduled = True
        if not self._is_cancellation_pending():
            return cause
        now = time.monotonic()
        if self._report_deadline is None:
            self._report_deadline = now + REPORT_DELAY_TTL_SHARE * self._owner.get_ttl()
        return cause if now >= self._report_deadline else None

    def _is_cancellation_pending(self) -> bool:
        """Returns whether the caller runs on the event loop, ahead of the cancellation."""
        try:
            return not self.stop_cause and asyncio.get_running_loop() is self._loop
        except RuntimeError:
            return False

    async def wait_for_grant(self) -> Grant:
        if not self.stop_cause:
            self._acquisition = self._acquisition or asyncio.create_task(self._acquire_election())
            await asyncio.wait([self._acquisition])
        if self.grant and not self.stop_cause and self.grant.is_valid():
            return self.grant
        self.request_stop(cause := LockLostError("the grant ended before its work started"))
        raise copy.copy(self.stop_cause or cause)

    def request_stop(self, cause: MeridianError) -> None:
        if self.stop_cause:
            return
        self.stop_cause = cause
        for task in (self._acquisition, self.callback_task):
            if task:
                task.cancel()

    def revoke_grant(self) -> None:
        """Releases the grant at the last deadline that the application can have read."""
        if self.grant and not self.is_revoked:
            self.is_revoked = True
            self.revocation_deadline = self._loop.create_future()
            self.revocation_deadline.add_done_callback(lambda _: self._start_release())
            self._loop.call_later(self.grant.get_remaining() + EXPIRY_MARGIN, self.revocation_deadline.set_result, None)
            self._stop_lost_term(_create_revocation_error())

    def release_grant(self) -> None:
        if not self.is_revoked:
            self._start_release()

    def _start_release(self) -> None:
        if self.grant:
            self.grant.start_release(self.successor)

    async def _acquire_election(self) -> None:
        try:
            self.grant = await self._owner.acquire_election(self.election)
        except MeridianError as error:
            self.request_stop(error)
        else:
            self.grant.add_end_callback(self._handle_grant_end)
            self._owner.report_change()

    def _handle_grant_end(self, cause: MeridianError) -> None:
        if not self.is_revoked:
            self._stop_lost_term(cause)
        self._owner.report_change()

    def _stop_lost_term(self, cause: MeridianError) -> None:
        """Repeats the cancellation only after each cleanup_timeout: cleanup looks like work that has discarded it."""
        self.request_stop(cause)
        if self.callback_task and not self.callback_task.done():
            # A child of gather that discards its cancellation can outlast the callback.
            self._await_cleanup({self.callback_task, *list_canceled_tasks(self.callback_task)}, cause, elapsed=0)

    def _await_cleanup(self, tasks: set[asyncio.Task[Any]], cause: MeridianError, elapsed: float) -> None:
        """elapsed sums the poll intervals, so that a pause of the process does not consume cleanup_timeout."""
        tasks = {task for task in tasks if not task.done()}
        if not tasks:
            return
        if elapsed >= self._cleanup_timeout:
            log_error("The lost campaign for election %r has exceeded shutdown_timeout", self.election, error=cause)
            tasks, elapsed = tasks.union(*map(list_canceled_tasks, tasks)), 0
            for task in tasks:
                cancel_task(task)
        self._loop.call_later(CLEANUP_POLL_INTERVAL, self._await_cleanup, tasks, cause, elapsed + CLEANUP_POLL_INTERVAL)


class Leadership:
    """The grant of a campaign. The elector releases it after the campaign's callback has returned."""

    def __init__(self, state: CampaignState, grant: Grant) -> None:
        self.token = grant.token
        """The term, which is the fencing token."""
        self.path = grant.path
        self._state, self._grant = state, grant

    def is_valid(self) -> bool:
        """Reads the clock. Leadership stays valid during a handover, until the callback returns."""
        return self.get_remaining() > 0

    def get_remaining(self) -> float:
        """Returns the seconds that the term lasts if no further renewal succeeds, or 0 if it has ended."""
        remaining = self._grant.get_remaining()  # In this order, no renewal after a revocation can count.
        return 0.0 if self._state.is_revoked else remaining

    async def proclaim(self, value: str | bytes) -> None:
        """Replaces the election's value and keeps the term."""
        if self._state.is_revoked:
            raise _create_revocation_error()
        await self._grant.proclaim(value)


class Campaign:
    """The argument of an elector's callback, which prepares, waits for leadership, and then works.

    The elector cancels the callback's task to stop it. The callback must return only after its work has stopped.
    """

    def __init__(self, state: CampaignState) -> None:
        self.election = state.election
        self._state = state

    @property
    def stop_cause(self) -> MeridianError | None:
        """Why the callback must return, once it must: HandoverError, LockLostError, or the elector's end.

        Any thread may read it. It reads the clock, but on the event loop it reports a loss only once the callback is
        canceled, or the loop has stayed blocked for another tenth of the TTL. Guard writes with Leadership.is_valid.
        """
        return self._state.report_stop_cause()

    async def wait_for_leadership(self) -> Leadership:
        """Declares this instance ready, and waits until it leads. A standby may wait indefinitely."""
        return Leadership(self._state, await self._state.wait_for_grant())


def _create_revocation_error() -> LockLostError:
    return LockLostError("an operator has revoked the election")
