import asyncio

import pytest

import meridian
from meridian import aio


def test_lists_each_lock_once_across_pages(server, client, path):
    prefix = path.removeprefix("test/") + "/"
    names = sorted(f"{prefix}{index}" for index in range(2500))

    async def acquire_and_list() -> None:
        async with await aio.Client.connect(server.config) as holder:
            session = holder.create_session()
            await asyncio.gather(*(session.acquire(f"test/{name}", wait_for_availability=True) for name in names))
            assert sorted([lock.name async for lock in holder.list_locks("test", prefix)]) == names
            locks = await asyncio.to_thread(list, client.list_locks("test", prefix))
            assert sorted(lock.name for lock in locks) == names
            assert [lock.name async for lock in holder.list_locks("test", f"{prefix}2499")] == [f"{prefix}2499"]

    asyncio.run(acquire_and_list())


def test_lists_waiters_and_sessions(server, client, path):
    name = path.removeprefix("test/")

    async def wait_and_list() -> None:
        async with await aio.Client.connect(server.config) as other:
            wait = asyncio.create_task(other.create_session(label=name, ttl=12).acquire(path))
            while not (waiters := [waiter async for waiter in other.list_waiters("test", name)]):
                assert not wait.done()
            [session] = [session async for session in other.list_sessions("test", name)]
            assert [(waiter.name, waiter.session_id) for waiter in waiters] == [(name, session.session_id)]
            assert (session.lock_count, session.waiter_count, session.requested_ttl) == (0, 1, 12)
            assert [waiter.label for waiter in client.list_waiters("test", name)] == [name]
            assert [session.label for session in client.list_sessions("test", name)] == [name]
            wait.cancel()

    with client.create_session().acquire(path):
        asyncio.run(wait_and_list())


def test_reports_errors(client):
    with pytest.raises(meridian.NotFoundError):
        next(client.list_locks("missing"))
    with pytest.raises(meridian.InvalidArgumentError, match="prefix"):
        client.list_locks("test", "x" * 513)
    client.close()
    with pytest.raises(meridian.ClosedError):
        next(client.list_locks("test"))
