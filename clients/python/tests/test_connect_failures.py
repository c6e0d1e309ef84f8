"""The blocking Client.connect ends, and leaves no thread, wherever it is called or interrupted."""

import errno
import subprocess
import sys
import threading
from unittest import mock

import pytest

import meridian
from meridian._blocking.loop_thread import LoopThread
from tests.polling import TIMEOUT, wait_until

PROGRAM = """
import sys
import meridian

class Reporter:
    def __init__(self):
        self.connect, self.config = meridian.Client.connect, meridian.Config([sys.argv[1]])
        self.connect(self.config).close()

    def __del__(self):
        self.connect(self.config)

reporter = Reporter()
"""


def test_program_exits_although_a_finalizer_connects(server):
    command = [sys.executable, "-c", PROGRAM, server.config.endpoints[0]]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT)
    assert result.returncode == 0
    assert b"ClosedError: the interpreter is exiting" in result.stderr


@pytest.mark.parametrize("method", ["__init__", "start"])
def test_connect_that_is_interrupted_after_its_thread_has_started_leaves_no_thread(server, method):
    loop_threads, original = [], getattr(LoopThread, method)

    def call_and_interrupt(loop_thread):
        original(loop_thread)
        loop_threads.append(loop_thread)
        raise KeyboardInterrupt

    with mock.patch.object(LoopThread, method, call_and_interrupt), pytest.raises(KeyboardInterrupt):
        meridian.Client.connect(server.config)
    wait_until(lambda: not loop_threads[0]._thread.is_alive())


@pytest.mark.parametrize("has_started", [False, True])
def test_connect_that_is_interrupted_in_the_start_of_its_thread_leaves_no_thread(server, has_started):
    threads_before, start_thread = set(threading.enumerate()), threading.Thread.start

    def start_and_interrupt(thread):
        is_main_thread = threading.current_thread() is threading.main_thread()
        if has_started or not is_main_thread:
            start_thread(thread)
        if is_main_thread:
            raise KeyboardInterrupt

    with mock.patch.object(threading.Thread, "start", start_and_interrupt), pytest.raises(KeyboardInterrupt):
        meridian.Client.connect(server.config)
    wait_until(lambda: set(threading.enumerate()) <= threads_before)


def test_connect_at_the_descriptor_limit_raises_the_cause(server):
    failure = OSError(errno.EMFILE, "Too many open files")
    with mock.patch("asyncio.new_event_loop", side_effect=failure), pytest.raises(OSError, match="Too many"):
        meridian.Client.connect(server.config)
