"""A grant that the application never gets leaves no minimum hold."""

import asyncio

import pytest

import meridian
from meridian import aio


@pytest.mark.parametrize("closes_session", [False, True])
def test_failure_after_the_grant_has_arrived_ends_its_hold(server, path, monkeypatch, closes_session):
    async def run_scenario():
        def fail_on_arrival(*arguments):
            initialize_grant(*arguments)
            monkeypatch.undo()
            asyncio.get_running_loop().call_soon(session.start_close if closes_session else acquisition.cancel)

        async with await aio.Client.connect(server.config) as client:
            session, initialize_grant = client.create_session(), aio.Grant.__init__
            monkeypatch.setattr(aio.Grant, "__init__", fail_on_arrival)
            acquisition = asyncio.create_task(session.acquire(path, min_hold=3600))
            with pytest.raises(meridian.ClosedError if closes_session else asyncio.CancelledError):
                await acquisition
            await session.close()
            await (await client.create_session().try_acquire(path)).release()

    asyncio.run(run_scenario())
