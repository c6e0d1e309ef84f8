"""Executes the lines of test/conformance/fence_test.go on the database at 127.0.0.1:PORT: fence_driver.py MODE PORT."""

import asyncio
import json
import sys
from typing import Any

import psycopg

from meridian import Claim, MeridianError, pgfence


def check_in_pipeline(connection: psycopg.Connection[Any], lock: str, token: int) -> None:
    with connection.pipeline():
        connection.execute("SELECT pg_sleep(0.1)")
        pgfence.check_token(connection, lock, token)


async def check_in_pipeline_async(connection: psycopg.AsyncConnection[Any], lock: str, token: int) -> None:
    async with connection.pipeline():
        await connection.execute("SELECT pg_sleep(0.1)")
        await pgfence.check_token_async(connection, lock, token)


async def serve_lines(port: str, is_async: bool, encoding: str) -> None:
    url = f"postgres://postgres@127.0.0.1:{port}/postgres?sslmode=disable&client_encoding={encoding}"
    # An application's own row factory must not affect the fence.
    options: dict[str, Any] = {"row_factory": psycopg.rows.dict_row}
    connection: Any = (psycopg.AsyncConnection if is_async else psycopg.Connection).connect(url, **options)
    if is_async:
        connection = await connection
    functions = {"create": "create_table", "check": "check_token", "advance": "advance_mark"}
    for line in sys.stdin:
        match line.split():
            case ["autocommit"]:
                function, arguments = connection.set_autocommit, list[object]([True])
            case ["pipeline", lock, token]:
                function = check_in_pipeline_async if is_async else check_in_pipeline
                arguments = [connection, lock, int(token)]
            case [operation, *rest] if operation in functions:
                function = getattr(pgfence, functions[operation] + "_async" * is_async)
                values = [json.loads(word) for word in rest[1:]]
                arguments = [connection, *rest[:1], *([Claim(*values)] if len(values) > 1 else values)]
            case _:
                function, arguments = connection.execute, [line]
        try:
            await function(*arguments) if is_async else function(*arguments)
            print("OK", flush=True)
        except MeridianError as error:
            print(error.code, flush=True)
        except psycopg.Error as error:
            print(error.sqlstate, flush=True)


if __name__ == "__main__":
    asyncio.run(serve_lines(sys.argv[2], sys.argv[1] == "asyncio", "SQL_ASCII" if sys.argv[1] == "ascii" else "UTF8"))
