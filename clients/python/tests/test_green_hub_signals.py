"""In an idle process under gevent or eventlet, a signal handler runs in the hub or in the client's own greenlet."""

import subprocess
import sys
from typing import Any

import pytest

import meridian
from tests.polling import TIMEOUT
from tests.test_green_threads import PATCHES

HUB_SCHEDULERS = {
    "gevent": "__import__('gevent').get_hub().loop.run_callback",
    "eventlet": "partial(eventlet.hubs.get_hub().schedule_call_global, 0)",
}
PROGRAM = """
import signal, sys, time
from functools import partial
import meridian

errors = []

def handle_signal(*_):
    try:
        {call}
        errors.append(None)
    except Exception as error:
        errors.append(type(error).__name__)

with meridian.Client.connect(meridian.Config([sys.argv[1]])) as client:
    session = client.create_session(ttl=15)
    grant = session.acquire(sys.argv[2])
    signal.signal(signal.SIGUSR1, handle_signal)
    {scheduler}(partial(signal.raise_signal, signal.SIGUSR1))
    while not errors or errors == [None] and grant.is_valid():
        time.sleep(0.01)
    print(*errors)
"""
CLIENT_SCHEDULER = "client._thread.schedule_callback"


class BlockedHandlerError(AssertionError):
    """A call in a signal handler cannot wait for its result."""


def run_program(server: Any, path: str, library: str, scheduler: str, call: str) -> str:
    program = PATCHES[library] + PROGRAM.format(scheduler=scheduler, call=call)
    command = [sys.executable, "-c", program, server.config.endpoints[0], path]
    return subprocess.run(command, stdout=subprocess.PIPE, text=True, timeout=TIMEOUT, check=True).stdout.strip()


@pytest.mark.parametrize("call", ["session.close()", "client.close()"])
@pytest.mark.parametrize("is_in_hub", [False, True])
@pytest.mark.parametrize("library", PATCHES)
def test_close_in_a_signal_handler_of_an_idle_process(
    server: Any, client: meridian.Client, path: str, library: str, is_in_hub: bool, call: str
) -> None:
    scheduler = HUB_SCHEDULERS[library] if is_in_hub else CLIENT_SCHEDULER
    assert run_program(server, path, library, scheduler, call) == "None"
    assert client.get(path).held


@pytest.mark.parametrize("is_in_hub", [False, True])
@pytest.mark.parametrize("library", PATCHES)
def test_close_in_a_signal_handler_keeps_the_lock_of_a_waiting_block(
    server: Any, client: meridian.Client, path: str, library: str, is_in_hub: bool
) -> None:
    scheduler = HUB_SCHEDULERS[library] if is_in_hub else CLIENT_SCHEDULER
    assert run_program(server, path, library, f"grant.__enter__(); {scheduler}", "session.close()") == "None"
    assert client.get(path).held


@pytest.mark.xfail(raises=BlockedHandlerError, strict=True)
def test_release_in_a_signal_handler_of_an_idle_process(server: Any, path: str) -> None:
    error_name = run_program(server, path, "gevent", CLIENT_SCHEDULER, "grant.release()")
    if error_name == "RuntimeError":
        raise BlockedHandlerError
    assert error_name == "None"
