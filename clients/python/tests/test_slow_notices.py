"""The expected failure of docs/known-issues/mass-loss-precedes-the-next-terms-on-busy-cpus.md."""

import pytest

from meridian._core import reserved_time


class SlowNoticeError(AssertionError):
    """Notices that are slower than NOTICE_TIME outlast the reserved time and the default margin for drift."""


@pytest.mark.xfail(raises=SlowNoticeError, strict=True)
def test_mass_loss_precedes_the_next_terms_on_busy_cpus(monkeypatch: pytest.MonkeyPatch) -> None:
    term_count, validity = 20_000, reserved_time.FAST_LEASE
    idle_duration, busy_duration = 1.1, 2.85  # The measured seconds for term_count notices.
    monkeypatch.setattr(reserved_time, "current_terms", range(term_count))
    available_time = reserved_time.compute_reserved_time(validity, 0) + 0.22 * validity
    assert available_time >= idle_duration
    if available_time < busy_duration:
        raise SlowNoticeError
