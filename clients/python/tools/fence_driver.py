"""Executes the lines of test/conformance/fence_test.go on the database at 127.0.0.1:PORT: fence_driver.py MODE PORT."""

import asyncio
import sys
from typing import Any

import psycopg

from meridian import MeridianError, pgfence


async def serve_lines(port: str, is_async: bool) -> None:
    url = f"postgres://postgres@127.0.0.1:{port}/postgres?sslmode=disable"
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
            case [operation, *rest] if operation in functions:
                function = getattr(pgfence, functions[operation] + "_async" * is_async)
                arguments = [connection, *rest[:1], *map(int, rest[1:])]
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
    asyncio.run(serve_lines(sys.argv[2], sys.argv[1] == "asyncio"))
