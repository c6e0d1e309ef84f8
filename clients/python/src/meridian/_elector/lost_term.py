"""Stopping the tasks of an asyncio campaign whose term is lost.

A library can discard a cancellation, so it is repeated. A cancellation can also abort the cleanup that would have
stopped a worker, so the elector then cancels every task that the campaign has started.
"""

import asyncio
import gc
from collections.abc import Callable
from contextvars import Context, ContextVar
from typing import Any
from weakref import WeakKeyDictionary

from meridian._elector.cancellation import cancel_task, is_cleaning_up, list_canceled_tasks

CANCELLATION_INTERVAL = 2.0
WORKER_CANCELLATION_DELAY = 0.1
"""Lets the callback cancel its workers first. At the default TTL, both delays end before the next term starts."""
CLEANUP_POLL_INTERVAL = 0.25

current_campaign: ContextVar[object] = ContextVar("meridian_campaign")
"""The tasks that a campaign starts inherit its value. So the client starts its shared tasks in an empty context."""

_tasks_by_loop: WeakKeyDictionary[asyncio.AbstractEventLoop, dict[object, set[asyncio.Task[Any]]]] = WeakKeyDictionary()


class LostTerm:
    """Create it after the callback's first cancellation, and before the callback's next step."""

    def __init__(
        self, key: object, callback_task: asyncio.Task[None], cleanup_timeout: float, on_timeout: Callable[[], None]
    ) -> None:
        self._key, self._loop = key, callback_task.get_loop()
        self._cleanup_timeout, self._on_timeout = cleanup_timeout, on_timeout
        # A child of gather that discards its cancellation can outlast the callback.
        self._callback_tasks = {callback_task, *list_canceled_tasks(callback_task)}
        self._term_tasks = self._callback_tasks | _list_campaign_tasks(key)
        self._due_times = dict.fromkeys(self._callback_tasks, 0.0)
        """Has the tasks to stop, each with the value of _elapsed at its next cancellation."""
        self._elapsed = 0.0
        """Sums the delays, so that a pause of the process does not consume cleanup_timeout."""

    def wait_for_callback(self) -> None:
        """Cancels nothing if the callback returns within CANCELLATION_INTERVAL."""
        self._schedule_check(CANCELLATION_INTERVAL)

    def cancel_workers(self) -> None:
        """Follows a cancellation that may have aborted the callback's cleanup."""
        self._due_times = dict.fromkeys(self._term_tasks, 0.0)
        self._due_times.update(dict.fromkeys(self._callback_tasks, CANCELLATION_INTERVAL))
        self._schedule_check(WORKER_CANCELLATION_DELAY)

    def _schedule_check(self, delay: float) -> None:
        self._loop.call_later(delay, self._check_tasks, delay)

    def _check_tasks(self, delay: float) -> None:
        self._due_times = {task: due_time for task, due_time in self._due_times.items() if not task.done()}
        if not self._due_times:
            return
        if self._elapsed < self._cleanup_timeout <= self._elapsed + delay:
            self._on_timeout()
        self._elapsed += delay
        is_overdue = self._elapsed >= self._cleanup_timeout
        exempt = set() if is_overdue else set(filter(is_cleaning_up, self._due_times))
        for task, due_time in self._due_times.items():
            if due_time <= self._elapsed and task not in exempt:
                self._due_times[task] = self._elapsed + CANCELLATION_INTERVAL
                cancel_task(task)
        # While cleanup runs, a task that started after the loss may be a part of it.
        includes_new_tasks = not exempt and not self._callback_tasks.isdisjoint(self._due_times)
        tasks = _list_campaign_tasks(self._key) if includes_new_tasks else self._term_tasks
        added = {task for task in tasks if task not in self._due_times and not task.done()}
        self._due_times.update(dict.fromkeys(added, 0.0))
        self._schedule_check(WORKER_CANCELLATION_DELAY if added else CLEANUP_POLL_INTERVAL)


def _list_campaign_tasks(key: object) -> set[asyncio.Task[Any]]:
    """The calls in one iteration of the event loop share a scan, because thousands of terms can end together."""
    loop = asyncio.get_running_loop()
    if loop not in _tasks_by_loop:
        tasks_by_key = _tasks_by_loop[loop] = {}
        loop.call_soon(_tasks_by_loop.pop, loop)
        for task in asyncio.all_tasks():
            tasks_by_key.setdefault(_get_context(task).get(current_campaign), set()).add(task)
    return _tasks_by_loop[loop].get(key, set())


def _get_context(task: asyncio.Task[Any]) -> Context:
    """Python 3.11 lacks Task.get_context."""
    candidates = [task.get_context()] if hasattr(task, "get_context") else gc.get_referents(task)
    return next((candidate for candidate in candidates if isinstance(candidate, Context)), Context())
