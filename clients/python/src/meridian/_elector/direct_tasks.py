"""Tasks that are built by asyncio.Task, which calls no task factory. From Python 3.12, aiohttp's server does that."""

import asyncio
import time
from collections import defaultdict
from typing import Any
from weakref import WeakKeyDictionary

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
            if hasattr(task, "get_context") and (scope := task.get_context().get(current_scope)):
                tasks[scope].append(task)
        result.set_result(tasks)
        ended_at = time.monotonic()
        self.earliest_scan_at = ended_at + SCAN_INTERVAL_FACTOR * (ended_at - started_at)


_scanners: WeakKeyDictionary[asyncio.AbstractEventLoop, _Scanner] = WeakKeyDictionary()


async def find_direct_tasks(scope: object) -> list[asyncio.Task[Any]]:
    """Returns the unfinished tasks whose context names scope. Python 3.11 does not reveal a task's context."""
    if not hasattr(asyncio.Task, "get_context"):
        return []
    loop = asyncio.get_running_loop()
    scanner = _scanners.setdefault(loop, _Scanner())
    if not scanner.next_scan:
        scanner.next_scan = loop.create_future()
        loop.call_later(max(scanner.earliest_scan_at - time.monotonic(), 0), scanner.scan_tasks, scanner.next_scan)
    return (await asyncio.shield(scanner.next_scan)).get(scope, [])
