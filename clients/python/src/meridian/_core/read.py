"""Requests that need no session."""

import asyncio
from dataclasses import dataclass, field
from typing import NamedTuple, Self

from meridian._core.call import Call, settle_future
from meridian._core.channel import Channel
from meridian._generated import wire_pb2 as wire
from meridian._wire import create_response_error
from meridian.errors import MeridianError


class PermitValidity(NamedTuple):
    """The result of a permit's validation."""

    slot: int
    validity: float
    """The seconds for which the permit cannot expire."""


@dataclass(frozen=True, slots=True)
class HolderState:
    """One grant of one lock."""

    name: str
    """The lock's name within its namespace."""
    token: int
    session_id: int
    label: str
    """The label of the holder's session."""
    identity: str
    """The identity in the certificate of the holder's client."""
    held_for: float = field(compare=False)
    """About how many seconds the grant has lasted. Safety must not depend on it."""
    shared: bool
    permits: int
    """The lock's number of permits, or 0 if the grant is no permit."""
    slot: int

    @classmethod
    def from_message(cls, holder: wire.HolderState, lock: wire.LockState | None = None) -> Self:
        """Within a lock's state, a holder has no name or mode of its own."""
        source = holder if lock is None else lock
        return cls(
            source.name,
            holder.token,
            holder.session_id,
            holder.label,
            holder.identity,
            holder.held_ms / 1000,
            source.shared,
            source.permits,
            holder.slot,
        )


@dataclass(frozen=True, slots=True)
class LockState:
    """The state of a lock or an election. Of several holders, token, label, identity and held_for are the oldest's."""

    name: str
    """The lock's name within its namespace."""
    held: bool
    token: int
    """The holder's fencing token, or 0."""
    value: bytes
    label: str
    """The label of the holder's session."""
    waiter_count: int
    region: str
    """The region that owns the namespace."""
    revision: int
    """Orders the states of one namespace."""
    stale: bool
    """Only from a watch: this is the last known state, and the lock may have changed since."""
    identity: str = ""
    held_for: float = field(default=0.0, compare=False)
    """As in HolderState."""
    shared: bool = False
    permits: int = 0
    holder_count: int = 0
    """The number of shared holders or of held permits. It is 0 for an exclusive holder."""
    newest_token: int = 0
    """The highest token of those holders."""
    holders: tuple[HolderState, ...] = ()
    """The oldest 16 of those holders, oldest first."""

    @classmethod
    def from_message(cls, state: wire.LockState) -> Self:
        return cls(
            state.name,
            state.held,
            state.token,
            state.value,
            state.label,
            state.waiter_count,
            state.region,
            state.revision,
            state.stale,
            state.identity,
            state.held_ms / 1000,
            state.shared,
            state.permits,
            state.holder_count,
            state.newest_token,
            tuple(HolderState.from_message(holder, state) for holder in state.holders),
        )


class Read(Call):
    """A request with one response."""

    def __init__(self, channel: Channel, request: wire.Request, wait_for_availability: bool) -> None:
        super().__init__(channel)
        self._request, self._wait_for_availability = request, wait_for_availability
        self._result: asyncio.Future[tuple[wire.Response, float]] = channel.loop.create_future()

    async def run(self) -> tuple[wire.Response, float]:
        """Returns a successful response, and the send time of its request."""
        self.channel.check_capacity()
        self.transmit()
        try:
            return await self._result
        finally:
            self.finish()

    def build_request(self) -> wire.Request:
        return self._request

    def handle_response(self, response: wire.Response, sent_at: float) -> None:
        self.finish()
        if response.status != wire.STATUS_OK:
            self.handle_fatal_error(create_response_error(response))
        elif not self._result.done():
            self._result.set_result((response, sent_at))

    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        if not self._wait_for_availability:
            self.handle_fatal_error(error)

    def waits_for_availability(self) -> bool:
        return self._wait_for_availability

    def handle_fatal_error(self, error: MeridianError) -> None:
        self.finish()
        settle_future(self._result, error)
