"""Delivering exactly one cancellation to a task.

In Python 3.11, asyncio.wait_for discards a cancellation if its inner future is done. Repeating every cancellation
would abort cleanup, so only a discarded one is repeated. The private attributes of asyncio are read only in 3.11.
"""

import asyncio
import gc
import inspect
import sys
from types import AsyncGeneratorType, CoroutineType, GeneratorType
from typing import Any
from weakref import WeakSet

CAN_DISCARD_CANCELLATIONS = sys.version_info < (3, 12)

_followed_tasks: WeakSet[asyncio.Task[Any]] = WeakSet()
_tasks_with_scheduled_check: WeakSet[asyncio.Task[Any]] = WeakSet()


def cancel_task(task: asyncio.Task[Any]) -> None:
    """Also covers the tasks that task cancels and awaits in turn, as gather and TaskGroup do."""
    if task.cancel() and CAN_DISCARD_CANCELLATIONS:
        _track_cancellation(task)


def _track_cancellation(future: object) -> None:
    """Schedules a check for each task under future that has yet to receive its cancellation."""
    for child in getattr(future, "_children", ()):  # Those of gather.
        _track_cancellation(child)
    if not isinstance(future, asyncio.Task) or not future.cancelling():
        return
    waiter = getattr(future, "_fut_waiter", None)
    if not getattr(future, "_must_cancel", False) and (waiter is None or not waiter.cancelled()):
        _track_cancellation(waiter)
    elif future not in _tasks_with_scheduled_check:
        _tasks_with_scheduled_check.add(future)
        # The task's next step is already scheduled, so the check follows it.
        future.get_loop().call_soon(_repeat_if_discarded, future, _read_local(future, asyncio.wait_for, "fut"))
    if future not in _followed_tasks:
        _followed_tasks.add(future)
        _follow_task(future)


def _follow_task(task: asyncio.Task[Any]) -> None:
    """Runs after each step of a canceled task, in which it may have canceled the tasks that it now awaits."""
    if task.done():
        return
    waiter = getattr(task, "_fut_waiter", None)
    group_tasks = getattr(_read_local(task, asyncio.TaskGroup.__aexit__, "self"), "_tasks", ())
    waited_tasks = _read_local(task, asyncio.wait, "fs") or ()
    for child in (waiter, _read_local(task, asyncio.wait_for, "fut"), *group_tasks, *waited_tasks):
        _track_cancellation(child)
    if waiter is None:
        task.get_loop().call_soon(_follow_task, task)
    else:
        waiter.add_done_callback(lambda _: _follow_task(task))


def _repeat_if_discarded(task: asyncio.Task[Any], previous_inner: asyncio.Future[Any] | None) -> None:
    """previous_inner is the future of the wait_for in which task was canceled, if any."""
    _tasks_with_scheduled_check.discard(task)
    inner = _read_local(task, asyncio.wait_for, "fut")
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
    # The wrappers that __anext__ and __await__ return have no attribute for their target.
    targets = gc.get_referents(awaitable)
    return next(
        (target for target in targets if type(target) in (CoroutineType, AsyncGeneratorType, GeneratorType)), None
    )
