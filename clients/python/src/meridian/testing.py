"""A real one-node cluster for an application's tests."""

import json
import os
import subprocess
import threading
from typing import Self

from meridian.config import Config

_START_TIMEOUT = 60.0
_STOP_TIMEOUT = 30.0


class TestServer:
    """Runs `meridian test-server` from MERIDIAN_BINARY, or else from PATH. It ends with this process at the latest."""

    __test__ = False  # pytest would collect a class with this name.

    def __init__(self, *namespaces: str) -> None:
        """Returns once the server grants locks. Without namespaces it creates "test"."""
        binary = os.environ.get("MERIDIAN_BINARY") or "meridian"
        command = [binary, "test-server", "--stop-on-stdin-eof", *(f"--namespace={name}" for name in namespaces)]
        try:
            self._process = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
        except FileNotFoundError as error:
            error.add_note("Put the program meridian in PATH, or set MERIDIAN_BINARY to its path.")
            raise
        timer = threading.Timer(_START_TIMEOUT, self._process.kill)
        timer.start()
        try:
            line = self._process.stdout.readline() if self._process.stdout else b""
        finally:
            timer.cancel()
        if not line:
            self.stop()
            raise RuntimeError(f"{binary} test-server has not started; its standard error has the cause")
        description = json.loads(line)
        self.config = Config([description["endpoint"]])
        """For Client.connect."""
        self.http_url: str = description["http_url"]

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.stop()

    def stop(self) -> None:
        """Stops the server, which deletes its data."""
        with self._process:
            self._process.terminate()  # A forked child may hold the pipe open.
            try:
                self._process.wait(_STOP_TIMEOUT)
            finally:
                self._process.kill()
