"""Canceling a task that may discard a cancellation, without aborting its cleanup.

In Python 3.11, asyncio.wait_for discards a cancellation if its inner future is done; cancel_task repeats that one at
once. repeat_cancellation covers any other cause. asyncio has no public interface for the tasks that a task awaits.
"""

import asyncio
import gc
import inspect
import sys
from collections.abc import Callable
from types import AsyncGeneratorType, CoroutineType, FrameType, GeneratorType
from typing import Any
from weakref import WeakSet

from meridian._elector.cleanup_blocks import is_in_cleanup_block

CAN_DISCARD_CANCELLATIONS = sys.version_info < (3, 12)
FRAME_OWNER_TYPES = (CoroutineType, AsyncGeneratorType, GeneratorType)

_followed_tasks: WeakSet[asyncio.Task[Any]] = WeakSet()
_tasks_with_scheduled_check: WeakSet[asyncio.Task[Any]] = WeakSet()
_stopping_tasks: WeakSet[asyncio.Task[Any]] = WeakSet()
"""Tasks that were told of a loss, and have awaited nothing but cleanup since."""


def cancel_task(task: asyncio.Task[Any]) -> None:
    """Also covers the tasks that task cancels and awaits in turn, as gather and TaskGroup do."""
    if task.cancel() and CAN_DISCARD_CANCELLATIONS:
        _track_cancellation(task)


def repeat_cancellation(task: asyncio.Task[Any], *, abort_cleanup: bool) -> bool:
    """Cancels task and the canceled tasks that it awaits, and returns whether it has canceled any.

    Unless abort_cleanup is set, it skips a task that may be cleaning up or awaits one that may be.
    """
    targets = [
        target
        for target in {task, *list_canceled_tasks(task)}
        if abort_cleanup or not any(map(_may_be_cleaning_up, _list_task_tree(target)))
    ]
    for target in targets:
        cancel_task(target)
    return bool(targets)


def track_cleanup(root: asyncio.Task[Any], *, is_stopping_unasked: Callable[[], bool]) -> None:
    """Follows each task in the tree of root from a loss until it awaits anything but cleanup.

    A task that continues its work also passes through finally blocks, so a single sample would not suffice.
    is_stopping_unasked returns whether root counts although it has not been canceled.
    """

    def record_task(task: asyncio.Task[Any]) -> None:
        if task.cancelling() or (task is root and is_stopping_unasked()):
            _stopping_tasks.add(task)
        _call_after_step(task, check_task)

    def check_task(task: asyncio.Task[Any]) -> None:
        _stopping_tasks.discard(task)
        if not task.done() and (_is_handling_exception(task) or is_in_cleanup_block(_list_frames(task))):
            record_task(task)

    for task in _list_task_tree(root):
        record_task(task)


def is_running_cleanup(task: asyncio.Task[Any]) -> bool:
    """Returns whether task is in a finally or __aexit__, and has resumed no work since track_cleanup."""
    return task in _stopping_tasks and is_in_cleanup_block(_list_frames(task))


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


def _may_be_cleaning_up(task: asyncio.Task[Any]) -> bool:
    return _is_handling_exception(task) or is_running_cleanup(task)


def _list_frames(task: asyncio.Task[Any]) -> list[FrameType]:
    frames: list[FrameType | None] = []
    awaitable: object = task.get_coro()
    while awaitable is not None:
        frames.append(getattr(awaitable, "cr_frame", None) or getattr(awaitable, "ag_frame", None))
        awaitable = _get_awaited(awaitable)
    return [frame for frame in frames if frame]


def _is_handling_exception(task: asyncio.Task[Any]) -> bool:
    """Returns whether an exception has led task into the except, finally or __aexit__ in which it is suspended."""
    awaitable: object = task.get_coro()
    while awaitable is not None:
        # In CPython, the last referent of a coroutine or generator is the exception that it is handling, if any.
        if type(awaitable) in FRAME_OWNER_TYPES and isinstance(gc.get_referents(awaitable)[-1], BaseException):
            return True
        awaitable = _get_awaited(awaitable)
    return False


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
    for child in _list_awaited_futures(task):
        _track_cancellation(child)
    _call_after_step(task, _follow_task)


def _call_after_step(task: asyncio.Task[Any], callback: Callable[[asyncio.Task[Any]], None]) -> None:
    waiter = getattr(task, "_fut_waiter", None)
    if waiter is None:
        task.get_loop().call_soon(callback, task)
    else:
        waiter.add_done_callback(lambda _: callback(task))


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
    # The wrappers that anext, __anext__ and __await__ return have no attribute for their target.
    targets = gc.get_referents(awaitable)
    if type(awaitable).__name__ == "anext_awaitable":
        return targets[0]
    return next((target for target in targets if type(target) in FRAME_OWNER_TYPES), None)
