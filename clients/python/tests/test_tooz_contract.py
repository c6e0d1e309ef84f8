"""What applications of tooz expect from any of its drivers."""

from concurrent.futures import ThreadPoolExecutor

import pytest
import tooz
from tooz import coordination

import meridian
from tests.polling import TIMEOUT, wait_until


@pytest.fixture
def coordinator(server):
    started = coordination.get_coordinator(f"meridian://{server.config.endpoints[0]}/test", b"member")
    started.start()
    yield started
    if started.is_started:
        started.stop()


def test_keyword_option_of_another_driver_is_ignored(server):
    coordinator = coordination.get_coordinator(f"meridian://{server.config.endpoints[0]}/test", b"a", lock_timeout=60)
    coordinator.start()
    with coordinator.get_lock(b"generic-option") as lock:
        assert lock.is_still_owner()
    coordinator.stop()


@pytest.mark.parametrize("is_outer_released_first", [False, True])
def test_reader_reenters_through_another_lock_object(coordinator, client, is_outer_released_first):
    name = f"nested-{is_outer_released_first}"
    outer, inner, writer = (coordinator.get_lock(name) for _ in range(3))
    assert outer.acquire(shared=True)
    with ThreadPoolExecutor() as executor:
        waiter = executor.submit(writer.acquire, timeout=TIMEOUT)
        wait_until(lambda: client.get(outer.path).waiter_count == 1)
        assert inner.acquire(blocking=False, shared=True)
        assert inner.claim == outer.claim
        first, last = (outer, inner) if is_outer_released_first else (inner, outer)
        assert first.release()
        assert not first.release()
        assert last.is_still_owner()
        assert client.get(outer.path).waiter_count == 1
        assert last.release()
        assert waiter.result()
    assert writer.release()


def test_only_a_waiting_acquisition_retries_after_a_short_grant(coordinator, monkeypatch):
    remaining_times = [0.1]
    get_remaining = meridian.Grant.get_remaining
    monkeypatch.setattr(
        meridian.Grant,
        "get_remaining",
        lambda grant: remaining_times.pop() if remaining_times else get_remaining(grant),
    )
    lock = coordinator.get_lock(b"short-grant")
    with pytest.raises(coordination.ToozConnectionError, match="did not outlast"):
        lock.acquire(blocking=False)
    remaining_times.extend([0.1, 0.1])
    with lock:
        assert lock.is_still_owner()
    remaining_times.extend([0.1] * 100)
    assert not lock.acquire(timeout=0.3)


def test_stop_leaves_the_lock_of_a_running_thread_to_expire(coordinator, client):
    lock = coordinator.get_lock(b"still-running")
    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(lock.acquire).result()
        waiter = executor.submit(coordinator.get_lock(b"still-running").acquire)
        wait_until(lambda: client.get(lock.path).waiter_count == 1)
        coordinator.stop()
        assert client.get(lock.path).held
        with pytest.raises(tooz.ToozError):
            waiter.result()
    assert not lock.release()


def test_stop_leaves_a_lock_of_its_own_thread_to_expire(coordinator, client):
    """After a signal handler's stop, that thread resumes its work."""
    lock = coordinator.get_lock(b"own-thread")
    assert lock.acquire()
    coordinator.stop()
    assert client.get(lock.path).held


def test_stop_frees_the_lock_of_an_ended_thread(coordinator, client):
    lock = coordinator.get_lock(b"ended-thread")
    with ThreadPoolExecutor(1) as executor:
        assert executor.submit(lock.acquire).result()
    coordinator.stop()
    assert not client.get(lock.path).held
