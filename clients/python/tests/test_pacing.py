"""A burst of campaigns or terms leaves event loop iterations for renewals."""

import asyncio
import time
from collections import Counter

import meridian
from meridian import aio
from meridian._elector.pacer import MAX_STARTS_PER_ITERATION
from tests.test_lost_terms import wait_for_condition

ELECTIONS = [f"e{index}" for index in range(3 * MAX_STARTS_PER_ITERATION)]


def test_each_iteration_starts_a_bounded_number_of_campaigns_and_terms(server, client, path):
    campaign_counts: Counter[int] = Counter()
    term_counts: Counter[int] = Counter()
    iteration = 0
    holder = client.create_session()
    for election in ELECTIONS:
        holder.acquire(f"{path}/{election}")

    def count_iterations():
        nonlocal iteration
        iteration += 1
        asyncio.get_running_loop().call_soon(count_iterations)

    async def prepare(_):
        campaign_counts[iteration] += 1

    async def lead(leadership, _):
        term_counts[iteration] += 1
        await leadership.wait_for_stop()

    async def run_scenario():
        count_iterations()
        async with await aio.Client.connect(server.config) as connected:
            config = meridian.ElectorConfig(path, ELECTIONS, label="a")
            await connected.start_elector(config, prepare=prepare, lead=lead)
            await wait_for_condition(lambda: campaign_counts.total() == len(ELECTIONS))
            await asyncio.sleep(0.2)
            # The event loop is blocked, so that it reads the grants together.
            holder.close()
            time.sleep(0.2)  # noqa: ASYNC251
            await wait_for_condition(lambda: term_counts.total() == len(ELECTIONS))

    asyncio.run(run_scenario())
    assert max(campaign_counts.values()) <= MAX_STARTS_PER_ITERATION
    assert max(term_counts.values()) <= MAX_STARTS_PER_ITERATION
