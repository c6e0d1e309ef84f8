import threading
from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from meridian._blocking.loop_thread import LoopThread


def test_interrupted_wakeup_blocks_no_other_thread():
    loop_thread = LoopThread()
    with (
        mock.patch.object(loop_thread._loop, "call_soon_threadsafe", side_effect=KeyboardInterrupt),
        pytest.raises(KeyboardInterrupt),
    ):
        loop_thread.run_function(lambda: 1)
    with ThreadPoolExecutor() as executor:
        try:
            assert executor.submit(loop_thread.run_function, lambda: 2).result(timeout=30) == 2
        finally:
            loop_thread.stop()


def test_interrupted_start_leaves_no_thread():
    threads, start_thread = [], threading.Thread.start

    def start_and_interrupt(thread):
        start_thread(thread)
        if threading.current_thread() is threading.main_thread():
            threads.append(thread)
            raise KeyboardInterrupt

    with mock.patch.object(threading.Thread, "start", start_and_interrupt), pytest.raises(KeyboardInterrupt):
        LoopThread()
    threads[0].join(timeout=30)
    assert not threads[0].is_alive()
