"""The call that repeats an elector's declaration and fetches its assignment."""

import asyncio
import hashlib
import math
from typing import Protocol

from meridian._clock import system_random
from meridian._core.call import Call, settle_future
from meridian._core.channel import Channel
from meridian._core.namespace_session import is_foreign_session
from meridian._generated import wire_pb2 as wire
from meridian._generated.election_pb2 import ElectionAssignment, ElectionSetPoll
from meridian._wire import LockNames, create_response_error
from meridian.errors import MeridianError

MAX_UPLOAD_DELAY = 0.1
"""Bounds the random wait after needs_elections, in which another member may send the same list."""
REJECTED_POLL_DELAY = 1.0


class Member(Protocol):
    def describe_state(self, poll: ElectionSetPoll) -> None: ...
    def handle_list_accepted(self) -> None: ...
    def handle_poll_answer(self, has_sent_leaving: bool, assignment: ElectionAssignment | None) -> None: ...
    def stop(self, cause: MeridianError | None) -> None: ...


class Poll(Call):
    """Polls until it is finished, with one request in flight."""

    def __init__(self, channel: Channel, member: Member, names: LockNames, declaration: ElectionSetPoll) -> None:
        super().__init__(channel)
        self.elections: list[str] = []
        self.indexes: dict[str, int] = {}
        self._accepted_elections = self.elections
        self._member, self._names, self._declaration = member, names, declaration
        declaration.member_id = system_random.randrange(2**63)
        self._assignment: ElectionAssignment | None = None
        self._pending_changes: list[asyncio.Future[None]] = []
        self._sent = ElectionSetPoll()
        self._unknown_digest_count = 0
        self._has_joined = False
        self._next_poll_at = math.inf
        self._idle_timer: asyncio.TimerHandle | None = None
        """Set while no poll is in flight."""
        channel.listeners.append(self)

    def set_elections(self, elections: list[str]) -> asyncio.Future[None]:
        """Polls with a sorted list. The result is the planner's first answer."""
        self._replace_list(elections)
        self._pending_changes.append(result := self.channel.loop.create_future())
        self.transmit()
        return result

    def send_within(self, delay: float) -> None:
        """Makes a new poll start after at most delay, or after the reply to the one in flight."""
        poll_at = self.channel.loop.time() + delay
        if poll_at < self._next_poll_at:
            self._next_poll_at = poll_at
            if self._idle_timer:
                self._schedule_poll(delay)

    def stop(self, cause: MeridianError) -> None:
        self.finish()
        self.channel.listeners.remove(self)
        self._settle_changes(cause)

    def park(self) -> None:
        super().park()
        if self._idle_timer:
            self._idle_timer.cancel()
            self._idle_timer = None

    def build_request(self) -> wire.Request:
        namespace, name, _ = self._names
        request = wire.Request(
            operation=wire.OPERATION_POLL_ELECTION_SET, namespace=namespace, name=name, election_set=self._declaration
        )
        poll = request.election_set
        self._member.describe_state(poll)
        if self._assignment:
            poll.assignment_version = self._assignment.version
        if self._unknown_digest_count >= 2:
            poll.elections.extend(self.elections)
        self._sent, self._next_poll_at = poll, math.inf
        return request

    def handle_response(self, response: wire.Response, sent_at: float) -> None:
        reply = response.election_set
        if is_foreign_session(response):  # The namespace session ends at its next renewal.
            self._schedule_poll(REJECTED_POLL_DELAY)
            return
        if response.status == wire.STATUS_FAILED_PRECONDITION and self._has_joined:
            self._settle_changes(create_response_error(response))
            self._schedule_poll(0 if self._replace_list(self._accepted_elections) else REJECTED_POLL_DELAY)
        elif response.status != wire.STATUS_OK:
            self.handle_fatal_error(create_response_error(response))
            return
        elif reply.needs_elections:
            self._unknown_digest_count += 1
            self._schedule_poll(0 if self._unknown_digest_count == 2 else system_random.uniform(0, MAX_UPLOAD_DELAY))
        else:
            self._has_joined, self._unknown_digest_count = True, 0
            if reply.HasField("assignment"):
                self._assignment = reply.assignment
            if self._accepted_elections is not self.elections:
                self._accepted_elections = self.elections
                self._member.handle_list_accepted()
            self._settle_changes(None)
            self._schedule_poll(reply.poll_after_ms / 1000)
        self._member.handle_poll_answer(self._sent.leaving, self._assignment)

    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        """An elector waits through outages."""

    def handle_fatal_error(self, error: MeridianError) -> None:
        self._member.stop(error)

    def handle_connect(self) -> None:
        """The channel sends the poll again."""

    def handle_event(self, event: wire.Response) -> None:
        is_changed = event.event == wire.EVENT_ASSIGNMENT_CHANGED and event.session_id == self._declaration.member_id
        if is_changed or (event.event == wire.EVENT_RESYNC and not event.acquire_id):
            self.send_within(0)

    def _replace_list(self, elections: list[str]) -> bool:
        """Returns whether elections differs from the current list."""
        digest = hashlib.sha256("\0".join([*elections, ""]).encode()).digest()
        if digest == self._declaration.elections_digest:
            return False
        self.elections, self._assignment, self._unknown_digest_count = elections, None, 0
        self.indexes = {name: index for index, name in enumerate(elections)}
        self._declaration.member_id += 1
        self._declaration.elections_digest = digest
        return True

    def _schedule_poll(self, delay: float) -> None:
        self.park()
        self._next_poll_at = min(self._next_poll_at, self.channel.loop.time() + delay)
        self._idle_timer = self.channel.loop.call_at(self._next_poll_at, self.transmit)

    def _settle_changes(self, error: MeridianError | None) -> None:
        while self._pending_changes:
            settle_future(self._pending_changes.pop(), error)
