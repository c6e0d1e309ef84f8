"""The busiest and most contended locks of a namespace."""

import asyncio
import contextlib
from dataclasses import dataclass, replace
from typing import Self

from meridian._core.read import Read
from meridian._core.session import ClientState
from meridian._generated import contention_pb2
from meridian._generated import wire_pb2 as wire
from meridian._wire import MAX_NAMESPACE_SIZE, check_range, check_text

_MIN_INTERVAL, _MAX_INTERVAL = 0.001, 60
_WINDOW_MARGIN = 5
"""How much longer than the interval the owner samples."""


@dataclass(frozen=True, slots=True)
class LockContention:
    """Lower bounds for one lock. Times are in seconds.

    Counts and totals cover the waits and grants that ended in the interval, and the maximums also the present ones.
    """

    name: str
    grant_count: int
    rejection_count: int
    """The tries that found the lock taken."""
    waiter_count: int
    """The present length of the queue."""
    wait_count: int
    total_wait: float
    max_wait: float
    hold_count: int
    total_hold: float
    max_hold: float

    @classmethod
    def from_message(cls, lock: contention_pb2.LockContention) -> Self:
        waits = lock.wait_count, lock.total_wait_us / 1e6, lock.max_wait_us / 1e6
        holds = lock.hold_count, lock.total_hold_us / 1e6, lock.max_hold_us / 1e6
        return cls(lock.name, lock.grant_count, lock.rejection_count, lock.waiter_count, *waits, *holds)


@dataclass(frozen=True, slots=True)
class TrafficSource:
    """The acquisitions of one identity from one region. One with neither sums the sources beyond the first 128."""

    region: str
    identity: str
    grant_count: int
    rejection_count: int


@dataclass(frozen=True, slots=True)
class ContentionReport:
    """The result of measure_contention."""

    interval: float
    """The seconds that the counts cover."""
    locks: tuple[LockContention, ...]
    """The first 20 by queue, rate, wait and hold, sorted by waiters, then total wait, then rejections."""
    sources: tuple[TrafficSource, ...]
    """The busiest is first."""


async def measure_contention(
    client: ClientState, namespace: str, interval: float, timeout: float | None, wait_for_availability: bool
) -> ContentionReport:
    """Opens a sampling window, waits for interval, and joins the pages."""
    check_text("namespace", namespace, MAX_NAMESPACE_SIZE)
    check_range("interval in seconds", interval, _MIN_INTERVAL, _MAX_INTERVAL)

    async def read_page(query: contention_pb2.ContentionQuery, page_token: str = "") -> wire.ListPage:
        client.check_open()
        listing = wire.ListQuery(kind=wire.LIST_KIND_CONTENTION, contention=query, page_token=page_token)
        request = wire.Request(operation=wire.OPERATION_LIST, namespace=namespace, list=listing)
        async with asyncio.timeout(timeout):
            response, _ = await Read(client.channel, request, wait_for_availability).run()
        return response.page

    opening = await read_page(contention_pb2.ContentionQuery(window_ms=round((interval + _WINDOW_MARGIN) * 1000)))
    with contextlib.suppress(TimeoutError):
        await asyncio.wait_for(client.closed.wait(), interval)
    query = contention_pb2.ContentionQuery(cursor=opening.contention.cursor)
    pages = [await read_page(query)]
    while pages[-1].next_page_token:
        pages.append(await read_page(query, pages[-1].next_page_token))

    locks: dict[str, LockContention] = {}
    for lock in (LockContention.from_message(message) for page in pages for message in page.contention.locks):
        known = locks.get(lock.name, lock)
        locks[lock.name] = replace(known, max_wait=max(known.max_wait, lock.max_wait))
    first = pages[0].contention
    return ContentionReport(
        first.interval_us / 1e6,
        tuple(sorted(locks.values(), key=_get_queue_rank)),
        tuple(TrafficSource(s.region, s.identity, s.grant_count, s.rejection_count) for s in first.sources),
    )


def _get_queue_rank(lock: LockContention) -> tuple[int, float, int, int, str]:
    return -lock.waiter_count, -lock.total_wait, -lock.rejection_count, -lock.grant_count, lock.name
