"""How to reach a cluster."""

import os
import re
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import Self

from meridian.errors import InvalidArgumentError

_TLS_VARIABLES = ("MERIDIAN_CA_FILE", "MERIDIAN_CERT_FILE", "MERIDIAN_KEY_FILE")


@dataclass(frozen=True)
class TlsFiles:
    """The paths of PEM files. Each new connection reads them again."""

    ca_file: str | os.PathLike[str]
    cert_file: str | os.PathLike[str]
    key_file: str | os.PathLike[str]


@dataclass(frozen=True)
class Config:
    """The settings of a client."""

    endpoints: Sequence[str]
    """Gateways as host:port, where a host name stands for all of its addresses, or a host agent as unix:PATH."""
    tls: TlsFiles | None = None
    """None selects plaintext. A host agent needs no TLS."""
    lookup_host: Callable[[str], Sequence[str]] | None = None
    """Returns the IP addresses of a host name, and may block. None selects the system's resolver."""
    host_id: str = ""
    """Clients with one host_id prefer the same gateway. The default is MERIDIAN_HOST_ID, or identifies the machine."""
    only_listed_endpoints: bool = False
    """Prevents redirects to gateways that endpoints does not list."""

    def __post_init__(self) -> None:
        if not self.endpoints or isinstance(self.endpoints, str):
            raise InvalidArgumentError(f"endpoints ({self.endpoints!r}) must be a list of at least one endpoint")
        object.__setattr__(self, "endpoints", tuple(self.endpoints))
        for endpoint in self.endpoints:
            parse_endpoint(endpoint)

    @classmethod
    def from_environment(cls) -> Self:
        """Reads MERIDIAN_ENDPOINTS and, for TLS, MERIDIAN_CA_FILE, MERIDIAN_CERT_FILE and MERIDIAN_KEY_FILE."""
        endpoints = [part.strip() for part in os.environ.get("MERIDIAN_ENDPOINTS", "").split(",") if part.strip()]
        if not endpoints:
            raise InvalidArgumentError("MERIDIAN_ENDPOINTS must list at least one gateway as host:port")
        paths = [os.environ.get(name, "") for name in _TLS_VARIABLES]
        if any(paths) and not all(paths):
            raise InvalidArgumentError(f"{', '.join(_TLS_VARIABLES)} must be set together")
        only_listed = os.environ.get("MERIDIAN_ONLY_LISTED_ENDPOINTS", "").lower()
        if only_listed not in ("", "true", "false"):
            raise InvalidArgumentError(f"MERIDIAN_ONLY_LISTED_ENDPOINTS ({only_listed!r}) must be true or false")
        return cls(endpoints, TlsFiles(*paths) if all(paths) else None, only_listed_endpoints=only_listed == "true")


def parse_endpoint(endpoint: str) -> tuple[str, int | None]:
    """Returns the host and port of a gateway, or the path of a host agent's socket and None."""
    if match := re.fullmatch(r"unix:(.+)", endpoint):
        return match[1], None
    match = re.fullmatch(r"(?:\[(.+)\]|([^:]+)):([0-9]{1,5})", endpoint)
    if not match or not 0 < int(match[3]) < 2**16:
        raise InvalidArgumentError(f"endpoint {endpoint!r} must be unix:PATH, or host:port with a port from 1 to 65535")
    return match[1] or match[2], int(match[3])
