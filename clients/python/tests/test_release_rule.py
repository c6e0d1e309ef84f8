"""A lock passes on early only if its work is known to have stopped. Otherwise it waits for the stop timeout."""

import asyncio
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

import pytest

import meridian
from meridian import aio
from tests.polling import TIMEOUT, wait_until
from tests.test_lost_terms import wait_for_condition

MIN_DELAY = 0.45


@pytest.mark.parametrize("closed", ["client", "session"])
def test_close_keeps_an_unreleased_lock_for_the_stop_timeout(server, client, path, closed):
    with meridian.Client.connect(server.config) as holder, ThreadPoolExecutor() as executor:
        session = holder.create_session()
        session.acquire(path)
        started_at = time.monotonic()
        closure = executor.submit((holder if closed == "client" else session).close)
        with client.create_session().acquire(path):
            assert time.monotonic() - started_at >= MIN_DELAY
        closure.result()


@pytest.mark.parametrize("closed", ["client", "session"])
def test_close_inside_the_block_of_a_grant_leaves_its_lock_to_expire(server, client, path, closed):
    """A signal handler's close suspends that block, which resumes afterwards."""
    with meridian.Client.connect(server.config) as holder:
        session = holder.create_session()
        with pytest.raises(meridian.ClosedError), session.acquire(path):
            (holder if closed == "client" else session).close()
    assert client.get(path).held


def test_close_inside_the_block_of_a_released_or_unrelated_grant_frees_its_locks(client, path):
    session = client.create_session()
    with client.create_session().acquire(path + "/unrelated"), session.acquire(path + "/released") as released:
        session.acquire(path)
        released.release()
        session.close()
    assert not client.get(path).held


def test_release_ends_the_wait_of_a_close(client, path, monkeypatch):
    monkeypatch.setattr("meridian._core.session.STOP_TIMEOUT", 3600)
    session = client.create_session(ttl=15)
    grant = session.acquire(path)
    with ThreadPoolExecutor() as executor:
        closure = executor.submit(session.close)
        assert isinstance(grant.wait_until_ended(), meridian.ClosedError)
        assert client.get(path).held
        with pytest.raises(meridian.ClosedError):
            grant.release()
        closure.result(TIMEOUT)
    assert not client.get(path).held


@pytest.mark.parametrize("fail", [lambda: 1 / 0, sys.exit], ids=["exception", "exit"])
def test_failed_handler_ends_its_term_one_stop_timeout_before_the_release(client, path, fail):
    terms, failure_times = [], []

    def run_campaign(campaign):
        terms.append(campaign.wait_for_leadership())
        wait_until(lambda: len(terms) > 1 or client.get(terms[0].path).waiter_count)
        failure_times.append(time.monotonic())
        fail()

    with client.start_elector(meridian.ElectorConfig(path, ["a"], label="a"), run_campaign):
        wait_until(lambda: terms)
        with client.create_session().acquire(terms[0].path):
            assert time.monotonic() - failure_times[0] >= MIN_DELAY
            assert not terms[0].is_valid()


async def raise_error():
    raise ConnectionError


async def lead_with_a_failed_gather(leadership, work):
    await leadership.create_task(asyncio.wait_for(gather_with_a_failure(work), TIMEOUT))


async def gather_with_a_failure(work):
    await asyncio.gather(work(), raise_error())


async def lead_with_a_handled_failure_of_gather(_, work):
    with pytest.raises(ConnectionError):
        await gather_with_a_failure(work)


async def lead_with_an_untracked_task(_, work):
    await asyncio.wait([asyncio.create_task(work())], timeout=0.05)


async def lead_with_a_shielded_task(leadership, work):
    async def run_shielded():
        await asyncio.shield(work())

    leadership.create_task(run_shielded())
    await asyncio.sleep(0.05)


async def lead_with_an_escaped_cancellation(_, work):
    worker = asyncio.create_task(work())
    await asyncio.sleep(0)
    worker.cancel()
    await worker


@pytest.mark.parametrize("lead_term", [value for name, value in list(globals().items()) if name.startswith("lead_")])
def test_task_of_a_term_stops_one_stop_timeout_before_the_release(server, path, lead_term):
    async def run_scenario():
        tokens, stop_times = [], []

        async def work():
            try:
                await asyncio.Event().wait()
            finally:
                stop_times.append(time.monotonic())

        async def lead(leadership, _):
            tokens.append(leadership.token)
            if len(tokens) == 1:
                while not (await client.get(leadership.path)).waiter_count:  # noqa: ASYNC110
                    await asyncio.sleep(0.01)
                await lead_term(leadership, work)

        async with await aio.Client.connect(server.config) as client:
            name = path.split("[")[0] + lead_term.__name__
            await client.start_elector(meridian.ElectorConfig(name, ["a"], label="a"), lead=lead)
            await wait_for_condition(lambda: tokens)
            async with await client.create_session().acquire(name + "/a"):
                assert stop_times
                assert time.monotonic() - stop_times[0] >= MIN_DELAY

    asyncio.run(run_scenario())


def test_loss_cancels_every_task_that_is_not_detached(server, path):
    async def run_scenario():
        tasks: list[Any] = []

        async def lead(leadership, _):
            if not tasks:
                tasks.extend(start(asyncio.Event().wait()) for start in (asyncio.create_task, aio.create_detached_task))
                time.sleep(leadership.get_remaining())  # noqa: ASYNC251
            await leadership.wait_for_stop()

        async with await aio.Client.connect(server.config) as client:
            await client.start_elector(meridian.ElectorConfig(path, ["a"], label="a", ttl=2), lead=lead)
            await wait_for_condition(lambda: tasks and tasks[0].cancelled())
            assert not tasks[1].done()

    asyncio.run(run_scenario())


def test_untracked_task_takes_no_step_after_the_deadline(server, path):
    """The time from the deadline to the next term is an allowance for clock drift, which may be near 0."""

    async def run_scenario():
        tasks: list[Any] = []
        validities = []

        async def work(leadership):
            while True:
                validities.append(leadership.is_valid())
                await asyncio.sleep(0)

        async def lead(leadership, _):
            if not tasks:
                tasks.append(asyncio.create_task(work(leadership)))
                await asyncio.sleep(0)
                time.sleep(leadership.get_remaining())  # noqa: ASYNC251
            await leadership.wait_for_stop()

        async with await aio.Client.connect(server.config) as client:
            await client.start_elector(meridian.ElectorConfig(path, ["a"], label="a", ttl=2), lead=lead)
            await wait_for_condition(lambda: tasks and tasks[0].done())
            assert set(validities) == {True}

    asyncio.run(run_scenario())


@pytest.mark.parametrize("closed", ["client", "session"])
@pytest.mark.parametrize("is_shielded", [False, True])
def test_asyncio_close_inside_the_block_of_a_grant_leaves_its_lock_to_expire(server, client, path, closed, is_shielded):
    async def run_scenario():
        async with await aio.Client.connect(server.config) as holder:
            session = holder.create_session(ttl=15)
            async with await session.acquire(path):
                closure = (holder if closed == "client" else session).close()
                await (asyncio.shield(closure) if is_shielded else closure)

    with pytest.raises(meridian.ClosedError):
        asyncio.run(run_scenario())
    assert client.get(path).held


def test_close_that_the_block_of_another_thread_outlasts_leaves_its_lock_to_expire(client, path):
    session = client.create_session(ttl=15)
    with pytest.raises(meridian.ClosedError), session.acquire(path), ThreadPoolExecutor() as executor:
        executor.submit(session.close).result(TIMEOUT)
    assert client.get(path).held
