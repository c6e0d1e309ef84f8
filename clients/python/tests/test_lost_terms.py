"""After a loss, an asyncio campaign stops and finishes its cleanup, and the elector cancels no other task."""

import asyncio
import contextlib
import time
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
    for is_retry in (False, True):
        try:
            await wait_forever()
        except asyncio.CancelledError:
            if is_retry:
                raise
            task = asyncio.current_task()
            assert task
            task.uncancel()


class Term:
    """Each lead method is the work of one election. It must end with worker canceled."""

    def __init__(self, campaign, leadership):
        self.campaign, self.leadership = campaign, leadership
        self.task: Any = asyncio.current_task()
        self.worker = asyncio.create_task(wait_forever())
        self.other_task = asyncio.create_task(wait_forever())

    async def stop_worker(self, delay):
        await asyncio.sleep(delay)
        self.worker.cancel()

    async def lead_with_handover_cleanup(self):
        try:
            await wait_forever()
        finally:
            await asyncio.sleep(1)  # The term is lost meanwhile.
            await self.stop_worker(2.5)

    async def lead_with_cleanup_outside_a_handler(self):
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        await self.stop_worker(2.5)

    async def lead_with_cleanup_in_a_child(self):
        await asyncio.gather(self.lead_with_cleanup_outside_a_handler())

    async def lead_until_stop_cause(self):
        try:
            while not self.campaign.stop_cause:  # noqa: ASYNC110
                await asyncio.sleep(0)
        finally:
            await self.stop_worker(2.5)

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
            group.create_task(self.lead_in_an_error_handler())


ELECTIONS = [name for name in vars(Term) if name.startswith("lead_")]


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
            await asyncio.wait([task for term in terms.values() for task in (term.task, term.worker)], timeout=TIMEOUT)
            tasks = {name: (term.task, term.worker, term.other_task) for name, term in terms.items()}
            return {name: [not task.cancel() for task in tasks[name]] for name in tasks}

    return asyncio.run(run_scenario())


@pytest.mark.parametrize("election", ELECTIONS)
def test_callback_and_worker_stop_and_other_tasks_continue(outcomes, election):
    assert outcomes[election] == [True, True, False]
