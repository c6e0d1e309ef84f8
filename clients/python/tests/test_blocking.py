import contextlib
import gc
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import meridian
from meridian.testing import TestServer
from tests.polling import TIMEOUT, wait_until


def test_threads_hold_a_lock_in_turn(client, path):
    session, events = client.create_session(), []

    def hold_lock(_):
        with session.acquire(path) as grant:
            events.append(grant.token)
            assert client.validate_token(path, grant.token) > 0
            events.append(grant.token)

    with ThreadPoolExecutor(8) as pool:
        list(pool.map(hold_lock, range(40)))
    assert events == sorted(events)
    assert len(set(events)) == 40
    assert not client.get(path).held


def test_timeout_withdraws_the_acquisition(client, path):
    session = client.create_session()
    session.acquire(path)
    with pytest.raises(meridian.LockedError):
        session.try_acquire(path)
    with pytest.raises(TimeoutError):
        session.acquire(path, timeout=0.05)
    wait_until(lambda: client.get(path).waiter_count == 0)


@pytest.mark.parametrize("timeout", [0, -1])
def test_timeout_of_zero_makes_one_attempt(client, path, timeout):
    session = client.create_session()
    session.try_acquire(path, timeout=timeout).release()
    session.campaign(path, "value", timeout=timeout)
    assert client.get(path).value == b"value"
    with pytest.raises(TimeoutError):
        session.acquire(path, timeout=timeout)
    with pytest.raises(meridian.LockedError):
        session.try_acquire(path, timeout=timeout)


def test_keyboard_interrupt_withdraws_the_acquisition(client, path):
    def interrupt_waiter():
        wait_until(lambda: client.get(path).waiter_count == 1)
        signal.pthread_kill(waiter_id, signal.SIGUSR1)

    session, waiter_id = client.create_session(), threading.get_ident()
    session.acquire(path)
    signal.signal(signal.SIGUSR1, signal.default_int_handler)
    threading.Thread(target=interrupt_waiter).start()
    with pytest.raises(KeyboardInterrupt):
        session.acquire(path)
    wait_until(lambda: client.get(path).waiter_count == 0)


def test_exception_in_the_block_releases_the_lock(client, path):
    with pytest.raises(KeyError), client.create_session().acquire(path):
        raise KeyError
    assert not client.get(path).held


def test_loss_in_the_block_is_raised_at_its_end():
    with TestServer("orders") as server, meridian.Client.connect(server.config) as client:
        grant = client.create_session(ttl=1).acquire("orders/a")
        server.stop()
        with pytest.raises(meridian.LockLostError), grant:
            assert isinstance(grant.wait_until_ended(TIMEOUT), meridian.LockLostError)
        assert not grant.is_valid()


def test_close_ends_the_calls_of_other_threads(server, client, path):
    other = meridian.Client.connect(server.config)
    session = other.create_session()
    grant, watch = session.acquire(path), other.watch(path + "/idle")
    next(watch)
    with ThreadPoolExecutor() as pool:
        acquisition, read = pool.submit(session.acquire, path), pool.submit(watch.read_next)
        wait_until(lambda: client.get(path).waiter_count == 1)
        other.close()
    for error in (acquisition.exception(), read.exception(), grant.wait_until_ended()):
        assert isinstance(error, meridian.ClosedError)
    assert not client.get(path).held
    other.close()
    with pytest.raises(meridian.ClosedError):
        other.get(path)


def test_watch_continues_after_a_timeout(client, path):
    with client.watch(path) as watch:
        assert not next(watch).held
        with pytest.raises(TimeoutError):
            watch.read_next(timeout=0.01)
        client.create_session().campaign(path, "first").proclaim(b"second")
        assert any(state.value == b"second" for state in watch)
    assert list(watch) == []


def test_prefix_update_that_is_taken_late_is_stale_beyond_the_unread_limit(client, path, monkeypatch):
    monkeypatch.setattr("meridian._core.watch.MAX_UNREAD_SIZE", 1)
    grant = client.create_session().acquire(path + "/a")
    with client.watch_prefix(path) as watch:
        wait_until(lambda: watch._watch._call._pending)
        grant.release()
        time.sleep(2)
        assert next(watch).stale
        assert [state.held for state in next(update for update in watch if update.locks).locks] == [False]


def test_unread_prefix_updates_are_merged(client, path):
    session = client.create_session()
    kept, released = session.acquire(path + "/a"), session.acquire(path + "/b")
    with client.watch_prefix(path) as watch:
        wait_until(lambda: watch._watch._call._pending)
        released.release()
        added = session.acquire(path + "/c")
        wait_until(lambda: len(watch._watch._call._pending.locks) == 3)
        update = next(watch)
    assert (update.restart, update.complete) == (True, True)
    assert [state.token for state in update.locks] == [kept.token, 0, added.token]


def test_idle_prefix_watch_has_a_change_or_is_stale_at_a_timeout(client, path):
    with client.watch_prefix(path) as watch:
        was_stale = next(watch).stale
        client.create_session().acquire(path + "/a")
        time.sleep(2)
        assert was_stale or (update := watch.read_next(timeout=0)).stale or update.locks


def test_prefix_watch_that_is_read_once_per_second_is_not_stale(client, path):
    with client.watch_prefix(path) as watch:
        wait_until(lambda: watch._watch._call._pending)
        for _ in range(2):
            time.sleep(1)
            with contextlib.suppress(TimeoutError):
                assert not watch.read_next(timeout=0).stale


def test_unreferenced_watch_ends(client, path):
    token = client.create_session().acquire(path + "/a").token
    assert [state.token for state in next(client.watch_prefix(path)).locks] == [token]
    gc.collect()
    wait_until(lambda: not client._client._state.channel.calls)


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_gets_an_error(client, path):
    grant = client.create_session().acquire(path)
    if (pid := os.fork()) == 0:
        try:
            grant.release()
        except meridian.ClosedError:
            os._exit(grant.is_valid())
        finally:
            os._exit(2)
    assert os.waitpid(pid, 0)[1] == 0
    assert client.get(path).token == grant.token


def test_release_with_an_invalid_successor_frees_the_lock(client, path):
    with pytest.raises(meridian.InvalidArgumentError):
        client.create_session().acquire(path).release(successor="line\n")
    assert not client.get(path).held
