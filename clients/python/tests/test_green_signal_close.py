"""Under gevent and eventlet, a signal handler runs in the greenlet that it interrupts, which is not the main thread."""

import subprocess
import sys
from typing import Any

import pytest

import meridian
from tests.polling import TIMEOUT
from tests.test_green_threads import PATCHES

PROGRAM = """
import signal, sys, threading
import meridian

def hold_lock():
    grant = session.acquire(sys.argv[2])
    signal.raise_signal(signal.SIGUSR1)
    print(grant.is_valid())

with meridian.Client.connect(meridian.Config([sys.argv[1]])) as client:
    session = client.create_session(ttl=15)
    signal.signal(signal.SIGUSR1, lambda *_: session.close())
    (worker := threading.Thread(target=hold_lock)).start()
    worker.join()
"""


@pytest.mark.parametrize("library", PATCHES)
def test_close_in_a_signal_handler_keeps_the_lock_of_a_greenlet(
    server: Any, client: meridian.Client, path: str, library: str
) -> None:
    command = [sys.executable, "-c", PATCHES[library] + PROGRAM, server.config.endpoints[0], path]
    result = subprocess.run(command, capture_output=True, text=True, timeout=TIMEOUT)
    assert result.stdout == "False\n", result.stderr
    assert client.get(path).held
