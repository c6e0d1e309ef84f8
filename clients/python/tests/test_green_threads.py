"""The blocking client runs under the patches of gevent and eventlet."""

import subprocess
import sys

import pytest

from tests.polling import TIMEOUT

PATCHES = {
    "gevent": "from gevent import monkey; monkey.patch_all()",
    "eventlet": "import eventlet; eventlet.monkey_patch()",
}
PROGRAM = """
import queue, sys, threading, time
import meridian

config, path = meridian.Config([sys.argv[1]]), sys.argv[2]
holders, holder_counts, events = [], [], queue.Queue()

def hold_lock():
    with session.acquire(path):
        holders.append(1)
        time.sleep(0.001)
        holder_counts.append(len(holders))
        holders.pop()

def run_campaign(campaign):
    events.put(campaign.wait_for_leadership())
    campaign.wait_for_stop()

with meridian.Client.connect(config) as client:
    session = client.create_session()
    workers = [threading.Thread(target=hold_lock) for _ in range(20)]
    [worker.start() for worker in workers], [worker.join() for worker in workers]
    assert holder_counts == [1] * 20
    with client.start_elector(meridian.ElectorConfig(path, ["a"], label="worker"), run_campaign):
        assert events.get().is_valid()
    grant = session.acquire(path)
    grant.add_end_listener(events.put)
    assert grant.wait_until_ended(0.01) is None
    grant.release()
    assert isinstance(events.get(), meridian.NotHeldError)
    try:
        meridian.Client.connect(config)
    except meridian.FailedPreconditionError as error:
        print(error)
meridian.Client.connect(config).close()
"""


@pytest.mark.parametrize("preamble", ["", "import meridian"], ids=["patched_first", "imported_first"])
@pytest.mark.parametrize("library", PATCHES)
def test_client_works_and_rejects_a_second_client(server, path, library, preamble):
    source = "\n".join([preamble, PATCHES[library], PROGRAM])
    command = [sys.executable, "-c", source, server.config.endpoints[0], path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
    assert result.returncode == 0, result.stderr
    assert "share one meridian.Client" in result.stdout
