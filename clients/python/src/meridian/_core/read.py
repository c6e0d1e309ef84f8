"""Requests that need no session."""

import asyncio
from dataclasses import dataclass
from typing import Self

from meridian._core.call import Call, settle_future
from meridian._core.channel import Channel
from meridian._generated import wire_pb2 as wire
from meridian._wire import create_response_error
from meridian.errors import MeridianError


@dataclass(frozen=True, slots=True)
class LockState:
    """The state of a lock or an election."""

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

    @classmethod
    def from_message(cls, state: wire.LockState) -> Self:
        return cls(*(getattr(state, name) for name in cls.__slots__))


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
