"""A close in a signal handler frees no lock under which the interrupted step may be working."""

import contextlib
import signal
import threading
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from typing import Any

import pytest

import meridian
from tests.polling import TIMEOUT, wait_until

Close = Callable[[], None]


@pytest.fixture(autouse=True)
def restore_handler() -> Iterator[None]:
    previous = signal.getsignal(signal.SIGUSR1)
    yield
    signal.signal(signal.SIGUSR1, previous)


def close_after_a_reset(close: Close, *arguments: Any) -> None:
    signal.signal(arguments[0], signal.SIG_IGN)
    close()


def close_after_rebinding(close: Close, _: int, frame: object) -> None:
    frame = repr(frame)
    close()


def close_without_a_frame_after_a_reset(close: Close, number: int, frame: object) -> None:
    del frame
    signal.signal(number, signal.SIG_IGN)
    close()


@pytest.mark.parametrize("closed", ["client", "session"])
@pytest.mark.parametrize("handler", [close_after_a_reset, close_after_rebinding, close_without_a_frame_after_a_reset])
def test_close_in_a_signal_handler_keeps_the_lock_of_the_interrupted_step(
    server: Any, client: meridian.Client, path: str, closed: str, handler: Callable[..., None]
) -> None:
    with meridian.Client.connect(server.config) as holder:
        session = holder.create_session(ttl=15)
        grant = session.acquire(path)
        signal.signal(signal.SIGUSR1, partial(handler, holder.close if closed == "client" else session.close))
        signal.raise_signal(signal.SIGUSR1)
        assert not grant.is_valid()
    assert client.get(path).held


def test_close_in_a_signal_handler_frees_the_lock_of_another_thread(client: meridian.Client, path: str) -> None:
    session, has_entered = client.create_session(ttl=15), threading.Event()

    def hold_lock() -> None:
        with session.acquire(path) as grant:
            has_entered.set()
            grant.wait_until_ended()

    with ThreadPoolExecutor() as executor:
        executor.submit(hold_lock)
        assert has_entered.wait(TIMEOUT)
        signal.signal(signal.SIGUSR1, lambda *_: session.close())
        signal.raise_signal(signal.SIGUSR1)
    assert not client.get(path).held


def test_close_in_an_unrecognized_handler_keeps_the_lock(client: meridian.Client, path: str) -> None:
    session = client.create_session(ttl=15)
    session.acquire(path)

    def handle_signal(number: int, frame: object) -> None:
        frame = repr(frame)
        signal.signal(number, signal.SIG_IGN)
        session.close()

    signal.signal(signal.SIGUSR1, handle_signal)
    signal.raise_signal(signal.SIGUSR1)
    assert client.get(path).held


def test_close_in_a_disguised_handler_of_a_blocked_call_keeps_the_lock(client: meridian.Client, path: str) -> None:
    session = client.create_session(ttl=15)
    session.acquire(path)

    def handle_signal(*arguments: object) -> None:
        del arguments
        signal.signal(signal.SIGUSR1, signal.SIG_IGN)
        session.close()

    signal.signal(signal.SIGUSR1, handle_signal)
    threading.Timer(0.05, signal.pthread_kill, (threading.get_ident(), signal.SIGUSR1)).start()
    wait_until(lambda: signal.getsignal(signal.SIGUSR1) == signal.SIG_IGN)
    assert client.get(path).held


def test_close_after_a_handler_has_raised_frees_the_lock(client: meridian.Client, path: str) -> None:
    def handle_signal(*arguments: object) -> None:
        raise InterruptedError

    signal.signal(signal.SIGUSR1, handle_signal)
    with contextlib.suppress(InterruptedError), client.create_session(ttl=15) as session:
        session.acquire(path)
        signal.raise_signal(signal.SIGUSR1)
    assert not client.get(path).held
