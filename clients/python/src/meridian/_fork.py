"""What a forked child inherits from its parent's clients."""

import os
import weakref
from typing import Protocol

from meridian.errors import ClosedError


class ForkListener(Protocol):
    def handle_fork(self) -> None:
        """Runs in the child, before fork returns."""


fork_listeners: weakref.WeakSet[ForkListener] = weakref.WeakSet()
_fork_depth = 0


class ForkDetector:
    """Compares the current process with the one that created the object, without a system call."""

    def __init__(self) -> None:
        self._fork_depth = _fork_depth

    @property
    def is_in_child(self) -> bool:
        return self._fork_depth != _fork_depth


def create_fork_error() -> ClosedError:
    return ClosedError("the client belongs to the parent process; connect again after a fork")


def _record_fork() -> None:
    global _fork_depth
    _fork_depth += 1
    while fork_listeners:
        fork_listeners.pop().handle_fork()


os.register_at_fork(after_in_child=_record_fork)
