import time
from concurrent.futures import ThreadPoolExecutor

import pytest

import meridian
from tests.polling import wait_until


def test_locks_are_ranked_by_their_queues(client, path):
    session, waiter_counts = client.create_session(), {"a": 1, "b": 3, "c": 2}
    with ThreadPoolExecutor(7) as pool, client:
        for name, waiter_count in waiter_counts.items():
            session.acquire(f"{path}/{name}")
            for _ in range(waiter_count):
                pool.submit(session.acquire, f"{path}/{name}")
        prefix = path.removeprefix("test/")
        wait_until(lambda: len(list(client.list_waiters("test", prefix))) == 6)
        unfinished = pool.submit(client.measure_contention, "test", 60)

        report = client.measure_contention("test", 0.2)
        locks = [lock for lock in report.locks if lock.name.startswith(prefix)]
        assert [(lock.name[-1], lock.waiter_count) for lock in locks] == [("b", 3), ("c", 2), ("a", 1)]
        assert 0.1 <= report.interval < 60
        with pytest.raises(meridian.InvalidArgumentError, match="interval"):
            client.measure_contention("test", 0)
        with pytest.raises(meridian.NotFoundError):
            client.measure_contention("missing", 1)
        closed_at = time.monotonic()
    assert isinstance(unfinished.exception(), meridian.ClosedError)
    assert time.monotonic() - closed_at < 30
