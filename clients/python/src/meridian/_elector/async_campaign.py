"""The asyncio elector's campaign, which separates a term's work from its cleanup."""

import asyncio
from collections.abc import Awaitable, Callable, Coroutine
from dataclasses import dataclass
from typing import Any, TypeVar

from meridian._core.grant import Grant
from meridian._elector.campaign import CampaignState, Term
from meridian._elector.scope import CancelScope
from meridian.errors import MeridianError

Result = TypeVar("Result")


class Leadership(Term):
    """A term. The elector releases it after lead, the term's tasks and clean_up have ended."""

    def __init__(self, state: CampaignState, grant: Grant) -> None:
        super().__init__(state, grant)
        self.election = state.election
        self._scope = CancelScope(lambda: not self.is_valid(), get_remaining=grant.get_remaining)
        self._stop_requested = asyncio.Event()
        self._errors: list[BaseException] = []
        state.add_stop_listener(self._handle_stop)

    @property
    def stop_cause(self) -> MeridianError | None:
        """Why lead must return, once it must: HandoverError, LockLostError, or the elector's end.

        It reads the clock, and a loss replaces an earlier cause. Any thread may read it.
        """
        return self._state.read_stop_cause()

    async def wait_for_stop(self) -> None:
        """Returns once stop_cause is set. After a loss it raises CancelledError, like every await of the term."""
        if not self.stop_cause:
            await self._stop_requested.wait()

    def create_task(self, coroutine: Coroutine[Any, Any, Result], *, name: str | None = None) -> asyncio.Task[Result]:
        """Starts a task of the term, which is canceled when lead returns. An exception in it ends the term.

        From then on, and after a loss, each of its awaits raises CancelledError.
        """
        task = self._scope.create_task(coroutine, name)
        task.add_done_callback(self._record_failure)
        return task

    def _record_failure(self, task: asyncio.Task[Any]) -> None:
        if not task.cancelled() and (error := task.exception()):
            self._errors.append(error)
            self._scope.cancel()

    def _handle_stop(self) -> None:
        self._scope.check_canceled()
        self._stop_requested.set()

    async def _run_term(self, lead: Coroutine[Any, Any, object]) -> None:
        task = self.create_task(lead, name=f"meridian-lead-{self.election}")
        try:
            await asyncio.wait([task])
        finally:
            self._scope.cancel()
            await self._scope.wait_for_tasks()
            self._state.was_interrupted = self._scope.has_canceled_task or task.cancelled()
        if self._errors:
            raise self._errors[0]


@dataclass(frozen=True)
class CampaignCallbacks:
    """The arguments of Client.start_elector."""

    prepare: Callable[[str], Awaitable[Any]] | None
    lead: Callable[[Leadership, Any], Awaitable[object]]
    clean_up: Callable[[Any], Awaitable[object]] | None

    async def run_campaign(self, state: CampaignState) -> None:
        if state.stop_cause:
            return
        prepared: Any = state.election
        if self.prepare:
            preparation = asyncio.ensure_future(self.prepare(state.election))
            state.add_stop_listener(preparation.cancel)
            prepared = await preparation
        try:
            leadership = Leadership(state, await state.wait_for_grant())
            await leadership._run_term(self._call_lead(leadership, prepared))
        finally:
            if self.clean_up:
                await self.clean_up(prepared)

    async def _call_lead(self, leadership: Leadership, prepared: Any) -> None:
        await self.lead(leadership, prepared)
