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
        print("finalizing", flush=True)
        self.connect(self.config)

reporter = Reporter()
"""
HANGS_AT_EXIT = sys.version_info < (3, 12)
# The expected failures never end, so a slow machine cannot change their outcome.
HANG_TIMEOUT = 2


@pytest.mark.xfail(
    HANGS_AT_EXIT,
    strict=True,
    raises=subprocess.TimeoutExpired,
    reason="Thread.start waits for a thread that never runs",
)
def test_program_exits_although_a_finalizer_connects(server):
    command = [sys.executable, "-c", PROGRAM, server.config.endpoints[0]]
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            assert process.stdout
            assert process.stdout.readline() == b"finalizing\n"
            assert process.wait(HANG_TIMEOUT if HANGS_AT_EXIT else TIMEOUT) == 0
        finally:
            process.kill()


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
