"""Failover and steering."""

import asyncio
import contextlib

from meridian._clock import add_jitter, read_clock
from meridian._core.channel import PING_ID, Channel
from meridian._fork import create_fork_error, fork_listeners
from meridian._generated import wire_pb2 as wire
from meridian._link.addresses import Address, AddressResolver
from meridian._link.connection import Connection
from meridian._link.dialer import CertificateRejectedError, Pass, activate_standby
from meridian._link.host import read_host_id, read_process_name
from meridian._link.liveness import DIAL_DELAY
from meridian._link.standby import StandbyKeeper
from meridian._link.tls import CredentialsLoader
from meridian._tasks import create_detached_task
from meridian.config import Config, parse_endpoint

MIN_REDIAL_DELAY = 0.02
MAX_REDIAL_DELAY = 0.5
MIN_FAILED_PASS_COUNT = 8
"""Only then is a rejection final: a load balancer may choose another gateway next time."""
NAMED_REDIRECT_TIMEOUT = 1.5
"""Ends the attempt before the gateway's next redirect, which names no address."""
AGENT_RETRY_INTERVAL = 1.0
"""How often a client on a gateway tries its host agent, which alone releases locks on exit."""
OVERLAP_DURATION = 1.0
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
        self._replaced_connections: set[Connection] = set()
        self._last_address: Address | None = None
        # With a host agent there is no standby, because every failover must first try the agent.
        self._agents = [endpoint for endpoint in config.endpoints if not parse_endpoint(endpoint)[1]]
        self._standby = StandbyKeeper(self._dial_standby, self._host_id, not self._agents)
        self._dial_task: asyncio.Task[None] | None = None
        self._failed_pass_count = 0
        """Counts from the first rejection since the last connection."""
        fork_listeners.add(self)

    async def connect(self, wait_for_availability: bool) -> None:
        """Makes one pass over the addresses, or as many as it takes with wait_for_availability."""
        delay = MIN_REDIAL_DELAY
        while error := await self._dial_once(waits_for_lookups=not wait_for_availability):
            if not wait_for_availability or self._is_permanent_failure(error):
                raise self._channel.create_disconnected_error()
            delay = await _back_off(delay)

    def close(self) -> None:
        self._cancel_dialing()
        self._standby.close()
        for connection in (self._detach_connection(), *self._replaced_connections):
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
        elif self._connection:
            self._start_redirect(self._connection, response.gateway_address)

    def _start_redirect(self, current: Connection, endpoint: str) -> None:
        if not self._dial_task or self._dial_task.done():
            self._dial_task = create_detached_task(self._follow_redirect(current.first_pong, endpoint))

    def _retry_agent(self, current: Connection) -> None:
        if self._connection is current:
            self._start_redirect(current, self._agents[0])
            self._channel.loop.call_later(AGENT_RETRY_INTERVAL, self._retry_agent, current)

    def _handle_state_change(self) -> None:
        connection = self._connection
        if connection and connection.close_cause:
            self._detach_connection()
            self._channel.set_disconnected(str(connection.close_cause))
            if connection.is_suspect and self._dial_task and not self._dial_task.done():
                return  # The search for a replacement continues.
        self._cancel_dialing()
        if not self._connection or self._connection.is_suspect:
            self._dial_task = create_detached_task(self._replace_connection())

    def _cancel_dialing(self) -> None:
        if self._dial_task:
            self._dial_task.cancel()

    async def _replace_connection(self) -> None:
        delay = MIN_REDIAL_DELAY
        while error := await self._dial_once():
            if self._is_permanent_failure(error) and not self._connection:
                self._channel.handle_rejected_certificate()
            delay = await _back_off(delay)

    async def _open_connection(self, endpoint: str = "", waits_for_lookups: bool = False) -> Connection:
        """Activates the standby, or else makes one pass over endpoint or, if that is empty, over all addresses."""
        if standby := self._standby.take(endpoint):
            is_active = False
            dial_at = read_clock() + (DIAL_DELAY if self._connection and self._connection.is_suspect else 0)
            try:
                if is_active := await activate_standby(standby, self._tls):
                    return standby
            finally:
                if not is_active:
                    self._standby.offer(standby)  # Overload must cost no handshake.
            if endpoint:
                raise ConnectionError("the named gateway is slow or degraded")
            await asyncio.sleep(dial_at - read_clock())
        endpoints = [endpoint] if endpoint else self._config.endpoints
        last_addresses = [standby.address if standby else None, self._last_address]
        return await Pass(
            self._resolver, self._tls, endpoints, last_addresses, waits_for_lookups=waits_for_lookups
        ).run()

    async def _dial_standby(self, excluded_address: Address) -> Connection:
        return await Pass(self._resolver, self._tls, self._config.endpoints, excluded_address=excluded_address).run()

    async def _dial_once(self, waits_for_lookups: bool = False) -> OSError | None:
        try:
            connection = await self._open_connection(waits_for_lookups=waits_for_lookups)
        except OSError as error:
            self._channel.disconnect_cause = str(error)
            if self._failed_pass_count or isinstance(error, CertificateRejectedError):
                self._failed_pass_count += 1
            return error
        self._failed_pass_count = 0
        self._adopt_connection(connection)
        return None

    def _is_permanent_failure(self, error: OSError) -> bool:
        return isinstance(error, CertificateRejectedError) and self._failed_pass_count >= MIN_FAILED_PASS_COUNT

    async def _follow_redirect(self, current_pong: wire.Response, endpoint: str) -> None:
        try:
            async with asyncio.timeout(NAMED_REDIRECT_TIMEOUT if endpoint else None):
                connection = await self._open_connection(endpoint)
        except OSError:
            return  # The gateway repeats the event later.
        pong = connection.first_pong
        # Sessions belong to an identity, so a move to an agent with another would end them.
        is_foreign_agent = not connection.address.port and pong.identity_hash != current_pong.identity_hash
        if pong.gateway_degraded or is_foreign_agent or (endpoint and pong.message != self.region):
            connection.close()
        else:
            self._adopt_connection(connection)

    def _retire_connection(self, connection: Connection) -> None:
        self._replaced_connections.remove(connection)
        self._standby.offer(connection)

    def _detach_connection(self) -> Connection | None:
        connection, self._connection = self._connection, None
        if connection:
            connection.on_response = connection.on_state_change = None
        return connection

    def _adopt_connection(self, connection: Connection) -> None:
        if previous := self._detach_connection():
            self._replaced_connections.add(previous)
            self._channel.loop.call_later(OVERLAP_DURATION, self._retire_connection, previous)
        address = self._last_address = connection.address
        self._connection = connection
        self._standby.review(connection)
        self.region = connection.first_pong.message
        connection.on_response, connection.on_state_change = self._handle_response, self._handle_state_change
        connection.has_ready_standby = self._standby.has_ready_connection
        if address.port:
            host = wire.Host(
                id=self._host_id, dialed_address="" if self._config.only_listed_endpoints else str(address)
            )
            connection.send_request(wire.Request(id=PING_ID, operation=wire.OPERATION_DESCRIBE_HOST, host=host))
            if self._agents and connection.first_pong.identity_hash:
                self._channel.loop.call_later(AGENT_RETRY_INTERVAL, self._retry_agent, connection)
        process = None if address.port else read_process_name()
        self._channel.set_connected(connection.send_request, process, connection.first_pong)
        if connection.close_cause or connection.is_suspect:  # A degraded connection has waited for the pass to end.
            self._channel.loop.call_soon(connection.handle_liveness_change)


async def _back_off(delay: float) -> float:
    """Sleeps, and returns the next delay."""
    await asyncio.sleep(add_jitter(delay))
    return min(2 * delay, MAX_REDIAL_DELAY)
