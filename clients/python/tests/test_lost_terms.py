"""After a loss, the workers of an asyncio campaign stop, wherever the cancellation reaches the campaign."""

import asyncio
import contextlib
import contextvars
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

import meridian
from meridian import aio
from tests.polling import TIMEOUT

TTL = 2


async def wait_forever():
    await asyncio.Event().wait()


async def discard_first_cancellation():
    """Behaves like aiohttp when a cancellation coincides with its timeout."""
    with contextlib.suppress(asyncio.CancelledError):
        await wait_forever()
    task = asyncio.current_task()
    assert task
    task.uncancel()
    await wait_forever()


class Term:
    """Each lead method is the work of one election. It must end with worker canceled."""

    def __init__(self, campaign, leadership):
        self.campaign, self.leadership = campaign, leadership
        self.task: Any = asyncio.current_task()
        # Like a thread, this worker stops only if the cleanup finishes.
        self.worker = asyncio.create_task(wait_forever(), context=contextvars.Context())
        self.other_task = asyncio.create_task(wait_forever())

    async def stop_worker(self, delay):
        await asyncio.sleep(delay)
        self.worker.cancel()

    async def lead_with_handover_cleanup(self):
        self.worker = self.other_task
        try:
            await wait_forever()
        finally:
            await self.stop_worker(2 * TIMEOUT)

    async def lead_with_cleanup_after_an_error(self):
        self.worker = self.other_task
        try:
            raise OSError
        finally:
            await self.stop_worker(2 * TIMEOUT)

    async def lead_with_cleanup_outside_a_handler(self):
        self.worker = self.other_task
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        await self.stop_worker(2 * TIMEOUT)

    async def lead_with_cleanup_after_a_caught_cancellation(self):
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        await self.stop_worker(3)

    async def lead_with_cleanup_in_a_child(self):
        await asyncio.gather(self.lead_with_cleanup_outside_a_handler())

    async def lead_while_valid(self):
        self.worker = self.other_task
        while self.leadership.is_valid():  # noqa: ASYNC110
            await asyncio.sleep(0)
        await self.stop_worker(2 * TIMEOUT)

    async def lead_until_stop_cause(self):
        while not self.campaign.stop_cause:  # noqa: ASYNC110
            await asyncio.sleep(0)
        await self.stop_worker(0.05)

    async def lead_until_invalid(self):
        while self.leadership.is_valid():  # noqa: ASYNC110
            await asyncio.sleep(0)
        await self.stop_worker(0.05)

    async def poll_stop_cause(self):
        while not self.campaign.stop_cause:  # noqa: ASYNC110
            await asyncio.sleep(0)

    async def lead_with_finally_after_a_read_of_the_loss(self, step_count=30):
        try:
            await self.poll_stop_cause()
        finally:
            for _ in range(step_count):
                await asyncio.sleep(0.1)
                assert self.campaign.stop_cause
            self.worker.cancel()

    async def lead_with_finally_after_several_reads_in_a_helper(self):
        def is_stopping():
            return self.campaign.stop_cause is not None

        try:
            while sum(is_stopping() for _ in range(3)) == 0:  # noqa: ASYNC110
                await asyncio.sleep(0)
        finally:
            for _ in range(15):
                await asyncio.sleep(0.1)
                assert is_stopping()
            self.worker.cancel()

    async def lead_with_awaits_between_the_read_and_finally(self):
        try:
            await self.poll_stop_cause()
            for _ in range(20):
                await asyncio.sleep(0)
        finally:
            await self.stop_worker(1.5)

    async def lead_with_a_loop_that_reads_the_loss_elsewhere(self):
        await self.poll_stop_cause()
        await self.lead_with_finally_in_a_loop_that_ignores_the_loss()

    async def lead_with_aexit_after_a_read_of_the_loss(self):
        async with contextlib.AsyncExitStack() as stack:
            stack.push_async_callback(self.stop_worker, 3)
            await self.poll_stop_cause()

    async def lead_with_finally_after_a_caught_cancellation(self):
        try:
            await wait_forever()
        except asyncio.CancelledError:
            pass
        finally:
            await self.stop_worker(3)

    async def lead_with_finally_in_a_child(self):
        async with asyncio.TaskGroup() as group:
            group.create_task(self.lead_with_finally_after_a_caught_cancellation())

    async def lead_with_a_child_that_reads_the_loss(self):
        await asyncio.gather(self.lead_with_finally_after_a_read_of_the_loss(step_count=10))

    async def lead_with_a_task_group_after_finally(self):
        async with contextlib.AsyncExitStack() as stack:
            self.worker = (await stack.enter_async_context(asyncio.TaskGroup())).create_task(wait_forever())
            try:
                await self.poll_stop_cause()
            finally:
                await asyncio.sleep(0.5)

    async def lead_with_finally_in_a_retry_loop(self):
        self.worker = self.task
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        while True:
            try:
                await asyncio.sleep(0)
            finally:
                await asyncio.sleep(0.7)

    async def lead_with_finally_that_awaits_the_worker(self):
        try:
            while self.leadership.is_valid():  # noqa: ASYNC110
                await asyncio.sleep(0)
        finally:
            assert self.campaign.stop_cause
            await self.worker

    async def lead_with_finally_in_a_loop_that_ignores_the_loss(self):
        self.worker = self.task
        while True:
            try:
                _ = self.campaign.stop_cause
            finally:
                await asyncio.sleep(0)

    async def lead_with_await_in_a_loop_condition(self):
        self.worker = self.task
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        while await asyncio.sleep(0.1, result=True):  # CPython compiles this await twice, too.
            pass

    async def lead_with_cleanup_under_anext(self):
        async def read_orders():
            try:
                yield await wait_forever()
            finally:
                await self.stop_worker(2.5)

        await anext(read_orders(), None)

    async def lead_with_cleanup_in_a_new_task(self):
        try:
            await wait_forever()
        finally:
            try:
                raise OSError
            except OSError:
                await asyncio.shield(self.stop_worker(2.5))

    async def lead_in_an_error_handler(self):
        try:
            raise OSError
        except OSError:
            await discard_first_cancellation()
        finally:
            self.worker.cancel()

    async def lead_with_a_discarding_child(self):
        async with asyncio.TaskGroup() as group:
            self.other_task = group.create_task(self.lead_in_an_error_handler())

    async def lead_with_a_discarding_worker(self):
        self.worker = asyncio.create_task(discard_first_cancellation())
        try:
            await wait_forever()
        finally:
            self.worker.cancel()
            await asyncio.wait([self.worker])

    async def lead_with_short_cleanup(self):
        try:
            await wait_forever()
        finally:
            await self.stop_worker(0)


ELECTIONS = [name for name in vars(Term) if name.startswith("lead_")]
KNOWN_FAILURES = {
    "lead_with_handover_cleanup": "cleanup is not canceled before shutdown_timeout",
    "lead_in_an_error_handler": "the handling of any exception counts as cleanup",
    "lead_with_a_discarding_child": "the handling of any exception counts as cleanup",
    "lead_with_a_discarding_worker": "it is canceled again only after shutdown_timeout, if at all",
    "lead_with_cleanup_after_an_error": "the first cancellation aborts the cleanup",
    "lead_with_a_child_that_reads_the_loss": "the first cancellation aborts the cleanup",
    "lead_with_awaits_between_the_read_and_finally": "the first cancellation aborts the cleanup",
    "lead_with_a_loop_that_reads_the_loss_elsewhere": "its awaits in finally count as cleanup",
    "lead_while_valid": "the first cancellation aborts the cleanup",
    "lead_with_cleanup_in_a_child": "the second cancellation aborts the cleanup",
    "lead_with_cleanup_outside_a_handler": "the second cancellation aborts the cleanup",
    "lead_with_cleanup_after_a_caught_cancellation": "the second cancellation aborts the cleanup",
}


@pytest.fixture(scope="module")
def outcomes(server):
    """Loses a term of each election. Returns whether its task, worker and other_task have ended."""
    terms: dict[str, Term] = {}

    async def run_campaign(campaign):
        leadership = await campaign.wait_for_leadership()
        if campaign.election in terms:
            await wait_forever()
        terms[campaign.election] = Term(campaign, leadership)
        await getattr(terms[campaign.election], campaign.election)()

    async def run_scenario():
        config = meridian.ElectorConfig("test/lost-terms", ELECTIONS, label="a", ttl=TTL, shutdown_timeout=4 * TIMEOUT)
        async with await aio.Client.connect(server.config) as client:
            elector = await client.start_elector(config, run_campaign)
            async with asyncio.timeout(TIMEOUT):
                while len(terms) < len(ELECTIONS):  # noqa: ASYNC110
                    await asyncio.sleep(0.01)
            await elector.set_elections(set(ELECTIONS) - {"lead_with_handover_cleanup"})
            await asyncio.sleep(0.1)
            time.sleep(TTL)  # noqa: ASYNC251
            tasks = {name: (term.task, term.worker, term.other_task) for name, term in terms.items()}
            for names, timeout in ((tasks.keys() - KNOWN_FAILURES.keys(), TIMEOUT), (set(KNOWN_FAILURES), 2)):
                await asyncio.wait([task for name in names for task in tasks[name][:2]], timeout=timeout)
            return {name: [not task.cancel() for task in tasks[name]] for name in tasks}

    return asyncio.run(run_scenario())


@pytest.mark.parametrize("election", ELECTIONS)
def test_callback_and_worker_stop(outcomes, election, request):
    if reason := KNOWN_FAILURES.get(election):
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert outcomes[election][:2] == [True, True]


def test_other_tasks_of_a_callback_that_returns_on_time_continue(outcomes):
    assert outcomes["lead_with_short_cleanup"] == [True, True, False]


@pytest.mark.parametrize("reader", ["thread", "callback"])
def test_workers_stop_promptly_after_a_read_of_the_loss(server, reader, request):
    if reader == "callback":
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason="cleanup gets TTL/10"))
    step_counts: asyncio.Queue[int] = asyncio.Queue()

    async def run_campaign(campaign):
        leadership, step_count = await campaign.wait_for_leadership(), 0
        time.sleep(2 * TTL)  # noqa: ASYNC251
        if reader == "callback":
            leadership.is_valid()
        else:
            with ThreadPoolExecutor() as executor:
                executor.submit(leadership.is_valid)
        try:
            while True:
                await asyncio.sleep(0)
                step_count += 1
        finally:
            step_counts.put_nowait(step_count)

    async def run_scenario():
        config = meridian.ElectorConfig(f"test/read-by-{reader}", ["a"], label="a", ttl=TTL)
        async with await aio.Client.connect(server.config) as client:
            await client.start_elector(config, run_campaign)
            return await asyncio.wait_for(step_counts.get(), TIMEOUT)

    assert asyncio.run(run_scenario()) < 20
