"""Session commands, and the ones among them that free locks."""

import asyncio
from abc import abstractmethod

from meridian._core.attachment import Attachment
from meridian._core.call import Call, settle_future
from meridian._generated import wire_pb2 as wire
from meridian._wire import create_response_error
from meridian.errors import MeridianError

_UNEXECUTED_STATUSES = (wire.STATUS_NOT_FOUND, wire.STATUS_PERMISSION_DENIED, wire.STATUS_INVALID_ARGUMENT)
"""Their causes, such as a gateway's stale directory, may pass while the attachment lives."""


class Command(Call):
    """A call on an attachment."""

    def __init__(self, attachment: Attachment, request: wire.Request) -> None:
        super().__init__(attachment.channel)
        self.attachment, self.request = attachment, request
        self._sent_incarnation = 0

    @abstractmethod
    def handle_outcome(self, response: wire.Response) -> None:
        """Takes a response after which the attachment is still valid."""

    def build_request(self) -> wire.Request:
        self._sent_incarnation = self.attachment.incarnation
        self.request.ClearField("attach")
        return self.attachment.address_request(self.request)

    def handle_response(self, response: wire.Response, sent_at: float) -> None:
        attachment = self.attachment
        if not attachment.check_deadline():
            return
        is_ambiguous_expiry = (
            response.status == wire.STATUS_SESSION_EXPIRED and self._sent_incarnation != attachment.incarnation
        )
        if is_ambiguous_expiry or attachment.has_earlier_incarnation(response):
            self.schedule_retry()
            return
        attachment.apply_response(response, sent_at)
        if attachment.check_deadline():
            self.handle_outcome(response)


class Cleanup(Command):
    """A RELEASE, CANCEL or CLOSE_SESSION.

    It is sent until it is answered or the attachment ends, even after its result has reported an error.
    """

    def __init__(self, attachment: Attachment, request: wire.Request) -> None:
        super().__init__(attachment, request)
        self._result: asyncio.Future[None] = self.channel.loop.create_future()
        self._successor_error: MeridianError | None = None

    def start(self) -> asyncio.Future[None]:
        if self.attachment.end_cause:
            self._complete(self.attachment.end_cause)
        else:
            self.attachment.dependents[self] = None
            self.transmit()
        return self._result

    def handle_outcome(self, response: wire.Response) -> None:
        deferred = self.attachment.deferred_cleanups
        if self in deferred:
            del deferred[self]
            for other in deferred:
                other.transmit()
            deferred.clear()
        if response.status == wire.STATUS_OK:
            self._complete(self._successor_error)
        elif response.status in _UNEXECUTED_STATUSES and self.request.operation != wire.OPERATION_CLOSE_SESSION:
            settle_future(self._result, create_response_error(response))
            self.park()
            self.attachment.rejected_cleanups[self] = None
        elif self.request.successor:
            # The lock is still held, but its grant cannot become valid again.
            self._successor_error, self.request.successor = create_response_error(response), ""
            self.transmit()
        else:
            self._complete(create_response_error(response))

    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        # During an outage every failed acquisition adds a cleanup, so the first retries for all.
        settle_future(self._result, error)
        self.attachment.deferred_cleanups[self] = None
        if next(iter(self.attachment.deferred_cleanups)) is not self:
            self.park()

    def handle_attachment_end(self, cause: MeridianError) -> None:
        self._complete(cause)

    def handle_session_close(self, cause: MeridianError) -> None:
        """The cleanup continues, so that a release still reaches its successor."""

    def _complete(self, error: MeridianError | None) -> None:
        self.finish()
        self.attachment.rejected_cleanups.pop(self, None)
        self.attachment.dependents.pop(self, None)
        settle_future(self._result, error)
