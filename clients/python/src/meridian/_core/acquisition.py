"""Acquiring locks."""

import asyncio
from collections.abc import Callable

from meridian._clock import add_jitter, read_clock
from meridian._core.call import UNAVAILABLE_TIMEOUT, settle_future
from meridian._core.command import Cleanup, Command
from meridian._core.grant import Grant
from meridian._core.namespace_session import NamespaceSession
from meridian._core.telemetry import Observation
from meridian._generated import wire_pb2 as wire
from meridian._wire import EXCLUSIVE, LockNames, Mode, create_response_error
from meridian.errors import ClosedError, MeridianError, NotHeldError, ResourceExhaustedError, UnavailableError

ANY_INCARNATION = 2**63 - 1
"""Makes a group below format version 5 reject a CANCEL, which it would count as a renewal."""


class Acquisition(Command):
    """One attempt to acquire locks. It restarts on a new namespace session if its namespace session ends."""

    def __init__(
        self,
        get_namespace_session: Callable[[str], NamespaceSession],
        names: LockNames,
        value: bytes,
        *,
        wait: bool,
        wait_for_availability: bool,
        min_hold_ms: int = 0,
        mode: Mode = EXCLUSIVE,
    ) -> None:
        namespace_session = get_namespace_session(names.namespace)
        self._names, self._acquire_id = names, namespace_session.channel.allocate_id()
        super().__init__(namespace_session, self._create_request(wire.OPERATION_ACQUIRE))
        self.request.wait, self.request.value, self.request.min_hold_ms = wait, value, min_hold_ms
        self.request.shared, self.request.permits = self._mode = mode
        self._result: asyncio.Future[Grant] = self.channel.loop.create_future()
        self._get_namespace_session, self._wait_for_availability = get_namespace_session, wait_for_availability
        self._grant: Grant | None = None
        self._observation = Observation(queues, names) if (queues := self.channel.telemetry.queues) else None
        self._was_queued = self._is_last_request_queued = False
        """The latter says that the latest ACQUIRE was answered with QUEUED, so that no other can take effect."""
        self._first_expiry_at: float | None = None
        self._ended_session: NamespaceSession | None = None
        """Set while a restart cancels the transmissions on that namespace session, which may hold the lock."""

    async def run(self) -> Grant:
        """Returns the grant. If the task is canceled, the locks are freed, even if they had just been granted."""
        self._join_namespace_session()
        throttle = self.namespace_session.throttle
        if not throttle or (delay := throttle[0] - read_clock()) <= 0:
            self.transmit()
        elif self._wait_for_availability:
            self.schedule_retry(delay)
        else:
            self._abandon(throttle[1], needs_cancel=False)
        try:
            return await self._result
        except asyncio.CancelledError:
            if self._grant:
                self._grant._withdraw()
            elif not self.is_finished:
                self.handle_fatal_error(NotHeldError("the acquisition was canceled"))
            raise

    def accept_grant(self, granted: wire.Response) -> None:
        """Requires a confirmed namespace session whose deadline was just checked."""
        self.finish()
        self._leave_namespace_session()
        self._grant = Grant(
            self.namespace_session, self._names, granted.token, self._mode, granted.slot, self._observation
        )
        if self.request.min_hold_ms:
            self._grant._cancellation = self._create_request(wire.OPERATION_CANCEL)
        if self._observation:
            self._observation.report_grant(granted.token)
        if not self._result.cancelled():
            self._result.set_result(self._grant)

    def build_request(self) -> wire.Request:
        if not self._ended_session:
            self._is_last_request_queued = False
            return super().build_request()
        request = self._create_request(wire.OPERATION_CANCEL)
        request.existing_only = True
        request = self._ended_session.address_request(request)
        if self.request.wait and self._ended_session.has_lost_locks:
            request.incarnation = ANY_INCARNATION
        return request

    def handle_response(self, response: wire.Response, sent_at: float) -> None:
        if self._ended_session:
            self._ended_session, self.send_count = None, 0
            self.transmit()
        else:
            super().handle_response(response, sent_at)

    def handle_outcome(self, response: wire.Response) -> None:
        if response.status == wire.STATUS_OK and self.namespace_session.is_nearly_expired(response.validity_ms):
            self.transmit()
        elif response.status == wire.STATUS_OK:
            self.accept_grant(response)
        elif response.status == wire.STATUS_QUEUED:
            self._was_queued = self._is_last_request_queued = True
            self.park()
            self.namespace_session.record_waiter()
        else:
            # LOCKED covers all transmissions. Any other status covers only the last, and INVALID_ARGUMENT, which can
            # come from the owner, only the copy of it that a gateway happened to deliver.
            may_have_copies = self.send_count > 1 or response.status == wire.STATUS_INVALID_ARGUMENT
            needs_cancel = may_have_copies and response.status != wire.STATUS_LOCKED
            self._abandon(create_response_error(response), needs_cancel=needs_cancel)

    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        if are_sessions_lost:
            self._was_queued = False
        uncertain_count = self.send_count
        if isinstance(error, ResourceExhaustedError):
            uncertain_count -= 1  # The last transmission has no effect.
            self.namespace_session.throttle = (read_clock() + add_jitter(error.retry_after), error)
        if not self._wait_for_availability and not self._was_queued:
            self._abandon(error, needs_cancel=uncertain_count > 0)

    def waits_for_availability(self) -> bool:
        return self._wait_for_availability

    def handle_fatal_error(self, error: MeridianError) -> None:
        self._abandon(error, needs_cancel=self.send_count > 0)

    def handle_session_close(self, cause: MeridianError) -> None:
        # CLOSE_SESSION does the work of CANCEL, but keeps a minimum hold.
        self._abandon(cause, needs_cancel=self.request.min_hold_ms > 0 and self.send_count > 0)

    def handle_namespace_session_end(self, cause: MeridianError) -> None:
        is_past_deadline = self.namespace_session.deadline.get_remaining() == 0
        if is_past_deadline and self.send_count > 0 and not self._is_last_request_queued:
            self._ended_session = self._ended_session or self.namespace_session
        if is_past_deadline and not self._may_restart_after_expiry():
            error = UnavailableError("the namespace's owner repeatedly did not answer within the session's TTL")
            self._abandon(error, needs_cancel=False)
            return
        self._leave_namespace_session()
        try:
            self.namespace_session, self.send_count = self._get_namespace_session(self._names.namespace), 0
        except ClosedError as closed:
            self._abandon(closed, needs_cancel=False)
            return
        self._join_namespace_session()
        self.schedule_retry()

    def _may_restart_after_expiry(self) -> bool:
        """No restart can succeed while the round trip exceeds the session's TTL."""
        if self._was_queued or self._wait_for_availability:
            return True
        self._first_expiry_at = self._first_expiry_at or read_clock()
        return read_clock() - self._first_expiry_at < UNAVAILABLE_TIMEOUT

    def _create_request(self, operation: wire.Operation) -> wire.Request:
        _, name, others = self._names
        return wire.Request(operation=operation, acquire_id=self._acquire_id, name=name, additional_names=others)

    def _join_namespace_session(self) -> None:
        self.namespace_session.dependents[self] = None
        if self.request.wait:
            self.namespace_session.waiters[self._acquire_id] = self

    def _leave_namespace_session(self) -> None:
        self.namespace_session.dependents.pop(self, None)
        self.namespace_session.waiters.pop(self._acquire_id, None)

    def _abandon(self, error: MeridianError, *, needs_cancel: bool) -> None:
        """needs_cancel says that the server may have queued or granted the acquisition."""
        self.finish()
        self._leave_namespace_session()
        if self._observation:
            self._observation.report_failure(error)
        settle_future(self._result, error)
        if needs_cancel:
            cancellation = Cleanup(self.namespace_session, self._create_request(wire.OPERATION_CANCEL))
            cancellation.start(ends_hold=self.request.min_hold_ms > 0)
