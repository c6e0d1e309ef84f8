"""Sessions."""

import asyncio
from collections.abc import Awaitable, Iterable, Sequence
from dataclasses import replace
from typing import Self

from meridian._core.acquisition import Acquisition
from meridian._core.channel import Channel
from meridian._core.command import Cleanup
from meridian._core.grant import Grant
from meridian._core.namespace_session import NamespaceSession, SessionSettings
from meridian._core.renewer import Renewer
from meridian._fork import create_fork_error
from meridian._generated import wire_pb2 as wire
from meridian._tasks import create_detached_task
from meridian._wire import (
    EXCLUSIVE,
    MAX_LABEL_SIZE,
    Mode,
    check_range,
    check_text,
    encode_min_hold,
    encode_value,
    parse_mode,
    parse_paths,
)
from meridian.errors import ClosedError, InvalidArgumentError, LockedError, LockLostError, MeridianError

DEFAULT_TTL = 10.0
STOP_TIMEOUT = 0.5
"""The seconds for which a lock is kept after its grant has ended, unless the work is known to have stopped."""
MIN_TTL = 1
MAX_TTL = 86_400
"""Exceeds the maximum TTL of every namespace."""


class ClientState:
    """What the sessions of one client share."""

    def __init__(self) -> None:
        self.channel = Channel()
        self.renewer = Renewer(self.channel)
        self.active_sessions: set[Session] = set()
        """Those with namespace sessions. Any other needs no close, and may be garbage collected."""
        self.closed = asyncio.Event()

    def check_open(self) -> None:
        if self.channel.fork_detector.is_in_child:
            raise create_fork_error()
        if self.closed.is_set():
            raise ClosedError("the client is closed")


class Session:
    """Acquires locks and renews them. It outlives the loss of its grants. Locks are not reentrant.

    Canceling an acquisition, or its timeout in seconds, withdraws it. With wait_for_availability it retries instead
    of raising UnavailableError or ResourceExhaustedError. A timeout of 0 or less makes one attempt.
    """

    def __init__(self, client: ClientState, ttl: float, label: str, release_on_exit: bool) -> None:
        client.check_open()
        check_range("ttl in seconds", ttl, MIN_TTL, MAX_TTL)
        self._client = client
        self._settings = SessionSettings(round(ttl * 1000), check_text("label", label, MAX_LABEL_SIZE), release_on_exit)
        self._namespace_sessions: dict[str, NamespaceSession] = {}
        self._may_reduce_ttl = False
        self._closure: asyncio.Task[None] | None = None

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()

    async def acquire(
        self,
        paths: str | Sequence[str],
        *,
        timeout: float | None = None,
        wait_for_availability: bool = False,
        min_hold: float = 0,
        shared: bool = False,
        permits: int | None = None,
    ) -> Grant:
        """Waits in the FIFO queue of "namespace/name". A list takes up to 32 locks of one namespace, all or none.

        The locks are not granted again until min_hold seconds, at most a day, after the grant. That outlasts a release,
        a crash of the holder and a takeover.

        With shared, the locks are shared with other such acquisitions, and with no other. With permits, from 1 to
        10,000, the call takes one of that many permits of one lock. It raises FailedPreconditionError while a holder or
        waiter has another number.
        """
        return await self._run_acquisition(
            paths, b"", True, timeout, wait_for_availability, min_hold, parse_mode(shared, permits)
        )

    async def try_acquire(
        self,
        paths: str | Sequence[str],
        *,
        timeout: float | None = None,
        wait_for_availability: bool = False,
        min_hold: float = 0,
        shared: bool = False,
        permits: int | None = None,
    ) -> Grant:
        """Like acquire, but raises LockedError if any lock is taken."""
        return await self._run_acquisition(
            paths, b"", False, timeout, wait_for_availability, min_hold, parse_mode(shared, permits)
        )

    async def campaign(
        self, path: str, value: str | bytes, *, timeout: float | None = None, wait_for_availability: bool = False
    ) -> Grant:
        """Waits until the session leads the election at path. Observers see value. Releasing the grant resigns."""
        return await self._run_acquisition(path, encode_value(value), True, timeout, wait_for_availability)

    async def close(self) -> None:
        """Ends the session's grants and acquisitions with ClosedError.

        It frees their locks once they are released, or after 0.5 s. If a grant's block still runs then, they expire.
        """
        await asyncio.shield(self.start_close())

    def start_close(self) -> asyncio.Task[None]:
        """Like close, for callers that do not wait."""
        if not self._closure:
            cause, namespace_sessions = ClosedError("the session is closed"), list(self._namespace_sessions.values())
            grants = self.list_grants()
            for namespace_session in namespace_sessions:
                for dependent in list(namespace_session.dependents):
                    dependent.handle_session_close(cause)
            self._closure = create_detached_task(
                wait_for_all(_close_namespace_session(each, grants, cause) for each in namespace_sessions)
            )
        return self._closure

    def abandon_grants(self) -> None:
        """Ends the session's grants without freeing their locks, which the server then expires."""
        for namespace_session in list(self._namespace_sessions.values()):
            namespace_session.abandon(ClosedError("the session is left to expire"))

    def list_grants(self) -> list[Grant]:
        """Returns the grants that have not ended."""
        dependents = (dependent for each in self._namespace_sessions.values() for dependent in each.dependents)
        return [dependent for dependent in dependents if isinstance(dependent, Grant)]

    def find_namespace_session(self, namespace: str) -> NamespaceSession | None:
        return self._namespace_sessions.get(namespace)

    def allow_ttl_reduction(self) -> None:
        """Records that the cluster has accepted the TTL, or that the session's elector has been a spare."""
        self._may_reduce_ttl = True

    def handle_ttl_rejection(self, namespace_session: NamespaceSession, max_ttl: float) -> None:
        """After allow_ttl_reduction, restarts the acquisitions with max_ttl. Release 0.7.0 reports 0."""
        if self._may_reduce_ttl and namespace_session.ttl > MIN_TTL:
            settings = self._settings
            ttl = max_ttl if 0 < max_ttl < namespace_session.ttl else namespace_session.ttl * 4 / 5
            self._settings = replace(settings, ttl_ms=round(max(ttl, MIN_TTL) * 1000))
            namespace_session.end(LockLostError("the session's TTL was rejected"))
            self._settings = settings

    def handle_renewal_due(self, namespace_session: NamespaceSession) -> None:
        if not self._closure:
            self._client.renewer.enqueue_renewal(namespace_session)

    def remove_namespace_session(self, namespace_session: NamespaceSession) -> None:
        del (
            self._client.renewer.namespace_sessions[namespace_session.session_id],
            self._namespace_sessions[namespace_session.namespace],
        )
        if not self._namespace_sessions:
            self._client.active_sessions.discard(self)

    async def _run_acquisition(
        self,
        paths: str | Sequence[str],
        value: bytes,
        wait: bool,
        timeout: float | None,
        wait_for_availability: bool,
        min_hold: float = 0,
        mode: Mode = EXCLUSIVE,
    ) -> Grant:
        if timeout is not None and timeout <= 0:  # No response could arrive in that time.
            try:
                return await self._run_acquisition(paths, value, False, None, False, min_hold, mode)
            except LockedError as error:
                if wait:
                    raise TimeoutError(f"the lock is taken, and timeout ({timeout}) permits no wait") from error
                raise
        self._client.channel.check_capacity()
        names, min_hold_ms = parse_paths(paths), encode_min_hold(min_hold)
        if mode.permits and names.additional_names:
            raise InvalidArgumentError(f"a permit must have one path, not {len(paths)}")
        async with asyncio.timeout(timeout):
            while True:
                grant = await Acquisition(
                    self._get_namespace_session,
                    names,
                    value,
                    wait=wait,
                    wait_for_availability=wait_for_availability,
                    min_hold_ms=min_hold_ms,
                    mode=mode,
                ).run()
                # Other tasks may have blocked the event loop since the response arrived.
                if grant.is_valid():
                    return grant
                grant._withdraw()

    def _get_namespace_session(self, namespace: str) -> NamespaceSession:
        if self._closure:
            raise ClosedError("the session is closed")
        client = self._client
        client.check_open()
        if existing := self._namespace_sessions.get(namespace):
            existing.check_deadline()
        if namespace not in self._namespace_sessions:
            namespace_session = NamespaceSession(
                client.channel, client.renewer.schedule, self, namespace, self._settings
            )
            self._namespace_sessions[namespace] = client.renewer.namespace_sessions[namespace_session.session_id] = (
                namespace_session
            )
            client.active_sessions.add(self)
        return self._namespace_sessions[namespace]


async def _close_namespace_session(
    namespace_session: NamespaceSession, grants: list[Grant], cause: MeridianError
) -> None:
    if namespace_session.close_delays:
        await asyncio.wait(namespace_session.close_delays, timeout=STOP_TIMEOUT)
        if any(grant._namespace_session is namespace_session and grant._has_outlasted_close() for grant in grants):
            namespace_session.abandon(cause)
            return
    try:
        if namespace_session.deadline.is_started:
            await Cleanup(namespace_session, wire.Request(operation=wire.OPERATION_CLOSE_SESSION)).start()
        namespace_session.end(cause)
    except MeridianError:
        # A namespace session that is unconfirmed or has ended holds no lock for the caller.
        if namespace_session.incarnation and not namespace_session.end_cause:
            raise


async def wait_for_all(closures: Iterable[Awaitable[None]]) -> None:
    """Raises the first failure only after all closures have finished, so that it interrupts no other."""
    for outcome in await asyncio.gather(*closures, return_exceptions=True):
        if outcome:
            raise outcome
