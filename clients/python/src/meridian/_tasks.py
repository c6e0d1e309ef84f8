"""Tasks that belong to no term."""

import asyncio
from collections.abc import Coroutine
from typing import Any, TypeVar

Result = TypeVar("Result")


def create_detached_task(coroutine: Coroutine[Any, Any, Result], *, name: str | None = None) -> asyncio.Task[Result]:
    """Starts a task that outlives the calling term, as do the tasks that it starts. It must do no work of the term."""
    return asyncio.Task(coroutine, loop=asyncio.get_running_loop(), name=name)  # A term's task factory would adopt it.
