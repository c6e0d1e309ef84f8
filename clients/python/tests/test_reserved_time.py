"""A process with many terms and a short validity ends its grants early."""

import pytest

from meridian._core import reserved_time
from tests.polling import wait_until
from tests.test_stop_notices import lead_election


@pytest.mark.parametrize(
    ("term_count", "validity", "round_trip", "expected"),
    [(20_000, 10, 0, 0), (6_000, 3.3, 0, 0), (10_000, 3.3, 0, 0.34), (20_000, 3.3, 0, 0.99), (20_000, 3.3, 1.5, 0.48)],
)
def test_time_is_reserved_only_if_notices_need_it(monkeypatch, term_count, validity, round_trip, expected):
    monkeypatch.setattr(reserved_time, "current_terms", range(term_count))
    assert reserved_time.compute_reserved_time(validity, round_trip) == pytest.approx(expected)


def test_terms_shorten_deadlines_while_they_last(client, path, monkeypatch):
    ttl, max_remaining = 15, 15 * (1 - reserved_time.MAX_RESERVED_FRACTION)
    monkeypatch.setattr(reserved_time, "NOTICE_TIME", ttl)
    reserved_time.current_terms.clear()

    def get_first_remaining():
        with client.create_session(ttl=ttl) as session:
            return session.acquire(f"{path}-lock").get_remaining()

    with lead_election(client, path, ttl):
        assert get_first_remaining() <= max_remaining
    wait_until(lambda: get_first_remaining() > max_remaining)
