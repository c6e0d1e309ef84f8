"""An idle connection to a second gateway, with which a failover takes one round trip and no handshake."""

import asyncio
import contextlib
import hashlib
import math
import random
from collections.abc import Awaitable, Callable

from meridian._clock import read_clock
from meridian._generated import wire_pb2 as wire
from meridian._link.addresses import Address
from meridian._link.connection import Connection
from meridian._tasks import create_detached_task

PING_INTERVAL = 5.0
"""Half of the gateway's idle timeout. It is also the timeout of a PING."""
PONG_TIMEOUT = 1.0
"""How long a standby stays ready after a further PING, so that no failover finds it waiting for a prompt answer."""
MIN_DIAL_DELAY = 1.1
"""Leaves the processors to a failover, and lets a replaced connection become the standby first.

It doubles with each dial that gives no standby.
"""
MAX_DIAL_DELAY = 30.0
PROBE_TIMEOUT_SHARE = 1 / 50
"""A dial is postponed unless a PING on the connection in use is answered within this share of its delay.

A slow answer may mean overload, which handshakes would add to. The delay doubles, so a distant client dials too.
"""
MAX_DEGRADED_PONG_COUNT = 6
"""A standby outlasts its gateway's degradation for this many PINGs, for the same reason."""


class StandbyKeeper:
    """Opens, pings and replaces the standby. dial takes the address that it must not use."""

    def __init__(self, dial: Callable[[Address], Awaitable[Connection]], host_id: str, is_enabled: bool) -> None:
        self._dial, self._is_enabled = dial, is_enabled
        # The host ID selects the part of the spread, so a machine's clients dial together and find the same gateway.
        self._host_share = hashlib.sha256(host_id.encode()).digest()[0] / 256
        self._connection: Connection | None = None
        self._ready_until = -math.inf
        """Negative infinity before the connection's first answer, and infinity while the last PING is answered."""
        self._degraded_pong_count = 0
        self._next_step: asyncio.TimerHandle | asyncio.Task[None] | None = None
        """The next PING or, without a connection, the dial."""
        self._active: Connection | None = None
        self._spread_ms, self._delay = 0, 0.0

    def review(self, active: Connection) -> None:
        """Follows the adoption of active."""
        self._active, self._spread_ms = active, active.first_pong.standby_spread_ms
        if not self._connection or self._connection.address == active.address:
            self._delay = 0
            self._replace_connection()

    def offer(self, connection: Connection) -> bool:
        """Makes connection the standby, or closes it and returns False."""
        is_usable = not connection.close_cause and connection.first_pong.standby_spread_ms > 0
        is_second = self._active and connection.address != self._active.address
        if self._connection or not (is_usable and is_second and self._is_enabled):
            connection.close()
            return False
        self._cancel_next_step()
        self._connection, self._ready_until, self._degraded_pong_count = connection, -math.inf, 0
        connection.on_standby_pong, connection.on_state_change = self._record_pong, self._replace_connection
        connection.stop_monitor()
        self._send_ping(connection)
        return True

    def has_ready_connection(self) -> bool:
        return self._connection is not None and read_clock() < self._ready_until

    def take(self, endpoint: str) -> Connection | None:
        """Returns the standby for activation if it is at endpoint, or if that is empty."""
        connection = self._connection
        if not connection or not self.has_ready_connection():
            return None
        if endpoint not in ("", connection.address.endpoint, str(connection.address)):
            return None
        self._detach_connection()
        self._replace_connection()
        return connection

    def close(self) -> None:
        self._is_enabled = False
        self._replace_connection()

    def _record_pong(self, pong: wire.Response) -> None:
        self._ready_until, self._spread_ms, self._delay = math.inf, pong.standby_spread_ms, 0
        self._degraded_pong_count = self._degraded_pong_count + 1 if pong.gateway_degraded else 0

    def _cancel_next_step(self) -> None:
        if self._next_step:
            self._next_step.cancel()
            self._next_step = None

    def _detach_connection(self) -> Connection | None:
        connection, self._connection = self._connection, None
        if connection:
            connection.on_standby_pong = connection.on_state_change = None
        return connection

    def _replace_connection(self) -> None:
        self._cancel_next_step()
        if connection := self._detach_connection():
            connection.close()
        if self._is_enabled and self._spread_ms:
            self._delay = min(max(2 * self._delay, MIN_DIAL_DELAY), MAX_DIAL_DELAY)
            delay = self._delay * random.uniform(1, 2) + self._spread_ms / 1000 * self._host_share
            self._next_step = asyncio.get_running_loop().call_later(delay, self._probe_active)

    def _send_ping(self, connection: Connection) -> None:
        self._ready_until = min(self._ready_until, read_clock() + PONG_TIMEOUT)
        self._next_step = asyncio.get_running_loop().call_later(PING_INTERVAL, self._check_pong, connection)
        connection.send_standby_ping()

    def _check_pong(self, connection: Connection) -> None:
        if self._ready_until == math.inf and self._degraded_pong_count < MAX_DEGRADED_PONG_COUNT:
            self._send_ping(connection)
        else:
            self._replace_connection()

    def _probe_active(self) -> None:
        """Without an answer, the next connection schedules a dial."""
        step, deadline = self._next_step, read_clock() + self._delay * PROBE_TIMEOUT_SHARE

        def finish_probe(active: Connection) -> None:
            if self._next_step is not step:
                return
            if read_clock() > deadline:
                self._replace_connection()
            else:
                self._next_step = create_detached_task(self._dial_connection(active.address))

        if self._active:
            self._active.send_probe(finish_probe)

    async def _dial_connection(self, active_address: Address) -> None:
        with contextlib.suppress(OSError):
            if self.offer(await self._dial(active_address)):
                return
        self._replace_connection()
