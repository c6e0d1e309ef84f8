"""Fences Lua scripts on Redis and Valkey, with the same marks as the Go, Java and TypeScript fences."""

import contextlib
from collections.abc import Iterator, Sequence
from importlib import resources
from typing import Any, Protocol

from meridian._claim import ClaimSource, parse_claim
from meridian.errors import FailedPreconditionError, InvalidArgumentError, StaleTokenError

_CHECK_SCRIPT = (resources.files("meridian") / "_lua" / "fence.lua").read_text(encoding="utf-8")
_KEY_PREFIX = b"meridian:fence:"
_ERROR_TYPES = {
    f"MERIDIAN_{error_type.code}": error_type
    for error_type in (StaleTokenError, InvalidArgumentError, FailedPreconditionError)
}
_ADVANCE_SCRIPT = "return 1"

Argument = str | bytes | int | float


class ScriptClient(Protocol):
    """A client of redis-py or valkey-py. The functions whose names end in _async take an asyncio client."""

    def eval(self, script: str, key_count: int, /, *keys_and_arguments: Any) -> Any: ...


def run_script(
    client: ScriptClient,
    locks: str | Sequence[str],
    token: int | ClaimSource,
    script: str,
    keys: Sequence[str | bytes] = (),
    arguments: Sequence[Argument] = (),
) -> Any:
    """Raises the marks of locks to token and runs script, as one atomic step, and returns the script's result.

    If token is below one of the marks, it changes nothing and raises StaleTokenError. script is Lua source without a
    shebang line, and finds keys in KEYS and arguments in ARGV. The marks stay raised if it fails.

    token is a grant or a Claim of any mode, or the token of an exclusive grant.
    """
    with _convert_rejection():
        return client.eval(*_build_command(locks, token, script, keys, arguments))


async def run_script_async(
    client: ScriptClient,
    locks: str | Sequence[str],
    token: int | ClaimSource,
    script: str,
    keys: Sequence[str | bytes] = (),
    arguments: Sequence[Argument] = (),
) -> Any:
    """Like run_script."""
    with _convert_rejection():
        return await client.eval(*_build_command(locks, token, script, keys, arguments))


def advance_mark(client: ScriptClient, locks: str | Sequence[str], token: int | ClaimSource) -> None:
    """Raises the marks of locks to token, or raises StaleTokenError.

    Afterwards no fenced script of an earlier conflicting grant runs. A new holder calls it before its first read.
    """
    _require_execution(run_script(client, locks, token, _ADVANCE_SCRIPT))


async def advance_mark_async(client: ScriptClient, locks: str | Sequence[str], token: int | ClaimSource) -> None:
    """Like advance_mark."""
    _require_execution(await run_script_async(client, locks, token, _ADVANCE_SCRIPT))


def _build_command(
    locks: str | Sequence[str],
    token: int | ClaimSource,
    script: str,
    keys: Sequence[str | bytes],
    arguments: Sequence[Argument],
) -> tuple[Any, ...]:
    """Checks the types, which the library would convert."""
    claim = parse_claim(token)
    names = [locks] if isinstance(locks, str) else list(locks)
    if not all(isinstance(name, str) for name in names):
        raise InvalidArgumentError(f"locks ({locks!r}) must be a str or a sequence of str")
    if isinstance(keys, str | bytes) or isinstance(arguments, str | bytes):
        raise InvalidArgumentError(f"keys ({keys!r}) and arguments ({arguments!r}) must be lists or tuples")
    # As bytes, the key of a mark does not depend on the client's encoding.
    all_keys = [*keys, *(_KEY_PREFIX + name.encode() for name in names)]
    check_arguments = claim.token, int(claim.shared), claim.permits, claim.slot, len(names)
    return _CHECK_SCRIPT + script, len(all_keys), *all_keys, *arguments, *check_arguments


def _require_execution(result: object) -> None:
    if result != 1:
        raise InvalidArgumentError(
            f"client returned {type(result).__name__} instead of running the script; "
            "it must not be a pipeline, and an asyncio client needs advance_mark_async"
        )


@contextlib.contextmanager
def _convert_rejection() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        code, _, detail = str(error).partition(" ")
        if code in _ERROR_TYPES:
            raise _ERROR_TYPES[code](detail) from error
        raise
