"""Running code that may block, outside the event loop."""

import asyncio
import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

Result = TypeVar("Result")


def start_thread(name: str, function: Callable[[], Result]) -> asyncio.Future[Result | BaseException]:
    """Calls function on a new thread, because the application may have filled the event loop's executor.

    An exception becomes the future's result, because set_exception rejects StopIteration and converts other types.
    """
    outcome: Future[Result | BaseException] = Future()
    outcome.set_running_or_notify_cancel()

    def call_function() -> None:
        try:
            outcome.set_result(function())
        except BaseException as error:
            outcome.set_result(error)

    try:
        threading.Thread(target=call_function, name=name, daemon=True).start()
    except RuntimeError as error:  # The process is at its thread limit.
        outcome.set_result(error)
    return asyncio.wrap_future(outcome)
