"""Session commands, and the ones among them that free locks."""

import asyncio
from abc import abstractmethod

from meridian._core.call import Call, settle_future
from meridian._core.namespace_session import NamespaceSession
from meridian._generated import wire_pb2 as wire
from meridian._wire import create_response_error
from meridian.errors import MeridianError

_UNEXECUTED_STATUSES = (wire.STATUS_NOT_FOUND, wire.STATUS_PERMISSION_DENIED, wire.STATUS_INVALID_ARGUMENT)
"""Their causes, such as a gateway's stale directory, may pass while the namespace session lives."""


class Command(Call):
    """A call on a namespace session."""

    def __init__(self, namespace_session: NamespaceSession, request: wire.Request) -> None:
        super().__init__(namespace_session.channel)
        self.namespace_session, self.request = namespace_session, request
        self._sent_incarnation = 0

    @abstractmethod
    def handle_outcome(self, response: wire.Response) -> None:
        """Takes a response after which the namespace session is still valid."""

    def build_request(self) -> wire.Request:
        self._sent_incarnation = self.namespace_session.incarnation
        self.request.ClearField("attach")
        return self.namespace_session.address_request(self.request)

    def handle_response(self, response: wire.Response, sent_at: float) -> None:
        namespace_session = self.namespace_session
        if not namespace_session.check_deadline():
            return
        is_ambiguous_expiry = (
            response.status == wire.STATUS_SESSION_EXPIRED and self._sent_incarnation != namespace_session.incarnation
        )
        if is_ambiguous_expiry or namespace_session.has_earlier_incarnation(response):
            self.schedule_retry()
            return
        namespace_session.apply_response(response, sent_at)
        if namespace_session.check_deadline():
            self.handle_outcome(response)


class Cleanup(Command):
    """A RELEASE, CANCEL or CLOSE_SESSION.

    It is sent until it is answered or the namespace session ends, even after its result has reported an error.
    """

    def __init__(self, namespace_session: NamespaceSession, request: wire.Request) -> None:
        super().__init__(namespace_session, request)
        self._result: asyncio.Future[None] = self.channel.loop.create_future()
        self._successor_error: MeridianError | None = None

    def start(self, *, ends_hold: bool = False) -> asyncio.Future[None]:
        """ends_hold is for the CANCEL of an acquisition with a minimum hold."""
        namespace_session = self.namespace_session
        if namespace_session.end_cause:
            self._complete(namespace_session.end_cause)
            return self._result
        namespace_session.dependents[self] = None
        if ends_hold:
            namespace_session.hold_cancellations.add(self)
        if self.request.operation == wire.OPERATION_CLOSE_SESSION and namespace_session.hold_cancellations:
            namespace_session.waiting_close = self
        else:
            self.transmit()
        return self._result

    def handle_outcome(self, response: wire.Response) -> None:
        deferred = self.namespace_session.deferred_cleanups
        if self in deferred:
            del deferred[self]
            for other in deferred:
                other.transmit()
            deferred.clear()
        self.namespace_session.hold_cancellations.discard(self)
        if (close := self.namespace_session.waiting_close) and not self.namespace_session.hold_cancellations:
            self.namespace_session.waiting_close = None
            close.transmit()
        if response.status == wire.STATUS_OK:
            self._complete(self._successor_error)
        elif self.request.successor:
            # The lock is still held, but its grant cannot become valid again.
            self._successor_error, self.request.successor = create_response_error(response), ""
            self.transmit()
        elif response.status in _UNEXECUTED_STATUSES and self.request.operation != wire.OPERATION_CLOSE_SESSION:
            settle_future(self._result, create_response_error(response))
            self.park()
            self.namespace_session.rejected_cleanups[self] = None
        else:
            self._complete(create_response_error(response))

    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        # During an outage every failed acquisition adds a cleanup, so the first retries for all.
        settle_future(self._result, error)
        if isinstance(close := self.namespace_session.waiting_close, Cleanup):
            settle_future(close._result, error)
        self.namespace_session.deferred_cleanups[self] = None
        if next(iter(self.namespace_session.deferred_cleanups)) is not self:
            self.park()

    def handle_namespace_session_end(self, cause: MeridianError) -> None:
        self._complete(cause)

    def handle_session_close(self, cause: MeridianError) -> None:
        """The cleanup continues, so that a release still reaches its successor."""

    def _complete(self, error: MeridianError | None) -> None:
        self.finish()
        self.namespace_session.rejected_cleanups.pop(self, None)
        self.namespace_session.dependents.pop(self, None)
        settle_future(self._result, error)
