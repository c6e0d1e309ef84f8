import asyncio
import os
import shutil
import subprocess
import tempfile
import time
from collections.abc import Iterator
from pathlib import Path

import pytest
import redis
import redis.asyncio

import meridian
from meridian import FailedPreconditionError, InvalidArgumentError, StaleTokenError, redisfence

TOKEN = 1799544679595577842
"""A token that a cluster has issued. Its neighbors round to the same float."""
APPEND = "return redis.call('RPUSH', KEYS[1], ARGV[1])"


def try_set_up(connection: redis.Redis) -> bool:
    try:
        return bool(connection.set("meridian:fence:", 1))
    except redis.ConnectionError:
        return False


@pytest.fixture
def socket_path() -> Iterator[str]:
    if not shutil.which("valkey-server") and os.environ.get("CI") != "true":
        pytest.skip("valkey-server is not installed")
    with tempfile.TemporaryDirectory(dir="/tmp") as directory:
        path = Path(directory) / "socket"
        flags = ["--port", "0", "--save", "", "--appendonly", "yes", "--appendfsync", "always"]
        with subprocess.Popen(["valkey-server", "--unixsocket", path, *flags], cwd=directory) as server:
            try:
                with redis.Redis(unix_socket_path=str(path)) as connection:
                    while not try_set_up(connection):
                        assert server.poll() is None
                        time.sleep(0.01)
                yield str(path)
            finally:
                server.kill()


@pytest.fixture
def client(socket_path: str) -> Iterator[redis.Redis]:
    with redis.Redis(unix_socket_path=socket_path, encoding="latin-1") as connection:
        yield connection


def append_token(client, locks, token):
    return redisfence.run_script(client, locks, token, APPEND, ["ledger"], ["entry"])


def test_token_below_the_mark_by_one_is_rejected(client):
    assert append_token(client, "a/zürich", TOKEN) == 1
    redisfence.advance_mark(client, ["a/zürich", "a/other"], TOKEN + 1)
    for locks in ("a/zürich", ["a/new", "a/other"]):
        with pytest.raises(StaleTokenError, match=str(TOKEN + 1)):
            append_token(client, locks, TOKEN)
    assert append_token(client, "a/zürich", TOKEN + 1) == 2
    assert client.get("meridian:fence:a/zürich".encode()) == str(TOKEN + 1).encode()


def test_asyncio_client_is_fenced(socket_path):
    async def run_holders() -> None:
        async with redis.asyncio.Redis(unix_socket_path=socket_path) as client:
            await redisfence.advance_mark_async(client, "a/b", TOKEN + 1)
            with pytest.raises(StaleTokenError):
                await redisfence.run_script_async(client, "a/b", TOKEN, APPEND, ["ledger"], ["stale"])
            assert await redisfence.run_script_async(client, "a/b", TOKEN + 1, APPEND, ["ledger"], ["current"]) == 1
            with pytest.raises(InvalidArgumentError, match="pipeline"):
                await redisfence.advance_mark_async(client.pipeline(), "a/b", TOKEN + 2)

    asyncio.run(run_holders())


def test_invalid_arguments_change_nothing(client):
    for token in (float(TOKEN), True, str(TOKEN), 0, 2**63):
        with pytest.raises(InvalidArgumentError, match="token"):
            append_token(client, "a/b", token)
    for locks in ("", (), b"a/b"):
        with pytest.raises(InvalidArgumentError, match="lock"):
            append_token(client, locks, TOKEN)
    with pytest.raises(InvalidArgumentError, match="keys"):
        redisfence.run_script(client, "a/b", TOKEN, APPEND, "ledger", ["entry"])
    with pytest.raises(InvalidArgumentError, match="pipeline"):
        redisfence.advance_mark(client.pipeline(), "a/b", TOKEN)
    assert client.keys() == [b"meridian:fence:"]


def test_error_of_the_script_is_unchanged(client):
    with pytest.raises(redis.ResponseError, match="NO funds"):
        redisfence.run_script(client, "a/b", TOKEN, "return redis.error_reply('NO funds')")


def test_empty_server_is_rejected(client):
    client.flushall()
    with pytest.raises(FailedPreconditionError, match="SET meridian:fence: 1"):
        append_token(client, "a/b", TOKEN)


def test_server_that_evicts_marks_is_rejected(client):
    client.config_set("maxmemory-policy", "allkeys-lru")
    with pytest.raises(FailedPreconditionError, match="can evict marks"):
        append_token(client, "a/b", TOKEN)


@pytest.mark.parametrize(("name", "default"), [("appendonly", "no"), ("appendfsync", "everysec")])
def test_server_that_loses_marks_is_rejected(client, socket_path, name, default):
    async def advance_mark(allow_mark_loss: bool) -> None:
        async with redis.asyncio.Redis(unix_socket_path=socket_path) as connection:
            await redisfence.advance_mark_async(connection, "a/b", TOKEN, allow_mark_loss=allow_mark_loss)

    client.config_set(name, default)
    with pytest.raises(FailedPreconditionError, match=rf"{name} \({default}\)"):
        append_token(client, "a/b", TOKEN)
    with pytest.raises(FailedPreconditionError, match=name):
        asyncio.run(advance_mark(allow_mark_loss=False))
    assert client.keys() == [b"meridian:fence:"]
    asyncio.run(advance_mark(allow_mark_loss=True))
    redisfence.advance_mark(client, "a/b", TOKEN + 1, allow_mark_loss=True)


def test_fences_grants_of_each_mode(client, server):
    with meridian.Client.connect(server.config) as connected:
        session = connected.create_session()
        readers = [session.acquire("test/fenced", shared=True) for _ in range(2)]
        for reader in reversed(readers):
            append_token(client, reader.paths, reader)
            reader.release()
        permits = [session.acquire("test/fenced", permits=2) for _ in range(2)]
    for permit in reversed(permits):
        append_token(client, permit.paths, permit)
    for stale in (readers[1], meridian.Claim(permits[0].token, permits=2, slot=1)):
        with pytest.raises(StaleTokenError):
            append_token(client, "test/fenced", stale)
    assert client.llen("ledger") == 4
