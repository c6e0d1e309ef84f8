"""Listings of a namespace's locks, holders, waiters and sessions."""

import asyncio
from collections.abc import AsyncIterator, Callable
from dataclasses import dataclass
from typing import Generic, Self, TypeVar

from meridian._core.read import HolderState, LockState, Read
from meridian._core.session import ClientState
from meridian._generated import history_pb2
from meridian._generated import wire_pb2 as wire
from meridian._wire import MAX_NAME_SIZE, MAX_NAMESPACE_SIZE, check_text

_MAX_PAGE_SIZE = 1000
_MAX_PAGE_TOKEN_SIZE = 1024

Entry = TypeVar("Entry")


@dataclass(frozen=True, slots=True)
class WaiterState:
    """A queued acquisition."""

    name: str
    """The lock's name within its namespace."""
    session_id: int
    label: str
    """The label of the waiter's session."""
    revision: int
    """Orders a queue. Lower is earlier."""
    suspended: bool
    """The waiter has not answered, and later waiters pass it until it does."""
    identity: str
    """The identity in the certificate of the waiter's client."""
    waited_for: float
    """About how many seconds it has waited."""
    shared: bool
    permits: int
    """The number of permits that it has stated, or 0."""

    @classmethod
    def from_message(cls, state: wire.WaiterState) -> Self:
        return cls(
            state.name,
            state.session_id,
            state.label,
            state.revision,
            state.suspended,
            state.identity,
            state.waited_ms / 1000,
            state.shared,
            state.permits,
        )


@dataclass(frozen=True, slots=True)
class SessionState:
    """A session's state in one namespace. Times are in seconds."""

    session_id: int
    label: str
    ttl: float
    """The longest validity of a renewal, which the namespace's lease can shorten."""
    expires_in: float
    lock_count: int
    waiter_count: int
    disconnected: bool
    """Its waiters are skipped."""
    revoked: bool
    """A forced release has stopped its renewals."""
    requested_ttl: float
    identity: str

    @classmethod
    def from_message(cls, state: wire.SessionState) -> Self:
        return cls(
            state.session_id,
            state.label,
            state.ttl_ms / 1000,
            state.expires_in_ms / 1000,
            state.lock_count,
            state.waiter_count,
            state.disconnected,
            state.revoked,
            state.requested_ttl_ms / 1000,
            state.identity,
        )


@dataclass(frozen=True)
class ListKind(Generic[Entry]):
    """What to list, and how to convert a page."""

    wire_kind: wire.ListKind
    decode_page: Callable[[wire.ListPage], list[Entry]]


LOCKS = ListKind(wire.LIST_KIND_LOCKS, lambda page: list(map(LockState.from_message, page.locks)))
HOLDERS = ListKind(wire.LIST_KIND_HOLDERS, lambda page: list(map(HolderState.from_message, page.holders)))
WAITERS = ListKind(wire.LIST_KIND_WAITERS, lambda page: list(map(WaiterState.from_message, page.waiters)))
SESSIONS = ListKind(wire.LIST_KIND_SESSIONS, lambda page: list(map(SessionState.from_message, page.sessions)))


class Listing(Generic[Entry]):
    """A sequence of LIST requests."""

    def __init__(
        self,
        client: ClientState,
        kind: ListKind[Entry],
        namespace: str,
        prefix: str,
        timeout: float | None,
        wait_for_availability: bool,
        *,
        history: history_pb2.HistoryQuery | None = None,
        page_token: str = "",
    ) -> None:
        self._client, self._kind = client, kind
        self._namespace = check_text("namespace", namespace, MAX_NAMESPACE_SIZE)
        self._timeout, self._wait_for_availability = timeout, wait_for_availability
        self._next_query: wire.ListQuery | None = wire.ListQuery(
            kind=kind.wire_kind,
            prefix=check_text("prefix", prefix, MAX_NAME_SIZE),
            page_size=_MAX_PAGE_SIZE,
            page_token=check_text("cursor", page_token, _MAX_PAGE_TOKEN_SIZE),
            history=history,
        )

    async def read_page(self) -> list[Entry]:
        """Returns an empty list only at the end, although the server's pages may be empty before it."""
        while self._next_query is not None:
            self._client.check_open()
            request = wire.Request(operation=wire.OPERATION_LIST, namespace=self._namespace, list=self._next_query)
            async with asyncio.timeout(self._timeout):
                response, _ = await Read(self._client.channel, request, self._wait_for_availability).run()
            self._next_query.page_token = response.page.next_page_token
            if not response.page.next_page_token:
                self._next_query = None
            if entries := self._kind.decode_page(response.page):
                return entries
        return []

    async def iterate_entries(self) -> AsyncIterator[Entry]:
        while page := await self.read_page():
            for entry in page:
                yield entry
