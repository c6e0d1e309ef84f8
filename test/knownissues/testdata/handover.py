"""Prints whether a campaign stops at a handover if one cancellation is discarded."""

import asyncio
import contextlib
import os

import meridian
from meridian import aio

STOP_TIMEOUT = 10


async def close_elector() -> None:
    leading, stopped = asyncio.Event(), asyncio.Event()

    async def run_campaign(campaign: aio.Campaign) -> None:
        await campaign.wait_for_leadership()
        leading.set()
        try:
            # In Python 3.11, asyncio.wait_for does this if its inner future is done.
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Future()
            await asyncio.Future()
        finally:
            stopped.set()

    client = await aio.Client.connect()
    config = meridian.ElectorConfig("us-east/books", ["book"], label="matcher")
    elector = await client.start_elector(config, run_campaign)
    await leading.wait()
    await asyncio.wait([asyncio.create_task(elector.close())], timeout=STOP_TIMEOUT)
    print(stopped.is_set(), flush=True)
    os._exit(0)


asyncio.run(close_elector())
