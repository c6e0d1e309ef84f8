"""Endpoints as addresses, in the order of host affinity."""

import asyncio
import contextlib
import hashlib
import ipaddress
import socket
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from typing import NamedTuple

from meridian._threads import start_thread
from meridian.config import Config, parse_endpoint
from meridian.errors import MeridianError

REFRESH_TIMEOUT = 0.05
"""How long a pass waits for lookups before it starts with the addresses that are known."""

Lookup = asyncio.Future[list[str] | BaseException]


@dataclass(frozen=True)
class Address:
    """A gateway's IP address and port, or the path of a host agent's socket and None."""

    host: str
    port: int | None
    endpoint: str = field(compare=False)

    def __str__(self) -> str:
        if self.port is None:
            return f"unix:{self.host}"
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class AddressList(NamedTuple):
    addresses: list[Address]
    """In dialing order."""
    lookup_failures: list[str]
    """Those of the endpoints that have no address."""
    pending_lookups: list[Lookup]


class AddressResolver:
    """Resolves endpoints. It keeps the last results, so that an outage of DNS does not prevent a failover."""

    def __init__(self, config: Config, host_id: str) -> None:
        self._lookup_host = config.lookup_host or _look_up_system_host
        self._host_id = host_id
        self._addresses_by_endpoint: dict[str, list[Address]] = {}
        self._failures_by_endpoint: dict[str, str] = {}
        self._pending_lookups: dict[str, Lookup] = {}

    async def refresh_addresses(self, endpoints: Sequence[str]) -> None:
        """Starts a lookup for each name that has none in progress, and waits for those for up to REFRESH_TIMEOUT.

        They continue, or a DNS server that is always slower could never change the addresses.
        """
        if lookups := [lookup for endpoint in endpoints if (lookup := self._resolve_endpoint(endpoint))]:
            await asyncio.wait(lookups, timeout=REFRESH_TIMEOUT)

    def list_addresses(self, endpoints: Sequence[str], last_addresses: Sequence[Address | None]) -> AddressList:
        def get_sort_key(address: Address) -> tuple[bool, int, bytes]:
            # Host agents precede all gateways, because only they release locks on exit.
            rank = last_addresses.index(address) if address in last_addresses else -1
            return address.port is not None, rank, hashlib.sha256(f"{self._host_id} {address}".encode()).digest()

        addresses = {address for endpoint in endpoints for address in self._addresses_by_endpoint.get(endpoint, [])}
        failures = [
            f"{endpoint}: {self._failures_by_endpoint.get(endpoint, 'the lookup has not finished')}"
            for endpoint in endpoints
            if endpoint not in self._addresses_by_endpoint
        ]
        lookups = [lookup for endpoint in endpoints if (lookup := self._pending_lookups.get(endpoint))]
        return AddressList(sorted(addresses, key=get_sort_key), failures, lookups)

    def _resolve_endpoint(self, endpoint: str) -> Lookup | None:
        """Returns the lookup that it has started, if any."""
        try:
            host, port = parse_endpoint(endpoint)
        except MeridianError as error:  # A redirect has named it.
            self._failures_by_endpoint[endpoint] = str(error)
            return None
        with contextlib.suppress(ValueError):
            target = host if port is None else str(ipaddress.ip_address(host))
            self._addresses_by_endpoint[endpoint] = [Address(target, port, endpoint)]
            return None
        if endpoint in self._pending_lookups:
            return None
        lookup = self._pending_lookups[endpoint] = start_thread("meridian-lookup", partial(self._look_up_ips, host))
        lookup.add_done_callback(partial(self._finish_lookup, endpoint, port))
        return lookup

    def _finish_lookup(self, endpoint: str, port: int | None, lookup: Lookup) -> None:
        del self._pending_lookups[endpoint]
        if (outcome := lookup.result()) and isinstance(outcome, list):
            self._addresses_by_endpoint[endpoint] = [Address(ip, port, endpoint) for ip in outcome]
        else:
            self._failures_by_endpoint[endpoint] = str(outcome or "no address was found")

    def _look_up_ips(self, host: str) -> list[str]:
        return [str(ipaddress.ip_address(ip)) for ip in self._lookup_host(host)]


def _look_up_system_host(host: str) -> list[str]:
    return [str(address[0]) for *_, address in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
