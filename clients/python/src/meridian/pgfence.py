"""Fences PostgreSQL transactions on psycopg 3, with the table meridian.meridian_fence of the Go and Java fences."""

import contextlib
from collections.abc import Iterator
from importlib import resources
from typing import Any

import psycopg
from psycopg import AsyncConnection, Connection
from psycopg.pq import PipelineStatus, TransactionStatus
from psycopg.rows import tuple_row

from meridian._claim import Claim, ClaimSource, parse_claim
from meridian.errors import FailedPreconditionError, InvalidArgumentError, StaleTokenError, UnavailableError


def _read_statement(name: str) -> str:
    return (resources.files("meridian") / "_sql" / f"{name}.sql").read_text(encoding="utf-8")


SCHEMA = _read_statement("schema")
"""The statement that create_table runs, for use in a migration tool."""

_RAISE_MARK = _read_statement("raise_mark")
_RAISE_MODE_MARKS = _read_statement("raise_mode_marks")
_READ_COMMITTED = "SET TRANSACTION ISOLATION LEVEL READ COMMITTED"
_REQUIRE_REPLICATION = "SET LOCAL synchronous_commit = remote_apply; SET LOCAL client_min_messages = warning"
# After a rollback, the caller's next statement would start a transaction that is not fenced. So these leave an
# aborted transaction, without a savepoint from which it could continue.
_ABORT_STATEMENTS = ("ROLLBACK AND CHAIN", "DO $$ BEGIN RAISE 'the fencing check has failed'; END $$")


def check_token(connection: Connection[Any], lock: str, token: int | ClaimSource) -> None:
    """Fences the connection's transaction. Call it first in the transaction; inside a savepoint it fails.

    It waits for other fenced transactions on lock, raises the mark to token, and blocks other holders until the
    transaction ends. If token is below the mark, it raises StaleTokenError. After any error the transaction can only
    be rolled back.

    token is a grant or a Claim of any mode, or the token of an exclusive grant. Once advance_mark has committed a
    shared grant or a permit, its transactions wait for and block only those of conflicting grants.
    """
    with psycopg.RawCursor(connection, row_factory=tuple_row) as cursor:
        try:
            _sync_pipeline(connection)
            claim = parse_claim(token)
            _check_arguments(connection, lock)
            with _explain_missing_table():
                # A pooler in transaction mode would share prepared statements among clients.
                row = next(cursor.execute(*_build_query(lock, claim), prepare=False))
            _compare_token(lock, claim.token, *row)
        except BaseException:
            with contextlib.suppress(psycopg.Error):
                _sync_pipeline(connection)
            with contextlib.suppress(psycopg.Error):
                try:
                    for abort_statement in _list_abort_statements(connection):
                        cursor.execute(abort_statement, prepare=False)
                finally:
                    _sync_pipeline(connection)
            raise


async def check_token_async(connection: AsyncConnection[Any], lock: str, token: int | ClaimSource) -> None:
    """Like check_token."""
    async with psycopg.AsyncRawCursor(connection, row_factory=tuple_row) as cursor:
        try:
            await _sync_pipeline_async(connection)
            claim = parse_claim(token)
            _check_arguments(connection, lock)
            with _explain_missing_table():
                row = await anext(await cursor.execute(*_build_query(lock, claim), prepare=False))
            _compare_token(lock, claim.token, *row)
        except BaseException:
            with contextlib.suppress(psycopg.Error):
                await _sync_pipeline_async(connection)
            with contextlib.suppress(psycopg.Error):
                try:
                    for abort_statement in _list_abort_statements(connection):
                        await cursor.execute(abort_statement, prepare=False)
                finally:
                    await _sync_pipeline_async(connection)
            raise


def advance_mark(connection: Connection[Any], lock: str, token: int | ClaimSource) -> None:
    """Commits check_token in a transaction of its own, and waits until the synchronous standbys have applied it.

    Afterwards no fenced transaction of an earlier conflicting grant can commit. A new holder calls it before any read
    that is not part of a fenced transaction that commits. After an error other than StaleTokenError, call it
    again.
    """
    _require_idle(connection)
    with _reject_warnings(connection), connection.transaction():
        connection.execute(f"{_READ_COMMITTED}; {_REQUIRE_REPLICATION}", prepare=False)
        check_token(connection, lock, token)


async def advance_mark_async(connection: AsyncConnection[Any], lock: str, token: int | ClaimSource) -> None:
    """Like advance_mark."""
    _require_idle(connection)
    with _reject_warnings(connection):
        async with connection.transaction():
            await connection.execute(f"{_READ_COMMITTED}; {_REQUIRE_REPLICATION}", prepare=False)
            await check_token_async(connection, lock, token)


def create_table(connection: Connection[Any]) -> None:
    """Creates the table meridian.meridian_fence and its schema, unless they exist. Concurrent calls are safe.

    It fails if either belongs to a role other than the caller, the database's owner or a superuser. It also fails while
    the marks of version 0.6.0 or older may be in another schema; the error has the statement that moves them.
    """
    _require_idle(connection)
    with connection.transaction():
        connection.execute(f"{_READ_COMMITTED}; {SCHEMA}", prepare=False)


async def create_table_async(connection: AsyncConnection[Any]) -> None:
    """Like create_table."""
    _require_idle(connection)
    async with connection.transaction():
        await connection.execute(f"{_READ_COMMITTED}; {SCHEMA}", prepare=False)


def _sync_pipeline(connection: Connection[Any]) -> None:
    """Until a pipeline is synced, its transaction status is unknown, and it skips every statement after an error."""
    if connection.info.pipeline_status != PipelineStatus.OFF:
        with connection.pipeline():
            pass


async def _sync_pipeline_async(connection: AsyncConnection[Any]) -> None:
    if connection.info.pipeline_status != PipelineStatus.OFF:
        async with connection.pipeline():
            pass


def _list_abort_statements(connection: psycopg.BaseConnection[Any]) -> tuple[str, ...]:
    """Returns one string, which no interruption can divide, unless a pipeline forbids that."""
    is_pipelined = connection.info.pipeline_status != PipelineStatus.OFF
    return _ABORT_STATEMENTS if is_pipelined else ("; ".join(_ABORT_STATEMENTS),)


def _require_idle(connection: psycopg.BaseConnection[Any]) -> None:
    if connection.info.transaction_status not in (TransactionStatus.IDLE, TransactionStatus.UNKNOWN):
        raise InvalidArgumentError("connection must not be in a transaction, because the call commits its own")


def _build_query(lock: str, claim: Claim) -> tuple[str, tuple[str | int, ...]]:
    if claim.shared or claim.permits:
        return _RAISE_MODE_MARKS, (lock, claim.token, claim.permits, claim.slot)
    return _RAISE_MARK, (lock, claim.token)


def _check_arguments(connection: psycopg.BaseConnection[Any], lock: str) -> None:
    _check_lock_name(lock)
    status = connection.info.transaction_status
    if connection.autocommit and status in (TransactionStatus.IDLE, TransactionStatus.ACTIVE):
        raise InvalidArgumentError("a connection with autocommit must be inside connection.transaction()")
    # PostgreSQL converts no text if either side has SQL_ASCII, so both must then take the name as UTF-8.
    client, server = connection.info.encoding, connection.info.parameter_status("server_encoding")
    is_unconverted = not lock.isascii() and (client == "ascii" or server == "SQL_ASCII")
    if is_unconverted and (client not in ("ascii", "utf-8") or server not in ("SQL_ASCII", "UTF8")):
        raise InvalidArgumentError(f"client_encoding ({client}) must be UTF8 for {lock!r} in a {server} database")


def _check_lock_name(lock: object) -> None:
    """PostgreSQL would convert another type, such as bytes, to the name of another lock."""
    if not isinstance(lock, str) or not lock:
        raise InvalidArgumentError(f"lock ({lock!r}) must be a non-empty str")


@contextlib.contextmanager
def _explain_missing_table() -> Iterator[None]:
    try:
        yield
    except (psycopg.errors.UndefinedTable, psycopg.errors.InvalidSchemaName, psycopg.errors.UndefinedFunction) as error:
        raise FailedPreconditionError(
            "table meridian.meridian_fence is missing or outdated; call create_table as its owner, "
            "who needs the privilege CREATE on schema meridian"
        ) from error


def _compare_token(lock: str, token: int, mark: int, is_in_savepoint: bool, rejection: str | None) -> None:
    if is_in_savepoint:
        raise InvalidArgumentError("connection must not be inside a savepoint, whose rollback would undo the check")
    if rejection is not None:
        raise FailedPreconditionError(rejection)
    if token < mark:
        raise StaleTokenError(f"token {token} for lock {lock!r} is below the high-water mark {mark}")


@contextlib.contextmanager
def _reject_warnings(connection: psycopg.BaseConnection[Any]) -> Iterator[None]:
    """If the wait for replication is canceled, PostgreSQL reports a successful commit with a warning."""
    warnings = []

    def record_notice(notice: psycopg.errors.Diagnostic) -> None:
        if notice.severity_nonlocalized == "WARNING":
            warnings.append(notice.message_primary)

    connection.add_notice_handler(record_notice)
    try:
        yield
    finally:
        connection.remove_notice_handler(record_notice)
    if warnings:
        raise UnavailableError(f"the commit may not be replicated: {warnings[0]}")
