"""A program exits although its finalizers call the blocking client, whose daemon thread can no longer run."""

import subprocess
import sys

import pytest

from tests.polling import TIMEOUT

PROGRAM = """
import sys
import meridian

client, path = meridian.Client.connect(meridian.Config([sys.argv[1]])), sys.argv[2]

def read_entries():
    with {context}:
        yield

entries = read_entries()
next(entries)
sys.exit(7)
"""
CONTEXTS = {
    "client": "client",
    "session": "client.create_session()",
    "grant": "client.create_session().acquire(path)",
    "watch": "client.watch(path)",
    "elector": "client.start_elector(meridian.ElectorConfig(path, [], label='a'), print)",
}


@pytest.mark.parametrize("context", CONTEXTS)
def test_program_exits_with_a_generator_suspended_in_a_with_block(server, path, context):
    command = [sys.executable, "-c", PROGRAM.format(context=CONTEXTS[context]), server.config.endpoints[0], path]
    result = subprocess.run(command, capture_output=True, timeout=TIMEOUT)
    assert (result.returncode, result.stderr) == (7, b"")
