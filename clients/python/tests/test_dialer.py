import asyncio
import socket
import sys

import pytest

from meridian import aio
from meridian._link.dialer import Pass, open_unix_socket
from tests.polling import TIMEOUT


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


def test_dialing_continues_after_a_connection_closes_before_its_adoption(server, path, monkeypatch):
    async def dial_and_close(search):
        monkeypatch.undo()
        connection = await search.run()
        monkeypatch.setattr(connection._liveness, "is_suspect", True)
        connection.close()
        return connection

    async def read_lock():
        async with await aio.Client.connect(server.config) as client:
            return await client.get(path, timeout=TIMEOUT, wait_for_availability=True)

    monkeypatch.setattr(Pass, "run", dial_and_close)
    assert not asyncio.run(read_lock()).held
