"""A task that a term starts through a callback of the event loop belongs to that term."""

import asyncio
import contextlib
import threading
from collections.abc import Awaitable, Callable, Coroutine
from typing import Any

import pytest

import meridian
from meridian import aio
from meridian._elector.scope import CancelScope
from tests.polling import TIMEOUT

Work = Callable[[], Coroutine[Any, Any, None]]


async def start_from_timer(work: Work) -> None:
    asyncio.get_running_loop().call_later(0.001, lambda: asyncio.create_task(work()))


async def start_from_done_callback(work: Work) -> None:
    asyncio.create_task(asyncio.sleep(0)).add_done_callback(lambda _: asyncio.create_task(work()))


async def start_from_thread(work: Work) -> None:
    await asyncio.to_thread(asyncio.run_coroutine_threadsafe, work(), asyncio.get_running_loop())


async def start_behind_a_wrapping_factory(work: Work) -> None:
    loop = asyncio.get_running_loop()
    previous: Any = loop.get_task_factory()

    async def wrap_coroutine(coroutine: Awaitable[object]) -> object:
        return await coroutine

    loop.set_task_factory(lambda loop, coroutine, **options: previous(loop, wrap_coroutine(coroutine), **options))
    await start_from_timer(work)


@pytest.mark.parametrize(
    "start", [start_from_timer, start_from_done_callback, start_from_thread, start_behind_a_wrapping_factory]
)
def test_task_from_a_loop_callback_ends_with_its_term(start: Callable[[Work], Coroutine[Any, Any, None]]) -> None:
    async def run_scenario() -> None:
        scope, loop = CancelScope(lambda: False, 0), asyncio.get_running_loop()
        started: asyncio.Future[Any] = loop.create_future()
        errors: list[object] = []
        loop.set_exception_handler(lambda _, context: errors.append(context))

        async def work() -> None:
            started.set_result(asyncio.current_task())
            await asyncio.Event().wait()

        scope.create_task(start(work))
        task = await started
        unrelated = asyncio.create_task(asyncio.Event().wait())
        scope.cancel()
        await scope.wait_for_tasks()
        assert (task.cancelled(), unrelated.done(), errors) == (True, False, [])

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_detached", [False, True])
def test_task_that_starts_after_its_term_takes_no_step(is_detached: bool) -> None:
    async def run_scenario() -> None:
        scope, loop = CancelScope(lambda: False, 3600), asyncio.get_running_loop()
        trigger, steps = loop.create_future(), []
        started: asyncio.Future[asyncio.Task[None]] = loop.create_future()

        async def work() -> None:
            steps.append(1)

        async def add_callback() -> None:
            trigger.add_done_callback(lambda _: started.set_result(asyncio.create_task(work())))

        async def lead() -> None:
            await (aio.create_detached_task(add_callback()) if is_detached else add_callback())

        await scope.create_task(lead())
        scope.cancel()
        await scope.wait_for_tasks()
        trigger.set_result(None)
        await asyncio.wait([await started])
        assert bool(steps) == is_detached

    asyncio.run(run_scenario())


def test_connection_handler_ends_before_the_next_term(server: Any, path: str) -> None:
    """The first term also starts the client's timers, which must not make the second term its descendant."""

    async def run_scenario() -> None:
        events: list[str] = []
        is_connected, has_second_term = asyncio.Event(), asyncio.Event()

        async def handle_connection(_: asyncio.StreamReader, writer: asyncio.StreamWriter) -> None:
            is_connected.set()
            with contextlib.closing(writer), contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            events.append("handler ended")

        async def lead(leadership: aio.Leadership, _: object) -> None:
            events.append("term")
            if is_connected.is_set():
                has_second_term.set()
                await leadership.wait_for_stop()
                return
            listener = await asyncio.start_server(handle_connection, "127.0.0.1", 0)
            stack.callback(listener.close)
            stack.callback((await asyncio.open_connection(*listener.sockets[0].getsockname()))[1].close)
            await client.get(path)
            await is_connected.wait()

        async with contextlib.AsyncExitStack() as stack, await aio.Client.connect(server.config) as client:
            await client.start_elector(meridian.ElectorConfig(path, ["a"], label="a"), lead=lead)
            await asyncio.wait_for(has_second_term.wait(), TIMEOUT)
            assert events == ["term", "handler ended", "term"]

    asyncio.run(run_scenario())


def test_directly_built_task_ends_with_its_term() -> None:
    async def run_scenario() -> None:
        async def discard_one_cancellation() -> None:
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            await asyncio.Event().wait()

        async def lead() -> list[asyncio.Task[None]]:
            return [asyncio.Task(discard_one_cancellation()), aio.create_detached_task(discard_one_cancellation())]

        scope, other = CancelScope(lambda: False, 0), CancelScope(lambda: False, 0)
        task, *unrelated = *await scope.create_task(lead()), *await other.create_task(lead())
        scope.cancel()
        await scope.wait_for_tasks()
        was_done, is_unrelated_canceled = task.done(), any(each.cancelling() for each in unrelated)
        for each in task, *unrelated:
            each.cancel()  # asyncio.run cancels only once.
        await asyncio.sleep(0)
        assert not is_unrelated_canceled
        assert was_done

    asyncio.run(run_scenario())


@pytest.mark.parametrize("is_detached", [False, True])
def test_task_that_is_directly_built_after_its_term_takes_no_step(is_detached: bool) -> None:
    async def run_scenario() -> None:
        scope, loop = CancelScope(lambda: False, 3600), asyncio.get_running_loop()
        trigger, steps = loop.create_future(), []
        started: asyncio.Future[asyncio.Task[None]] = loop.create_future()
        unrelated = asyncio.create_task(asyncio.Event().wait())

        async def work() -> None:
            steps.append(1)

        async def add_callbacks() -> None:
            trigger.add_done_callback(unrelated.set_name)
            trigger.add_done_callback(lambda _: started.set_result(asyncio.Task(work())))

        async def lead() -> None:
            await (aio.create_detached_task(add_callbacks()) if is_detached else add_callbacks())

        await scope.create_task(lead())
        scope.cancel()
        await scope.wait_for_tasks()
        trigger.set_result(None)
        await asyncio.wait([await started])
        assert (bool(steps), unrelated.cancelling()) == (is_detached, 0)

    asyncio.run(run_scenario())


class SurvivingTaskError(AssertionError):
    """A task still runs after the scope of its term has ended."""


@pytest.mark.xfail(raises=SurvivingTaskError, strict=True)
def test_task_from_a_plain_thread_ends_with_its_term() -> None:
    async def run_scenario() -> None:
        scope, loop = CancelScope(lambda: False, 0), asyncio.get_running_loop()
        started: asyncio.Future[Any] = loop.create_future()

        async def work() -> None:
            started.set_result(asyncio.current_task())
            await asyncio.Event().wait()

        async def lead() -> None:
            threading.Thread(target=asyncio.run_coroutine_threadsafe, args=(work(), loop)).start()

        scope.create_task(lead())
        task = await started
        scope.cancel()
        await scope.wait_for_tasks()
        if not task.done():
            raise SurvivingTaskError

    asyncio.run(run_scenario())
