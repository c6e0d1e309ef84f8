"""Opening connections."""

import asyncio
import contextlib
import socket
from collections.abc import Sequence
from dataclasses import dataclass, field
from typing import Any

from meridian._clock import read_clock
from meridian._link.addresses import Address, AddressResolver
from meridian._link.connection import Connection
from meridian._link.tls import Credentials, CredentialsLoader, is_authentication_failure
from meridian._tasks import create_detached_task

DIAL_TIMEOUT = 5.0
"""Bounds one attempt, handshakes included, and the time in which a pass repeats attempts."""
INITIAL_INACTIVITY_TIMEOUT = 0.5
"""How long an address may take to accept a connection, and then to send its first byte, before the next is tried."""
EXCLUSIVE_DURATION = 2.0
"""How long an attempt runs alone.

Earlier concurrent attempts would multiply the handshakes of gateways that are slow because of handshakes.
"""
FULL_BACKLOG_RETRY_DELAY = 0.005


class CertificateRejectedError(ConnectionError):
    """Authentication has failed at every address. If that repeats, it probably needs an operator."""


class _UnresponsiveAddressError(ConnectionError):
    """The gateway may be dead, or the network slow."""


@dataclass
class _AddressHistory:
    attempt_count: int = 0
    started_at: float = 0
    error: OSError | None = None


@dataclass
class Pass:
    """One search over the addresses of endpoints. It takes each lookup's result as that arrives."""

    resolver: AddressResolver
    tls: CredentialsLoader | None
    endpoints: Sequence[str]
    last_addresses: Sequence[Address | None] = ()
    """They have just failed. They are still tried, because a load balancer may choose another gateway this time."""
    excluded_address: Address | None = None
    """Set for a standby. Its pass tries each other address only once."""
    waits_for_lookups: bool = False
    """For a pass that no other will follow."""
    _histories: dict[Address, _AddressHistory] = field(default_factory=dict)
    _running_attempts: dict[Address, asyncio.Task[None]] = field(default_factory=dict)
    _connections: list[Connection] = field(default_factory=list)
    _credentials: Credentials | None = None
    _repeat_until: float = field(default_factory=lambda: read_clock() + DIAL_TIMEOUT)

    async def run(self) -> Connection:
        """Returns the first connection that answers a PING, preferring one that is not degraded, or raises OSError."""
        await self.resolver.refresh_addresses(self.endpoints)
        try:
            while all(each.first_pong.gateway_degraded for each in self._connections) and await self._run_step():
                pass
            if not self._connections:
                raise self._summarize_failures()
            self._connections.sort(key=lambda each: each.first_pong.gateway_degraded)
            return self._connections.pop(0)
        finally:
            for attempt in self._running_attempts.values():
                attempt.cancel()
            for connection in self._connections:
                connection.close()

    async def _run_step(self) -> bool:
        """Starts an attempt if one is due, and waits for a change. Returns False if nothing remains to wait for."""
        addresses, _, lookups = self.resolver.list_addresses(self.endpoints, self.last_addresses)
        needs_lookup = lookups and (self.waits_for_lookups or not self._histories) and read_clock() < self._repeat_until
        timeout = INITIAL_INACTIVITY_TIMEOUT
        if address := self._select_address([each for each in addresses if each != self.excluded_address]):
            if self.tls and address.port and not self._credentials:
                self._credentials = await self.tls.load_credentials()
            self._running_attempts[address] = create_detached_task(self._run_attempt(address))
            timeout, lookups = EXCLUSIVE_DURATION, []
        elif self._connections or not (needs_lookup or self._running_attempts):
            return False
        changes: list[asyncio.Future[Any]] = [*self._running_attempts.values(), *lookups]
        await asyncio.wait(changes, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        return True

    def _select_address(self, addresses: list[Address]) -> Address | None:
        """Returns the first of the addresses that have had the fewest attempts.

        Attempts are repeated only while an address is slow or unresponsive, in case the network is slow, and then at
        the other addresses too.
        """
        if untried := [address for address in addresses if address not in self._histories]:
            return untried[0]
        histories, now = self._histories, read_clock()
        unresponsive = [each for each in histories if isinstance(histories[each].error, _UnresponsiveAddressError)]
        has_slow_address = self._running_attempts or unresponsive
        if self._connections or self.excluded_address or now >= self._repeat_until or not has_slow_address:
            return None
        due = [
            address
            for address in addresses
            if address not in self._running_attempts
            and (address in unresponsive or now - histories[address].started_at >= INITIAL_INACTIVITY_TIMEOUT)
        ]
        return min(due, key=lambda address: histories[address].attempt_count, default=None)

    async def _run_attempt(self, address: Address) -> None:
        history = self._histories.setdefault(address, _AddressHistory())
        timeout = INITIAL_INACTIVITY_TIMEOUT * 2**history.attempt_count
        history.attempt_count, history.started_at = history.attempt_count + 1, read_clock()
        try:
            self._connections.append(await _dial_address(address, self._credentials if address.port else None, timeout))
        except OSError as error:
            history.error = error
        finally:
            del self._running_attempts[address]

    def _summarize_failures(self) -> OSError:
        failures = {address: history.error for address, history in self._histories.items() if history.error}
        lookup_failures = self.resolver.list_addresses(self.endpoints, ()).lookup_failures
        causes = "; ".join([f"{address}: {error}" for address, error in failures.items()] + lookup_failures)
        if not lookup_failures and all(map(is_authentication_failure, failures.values())):
            return CertificateRejectedError(f"TLS authentication failed at every address: {causes}")
        needs_hint = not self.tls and any(address.port for address in failures)
        return ConnectionError(causes + (" (this client has no TLS configuration)" if needs_hint else ""))


async def activate_standby(standby: Connection, tls: CredentialsLoader | None) -> bool:
    """Returns whether standby passes the checks of a handshake again.

    It closes standby only if the gateway's certificate has been revoked since then.
    """
    standby.send_activation()
    try:
        if tls:
            standby.check_certificate(await tls.load_credentials())
        async with asyncio.timeout(INITIAL_INACTIVITY_TIMEOUT):
            await standby.handshake_ended.wait()
    except TimeoutError:
        return False
    except OSError as error:
        standby.close(error)
    return not standby.close_cause and not standby.first_pong.gateway_degraded


async def _dial_address(address: Address, credentials: Credentials | None, inactivity_timeout: float) -> Connection:
    loop, connection = asyncio.get_running_loop(), Connection(address, credentials)
    deadline = loop.time() + DIAL_TIMEOUT
    try:
        async with asyncio.timeout(inactivity_timeout):
            if address.port:
                await loop.create_connection(lambda: connection, address.host, address.port)
            else:
                await loop.create_unix_connection(lambda: connection, sock=await open_unix_socket(address.host))
        try:
            async with asyncio.timeout(inactivity_timeout):
                await connection.handshake_ended.wait()
        except TimeoutError:
            if not connection.has_input:
                raise
            # A gateway that has sent a byte is running, and has other handshakes to finish first.
            async with asyncio.timeout_at(deadline):
                await connection.handshake_ended.wait()
    except TimeoutError:
        connection.close(
            ConnectionError(f"the handshake took over {DIAL_TIMEOUT} s")
            if connection.has_input
            else _UnresponsiveAddressError(f"no response for {inactivity_timeout} s")
        )
    except asyncio.CancelledError:
        connection.close()
        raise
    if connection.close_cause:
        raise connection.close_cause
    return connection


async def open_unix_socket(path: str) -> socket.socket:
    """Retries while the listener's backlog is full, which asyncio would mistake for a connection in progress."""
    with socket.socket(socket.AF_UNIX) as unix_socket:
        unix_socket.setblocking(False)
        while True:
            with contextlib.suppress(BlockingIOError):
                unix_socket.connect(path)
                return unix_socket.dup()
            await asyncio.sleep(FULL_BACKLOG_RETRY_DELAY)
