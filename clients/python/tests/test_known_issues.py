"""The expected failures of docs/known-issues."""

from unittest.mock import Mock

import pytest

from meridian._clock import read_clock
from meridian._core import reserved_time
from meridian._core.namespace_session import NamespaceSession, SessionSettings


class ExcessiveReserveError(AssertionError):
    """The time that is reserved for loss notices is that of a longer lease."""


@pytest.mark.xfail(raises=ExcessiveReserveError, strict=True)
def test_reserved_time_follows_a_very_short_lease(monkeypatch: pytest.MonkeyPatch) -> None:
    lease = 1.5
    monkeypatch.setattr(reserved_time, "current_terms", range(20_000))
    reserve = Mock(wraps=reserved_time.compute_reserved_time)
    monkeypatch.setattr("meridian._core.namespace_session.compute_reserved_time", reserve)
    namespace_session = NamespaceSession(Mock(), Mock(), Mock(), "test", SessionSettings(10_000, "", False))
    namespace_session._extend_deadline(read_clock() - 9, 10_000)
    namespace_session._extend_deadline(read_clock(), int(lease * 1000))
    assumed_lease = reserve.call_args.args[0]
    if assumed_lease == reserved_time.FAST_LEASE:
        raise ExcessiveReserveError
    assert assumed_lease <= lease


class LateNoticeError(AssertionError):
    """The notices of a mass loss take longer than the time before the next term."""


@pytest.mark.xfail(raises=LateNoticeError, strict=True)
def test_mass_loss_beyond_the_reserved_time_precedes_the_next_terms(monkeypatch: pytest.MonkeyPatch) -> None:
    term_count, validity, max_clock_drift = 15_000, 3.5, 0.01
    monkeypatch.setattr(reserved_time, "current_terms", range(term_count))
    drift_margin = validity * 2 * max_clock_drift / (1 - max_clock_drift)
    if reserved_time.compute_reserved_time(validity, 0) + drift_margin < term_count * reserved_time.NOTICE_TIME:
        raise LateNoticeError
