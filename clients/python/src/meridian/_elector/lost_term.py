"""Repeating the cancellation of a lost asyncio campaign, because TaskGroup and other libraries can discard one.

A repetition that aborts cleanup can leave a worker running with no end. So in doubt, a task is not canceled again.
"""

import asyncio
from collections.abc import Callable
from typing import Any

from meridian._elector.cancellation import (
    AwaitStack,
    cancel_task,
    is_cleaning_up,
    list_canceled_tasks,
    read_await_stack,
)

POLL_INTERVAL = 0.25


def repeat_discarded_cancellations(
    callback_task: asyncio.Task[None],
    canceled_stacks: dict[asyncio.Task[Any], AwaitStack],
    timeout: float,
    on_timeout: Callable[[], None],
) -> None:
    """Cancels a task again if it is back at its entry of canceled_stacks, or if it is not cleaning up after timeout."""
    # A child of gather that discards its cancellation can outlast the callback.
    roots = {callback_task, *list_canceled_tasks(callback_task)}

    def schedule_check(elapsed: float) -> None:
        # elapsed sums the delays, so that a pause of the process does not consume timeout.
        callback_task.get_loop().call_later(POLL_INTERVAL, check_tasks, elapsed + POLL_INTERVAL)

    def check_tasks(elapsed: float) -> None:
        if all(task.done() for task in roots):
            return
        schedule_check(elapsed)
        is_overdue = elapsed >= timeout
        if is_overdue and elapsed - POLL_INTERVAL < timeout:
            on_timeout()
        looping_tasks = {task for task, stack in canceled_stacks.items() if stack == read_await_stack(task)}
        if not is_overdue and not looping_tasks:
            return
        tasks = roots.union(*map(list_canceled_tasks, roots))
        if not is_overdue:  # The cancellation of a parent would reach the cleanup of its children.
            tasks = {task for task in tasks & looping_tasks if list_canceled_tasks(task) <= {task}}
        for task in tasks:
            if not is_cleaning_up(task):
                cancel_task(task)

    schedule_check(0)
