import asyncio
import time

import pytest

import meridian
from meridian import aio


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
