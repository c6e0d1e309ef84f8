"""Batched renewals."""

import math
import time
from collections import defaultdict

from meridian._clock import add_jitter, read_clock
from meridian._core.channel import Channel
from meridian._core.namespace_session import NamespaceSession, RenewalSchedule
from meridian._generated import wire_pb2 as wire
from meridian.errors import LockLostError, MeridianError
from meridian.events import ClientEvent

MAX_SESSIONS_PER_RENEWAL = 8192
BATCH_WINDOW = 0.002
"""How long a due renewal waits to share a request with others."""
MAX_RETRY_DELAY = 0.5
RETRIES_PER_TTL = 20
SUSPEND_CHECK_INTERVAL = 0.25
MIN_DETECTED_SUSPEND = 0.005


class Renewer:
    """Renews a client's namespace sessions, and routes events to them."""

    def __init__(self, channel: Channel) -> None:
        self.namespace_sessions: dict[int, NamespaceSession] = {}
        """Those that have not ended, by session ID."""
        self.schedule = RenewalSchedule()
        self._channel = channel
        self._due_by_namespace: defaultdict[str, list[NamespaceSession]] = defaultdict(list)
        self._suspended_time = -math.inf
        self._detect_suspend()
        channel.listeners.append(self)

    def close(self, cause: MeridianError) -> None:
        self._suspend_timer.cancel()
        for namespace_session in list(self.namespace_sessions.values()):
            namespace_session.abandon(cause)

    def enqueue_renewal(self, namespace_session: NamespaceSession) -> None:
        if not self._due_by_namespace:
            self._channel.loop.call_later(BATCH_WINDOW, self._send_due_renewals)
        self._due_by_namespace[namespace_session.namespace].append(namespace_session)

    def handle_connect(self) -> None:
        for namespace_session in self.namespace_sessions.values():
            namespace_session.send_binding()
            namespace_session.schedule_renewal(0)

    def handle_event(self, event: wire.Response) -> None:
        if event.event == wire.EVENT_GRANTED or (event.event == wire.EVENT_RESYNC and event.acquire_id):
            if namespace_session := self.namespace_sessions.get(event.session_id):
                namespace_session.handle_waiter_event(event)
        elif event.event == wire.EVENT_RESYNC:
            for namespace_session in self.namespace_sessions.values():
                if namespace_session.waiters:
                    namespace_session.schedule_renewal(0)

    def _detect_suspend(self) -> None:
        """The event loop's timers stop while the system is suspended, so they are set again afterwards."""
        loop = self._channel.loop
        self._suspend_timer = loop.call_later(SUSPEND_CHECK_INTERVAL, self._detect_suspend)
        suspended_time = read_clock() - loop.time()
        if suspended_time - self._suspended_time > MIN_DETECTED_SUSPEND:
            self._suspended_time = suspended_time
            for namespace_session in list(self.namespace_sessions.values()):
                namespace_session.run_maintenance()

    def _send_due_renewals(self) -> None:
        for namespace, due in self._due_by_namespace.items():
            if self._channel.telemetry.queues:
                lowest_remaining = min(namespace_session.deadline.get_remaining() for namespace_session in due)
                self._channel.telemetry.post_event(ClientEvent("renewal", time.time(), lowest_remaining, namespace))
            for start in range(0, len(due), MAX_SESSIONS_PER_RENEWAL):
                self._send_renewal(namespace, due[start : start + MAX_SESSIONS_PER_RENEWAL])
        self._due_by_namespace.clear()

    def _send_renewal(self, namespace: str, batch: list[NamespaceSession]) -> None:
        """A renewal is never sent again: later ones overlap it, and each response counts from its own send time."""

        def handle_response(response: wire.Response, sent_at: float) -> None:
            self._channel.remove_handler(request_id)
            timer.cancel()
            renewals = response.renewals if response.status == wire.STATUS_OK else ()
            jitter = add_jitter(1)
            for index, namespace_session in enumerate(batch):
                if response.sessions_lost:
                    namespace_session.end(LockLostError(response.message))
                elif index < len(renewals):
                    namespace_session.handle_renewal(renewals[index], sent_at, response.validity_ms)
                else:
                    retry_delay = min(namespace_session.ttl / RETRIES_PER_TTL, MAX_RETRY_DELAY)
                    namespace_session.schedule_renewal(jitter * retry_delay)

        request = wire.Request(
            operation=wire.OPERATION_RENEW,
            namespace=namespace,
            session_ids=[namespace_session.session_id for namespace_session in batch],
            incarnations=[namespace_session.incarnation for namespace_session in batch],
        )
        request_id = self._channel.send_request(request, handle_response)
        # After the longest TTL, a response could extend no deadline.
        longest_ttl = max(namespace_session.ttl for namespace_session in batch)
        timer = self._channel.loop.call_later(longest_ttl, self._channel.remove_handler, request_id)
