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
from tests.polling import TIMEOUT, wait_until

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
        self.worker = self.task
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

    async def lead_with_cleanup_after_uncancel(self):
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        self.task.uncancel()
        await self.stop_worker(3)

    async def lead_with_checks_before_each_write(self):
        try:
            while not self.campaign.stop_cause:
                self.leadership.is_valid()
                await asyncio.sleep(0)
        finally:
            await self.stop_worker(1.5)

    async def lead_with_short_cleanup(self):
        try:
            await wait_forever()
        finally:
            await self.stop_worker(0)


ELECTIONS = [name for name in vars(Term) if name.startswith("lead_")]
DISCARDING_ELECTIONS = [
    "lead_in_an_error_handler",
    "lead_with_a_discarding_child",
    "lead_with_finally_in_a_retry_loop",
    "lead_with_await_in_a_loop_condition",
]
SLOW_CLEANUP_ELECTIONS = [
    "lead_with_handover_cleanup",
    "lead_with_cleanup_in_a_child",
    "lead_with_cleanup_outside_a_handler",
]
KNOWN_FAILURES = {
    **dict.fromkeys(DISCARDING_ELECTIONS, "a cancellation is repeated only after shutdown_timeout"),
    **dict.fromkeys(SLOW_CLEANUP_ELECTIONS, "the worker runs until the cleanup stops it"),
    "lead_with_a_discarding_worker": "the elector cannot tell that the worker has been canceled",
    "lead_with_cleanup_after_an_error": "the cancellation aborts the cleanup",
    "lead_while_valid": "the cancellation aborts the cleanup",
    "lead_until_invalid": "the cancellation aborts the cleanup",
    "lead_until_stop_cause": "the cancellation skips cleanup that is outside finally",
    "lead_with_finally_that_awaits_the_worker": "is_valid reports the loss before stop_cause does",
}


def lose_terms(server, set_path, elections, known_failures, shutdown_timeout):
    """Loses a term of each election. Returns whether its task, worker and other_task have ended."""
    terms: dict[str, Term] = {}

    async def run_campaign(campaign):
        leadership = await campaign.wait_for_leadership()
        if campaign.election in terms:
            await wait_forever()
        terms[campaign.election] = Term(campaign, leadership)
        await getattr(terms[campaign.election], campaign.election)()

    async def run_scenario():
        config = meridian.ElectorConfig(set_path, elections, label="a", ttl=TTL, shutdown_timeout=shutdown_timeout)
        async with await aio.Client.connect(server.config) as client:
            elector = await client.start_elector(config, run_campaign)
            async with asyncio.timeout(TIMEOUT):
                while len(terms) < len(elections):  # noqa: ASYNC110
                    await asyncio.sleep(0.01)
            await elector.set_elections(set(elections) - {"lead_with_handover_cleanup"})
            await asyncio.sleep(0.1)
            time.sleep(TTL)  # noqa: ASYNC251
            tasks = {name: (term.task, term.worker, term.other_task) for name, term in terms.items()}
            for names, timeout in ((tasks.keys() - set(known_failures), TIMEOUT), (tasks.keys(), 2)):
                await asyncio.wait([task for name in names for task in tasks[name][:2]], timeout=timeout)
            return {name: [not task.cancel() for task in tasks[name]] for name in tasks}

    return asyncio.run(run_scenario())


@pytest.fixture(scope="module")
def outcomes(server):
    return lose_terms(server, "test/lost-terms", ELECTIONS, KNOWN_FAILURES, shutdown_timeout=4 * TIMEOUT)


@pytest.mark.parametrize("election", ELECTIONS)
def test_callback_and_worker_stop(outcomes, election, request):
    if reason := KNOWN_FAILURES.get(election):
        request.applymarker(pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason))
    assert outcomes[election][:2] == [True, True]


def test_campaign_that_discards_its_cancellation_stops_at_shutdown_timeout(server, path):
    outcomes = lose_terms(server, path, DISCARDING_ELECTIONS, known_failures=(), shutdown_timeout=1)
    assert [election for election, outcome in outcomes.items() if not all(outcome[:2])] == []


def test_other_tasks_of_a_callback_that_returns_on_time_continue(outcomes):
    assert outcomes["lead_with_short_cleanup"] == [True, True, False]


@pytest.mark.parametrize("reader", ["thread", "callback"])
def test_workers_stop_promptly_after_a_read_of_the_loss(server, reader):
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


def run_first_term(server, path, lead):
    """Returns the result of lead for the first term of an election."""

    async def run_scenario():
        result = asyncio.get_running_loop().create_future()

        async def run_campaign(campaign):
            await campaign.wait_for_leadership()
            if result.done():
                await wait_forever()
            result.set_result(await lead(campaign))

        async with await aio.Client.connect(server.config) as client:
            await client.start_elector(meridian.ElectorConfig(path, ["a"], label="a", ttl=TTL), run_campaign)
            return await asyncio.wait_for(result, TIMEOUT)

    return asyncio.run(run_scenario())


def test_stop_cause_ends_a_loop_that_never_yields(server, path):
    async def lead(campaign):
        wait_until(lambda: campaign.stop_cause)
        return campaign.stop_cause

    assert isinstance(run_first_term(server, path, lead), meridian.LockLostError)


def test_cancellation_precedes_the_result_of_a_thread_that_has_read_the_loss(server, path):
    async def lead(campaign):
        with ThreadPoolExecutor() as executor:
            result = asyncio.get_running_loop().run_in_executor(executor, wait_until, lambda: campaign.stop_cause)
        try:
            await result
        except asyncio.CancelledError:
            return True
        return False

    assert run_first_term(server, path, lead)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="on the event loop, the cancellation comes first")
def test_first_read_of_stop_cause_reports_the_loss(server, path):
    async def lead(campaign):
        time.sleep(2 * TTL)  # noqa: ASYNC251
        return campaign.stop_cause

    assert run_first_term(server, path, lead)
