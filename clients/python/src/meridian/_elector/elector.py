"""Following an election set's assignment."""

import asyncio
import contextlib
from collections.abc import Awaitable, Callable, Collection
from typing import Self

from meridian._core.call import settle_future
from meridian._core.grant import Grant
from meridian._core.session import ClientState, Session
from meridian._elector.campaign import CampaignState
from meridian._elector.config import ElectorConfig, sort_elections
from meridian._elector.pacer import MAX_STARTS_PER_ITERATION, Pacer
from meridian._elector.poll import Poll
from meridian._generated.election_pb2 import ElectionAssignment, ElectionSetPoll
from meridian._log import log_error
from meridian._tasks import create_detached_task
from meridian._wire import encode_value, parse_path
from meridian.errors import (
    ClosedError,
    HandoverError,
    InvalidArgumentError,
    LockLostError,
    MeridianError,
    NotFoundError,
    PermissionDeniedError,
    ShutdownTimeoutError,
)

REPORT_DELAY = 0.02
"""Lets one poll report a burst of grants or releases."""
DECLINE_DURATION = 1.0

CampaignCallback = Callable[[CampaignState], Awaitable[None]]
"""Runs one campaign. The elector never cancels it, and releases the election once it has returned."""


class ElectorState:
    """Whatever the assignment says, it releases an election only after its work has stopped or its grant has ended."""

    def __init__(
        self, client: ClientState, config: ElectorConfig, region: str, callback: CampaignCallback, has_threads: bool
    ) -> None:
        self._max_handler_count = config.max_handler_count if has_threads else None
        self._config, self._callback, self._loop = config, callback, client.channel.loop
        self._names, self._value = parse_path(config.set_path), encode_value(config.value)
        elections = sort_elections(self._names.name, config.elections, self._max_handler_count)
        self.session = Session(client, config.ttl, config.label, config.release_on_exit)
        self.result: asyncio.Future[None] = self._loop.create_future()
        self.term_pacer = Pacer()
        self._campaigns: dict[str, CampaignState] = {}
        self._declined: set[str] = set()
        self._unstarted: list[str] = []
        """The assigned elections whose campaigns wait for a later iteration."""
        self._next_start: asyncio.Handle | None = None
        self._is_leaving = False
        self._error: MeridianError | None = None
        declaration = ElectionSetPoll(label=config.label, weight=config.weight, priority=config.priority)
        declaration.in_preferred_region = bool(region) and region == config.preferred_region
        self._poll = Poll(client.channel, self, self._names, declaration)
        self.joined = self.set_elections(elections)

    def set_elections(self, elections: Collection[str]) -> asyncio.Future[None]:
        if self._is_leaving:
            raise ClosedError("the elector is closed")
        return self._poll.set_elections(sort_elections(self._names.name, elections, self._max_handler_count))

    def handle_list_accepted(self) -> None:
        self._unstarted = [election for election in self._unstarted if election in self._poll.indexes]
        for election, campaign in self._campaigns.items():
            if election not in self._poll.indexes:
                campaign.request_stop(HandoverError("the election was removed from the elector's list"))

    def leave(self) -> None:
        """Hands each election to the successor that the planner names."""
        if self._is_leaving:
            return
        self._is_leaving = True
        self._apply_assignment(ElectionAssignment())
        self._poll.send_within(0)
        self._loop.call_later(self._config.shutdown_timeout / 2, self.stop, None)
        self._loop.call_later(self._config.shutdown_timeout, self.abandon_session, self._config.shutdown_timeout)

    def stop(self, cause: MeridianError | None) -> None:
        """Ends all campaigns without waiting for the planner. cause becomes the result."""
        if self._poll.is_finished:
            return
        self.leave()
        self._error, cause = cause, cause or ClosedError("the elector is closed")
        self._poll.stop(cause)
        for campaign in self._campaigns.values():
            campaign.request_stop(cause)
        self._close_if_idle()

    async def wait_for_stop(self) -> None:
        await asyncio.wait([self.result])

    def describe_state(self, poll: ElectionSetPoll) -> None:
        declined = set(self._declined)
        for election, campaign in self._campaigns.items():
            if campaign.callback_task and campaign.callback_task.done():
                continue
            if campaign.grant and campaign.grant.is_valid():
                poll.leader_count += 1
            elif campaign.grant:
                declined.add(election)
        indexes = self._poll.indexes
        poll.declined_indexes.extend(sorted(indexes[name] for name in declined if name in indexes))
        poll.leaving = self._is_leaving
        if namespace_session := self.session.find_namespace_session(self._names.namespace):
            poll.session_id = namespace_session.session_id

    def handle_poll_answer(self, has_sent_leaving: bool, assignment: ElectionAssignment | None) -> None:
        if has_sent_leaving and not any(campaign.grant for campaign in self._campaigns.values()):
            self.stop(None)
        elif assignment:
            if not assignment.campaign_indexes:
                self.session.allow_ttl_reduction()
            self._apply_assignment(assignment)

    def report_change(self) -> None:
        self._poll.send_within(REPORT_DELAY)

    async def acquire_election(self, election: str) -> Grant:
        path = f"{self._config.set_path}/{election}"
        try:
            return await self.session.campaign(path, self._value, wait_for_availability=True)
        except (InvalidArgumentError, PermissionDeniedError, NotFoundError) as error:
            self.stop(error)
            raise

    def _apply_assignment(self, assignment: ElectionAssignment) -> None:
        """It is idempotent, and follows every poll. So whatever failed or was lost is tried again."""
        elections = self._poll.elections
        indexes = () if self._is_leaving else assignment.campaign_indexes
        assigned = {elections[index] for index in indexes if index < len(elections)}
        self._unstarted = sorted(assigned - self._declined - self._campaigns.keys())
        if not self._next_start:
            self._start_next_campaigns()
        successors = {handover.index: handover.successor for handover in assignment.handovers}
        revoked_tokens = set(assignment.revoked_tokens)
        for election, campaign in self._campaigns.items():
            successor = successors.get(self._poll.indexes.get(election, -1))
            campaign.successor = successor or ""
            if campaign.grant and campaign.grant.token in revoked_tokens:
                campaign.revoke_grant(LockLostError("an operator has revoked the election"))
            elif successor is not None if campaign.grant else election not in assigned:
                campaign.request_stop(HandoverError("the election is assigned to another instance"))

    def _start_next_campaigns(self) -> None:
        for election in self._unstarted[:MAX_STARTS_PER_ITERATION]:
            self._start_campaign(election)
        del self._unstarted[:MAX_STARTS_PER_ITERATION]
        self._next_start = self._loop.call_soon(self._start_next_campaigns) if self._unstarted else None

    def _start_campaign(self, election: str) -> None:
        async def run_callback() -> None:
            await self._callback(campaign)

        campaign = self._campaigns[election] = CampaignState(self, election)
        campaign.callback_task = create_detached_task(run_callback())
        campaign.callback_task.add_done_callback(lambda outcome: self._finish_campaign(campaign, outcome))

    def _finish_campaign(self, campaign: CampaignState, outcome: asyncio.Future[None]) -> None:
        election, error = campaign.election, None if outcome.cancelled() else outcome.exception()
        if error is not None and type(error) not in (type(campaign.stop_cause), type(campaign.read_stop_cause())):
            log_error("The campaign for election %r has failed", election, error=error)
        if (campaign.has_failed or not campaign.stop_cause) and (not campaign.grant or campaign.grant.is_valid()):
            self._declined.add(election)
            self._loop.call_later(DECLINE_DURATION, self._declined.discard, election)
        if campaign.was_interrupted or outcome.cancelled() or error is not None:
            campaign.delay_release()
        if campaign.revocation_deadline:
            campaign.revocation_deadline.add_done_callback(lambda _: self._remove_campaign(campaign))
            self.report_change()
        else:
            self._remove_campaign(campaign)

    def _remove_campaign(self, campaign: CampaignState) -> None:
        del self._campaigns[campaign.election]
        campaign.finish()
        self.report_change()
        self._close_if_idle()

    def _close_if_idle(self) -> None:
        def finish_elector(closure: asyncio.Task[None]) -> None:
            error = None if closure.cancelled() else closure.exception()
            settle_future(self.result, self._error or (error if isinstance(error, MeridianError) else None))

        if self._poll.is_finished and not self._campaigns:
            self.session.start_close().add_done_callback(finish_elector)

    def abandon_session(self, timeout: float) -> None:
        """Closing the session would free elections whose work still runs."""
        if not self._campaigns:
            return
        running = sorted(self._campaigns)
        error = ShutdownTimeoutError(f"{len(running)} campaigns still run after {timeout} s, among them {running[:10]}")
        if namespace_session := self.session.find_namespace_session(self._names.namespace):
            namespace_session.abandon(error)
        settle_future(self.result, error)


class Elector:
    """A member of an election set. It campaigns again after a loss, and waits through outages."""

    def __init__(self, state: ElectorState) -> None:
        self._state = state

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, error_type: type[BaseException] | None, *_: object) -> None:
        with contextlib.suppress(ClosedError) if error_type else contextlib.nullcontext():
            await self.close()

    async def set_elections(self, elections: Collection[str], *, timeout: float | None = None) -> None:
        """Replaces the list, unless the planner rejects it. After a timeout, the elector keeps offering it."""
        async with asyncio.timeout(timeout):
            await self._state.set_elections(elections)

    async def wait_until_closed(self) -> None:
        """Returns after close, or raises the error that has stopped the elector."""
        await asyncio.shield(self._state.result)

    async def close(self) -> None:
        """Hands each election to its successor, and returns once every callback has."""
        self._state.leave()
        await self.wait_until_closed()
