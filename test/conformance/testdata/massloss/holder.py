"""The Python holder of mass_loss_test.go, which describes its arguments and output."""

import asyncio
import itertools
import sys
import threading
import time

import meridian
from meridian import aio

MAX_SET_SIZE = 10_000
form, set_prefix, term_count = sys.argv[1], sys.argv[2], int(sys.argv[3])
configs = [
    meridian.ElectorConfig(
        f"{set_prefix}{start // MAX_SET_SIZE}",
        [str(index) for index in range(start, min(term_count, start + MAX_SET_SIZE))],
        label="holder",
    )
    for start in range(0, term_count, MAX_SET_SIZE)
]
term_numbers, stop_numbers = itertools.count(1), itertools.count(1)


def record_term() -> None:
    if next(term_numbers) == term_count:
        print("leading", flush=True)


def record_stop() -> None:
    if next(stop_numbers) == term_count:
        print(time.time_ns() // 1_000_000, flush=True)


class Listener(meridian.ElectionListener):
    def on_elected(self, candidacy: meridian.Candidacy, leadership: meridian.Leadership) -> None:
        record_term()

    def on_stop(self, candidacy: meridian.Candidacy, cause: meridian.MeridianError) -> None:
        record_stop()
        candidacy.finish()


def run_campaign(campaign: meridian.Campaign) -> None:
    campaign.wait_for_leadership()
    record_term()
    campaign.wait_for_stop()
    record_stop()


async def lead(leadership: aio.Leadership, election: str) -> None:
    record_term()
    try:
        await leadership.wait_for_stop()
    finally:
        record_stop()


async def run_asyncio_holder() -> None:
    client = await aio.Client.connect()
    for config in configs:
        await client.start_elector(config, lead=lead)
    await asyncio.Event().wait()


def run_blocking_holder() -> None:
    client = meridian.Client.connect()
    for config in configs:
        client.start_elector(config, Listener() if form == "listener" else run_campaign)
    threading.Event().wait()


if form == "asyncio":
    asyncio.run(run_asyncio_holder())
else:
    run_blocking_holder()
