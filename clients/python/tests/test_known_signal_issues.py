"""The expected failures of docs/known-issues that concern signal handlers."""

import contextlib
import signal

import pytest

import meridian


class FreedLockError(AssertionError):
    """The lock is free, although the step that a signal handler interrupted has not resumed."""


@pytest.mark.xfail(raises=FreedLockError, strict=True)
def test_close_in_a_signal_handler_keeps_the_lock_of_the_interrupted_step(server, client, path):
    with meridian.Client.connect(server.config) as holder:
        holder.create_session(ttl=15).acquire(path)
        assert client.get(path).held
        previous_handler = signal.signal(signal.SIGUSR1, lambda *_: holder.close())
        try:
            signal.raise_signal(signal.SIGUSR1)
        finally:
            signal.signal(signal.SIGUSR1, previous_handler)
        # A close that has timed out frees the lock later.
        with contextlib.suppress(meridian.MeridianError), client.create_session() as successor:
            successor.acquire(path, timeout=8).release()
            raise FreedLockError
