"""Fences Lua scripts on Redis and Valkey, with the same marks as the Go, Java and TypeScript fences."""

import contextlib
from collections.abc import Iterator, Mapping, Sequence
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
# These are special values of the argument sync_settings of _CHECK_SCRIPT.
_UNKNOWN_SETTINGS, _MARK_LOSS_SETTINGS = "unknown", "allow-mark-loss"

Argument = str | bytes | int | float


class ScriptClient(Protocol):
    """A client of redis-py or valkey-py. The functions whose names end in _async take an asyncio client."""

    def eval(self, script: str, key_count: int, /, *keys_and_arguments: Any) -> Any: ...

    def config_get(self, pattern: str, /) -> Any: ...


class _UnknownSettingsError(Exception):
    """The script has changed nothing, and must be repeated with the server's settings."""


def run_script(
    client: ScriptClient,
    locks: str | Sequence[str],
    token: int | ClaimSource,
    script: str,
    keys: Sequence[str | bytes] = (),
    arguments: Sequence[Argument] = (),
    *,
    allow_mark_loss: bool = False,
) -> Any:
    """Raises the marks of locks to token and runs script, as one atomic step, and returns the script's result.

    If token is below one of the marks, it changes nothing and raises StaleTokenError. script is Lua source without a
    shebang line, and finds keys in KEYS and arguments in ARGV. The marks stay raised if it fails.

    token is a grant or a Claim of any mode, or the token of an exclusive grant.

    It raises FailedPreconditionError if the server can lose marks in a crash, a failover or a flush. With
    allow_mark_loss it accepts that server, and after such a loss a stale holder passes until its successor calls again.
    """
    command = _build_command(locks, token, script, keys, arguments)
    with contextlib.suppress(_UnknownSettingsError), _convert_rejection():
        return client.eval(*command, _MARK_LOSS_SETTINGS if allow_mark_loss else _UNKNOWN_SETTINGS)
    with _explain_unreadable_settings():
        settings = _request_sync_settings(client, command)
    with _convert_rejection():
        return client.eval(*command, _format_settings(settings))


async def run_script_async(
    client: ScriptClient,
    locks: str | Sequence[str],
    token: int | ClaimSource,
    script: str,
    keys: Sequence[str | bytes] = (),
    arguments: Sequence[Argument] = (),
    *,
    allow_mark_loss: bool = False,
) -> Any:
    """Like run_script."""
    command = _build_command(locks, token, script, keys, arguments)
    with contextlib.suppress(_UnknownSettingsError), _convert_rejection():
        return await client.eval(*command, _MARK_LOSS_SETTINGS if allow_mark_loss else _UNKNOWN_SETTINGS)
    with _explain_unreadable_settings():
        settings = await _request_sync_settings(client, command)
    with _convert_rejection():
        return await client.eval(*command, _format_settings(settings))


def advance_mark(
    client: ScriptClient, locks: str | Sequence[str], token: int | ClaimSource, *, allow_mark_loss: bool = False
) -> None:
    """Raises the marks of locks to token, or raises StaleTokenError.

    Afterwards no fenced script of an earlier conflicting grant runs. A new holder calls it before its first read.
    """
    _require_execution(run_script(client, locks, token, _ADVANCE_SCRIPT, allow_mark_loss=allow_mark_loss))


async def advance_mark_async(
    client: ScriptClient, locks: str | Sequence[str], token: int | ClaimSource, *, allow_mark_loss: bool = False
) -> None:
    """Like advance_mark."""
    _require_execution(await run_script_async(client, locks, token, _ADVANCE_SCRIPT, allow_mark_loss=allow_mark_loss))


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


def _request_sync_settings(client: Any, command: tuple[Any, ...]) -> Any:
    """In a cluster, this asks the primary that has the last key of command."""
    options = {}
    if hasattr(client, "get_node_from_key"):
        key_count = command[1]
        options["target_nodes"] = client.get_node_from_key(command[1 + key_count])
    return client.config_get("*appendfsync*", **options)


def _format_settings(settings: Mapping[str, str]) -> str:
    return " ".join(f"{name} {value}" for name, value in settings.items())


@contextlib.contextmanager
def _explain_unreadable_settings() -> Iterator[None]:
    try:
        yield
    except Exception as error:
        error.add_note("The fence reads appendfsync with CONFIG GET, which only allow_mark_loss omits.")
        raise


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
        if code == "MERIDIAN_UNKNOWN_SETTINGS":
            raise _UnknownSettingsError from error
        if code in _ERROR_TYPES:
            raise _ERROR_TYPES[code](detail) from error
        raise
