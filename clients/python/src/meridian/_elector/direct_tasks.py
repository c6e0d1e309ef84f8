"""Tasks that are built by asyncio.Task, which calls no task factory. From Python 3.12, aiohttp's server does that."""

import asyncio
import gc
import time
from collections import defaultdict
from collections.abc import Callable
from contextvars import Context
from typing import Any
from weakref import WeakKeyDictionary, WeakSet

from meridian._tasks import current_scope

SCAN_INTERVAL_FACTOR = 10
"""A scan visits every task of the loop. The next one waits for this many times its duration."""

TasksByScope = dict[object, list[asyncio.Task[Any]]]


class _Scanner:
    """Lets the scopes of one loop share each scan, because thousands can end together."""

    def __init__(self) -> None:
        self.next_scan: asyncio.Future[TasksByScope] | None = None
        self.earliest_scan_at = 0.0

    def scan_tasks(self, result: asyncio.Future[TasksByScope]) -> None:
        started_at, self.next_scan = time.monotonic(), None
        tasks: TasksByScope = defaultdict(list)
        for task in asyncio.all_tasks():
            if scope := _get_context(task).get(current_scope):
                tasks[scope].append(task)
        result.set_result(tasks)
        ended_at = time.monotonic()
        self.earliest_scan_at = ended_at + SCAN_INTERVAL_FACTOR * (ended_at - started_at)


_scanners: WeakKeyDictionary[asyncio.AbstractEventLoop, _Scanner] = WeakKeyDictionary()


async def find_direct_tasks(scope: object) -> list[asyncio.Task[Any]]:
    """Returns the unfinished tasks whose context names scope."""
    loop = asyncio.get_running_loop()
    scanner = _scanners.setdefault(loop, _Scanner())
    if not scanner.next_scan:
        scanner.next_scan = loop.create_future()
        loop.call_later(max(scanner.earliest_scan_at - time.monotonic(), 0), scanner.scan_tasks, scanner.next_scan)
    return (await asyncio.shield(scanner.next_scan)).get(scope, [])


class LateTaskGuard:
    """Replaces a loop's call_soon, which schedules each step of a task, to cancel the tasks of scopes that have ended.

    No scan finds those in time, because a callback of such a scope can build one at any moment.
    """

    def __init__(self, call_soon: Callable[..., Any]) -> None:
        self._call_soon = call_soon

    @classmethod
    def install(cls, loop: asyncio.AbstractEventLoop) -> None:
        if loop not in _guarded_loops:
            _guarded_loops.add(loop)
            loop.call_soon = cls(loop.call_soon).schedule_callback  # type: ignore[method-assign,assignment]

    def schedule_callback(self, callback: Callable[..., object], *arguments: Any, context: Any = None) -> Any:
        if context is not None and (scope := context.get(current_scope)) and scope.is_ending:
            task = getattr(callback, "__self__", None)
            if isinstance(task, asyncio.Task) and _get_context(task) is context:
                return self._call_soon(_run_step, scope, task, callback, *arguments, context=context)
        return self._call_soon(callback, *arguments, context=context)


_guarded_loops: WeakSet[asyncio.AbstractEventLoop] = WeakSet()


def _run_step(scope: Any, task: asyncio.Task[Any], step: Callable[..., object], *arguments: Any) -> None:
    if scope.has_ended:
        task.cancel()
    step(*arguments)


def _get_context(task: Any) -> Context:
    """Python 3.11 has no Task.get_context, but the context is the first that the garbage collector sees in a task."""
    if hasattr(task, "get_context"):
        return task.get_context()  # type: ignore[no-any-return]
    return next((each for each in gc.get_referents(task) if isinstance(each, Context)), Context())
