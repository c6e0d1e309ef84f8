import itertools
import os
import subprocess
import sys
from functools import partial
from pathlib import Path

import pytest

import meridian
from tests.polling import TIMEOUT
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
def test_close_may_interrupt_any_line(server, client, path, call):
    for line_index in itertools.count():
        with meridian.Client.connect(server.config) as other:
            grant = other.create_session().acquire(path)
            if not call_with_interruption(partial(call, grant), line_index, other.close):
                break
            assert not client.get(path).held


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
