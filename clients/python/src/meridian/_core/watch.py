"""The section Watches of docs/design/protocol.md."""

import asyncio
import contextlib
import copy
import math
import weakref
from abc import abstractmethod
from dataclasses import dataclass, replace
from operator import attrgetter
from typing import Any, Generic, Self, TypeVar

from meridian._clock import read_clock
from meridian._core.call import MIN_RETRY_DELAY, Call
from meridian._core.channel import Channel
from meridian._core.read import LockState
from meridian._generated import wire_pb2 as wire
from meridian._wire import LockNames, create_response_error
from meridian.errors import MeridianError

INTERRUPTION_TIMEOUT = 2.0
POLL_AHEAD_DELAY = 0.5
"""With the gateway's wait of 1 s, the response still comes within INTERRUPTION_TIMEOUT."""
MAX_UNREAD_SIZE = 256 << 10
LAG_CHECK_INTERVAL = 0.25
# Ages of the last confirmation. With the check interval, they are at most 1 s and 3 s.
PING_DELAY = 0.75
MAX_LAG = 2.75

_get_watched_fields = attrgetter("held", "token", "value", "holder_count", "newest_token")


@dataclass(frozen=True, slots=True)
class PrefixUpdate:
    """One step of the application's table of the held locks under a prefix."""

    restart: bool
    """Clear the table before applying locks."""
    locks: tuple[LockState, ...]
    """Store each lock that is held, and delete each other one."""
    complete: bool
    """After this update, the table equals the namespace's state at revision."""
    revision: int
    stale: bool = False
    """The table may lack changes. An update without it follows once the watch is current again."""


Item = TypeVar("Item", LockState, PrefixUpdate)


class LagMonitor:
    """Marks a client's watches stale while its connection is stalled or slow in either direction."""

    def __init__(self, channel: Channel) -> None:
        self.channel = channel
        self.watches: set[WatchCall[Any]] = set()
        self.is_lagging = self._is_running = False
        self._confirmed_at = self._pinged_at = -math.inf

    def add_watch(self, watch: "WatchCall[Any]") -> None:
        self.watches.add(watch)
        if not self._is_running:
            self._check_lag()

    def confirm_round_trip(self, sent_at: float) -> None:
        """Takes the send time of an answered request. The arrival time of pushed input proves no round trip."""
        self._confirmed_at = max(self._confirmed_at, sent_at)
        self._update_lag()

    def _update_lag(self) -> None:
        is_lagging = read_clock() - self._confirmed_at >= MAX_LAG
        if is_lagging != self.is_lagging:
            self.is_lagging = is_lagging
            for watch in self.watches:
                if is_lagging or watch.is_subscribed:
                    watch.set_stale(is_lagging)

    def _check_lag(self) -> None:
        self._is_running = bool(self.watches)
        if not self._is_running:
            return
        self.channel.loop.call_later(LAG_CHECK_INTERVAL, self._check_lag)
        self._update_lag()
        if read_clock() - max(self._confirmed_at, self._pinged_at) >= PING_DELAY:
            self._pinged_at = read_clock()
            self.channel.send_request(wire.Request(operation=wire.OPERATION_PING), self._handle_pong)

    def _handle_pong(self, response: wire.Response, sent_at: float) -> None:
        self.channel.remove_handler(response.id)
        self.confirm_round_trip(sent_at)


class WatchCall(Call, Generic[Item]):
    """What both kinds of watch share. It stores one item, which covers all that the application has not taken."""

    def __init__(self, monitor: LagMonitor, names: LockNames, wait_for_availability: bool) -> None:
        super().__init__(monitor.channel)
        self._monitor, self._names, self._wait_for_availability = monitor, names, wait_for_availability
        self._pending: Item | None = None
        self._pending_stale_at = math.inf
        self._repetition: Item | None = None
        """What to deliver if only the stale flag changes, with the flag as it was last delivered."""
        self._is_stale = self._is_requested = False
        self.is_subscribed = False
        """Whether the gateway pushes each change of a lock, and has not reported it as stale."""
        self._interruption_timer: asyncio.TimerHandle | None = None
        self._error: MeridianError | None = None
        self._changed = asyncio.Event()
        self.channel.check_capacity()
        self._request_items()

    @abstractmethod
    def _store_item(self, response: wire.Response) -> None: ...

    @abstractmethod
    def _create_repetition(self, item: Item) -> Item: ...

    def _merge_items(self, earlier: Item, later: Item) -> Item:
        return later

    async def take_item(self) -> Item | None:
        """Returns None once the watch is closed."""
        while not self.is_finished:
            if item := self._take_stored_item(check_age=self._pending is not None):
                return item
            self._request_items()
            self._changed.clear()
            await self._changed.wait()
        if self._error:
            raise copy.copy(self._error)
        return None

    async def take_item_within(self, timeout: float | None) -> Item | None:
        try:
            async with asyncio.timeout(timeout):
                return await self.take_item()
        except TimeoutError:
            # A timeout would tell the application that its table is current.
            if item := self._take_stored_item(check_age=True):
                return item
            raise

    def restore_item(self, item: Item | None) -> None:
        """Undoes the read of an item that has not reached the application, unless a later one has."""
        if item and self._repetition and self._repetition.revision == item.revision:
            self._pending, self._repetition = self._merge_items(item, self._pending) if self._pending else item, None
            self._changed.set()

    def _take_stored_item(self, *, check_age: bool) -> Item | None:
        item, self._pending = self._pending, None
        if check_age and read_clock() >= self._pending_stale_at:
            self.set_stale(True)
        if not item and self._repetition and self._repetition.stale != self._is_stale:
            item = self._repetition
        if item:
            item = replace(item, stale=self._is_stale)
            self._repetition = self._create_repetition(item)
        return item

    def set_stale(self, is_stale: bool) -> None:
        if self._interruption_timer:
            self._interruption_timer.cancel()
        self._is_stale, self._interruption_timer = is_stale, None
        self._changed.set()

    def transmit(self) -> None:
        if self._is_requested:
            self._record_interruption()
            super().transmit()

    def schedule_retry(self, min_delay: float = MIN_RETRY_DELAY) -> None:
        self._record_interruption()
        super().schedule_retry(min_delay)

    def handle_disconnect(self) -> None:
        self._record_interruption()
        super().handle_disconnect()

    def finish(self) -> None:
        super().finish()
        self._monitor.watches.discard(self)
        self._changed.set()

    def handle_response(self, response: wire.Response, sent_at: float) -> None:
        if response.status == wire.STATUS_OK:
            self._monitor.confirm_round_trip(sent_at)
            self._monitor.add_watch(self)
            self.set_stale(response.stale or self._monitor.is_lagging)
            self._store_item(response)
        else:
            self.handle_fatal_error(create_response_error(response))

    def handle_unavailable(self, error: MeridianError, are_sessions_lost: bool) -> None:
        if not self._wait_for_availability and not self._pending and not self._repetition:
            self.handle_fatal_error(error)

    def waits_for_availability(self) -> bool:
        return self._wait_for_availability

    def handle_fatal_error(self, error: MeridianError) -> None:
        self._error = error
        self.finish()

    def _request_items(self) -> None:
        if not self._is_requested:
            self._is_requested = True
            super().transmit()

    def _record_interruption(self) -> None:
        self.is_subscribed = False
        if self._is_requested and not self._interruption_timer:
            self._interruption_timer = self.channel.loop.call_later(INTERRUPTION_TIMEOUT, self.set_stale, True)


class LockWatchCall(WatchCall[LockState]):
    _revision = 0

    def build_request(self) -> wire.Request:
        return wire.Request(operation=wire.OPERATION_WATCH, namespace=self._names.namespace, name=self._names.name)

    def handle_superseded(self, request_id: int) -> None:
        self.channel.send_request(wire.Request(operation=wire.OPERATION_UNWATCH, watch_id=request_id))

    def _store_item(self, response: wire.Response) -> None:
        state, last, self.is_subscribed = response.state, self._repetition, not response.stale
        if response.HasField("state") and state.revision >= self._revision:
            is_repeated = last and _get_watched_fields(last) == _get_watched_fields(state)
            self._revision, self._pending = state.revision, None if is_repeated else LockState.from_message(state)

    def _create_repetition(self, item: LockState) -> LockState:
        return item


class PrefixWatchCall(WatchCall[PrefixUpdate]):
    """It polls ahead of a slow reader, until MAX_UNREAD_SIZE bytes are unread."""

    _cursor = ""
    _unread_size = 0
    _poll_timer: asyncio.TimerHandle | None = None

    def build_request(self) -> wire.Request:
        poll = wire.PrefixPoll(prefix=self._names.name, cursor=self._cursor)
        return wire.Request(operation=wire.OPERATION_POLL_PREFIX, namespace=self._names.namespace, prefix_poll=poll)

    def _store_item(self, response: wire.Response) -> None:
        self._is_requested, update = False, response.prefix_update
        self.park()
        if response.HasField("prefix_update"):
            self._cursor, locks = update.cursor, tuple(map(LockState.from_message, update.locks))
            item = PrefixUpdate(update.restart, locks, update.complete, update.revision)
            self._unread_size = update.ByteSize() + (self._unread_size if self._pending else 0)
            self._pending = self._merge_items(self._pending, item) if self._pending else item
            self._pending_stale_at = read_clock() + INTERRUPTION_TIMEOUT
            if self._poll_timer:
                self._poll_timer.cancel()
            self._poll_timer = self.channel.loop.call_later(POLL_AHEAD_DELAY, self._poll_ahead)
        else:
            self._pending_stale_at = math.inf
            self._request_items()

    def _poll_ahead(self) -> None:
        if not self.is_finished and (not self._pending or self._unread_size < MAX_UNREAD_SIZE):
            self._request_items()

    def _merge_items(self, earlier: PrefixUpdate, later: PrefixUpdate) -> PrefixUpdate:
        if later.restart:
            return later
        states = {state.name: state for state in (*earlier.locks, *later.locks)}
        return replace(later, restart=earlier.restart, locks=tuple(states.values()))

    def _create_repetition(self, item: PrefixUpdate) -> PrefixUpdate:
        return replace(item, restart=False, locks=())


class Watch(Generic[Item]):
    """An asynchronous iterator over changes. It ends when it is closed or garbage collected."""

    def __init__(self, call: WatchCall[Item]) -> None:
        self._call: WatchCall[Item] = call
        weakref.finalize(self, _finish_from_any_thread, call)

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Item:
        if item := await self.read_next():
            return item
        raise StopAsyncIteration

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()

    async def read_next(self, *, timeout: float | None = None) -> Item | None:
        """Returns the next item, or None once the watch is closed. A timeout or cancellation loses no item."""
        return await self._call.take_item_within(timeout)

    def close(self) -> None:
        self._call.finish()


def _finish_from_any_thread(call: Call) -> None:
    with contextlib.suppress(RuntimeError):  # The event loop is closed.
        call.channel.loop.call_soon_threadsafe(call.finish)
