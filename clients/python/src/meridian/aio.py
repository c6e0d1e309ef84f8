"""The asyncio client. It runs on the caller's event loop, and loses its locks if that is blocked for most of a TTL."""

import asyncio
from collections.abc import AsyncIterator, Awaitable, Callable
from datetime import datetime
from typing import TYPE_CHECKING, Any, Self

from meridian._clock import read_clock
from meridian._core.contention import ContentionReport, measure_contention
from meridian._core.grant import Grant
from meridian._core.history import HistoryFollower, HistoryRecord, HistoryUpdate, create_history_listing
from meridian._core.listing import HOLDERS, LOCKS, SESSIONS, WAITERS, Listing, SessionState, WaiterState
from meridian._core.read import HolderState, LockState, PermitValidity, Read
from meridian._core.session import DEFAULT_TTL, ClientState, Session, wait_for_all
from meridian._core.watch import LagMonitor, LockWatchCall, PrefixUpdate, PrefixWatchCall, Watch
from meridian._elector.async_campaign import CampaignCallbacks, Leadership
from meridian._elector.config import ElectorConfig
from meridian._elector.elector import CampaignCallback, Elector, ElectorState
from meridian._generated import wire_pb2 as wire
from meridian._link.link import Link
from meridian._tasks import create_detached_task
from meridian._wire import MAX_TOKEN, Mode, check_range, parse_mode, parse_path
from meridian.config import Config
from meridian.errors import ClosedError, UnavailableError
from meridian.events import ClientListener

__all__ = ["Client", "Elector", "Grant", "Leadership", "Session", "Watch", "create_detached_task"]

_CLOSE_TIMEOUT = 2.0
_UPGRADE_STEP = (
    "the asyncio elector no longer takes run_campaign, which could work on after a loss. Call "
    "start_elector(config, prepare=..., lead=..., clean_up=...): move the code before wait_for_leadership into "
    "prepare(election), the work into lead(leadership, prepared), and cleanup that awaits into clean_up(prepared). "
    "Start workers with leadership.create_task, and return from lead once leadership.stop_cause is set. "
    "See docs/using/python-client.md"
)

if not TYPE_CHECKING:  # A type checker would accept every name.

    def __getattr__(name):
        if name == "Campaign":
            raise ImportError(f"meridian.aio.Campaign was removed: {_UPGRADE_STEP}")
        raise AttributeError(f"module {__name__!r} has no attribute {name!r}")


class Client:
    """A connection to a cluster. It reconnects and fails over by itself, without losing locks or watches.

    Times are in seconds. With wait_for_availability, a call retries instead of raising UnavailableError or
    ResourceExhaustedError.
    """

    def __init__(self, state: ClientState, link: Link) -> None:
        """Use Client.connect."""
        self._state, self._link = state, link
        self._inactivity_monitor = LagMonitor(state.channel)
        self._electors: set[ElectorState] = set()

    @classmethod
    async def connect(
        cls, config: Config | None = None, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Self:
        """Returns once one endpoint has answered. config defaults to Config.from_environment()."""
        config, state = config or Config.from_environment(), ClientState()
        try:
            link = Link(config, state.channel)
            async with asyncio.timeout(timeout):
                await link.connect(wait_for_availability)
        except BaseException:
            state.renewer.close(ClosedError("the client has not connected"))
            raise
        return cls(state, link)

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    def add_listener(self, listener: ClientListener) -> None:
        """Makes listener receive the client's events, except those of acquisitions that have already started.

        It runs on its own thread, shortly after each event, in a copy of the acquisition's contextvars. It may block or
        raise without affecting the client, and its first exception is logged. close waits up to 1 s more for it.
        """
        self._state.check_open()
        self._state.channel.telemetry.add_listener(listener)

    def create_session(self, *, ttl: float = DEFAULT_TTL, label: str = "", release_on_exit: bool = False) -> Session:
        """Returns a session, which sends nothing until its first acquisition.

        Locks outlive the last renewal by ttl. label names the session for operators, and as a successor.
        release_on_exit lets a host agent free the locks when this process exits. It declares that no other process,
        such as a child, works under them.
        """
        return Session(self._state, ttl, label, release_on_exit)

    async def get(self, path: str, *, timeout: float | None = None, wait_for_availability: bool = False) -> LockState:
        """Returns the state of the lock or election at path. The read is linearizable."""
        request = wire.Request(operation=wire.OPERATION_GET)
        response, _ = await self._run_read(request, path, timeout, wait_for_availability)
        return LockState.from_message(response.state)

    async def validate_token(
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
        _, deadline = await self._validate_grant(
            path, token, parse_mode(shared, permits), timeout, wait_for_availability
        )
        return max(0.0, deadline - read_clock())

    async def validate_permit(
        self, path: str, token: int, permits: int, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> PermitValidity:
        """Like validate_token for one of that many permits, with its slot."""
        slot, deadline = await self._validate_grant(
            path, token, parse_mode(False, permits), timeout, wait_for_availability
        )
        return PermitValidity(slot, max(0.0, deadline - read_clock()))

    async def _validate_grant(
        self, path: str, token: int, mode: Mode, timeout: float | None, wait_for_availability: bool
    ) -> tuple[int, float]:
        """Returns the grant's slot, and the time until which it cannot expire."""
        check_range("token", token, 1, MAX_TOKEN)
        request = wire.Request(
            operation=wire.OPERATION_VALIDATE_TOKEN, token=token, shared=mode.shared, permits=mode.permits
        )
        response, sent_at = await self._run_read(request, path, timeout, wait_for_availability)
        return response.slot, sent_at + response.validity_ms / 1000

    def list_locks(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> AsyncIterator[LockState]:
        """Yields the held locks whose names start with prefix, in no order. timeout applies to each page.

        A lock that is held throughout appears exactly once. A change of leader raises FailedPreconditionError.
        """
        return Listing(self._state, LOCKS, namespace, prefix, timeout, wait_for_availability).iterate_entries()

    def list_holders(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> AsyncIterator[HolderState]:
        """Like list_locks, for every holder of those locks."""
        return Listing(self._state, HOLDERS, namespace, prefix, timeout, wait_for_availability).iterate_entries()

    def list_history(
        self,
        path: str,
        *,
        prefix: bool = False,
        since: datetime | None = None,
        until: datetime | None = None,
        timeout: float | None = None,
        wait_for_availability: bool = False,
    ) -> AsyncIterator[HistoryRecord]:
        """Yields the grants that were held at some time from since to until, and the gaps, oldest first.

        With prefix, path is NAMESPACE/PREFIX. Raises FailedPreconditionError if the namespace has no history.
        """
        listing = create_history_listing(self._state, path, prefix, since, until, timeout, wait_for_availability)
        return listing.iterate_entries()

    def follow_history(
        self, path: str, *, prefix: bool = False, since: datetime | None = None, cursor: str = ""
    ) -> AsyncIterator[HistoryUpdate]:
        """Yields the starts and ends of grants after cursor in their order, and then waits for later ones."""
        return HistoryFollower(self._state, path, prefix, since, cursor).iterate_updates()

    def list_waiters(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> AsyncIterator[WaiterState]:
        """Like list_locks, for the waiters of those locks."""
        return Listing(self._state, WAITERS, namespace, prefix, timeout, wait_for_availability).iterate_entries()

    def list_sessions(
        self, namespace: str, prefix: str = "", *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> AsyncIterator[SessionState]:
        """Like list_locks, for the sessions whose labels start with prefix."""
        return Listing(self._state, SESSIONS, namespace, prefix, timeout, wait_for_availability).iterate_entries()

    async def measure_contention(
        self, namespace: str, interval: float, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> ContentionReport:
        """Observes namespace for interval seconds, at most 60. timeout applies to each request.

        FailedPreconditionError means that the leader or owner changed meanwhile.
        """
        return await measure_contention(self._state, namespace, interval, timeout, wait_for_availability)

    def watch(self, path: str, *, wait_for_availability: bool = False) -> Watch[LockState]:
        """Yields the current state, then each change of holders or value. A slow consumer skips to the latest state."""
        self._state.check_open()
        return Watch(LockWatchCall(self._inactivity_monitor, parse_path(path), wait_for_availability))

    def watch_prefix(self, path_prefix: str, *, wait_for_availability: bool = False) -> Watch[PrefixUpdate]:
        """Yields the held locks whose paths start with path_prefix, in pages, and then their changes."""
        self._state.check_open()
        return Watch(PrefixWatchCall(self._inactivity_monitor, parse_path(path_prefix), wait_for_availability))

    async def start_elector(
        self,
        config: ElectorConfig,
        run_campaign: None = None,
        *,
        prepare: Callable[[str], Awaitable[Any]] | None = None,
        lead: Callable[[Leadership, Any], Awaitable[object]] | None = None,
        clean_up: Callable[[Any], Awaitable[object]] | None = None,
        timeout: float | None = None,
    ) -> Elector:
        """Joins an election set, and runs one campaign at a time for each election that is assigned to this instance.

        prepare(election) runs while the previous leader still works, and is canceled if the campaign must stop.
        Its result, or without it the election's name, is the argument prepared of the other two.
        lead(leadership, prepared) works, and must return once leadership.stop_cause is set. Returning or raising
        unasked resigns. After a loss, each of its awaits raises CancelledError.
        clean_up(prepared) follows every successful prepare, after the term's tasks have ended. It is never canceled.

        run_campaign exists only to reject a program of release 0.6.0, with its upgrade step.
        """
        if run_campaign is not None:
            raise TypeError(_UPGRADE_STEP)
        if lead is None:
            raise TypeError("start_elector needs the keyword argument lead")
        return await self._start_elector(config, CampaignCallbacks(prepare, lead, clean_up).run_campaign, timeout)

    async def _start_elector(
        self, config: ElectorConfig, callback: CampaignCallback, timeout: float | None, has_threads: bool = False
    ) -> Elector:
        elector = ElectorState(self._state, config, self._link.region, callback, has_threads)
        self._electors.add(elector)
        elector.result.add_done_callback(lambda _: self._electors.discard(elector))
        try:
            async with asyncio.timeout(timeout):
                await elector.joined
        except BaseException:
            elector.stop(None)
            raise
        return Elector(elector)

    async def close(self) -> None:
        """Closes every session and elector, and then the connection, within 2 s. After an error, locks may expire."""
        state, cause = self._state, ClosedError("the client is closed")
        if state.channel.fork_detector.is_in_child:
            return
        state.closed.set()
        state.channel.fail_calls(cause)
        sessions = self._list_sessions()
        closures = [*(session.start_close() for session in sessions), *(e.wait_for_stop() for e in self._electors)]
        try:
            async with asyncio.timeout(_CLOSE_TIMEOUT):
                await wait_for_all(map(asyncio.shield, closures))
        except TimeoutError:
            raise UnavailableError(f"the close did not finish within {_CLOSE_TIMEOUT} s") from None
        finally:
            state.renewer.close(cause)
            self._link.close()
            for elector in self._electors:
                elector.abandon_session(_CLOSE_TIMEOUT)
            await state.channel.telemetry.close()

    def _list_sessions(self) -> set[Session]:
        """An elector closes its own session, once its work has stopped."""
        return self._state.active_sessions - {elector.session for elector in self._electors}

    async def _run_read(
        self, request: wire.Request, path: str, timeout: float | None, wait_for_availability: bool
    ) -> tuple[wire.Response, float]:
        self._state.check_open()
        request.namespace, request.name, _ = parse_path(path)
        async with asyncio.timeout(timeout):
            return await Read(self._state.channel, request, wait_for_availability).run()
