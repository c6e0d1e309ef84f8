"""The clock of all deadlines."""

import random
import sys
import time

# time.monotonic() omits the time that the system is suspended.
if sys.platform == "linux":
    _CLOCK_ID = time.CLOCK_BOOTTIME
elif sys.platform == "darwin":
    _CLOCK_ID = time.CLOCK_MONOTONIC_RAW
else:
    raise ImportError(f"meridian needs Linux or macOS for a clock that counts suspended time, not {sys.platform}")

system_random = random.SystemRandom()
"""Unlike the module random, it differs between processes that set the same seed or were forked."""


def read_clock() -> float:
    """Returns monotonic seconds, including the time that the system was suspended."""
    return time.clock_gettime(_CLOCK_ID)


def add_jitter(delay: float) -> float:
    """Returns a random value between half of delay and delay."""
    return system_random.uniform(delay / 2, delay)
