"""Ends grants early, so that the notices of a mass loss precede the deadline. Clock drift may use all time after it."""

import weakref

NOTICE_TIME = 0.0001
"""The seconds that the stop of one term takes. All terms can be lost together, and one thread runs at a time."""
THREAD_NOTICE_TIME = 0.0003
"""The additional seconds for a term whose handler's thread must wake."""
FAST_LEASE = 3.5
"""The default lease of the fast policy."""
MAX_RESERVED_FRACTION = 0.3
MIN_REMAINING_FRACTION = 0.4
"""A response must leave this part of the validity, which covers two renewal intervals."""

current_terms: weakref.WeakSet[object] = weakref.WeakSet()
"""The grants of all electors of this process."""
threaded_terms: weakref.WeakSet[object] = weakref.WeakSet()
"""Those whose handlers have a thread."""


def estimate_lease(validity: float, longest_validity: float) -> float:
    """Returns the validity for which time must be reserved.

    Validities fall in the same way when the owner is isolated and when its lease is shortened. The result follows them
    down to FAST_LEASE, so that the session outlasts a change of policy, and then stays, so that time remains reserved.
    """
    return max(validity, min(longest_validity, FAST_LEASE))


def compute_reserved_time(validity: float, round_trip: float) -> float:
    """Returns how long before the end of validity the grants of a namespace session must end."""
    needed = len(current_terms) * NOTICE_TIME + len(threaded_terms) * THREAD_NOTICE_TIME
    spare = validity * (1 - MIN_REMAINING_FRACTION) - round_trip
    return max(0.0, min(needed, spare, validity * MAX_RESERVED_FRACTION))
