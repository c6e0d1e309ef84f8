"""Repeats a namespace session's waiters after a lost notification."""

from collections.abc import Mapping
from typing import Protocol

from meridian._core.channel import Channel

SLICE_INTERVAL = 0.1
MIN_SLICE_SIZE = 32
SLICE_COUNT = 16


class RepeatableWaiter(Protocol):
    def transmit(self) -> None: ...
    def is_unanswered(self) -> bool: ...


class GapRepair:
    """Sends the waiters in slices, because a change of leader shows a gap to all sessions at once."""

    def __init__(self, channel: Channel, waiters: Mapping[int, RepeatableWaiter]) -> None:
        self._channel = channel
        self._waiters = waiters
        self._acquire_ids: dict[int, None] = {}
        """Keeps its order at a further gap, so that frequent gaps starve no waiter."""
        self._slice_size = 0
        """Is 0 unless a slice is scheduled."""

    def record_gap(self) -> None:
        """Sends nothing during this frame, because flow control would delay the answers to its offers."""
        if not self._slice_size:
            self._channel.loop.call_soon(self._repeat_waiters, None)
        self._acquire_ids.update(dict.fromkeys(self._waiters))
        self._slice_size = max(MIN_SLICE_SIZE, len(self._acquire_ids) // SLICE_COUNT)

    def remove_waiter(self, acquire_id: int) -> None:
        self._acquire_ids.pop(acquire_id, None)

    def _repeat_waiters(self, last_repeated: RepeatableWaiter | None) -> None:
        if not self._channel.is_connected:  # A new connection sends all waiters.
            self._acquire_ids.clear()
        awaited = last_repeated if last_repeated and last_repeated.is_unanswered() else self._send_slice()
        if awaited:
            self._channel.loop.call_later(SLICE_INTERVAL, self._repeat_waiters, awaited)
        else:
            self._slice_size = 0

    def _send_slice(self) -> RepeatableWaiter | None:
        """Returns the last waiter of the slice if that is full."""
        count = 0
        for acquire_id in list(self._acquire_ids):
            self.remove_waiter(acquire_id)
            if waiter := self._waiters.get(acquire_id):
                waiter.transmit()
                count += 1
                if count == self._slice_size:
                    return waiter
        return None
