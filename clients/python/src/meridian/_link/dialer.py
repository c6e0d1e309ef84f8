"""Opening connections."""

import asyncio
import contextlib
import socket
from collections.abc import Sequence

from meridian._clock import read_clock
from meridian._link.addresses import Address, AddressResolver
from meridian._link.connection import Connection
from meridian._link.tls import Credentials, CredentialsLoader, is_authentication_failure

DIAL_TIMEOUT = 5.0
"""Bounds one attempt, handshakes included."""
INITIAL_INACTIVITY_TIMEOUT = 0.5
"""How long an address may take to accept a connection, and then to send its first byte, before the next is tried."""
FULL_BACKLOG_RETRY_DELAY = 0.005


class CertificateRejectedError(ConnectionError):
    """Authentication has failed at every address. If that repeats, it probably needs an operator."""


class _UnresponsiveAddressError(ConnectionError):
    """The gateway may be dead, or the network slow."""


async def dial_any_address(
    resolver: AddressResolver, endpoints: Sequence[str], tls: CredentialsLoader | None
) -> Connection:
    """Returns the first connection that answers a PING, preferring one that is not degraded, or raises OSError.

    It tries every address once, one at a time: concurrent attempts would multiply the handshakes of gateways that are
    slow because of handshakes. Until DIAL_TIMEOUT it then repeats the unresponsive ones, with twice the timeout.
    """
    credentials = await tls.load_credentials() if tls else None
    addresses, lookup_failures = await resolver.list_addresses(endpoints)
    attempts = [(address, INITIAL_INACTIVITY_TIMEOUT) for address in addresses]
    failures: dict[Address, OSError] = {}
    degraded: list[Connection] = []
    repeat_until = read_clock() + DIAL_TIMEOUT
    try:
        for address, timeout in attempts:
            if address in failures and (degraded or read_clock() >= repeat_until):
                break
            try:
                connection = await _dial_address(address, credentials if address.port else None, timeout)
            except OSError as error:
                failures[address] = error
                if isinstance(error, _UnresponsiveAddressError):
                    attempts.append((address, 2 * timeout))
                continue
            if not connection.first_pong.gateway_degraded:
                return connection
            degraded.append(connection)
        if degraded:
            return degraded.pop(0)
    finally:
        for connection in degraded:
            connection.close()
    causes = "; ".join([f"{address}: {error}" for address, error in failures.items()] + lookup_failures)
    if not lookup_failures and all(map(is_authentication_failure, failures.values())):
        raise CertificateRejectedError(f"TLS authentication failed at every address: {causes}")
    needs_hint = not tls and any(address.port for address in addresses)
    raise ConnectionError(causes + (" (this client has no TLS configuration)" if needs_hint else ""))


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
