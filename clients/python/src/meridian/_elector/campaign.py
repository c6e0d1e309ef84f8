"""One instance's preparation, wait and term for one election."""

import asyncio
import copy
from collections.abc import Callable
from typing import Protocol

from meridian._core.deadline import EXPIRY_MARGIN
from meridian._core.grant import Grant
from meridian._core.reserved_time import current_terms, threaded_terms
from meridian._core.session import STOP_TIMEOUT
from meridian._elector.pacer import Pacer
from meridian._fork import ForkDetector, create_fork_error
from meridian._tasks import create_detached_task
from meridian.errors import LockLostError, MeridianError, NotHeldError


class CampaignOwner(Protocol):
    term_pacer: Pacer

    async def acquire_election(self, election: str) -> Grant: ...
    def report_change(self) -> None: ...


class CampaignState:
    """The elector's side of a campaign. It lasts until the callback has returned and a revoked grant is released."""

    def __init__(self, owner: CampaignOwner, election: str) -> None:
        self.election = election
        self.grant: Grant | None = None
        """Set once the work has started."""
        self.successor = ""
        self.stop_cause: MeridianError | None = None
        self.has_failed = False
        """Whether the application, not the elector, has caused the stop."""
        self.was_interrupted = False
        """Whether the work has ended without returning, so that a part of it may still run."""
        self.revocation: MeridianError | None = None
        self.revocation_deadline: asyncio.Future[None] | None = None
        """Completes when a revoked grant is to be released."""
        self.callback_task: asyncio.Task[None] | None = None
        self._owner = owner
        self._acquisition: asyncio.Task[None] | None = None
        self._fork_detector = ForkDetector()
        self._loop = asyncio.get_running_loop()
        self._stop_listeners: list[Callable[[], object]] = []

    def read_stop_cause(self) -> MeridianError | None:
        """Reads the clock. Any thread may call it. The loss of the grant replaces an earlier cause."""
        if self._fork_detector.is_in_child:
            return create_fork_error()
        end_cause = self.grant.read_end_cause() if self.grant else None
        if self.revocation:
            return self.revocation
        return end_cause if end_cause and not isinstance(end_cause, NotHeldError) else self.stop_cause

    def add_stop_listener(self, listener: Callable[[], object]) -> None:
        """Makes the event loop call listener at the first request to stop, at a revocation and at the grant's end."""
        self._stop_listeners.append(listener)

    async def wait_for_grant(self) -> Grant:
        if not self.stop_cause:
            self._acquisition = self._acquisition or create_detached_task(self._acquire_election())
            await asyncio.wait([self._acquisition])
        if not self.stop_cause:
            await self._owner.term_pacer.wait_for_iteration()
        if self.grant and not self.stop_cause and self.grant.is_valid():
            return self.grant
        self.request_stop(cause := LockLostError("the grant ended before its work started"))
        raise copy.copy(self.stop_cause or cause)

    def request_stop(self, cause: MeridianError) -> None:
        if not self.stop_cause:
            self._report_stop(cause)

    def revoke_grant(self, cause: LockLostError) -> None:
        """Ends the term at once, and releases the grant at the last deadline that the application can have read."""
        if self.grant:
            self._end_term(self.grant, cause, self.grant.get_remaining() + EXPIRY_MARGIN)

    def delay_release(self) -> None:
        """Ends the term at once, and releases the grant after the stop timeout."""
        if self.grant and self.grant.is_valid():
            self._end_term(self.grant, NotHeldError("the campaign's work was interrupted"), STOP_TIMEOUT)

    def _end_term(self, grant: Grant, cause: MeridianError, release_delay: float) -> None:
        if not self.revocation:
            self.revocation = cause
            grant._report_end(cause)
            self.revocation_deadline = self._loop.create_future()
            self.revocation_deadline.add_done_callback(lambda _: self._start_release())
            self._loop.call_later(release_delay, self.revocation_deadline.set_result, None)
            self._report_stop(cause)

    def finish(self) -> None:
        """Runs once the callback has returned, and any revocation_deadline has passed."""
        self._stop_listeners.clear()
        self.request_stop(NotHeldError("the campaign's callback has returned"))
        if not self.revocation:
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
            current_terms.add(self.grant)
            self.grant.add_end_callback(self._handle_grant_end)
            self._owner.report_change()

    def _handle_grant_end(self, cause: MeridianError) -> None:
        current_terms.discard(self.grant)
        threaded_terms.discard(self.grant)
        self._report_stop(cause)
        self._owner.report_change()

    def _report_stop(self, cause: MeridianError) -> None:
        self.stop_cause = self.stop_cause or cause
        if self._acquisition:
            self._acquisition.cancel()
        for listener in self._stop_listeners:
            listener()


class Term:
    """The grant of a campaign. Unlike a Grant, it ends as soon as an operator revokes it."""

    def __init__(self, state: CampaignState, grant: Grant) -> None:
        self.token = grant.token
        """The term, which is the fencing token."""
        self.path = grant.path
        self._state, self._grant = state, grant

    def is_valid(self) -> bool:
        """Reads the clock. A term stays valid during a handover, until the elector releases it."""
        return self.get_remaining() > 0

    def get_remaining(self) -> float:
        """Returns the seconds that the term lasts if no further renewal succeeds, or 0 if it has ended."""
        remaining = self._grant.get_remaining()  # In this order, no renewal after a revocation can count.
        return 0.0 if self._state.revocation else remaining

    async def proclaim(self, value: str | bytes) -> None:
        """Replaces the election's value and keeps the term."""
        if self._state.revocation:
            raise copy.copy(self._state.revocation)
        await self._grant.proclaim(value)
