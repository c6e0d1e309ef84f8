"""The retries that all requests share."""

import asyncio
import copy
from abc import ABC, abstractmethod
from typing import Any

from meridian._clock import add_jitter
from meridian._core.channel import Channel
from meridian._generated import wire_pb2 as wire
from meridian._wire import create_response_error
from meridian.errors import MeridianError

RESPONSE_TIMEOUT = 12.0
"""Exceeds the time in which a gateway answers or rejects a request, because a retry discards the earlier response."""
UNAVAILABLE_TIMEOUT = 3.0
"""How long a call waits for a connection, or restarts on expiring namespace sessions, before UnavailableError."""
MAX_RETRY_AFTER = 3.0
MAX_SUSPENSION = 30.0
"""Bounds the wait for EVENT_AVAILABLE, so that a call also learns of other changes, such as a lost right."""
MIN_RETRY_DELAY = 0.003
MAX_RETRY_DELAY = 0.1


def settle_future(future: asyncio.Future[Any], error: MeridianError | None) -> None:
    """Completes future with error or None, unless it is done. Nobody needs to await it."""
    if future.done():
        return
    if error:
        future.set_exception(copy.copy(error))  # A shared exception would accumulate tracebacks.
        future.exception()
    else:
        future.set_result(None)


class Call(ABC):
    """The retry state of one operation. Only the response to its latest transmission is used."""

    def __init__(self, channel: Channel) -> None:
        self.channel = channel
        self.send_count = 0
        self.is_finished = False
        self._request_id = 0
        self._backoff = 0.0
        self._timer: asyncio.TimerHandle | None = None
        self._awaits_response = False
        self._awaited_namespace = ""

    @abstractmethod
    def build_request(self) -> wire.Request: ...

    @abstractmethod
    def handle_response(self, response: wire.Response, sent_at: float) -> None:
        """Takes a response that calls for no retry."""

    @abstractmethod
    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        """Takes UNAVAILABLE or RESOURCE_EXHAUSTED. A retry follows unless it finishes or parks the call."""

    def handle_fatal_error(self, error: MeridianError) -> None:  # noqa: B027
        """Takes an error that waiting cannot remove. By default the call continues."""

    def waits_for_availability(self) -> bool:
        """Returns whether the call outlasts a failure of TLS authentication."""
        return True

    def handle_superseded(self, request_id: int) -> None:  # noqa: B027
        """Takes the ID of a transmission on the current connection whose responses are now ignored."""

    def transmit(self) -> None:
        """Sends the request under a new ID, or waits for a connection."""
        if self.is_finished:
            return
        self.park()
        self.channel.calls[self] = None
        if self.channel.is_connected:
            self.send_count += 1
            self._request_id = self.channel.send_request(self.build_request(), self._classify_response)
        self._start_timeout()

    def is_unanswered(self) -> bool:
        return self._awaits_response

    def handle_disconnect(self) -> None:
        if self._awaits_response:
            self._start_timeout()

    def park(self) -> None:
        """Stops retries and ignores responses until the next transmission or connection."""
        self._stop_timer()
        if self.channel.remove_handler(self._request_id):
            self.handle_superseded(self._request_id)

    def finish(self) -> None:
        self.is_finished = True
        self.park()
        self.channel.calls.pop(self, None)

    def schedule_retry(self, min_delay: float = MIN_RETRY_DELAY) -> None:
        """Transmits again after min_delay, plus a backoff from the second retry on."""
        delay = min(min_delay, MAX_RETRY_AFTER) + add_jitter(self._backoff)
        self._backoff = min(2 * self._backoff + MIN_RETRY_DELAY, MAX_RETRY_DELAY)
        if delay == 0:
            self.transmit()
        else:
            self.park()
            self._timer = self.channel.loop.call_later(delay, self.transmit)

    def _suspend(self, namespace: str) -> None:
        """Postpones the retry until the gateway announces that namespace is available."""
        self._stop_timer()
        self._timer = self.channel.loop.call_later(add_jitter(MAX_SUSPENSION), self.transmit)
        self._awaited_namespace, self._backoff = namespace, 0.0
        self.channel.suspended_calls.setdefault(namespace, {})[self] = None

    def _start_timeout(self) -> None:
        self._stop_timer()
        self._awaits_response = self.channel.is_connected
        timeout = RESPONSE_TIMEOUT if self._awaits_response else UNAVAILABLE_TIMEOUT
        self._timer = self.channel.loop.call_later(timeout, self._handle_timeout)

    def _stop_timer(self) -> None:
        if self._timer:
            self._timer.cancel()
        if self._awaited_namespace:
            self.channel.suspended_calls.get(self._awaited_namespace, {}).pop(self, None)
        self._timer, self._awaits_response, self._awaited_namespace = None, False, ""

    def _handle_timeout(self) -> None:
        self.transmit()
        if not self.channel.is_connected:
            self.handle_unavailable(self.channel.create_disconnected_error(), False)

    def _classify_response(self, response: wire.Response, sent_at: float) -> None:
        status = response.status
        if status == wire.STATUS_RETRY:
            self.schedule_retry(response.retry_after_ms / 1000)
        elif status in (wire.STATUS_UNAVAILABLE, wire.STATUS_RESOURCE_EXHAUSTED):
            self.schedule_retry(max(response.retry_after_ms / 1000, MIN_RETRY_DELAY))
            if response.announces_availability:
                self._suspend(response.namespace)
            self.handle_unavailable(create_response_error(response), response.sessions_lost)
        else:
            self._stop_timer()
            self._backoff = 0.0
            self.handle_response(response, sent_at)
