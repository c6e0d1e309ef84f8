"""A process with many terms and a short validity ends its grants early."""

from unittest.mock import Mock

import pytest

import meridian
from meridian._clock import read_clock
from meridian._core import reserved_time
from meridian._core.namespace_session import NamespaceSession, SessionSettings
from tests.polling import wait_until
from tests.test_stop_notices import lead_election


@pytest.mark.parametrize(
    ("term_count", "validity", "round_trip", "expected"),
    [(0, 10, 0, 0), (6_000, 3.3, 0, 0.6), (9_000, 3.3, 0, 0.9), (20_000, 3.3, 0, 0.99), (20_000, 3.3, 1.5, 0.48)],
)
def test_time_is_reserved_only_if_notices_need_it(monkeypatch, term_count, validity, round_trip, expected):
    monkeypatch.setattr(reserved_time, "current_terms", range(term_count))
    assert reserved_time.compute_reserved_time(validity, round_trip) == pytest.approx(expected)


def test_mass_loss_precedes_the_next_terms_with_a_low_clock_drift(monkeypatch):
    term_count, validity = 20_000, 10
    monkeypatch.setattr(reserved_time, "current_terms", range(term_count))
    assert reserved_time.compute_reserved_time(validity, 0) >= term_count * reserved_time.NOTICE_TIME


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


@pytest.mark.parametrize(
    ("longest_validity", "validity", "expected"), [(10, 10, 2), (10, 3.5, 1.05), (10, 0.5, 1.05), (3.3, 0.5, 0.99)]
)
def test_reserved_time_follows_a_change_to_fast_and_outlasts_isolation(
    monkeypatch, longest_validity, validity, expected
):
    monkeypatch.setattr(reserved_time, "current_terms", range(20_000))
    lease = reserved_time.estimate_lease(validity, longest_validity)
    assert reserved_time.compute_reserved_time(lease, 0) == pytest.approx(expected)


def test_deadline_is_shortened_after_the_validity_has_fallen(monkeypatch):
    monkeypatch.setattr(reserved_time, "current_terms", range(20_000))
    namespace_session = NamespaceSession(Mock(), Mock(), Mock(), "test", SessionSettings(10_000, "", False))
    namespace_session._extend_deadline(read_clock() - 8, 10_000)
    namespace_session._extend_deadline(read_clock(), 3500)
    assert namespace_session.deadline.get_remaining() <= 3.5 - 1.05


def test_handler_threads_reserve_more_time(client, path, monkeypatch):
    monkeypatch.setattr(reserved_time, "THREAD_NOTICE_TIME", 15)
    terms = []

    def run_campaign(campaign):
        terms.append(campaign.wait_for_leadership())
        campaign.wait_for_stop()

    with client.start_elector(meridian.ElectorConfig(path, ["a"], label="a"), run_campaign):
        wait_until(lambda: terms)
        assert reserved_time.compute_reserved_time(10, 0) == pytest.approx(3)
    assert reserved_time.compute_reserved_time(10, 0) == 0


def test_elector_rejects_more_handlers_than_it_can_notify_in_time(client, path):
    names = [str(index) for index in range(1001)]
    with pytest.raises(meridian.InvalidArgumentError, match=r"1001 elections .* max_handler_count \(1000\)"):
        client.start_elector(meridian.ElectorConfig(path, names, label="a"), lambda _: None)
    config = meridian.ElectorConfig(path, [], label="a", max_handler_count=1)
    with (
        client.start_elector(config, lambda _: None) as elector,
        pytest.raises(meridian.InvalidArgumentError, match="max_handler_count"),
    ):
        elector.set_elections(["a", "b"])
