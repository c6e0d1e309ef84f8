"""Permanent cancellation of a term's asyncio tasks, through asyncio's public interface.

One Task.cancel does not stop a task: aiohttp, TaskGroup and Python 3.11's wait_for can each discard it, and the task
can take steps between the deadline and the timer that cancels it.
"""

import asyncio
import math
from collections.abc import Callable, Coroutine, Generator
from typing import Any, Self, TypeVar

from meridian._core.call import settle_future
from meridian._core.session import STOP_TIMEOUT
from meridian._elector.direct_tasks import LateTaskGuard, find_direct_tasks
from meridian._log import log_error
from meridian._tasks import current_scope

Result = TypeVar("Result")

DEFERRED_STEP_COUNT = 32
"""The iterations of the loop for which a descendant waits after the last change of members. A TaskGroup takes 5."""
MIN_ADOPTION_DELAY = 0.01
"""Lets a TaskGroup cancel its own children after a loss, so that they are not logged."""
UNDELAYED_THROW_COUNT = 32
RETRY_DELAY = 0.02
"""A task that retries its awaits even longer, as TaskGroup does until its children end, must not occupy the loop."""


class CancelScope:
    """A set of member tasks. Once it is canceled or expired, each await of a member raises CancelledError.

    Any other task that a member or one of its callbacks starts is a descendant. It becomes a member when a member
    cancels it, directly or through gather or TaskGroup, and takes no step while that cancellation may be on its way.
    Otherwise it may be a shielded cleanup, so it becomes a member only stop_timeout seconds after the scope's
    cancellation, or once get_remaining returns 0, when another term may start.
    """

    def __init__(
        self,
        is_expired: Callable[[], bool],
        stop_timeout: float = STOP_TIMEOUT,
        get_remaining: Callable[[], float] = lambda: math.inf,
    ) -> None:
        self._get_remaining = get_remaining
        self._is_expired, self._is_canceled = is_expired, False
        self.is_ending = self.has_ended = False
        """Whether wait_for_tasks has started, and has returned."""
        self.loop = asyncio.get_running_loop()
        self._members: set[asyncio.Task[Any]] = set()
        self._descendants: dict[asyncio.Task[Any], _GuardedCoroutine[Any]] = {}
        """Those that are neither members nor done."""
        self._stop_timeout, self._adopts_at = stop_timeout, 0.0
        self._adoption: asyncio.TimerHandle | None = None
        self.has_canceled_task = False
        """What such a task has awaited, such as a thread or a request, may continue."""
        self.change_count = 0
        """Counts the starts and ends of memberships."""
        self.is_member_running = False

    def create_task(self, coroutine: Coroutine[Any, Any, Result], name: str | None = None) -> asyncio.Task[Result]:
        if not asyncio.iscoroutine(coroutine):
            raise TypeError(f"a coroutine was expected, not {coroutine!r}")
        task = self.loop.create_task(_GuardedCoroutine(self, coroutine, is_member=True), name=name)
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
            was_member_running, self.is_member_running = self.is_member_running, True
            for task in list(self._members):
                self.has_canceled_task |= task.cancel()
            self.is_member_running = was_member_running
            self._adopts_at = self.loop.time() + min(self._stop_timeout, max(self._get_remaining(), MIN_ADOPTION_DELAY))
            self._schedule_adoption()

    async def wait_for_members(self) -> None:
        while self._members:
            await asyncio.wait(self._members)

    async def wait_for_tasks(self) -> None:
        """Follows cancel. A task that a callback starts after the return takes no step."""
        self.is_ending = True
        LateTaskGuard.install(self.loop)
        while True:
            while self._members or self._descendants:
                await asyncio.wait([*self._members, *self._descendants])
            await self._cancel_direct_tasks(direct_tasks := await find_direct_tasks(self))
            if not (direct_tasks or self._members or self._descendants):
                self.has_ended = True
                return

    async def _cancel_direct_tasks(self, tasks: list[asyncio.Task[Any]]) -> None:
        """Their steps are not guarded, so the caller repeats the cancellation until they have ended."""
        if tasks:
            _, running = await asyncio.wait(tasks, timeout=max(self._adopts_at - self.loop.time(), 0))
            for task in running:
                self.has_canceled_task |= task.cancel()
            await asyncio.wait(tasks, timeout=RETRY_DELAY)

    def add_descendant(self, task: asyncio.Task[Any], coroutine: "_GuardedCoroutine[Any]") -> None:
        """Overrides task.cancel, because polling Task.cancelling of all descendants would take quadratic time."""
        cancel_task = task.cancel

        def cancel_descendant(*arguments: Any, **options: Any) -> bool:
            if self.is_member_running:
                self._adopt_descendant(task, coroutine)
            return cancel_task(*arguments, **options)

        task.cancel = cancel_descendant  # type: ignore[method-assign]
        self._descendants[task] = coroutine
        task.add_done_callback(self._remove_descendant)
        self._schedule_adoption()

    def adopt_if_awaited(self, coroutine: "_GuardedCoroutine[Any]") -> None:
        """Adopts the current descendant if a member that does not end may be waiting for its cancellation.

        A TaskGroup cancels its children only once. If a child fails first, it does so outside a member's step.
        """
        if self._members and (task := asyncio.current_task()) and task.cancelling():
            self._adopt_descendant(task, coroutine)

    def adopt_if_lost(self) -> None:
        """Reads the clock, because a descendant can take steps before the timer of its adoption."""
        if self._get_remaining() == 0:
            self._cancel_descendants()

    def _adopt_descendant(self, task: asyncio.Task[Any], coroutine: "_GuardedCoroutine[Any]") -> None:
        if not coroutine.is_member:
            coroutine.is_member = True
            self._descendants.pop(task, None)
            self._add_member(task)

    def _remove_descendant(self, task: asyncio.Task[Any]) -> None:
        self._descendants.pop(task, None)
        delattr(task, "cancel")  # The override is a reference cycle.

    def _schedule_adoption(self) -> None:
        if self.has_ended:
            self._cancel_descendants()
        elif self._is_canceled and self._descendants and not self._adoption:
            self._adoption = self.loop.call_at(self._adopts_at, self._cancel_descendants)

    def _cancel_descendants(self) -> None:
        self._adoption = None
        tasks = [task for task in self._descendants if not task.done()]
        for task in tasks:
            self._adopt_descendant(task, self._descendants[task])
            self.has_canceled_task |= task.cancel()
        if tasks:
            log_error(
                "%d tasks outlived their term and are canceled, among them %s", len(tasks), repr(tasks[0]), error=None
            )

    def _add_member(self, task: asyncio.Task[Any]) -> None:
        self._members.add(task)
        self.change_count += 1
        task.add_done_callback(self._remove_member)

    def _remove_member(self, task: asyncio.Task[Any]) -> None:
        self._members.discard(task)
        self.change_count += 1


class _ScopeTaskFactory:
    """Adds each new task to current_scope, and passes it on to the loop's previous factory.

    It stays after a scope's end, because a callback of that scope, such as a server's, can start a task at any time.
    """

    def __init__(self, previous: Any) -> None:
        self._previous = previous

    @classmethod
    def install(cls, loop: asyncio.AbstractEventLoop) -> None:
        """Precedes and follows each step, because the application can replace the factory at any time."""
        if not isinstance(previous := loop.get_task_factory(), cls):
            loop.set_task_factory(cls(previous))

    def __call__(self, loop: asyncio.AbstractEventLoop, coroutine: Any, /, **options: Any) -> Any:
        scope = current_scope.get()
        if not scope or scope.loop is not loop or not asyncio.iscoroutine(coroutine):
            return self._create_task(loop, coroutine, options)
        token = current_scope.set(None)  # The previous factory may wrap the coroutine, and call an earlier instance.
        try:
            if isinstance(coroutine, _GuardedCoroutine):
                return self._create_task(loop, coroutine, options)
            guarded = _GuardedCoroutine(scope, coroutine, is_member=False)
            task = self._create_task(loop, guarded, options)
        finally:
            current_scope.reset(token)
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
        self._deferred_step_count = self._seen_change_count = 0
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
        scope = self._scope
        is_canceled = scope.check_canceled()
        if is_canceled and not self.is_member:
            error = error or self._deferred_error
            if self._defer_step():
                self._deferred_error = error
                return None
            self._deferred_error = ()
            scope.adopt_if_awaited(self)
            if not self.is_member:
                scope.adopt_if_lost()
        _ScopeTaskFactory.install(scope.loop)
        token = current_scope.set(scope)
        was_member_running, scope.is_member_running = scope.is_member_running, self.is_member  # Eager steps nest.
        try:
            if is_canceled and self.is_member:
                self._unwinding = self._unwinding or self._unwind()
                return next(self._unwinding)
            return self._coroutine.throw(*error) if error else self._coroutine.send(None)
        finally:
            scope.is_member_running = was_member_running
            current_scope.reset(token)
            _ScopeTaskFactory.install(scope.loop)

    def _defer_step(self) -> bool:
        """Returns whether the cancellation may still be on its way to this descendant."""
        if self._seen_change_count != self._scope.change_count:
            self._seen_change_count, self._deferred_step_count = self._scope.change_count, 0
        self._deferred_step_count += 1
        return self._deferred_step_count <= DEFERRED_STEP_COUNT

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
        awaited: asyncio.Future[Any] | None = self._coroutine.throw(asyncio.CancelledError())
        if awaited is not None:
            awaited.cancel()
        return awaited
