"""Recognizing a finally block or an __aexit__ that a coroutine has entered without an exception.

CPython compiles each of them at least twice: once for an exception, and once for each other exit. The copies of an
await have the same source position and different exception handlers.
"""

import dis
import functools
from collections import defaultdict
from collections.abc import Sequence
from types import CodeType, FrameType

AWAIT_OPERATIONS = ("GET_AWAITABLE", "GET_ANEXT")
AEXIT_ARGUMENT = 2
"""The argument of a GET_AWAITABLE that follows a call of __aexit__."""


def is_in_cleanup_block(frames: Sequence[FrameType]) -> bool:
    """frames are those of a suspended task. The __aexit__ of a TaskGroup does not count, because it awaits work."""
    awaits_group = any(frame.f_code.co_qualname == "TaskGroup.__aexit__" for frame in frames)
    instructions = (_find_cleanup_await(frame.f_code, frame.f_lasti) for frame in frames)
    return any(instruction and not (awaits_group and instruction.arg == AEXIT_ARGUMENT) for instruction in instructions)


@functools.lru_cache(maxsize=1024)
def _find_cleanup_await(code: CodeType, offset: int) -> dis.Instruction | None:
    """Returns the instruction that starts the await at offset, if it has a copy under another exception handler."""
    bytecode = dis.Bytecode(code)
    entries = getattr(bytecode, "exception_entries", ())
    handlers: defaultdict[object, set[int | None]] = defaultdict(set)
    current = None
    for instruction in bytecode:
        if instruction.opname in AWAIT_OPERATIONS:
            handler = next((entry.target for entry in entries if entry.start <= instruction.offset < entry.end), None)
            handlers[instruction.positions, instruction.arg].add(handler)
            if instruction.offset <= offset:
                current = instruction
    return current if current and len(handlers[current.positions, current.arg]) > 1 else None
