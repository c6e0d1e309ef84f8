"""Tasks that belong to no term."""

import asyncio
from collections.abc import Coroutine
from contextvars import ContextVar, copy_context
from typing import TYPE_CHECKING, Any, TypeVar

if TYPE_CHECKING:
    from meridian._elector.scope import CancelScope

Result = TypeVar("Result")

current_scope: "ContextVar[CancelScope | None]" = ContextVar("meridian.current_scope", default=None)
"""The scope that new tasks belong to. A step of a term sets it, and the callbacks that the step registers inherit it.

So do the client's own timers, which must therefore start their tasks with create_detached_task.
"""


def create_detached_task(coroutine: Coroutine[Any, Any, Result], *, name: str | None = None) -> asyncio.Task[Result]:
    """Starts a task that outlives the calling term, as do the tasks that it starts. It must do no work of the term."""
    context = copy_context()
    context.run(current_scope.set, None)
    # A term's task factory would adopt it.
    return asyncio.Task(coroutine, loop=asyncio.get_running_loop(), name=name, context=context)
