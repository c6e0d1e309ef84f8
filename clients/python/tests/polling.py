import contextlib
import threading
import time

TIMEOUT = 60


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT} s"
        time.sleep(0.01)


@contextlib.contextmanager
def block_loop_thread(client):
    is_blocked, may_continue = threading.Event(), threading.Event()
    client._thread._loop.call_soon_threadsafe(is_blocked.set)
    client._thread._loop.call_soon_threadsafe(may_continue.wait)
    try:
        assert is_blocked.wait(TIMEOUT)
        yield
    finally:
        may_continue.set()
