import asyncio
import socket
import sys

import pytest

from meridian._link.dialer import open_unix_socket


@pytest.mark.skipif(sys.platform != "linux", reason="only Linux reports a full backlog as EAGAIN")
def test_full_backlog_is_retried(tmp_path, monkeypatch):
    async def connect_twice():
        with await open_unix_socket("agent"):
            second = asyncio.create_task(open_unix_socket("agent"))
            await asyncio.sleep(0.05)
            assert not second.done()
            with listener.accept()[0], await second as connected:
                assert connected.getpeername() == "agent"

    monkeypatch.chdir(tmp_path)
    with socket.socket(socket.AF_UNIX) as listener:
        listener.bind("agent")
        listener.listen(0)
        asyncio.run(connect_twice())
