import os
import re
import signal
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest
import tooz
from tooz import coordination

import meridian
from meridian.testing import TestServer
from tests.polling import wait_until

PAGE = Path(__file__).parents[3] / "docs/using/tooz.md"

# It prints its token, and checks its ownership after a line of input.
HOLDER = """
import sys
from tooz import coordination
coordinator = coordination.get_coordinator(sys.argv[1], b"holder")
coordinator.start()
lock = coordinator.get_lock(sys.argv[2])
lock.acquire()
print(lock.token, flush=True)
input()
print(lock.is_still_owner(), lock.release(), flush=True)
"""


@pytest.fixture
def url(server):
    return f"meridian://{server.config.endpoints[0]}/test"


@pytest.fixture
def start_coordinator():
    coordinators = []

    def start(url):
        coordinator = coordination.get_coordinator(url, b"member")
        coordinator.start()
        coordinators.append(coordinator)
        return coordinator

    yield start
    for coordinator in coordinators:
        coordinator.stop()


def test_passes_the_lock_tests_of_tooz(url):
    command = [sys.executable, "-m", "unittest", "-k", "lock", "tooz.tests.test_coordination"]
    result = subprocess.run(command, env=os.environ | {"TOOZ_TEST_URL": url}, capture_output=True, text=True)
    # One needs break_.
    assert re.search(r"Ran 27 tests .*\n\nOK \(skipped=1\)", result.stderr), result.stderr


def test_example_prints_a_token():
    program = PAGE.read_text().split("```python\n")[1].split("```")[0]
    with TestServer("us-east") as server:
        environment = os.environ | {"MERIDIAN_ENDPOINTS": server.config.endpoints[0]}
        assert re.search(
            r"token \d+", subprocess.check_output([sys.executable, "-c", program], env=environment, text=True)
        )


def test_paused_holder_is_no_owner_after_its_successor(url, start_coordinator):
    command = [sys.executable, "-c", HOLDER, f"{url}?ttl=3", "paused"]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as holder:
        try:
            assert holder.stdout
            token = int(holder.stdout.readline())
            holder.send_signal(signal.SIGSTOP)
            with start_coordinator(url).get_lock(b"paused") as lock:
                assert lock.token > token
                holder.send_signal(signal.SIGCONT)
                assert holder.communicate("\n")[0] == "False False\n"
                assert not start_coordinator(url).get_lock(b"paused").acquire(blocking=False)
        finally:
            holder.kill()


def test_cut_off_holder_is_no_owner_before_its_deadline(start_coordinator):
    with TestServer() as server:
        coordinator = start_coordinator(f"meridian://{server.config.endpoints[0]}/test?ttl=5&stop_timeout=2")
        sibling = coordinator.get_session().acquire("test/sibling")  # It has the same deadline.
        lock = coordinator.get_lock(b"cut")
        assert lock.acquire()
    wait_until(lambda: not lock.is_still_owner())
    assert sibling.is_valid()
    with pytest.raises(tooz.ToozError, match="is not held"):
        _ = lock.token
    assert not lock.release()


def test_stop_keeps_the_lock_until_its_holder_has_stopped(url, start_coordinator):
    coordinator = coordination.get_coordinator(f"{url}?stop_timeout=4", b"holder")
    coordinator.start()
    lock = coordinator.get_lock(b"stopped")
    rival = start_coordinator(url).get_lock(b"stopped")
    assert lock.acquire()
    with ThreadPoolExecutor() as executor:
        stop = executor.submit(coordinator.stop)
        wait_until(lambda: not lock.is_still_owner())
        assert not rival.acquire(timeout=0.2)
        assert not lock.release()
        stop.result()
    assert rival.acquire(blocking=False)


def test_stop_fails_an_acquisition_that_is_granted_during_it(url, server):
    coordinator = coordination.get_coordinator(f"{url}?stop_timeout=4", b"holder")
    coordinator.start()
    lock = coordinator.get_lock(b"granted-late")
    assert lock.acquire()
    with ThreadPoolExecutor() as executor, meridian.Client.connect(server.config) as client:
        waiter = executor.submit(coordinator.get_lock(b"granted-late").acquire)
        wait_until(lambda: client.get("test/granted-late").waiter_count == 1)
        executor.submit(coordinator.stop)
        wait_until(lambda: not lock.is_still_owner())
        lock.release()
        with pytest.raises(tooz.ToozError):
            waiter.result()


def test_reader_reenters_past_a_waiting_writer(url, start_coordinator, client):
    reader, writer = (start_coordinator(url).get_lock(b"reentered") for _ in range(2))
    assert reader.acquire(shared=True)
    claim = reader.claim
    assert claim.shared
    with ThreadPoolExecutor() as executor:
        waiter = executor.submit(writer.acquire)
        wait_until(lambda: client.get(reader.path).waiter_count == 1)
        assert not executor.submit(reader.acquire, blocking=False, shared=True).result()
        assert reader.acquire(shared=True)
        assert reader.release()
        assert (reader.claim, waiter.done()) == (claim, False)
        assert reader.release()
        assert waiter.result()
    assert writer.claim == meridian.Claim(writer.token)


def test_threads_that_share_a_lock_have_their_own_grants(url, start_coordinator, client):
    lock = start_coordinator(url).get_lock(b"threads")
    with lock(shared=True), ThreadPoolExecutor(1) as executor:
        token = lock.token
        assert not executor.submit(lock.acquire, timeout=0.05).result()
        assert executor.submit(lock.acquire, shared=True).result()
        assert executor.submit(lambda: lock.token).result() > token
        assert executor.submit(lock.release).result()
        assert [holder.token for holder in client.get(lock.path).holders] == [token] == [lock.token]
    assert lock.acquire(blocking=False)
    assert not lock.acquire(blocking=False, shared=True)
    assert lock.release()


def test_lost_reader_cannot_reenter(url, start_coordinator):
    coordinator = start_coordinator(url)
    lock = coordinator.get_lock(b"lost-reader")
    assert lock.acquire(shared=True)
    coordinator.get_session().close()
    with pytest.raises(tooz.ToozError, match="was lost"):
        lock.acquire(shared=True)
    assert not lock.release()


def test_timeout_returns_false(url, start_coordinator):
    coordinator = start_coordinator(url)
    other = coordinator.get_lock(b"timeout")
    with coordinator.get_lock(b"timeout"):
        assert not other.acquire(blocking=0.05)
        assert not other.acquire(timeout=0.05)
    assert other.acquire()


@pytest.mark.parametrize(
    ("suffix", "message"),
    [
        ("?ttl=2&stop_timeout=1", r"stop_timeout \(1.0 s\) must be at most 0\.\d+ s"),
        ("?stop_timeout=nan", "must be at least 0"),
        ("?ttl=long", "long"),
        ("?tll=3", "tll"),
        ("?ca_file=ca.pem", "must be set together"),
        ("/prefix", "must be /NAMESPACE"),
        ("-missing", "test-missing"),
    ],
)
def test_rejects_invalid_settings(url, start_coordinator, suffix, message):
    with pytest.raises(tooz.ToozError, match=message):
        start_coordinator(url + suffix)
