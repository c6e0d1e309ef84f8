"""Logging from an event loop that renews locks. The application's log handlers may block, so a thread calls them."""

import atexit
import contextlib
import logging
import os
import threading
from collections import deque

MAX_QUEUED_RECORDS = 16_384
"""Beyond this number, the oldest record is dropped."""
EXIT_TIMEOUT = 1.0

_logger = logging.getLogger("meridian")
_records: deque[tuple[str, tuple[object, ...], BaseException | None]] = deque(maxlen=MAX_QUEUED_RECORDS)
_writer_lock = threading.Lock()
"""Held while the thread exists."""


def log_error(message: str, *arguments: object, error: BaseException | None) -> None:
    _records.append((message, arguments, error))
    _start_writer()


def _start_writer() -> None:
    if _records and _writer_lock.acquire(blocking=False):
        try:
            threading.Thread(target=_write_records, name="meridian-log", daemon=True).start()
        except RuntimeError:  # At the thread limit, the records stay queued until the next one.
            _writer_lock.release()


def _write_records() -> None:
    try:
        while _records:
            message, arguments, error = _records.popleft()
            _logger.error(message, *arguments, exc_info=error)
    finally:
        _writer_lock.release()
        _start_writer()


@atexit.register
def _wait_for_writer() -> None:
    if _writer_lock.acquire(timeout=EXIT_TIMEOUT):
        _writer_lock.release()


def _reset_after_fork() -> None:
    _records.clear()
    with contextlib.suppress(RuntimeError):
        _writer_lock.release()


os.register_at_fork(after_in_child=_reset_after_fork)
