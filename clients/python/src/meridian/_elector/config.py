"""The settings of an elector."""

from collections.abc import Collection
from dataclasses import KW_ONLY, dataclass

from meridian._core.session import DEFAULT_TTL
from meridian._wire import MAX_NAME_SIZE, check_name, check_range, check_text
from meridian.errors import InvalidArgumentError

MAX_ELECTION_COUNT = 16_384
MAX_ELECTION_LIST_SIZE = 768 << 10
MAX_WEIGHT = 1_000_000


@dataclass(frozen=True)
class ElectorConfig:
    """One instance's part in an election set. Times are in seconds."""

    set_path: str
    """The set, as "namespace/name". Election e is the lock set_path + "/" + e."""
    elections: Collection[str]
    """The elections that this instance can lead."""
    _: KW_ONLY
    label: str
    """Names this instance. It should be unique in the set, and the same after a restart."""
    value: str | bytes = b""
    """Published with each election that this instance leads."""
    weight: int = 1
    """This instance's share of the elections, relative to the others."""
    priority: int = 0
    """Only the candidates with the highest priority lead an election."""
    preferred_region: str = ""
    """Among equal priorities, instances whose gateway is in this region lead."""
    ttl: float = DEFAULT_TTL
    shutdown_timeout: float = 20.0
    """Bounds Elector.close, which awaits successors for half of it."""
    release_on_exit: bool = False
    """That of the elector's session. See Client.create_session."""
    max_handler_count: int = 1000
    """Limits the elections of an elector with a thread for each campaign. More can learn of a loss too late."""

    def __post_init__(self) -> None:
        check_range("weight", self.weight, 1, MAX_WEIGHT)
        check_range("priority", self.priority, -(2**31), 2**31 - 1)
        if not self.shutdown_timeout > 0:
            raise InvalidArgumentError(f"shutdown_timeout ({self.shutdown_timeout}) must be positive")


def sort_elections(set_name: str, elections: Collection[str], max_handler_count: int | None) -> list[str]:
    """Validates a list, so that a wrong one does not stop a running elector. Code point order is UTF-8 byte order."""
    if isinstance(elections, str):
        raise InvalidArgumentError(f"elections ({elections!r}) must be a list of names")
    names = sorted(set(elections))
    check_range("election count", len(names), 0, MAX_ELECTION_COUNT)
    if max_handler_count is not None and len(names) > max_handler_count:
        raise InvalidArgumentError(
            f"{len(names)} elections exceed max_handler_count ({max_handler_count}), so the last thread could learn "
            "of a loss after its successor has started; use an ElectionListener"
        )
    for name in names:
        check_text("an election's lock name", f"{set_name}/{name}", MAX_NAME_SIZE)
        check_name("election", name)
    check_range("election list size in bytes", len("".join(names).encode()), 0, MAX_ELECTION_LIST_SIZE)
    return names
