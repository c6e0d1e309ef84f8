"""Detection of a running signal handler, for which Python has no call."""

import inspect
import signal
import sys
import threading
import traceback
from functools import partial
from types import CodeType, FrameType


def is_in_signal_handler() -> bool:
    """Returns whether a caller is a registered handler, or has the arguments of one.

    Either test alone would miss common handlers: some reset their signal first, and some rebind their arguments.
    The current thread proves nothing, because under gevent and eventlet a handler runs in any greenlet.
    """
    handlers = {_find_code(signal.getsignal(number)) for number in signal.valid_signals()}
    frames = (frame for frame, _ in traceback.walk_stack(sys._getframe()))
    return any(frame.f_code in handlers or _has_handler_arguments(frame) for frame in frames)


def is_in_green_thread() -> bool:
    """Returns whether gevent or eventlet has replaced threads, whose IDs are then those of greenlets."""
    greenlet = sys.modules.get("greenlet")
    return bool(greenlet and threading.get_ident() == id(greenlet.getcurrent()))


def is_in_green_hub() -> bool:
    """Returns whether the caller runs in the scheduler of gevent or eventlet, which must not wait."""
    greenlet = sys.modules.get("greenlet")
    if not greenlet:
        return False
    current, gevent_hub, eventlet_hubs = (
        greenlet.getcurrent(),
        sys.modules.get("gevent.hub"),
        sys.modules.get("eventlet.hubs"),
    )
    if gevent_hub and isinstance(current, gevent_hub.Hub):
        return True
    return bool(eventlet_hubs and current is eventlet_hubs.get_hub().greenlet)


def _find_code(handler: object) -> CodeType | None:
    while isinstance(handler, partial):
        handler = handler.func
    if callable(handler) and not inspect.isroutine(handler):
        handler = handler.__call__
    return getattr(handler, "__code__", None)


def _has_handler_arguments(frame: FrameType) -> bool:
    if not frame.f_back or (frame.f_code.co_argcount < 2 and not frame.f_code.co_flags & inspect.CO_VARARGS):
        return False
    names, variadic_name, _, values = inspect.getargvalues(frame)
    positional_names = names[: frame.f_code.co_argcount]
    if len(positional_names) >= 2 and positional_names[-1] not in values:  # The function has deleted its last argument.
        number = values.get(positional_names[-2], signal.SIGINT)
        return isinstance(number, int) and number in signal.valid_signals()
    variadic = values.get(variadic_name or "")
    arguments = [*map(values.get, names), *(variadic if isinstance(variadic, tuple) else ())]
    return any(argument is frame.f_back for argument in arguments)
