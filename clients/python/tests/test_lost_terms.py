"""The asyncio elector stops a lost term's work, and then runs its cleanup in full."""

import asyncio
import contextlib
import time
from typing import Any

import pytest

import meridian
from meridian import aio
from tests.polling import TIMEOUT, wait_until

TTL = 2


async def wait_forever():
    await asyncio.Event().wait()


async def wait_for_condition(condition):
    async with asyncio.timeout(TIMEOUT):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.01)


class Book:
    """Each lead method is the work of one election. None may write after the pause that loses its term."""

    leadership: aio.Leadership

    def __init__(self, election, pause):
        self.election, self._pause = election, pause
        self.late_write_count = self.worker_count = 0
        self.has_started = self.has_cleaned_up = False

    async def write_orders(self):
        self.worker_count += 1
        try:
            while True:
                await asyncio.sleep(0)
                self.late_write_count += self._pause.is_set()
        finally:
            self.worker_count -= 1

    async def write_after_discarding(self):
        """Behaves like aiohttp when a cancellation coincides with its timeout."""
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        task: Any = asyncio.current_task()
        task.uncancel()
        await self.write_orders()

    async def lead_without_checks(self):
        await self.write_orders()

    async def lead_with_a_handover_drain(self):
        await self.leadership.wait_for_stop()
        await self.write_orders()

    async def lead_with_slow_cleanup_before_its_worker_stops(self):
        worker = self.leadership.create_task(self.write_orders())
        try:
            await wait_forever()
        finally:
            await asyncio.sleep(2 * TIMEOUT)
            worker.cancel()

    async def lead_with_cleanup_after_an_error(self):
        self.leadership.create_task(self.write_orders())
        try:
            raise OSError
        finally:
            await asyncio.sleep(2 * TIMEOUT)

    async def lead_with_cleanup_outside_a_handler(self):
        self.leadership.create_task(self.write_orders())
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        await asyncio.sleep(2 * TIMEOUT)

    async def lead_while_valid(self):
        worker = self.leadership.create_task(self.write_orders())
        while self.leadership.is_valid():  # noqa: ASYNC110
            await asyncio.sleep(0)
        await worker

    async def lead_until_stop_cause(self):
        self.leadership.create_task(self.write_orders())
        while not self.leadership.stop_cause:  # noqa: ASYNC110
            await asyncio.sleep(0)

    async def lead_in_an_error_handler(self):
        try:
            raise OSError
        except OSError:
            await self.write_after_discarding()

    async def lead_with_a_discarding_child(self):
        async with asyncio.TaskGroup() as group:
            group.create_task(self.write_after_discarding())

    async def lead_with_a_discarding_child_of_gather(self):
        await asyncio.gather(self.write_after_discarding(), wait_forever())

    async def lead_with_a_discarding_worker(self):
        worker = asyncio.create_task(self.write_after_discarding())
        try:
            await wait_forever()
        finally:
            worker.cancel()
            await asyncio.wait([worker])

    async def lead_with_finally_in_a_retry_loop(self):
        with contextlib.suppress(asyncio.CancelledError):
            await wait_forever()
        while True:
            try:
                await asyncio.sleep(0)
            finally:
                await self.write_orders()

    async def lead_with_cleanup_under_anext(self):
        async def read_orders():
            try:
                yield await wait_forever()
            finally:
                await self.write_orders()

        await anext(read_orders(), None)

    async def lead_with_retries_after_timeouts(self):
        while True:
            with contextlib.suppress(Exception):
                async with asyncio.timeout(0.001):
                    await wait_forever()
            self.late_write_count += self._pause.is_set()


ELECTIONS = [name for name in vars(Book) if name.startswith("lead_")]


@pytest.fixture(scope="module")
def lost_books(server):
    """Loses one term of each election, and returns the books as they were when their cleanup had ended."""
    books: dict[str, Book] = {}
    pause = asyncio.Event()

    async def prepare(election):
        if election in books:
            await wait_forever()
        return books.setdefault(election, Book(election, pause))

    async def lead(leadership, book):
        book.leadership, book.has_started = leadership, True
        await getattr(book, book.election)()

    async def clean_up(book):
        had_workers = book.worker_count > 0
        await asyncio.sleep(0.3)
        book.has_cleaned_up = not had_workers

    async def run_scenario():
        config = meridian.ElectorConfig("test/lost-terms", ELECTIONS, label="a", ttl=TTL)
        async with await aio.Client.connect(server.config) as client:
            elector = await client.start_elector(config, prepare=prepare, lead=lead, clean_up=clean_up)
            await wait_for_condition(lambda: sum(book.has_started for book in books.values()) == len(ELECTIONS))
            await elector.set_elections(set(ELECTIONS) - {"lead_with_a_handover_drain"})
            await wait_for_condition(lambda: books["lead_with_a_handover_drain"].worker_count)
            time.sleep(TTL)  # noqa: ASYNC251
            pause.set()
            with contextlib.suppress(TimeoutError):
                await wait_for_condition(lambda: all(book.has_cleaned_up for book in books.values()))
            return {name: (book.late_write_count, book.has_cleaned_up) for name, book in books.items()}

    return asyncio.run(run_scenario())


@pytest.mark.parametrize("election", ELECTIONS)
def test_lost_term_writes_nothing_and_finishes_its_cleanup(lost_books, election):
    assert lost_books[election] == (0, True)


def run_first_term(server, path, work):
    """Returns the result of work for the first term of an election."""

    async def run_scenario():
        result = asyncio.get_running_loop().create_future()

        async def lead(leadership, election):
            assert election == leadership.election == "a"
            if not result.done():
                result.set_result(work(leadership))

        async with await aio.Client.connect(server.config) as client:
            await client.start_elector(meridian.ElectorConfig(path, ["a"], label="a", ttl=TTL), lead=lead)
            return await asyncio.wait_for(result, TIMEOUT)

    return asyncio.run(run_scenario())


def test_first_read_of_stop_cause_reports_the_loss(server, path):
    def work(leadership):
        wait_until(lambda: not leadership.is_valid())
        return leadership.stop_cause

    assert isinstance(run_first_term(server, path, work), meridian.LockLostError)


def test_handover_cancels_no_work_and_releases_after_the_cleanup(server, path):
    async def run_scenario():
        events: list[object] = []

        async def work():
            try:
                await wait_forever()
            finally:
                events.append("worker canceled")

        async def lead(leadership, _):
            leadership.create_task(work())
            events.append("leading")
            await leadership.wait_for_stop()
            await leadership.proclaim("draining")
            events.append(type(leadership.stop_cause))

        async def clean_up(election):
            await asyncio.sleep(0.2)
            events.append((await client.get(f"{path}/{election}")).value)

        async with await aio.Client.connect(server.config) as client:
            config = meridian.ElectorConfig(path, ["a"], label="a")
            elector = await client.start_elector(config, lead=lead, clean_up=clean_up)
            await wait_for_condition(lambda: events)
            await elector.set_elections([])
            await elector.close()
            assert events == ["leading", meridian.HandoverError, "worker canceled", b"draining"]
            assert not (await client.get(path + "/a")).held

    asyncio.run(run_scenario())


def test_failed_task_ends_its_term_and_is_logged(server, path, caplog):
    async def run_scenario():
        tokens = set()

        async def fail():
            raise KeyError("missing book")

        async def lead(leadership, _):
            tokens.add(leadership.token)
            leadership.create_task(fail())
            await leadership.wait_for_stop()

        async with await aio.Client.connect(server.config) as client:
            await client.start_elector(meridian.ElectorConfig(path, ["a"], label="a"), lead=lead)
            await wait_for_condition(lambda: len(tokens) >= 2 and "missing book" in caplog.text)

    asyncio.run(run_scenario())


def test_stop_cancels_a_preparation_and_cleans_up_after_a_standby(server, path):
    async def run_scenario():
        events = []

        async def prepare(election):
            events.append(f"prepare {election}")
            if election == "slow":
                await wait_forever()
            return election

        async def lead(*_):
            events.append("lead")

        async def clean_up(election):
            events.append(f"clean up {election}")

        async with await aio.Client.connect(server.config) as client:
            await client.create_session().acquire(path + "/held")
            config = meridian.ElectorConfig(path, ["held", "slow"], label="a")
            async with await client.start_elector(config, prepare=prepare, lead=lead, clean_up=clean_up):
                await wait_for_condition(lambda: len(events) == 2)
        assert sorted(events) == ["clean up held", "prepare held", "prepare slow"]

    asyncio.run(run_scenario())


def test_program_of_the_previous_release_fails_with_its_upgrade_step(server, path):
    async def run_scenario():
        config, run_campaign = meridian.ElectorConfig(path, ["a"], label="a"), Any
        async with await aio.Client.connect(server.config) as client:
            start_elector: Any = client.start_elector
            with pytest.raises(TypeError, match=r"lead\(leadership, prepared\)"):
                await start_elector(config, run_campaign)
            with pytest.raises(TypeError, match=r"lead\(leadership, prepared\)"):
                await start_elector(config, run_campaign=run_campaign)

    asyncio.run(run_scenario())
    with pytest.raises(ImportError, match=r"lead\(leadership, prepared\)"):
        exec("from meridian.aio import Campaign")
