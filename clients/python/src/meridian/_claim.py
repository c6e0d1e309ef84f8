"""The argument of the fences."""

from dataclasses import dataclass
from typing import Any, Protocol

from meridian._wire import MAX_PERMITS, MAX_TOKEN, parse_integer
from meridian.errors import InvalidArgumentError


@dataclass(frozen=True, slots=True)
class Claim:
    """What a holder presents to a resource: the token and the mode of its grant. The fences also take the grant itself.

    Two claims conflict unless both are shared, or both are permits with the same permits and different slots. A fence
    rejects a claim exactly if it has accepted a conflicting one with a higher token.
    """

    token: int
    shared: bool = False
    permits: int = 0
    """The lock's number of permits, or 0 if the grant is no permit."""
    slot: int = 0


class ClaimSource(Protocol):
    """A Claim or a grant."""

    @property
    def token(self) -> int: ...
    @property
    def shared(self) -> bool: ...
    @property
    def permits(self) -> int: ...
    @property
    def slot(self) -> int: ...


def parse_claim(source: int | ClaimSource) -> Claim:
    """Returns the checked claim of source. An int is the token of an exclusive grant."""
    claim: Any = source if hasattr(source, "token") else Claim(source)
    token, shared, permits, slot = claim.token, claim.shared, claim.permits, claim.slot
    if not isinstance(shared, bool):
        raise InvalidArgumentError(f"shared ({shared!r}) must be a bool")
    permits = parse_integer("permits", permits, 0, 0 if shared else MAX_PERMITS)
    slot = parse_integer("slot", slot, 0, max(permits, 1) - 1)
    return Claim(parse_integer("token", token, 1, MAX_TOKEN), shared, permits, slot)
