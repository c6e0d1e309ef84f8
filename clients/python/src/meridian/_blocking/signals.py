"""Detection of a running signal handler, for which Python has no call."""

import gc
import inspect
import sys
import threading
import traceback
from types import FrameType


def is_in_signal_handler() -> bool:
    """Returns whether the interpreter has interrupted a caller, and passed that frame to a handler.

    A handler can replace itself and rebind its parameters, but CPython keeps the tuple (number, frame) until it
    returns. The search for that tuple visits the whole heap. A handler runs on the main thread, or in any greenlet.
    """
    frames = [frame for frame, _ in traceback.walk_stack(sys._getframe(1))]
    if any(map(_has_caller_as_argument, frames)):
        return True
    if threading.get_ident() != threading.main_thread().ident and not is_in_green_thread():
        return False
    pairs = [each for each in gc.get_referrers(*frames) if type(each) is tuple and len(each) == 2]
    # Only the interpreter refers to its tuple. A traceback can keep the copy of a handler that has raised an exception.
    for pair in pairs:  # noqa: SIM110 (A generator would refer to pair.)
        if type(pair[0]) is int and gc.get_referrers(pair) == [pairs]:
            return True
    return False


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


def _has_caller_as_argument(frame: FrameType) -> bool:
    if not frame.f_back or (frame.f_code.co_argcount < 2 and not frame.f_code.co_flags & inspect.CO_VARARGS):
        return False
    names, variadic_name, _, values = inspect.getargvalues(frame)
    variadic = values.get(variadic_name or "")
    arguments = [*map(values.get, names), *(variadic if isinstance(variadic, tuple) else ())]
    return any(argument is frame.f_back for argument in arguments)
