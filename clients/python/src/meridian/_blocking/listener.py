"""The blocking client's elector without campaign threads."""

import asyncio
import contextlib
import copy
from abc import ABC, abstractmethod
from collections.abc import Callable

from meridian._blocking.elector import Leadership
from meridian._blocking.loop_thread import LoopThread
from meridian._core.call import settle_future
from meridian._elector.campaign import CampaignState, Term
from meridian._log import log_error
from meridian.errors import ClosedError, LockLostError, MeridianError, NotHeldError


class ElectionListener(ABC):
    """Receives the events of an elector's campaigns. All listeners of a client share one thread, so none may block."""

    def on_assigned(self, candidacy: "Candidacy") -> None:
        """Starts the preparation, which ends with candidacy.declare_ready(). By default there is none."""
        candidacy.declare_ready()

    @abstractmethod
    def on_elected(self, candidacy: "Candidacy", leadership: Leadership) -> None:
        """Starts the work."""

    @abstractmethod
    def on_stop(self, candidacy: "Candidacy", cause: MeridianError) -> None:
        """Stops the preparation or the work. Call candidacy.finish() once it has stopped, here or on any thread.

        If the term is lost before that, during a handover, this is called again with the new cause.
        """


class Candidacy:
    """One campaign of an ElectionListener. Any thread may call its methods, and none of them blocks."""

    def __init__(self, thread: LoopThread, listener: ElectionListener, state: CampaignState) -> None:
        self.election = state.election
        self._thread, self._listener, self._state = thread, listener, state
        self._finished: asyncio.Future[None] = asyncio.get_running_loop().create_future()
        self._acquisition: asyncio.Task[None] | None = None
        self._leadership: Leadership | None = None
        self._is_finished = False
        # Only the listener thread uses these.
        self._has_reported_assignment = self._has_reported_term = self._has_reported_stop = False
        self._has_reported_loss = False

    @property
    def stop_cause(self) -> MeridianError | None:
        """Why the work must stop, once it must. It reads the clock, so it can precede on_stop."""
        return self._state.read_stop_cause()

    def declare_ready(self) -> None:
        """Lets this instance wait for the election. on_elected follows once it leads."""
        self._schedule_callback(self._start_acquisition)

    def finish(self) -> None:
        """Declares that the work has stopped, which releases the election. Before on_stop, it resigns."""
        self._is_finished = True
        self._schedule_callback(lambda: settle_future(self._finished, None))

    def _schedule_callback(self, callback: Callable[[], object]) -> None:
        with contextlib.suppress(ClosedError):
            self._thread.schedule_callback(callback)

    def _start_acquisition(self) -> None:
        if not self._acquisition and not self._finished.done():
            self._acquisition = asyncio.create_task(self._wait_for_term())

    async def _wait_for_term(self) -> None:
        with contextlib.suppress(MeridianError):  # It is the stop cause.
            grant = await self._state.wait_for_grant()
            self._leadership = Leadership(self._thread, Term(self._state, grant))
            self._thread.listeners.watch_grant_from_loop(grant, self._report_state)
            self._thread.listeners.post_notice(self._report_state)

    def _report_state(self) -> None:
        """Reports the present state unless the listener has it. So notices may repeat, and overtake each other."""
        if self._is_finished:
            return
        if cause := self.stop_cause:
            self._report_stop(cause)
            return
        try:
            if not self._has_reported_assignment:
                self._has_reported_assignment = True
                self._listener.on_assigned(self)
            elif self._leadership and not self._has_reported_term:
                self._has_reported_term = True
                self._listener.on_elected(self, self._leadership)
        except BaseException as error:
            log_error("The campaign for election %r has failed", self.election, error=error)
            self._schedule_callback(self._resign)

    def _resign(self) -> None:
        self._state.has_failed = True
        self._state.request_stop(NotHeldError("the listener has raised an exception"))

    def _report_stop(self, cause: MeridianError) -> None:
        if not self._has_reported_assignment:
            self.finish()
            return
        is_lost = self._leadership is not None and not self._leadership.is_valid()
        if self._has_reported_stop and (self._has_reported_loss or not is_lost):
            return
        self._has_reported_stop, self._has_reported_loss = True, is_lost
        try:
            self._listener.on_stop(self, copy.copy(self.stop_cause or cause))
        except BaseException as error:
            log_error("The campaign for election %r has failed to stop", self.election, error=error)
            # The work may continue, so the term must end before its grant is released.
            self._schedule_callback(lambda: self._state.revoke_grant(LockLostError("on_stop has raised an exception")))
            self.finish()


async def run_with_listener(thread: LoopThread, listener: ElectionListener, state: CampaignState) -> None:
    candidacy = Candidacy(thread, listener, state)
    state.add_stop_listener(lambda: thread.listeners.report_stop(state, candidacy._report_state))
    thread.listeners.post_notice(candidacy._report_state)
    await candidacy._finished
