from concurrent.futures import ThreadPoolExecutor
from unittest import mock

import pytest

from meridian._blocking.loop_thread import LoopThread


def test_interrupted_wakeup_blocks_no_other_thread():
    loop_thread = LoopThread()
    loop_thread.start()
    loop_thread.run_function(lambda: 0)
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
