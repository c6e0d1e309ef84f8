"""Conversions between the arguments and results of calls and the protocol's messages.

The gateway validates every request. The checks here cover only what it could not answer: a value that cannot be
encoded, or that is large enough to cost the connection. They also cover the names of an acquisition, whose CANCEL
would be rejected and repeated indefinitely.
"""

import math
import re
from collections.abc import Sequence
from numbers import Integral
from typing import NamedTuple

from meridian._generated import wire_pb2 as wire
from meridian.errors import InvalidArgumentError, MeridianError

MAX_NAMESPACE_SIZE = 63
MAX_NAME_SIZE = 512
MAX_LABEL_SIZE = 128
MAX_VALUE_SIZE = 4096
MAX_LOCKS_PER_ACQUISITION = 32
MAX_MIN_HOLD = 86_400
MAX_PERMITS = 10_000
MAX_TOKEN = 2**63 - 1

_CONTROL_CHARACTER = re.compile(r"[\x00-\x1f\x7f-\x9f]")
_ERRORS_BY_STATUS = {
    status: error_type
    for error_type in MeridianError.__subclasses__()
    for name, status in wire.Status.items()
    if name == f"STATUS_{error_type.code}"
}


class LockNames(NamedTuple):
    """One or more locks of a namespace."""

    namespace: str
    name: str
    additional_names: Sequence[str] = ()


class Mode(NamedTuple):
    """The mode of a grant, as in a request."""

    shared: bool = False
    permits: int = 0


EXCLUSIVE = Mode()


def parse_mode(shared: bool, permits: int | None) -> Mode:
    if permits is None:
        return Mode(shared=True) if shared else EXCLUSIVE
    if shared:
        raise InvalidArgumentError(f"shared must not be set with permits ({permits})")
    return Mode(permits=parse_integer("permits", permits, 1, MAX_PERMITS))


def parse_integer(parameter: str, value: object, minimum: int, maximum: int) -> int:
    if isinstance(value, bool) or not isinstance(value, Integral):
        raise InvalidArgumentError(f"{parameter} ({value!r}) must be an int, because other types round it")
    check_range(parameter, int(value), minimum, maximum)
    return int(value)


def create_response_error(response: wire.Response) -> MeridianError:
    """Converts a response whose status is not OK."""
    return _ERRORS_BY_STATUS.get(response.status, MeridianError)(response.message, response.retry_after_ms / 1000)


def get_error_reason(response: wire.Response) -> wire.ErrorReason:
    """Reads the message only for a server of release 0.6.0, which sets no reason."""
    if response.reason:
        return response.reason
    if response.status == wire.STATUS_PERMISSION_DENIED and "was opened by another identity" in response.message:
        return wire.ERROR_REASON_FOREIGN_SESSION
    if response.status == wire.STATUS_INVALID_ARGUMENT and "exceeds the delegation duration" in response.message:
        return wire.ERROR_REASON_TTL_TOO_LONG
    return wire.ERROR_REASON_UNSPECIFIED


def encode_min_hold(min_hold: float) -> int:
    """Converts seconds to Request.min_hold_ms."""
    check_range("min_hold in seconds", min_hold, 0, MAX_MIN_HOLD)
    return math.ceil(min_hold * 1000)


def check_range(parameter: str, value: float, minimum: float, maximum: float) -> None:
    if not minimum <= value <= maximum:
        raise InvalidArgumentError(f"{parameter} ({value}) must be from {minimum} to {maximum}")


def check_text(parameter: str, text: str, max_size: int) -> str:
    check_range(f"{parameter} size in bytes", len(_encode_text(parameter, text)), 0, max_size)
    return text


def _encode_text(parameter: str, text: str) -> bytes:
    try:
        return text.encode()
    except UnicodeEncodeError as error:
        raise InvalidArgumentError(f"{parameter} must be valid Unicode: {error}") from None


def encode_value(value: str | bytes) -> bytes:
    encoded = _encode_text("value", value) if isinstance(value, str) else bytes(memoryview(value))
    check_range("value size in bytes", len(encoded), 0, MAX_VALUE_SIZE)
    return encoded


def parse_path(path: str) -> LockNames:
    """Splits "namespace/name" at its first slash."""
    namespace, slash, name = path.partition("/")
    if not slash:
        raise InvalidArgumentError(f"path {path[:80]!r} must have the form NAMESPACE/NAME")
    return LockNames(check_text("namespace", namespace, MAX_NAMESPACE_SIZE), check_text("name", name, MAX_NAME_SIZE))


def parse_paths(paths: str | Sequence[str]) -> LockNames:
    """Parses the paths of one acquisition, which must share a namespace."""
    paths = [paths] if isinstance(paths, str) else paths
    check_range("path count", len(paths), 1, MAX_LOCKS_PER_ACQUISITION)
    first, *others = map(parse_path, paths)
    for lock in (first, *others):
        check_name("name", lock.name)
        if lock.namespace != first.namespace:
            raise InvalidArgumentError(f"paths must share a namespace, not {first.namespace!r} and {lock.namespace!r}")
    if len(set(paths)) < len(paths):
        raise InvalidArgumentError(f"paths ({paths!r}) must be distinct")
    return first._replace(additional_names=[other.name for other in others]) if others else first


def check_name(parameter: str, name: str) -> None:
    if not name or _CONTROL_CHARACTER.search(name):
        raise InvalidArgumentError(f"{parameter} {name!r} must not be empty or contain control characters")
