import time

TIMEOUT = 60


def wait_until(condition):
    deadline = time.monotonic() + TIMEOUT
    while not condition():
        assert time.monotonic() < deadline, f"the condition is false after {TIMEOUT} s"
        time.sleep(0.01)
