"""Detecting a frozen gateway."""

import asyncio
from typing import Protocol

# Timeouts count ticks instead of elapsed time, so a pause of this process is not attributed to the gateway.
TICK = 0.05
PING_TICKS = 2
MIN_TIMEOUT_TICKS = 3
"""How long a PING may be unanswered. After a slow answer, the gateway gets twice its delay for BUSY_DURATION."""
STANDBY_TIMEOUT_TICKS = 1
"""Replaces MIN_TIMEOUT_TICKS for the activation of a standby, which costs no handshake."""
DIAL_DELAY = (MIN_TIMEOUT_TICKS - STANDBY_TIMEOUT_TICKS) * TICK
"""After such an activation has started, a dial still waits for the rest of MIN_TIMEOUT_TICKS."""
MAX_TIMEOUT_TICKS = 40
SUSPECT_TICKS = 80
ANSWER_TIMEOUT_TICKS = 60
"""How long pushed input can replace the answer to a request. A PING is sent after half of it."""
BUSY_DURATION = 5.0
IDLE_PING_INTERVAL = 2.0


class MonitoredConnection(Protocol):
    def send_ping(self) -> None: ...
    def has_ready_standby(self) -> bool: ...
    def handle_liveness_change(self) -> None: ...
    def close(self, cause: OSError) -> None: ...


class LivenessMonitor:
    """Pings a connection, and marks it suspect while an answer is overdue. It ticks only while a response is due."""

    def __init__(self, connection: MonitoredConnection) -> None:
        self.is_suspect = False
        self.unanswered_count = 0
        """Estimates the responses due. A PING's response resets it, because some requests are never answered."""
        self._connection, self._loop = connection, asyncio.get_running_loop()
        self._unresponsive_ticks = self._ticks_since_request = 0
        self._max_answered_id = 0
        self._pushed_ticks = -1
        """Counts from the first input after the last answer. It is -1 until then."""
        self._is_idle = True
        self._timer: asyncio.TimerHandle
        self._timeout_ticks = MIN_TIMEOUT_TICKS
        self._busy_until = 0.0
        self._start_idle_timer()

    def stop(self) -> None:
        self._timer.cancel()

    def record_request(self) -> None:
        self.unanswered_count += 1
        if self._is_idle:
            self._timer.cancel()
            self._is_idle, self._timer = False, self._loop.call_later(TICK, self._handle_tick)
        self._ticks_since_request = 0

    def record_response(self, request_id: int, is_pong: bool) -> None:
        if not is_pong and request_id <= self._max_answered_id:
            self._pushed_ticks = max(self._pushed_ticks, 0)
            return
        was_input_ignored, self._pushed_ticks = self._pushed_ticks >= ANSWER_TIMEOUT_TICKS, -1
        if was_input_ignored:
            self._accept_input()
        if is_pong:
            self.unanswered_count = 0
        else:
            self._max_answered_id = request_id
            if self.unanswered_count:
                self.unanswered_count -= 1

    def record_input(self) -> None:
        """A part of a frame is no answer: renewals wait behind that frame, and another gateway may be faster."""
        self._pushed_ticks = max(self._pushed_ticks, 0)
        if self._pushed_ticks < ANSWER_TIMEOUT_TICKS:
            self._accept_input()

    def _accept_input(self) -> None:
        timeout_ticks = min(2 * (self._unresponsive_ticks - PING_TICKS + 1), MAX_TIMEOUT_TICKS)
        if timeout_ticks > MIN_TIMEOUT_TICKS and (timeout_ticks >= self._timeout_ticks or not self._is_busy()):
            self._timeout_ticks, self._busy_until = timeout_ticks, self._loop.time() + BUSY_DURATION
        self._unresponsive_ticks = 0 if self._is_idle else -1  # The current tick does not count.
        if self.is_suspect:
            self.is_suspect = False
            self._connection.handle_liveness_change()

    def _is_busy(self) -> bool:
        return self._loop.time() < self._busy_until

    def _start_idle_timer(self) -> None:
        self._is_idle, self._unresponsive_ticks = True, 0
        self._timer = self._loop.call_later(IDLE_PING_INTERVAL, self._connection.send_ping)

    def _handle_tick(self) -> None:
        if self.unanswered_count == 0:
            self._start_idle_timer()
            return
        self._timer = self._loop.call_later(TICK, self._handle_tick)
        self._unresponsive_ticks += 1
        self._ticks_since_request += 1
        if self._pushed_ticks >= 0:
            self._pushed_ticks += 1
        if self._pushed_ticks == ANSWER_TIMEOUT_TICKS // 2:
            self._connection.send_ping()
        if self._unresponsive_ticks == PING_TICKS and not self._is_busy():
            self._timeout_ticks = STANDBY_TIMEOUT_TICKS if self._connection.has_ready_standby() else MIN_TIMEOUT_TICKS
        if self._unresponsive_ticks == PING_TICKS or self._ticks_since_request * TICK >= IDLE_PING_INTERVAL:
            self._connection.send_ping()
        overdue_ticks = self._unresponsive_ticks - PING_TICKS - self._timeout_ticks
        if overdue_ticks == 0:
            self.is_suspect = True
            self._connection.handle_liveness_change()
        elif overdue_ticks == SUSPECT_TICKS:
            self._connection.close(ConnectionError(f"no response for {self._unresponsive_ticks * TICK:.1f} s"))
