"""Request IDs, and the matching of responses to requests."""

import asyncio
import time
from collections.abc import Callable
from typing import Protocol

from meridian._clock import read_clock
from meridian._core.telemetry import Telemetry
from meridian._fork import ForkDetector
from meridian._generated import wire_pb2 as wire
from meridian.errors import MeridianError, ResourceExhaustedError, UnavailableError
from meridian.events import ClientEvent

PING_ID = 1
"""The ID of every PING. Other requests have higher IDs."""
MAX_UNFINISHED_CALLS = 1 << 17
"""Releases, cancellations and closes are exempt from this bound."""

ResponseHandler = Callable[[wire.Response, float], None]
"""Takes a response and the send time of its request."""


class UnfinishedCall(Protocol):
    def transmit(self) -> None: ...
    def handle_disconnect(self) -> None: ...
    def handle_fatal_error(self, error: MeridianError) -> None: ...
    def waits_for_availability(self) -> bool: ...


class ChannelListener(Protocol):
    def handle_connect(self) -> None: ...
    def handle_event(self, event: wire.Response) -> None: ...


class Channel:
    """Carries a client's calls over whichever connection is current."""

    def __init__(self) -> None:
        self.loop = asyncio.get_running_loop()
        self.fork_detector = ForkDetector()
        self.telemetry = Telemetry()
        self.calls: dict[UnfinishedCall, None] = {}
        """An ordered set of the calls to send again on each new connection."""
        self.suspended_calls: dict[str, dict[UnfinishedCall, None]] = {}
        """Those of them that EVENT_AVAILABLE resumes, by namespace."""
        self.listeners: list[ChannelListener] = []
        self.process_name: wire.ProcessName | None = None
        """Names this process while the connection is to a host agent."""
        self.directory_position = (0, 0)
        """The latest log ID and index that the current connection has reported. They date each attach."""
        self.disconnect_cause = ""
        self._write_request: Callable[[wire.Request], None] | None = None
        self._transmissions: dict[int, tuple[ResponseHandler, float]] = {}
        self._last_id = PING_ID

    @property
    def is_connected(self) -> bool:
        return self._write_request is not None

    def set_connected(
        self, write_request: Callable[[wire.Request], None], process: wire.ProcessName | None, pong: wire.Response
    ) -> None:
        self.telemetry.post_event(ClientEvent("reconnection", time.time()))  # No listener precedes the first.
        self.directory_position = (pong.directory_log_id, pong.directory_index)
        self._transmissions.clear()
        self._write_request, self.process_name = write_request, process
        calls = list(self.calls)
        for listener in list(self.listeners):
            listener.handle_connect()
        for call in calls:
            call.transmit()

    def set_disconnected(self, cause: str) -> None:
        self._transmissions.clear()
        self._write_request, self.disconnect_cause = None, cause
        for call in self.calls:
            call.handle_disconnect()

    def fail_calls(self, error: MeridianError) -> None:
        """Fails all acquisitions, reads and watches."""
        for call in list(self.calls):
            if call in self.calls:
                call.handle_fatal_error(error)

    def handle_rejected_certificate(self) -> None:
        """Fails the calls that do not wait for availability. Electors continue."""
        for call in list(self.calls):
            if call in self.calls and not call.waits_for_availability():
                call.handle_fatal_error(self.create_disconnected_error())

    def create_disconnected_error(self) -> UnavailableError:
        return UnavailableError(f"no gateway is reachable: {self.disconnect_cause}")

    def check_capacity(self) -> None:
        if len(self.calls) >= MAX_UNFINISHED_CALLS:
            raise ResourceExhaustedError(f"the client has reached its limit of {MAX_UNFINISHED_CALLS} unfinished calls")

    def allocate_id(self) -> int:
        self._last_id += 1
        return self._last_id

    def send_request(self, request: wire.Request, handler: ResponseHandler | None = None) -> int:
        """Sets and returns the ID of request, and sends it if connected. handler applies until remove_handler."""
        request.id = request_id = self.allocate_id()
        if self._write_request:
            if handler:
                self._transmissions[request_id] = (handler, read_clock())
            self._write_request(request)
        return request_id

    def remove_handler(self, request_id: int) -> bool:
        """Ignores further responses to request_id. Returns False if they were already ignored."""
        return self._transmissions.pop(request_id, None) is not None

    def handle_response(self, response: wire.Response) -> None:
        if response.directory_index:
            self.directory_position = (response.directory_log_id, response.directory_index)
        if transmission := self._transmissions.get(response.id):
            handler, sent_at = transmission
            handler(response, sent_at)
        elif response.event == wire.EVENT_AVAILABLE:
            for call in self.suspended_calls.pop(response.namespace, {}):
                call.transmit()
        elif response.id == 0:
            for listener in list(self.listeners):
                listener.handle_event(response)
