"""The blocking elector, which runs each campaign on a thread."""

import asyncio
import contextlib
import copy
from collections.abc import Callable, Collection
from typing import Self

from meridian import aio
from meridian._blocking.latch import Latch
from meridian._blocking.loop_thread import LoopThread
from meridian._threads import start_thread
from meridian.errors import ClosedError, MeridianError

THREAD_STARTS_PER_ITERATION = 64
"""Starting or waking thousands of threads in one iteration of the event loop would delay renewals by seconds."""
LEADERSHIP_POLL_INTERVAL = 1.0
"""How often wait_for_stop checks whether another thread's wait_for_leadership has returned."""


class Leadership:
    """The grant of a campaign. The elector releases it after the campaign's callback has returned."""

    def __init__(self, thread: LoopThread, leadership: aio.Leadership) -> None:
        self.token = leadership.token
        """The term, which is the fencing token."""
        self.path = leadership.path
        self._thread, self._leadership = thread, leadership

    def is_valid(self) -> bool:
        """Reads the clock. Leadership stays valid during a handover, until the callback returns."""
        return self._leadership.is_valid()

    def get_remaining(self) -> float:
        """Returns the seconds that the term lasts if no further renewal succeeds, or 0 if it has ended."""
        return self._leadership.get_remaining()

    def proclaim(self, value: str | bytes) -> None:
        """Replaces the election's value and keeps the term."""
        self._thread.run_coroutine(lambda: self._leadership.proclaim(value))


class Campaign:
    """The argument of an elector's callback, which prepares, waits for leadership, and works until it must stop."""

    def __init__(self, thread: LoopThread, campaign: aio.Campaign, stop_requested: Latch) -> None:
        self.election = campaign.election
        self._thread, self._campaign, self._stop_requested = thread, campaign, stop_requested
        self._leadership: aio.Leadership | None = None

    @property
    def stop_cause(self) -> MeridianError | None:
        """Why the callback must return, once it must: HandoverError, LockLostError, or the elector's end.

        It reads the clock, so the result is correct even if the client's thread cannot run.
        """
        if not self._campaign.stop_cause:
            self._thread.sleep_if_starved()
        return self._campaign.stop_cause

    def wait_for_stop(self, timeout: float | None = None) -> bool:
        """Returns True once the callback must return, or False after timeout seconds."""
        deadline = self._leadership._grant._namespace_session.deadline if self._leadership else None
        if not self._campaign.stop_cause:
            self._stop_requested.wait(timeout, self._get_remaining, deadline)
        return self.stop_cause is not None

    def wait_for_leadership(self) -> Leadership:
        """Declares this instance ready, and waits until it leads. It may raise stop_cause: let that propagate."""
        self._leadership = self._thread.run_coroutine(self._campaign.wait_for_leadership)
        if cause := self._campaign.stop_cause:  # This thread may have resumed late.
            raise copy.copy(cause)
        return Leadership(self._thread, self._leadership)

    def _get_remaining(self) -> float:
        """A valid term waits for its latch, which is paced. Threads that leave by polling wake each other at once."""
        if self._leadership:
            return self._leadership.get_remaining()
        return 0.0 if self._campaign.stop_cause else LEADERSHIP_POLL_INTERVAL


async def run_on_thread(
    thread: LoopThread, starts: asyncio.Semaphore, run_campaign: Callable[[Campaign], None], campaign: aio.Campaign
) -> None:
    """Turns the elector's cancellations into a request to stop, and waits for run_campaign to return."""
    stop_requested = Latch()
    async with starts:
        await asyncio.sleep(0)
        outcome = start_thread(
            f"meridian-campaign-{campaign.election}", lambda: run_campaign(Campaign(thread, campaign, stop_requested))
        )
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.wait([outcome])
    with contextlib.suppress(asyncio.CancelledError):
        async with starts:
            await asyncio.sleep(0)
    stop_requested.set()
    while not outcome.done():
        if thread.is_exiting:  # The client is closed, so it can no longer release the election.
            return
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.wait([outcome])
    if isinstance(error := outcome.result(), Exception):
        raise error
    if isinstance(error, BaseException) and not isinstance(error, SystemExit):
        raise RuntimeError(f"the campaign raised {type(error).__name__}") from error  # It could stop the event loop.


class Elector:
    """A member of an election set. It campaigns again after a loss, and waits through outages."""

    def __init__(self, thread: LoopThread, elector: aio.Elector) -> None:
        self._thread, self._elector = thread, elector

    def __enter__(self) -> Self:
        return self

    def __exit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        with contextlib.suppress(ClosedError) if error_type else contextlib.nullcontext():
            self.close()

    def set_elections(self, elections: Collection[str], *, timeout: float | None = None) -> None:
        """Replaces the list, unless the planner rejects it. After a timeout, the elector keeps offering it."""
        self._thread.run_coroutine(lambda: self._elector.set_elections(elections, timeout=timeout))

    def wait_until_closed(self) -> None:
        """Returns after close, or raises the error that has stopped the elector."""
        self._thread.run_coroutine(self._elector.wait_until_closed)

    def close(self) -> None:
        """Hands each election to its successor, and returns once every callback has."""
        self._thread.run_coroutine(self._elector.close)
