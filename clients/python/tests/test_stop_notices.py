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
from meridian._blocking.latch import Latch
from tests.polling import TIMEOUT, block_loop_thread, wait_until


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


def test_no_waiting_thread_polls_and_all_see_a_loss(client, path, monkeypatch):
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
        patch.setattr("queue.SimpleQueue", RecordingQueue)
        for _ in range(thread_count):
            pool.submit(session.acquire, path)
        assert count_polling_threads() == 0
    timeouts_by_thread.clear()
    with ThreadPoolExecutor(thread_count) as pool:
        monkeypatch.setattr("queue.SimpleQueue", RecordingQueue)
        causes = [pool.submit(grant.wait_until_ended) for _ in range(thread_count)]
        polling_count = count_polling_threads()
        with block_loop_thread(client):
            assert all(isinstance(cause.result(TIMEOUT), meridian.LockLostError) for cause in causes)
    assert polling_count == 0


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


@pytest.mark.parametrize("is_loss", [False, True])
def test_campaign_threads_wake_in_batches_off_the_event_loop(client, path, monkeypatch, is_loss):
    elections = [str(index) for index in range(256)]
    latches, grants, woken, batch_sizes, set_latch, sleep = set(), [], set(), [0], Latch.set, time.sleep

    def run_campaign(campaign):
        grants.append(campaign.wait_for_leadership()._leadership._grant)
        latches.add(campaign._stop_requested)
        campaign.wait_for_stop()

    def count_wakeup(latch):
        if latch in latches and threading.current_thread().name == "meridian-waker":
            batch_sizes[-1] += 1
            woken.add(latch)
        set_latch(latch)

    def end_batch(delay):
        if threading.current_thread().name == "meridian-waker":
            batch_sizes.append(0)
        sleep(delay)

    monkeypatch.setattr(Latch, "set", count_wakeup)
    monkeypatch.setattr(time, "sleep", end_batch)
    with client.start_elector(ElectorConfig(path, elections, label="worker"), run_campaign):
        wait_until(lambda: len(latches) >= len(elections))
        if is_loss:
            client._thread.run_function(lambda: grants[-1]._namespace_session.end(meridian.LockLostError("revoked")))
    wait_until(lambda: len(woken) >= len(elections))
    assert max(batch_sizes) <= 32


def test_waiting_threads_shorten_no_grant(client, path):
    """With a TTL of 3 s and a round trip of 1.6 s, 900 waiting threads once left no time for a renewal."""
    thread_count, session = 900, client.create_session(ttl=10)
    grant = session.acquire(path)
    with ThreadPoolExecutor(thread_count) as pool, session:
        for _ in range(thread_count):
            pool.submit(grant.wait_until_ended)
        wait_until(lambda: len(grant._ended._waiters) == thread_count)
        time.sleep(1)  # An earlier deadline must not account for the result.
        sent_at = time.monotonic()
        assert session.acquire(path + "/other").get_remaining() + time.monotonic() - sent_at > 9.5
