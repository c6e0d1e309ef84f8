"""The blocking client."""

import asyncio
import contextlib
from collections.abc import Callable, Iterator
from datetime import datetime
from functools import partial
from typing import Generic, Self

from meridian import aio
from meridian._blocking.elector import THREAD_STARTS_PER_ITERATION, Campaign, Elector, run_on_thread
from meridian._blocking.listener import ElectionListener, run_with_listener
from meridian._blocking.loop_thread import LoopThread
from meridian._blocking.session import Session, abandon_interrupted_grants
from meridian._clock import read_clock
from meridian._core.contention import ContentionReport, measure_contention
from meridian._core.history import HistoryFollower, HistoryRecord, HistoryUpdate, create_history_listing
from meridian._core.listing import HOLDERS, LOCKS, SESSIONS, WAITERS, Entry, Listing, SessionState, WaiterState
from meridian._core.read import HolderState, LockState, PermitValidity
from meridian._core.session import DEFAULT_TTL
from meridian._core.watch import Item, PrefixUpdate
from meridian._elector.config import ElectorConfig
from meridian._elector.elector import CampaignCallback
from meridian._wire import parse_mode
from meridian.config import Config
from meridian.errors import ClosedError
from meridian.events import ClientListener


class Watch(Generic[Item]):
    """An iterator over changes. It ends when any thread closes it, or when it is garbage collected."""

    def __init__(self, thread: LoopThread, start_watch: Callable[[], aio.Watch[Item]]) -> None:
        self._thread = thread
        self._watch: aio.Watch[Item] = thread.run_function(start_watch)

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Item:
        if item := self.read_next():
            return item
        raise StopIteration

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def read_next(self, *, timeout: float | None = None) -> Item | None:
        """Returns the next item, or None once the watch is closed. A timeout or KeyboardInterrupt loses no item."""
        read = partial(self._watch.read_next, timeout=timeout)
        return self._thread.run_coroutine(read, discard=self._watch._call.restore_item)

    def close(self) -> None:
        with contextlib.suppress(ClosedError):
            self._thread.run_function(self._watch.close)


class Client:
    """A connection to a cluster. It reconnects and fails over by itself, without losing locks or watches.

    All of its objects are safe for concurrent use, and a daemon thread renews the locks. Times are in seconds. With
    wait_for_availability, a call retries instead of raising UnavailableError or ResourceExhaustedError.
    """

    def __init__(self, thread: LoopThread, client: aio.Client) -> None:
        """Use Client.connect."""
        self._thread, self._client = thread, client

    @classmethod
    def connect(
        cls, config: Config | None = None, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Self:
        """Returns once one endpoint has answered. config defaults to Config.from_environment()."""
        thread = LoopThread()
        try:
            thread.start()
            connect = partial(aio.Client.connect, config, timeout=timeout, wait_for_availability=wait_for_availability)
            return cls(thread, thread.run_coroutine(connect))
        except BaseException:
            thread.stop()
            raise

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def add_listener(self, listener: ClientListener) -> None:
        """Makes listener receive the client's events, except those of acquisitions that have already started.

        It runs on its own thread, shortly after each event, in a copy of the acquisition's contextvars. It may block or
        raise without affecting the client, and its first exception is logged. close waits up to 1 s more for it.
        """
        self._thread.run_function(partial(self._client.add_listener, listener))

    def create_session(self, *, ttl: float = DEFAULT_TTL, label: str = "", release_on_exit: bool = False) -> Session:
        """Returns a session, which sends nothing until its first acquisition.

        Locks outlive the last renewal by ttl. label names the session for operators, and as a successor.
        release_on_exit lets a host agent free the locks when this process exits. It declares that no other process,
        such as a child, works under them.
        """
        create = partial(self._client.create_session, ttl=ttl, label=label, release_on_exit=release_on_exit)
        return Session(self._thread, self._thread.run_function(create))

    def get(self, path: str, *, timeout: float | None = None, wait_for_availability: bool = False) -> LockState:
        """Returns the state of the lock or election at path. The read is linearizable."""
        read = partial(self._client.get, path, timeout=timeout, wait_for_availability=wait_for_availability)
        return self._thread.run_coroutine(read)

    def validate_token(
        self,
        path: str,
        token: int,
        *,
        shared: bool = False,
        permits: int | None = None,
        timeout: float | None = None,
        wait_for_availability: bool = False,
    ) -> float:
        """Returns the seconds for which the grant of path under token cannot expire, or raises NotHeldError.

        The grant must have the mode that shared and permits select, by default exclusive.
        """
        validate = partial(
            self._client._validate_grant, path, token, parse_mode(shared, permits), timeout, wait_for_availability
        )
        _, deadline = self._thread.run_coroutine(validate)
        return max(0.0, deadline - read_clock())

    def validate_permit(
        self, path: str, token: int, permits: int, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> PermitValidity:
        """Like validate_token for one of that many permits, with its slot."""
        validate = partial(
            self._client._validate_grant, path, token, parse_mode(False, permits), timeout, wait_for_availability
        )
        slot, deadline = self._thread.run_coroutine(validate)
        return PermitValidity(slot, max(0.0, deadline - read_clock()))

    def list_locks(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Iterator[LockState]:
        """Yields the held locks whose names start with prefix, in no order. timeout applies to each page.

        A lock that is held throughout appears exactly once. A change of leader raises FailedPreconditionError.
        """
        return self._iterate_listing(
            Listing(self._client._state, LOCKS, namespace, prefix, timeout, wait_for_availability)
        )

    def list_holders(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Iterator[HolderState]:
        """Like list_locks, for every holder of those locks."""
        return self._iterate_listing(
            Listing(self._client._state, HOLDERS, namespace, prefix, timeout, wait_for_availability)
        )

    def list_history(
        self,
        path: str,
        *,
        prefix: bool = False,
        since: datetime | None = None,
        until: datetime | None = None,
        timeout: float | None = None,
        wait_for_availability: bool = False,
    ) -> Iterator[HistoryRecord]:
        """Yields the grants that were held at some time from since to until, and the gaps, oldest first.

        With prefix, path is NAMESPACE/PREFIX. Raises FailedPreconditionError if the namespace has no history.
        """
        return self._iterate_listing(
            create_history_listing(self._client._state, path, prefix, since, until, timeout, wait_for_availability)
        )

    def follow_history(
        self, path: str, *, prefix: bool = False, since: datetime | None = None, cursor: str = ""
    ) -> Iterator[HistoryUpdate]:
        """Yields the starts and ends of grants after cursor in their order, and then waits for later ones."""
        follower = HistoryFollower(self._client._state, path, prefix, since, cursor)
        return iter(lambda: self._thread.run_coroutine(follower.read_update), None)

    def list_waiters(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Iterator[WaiterState]:
        """Like list_locks, for the waiters of those locks."""
        return self._iterate_listing(
            Listing(self._client._state, WAITERS, namespace, prefix, timeout, wait_for_availability)
        )

    def list_sessions(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Iterator[SessionState]:
        """Like list_locks, for the sessions whose labels start with prefix."""
        return self._iterate_listing(
            Listing(self._client._state, SESSIONS, namespace, prefix, timeout, wait_for_availability)
        )

    def measure_contention(
        self, namespace: str, interval: float, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> ContentionReport:
        """Observes namespace for interval seconds, at most 60. timeout applies to each request.

        FailedPreconditionError means that the leader or owner changed meanwhile.
        """
        return self._thread.run_coroutine(
            partial(measure_contention, self._client._state, namespace, interval, timeout, wait_for_availability)
        )

    def watch(self, path: str, *, wait_for_availability: bool = False) -> Watch[LockState]:
        """Yields the current state, then each change of holders or value. A slow consumer skips to the latest state."""
        return Watch(self._thread, partial(self._client.watch, path, wait_for_availability=wait_for_availability))

    def watch_prefix(self, path_prefix: str, *, wait_for_availability: bool = False) -> Watch[PrefixUpdate]:
        """Yields the held locks whose paths start with path_prefix, in pages, and then their changes."""
        start = partial(self._client.watch_prefix, path_prefix, wait_for_availability=wait_for_availability)
        return Watch(self._thread, start)

    def start_elector(
        self,
        config: ElectorConfig,
        run_campaign: Callable[[Campaign], None] | ElectionListener,
        *,
        timeout: float | None = None,
    ) -> Elector:
        """Joins an election set, and runs one campaign at a time for each election that is assigned to this instance.

        A function runs on a new thread for each campaign, and resigns if it returns or raises unasked. An
        ElectionListener needs no such threads, so it learns of a loss in time however many terms end together.
        """
        callback: CampaignCallback
        if isinstance(run_campaign, ElectionListener):
            self._thread.run_function(self._thread.listeners.start)
            callback = partial(run_with_listener, self._thread, run_campaign)
        elif callable(run_campaign):
            starts = asyncio.Semaphore(THREAD_STARTS_PER_ITERATION)
            callback = partial(run_on_thread, self._thread, starts, run_campaign)
        else:
            raise TypeError(f"run_campaign ({run_campaign!r}) must be a function or an ElectionListener")
        start = partial(
            self._client._start_elector,
            config,
            callback,
            timeout,
            has_threads=not isinstance(run_campaign, ElectionListener),
        )
        elector = self._thread.run_coroutine(start, discard=lambda started: started._state.stop(None))
        return Elector(self._thread, elector)

    def close(self) -> None:
        """Closes every session and elector, and then the connection, within 2 s. After an error, locks may expire."""
        try:
            with contextlib.suppress(ClosedError):
                abandon_interrupted_grants(self._thread, self._client._list_sessions)
                self._thread.run_closing_step(self._client.close)
        finally:
            self._thread.stop()

    def _iterate_listing(self, listing: Listing[Entry]) -> Iterator[Entry]:
        while page := self._thread.run_coroutine(listing.read_page):
            yield from page
