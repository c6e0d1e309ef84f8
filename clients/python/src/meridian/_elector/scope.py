"""Permanent cancellation of a term's asyncio tasks, through asyncio's public interface.

One Task.cancel does not stop a task: aiohttp, TaskGroup and Python 3.11's wait_for can each discard it, and the task
can take steps between the deadline and the timer that cancels it.
"""

import asyncio
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Self, TypeVar

from meridian._core.call import settle_future

Result = TypeVar("Result")

DEFERRED_STEP_COUNT = 32
"""The iterations of the loop for which a descendant waits for the cancellation. Each nested TaskGroup takes about 5."""
UNDELAYED_THROW_COUNT = 32
RETRY_DELAY = 0.02
"""A task that retries its awaits even longer, as TaskGroup does until its children end, must not occupy the loop."""


class CancelScope:
    """A set of member tasks. Once it is canceled or expired, each await of a member raises CancelledError.

    Any other task that a member starts is a descendant. It may serve the whole process, as a connection pool's does,
    so it becomes a member only when the cancellation reaches it: through gather or TaskGroup, or by a member's call.
    It takes no step while the cancellation may be on its way.
    """

    def __init__(self, is_expired: Callable[[], bool]) -> None:
        self._is_expired, self._is_canceled = is_expired, False
        self._loop = asyncio.get_running_loop()
        self._members: set[asyncio.Task[Any]] = set()
        self._descendants: dict[asyncio.Task[Any], _GuardedCoroutine[Any]] = {}
        factory = self._loop.get_task_factory()
        self.factory = factory if isinstance(factory, _TaskFactory) else _TaskFactory(factory)
        self._loop.set_task_factory(self.factory)

    def create_task(self, coroutine: Coroutine[Any, Any, Result], name: str | None = None) -> asyncio.Task[Result]:
        if not asyncio.iscoroutine(coroutine):
            raise TypeError(f"a coroutine was expected, not {coroutine!r}")
        task = self._loop.create_task(_GuardedCoroutine(self, coroutine, is_member=True), name=name)
        self._add_member(task)
        if self._is_canceled:
            task.cancel()
        return task

    def check_canceled(self) -> bool:
        """Reads the clock."""
        if not self._is_canceled and self._is_expired():
            self.cancel()
        return self._is_canceled

    def cancel(self) -> None:
        if not self._is_canceled:
            self._is_canceled = True
            counts = self.count_cancellations()
            for task in self._members:
                task.cancel()
            self.adopt_canceled_descendants(counts)

    async def wait_for_members(self) -> None:
        while self._members:
            await asyncio.wait(self._members)

    def add_descendant(self, task: asyncio.Task[Any], coroutine: "_GuardedCoroutine[Any]") -> None:
        self._descendants[task] = coroutine
        task.add_done_callback(lambda _: self._descendants.pop(task, None))

    def count_cancellations(self) -> dict[asyncio.Task[Any], int]:
        return {task: task.cancelling() for task in self._descendants}

    def adopt_canceled_descendants(self, previous_counts: dict[asyncio.Task[Any], int]) -> None:
        """Only a member's code may have run since count_cancellations returned previous_counts."""
        for task in [task for task in self._descendants if task.cancelling() > previous_counts.get(task, 0)]:
            self._descendants.pop(task).is_member = True
            self._add_member(task)

    def _add_member(self, task: asyncio.Task[Any]) -> None:
        self._members.add(task)
        task.add_done_callback(self._members.discard)


class _TaskFactory:
    """Records the descendants of scopes. It passes every task on to the loop's previous factory."""

    def __init__(self, previous: Callable[..., Any] | None) -> None:
        self.running_scope: CancelScope | None = None
        """Set during each step of a member or descendant."""
        self._previous = previous

    def __call__(self, loop: asyncio.AbstractEventLoop, coroutine: Any, /, **options: Any) -> Any:
        scope = self.running_scope
        if not scope or isinstance(coroutine, _GuardedCoroutine) or not asyncio.iscoroutine(coroutine):
            return self._create_task(loop, coroutine, options)
        guarded = _GuardedCoroutine(scope, coroutine, is_member=False)
        task = self._create_task(loop, guarded, options)
        scope.add_descendant(task, guarded)
        return task

    def _create_task(self, loop: asyncio.AbstractEventLoop, coroutine: Any, options: dict[str, Any]) -> Any:
        if self._previous:
            return self._previous(loop, coroutine, **options)
        return asyncio.Task(coroutine, loop=loop, **options)


class _GuardedCoroutine(Coroutine[Any, Any, Result], Generator[Any, Any, Result]):
    """Stands between a task and its coroutine, and checks the scope before each step."""

    def __init__(self, scope: CancelScope, coroutine: Coroutine[Any, Any, Result], *, is_member: bool) -> None:
        self.is_member = is_member
        self._scope, self._coroutine = scope, coroutine
        self._unwinding: Generator[Any, None, Result] | None = None
        self._deferred_step_count = 0
        self._deferred_error: tuple[Any, ...] = ()

    def __getattr__(self, name: str) -> Any:
        """Task.get_stack, debuggers and anyio inspect a task's coroutine."""
        return getattr(self._coroutine, name)

    def __await__(self) -> Self:
        return self

    def send(self, value: Any) -> Any:
        return self._run_step(())

    def throw(self, *error: Any) -> Any:
        return self._run_step(error)

    def close(self) -> None:
        self._coroutine.close()

    def _run_step(self, error: tuple[Any, ...]) -> Any:
        """error has the arguments of throw, if any. A task sends only None."""
        factory = self._scope.factory
        outer_scope, factory.running_scope = factory.running_scope, self._scope  # Eager tasks nest their steps.
        try:
            if self._scope.check_canceled():
                if self.is_member:
                    self._unwinding = self._unwinding or self._unwind()
                    return next(self._unwinding)
                if self._deferred_step_count < DEFERRED_STEP_COUNT:
                    self._deferred_step_count += 1
                    self._deferred_error = error or self._deferred_error
                    return None
                error, self._deferred_error = error or self._deferred_error, ()
            return self._coroutine.throw(*error) if error else self._coroutine.send(None)
        finally:
            factory.running_scope = outer_scope

    def _unwind(self) -> Generator[Any, None, Result]:
        """Throws CancelledError at each await until the coroutine ends."""
        throw_count = 0
        while True:
            try:
                awaited = self._throw_cancellation()
            except StopIteration as stop:
                return stop.value  # type: ignore[no-any-return]
            yield awaited
            if (throw_count := throw_count + 1) > UNDELAYED_THROW_COUNT:
                timer = (loop := asyncio.get_running_loop()).create_future()
                loop.call_later(RETRY_DELAY, settle_future, timer, None)
                yield next(timer.__await__())

    def _throw_cancellation(self) -> asyncio.Future[Any] | None:
        """Returns what the coroutine awaits next, canceled."""
        if task := asyncio.current_task():
            task.cancel()  # The higher count tells an expired asyncio.timeout that the cancellation is not its own.
        counts = self._scope.count_cancellations()
        try:
            awaited: asyncio.Future[Any] | None = self._coroutine.throw(asyncio.CancelledError())
            if awaited is not None:
                awaited.cancel()
            return awaited
        finally:
            self._scope.adopt_canceled_descendants(counts)
