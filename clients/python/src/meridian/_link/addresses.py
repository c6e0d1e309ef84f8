"""Endpoints as addresses, in the order of host affinity."""

import asyncio
import contextlib
import hashlib
import ipaddress
import socket
from collections.abc import Sequence
from typing import NamedTuple

from meridian._threads import start_thread
from meridian.config import Config, parse_endpoint

LOOKUP_TIMEOUT = 5.0
REFRESH_TIMEOUT = 0.2
"""Bounds the lookup of a name whose previous addresses can be used instead."""


class Address(NamedTuple):
    """A gateway's IP address and port, or the path of a host agent's socket and None."""

    host: str
    port: int | None

    def __str__(self) -> str:
        if self.port is None:
            return f"unix:{self.host}"
        return f"[{self.host}]:{self.port}" if ":" in self.host else f"{self.host}:{self.port}"


class AddressResolver:
    """Resolves endpoints. It keeps the last results, so that an outage of DNS does not prevent a failover."""

    def __init__(self, config: Config, host_id: str) -> None:
        self.last_connected: Address | None = None
        self._lookup_host = config.lookup_host or _look_up_system_host
        self._host_id = host_id
        self._ips_by_host: dict[str, list[str]] = {}
        # A lookup outlasts its timeout, or a DNS server that is always slower could never change the addresses.
        self._pending_lookups: dict[str, asyncio.Future[list[str] | BaseException]] = {}

    async def list_addresses(self, endpoints: Sequence[str]) -> tuple[list[Address], list[str]]:
        """Returns the addresses in dialing order, and the causes of failed lookups."""
        addresses: set[Address] = set()
        failures = []
        outcomes = await asyncio.gather(*map(self._resolve_endpoint, endpoints), return_exceptions=True)
        for endpoint, outcome in zip(endpoints, outcomes, strict=True):
            if isinstance(outcome, BaseException):
                failures.append(f"{endpoint}: {outcome}")
            else:
                addresses.update(outcome)
        return sorted(addresses, key=self._get_sort_key), failures

    def _get_sort_key(self, address: Address) -> tuple[bool, bool, bytes]:
        # Host agents precede all gateways, because only they release locks on exit.
        digest = hashlib.sha256(f"{self._host_id} {address}".encode()).digest()
        return address.port is not None, address == self.last_connected, digest

    async def _resolve_endpoint(self, endpoint: str) -> list[Address]:
        host, port = parse_endpoint(endpoint)
        if port is None:
            return [Address(host, None)]
        with contextlib.suppress(ValueError):
            return [Address(str(ipaddress.ip_address(host)), port)]
        if host not in self._pending_lookups:
            self._pending_lookups[host] = start_thread("meridian-lookup", lambda: self._look_up_ips(host))
        lookup = self._pending_lookups[host]
        await asyncio.wait([lookup], timeout=REFRESH_TIMEOUT if host in self._ips_by_host else LOOKUP_TIMEOUT)
        outcome = self._pending_lookups.pop(host, lookup).result() if lookup.done() else []
        if outcome and isinstance(outcome, list):
            self._ips_by_host[host] = outcome
        if host not in self._ips_by_host:
            raise OSError(outcome or f"no address was found within {LOOKUP_TIMEOUT} s")
        return [Address(ip, port) for ip in self._ips_by_host[host]]

    def _look_up_ips(self, host: str) -> list[str]:
        return [str(ipaddress.ip_address(ip)) for ip in self._lookup_host(host)]


def _look_up_system_host(host: str) -> list[str]:
    return [str(address[0]) for *_, address in socket.getaddrinfo(host, None, type=socket.SOCK_STREAM)]
