import contextlib
import itertools
import os
import subprocess
import sys
from functools import partial
from pathlib import Path
from unittest import mock

import pytest

import meridian
from tests.polling import TIMEOUT, wait_until
from tests.test_stop_notices import lead_election


def call_with_interruption(function, line_index, handler):
    """Calls handler before the line_index-th line that function runs, as a signal would. Returns whether it has."""
    line_indexes = itertools.count()

    def trace_line(frame, event, argument):
        if event == "line" and next(line_indexes) == line_index:
            handler()
        return trace_line

    sys.settrace(trace_line)
    try:
        function()
    except meridian.ClosedError:
        pass
    finally:
        sys.settrace(None)
    return next(line_indexes) > line_index


@pytest.mark.parametrize(
    "call",
    [lambda grant: grant.is_valid(), lambda grant: grant.wait_until_ended(0.001), lambda grant: grant.proclaim("a")],
    ids=["is_valid", "wait_until_ended", "proclaim"],
)
def test_close_may_interrupt_any_line(server, client, path, call, monkeypatch):
    monkeypatch.setattr("meridian._core.session.STOP_TIMEOUT", 0.001)  # Each of about 80 closes would wait for it.
    for line_index in itertools.count():
        with meridian.Client.connect(server.config) as other:
            grant = other.create_session().acquire(f"{path}/{line_index}")
            if not call_with_interruption(partial(call, grant), line_index, other.close):
                break
            assert isinstance(grant.wait_until_ended(0), meridian.ClosedError)
            assert client.get(grant.path).held, "the interrupted call has resumed, so the lock must be left to expire"


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_forked_child_is_told_to_stop(client, path):
    grant = client.create_session().acquire(path)
    with lead_election(client, path, ttl=10) as (_, campaign):
        if (pid := os.fork()) == 0:
            try:
                causes = {type(grant.wait_until_ended(1)), type(campaign.stop_cause)}
                os._exit(0 if causes == {meridian.ClosedError} and campaign.wait_for_stop(1) else 1)
            finally:
                os._exit(2)
        assert os.waitpid(pid, 0)[1] == 0
        assert not campaign.stop_cause


def test_exit_of_a_forked_asyncio_child_keeps_the_locks(server, path):
    script = Path(__file__).with_name("forking_leader.py")
    subprocess.run([sys.executable, script, server.config.endpoints[0], path], check=True, timeout=TIMEOUT)


@contextlib.contextmanager
def interrupt_after(target, method_name):
    original = getattr(target, method_name)

    def call_and_interrupt(queue):
        original(queue)
        raise KeyboardInterrupt

    with mock.patch.object(target, method_name, call_and_interrupt), pytest.raises(KeyboardInterrupt):
        yield


@pytest.mark.parametrize("interrupted_method", ["_wait_for_item", "discard"])
@pytest.mark.parametrize("kind", ["watch", "watch_prefix"])
def test_interrupted_read_loses_no_item(client, kind, interrupted_method):
    path = f"test/interrupted/{kind}/{interrupted_method}"
    watch = getattr(client, kind)(path)
    watch.read_next(timeout=TIMEOUT)
    grant = client.create_session().acquire(path)
    client._thread._callers = type("PatchableSet", (set,), {})()
    target = client._thread if interrupted_method == "_wait_for_item" else client._thread._callers
    with interrupt_after(target, interrupted_method):
        watch.read_next(timeout=TIMEOUT)
    item = watch.read_next(timeout=0)
    assert [state.token for state in getattr(item, "locks", [item])] == [grant.token]
    grant.release()
    while not (states := getattr(item := watch.read_next(timeout=TIMEOUT), "locks", [item])):
        pass
    assert not states[0].held


def test_interrupted_start_stops_the_elector(client, path):
    def run_campaign(campaign):
        campaign.wait_for_leadership()
        campaign.wait_for_stop()

    with interrupt_after(client._thread, "_wait_for_item"):
        client.start_elector(meridian.ElectorConfig(path, ["a"], label="interrupted"), run_campaign)
    wait_until(lambda: not client._client._electors)
    assert not client.get(f"{path}/a").held


def test_restored_prefix_update_is_merged_with_a_later_one(client, path):
    session = client.create_session()
    first = session.acquire(path + "/a")
    with client.watch_prefix(path) as watch:
        interrupted, call = next(watch), watch._watch._call
        second = session.acquire(path + "/b")
        wait_until(lambda: call._pending)
        client._thread.run_function(lambda: call.restore_item(interrupted))
        update = next(watch)
    assert update.restart
    assert [state.token for state in update.locks] == [first.token, second.token]
