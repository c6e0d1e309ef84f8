"""A canceled scope ends its tasks at whichever step the cancellation arrives, and gives other tasks time."""

import asyncio
import contextlib
import cProfile
import inspect
import itertools
from typing import Any

import pytest

from meridian._elector.scope import CancelScope
from tests.polling import TIMEOUT


async def run_steps(step_count):
    for _ in range(step_count):
        await asyncio.sleep(0)


async def run_directly(work):
    await work()


async def run_in_task(work):
    await asyncio.create_task(work())


async def run_in_gather(work):
    await asyncio.gather(work(), work(), asyncio.Event().wait())


async def run_in_wait_for(work):
    await asyncio.wait_for(work(), TIMEOUT)


async def run_in_task_group(work):
    async with asyncio.TaskGroup() as group:
        group.create_task(work())
        await work()


async def run_in_nested_task_groups(work):
    await run_in_task_group(lambda: run_in_task_group(work))


async def run_in_worker(work):
    worker = asyncio.create_task(work())
    try:
        await asyncio.Event().wait()
    finally:
        worker.cancel()
        await asyncio.wait([worker])


async def run_in_generator(work):
    async def generate_results():
        yield await work()

    async for _ in generate_results():
        pass


RUNNERS = [value for name, value in list(globals().items()) if name.startswith(("run_in_", "run_directly"))]
TASK_FACTORIES: list[Any] = [None, *filter(None, [getattr(asyncio, "eager_task_factory", None)])]


@pytest.mark.parametrize("task_factory", TASK_FACTORIES)
@pytest.mark.parametrize("run_work", RUNNERS)
def test_work_in_wait_for_ends_at_every_step(run_work, task_factory):
    """Python 3.11's wait_for discards a cancellation if its inner task is done."""

    async def run_scenario(operation_step_count, delay_step_count):
        asyncio.get_running_loop().set_task_factory(task_factory)
        scope, running_count, is_over = CancelScope(lambda: False), 0, False

        async def work():
            nonlocal running_count
            running_count += 1
            try:
                while not is_over:
                    await run_steps(1 if task_factory else 0)  # An eager operation may never yield.
                    await asyncio.wait_for(asyncio.create_task(run_steps(operation_step_count)), TIMEOUT)
            finally:
                running_count -= 1

        task = scope.create_task(run_work(work))
        await run_steps(delay_step_count)
        scope.cancel()
        await run_steps(30)
        late_count, is_over = running_count, True
        await asyncio.wait_for(scope.wait_for_members(), TIMEOUT)
        assert (task.cancelled(), late_count) == (True, 0), (operation_step_count, delay_step_count)

    for step_counts in itertools.product(range(4), range(16)):
        asyncio.run(run_scenario(*step_counts))


@pytest.mark.parametrize("run_work", RUNNERS)
def test_discarded_cancellation_is_repeated_at_the_next_await(run_work):
    async def run_scenario():
        scope, writes = CancelScope(lambda: False), []

        async def work():
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            task: Any = asyncio.current_task()
            task.uncancel()
            await asyncio.sleep(0)
            writes.append(1)

        scope.create_task(run_work(work))
        await run_steps(10)
        scope.cancel()
        await asyncio.wait_for(scope.wait_for_members(), TIMEOUT)
        assert not writes

    asyncio.run(run_scenario())


@pytest.mark.parametrize("run_work", RUNNERS)
def test_work_takes_no_step_after_the_expiry_although_nothing_cancels_it(run_work):
    async def run_scenario():
        is_expired, writes = False, []

        async def work():
            while True:
                await asyncio.sleep(0)
                writes.append(is_expired)

        scope = CancelScope(lambda: is_expired)
        scope.create_task(run_work(work))
        scope.create_task(asyncio.Event().wait())
        await run_steps(10)
        is_expired = True
        await asyncio.wait_for(scope.wait_for_members(), TIMEOUT)
        assert set(writes) == {False}

    asyncio.run(run_scenario())


def test_expired_timeout_converts_no_cancellation():
    async def run_scenario():
        scope, timeout_count = CancelScope(lambda: False), 0

        async def work():
            nonlocal timeout_count
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            while timeout_count < 100:
                try:
                    async with asyncio.timeout(0):
                        await asyncio.create_task(run_steps(1))
                except TimeoutError:
                    timeout_count += 1

        scope.create_task(work())
        await run_steps(2)
        scope.cancel()
        await asyncio.wait_for(scope.wait_for_members(), TIMEOUT)
        assert timeout_count == 0

    asyncio.run(run_scenario())


def test_shared_task_and_shielded_cleanup_have_the_stop_timeout():
    async def run_scenario():
        scope, pools, has_cleaned_up = CancelScope(lambda: False, TIMEOUT), [], asyncio.Event()

        async def run_pool():
            while True:
                with contextlib.suppress(TimeoutError):
                    async with asyncio.timeout(0):  # It cancels the pool's own task.
                        await asyncio.Event().wait()

        async def clean_up():
            await run_steps(50)
            has_cleaned_up.set()

        async def work():
            pools.append(asyncio.create_task(run_pool()))
            try:
                await asyncio.Event().wait()
            finally:
                await asyncio.shield(clean_up())

        scope.create_task(work())
        await run_steps(10)
        scope.cancel()
        await asyncio.wait_for(scope.wait_for_members(), TIMEOUT)
        await asyncio.wait_for(has_cleaned_up.wait(), TIMEOUT)
        assert not pools[0].done()

    asyncio.run(run_scenario())


def test_task_that_discards_every_cancellation_leaves_the_loop_idle():
    async def run_scenario():
        scope, throw_count, is_over = CancelScope(lambda: False), 0, False

        async def work():
            nonlocal throw_count
            while not is_over:
                with contextlib.suppress(asyncio.CancelledError):
                    await asyncio.Event().wait()
                throw_count += 1

        scope.create_task(work())
        await run_steps(2)
        scope.cancel()
        await asyncio.sleep(0.3)
        is_over = True
        await asyncio.wait_for(scope.wait_for_members(), TIMEOUT)
        assert throw_count < 200

    asyncio.run(run_scenario())


def test_previous_task_factory_still_creates_every_task():
    async def run_scenario():
        created = []

        def create_task(loop, coroutine, **options):
            created.append(coroutine.__name__)
            return asyncio.Task(coroutine, loop=loop, **options)

        async def work():
            await asyncio.create_task(run_steps(1))
            task: Any = asyncio.current_task()
            return inspect.getcoroutinestate(task.get_coro()), task.get_stack()[-1].f_code.co_name

        asyncio.get_running_loop().set_task_factory(create_task)
        CancelScope(lambda: False)
        assert await CancelScope(lambda: False).create_task(work()) == (inspect.CORO_RUNNING, "work")
        assert created == ["work", "run_steps"]

    asyncio.run(run_scenario())


def count_steps_after_expiry(run_work, prepare_expiry=lambda: run_steps(100)):
    """Runs work that discards one cancellation in run_work. The scope expires after prepare_expiry."""

    async def run_scenario():
        is_expired, is_over, steps = False, False, []

        async def work():
            for _ in range(2):
                with contextlib.suppress(asyncio.CancelledError):
                    while not is_over:
                        await asyncio.sleep(0)
                        steps.append(is_expired)

        scope = CancelScope(lambda: is_expired)
        scope.create_task(run_work(work))
        await prepare_expiry()
        is_expired = True
        await run_steps(1000)
        is_over = True
        await asyncio.wait_for(scope.wait_for_members(), TIMEOUT)
        assert False in steps
        return steps.count(True)

    return asyncio.run(run_scenario())


@pytest.mark.parametrize("depth", [1, 8, 50])
def test_innermost_of_many_task_groups_takes_no_step_after_the_expiry(depth):
    async def run_nested(work, remaining_depth=depth):
        async with asyncio.TaskGroup() as group:
            group.create_task(run_nested(work, remaining_depth - 1) if remaining_depth else work())

    assert count_steps_after_expiry(run_nested) == 0


@pytest.mark.parametrize("failure_step_count", [10, *range(94, 102)])
def test_child_of_an_aborted_task_group_takes_no_step_after_the_expiry(failure_step_count):
    """A TaskGroup cancels its children only once, which here precedes the expiry."""

    async def fail_later():
        await run_steps(failure_step_count)
        raise ConnectionError

    async def run_beside_a_failure(work):
        with contextlib.suppress(ExceptionGroup):
            async with asyncio.TaskGroup() as group:
                group.create_task(work())
                group.create_task(fail_later())

    assert count_steps_after_expiry(run_beside_a_failure) == 0


@pytest.mark.parametrize("task_factory", TASK_FACTORIES)
def test_children_stop_after_the_task_factory_is_replaced(task_factory):
    async def replace_factory():
        await run_steps(5)
        asyncio.get_running_loop().set_task_factory(task_factory)
        await run_steps(50)

    async def run_later(work):
        await run_steps(20)
        await run_in_nested_task_groups(work)

    assert count_steps_after_expiry(run_later, replace_factory) == 0


def test_worker_that_discarded_an_earlier_cancellation_takes_no_step_after_the_expiry():
    async def run_and_cancel(work):
        worker = asyncio.create_task(work())
        await run_steps(10)
        worker.cancel()
        await asyncio.Event().wait()

    assert count_steps_after_expiry(run_and_cancel) == 0


def test_cancellation_takes_linear_time():
    """It runs at each handover too, on the event loop that renews the client's other locks."""

    async def count_calls(member_count):
        scope, profile = CancelScope(lambda: False), cProfile.Profile()
        for _ in range(member_count):
            scope.create_task(run_in_task_group(asyncio.Event().wait))
        await run_steps(5)
        with profile:
            scope.cancel()
            await scope.wait_for_members()
        return sum(entry.callcount for entry in profile.getstats())

    assert asyncio.run(count_calls(400)) < 5 * asyncio.run(count_calls(100))
