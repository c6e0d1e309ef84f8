"""An idle connection to a second gateway, with which a failover takes one round trip and no handshake."""

import asyncio
import contextlib
import hashlib
import random
from collections.abc import Awaitable, Callable

from meridian._link.addresses import Address
from meridian._link.connection import Connection

PING_INTERVAL = 5.0
"""Half of the gateway's idle timeout. It is also the timeout of a PING."""
MIN_DIAL_DELAY = 1.1
"""Leaves the processors to a failover, and lets a replaced connection become the standby first.

It doubles with each dial that gives no standby.
"""
MAX_DIAL_DELAY = 30.0


class StandbyKeeper:
    """Opens, pings and replaces the standby. dial takes the address that it must not use."""

    def __init__(self, dial: Callable[[Address | None], Awaitable[Connection]], host_id: str, is_enabled: bool) -> None:
        self._dial, self._is_enabled = dial, is_enabled
        # The host ID selects the part of the spread, so a machine's clients dial together and find the same gateway.
        self._host_share = hashlib.sha256(host_id.encode()).digest()[0] / 256
        self._connection: Connection | None = None
        self._is_confirmed = self._awaits_pong = False
        self._next_step: asyncio.TimerHandle | asyncio.Task[None] | None = None
        """The next PING or, without a connection, the dial."""
        self._active_address: Address | None = None
        self._spread_ms, self._delay = 0, 0.0

    def review(self, active: Connection) -> None:
        """Follows the adoption of active."""
        self._active_address, self._spread_ms = active.address, active.first_pong.standby_spread_ms
        if not self._connection or self._connection.address == active.address:
            self._delay = 0
            self._replace_connection()

    def offer(self, connection: Connection) -> bool:
        """Makes connection the standby, or closes it and returns False."""
        is_usable = not connection.close_cause and connection.first_pong.standby_spread_ms > 0
        if self._connection or not (is_usable and self._is_enabled) or connection.address == self._active_address:
            connection.close()
            return False
        self._cancel_next_step()
        self._connection, self._is_confirmed, self._awaits_pong = connection, False, False
        connection.on_standby_pong, connection.on_state_change = self._record_pong, self._replace_connection
        connection.stop_monitor()
        self._send_ping(connection)
        return True

    def take(self, endpoint: str) -> Connection | None:
        """Returns the standby for activation if it is at endpoint, or if that is empty."""
        connection = self._connection
        if not connection or not self._is_confirmed:
            return None
        if endpoint not in ("", connection.address.endpoint, str(connection.address)):
            return None
        self._detach_connection()
        self._replace_connection()
        return connection

    def close(self) -> None:
        self._is_enabled = False
        self._replace_connection()

    def _record_pong(self, spread_ms: int) -> None:
        self._is_confirmed, self._awaits_pong, self._spread_ms, self._delay = True, False, spread_ms, 0

    def _cancel_next_step(self) -> None:
        if self._next_step:
            self._next_step.cancel()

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
            self._next_step = asyncio.get_running_loop().call_later(delay, self._start_dial)

    def _send_ping(self, connection: Connection) -> None:
        if self._awaits_pong:
            self._replace_connection()
            return
        self._awaits_pong = True
        self._next_step = asyncio.get_running_loop().call_later(PING_INTERVAL, self._send_ping, connection)
        connection.send_standby_ping()

    def _start_dial(self) -> None:
        self._next_step = asyncio.create_task(self._dial_connection())

    async def _dial_connection(self) -> None:
        with contextlib.suppress(OSError):
            if self.offer(await self._dial(self._active_address)):
                return
        self._replace_connection()
