import asyncio
import json
import os
import subprocess
import urllib.request
from datetime import UTC, datetime

import pytest

import meridian
from meridian import aio
from meridian.testing import TestServer


@pytest.fixture(scope="module")
def server():
    with TestServer("test", "unrecorded") as started:
        binary = os.environ.get("MERIDIAN_BINARY") or "meridian"
        endpoint = started.config.endpoints[0]
        subprocess.run([binary, "namespace", "set-history", "test", "1h", "--endpoints", endpoint], check=True)
        yield started


def test_lists_grants_and_gaps(client, path):
    session, started_at = client.create_session(label="audit"), datetime.now(UTC)
    with session.acquire(path) as first:
        pass
    second = session.acquire(path, shared=True)
    gap, ended, held = client.list_history(path)
    assert (gap.token, gap.granted_at, gap.gap_cause) == (None, None, "not_enabled")
    assert (ended.token, ended.label, ended.end_cause) == (first.token, "audit", "released")
    assert started_at <= ended.granted_at <= ended.ended_at <= held.granted_at
    assert (held.token, held.shared, held.ended_at, held.end_cause) == (second.token, True, None, None)
    assert list(client.list_history(path[:-1], prefix=True, since=datetime.now().astimezone())) == [held]
    with pytest.raises(meridian.FailedPreconditionError):
        list(client.list_history("unrecorded/a"))


def test_follows_from_a_cursor(server, client, path):
    grant = client.create_session().acquire(path)
    first = next(client.follow_history(path))
    assert (first.records[-1].token, first.is_current) == (grant.token, True)
    grant.release()

    async def follow() -> meridian.HistoryUpdate:
        async with await aio.Client.connect(server.config) as follower:
            return await anext(follower.follow_history(path, cursor=first.cursor))

    assert [(record.token, record.end_cause) for record in asyncio.run(follow()).records] == [(grant.token, "released")]
    with pytest.raises(meridian.InvalidArgumentError):
        next(client.follow_history(path, cursor="damaged"))


def test_lists_over_http(server, client, path):
    grant = client.create_session().acquire(path)
    call = {"namespace": "test", "kind": "LIST_KIND_HISTORY", "history": {"name": path.removeprefix("test/")}}
    url, headers = f"{server.http_url}/meridian.v1.LockService/List", {"Content-Type": "application/json"}
    with urllib.request.urlopen(urllib.request.Request(url, json.dumps(call).encode(), headers)) as response:
        assert json.load(response)["history"][-1]["token"] == str(grant.token)
