"""The asyncio client. It runs on the caller's event loop, and loses its locks if that is blocked for most of a TTL."""

import asyncio
from collections.abc import Awaitable, Callable
from typing import Self

from meridian._clock import read_clock
from meridian._core.grant import Grant
from meridian._core.read import LockState, Read
from meridian._core.session import DEFAULT_TTL, ClientState, Session, wait_for_all
from meridian._core.watch import InactivityMonitor, LockWatchCall, PrefixUpdate, PrefixWatchCall, Watch
from meridian._elector.campaign import Campaign, Leadership
from meridian._elector.config import ElectorConfig
from meridian._elector.elector import Elector, ElectorState
from meridian._generated import wire_pb2 as wire
from meridian._link.link import Link
from meridian._wire import MAX_TOKEN, check_range, parse_path
from meridian.config import Config
from meridian.errors import ClosedError, UnavailableError

__all__ = ["Campaign", "Client", "Elector", "Grant", "Leadership", "Session", "Watch"]

_CLOSE_TIMEOUT = 2.0


class Client:
    """A connection to a cluster. It reconnects and fails over by itself, without losing locks or watches.

    Times are in seconds. With wait_for_availability, a call retries instead of raising UnavailableError or
    ResourceExhaustedError.
    """

    def __init__(self, state: ClientState, link: Link) -> None:
        """Use Client.connect."""
        self._state, self._link = state, link
        self._inactivity_monitor = InactivityMonitor(state.channel)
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
        self, path: str, token: int, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> float:
        """Returns the seconds for which the grant of path under token cannot expire, or raises NotHeldError."""
        check_range("token", token, 1, MAX_TOKEN)
        request = wire.Request(operation=wire.OPERATION_VALIDATE_TOKEN, token=token)
        response, sent_at = await self._run_read(request, path, timeout, wait_for_availability)
        return max(0.0, sent_at + response.validity_ms / 1000 - read_clock())

    def watch(self, path: str, *, wait_for_availability: bool = False) -> Watch[LockState]:
        """Yields the current state, then each change of holder or value. A slow consumer skips to the latest state."""
        self._state.check_open()
        return Watch(LockWatchCall(self._inactivity_monitor, parse_path(path), wait_for_availability))

    def watch_prefix(self, path_prefix: str, *, wait_for_availability: bool = False) -> Watch[PrefixUpdate]:
        """Yields the held locks whose paths start with path_prefix, in pages, and then their changes."""
        self._state.check_open()
        return Watch(PrefixWatchCall(self._inactivity_monitor, parse_path(path_prefix), wait_for_availability))

    async def start_elector(
        self,
        config: ElectorConfig,
        run_campaign: Callable[[Campaign], Awaitable[None]],
        *,
        timeout: float | None = None,
    ) -> Elector:
        """Joins an election set, and runs run_campaign in a task for each election that is assigned to this instance.

        A callback that returns or raises unasked resigns. Calls for one election never overlap.
        """
        elector = ElectorState(self._state, config, self._link.region, run_campaign)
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
        state.is_closed = True
        state.channel.fail_calls(cause)
        # An elector closes its own session, once its work has stopped.
        sessions = state.active_sessions - {elector.session for elector in self._electors}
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

    async def _run_read(
        self, request: wire.Request, path: str, timeout: float | None, wait_for_availability: bool
    ) -> tuple[wire.Response, float]:
        self._state.check_open()
        request.namespace, request.name, _ = parse_path(path)
        async with asyncio.timeout(timeout):
            return await Read(self._state.channel, request, wait_for_availability).run()
