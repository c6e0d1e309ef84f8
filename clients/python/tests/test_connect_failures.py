"""The blocking Client.connect ends, and leaves no thread, wherever it is called or interrupted."""

import subprocess
import sys
from unittest import mock

import pytest

import meridian
from meridian._blocking.loop_thread import LoopThread
from tests.polling import TIMEOUT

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
# A leaked thread never ends, so a slow machine cannot change that test's outcome.
HANG_TIMEOUT = 2


def test_program_exits_although_a_finalizer_connects(server):
    command = [sys.executable, "-c", PROGRAM, server.config.endpoints[0]]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT)
    assert result.returncode == 0
    assert b"ClosedError: the interpreter is exiting" in result.stderr


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="the thread starts before the try block")
def test_connect_that_is_interrupted_after_its_thread_has_started_leaves_no_thread(server):
    loop_threads, initialize = [], LoopThread.__init__

    def initialize_and_interrupt(loop_thread):
        initialize(loop_thread)
        loop_threads.append(loop_thread)
        raise KeyboardInterrupt

    with mock.patch.object(LoopThread, "__init__", initialize_and_interrupt), pytest.raises(KeyboardInterrupt):
        meridian.Client.connect(server.config)
    (loop_thread,) = loop_threads
    try:
        loop_thread._thread.join(HANG_TIMEOUT)
        assert not loop_thread._thread.is_alive()
    finally:
        loop_thread.stop()
