"""What a client reports to the listeners of Client.add_listener."""

from collections.abc import Callable
from typing import Literal, NamedTuple

from meridian.errors import MeridianError

EventKind = Literal["acquisition", "release", "loss", "renewal", "reconnection", "overflow"]


class ClientEvent(NamedTuple):
    """Fields that do not apply to the kind are empty. Later releases may add kinds, which a listener must ignore.

    acquisition: duration is the wait. outcome is "granted", "canceled" (also for a timeout), or the error's code in
    lower case.
    release: duration is the hold time. outcome is "released" or "closed".
    loss: duration is the hold time. outcome is "deadline" if no renewal arrived in time, and otherwise "revoked".
    renewal: sessions in namespace are due for renewal. duration is their lowest remaining validity.
    reconnection: a new connection has replaced the previous one.
    overflow: the listener has missed dropped_count events, because it was too slow.
    """

    kind: EventKind
    time: float
    """When the event happened, and so the end of a wait or hold, as from time.time()."""
    duration: float = 0.0
    namespace: str = ""
    outcome: str = ""
    error: MeridianError | None = None
    paths: tuple[str, ...] = ()
    token: int = 0
    dropped_count: int = 0


ClientListener = Callable[[ClientEvent], object]
