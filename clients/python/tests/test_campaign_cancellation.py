"""Cancellations of an asyncio campaign that is in wait_for, which can discard one in Python 3.11."""

import asyncio
import contextlib
import itertools
import sys
from unittest.mock import Mock

import pytest

from meridian import HandoverError
from meridian._elector.campaign import Campaign, CampaignState, Leadership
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


RUNNERS = [
    run_directly,
    run_in_task,
    run_in_gather,
    run_in_wait_for,
    run_in_task_group,
    run_in_worker,
    run_in_generator,
]


def request_stop(task):
    state = CampaignState(Mock(), "a", TIMEOUT)
    state.callback_task = task
    state.request_stop(HandoverError("the election is assigned to another instance"))


@pytest.mark.parametrize("cancel", [request_stop, cancel_task], ids=["first", "at_shutdown_timeout"])
@pytest.mark.parametrize("run_work", RUNNERS)
def test_work_is_canceled_exactly_once_at_every_step(run_work, cancel, request):
    is_indirect = run_work in (run_in_wait_for, run_in_task_group, run_in_worker)
    if sys.version_info < (3, 12) and (cancel is request_stop or is_indirect):
        reason = "wait_for discards the cancellation"
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))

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
        cancel(task)
        await run_steps(200)
        is_over = True
        assert (task.cancelled(), running_count) == (True, 0), (operation_step_count, delay_step_count)

    for step_counts in itertools.product(range(4), range(16)):
        asyncio.run(run_scenario(*step_counts))


@pytest.mark.parametrize("flag", ["stop_cause", "event"])
def test_loop_on_a_stop_flag_finishes_its_cleanup_at_every_step(flag):
    async def run_scenario(operation_step_count, delay_step_count):
        state, running_count = CampaignState(Mock(get_ttl=lambda: TIMEOUT), "a", TIMEOUT), 0

        async def work(should_stop):
            nonlocal running_count
            running_count += 1
            try:
                while not should_stop():
                    await asyncio.wait_for(asyncio.create_task(run_steps(operation_step_count)), TIMEOUT)
            finally:
                await run_steps(3)
                running_count -= 1

        async def run_worker():
            is_stopping = asyncio.Event()
            worker = asyncio.create_task(work(is_stopping.is_set))
            try:
                await asyncio.Event().wait()
            finally:
                is_stopping.set()
                worker.cancel()
                await asyncio.wait([worker])

        callback = work(lambda: Campaign(state).stop_cause) if flag == "stop_cause" else run_worker()
        state.callback_task = asyncio.create_task(callback)
        await run_steps(delay_step_count)
        state.request_stop(HandoverError("the election is assigned to another instance"))
        await run_steps(200)
        assert (state.callback_task.done(), running_count) == (True, 0), (operation_step_count, delay_step_count)

    for step_counts in itertools.product(range(4), range(16)):
        asyncio.run(run_scenario(*step_counts))


@pytest.mark.parametrize("exit_cause", ["is_valid", "error", "result"])
def test_discarded_cancellation_is_not_repeated_in_cleanup(exit_cause):
    async def run_scenario():
        leadership = Leadership(CampaignState(Mock(), "a", TIMEOUT), Mock(get_remaining=lambda: 0))
        operation, has_cleaned_up = asyncio.get_running_loop().create_future(), asyncio.Event()

        async def work():
            try:
                await asyncio.wait_for(operation, TIMEOUT)
                assert exit_cause == "result" or not leadership.is_valid()
            finally:
                await run_steps(3)
                has_cleaned_up.set()

        task = asyncio.create_task(work())
        await run_steps(1)
        if exit_cause == "error":
            operation.set_exception(OSError())
        else:
            operation.set_result(None)
        request_stop(task)
        with contextlib.suppress(OSError, asyncio.CancelledError):
            await task
        operation.exception()
        assert has_cleaned_up.is_set()

    asyncio.run(run_scenario())
