"""Passes a client's events to its listeners, which may block or raise."""

import asyncio
import contextvars
import inspect
import queue
import threading
import time
from collections.abc import Sequence

from meridian._clock import read_clock
from meridian._log import log_error
from meridian._wire import LockNames
from meridian.errors import ClosedError, InvalidArgumentError, MeridianError, NotHeldError
from meridian.events import ClientEvent, ClientListener, EventKind

MAX_QUEUED_EVENTS = 1 << 16
"""Bounds a listener's backlog. Losses may fill twice that."""
BATCH_DELAY = 0.01
"""Lets many events share one wake-up."""
MAX_BUSY_TIME = 0.001
"""After that long, a listener's thread releases the global interpreter lock, which the event loop may need."""
FLUSH_TIMEOUT = 1.0


class EventQueue:
    """Calls one listener on its own thread."""

    def __init__(self, listener: ClientListener) -> None:
        self._listener = listener
        self._items: queue.SimpleQueue[tuple[ClientEvent, contextvars.Context | None] | None] = queue.SimpleQueue()
        self._dropped_count = 0
        self._has_logged_failure = False
        self.thread = threading.Thread(target=self._deliver_events, name="meridian-telemetry", daemon=True)
        self.thread.start()

    def post_event(self, event: ClientEvent, context: contextvars.Context | None = None) -> None:
        if self._items.qsize() < (2 if event.kind == "loss" else 1) * MAX_QUEUED_EVENTS:
            self._items.put((event, context))
        else:
            self._dropped_count += 1

    def close(self) -> None:
        """Lets the thread end after the queued events."""
        self._items.put(None)

    def _deliver_events(self) -> None:
        reported_count, yield_at = 0, 0.0
        while item := self._items.get():
            self._call_listener(*item)
            if missed_count := self._dropped_count - reported_count:
                reported_count += missed_count
                self._call_listener(ClientEvent("overflow", time.time(), dropped_count=missed_count), None)
            if (is_empty := self._items.empty()) or time.monotonic() >= yield_at:
                time.sleep(BATCH_DELAY if is_empty else 0)
                yield_at = time.monotonic() + MAX_BUSY_TIME

    def _call_listener(self, event: ClientEvent, context: contextvars.Context | None) -> None:
        try:
            # A context admits one thread at a time, and each listener has its own.
            (context.copy() if context else contextvars.Context()).run(self._listener, event)
        except BaseException as error:
            if not self._has_logged_failure:
                self._has_logged_failure = True
                log_error("A client's listener has failed; later failures are not logged", error=error)


class Observation:
    """Reports one acquisition and its grant, in a copy of the context that starts it."""

    def __init__(self, queues: Sequence[EventQueue], names: LockNames) -> None:
        self._queues, self._context, self._namespace = queues, contextvars.copy_context(), names.namespace
        self._paths = tuple(f"{names.namespace}/{name}" for name in (names.name, *names.additional_names))
        self._token = 0
        self._started_at = read_clock()
        """The start of the wait, and later of the hold."""

    def report_grant(self, token: int) -> None:
        self._token = token
        self._post_event("acquisition", "granted", None)

    def report_failure(self, error: MeridianError) -> None:
        self._post_event("acquisition", "canceled" if isinstance(error, NotHeldError) else error.code.lower(), error)

    def report_end(self, cause: MeridianError, *, is_past_deadline: bool) -> None:
        """Only the first call counts."""
        if isinstance(cause, NotHeldError | ClosedError):
            self._post_event("release", "closed" if isinstance(cause, ClosedError) else "released", None)
        else:
            self._post_event("loss", "deadline" if is_past_deadline else "revoked", cause)
        self._queues = ()

    def _post_event(self, kind: EventKind, outcome: str, error: MeridianError | None) -> None:
        started_at, self._started_at = self._started_at, read_clock()
        duration = self._started_at - started_at
        event = ClientEvent(kind, time.time(), duration, self._namespace, outcome, error, self._paths, self._token)
        for event_queue in self._queues:
            event_queue.post_event(event, self._context)


class Telemetry:
    """The listeners of one client."""

    def __init__(self) -> None:
        self.queues: tuple[EventQueue, ...] = ()

    def add_listener(self, listener: ClientListener) -> None:
        if not callable(listener) or inspect.iscoroutinefunction(listener):
            raise InvalidArgumentError(f"listener ({listener!r}) must be a function that is not async")
        self.queues += (EventQueue(listener),)

    def post_event(self, event: ClientEvent) -> None:
        for event_queue in self.queues:
            event_queue.post_event(event)

    async def close(self) -> None:
        """Waits briefly for the remaining events."""
        queues, self.queues, deadline = self.queues, (), read_clock() + FLUSH_TIMEOUT
        for event_queue in queues:
            event_queue.close()
        for event_queue in queues:
            while event_queue.thread.is_alive() and read_clock() < deadline:  # noqa: ASYNC110 - A join would block.
                await asyncio.sleep(BATCH_DELAY)
