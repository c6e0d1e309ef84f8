"""The blocking elector, which runs each campaign on a thread."""

import asyncio
import contextlib
import threading
from collections.abc import Callable, Collection
from concurrent.futures import Future
from typing import Self

from meridian import aio
from meridian._blocking.loop_thread import LoopThread
from meridian.errors import MeridianError

THREAD_STARTS_PER_ITERATION = 64
"""Starting thousands of threads in one iteration of the event loop would delay renewals by seconds."""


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

    def __init__(self, thread: LoopThread, campaign: aio.Campaign, stop_requested: threading.Event) -> None:
        self.election = campaign.election
        self._thread, self._campaign, self._stop_requested = thread, campaign, stop_requested

    @property
    def stop_cause(self) -> MeridianError | None:
        """Why the callback must return, once it must: HandoverError, LockLostError, or the elector's end."""
        return self._campaign.stop_cause

    def wait_for_stop(self, timeout: float | None = None) -> bool:
        """Returns True once the callback must return, or False after timeout seconds."""
        return self._stop_requested.wait(timeout)

    def wait_for_leadership(self) -> Leadership:
        """Declares this instance ready, and waits until it leads. It may raise stop_cause: let that propagate."""
        return Leadership(self._thread, self._thread.run_coroutine(self._campaign.wait_for_leadership))


async def run_on_thread(
    thread: LoopThread, starts: asyncio.Semaphore, run_campaign: Callable[[Campaign], None], campaign: aio.Campaign
) -> None:
    """Turns the elector's one cancellation into a request to stop, and waits for run_campaign to return."""
    stop_requested = threading.Event()
    outcome: Future[None] = Future()

    def run_callback() -> None:
        try:
            run_campaign(Campaign(thread, campaign, stop_requested))
        except Exception as error:
            outcome.set_exception(error)
        finally:
            if not outcome.done():
                outcome.set_result(None)

    async with starts:
        await asyncio.sleep(0)
        threading.Thread(target=run_callback, name=f"meridian-campaign-{campaign.election}", daemon=True).start()
    result = asyncio.wrap_future(outcome)
    with contextlib.suppress(asyncio.CancelledError):
        await asyncio.wait([result])
    stop_requested.set()
    await asyncio.shield(result)


class Elector:
    """A member of an election set. It campaigns again after a loss, and waits through outages."""

    def __init__(self, thread: LoopThread, elector: aio.Elector) -> None:
        self._thread, self._elector = thread, elector

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def set_elections(self, elections: Collection[str], *, timeout: float | None = None) -> None:
        """Replaces the list at once, and waits for the planner's answer. Terms of the remaining elections continue."""
        self._thread.run_coroutine(lambda: self._elector.set_elections(elections, timeout=timeout))

    def wait_until_closed(self) -> None:
        """Returns after close, or raises the error that has stopped the elector."""
        self._thread.run_coroutine(self._elector.wait_until_closed)

    def close(self) -> None:
        """Hands each election to its successor, and returns once every callback has."""
        self._thread.run_coroutine(self._elector.close)
