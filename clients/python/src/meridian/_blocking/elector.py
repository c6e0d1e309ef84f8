"""The blocking elector, which runs each campaign on a thread."""

import asyncio
import contextlib
import copy
from collections.abc import Callable, Collection
from typing import Self

from meridian import aio
from meridian._blocking.latch import Latch
from meridian._blocking.loop_thread import LoopThread
from meridian._core.reserved_time import threaded_terms
from meridian._elector.campaign import CampaignState, Term
from meridian._threads import start_thread
from meridian.errors import ClosedError, MeridianError

THREAD_STARTS_PER_ITERATION = 64
"""Starting thousands of threads in one iteration of the event loop would delay renewals by seconds."""


class Leadership:
    """The grant of a campaign. The elector releases it once the campaign has returned or finished."""

    def __init__(self, thread: LoopThread, leadership: Term) -> None:
        self.token = leadership.token
        """The term, which is the fencing token."""
        self.path = leadership.path
        self._thread, self._leadership = thread, leadership

    def is_valid(self) -> bool:
        """Reads the clock. Leadership stays valid during a handover, until the elector releases it."""
        return self._leadership.is_valid()

    def get_remaining(self) -> float:
        """Returns the seconds that the term lasts if no further renewal succeeds, or 0 if it has ended."""
        return self._leadership.get_remaining()

    def proclaim(self, value: str | bytes) -> None:
        """Replaces the election's value and keeps the term."""
        self._thread.run_coroutine(lambda: self._leadership.proclaim(value))


class Campaign:
    """The argument of an elector's callback, which prepares, waits for leadership, and works until it must stop."""

    def __init__(self, thread: LoopThread, state: CampaignState) -> None:
        """Runs on the event loop."""
        self.election = state.election
        self._thread, self._state, self._stop_requested = thread, state, Latch()
        state.add_stop_listener(lambda: thread.waker.report_stop(state, self._stop_requested.set))

    @property
    def stop_cause(self) -> MeridianError | None:
        """Why the callback must return, once it must: HandoverError, LockLostError, or the elector's end.

        It reads the clock, so the result is correct even if the client's thread cannot run.
        """
        if not self._state.read_stop_cause():
            self._thread.sleep_if_starved()
        return self._state.read_stop_cause()

    def wait_for_stop(self, timeout: float | None = None) -> bool:
        """Returns True once the callback must return, or False after timeout seconds."""
        self._stop_requested.wait(timeout, lambda: self._state.read_stop_cause() is not None)
        return self.stop_cause is not None

    def wait_for_leadership(self) -> Leadership:
        """Declares this instance ready, and waits until it leads. It may raise stop_cause: let that propagate."""
        term = self._thread.run_coroutine(self._wait_for_term)
        if cause := self._state.read_stop_cause():  # This thread may have resumed late.
            raise copy.copy(cause)
        return Leadership(self._thread, term)

    async def _wait_for_term(self) -> Term:
        grant = await self._state.wait_for_grant()
        threaded_terms.add(grant)
        self._thread.waker.watch_grant_from_loop(grant, self._stop_requested.set)
        return Term(self._state, grant)


async def run_on_thread(
    thread: LoopThread, starts: asyncio.Semaphore, run_campaign: Callable[[Campaign], None], state: CampaignState
) -> None:
    async with starts:
        await asyncio.sleep(0)
        if state.stop_cause:
            return
        campaign = Campaign(thread, state)
        outcome = start_thread(f"meridian-campaign-{state.election}", lambda: run_campaign(campaign))
    await asyncio.wait([outcome])
    state.was_interrupted = isinstance(outcome.result(), BaseException)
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
        self._thread.run_closing_step(self._elector.close)
