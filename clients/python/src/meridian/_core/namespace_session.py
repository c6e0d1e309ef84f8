"""A session's state in one namespace."""

import asyncio
import math
import time
from dataclasses import dataclass, replace
from typing import Protocol

from meridian._clock import read_clock, system_random
from meridian._core.call import Call
from meridian._core.channel import Channel
from meridian._core.deadline import EXPIRY_MARGIN, Deadline
from meridian._core.gap_repair import GapRepair, RepeatableWaiter
from meridian._core.reserved_time import compute_reserved_time, estimate_lease
from meridian._fork import create_fork_error
from meridian._generated import wire_pb2 as wire
from meridian._wire import get_error_reason
from meridian.errors import LockLostError, MeridianError

RENEWALS_PER_TTL = 5
MIN_REMOTE_ROUND_TRIP = 0.05
REMOTE_RENEWALS_PER_TTL = 8
"""Applies if no request was answered within MIN_REMOTE_ROUND_TRIP, to leave time for round trips in an interruption."""
LOCAL_RESUMPTION_TIME = 0.2
"""What a nearer owner needs instead: two round trips, MIN_RENEWAL_INTERVAL and the margin of a deadline."""
MAX_WAITING_RENEWAL_INTERVAL = 2.0
"""Bounds the time until a waiter learns that it has missed an event."""
ALIGNED_TIMES_PER_INTERVAL = 20
MIN_RENEWAL_INTERVAL = 0.05
_STATUSES_WITH_VALIDITY = (wire.STATUS_OK, wire.STATUS_QUEUED, wire.STATUS_LOCKED, wire.STATUS_NOT_HELD)


def is_foreign_session(response: wire.Response) -> bool:
    """Returns whether the connection's identity has changed since the namespace session was opened."""
    return get_error_reason(response) == wire.ERROR_REASON_FOREIGN_SESSION


@dataclass(frozen=True)
class SessionSettings:
    ttl_ms: int
    label: str
    release_on_exit: bool


class Dependent(Protocol):
    """A grant or an unfinished command."""

    def handle_namespace_session_end(self, cause: MeridianError) -> None: ...
    def handle_session_close(self, cause: MeridianError) -> None:
        """Runs before CLOSE_SESSION is sent."""


class Waiter(RepeatableWaiter, Protocol):
    """An acquisition that may be in a queue."""

    def accept_grant(self, granted: wire.Response) -> None: ...


class NamespaceSessionOwner(Protocol):
    def allow_ttl_reduction(self) -> None: ...
    def handle_ttl_rejection(self, namespace_session: "NamespaceSession", max_ttl: float) -> None: ...
    def handle_renewal_due(self, namespace_session: "NamespaceSession") -> None: ...
    def remove_namespace_session(self, namespace_session: "NamespaceSession") -> None: ...


class RenewalSchedule:
    """The renewal times of a client. Its namespace sessions share them, so that they renew in one request."""

    def __init__(self) -> None:
        self.last_command_at = 0.0
        self._phase = system_random.random()

    def get_delay(self, interval: float, remaining: float) -> float:
        """Returns the time until the next periodic renewal, or a third of remaining if that is shorter."""
        now = read_clock()
        delay = interval - (now + self._phase * interval) % interval
        if now - self.last_command_at >= interval:
            # Quiet clients round up on the wall clock, so that their renewals share one wake-up of a gateway.
            delay += -(time.time() + delay) % (interval / ALIGNED_TIMES_PER_INTERVAL)
        return min(delay, max(remaining / 3, MIN_RENEWAL_INTERVAL))


class NamespaceSession:
    """Implements the sections Namespace sessions and Deadlines of docs/design/protocol.md."""

    def __init__(
        self,
        channel: Channel,
        schedule: RenewalSchedule,
        owner: NamespaceSessionOwner,
        namespace: str,
        settings: SessionSettings,
    ) -> None:
        self.channel, self.namespace, self.ttl = channel, namespace, settings.ttl_ms / 1000
        self.session_id = system_random.randrange(1, 2**64)
        self.incarnation = 0
        """0 until a response confirms the namespace session."""
        self.deadline = Deadline()
        self.end_cause: MeridianError | None = None
        self.has_lost_locks = False
        """Whether it ended with a grant, or with a command other than a waiting acquisition."""
        self.throttle: tuple[float, MeridianError] | None = None
        """Until that instant, new acquisitions get that error locally, so that they do not delay renewals."""
        self.dependents: dict[Dependent, None] = {}
        self.close_delays: list[asyncio.Future[None]] = []
        """One for each grant that the session's close has ended. It completes when that grant is released."""
        self.hold_cancellations: set[Call] = set()
        """The unanswered CANCELs of acquisitions with a minimum hold, which an earlier CLOSE_SESSION would keep."""
        self.waiting_close: Call | None = None
        """The CLOSE_SESSION that waits for them."""
        self.waiters: dict[int, Waiter] = {}
        """Keyed by acquire ID."""
        self.deferred_cleanups: dict[Call, None] = {}
        """The cleanups that found the owner unavailable. Only the first retries."""
        self.rejected_cleanups: dict[Call, None] = {}
        """The cleanups to send again after a successful renewal, which would otherwise keep their locks held."""
        self._schedule, self._owner, self._settings = schedule, owner, settings
        self._attach = wire.Attach(nonce=system_random.getrandbits(64), ttl_ms=settings.ttl_ms, label=settings.label)
        self._renew_at = self._min_round_trip = math.inf
        self._extended_at = read_clock()
        self._longest_validity = self._abandon_at = 0.0
        """The latter is the deadline without the reserved time."""
        self._notification_count = 0
        self._gap_repair = GapRepair(channel, self.waiters)
        self._timer: asyncio.TimerHandle = channel.loop.call_later(self.ttl / RENEWALS_PER_TTL, self.run_maintenance)

    def read_end_cause(self) -> MeridianError | None:
        """Reads the clock, and returns why the namespace session is no longer valid. Any thread may call it."""
        if self.deadline.get_remaining() > 0 or self.end_cause:
            return self.end_cause
        if self.channel.fork_detector.is_in_child:
            return create_fork_error()
        return LockLostError("the session was not renewed before its deadline")

    def check_deadline(self) -> bool:
        """Reads the clock, ends the namespace session if no time is left, and returns whether it is still valid."""
        if cause := self.read_end_cause():
            self.end(cause)
        return self.end_cause is None

    def is_nearly_expired(self, validity_ms: int) -> bool:
        """Returns whether so little of validity_ms is left that a new grant might end before its first renewal."""
        return self.deadline.get_remaining() < min(validity_ms / 1000, self.ttl) / RENEWALS_PER_TTL

    def end(self, cause: MeridianError) -> None:
        """Does not close the namespace session: the application may rely on the deadline while it stops."""
        if self.end_cause:
            return
        self.end_cause = cause
        self.has_lost_locks = self.incarnation != 0 and len(self.dependents) > len(self.waiters)
        self.send_binding()
        self._send_abandonment()
        self._timer.cancel()
        self._owner.remove_namespace_session(self)
        for dependent in list(self.dependents):
            if dependent in self.dependents:
                dependent.handle_namespace_session_end(cause)

    def abandon(self, cause: MeridianError) -> None:
        """Like end, but a host agent keeps its binding, because an exit proves that the work has stopped."""
        self._settings = replace(self._settings, release_on_exit=False)
        self.end(cause)

    def address_request(self, request: wire.Request) -> wire.Request:
        """Sets the fields that make request a command of this namespace session."""
        self._schedule.last_command_at = read_clock()
        if not self.deadline.is_started:
            self.deadline.start(self.ttl)
            self.send_binding()
        request.namespace, request.session_id, request.incarnation = self.namespace, self.session_id, self.incarnation
        if self.incarnation == 0:
            request.attach.CopyFrom(self._attach)
            request.attach.directory_log_id, request.attach.directory_index = self.channel.directory_position
        return request

    def send_binding(self) -> None:
        """Binds the namespace session to this process at the host agent, or unbinds it if it has ended."""
        if self._settings.release_on_exit and self.channel.process_name and self.deadline.is_started:
            request = wire.Request(
                operation=wire.OPERATION_BIND_SESSION, namespace=self.namespace, session_id=self.session_id
            )
            if not self.end_cause:
                request.MergeFrom(wire.Request(process=self.channel.process_name, attach=self._attach))
                request.process.is_sole_worker = True
            self.channel.send_request(request)

    def has_earlier_incarnation(self, response: wire.Response) -> bool:
        """Commands that were sent with attach can create several incarnations in turn."""
        return 0 < response.incarnation < self.incarnation

    def apply_response(self, response: wire.Response, sent_at: float) -> None:
        """Applies the response to a session command."""
        if response.status == wire.STATUS_SESSION_EXPIRED or is_foreign_session(response):
            self.end(LockLostError("the session has expired or was revoked"))
        has_validity = response.status in _STATUSES_WITH_VALIDITY
        is_confirmation = self.incarnation == 0
        if is_confirmation:
            if get_error_reason(response) == wire.ERROR_REASON_TTL_TOO_LONG:
                self._owner.handle_ttl_rejection(self, response.max_ttl_ms / 1000)
            if not has_validity:
                return
            self._owner.allow_ttl_reduction()
            self.incarnation = response.incarnation
        if self._check_incarnation(response) and has_validity:
            self._extend_deadline(sent_at, response.validity_ms)
            if is_confirmation:
                # The validity has run since the request, whose response may have waited for a secondary.
                max_delay = max(sent_at + self.ttl / RENEWALS_PER_TTL - read_clock(), 0)
                self.schedule_renewal(min(self._get_renewal_delay(), max_delay))

    def handle_renewal(self, renewal: int, sent_at: float, validity_ms: int) -> None:
        """Applies this namespace session's element of Response.renewals."""
        if renewal == 0:
            self.end(LockLostError("the session has expired or was revoked"))
        if not self.check_deadline():
            return
        self._extend_deadline(sent_at, validity_ms)
        self._record_notifications(renewal - 1, 0)
        for cleanup in self.rejected_cleanups:
            cleanup.transmit()
        self.rejected_cleanups.clear()

    def handle_waiter_event(self, event: wire.Response) -> None:
        """Takes a grant, or answers a probe, which has no token."""
        if not self.check_deadline() or self.has_earlier_incarnation(event):
            return
        is_confirmed = self.incarnation != 0
        if is_confirmed and not self._check_incarnation(event):
            return
        if is_confirmed:
            self._record_notifications(event.notification_count, 1)
        self._gap_repair.remove_waiter(event.acquire_id)
        if waiter := self.waiters.get(event.acquire_id):
            # An event has no validity, so an unconfirmed namespace session needs a response.
            if is_confirmed and event.token:
                waiter.accept_grant(event)
            else:
                waiter.transmit()

    def schedule_renewal(self, delay: float) -> None:
        """Makes the next renewal happen within delay."""
        if self.incarnation and not self.end_cause:
            self._renew_at = min(self._renew_at, read_clock() + delay)
            self._schedule_maintenance()

    def record_waiter(self) -> None:
        """Follows the answer QUEUED."""
        if self._renew_at > read_clock() + MAX_WAITING_RENEWAL_INTERVAL:
            self.schedule_renewal(MAX_WAITING_RENEWAL_INTERVAL)

    def run_maintenance(self) -> None:
        """Ends or renews the namespace session if that is due."""
        now = read_clock()
        # An idle namespace session is not renewed. It ends while its next command would still have time to be answered.
        if not (self.dependents or self.close_delays) and now - self._extended_at >= self.ttl / RENEWALS_PER_TTL:
            self.end(LockLostError("the session was idle"))
        if not self.check_deadline():
            return
        if now >= self._renew_at:
            self._renew_at = now + self._get_renewal_delay()
            if self.dependents:
                self._owner.handle_renewal_due(self)
        self._schedule_maintenance()

    def _send_abandonment(self) -> None:
        """Keeps the renewals whose responses did not arrive before the deadline from prolonging the locks."""
        is_past_deadline = self.deadline.get_remaining() == 0 and not self.channel.fork_detector.is_in_child
        if self.incarnation and self.dependents and is_past_deadline:
            request = wire.Request(operation=wire.OPERATION_ABANDON_SESSION, namespace=self.namespace)
            request.session_id, request.incarnation = self.session_id, self.incarnation
            if (reserved_time := self._abandon_at - read_clock()) > 0:  # The server would take that for the deadline.
                self.channel.loop.call_later(reserved_time, self.channel.send_request, request)
            else:
                self.channel.send_request(request)

    def _get_renewal_delay(self) -> float:
        interval, longest = self.ttl / REMOTE_RENEWALS_PER_TTL, self.ttl / RENEWALS_PER_TTL
        if self._min_round_trip < MIN_REMOTE_ROUND_TRIP:
            interval = max(interval, longest - longest / ALIGNED_TIMES_PER_INTERVAL - LOCAL_RESUMPTION_TIME)
        if self.waiters:
            interval = min(interval, MAX_WAITING_RENEWAL_INTERVAL)
        return self._schedule.get_delay(interval, self.deadline.get_remaining())

    def _schedule_maintenance(self) -> None:
        delay = self._renew_at - read_clock() if self.incarnation else self.ttl / RENEWALS_PER_TTL
        self._timer.cancel()
        self._timer = self.channel.loop.call_later(min(delay, self.deadline.get_remaining()), self.run_maintenance)

    def _check_incarnation(self, response: wire.Response) -> bool:
        if self.incarnation == 0 or response.incarnation not in (0, self.incarnation):
            self.end(LockLostError("the server has a different incarnation of the session"))
        return self.end_cause is None

    def _extend_deadline(self, sent_at: float, validity_ms: int) -> None:
        self._extended_at = max(self._extended_at, sent_at)
        self._min_round_trip = min(self._min_round_trip, read_clock() - sent_at)
        validity = min(validity_ms / 1000, self.ttl)
        self._longest_validity = max(self._longest_validity, validity)
        self._abandon_at = max(self._abandon_at, sent_at + validity - EXPIRY_MARGIN)
        lease = estimate_lease(validity, self._longest_validity)
        self.deadline.extend(sent_at + validity - compute_reserved_time(lease, read_clock() - sent_at))

    def _record_notifications(self, count: int, delivered_count: int) -> None:
        """Takes the server's count from a message that delivers delivered_count notifications, and repairs any gap."""
        if count > self._notification_count + delivered_count:
            self._gap_repair.record_gap()
        self._notification_count = max(self._notification_count, count)
