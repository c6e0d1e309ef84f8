"""A thread that delivers the ends of grants and the stops of campaigns."""

import contextlib
import math
import queue
import threading
import time
from collections import deque
from collections.abc import Callable
from functools import partial

from meridian._clock import read_clock
from meridian._core.deadline import Deadline
from meridian._core.grant import Grant
from meridian._elector.campaign import CampaignState
from meridian._log import log_error
from meridian.errors import NotHeldError

Notice = Callable[[], object]

MAX_DEADLINE_WAIT = 0.25
"""A timeout omits the time that the system is suspended."""
BATCH_PAUSE = 0.001


class Notifier:
    """Calls notices on one thread, those of ended grants first. It reads their deadlines without the event loop.

    Other threads reach its state only through a queue, so that a signal handler can use it.
    """

    def __init__(self, thread_name: str, batch_size: float = math.inf) -> None:
        """It pauses after batch_size notices: thousands of woken threads would keep the event loop from renewing."""
        self._batch_size = batch_size
        self._commands: queue.SimpleQueue[Notice] = queue.SimpleQueue()
        self._watched: dict[Deadline, dict[Grant, list[Notice]]] = {}
        self._next_check_at = math.inf
        self._urgent_notices: deque[Notice] = deque()
        self._notices: deque[Notice] = deque()
        self._is_stopping = False
        self._thread_name = thread_name
        self._thread: threading.Thread | None = None

    def start(self) -> None:
        """Only the event loop's thread calls it. It is idempotent."""
        if not self._thread:
            thread = threading.Thread(target=self._deliver_notices, name=self._thread_name, daemon=True)
            thread.start()
            self._thread = thread

    def stop(self) -> None:
        """Ends the thread after the remaining notices. Every watched grant must have ended."""
        self._commands.put(self._begin_stop)

    def join(self) -> None:
        if self._thread:
            self._thread.join()

    def post_notice(self, notice: Notice) -> None:
        self._commands.put(partial(self._notices.append, notice))

    def watch_grant(self, grant: Grant, notice: Notice) -> None:
        """Calls notice once: at the deadline of grant, or after report_end."""
        self._commands.put(partial(self._add_grant, grant, notice))

    def report_end(self, grant: Grant) -> None:
        self._commands.put(partial(self._remove_grant, grant))

    def watch_grant_from_loop(self, grant: Grant, notice: Notice) -> None:
        """Like watch_grant, for the event loop's thread, which also reports the end."""
        self.watch_grant(grant, notice)
        grant.add_end_callback(lambda _: self.report_end(grant))

    def report_stop(self, state: CampaignState, notice: Notice) -> None:
        """Calls the notice of a campaign that must stop. A revocation is as urgent as any other loss."""
        self._commands.put(partial((self._urgent_notices if state.revocation else self._notices).append, notice))

    def _add_grant(self, grant: Grant, notice: Notice) -> None:
        if grant.is_valid():
            self._watched.setdefault(grant._namespace_session.deadline, {}).setdefault(grant, []).append(notice)
            self._next_check_at = min(self._next_check_at, read_clock() + grant.get_remaining())
        else:
            self._urgent_notices.append(notice)

    def _remove_grant(self, grant: Grant) -> None:
        if grants := self._watched.get(grant._namespace_session.deadline):
            # A release needs no haste, and thousands of them must not delay a loss.
            is_released = isinstance(grant.read_end_cause(), NotHeldError)
            (self._notices if is_released else self._urgent_notices).extend(grants.pop(grant, ()))
            if not grants:
                del self._watched[grant._namespace_session.deadline]

    def _begin_stop(self) -> None:
        self._is_stopping, self._next_check_at = True, 0

    def _check_deadlines(self) -> None:
        now, self._next_check_at = read_clock(), math.inf
        for deadline in list(self._watched):
            if (remaining := deadline.get_remaining()) > 0 and not self._is_stopping:
                self._next_check_at = min(self._next_check_at, now + remaining)
            else:
                for notices in self._watched.pop(deadline).values():
                    self._urgent_notices.extend(notices)

    def _take_notice(self) -> Notice | None:
        """Returns None once the notifier has stopped."""
        while True:
            while not self._commands.empty():
                self._commands.get()()
            if read_clock() >= self._next_check_at:
                self._check_deadlines()
            if notices := self._urgent_notices or self._notices:
                return notices.popleft()
            if self._is_stopping:
                return None
            timeout = max(0.0, min(self._next_check_at - read_clock(), MAX_DEADLINE_WAIT)) if self._watched else None
            with contextlib.suppress(queue.Empty):
                self._commands.get(timeout=timeout)()

    def _deliver_notices(self) -> None:
        notice_count = 0
        while notice := self._take_notice():
            try:
                notice()
            except BaseException as error:
                log_error("A listener has failed", error=error)
            if (notice_count := notice_count + 1) >= self._batch_size:
                notice_count = 0
                time.sleep(BATCH_PAUSE)
