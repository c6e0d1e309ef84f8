"""One instance's preparation, wait and term for one election."""

import asyncio
import contextlib
import copy
import sys
from traceback import walk_stack
from types import CodeType, FrameType
from typing import Any, Protocol

from meridian._core.deadline import EXPIRY_MARGIN
from meridian._core.grant import Grant
from meridian._elector.cancellation import (
    cancel_task,
    is_running_cleanup,
    list_canceled_tasks,
    repeat_cancellation,
    track_cleanup,
)
from meridian._fork import ForkDetector, create_fork_error
from meridian._log import log_error
from meridian.errors import LockLostError, MeridianError, NotHeldError

CANCELLATION_INTERVAL = 2.0
"""Shorter than the time between a term's deadline and the next term, at the default TTL."""
CLEANUP_POLL_INTERVAL = 0.25
CLEANUP_TTL_SHARE = 0.1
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
        self._has_callback_read_loss = False
        self._stopping_read: list[tuple[CodeType, int]] | None = None
        """The stack with which the callback has learned of its loss from stop_cause, unless it continued."""
        self._has_awaited_since_read = False

    def read_stop_cause(self) -> MeridianError | None:
        """Reads the clock. Any thread may call it. The loss of the grant replaces an earlier cause."""
        if self._fork_detector.is_in_child:
            return create_fork_error()
        end_cause = self.grant.read_end_cause() if self.grant else None
        if self.is_revoked:
            return _create_revocation_error()
        return end_cause if end_cause and not isinstance(end_cause, NotHeldError) else self.stop_cause

    def record_loss_read(self, stop_cause_reader: FrameType | None = None) -> None:
        """A callback that reads its loss from the clock starts its cleanup before it is canceled.

        One that reads is_valid may only guard a write, and one that awaits and repeats a read is still in its loop.
        """
        read = [(frame.f_code, line) for frame, line in walk_stack(stop_cause_reader)] if stop_cause_reader else None
        with contextlib.suppress(RuntimeError):  # Another thread may have no event loop.
            if asyncio.current_task() is self.callback_task:
                if not self._has_callback_read_loss and not self.stop_cause:
                    self._stopping_read = read
                    asyncio.get_running_loop().call_soon(self._record_await)
                elif read == self._stopping_read and self._has_awaited_since_read:
                    self._stopping_read = None
                self._has_callback_read_loss = True

    def _record_await(self) -> None:
        self._has_awaited_since_read = True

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
            if task and self._has_callback_read_loss:
                delay = min(CLEANUP_TTL_SHARE * self._owner.get_ttl(), CANCELLATION_INTERVAL / 2)
                task.get_loop().call_later(delay, _cancel_after_cleanup, task)
            elif task:
                cancel_task(task)

    def revoke_grant(self) -> None:
        """Releases the grant at the last deadline that the application can have read."""
        if self.grant and not self.is_revoked:
            self.is_revoked = True
            loop = asyncio.get_running_loop()
            self.revocation_deadline = loop.create_future()
            self.revocation_deadline.add_done_callback(lambda _: self._start_release())
            loop.call_later(self.grant.get_remaining() + EXPIRY_MARGIN, self.revocation_deadline.set_result, None)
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
        """Cancels the callback until it returns, because TaskGroup and other libraries can discard a cancellation."""
        has_logged = False

        def schedule_check(task: asyncio.Task[Any], elapsed: float, delay: float) -> None:
            # elapsed sums the delays, so that a pause of the process does not consume cleanup_timeout.
            task.get_loop().call_later(delay, check_task, task, elapsed + delay)

        def check_task(task: asyncio.Task[Any], elapsed: float) -> None:
            nonlocal has_logged
            if task.done():
                return
            is_overdue = elapsed >= self._cleanup_timeout
            if is_overdue and not has_logged:
                has_logged = True
                log_error("The lost campaign for election %r has exceeded shutdown_timeout", self.election, error=cause)
            has_canceled = repeat_cancellation(task, abort_cleanup=is_overdue)
            schedule_check(task, elapsed, CANCELLATION_INTERVAL if has_canceled else CLEANUP_POLL_INTERVAL)

        self.request_stop(cause)
        if self.callback_task and not self.callback_task.done():
            track_cleanup(self.callback_task, is_stopping_unasked=lambda: self._stopping_read is not None)
            # A child of gather that discards its cancellation can outlast the callback.
            for task in {self.callback_task, *list_canceled_tasks(self.callback_task)}:
                schedule_check(task, 0, CANCELLATION_INTERVAL)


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
        if remaining <= 0:
            self._state.record_loss_read()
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

        It reads the clock, so the result is correct even if the event loop is blocked. Any thread may read it.
        """
        if cause := self._state.read_stop_cause():
            self._state.record_loss_read(sys._getframe().f_back)
        return cause

    async def wait_for_leadership(self) -> Leadership:
        """Declares this instance ready, and waits until it leads. A standby may wait indefinitely."""
        return Leadership(self._state, await self._state.wait_for_grant())


def _cancel_after_cleanup(task: asyncio.Task[None]) -> None:
    if is_running_cleanup(task):
        task.get_loop().call_later(CLEANUP_POLL_INTERVAL, _cancel_after_cleanup, task)
    else:
        cancel_task(task)


def _create_revocation_error() -> LockLostError:
    return LockLostError("an operator has revoked the election")
