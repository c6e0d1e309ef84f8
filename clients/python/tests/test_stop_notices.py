"""Every way to ask whether to stop works without the client's thread, and no application code blocks that thread."""

import contextlib
import logging
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from queue import SimpleQueue
from typing import Any

import pytest

import meridian
from meridian import ElectorConfig
from meridian._blocking.elector import THREAD_STARTS_PER_ITERATION
from meridian._blocking.latch import Latch
from meridian._core.deadline import EXPIRY_MARGIN
from meridian._elector.campaign import CampaignState
from tests.polling import TIMEOUT, wait_until


@contextlib.contextmanager
def block_loop_thread(client):
    is_blocked, may_continue = threading.Event(), threading.Event()
    client._thread._loop.call_soon_threadsafe(is_blocked.set)
    client._thread._loop.call_soon_threadsafe(may_continue.wait)
    try:
        assert is_blocked.wait(TIMEOUT)
        yield
    finally:
        may_continue.set()


@contextlib.contextmanager
def lead_election(client, path, ttl):
    """Yields an elector and its campaign, which returns only at the end of the block."""
    campaigns: SimpleQueue[Any] = SimpleQueue()
    may_return = threading.Event()

    def run_campaign(campaign):
        campaign.wait_for_leadership()
        campaigns.put(campaign)
        may_return.wait()

    with client.start_elector(ElectorConfig(path, ["a"], label="worker", ttl=ttl), run_campaign) as elector:
        try:
            yield elector, campaigns.get(timeout=TIMEOUT)
        finally:
            may_return.set()


def test_grant_ends_without_the_loop_thread(client, path):
    grant = client.create_session(ttl=2).acquire(path)
    with ThreadPoolExecutor() as pool, block_loop_thread(client):
        assert isinstance(pool.submit(grant.wait_until_ended).result(TIMEOUT), meridian.LockLostError)


def test_campaign_stops_without_the_loop_thread(client, path):
    with lead_election(client, path, ttl=2) as (_, campaign), ThreadPoolExecutor() as pool, block_loop_thread(client):
        assert pool.submit(campaign.wait_for_stop).result(TIMEOUT)
        assert isinstance(campaign.stop_cause, meridian.LockLostError)


def test_only_some_waiting_threads_poll_and_all_see_a_loss(client, path, monkeypatch):
    thread_count, timeouts_by_thread = 300, {}

    class RecordingQueue(SimpleQueue[Any]):
        def get(self, block=True, timeout=None):
            timeouts_by_thread[threading.get_ident()] = timeout
            return super().get(block, timeout)

    def count_polling_threads():
        wait_until(lambda: len(timeouts_by_thread) >= thread_count)
        return sum(timeout is not None and timeout <= TIMEOUT for timeout in timeouts_by_thread.copy().values())

    grant, session = client.create_session(ttl=5).acquire(path), client.create_session()
    with ThreadPoolExecutor(thread_count) as pool, session, monkeypatch.context() as patch:
        patch.setattr("meridian._blocking.loop_thread.SimpleQueue", RecordingQueue)
        for _ in range(thread_count):
            pool.submit(session.acquire, path)
        assert count_polling_threads() < thread_count
    timeouts_by_thread.clear()
    monkeypatch.setattr("meridian._blocking.latch.SimpleQueue", RecordingQueue)
    with ThreadPoolExecutor(thread_count) as pool:
        causes = [pool.submit(grant.wait_until_ended) for _ in range(thread_count)]
        polling_count = count_polling_threads()
        with block_loop_thread(client):
            assert all(isinstance(cause.result(TIMEOUT), meridian.LockLostError) for cause in causes)
    assert polling_count < thread_count


def test_loss_replaces_the_cause_of_a_handover(client, path):
    with lead_election(client, path, ttl=2) as (elector, campaign):
        elector.set_elections([])
        assert campaign.wait_for_stop(TIMEOUT)
        with block_loop_thread(client):
            wait_until(lambda: isinstance(campaign.stop_cause, meridian.LockLostError))


def test_lost_campaign_overlaps_no_other_of_its_election(client, path):
    with lead_election(client, path, ttl=2) as (_, campaign):
        with block_loop_thread(client):
            assert campaign.wait_for_stop(TIMEOUT)
        wait_until(lambda: not client.get(path + "/a").held)
        time.sleep(3)
        assert not client.get(path + "/a").held


def test_campaign_sleeps_while_the_loop_thread_is_late(client, path):
    with lead_election(client, path, ttl=10) as (_, campaign), block_loop_thread(client):
        time.sleep(0.5)
        started_at = time.monotonic()
        assert not campaign.stop_cause
        assert time.monotonic() - started_at > 0.2


def test_blocked_log_handler_blocks_no_campaign(client, path):
    tokens, may_log = set(), threading.Event()

    class BlockedHandler(logging.Handler):
        def emit(self, record):
            may_log.wait()

    def run_campaign(campaign):
        tokens.add(campaign.wait_for_leadership().token)
        raise KeyError

    logging.getLogger("meridian").addHandler(handler := BlockedHandler())
    with client.start_elector(ElectorConfig(path, ["a"], label="worker"), run_campaign):
        try:
            wait_until(lambda: len(tokens) >= 2)
        finally:
            may_log.set()
            logging.getLogger("meridian").removeHandler(handler)


def test_campaign_threads_wake_in_batches(client, path, monkeypatch):
    elections = [str(index) for index in range(4 * THREAD_STARTS_PER_ITERATION)]
    latches, batch_sizes, set_latch = set(), [0], Latch.set

    def run_campaign(campaign):
        campaign.wait_for_leadership()
        latches.add(campaign._stop_requested)
        campaign.wait_for_stop()

    def count_wakeup(latch):
        if latch in latches:
            batch_sizes[-1] += 1
            client._thread._loop.call_soon(batch_sizes.append, 0)
        set_latch(latch)

    monkeypatch.setattr(Latch, "set", count_wakeup)
    with client.start_elector(ElectorConfig(path, elections, label="worker"), run_campaign):
        wait_until(lambda: len(latches) >= len(elections))
    assert 0 < max(batch_sizes) <= 2 * THREAD_STARTS_PER_ITERATION


def test_handover_wakes_a_waiting_campaign_only_through_its_latch(client, path):
    with lead_election(client, path, ttl=10) as (elector, campaign):
        elector.set_elections([])
        assert campaign.wait_for_stop(TIMEOUT)
        assert campaign._get_remaining() > 0


def test_waiting_threads_make_a_grant_end_earlier(client, path):
    thread_count, session = 500, client.create_session(ttl=10)
    grant = session.acquire(path)
    with ThreadPoolExecutor(thread_count) as pool, session:
        for _ in range(thread_count):
            pool.submit(grant.wait_until_ended)
        wait_until(lambda: len(grant._ended._waiters) == thread_count)
        time.sleep(1)  # The next extension of the deadline is then longer than the reserved time.
        assert session.acquire(path + "/other").get_remaining() <= 9.5


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="threads resume one at a time")
def test_mass_loss_ends_every_wait_on_time(client, path):
    thread_count = 3000
    grant = client.create_session(ttl=5).acquire(path)

    def wait_for_loss():
        grant.wait_until_ended()
        return time.monotonic()

    with ThreadPoolExecutor(thread_count) as pool, block_loop_thread(client):
        waits = [pool.submit(wait_for_loss) for _ in range(thread_count)]
        end_times = [wait.result() for wait in waits]
    assert max(end_times) - min(end_times) <= EXPIRY_MARGIN


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="one iteration of the event loop ends all terms")
def test_mass_loss_leaves_time_for_renewals(client, path, monkeypatch):
    elections = [str(index) for index in range(4 * THREAD_STARTS_PER_ITERATION)]
    grants, batch_sizes, handle_grant_end = [], [0], CampaignState._handle_grant_end

    def run_campaign(campaign):
        grants.append(campaign.wait_for_leadership()._leadership._grant)
        campaign.wait_for_stop()

    def count_grant_end(state, cause):
        batch_sizes[-1] += 1
        client._thread._loop.call_soon(batch_sizes.append, 0)
        handle_grant_end(state, cause)

    monkeypatch.setattr(CampaignState, "_handle_grant_end", count_grant_end)
    with client.start_elector(ElectorConfig(path, elections, label="worker"), run_campaign):
        wait_until(lambda: len(grants) >= len(elections))
        client._thread.run_function(lambda: grants[-1]._namespace_session.end(meridian.LockLostError("revoked")))
        wait_until(lambda: sum(batch_sizes) >= len(elections))
        largest_batch_size = max(batch_sizes)
    assert largest_batch_size <= 2 * THREAD_STARTS_PER_ITERATION
