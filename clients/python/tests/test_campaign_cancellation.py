"""An asyncio campaign receives exactly one cancellation, although wait_for in Python 3.11 can discard it."""

import asyncio
import itertools

import pytest

from meridian._elector.cancellation import cancel_task
from tests.polling import TIMEOUT


async def run_steps(step_count):
    for _ in range(step_count):
        await asyncio.sleep(0)


async def run_directly(work):
    await work()


async def run_in_task(work):
    await asyncio.create_task(work())


async def run_in_gather(work):
    await asyncio.gather(work(), work(), return_exceptions=True)


async def run_in_wait_for(work):
    await asyncio.wait_for(work(), TIMEOUT)


async def run_in_task_group(work):
    async with asyncio.TaskGroup() as group:
        group.create_task(work())
        await work()


async def run_in_worker(work):
    worker = asyncio.create_task(work())
    try:
        await asyncio.Event().wait()
    finally:
        await run_steps(3)
        worker.cancel()
        await asyncio.wait([worker])


async def run_in_generator(work):
    async def generate_results():
        yield await work()

    async for _ in generate_results():
        pass


@pytest.mark.parametrize(
    "run_work",
    [run_directly, run_in_task, run_in_gather, run_in_wait_for, run_in_task_group, run_in_worker, run_in_generator],
)
def test_work_is_canceled_exactly_once_at_every_step(run_work):
    async def run_scenario(operation_step_count, delay_step_count):
        running_count, is_over = 0, False

        async def work():
            nonlocal running_count
            running_count += 1
            try:
                while not is_over:
                    await asyncio.wait_for(asyncio.create_task(run_steps(operation_step_count)), TIMEOUT)
            finally:
                for step_count in range(3):
                    await asyncio.wait_for(run_steps(step_count), TIMEOUT)
                running_count -= 1

        task = asyncio.create_task(run_work(work))
        await run_steps(delay_step_count)
        cancel_task(task)
        await run_steps(200)
        is_over = True
        assert (task.cancelled(), running_count) == (True, 0), (operation_step_count, delay_step_count)

    for step_counts in itertools.product(range(4), range(16)):
        asyncio.run(run_scenario(*step_counts))
