"""Canceling a lost campaign that has exceeded shutdown_timeout, and finding the canceled tasks that it awaits.

In Python 3.11, asyncio.wait_for discards a cancellation if its inner future is done, which in a busy loop it always is.
cancel_task repeats that one at once. asyncio has no public interface for the futures that a task awaits.
"""

import asyncio
import gc
import inspect
import sys
from types import AsyncGeneratorType, CoroutineType, GeneratorType
from typing import Any
from weakref import WeakKeyDictionary

CAN_DISCARD_CANCELLATIONS = sys.version_info < (3, 12)
FRAME_OWNER_TYPES = (CoroutineType, AsyncGeneratorType, GeneratorType)

_scheduled_checks: WeakKeyDictionary[asyncio.Task[Any], asyncio.Future[Any] | None] = WeakKeyDictionary()
"""For each task whose next step receives a cancellation, the inner future of the wait_for that it is in, if any."""


def cancel_task(task: asyncio.Task[Any]) -> None:
    """Can abort cleanup. It also covers the tasks to which Task.cancel propagates, as through gather."""
    if task.cancel() and CAN_DISCARD_CANCELLATIONS:
        _track_cancellation(task)


def list_canceled_tasks(root: asyncio.Task[Any]) -> set[asyncio.Task[Any]]:
    """Returns the unfinished tasks in the tree of root that have been canceled."""
    tasks = _list_task_tree(root)
    canceled = {task for task in tasks if task.cancelling()}
    for task in tasks:
        group = _read_local(task, asyncio.TaskGroup.__aexit__, "self")
        if getattr(group, "_aborting", False):  # A child may have reset its count with uncancel.
            canceled.update(getattr(group, "_tasks", ()))
    return canceled & tasks


def _list_task_tree(root: asyncio.Task[Any]) -> set[asyncio.Task[Any]]:
    """Returns root and the tasks that it awaits, directly or indirectly, except for finished ones."""
    visited: set[asyncio.Future[Any]] = set()
    pending: list[object] = [root]
    while pending:
        future = pending.pop()
        if isinstance(future, asyncio.Future) and not future.done() and future not in visited:
            visited.add(future)
            pending.extend(getattr(future, "_children", ()))  # Those of gather.
            if isinstance(future, asyncio.Task):
                pending.extend(_list_awaited_futures(future))
    return {future for future in visited if isinstance(future, asyncio.Task)}


def _list_awaited_futures(task: asyncio.Task[Any]) -> list[object]:
    group_tasks = getattr(_read_local(task, asyncio.TaskGroup.__aexit__, "self"), "_tasks", ())
    waited_tasks = _read_local(task, asyncio.wait, "fs") or ()
    return [getattr(task, "_fut_waiter", None), _read_local(task, asyncio.wait_for, "fut"), *group_tasks, *waited_tasks]


def _track_cancellation(future: object) -> None:
    """Schedules a check for each task under future that has yet to receive its cancellation."""
    for child in getattr(future, "_children", ()):  # Those of gather.
        _track_cancellation(child)
    if not isinstance(future, asyncio.Task) or not future.cancelling():
        return
    waiter = getattr(future, "_fut_waiter", None)
    if not getattr(future, "_must_cancel", False) and (waiter is None or not waiter.cancelled()):
        _track_cancellation(waiter)
    elif future not in _scheduled_checks:
        _scheduled_checks[future] = _read_local(future, asyncio.wait_for, "fut")
        # The task's next step is already scheduled, so the check follows it.
        future.get_loop().call_soon(_repeat_if_discarded, future)


def _repeat_if_discarded(task: asyncio.Task[Any]) -> None:
    previous_inner, inner = _scheduled_checks.pop(task), _read_local(task, asyncio.wait_for, "fut")
    if previous_inner is None or inner is previous_inner or not previous_inner.done() or previous_inner.cancelled():
        return
    if isinstance(inner, asyncio.Task) and _is_unstarted(inner):
        inner.cancel()  # If it finishes in its first step, wait_for discards every cancellation.
    task.uncancel()
    cancel_task(task)


def _is_unstarted(task: asyncio.Task[Any]) -> bool:
    coroutine = task.get_coro()
    return isinstance(coroutine, CoroutineType) and inspect.getcoroutinestate(coroutine) == inspect.CORO_CREATED


def _read_local(task: asyncio.Task[Any], function: Any, name: str) -> Any:
    """Returns a local variable of the call of function in which task is suspended, or None."""
    awaitable: object = task.get_coro()
    while awaitable is not None:
        if isinstance(awaitable, CoroutineType) and awaitable.cr_code is function.__code__ and awaitable.cr_frame:
            return awaitable.cr_frame.f_locals.get(name) if awaitable.cr_suspended else None
        awaitable = _get_awaited(awaitable)
    return None


def _get_awaited(awaitable: object) -> object:
    for attribute in ("cr_await", "ag_await", "gi_yieldfrom"):
        if hasattr(awaitable, attribute):
            return getattr(awaitable, attribute)
    # The wrappers that anext, __anext__ and __await__ return have no attribute for their target.
    targets = gc.get_referents(awaitable)
    if type(awaitable).__name__ == "anext_awaitable":
        return targets[0]
    return next((target for target in targets if type(target) in FRAME_OWNER_TYPES), None)
