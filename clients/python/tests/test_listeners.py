"""The blocking client's listeners of grants and elections."""

import threading
import time
from queue import SimpleQueue
from typing import Any

import pytest

import meridian
from meridian import ElectorConfig
from tests.polling import TIMEOUT, block_loop_thread, wait_until


class RecordingListener(meridian.ElectionListener):
    def __init__(self):
        self.events: SimpleQueue[Any] = SimpleQueue()

    def on_assigned(self, candidacy):
        self.events.put(("assigned", candidacy, None))

    def on_elected(self, candidacy, leadership):
        self.events.put(("elected", candidacy, leadership))

    def on_stop(self, candidacy, cause):
        self.events.put(("stop", candidacy, cause))

    def take_event(self, expected_kind):
        kind, *arguments = self.events.get(timeout=TIMEOUT)
        assert kind == expected_kind
        return arguments

    def start_term(self):
        self.take_event("assigned")[0].declare_ready()
        return self.take_event("elected")


def test_grant_listeners_share_one_thread_and_need_no_event_loop(client, path):
    session, causes, threads = client.create_session(ttl=2), [], set()

    def record_end(cause):
        threads.add(threading.current_thread().name)
        causes.append(type(cause))
        raise KeyError  # It must not keep the other listeners from their notices.

    grants = [session.acquire(f"{path}/{index}") for index in range(3)]
    for grant in grants:
        grant.add_end_listener(record_end)
    grants[0].release()
    grants[0].add_end_listener(record_end)
    wait_until(lambda: len(causes) == 2)
    with block_loop_thread(client):
        wait_until(lambda: len(causes) == 4)
    client.close()
    client._thread.listeners.join()
    assert causes == [meridian.NotHeldError] * 2 + [meridian.LockLostError] * 2
    assert threads == {"meridian-listener"}


def test_close_reaches_a_grant_listener(client, path):
    causes: SimpleQueue[Any] = SimpleQueue()
    client.create_session().acquire(path).add_end_listener(causes.put)
    client.close()
    assert isinstance(causes.get(timeout=TIMEOUT), meridian.ClosedError)


def test_election_is_held_only_from_declare_ready_to_finish(client, path):
    listener = RecordingListener()
    with client.start_elector(ElectorConfig(path, ["a"], label="worker"), listener) as elector:
        candidacy, _ = listener.take_event("assigned")
        time.sleep(0.2)
        assert not client.get(path + "/a").held
        candidacy.declare_ready()
        _, leadership = listener.take_event("elected")
        elector.set_elections([])
        assert isinstance(listener.take_event("stop")[1], meridian.HandoverError)
        time.sleep(0.2)
        assert client.get(leadership.path).token == leadership.token
        candidacy.finish()
        wait_until(lambda: not client.get(leadership.path).held)
    assert listener.events.empty()


def test_loss_during_a_handover_is_reported_once_without_the_event_loop(client, path):
    listener = RecordingListener()
    with client.start_elector(ElectorConfig(path, ["a"], label="worker", ttl=2), listener) as elector:
        candidacy, leadership = listener.start_term()
        elector.set_elections([])
        listener.take_event("stop")
        with block_loop_thread(client):
            assert isinstance(listener.take_event("stop")[1], meridian.LockLostError)
        assert not leadership.is_valid()
        time.sleep(0.2)
        candidacy.finish()
    assert listener.events.empty()


@pytest.mark.parametrize("method", ["on_assigned", "on_elected"])
def test_failed_listener_is_stopped_and_campaigns_again_after_a_delay(client, path, caplog, method):
    class FailingListener(meridian.ElectionListener):
        def on_elected(self, candidacy, leadership):
            pass

        def on_stop(self, candidacy, cause):
            stop_times.append(time.monotonic())
            candidacy.finish()

    stop_times: list[float] = []
    setattr(listener := FailingListener(), method, lambda *_: {"": 0}["missing book"])
    with client.start_elector(ElectorConfig(path, ["a"], label="worker"), listener):
        wait_until(lambda: len(stop_times) >= 2 and "missing book" in caplog.text)
    assert stop_times[1] - stop_times[0] >= 1


def test_failed_stop_ends_the_term_before_its_release(client, path):
    class FailingListener(RecordingListener):
        def on_stop(self, candidacy, cause):
            raise KeyError

    listener = FailingListener()
    with client.start_elector(ElectorConfig(path, ["a"], label="worker", ttl=4), listener) as elector:
        _, leadership = listener.start_term()
        deadline = time.monotonic() + leadership.get_remaining()
        elector.set_elections([])
        wait_until(lambda: not leadership.is_valid())
        wait_until(lambda: not client.get(leadership.path).held)
        assert time.monotonic() >= deadline
