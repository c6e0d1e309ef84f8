import asyncio
import contextlib
import time

import pytest

import meridian
from meridian import aio
from tests.polling import TIMEOUT


@pytest.fixture
def run_with_client(server):
    async def run_connected(scenario):
        async with await aio.Client.connect(server.config) as client:
            await scenario(client)

    return lambda scenario: asyncio.run(run_connected(scenario))


def test_cancellation_after_the_grant_has_arrived_releases_it(run_with_client, path, monkeypatch):
    async def run_scenario(client):
        def cancel_on_arrival(*arguments):
            initialize_grant(*arguments)
            acquisition.cancel()

        session, initialize_grant = client.create_session(), aio.Grant.__init__
        monkeypatch.setattr(aio.Grant, "__init__", cancel_on_arrival)
        acquisition = asyncio.create_task(session.acquire(path))
        with pytest.raises(asyncio.CancelledError):
            await acquisition
        async with await session.acquire(path) as grant:
            assert (await client.get(path)).token == grant.token

    run_with_client(run_scenario)


def test_grant_is_invalid_while_the_event_loop_is_blocked(run_with_client, path):
    async def run_scenario(client):
        grant = await client.create_session(ttl=1).acquire(path)
        time.sleep(1)  # noqa: ASYNC251
        assert not grant.is_valid()
        with pytest.raises(meridian.LockLostError):
            await grant.release()

    run_with_client(run_scenario)


def test_suspend_ends_the_grant_before_its_timer(run_with_client, path, monkeypatch):
    async def run_scenario(client):
        grant, ended = await client.create_session().acquire(path), asyncio.Event()
        grant.add_end_callback(lambda _: ended.set())
        grant._namespace_session._timer.cancel()  # It would be late by the length of the suspend.
        read_time = time.clock_gettime
        monkeypatch.setattr(
            time, "clock_gettime", lambda clock: read_time(clock) + 60 * (clock != time.CLOCK_MONOTONIC)
        )
        assert not grant.is_valid()
        await ended.wait()

    run_with_client(run_scenario)


def test_lost_campaign_is_canceled_until_it_returns(run_with_client, path):
    async def run_scenario(client):
        has_returned = asyncio.Event()

        async def run_campaign(campaign):
            await campaign.wait_for_leadership()
            time.sleep(1)  # noqa: ASYNC251
            try:
                with contextlib.suppress(asyncio.CancelledError):
                    await has_returned.wait()
                await has_returned.wait()
            finally:
                has_returned.set()

        await client.start_elector(meridian.ElectorConfig(path, ["a"], label="worker", ttl=1), run_campaign)
        await asyncio.wait_for(has_returned.wait(), TIMEOUT)

    run_with_client(run_scenario)


async def run_in_child_of_task_group(work):
    async with asyncio.TaskGroup() as group:
        group.create_task(work())


async def run_in_child_of_gather(work):
    await asyncio.gather(work(), asyncio.Event().wait())


@pytest.fixture
def run_lost_term(run_with_client, path):
    """Returns a function that runs work in a term, lets the grant expire, and waits until every call of work ends."""

    def run_term(work, runners=(), *, is_handover=False, **options):
        async def run_scenario(client):
            has_started, exits = asyncio.Event(), asyncio.Semaphore(0)

            async def run_work():
                has_started.set()
                try:
                    await work()
                finally:
                    exits.release()

            async def run_campaign(campaign):
                await campaign.wait_for_leadership()
                if not has_started.is_set():
                    await (asyncio.gather(*(run(run_work) for run in runners)) if runners else run_work())

            config = meridian.ElectorConfig(path, ["a"], label="worker", ttl=2, **options)
            elector = await client.start_elector(config, run_campaign)
            await asyncio.wait_for(has_started.wait(), TIMEOUT)
            if is_handover:
                await elector.set_elections(["b"])
            await asyncio.sleep(0.1)
            time.sleep(config.ttl)  # noqa: ASYNC251
            async with asyncio.timeout(TIMEOUT):
                for _ in range(len(runners) or 1):
                    await exits.acquire()

        run_with_client(run_scenario)

    return run_term


def test_children_of_lost_campaign_are_canceled_again_and_finish_a_long_cleanup(run_lost_term):
    cleanup_count = 0

    async def work():
        nonlocal cleanup_count
        try:
            with contextlib.suppress(asyncio.CancelledError):
                await asyncio.Event().wait()
            task = asyncio.current_task()
            assert task
            task.uncancel()
            await asyncio.sleep(2 * TIMEOUT)
        finally:
            await asyncio.sleep(2.5)
            cleanup_count += 1

    run_lost_term(work, [run_in_child_of_task_group, run_in_child_of_gather])
    assert cleanup_count == 2


async def drain_after_cancellation():
    try:
        await asyncio.Event().wait()
    finally:
        await asyncio.sleep(2 * TIMEOUT)


def test_handover_cleanup_is_canceled_at_shutdown_timeout_after_a_loss(run_lost_term):
    run_lost_term(drain_after_cancellation, is_handover=True, shutdown_timeout=2)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="cleanup is not canceled before shutdown_timeout")
def test_handover_cleanup_stops_at_a_loss(run_lost_term):
    write_count = 0

    async def work():
        nonlocal write_count
        try:
            await asyncio.Event().wait()
        finally:
            for _ in range(30):
                await asyncio.sleep(0.1)
                write_count += 1

    run_lost_term(work, is_handover=True)
    assert write_count < 30


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the cancellation is repeated only after shutdown_timeout"
)
def test_discarded_cancellation_is_repeated_promptly(run_lost_term):
    has_written = False

    async def work():
        nonlocal has_written
        with contextlib.suppress(asyncio.CancelledError):
            await asyncio.Event().wait()
        for _ in range(10):
            await asyncio.sleep(0)
        has_written = True

    run_lost_term(work)
    assert not has_written


def test_lost_campaign_stops_in_wait_for_and_finishes_its_cleanup(run_with_client, path):
    async def run_scenario(client):
        has_cleaned_up = asyncio.Event()
        deadline = time.monotonic() + TIMEOUT

        async def run_campaign(campaign):
            await campaign.wait_for_leadership()
            time.sleep(1)  # noqa: ASYNC251
            try:
                while time.monotonic() < deadline:
                    await asyncio.wait_for(asyncio.create_task(asyncio.Lock().acquire()), TIMEOUT)
            finally:
                await asyncio.sleep(1)
                has_cleaned_up.set()

        await client.start_elector(meridian.ElectorConfig(path, ["a"], label="worker", ttl=1), run_campaign)
        await asyncio.wait_for(has_cleaned_up.wait(), TIMEOUT)

    run_with_client(run_scenario)
