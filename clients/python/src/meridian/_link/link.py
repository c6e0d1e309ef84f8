"""Failover and steering."""

import asyncio
import contextlib

from meridian._clock import add_jitter
from meridian._core.channel import PING_ID, Channel
from meridian._fork import create_fork_error, fork_listeners
from meridian._generated import wire_pb2 as wire
from meridian._link.addresses import AddressResolver
from meridian._link.connection import Connection
from meridian._link.dialer import CertificateRejectedError, dial_any_address
from meridian._link.host import read_host_id, read_process_name
from meridian._link.tls import CredentialsLoader
from meridian.config import Config

MIN_REDIAL_DELAY = 0.02
MAX_REDIAL_DELAY = 0.5
MIN_FAILED_PASS_COUNT = 8
"""Only then is a rejection final: a load balancer may choose another gateway next time."""
NAMED_REDIRECT_TIMEOUT = 1.5
"""Ends the attempt before the gateway's next redirect, which names no address."""
REDIRECT_CLOSE_DELAY = 1.0
"""Lets the waiters queue on the new connection before the old gateway reports them as disconnected."""


class Link:
    """Keeps a channel connected, and replaces a connection that is closed, suspect or redirected."""

    def __init__(self, config: Config, channel: Channel) -> None:
        self.region = ""
        """That of the latest connection's gateway."""
        self._config, self._channel = config, channel
        self._host_id = read_host_id(config.host_id)
        self._resolver = AddressResolver(config, self._host_id)
        self._tls = CredentialsLoader(config.tls) if config.tls else None
        self._connection: Connection | None = None
        self._redirected_connection: Connection | None = None
        self._dial_task: asyncio.Task[None] | None = None
        self._failed_pass_count = 0
        """Counts from the first rejection since the last connection."""
        fork_listeners.add(self)

    async def connect(self, wait_for_availability: bool) -> None:
        """Makes one pass over the addresses, or as many as it takes with wait_for_availability."""
        delay = MIN_REDIAL_DELAY
        while error := await self._dial_once():
            if not wait_for_availability or self._is_permanent_failure(error):
                raise self._channel.create_disconnected_error()
            delay = await _back_off(delay)

    def close(self) -> None:
        self._cancel_dialing()
        for connection in (self._detach_connection(), self._redirected_connection):
            if connection:
                connection.close()

    def handle_fork(self) -> None:
        """A child that runs the inherited event loop must not dial, because it would repeat its parent's calls."""
        with contextlib.suppress(RuntimeError):  # The event loop is closed.
            self._channel.loop.call_soon_threadsafe(self.close)
            self._channel.loop.call_soon_threadsafe(self._channel.fail_calls, create_fork_error())

    def _handle_response(self, response: wire.Response) -> None:
        if response.event != wire.EVENT_REDIRECT:
            self._channel.handle_response(response)
        elif not self._dial_task or self._dial_task.done():
            self._dial_task = asyncio.create_task(self._follow_redirect(response.gateway_address))

    def _handle_state_change(self) -> None:
        connection = self._connection
        if connection and connection.close_cause:
            self._detach_connection()
            self._channel.set_disconnected(str(connection.close_cause))
            if connection.is_suspect and self._dial_task and not self._dial_task.done():
                return  # The search for a replacement continues.
        self._cancel_dialing()
        if not self._connection or self._connection.is_suspect:
            self._dial_task = asyncio.create_task(self._replace_connection())

    def _cancel_dialing(self) -> None:
        if self._dial_task:
            self._dial_task.cancel()

    async def _replace_connection(self) -> None:
        delay = MIN_REDIAL_DELAY
        while error := await self._dial_once():
            if self._is_permanent_failure(error) and not self._connection:
                self._channel.handle_rejected_certificate()
            delay = await _back_off(delay)

    async def _dial_once(self) -> OSError | None:
        try:
            connection = await dial_any_address(self._resolver, self._config.endpoints, self._tls)
        except OSError as error:
            self._channel.disconnect_cause = str(error)
            if self._failed_pass_count or isinstance(error, CertificateRejectedError):
                self._failed_pass_count += 1
            return error
        self._failed_pass_count = 0
        if previous := self._adopt_connection(connection):
            previous.close()
        return None

    def _is_permanent_failure(self, error: OSError) -> bool:
        return isinstance(error, CertificateRejectedError) and self._failed_pass_count >= MIN_FAILED_PASS_COUNT

    async def _follow_redirect(self, gateway_address: str) -> None:
        endpoints = [gateway_address] if gateway_address else self._config.endpoints
        try:
            async with asyncio.timeout(NAMED_REDIRECT_TIMEOUT if gateway_address else None):
                connection = await dial_any_address(self._resolver, endpoints, self._tls)
        except OSError:
            return  # The gateway repeats the event later.
        if connection.first_pong.gateway_degraded or (gateway_address and connection.first_pong.message != self.region):
            connection.close()
        elif previous := self._adopt_connection(connection):
            self._redirected_connection = previous
            self._channel.loop.call_later(REDIRECT_CLOSE_DELAY, previous.close)

    def _detach_connection(self) -> Connection | None:
        connection, self._connection = self._connection, None
        if connection:
            connection.on_response = connection.on_state_change = None
        return connection

    def _adopt_connection(self, connection: Connection) -> Connection | None:
        """Returns the previous connection, which the caller must close."""
        previous, address = self._detach_connection(), connection.address
        self._connection, self._resolver.last_connected = connection, address
        self.region = connection.first_pong.message
        connection.on_response, connection.on_state_change = self._handle_response, self._handle_state_change
        if address.port:
            host = wire.Host(
                id=self._host_id, dialed_address="" if self._config.only_listed_endpoints else str(address)
            )
            connection.send_request(wire.Request(id=PING_ID, operation=wire.OPERATION_DESCRIBE_HOST, host=host))
        process = None if address.port else read_process_name()
        self._channel.set_connected(connection.send_request, process, connection.first_pong)
        if connection.close_cause or connection.is_suspect:  # A degraded connection has waited for the pass to end.
            self._channel.loop.call_soon(connection.handle_liveness_change)
        return previous


async def _back_off(delay: float) -> float:
    """Sleeps, and returns the next delay."""
    await asyncio.sleep(add_jitter(delay))
    return min(2 * delay, MAX_REDIAL_DELAY)
