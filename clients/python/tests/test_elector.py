import threading
from concurrent.futures import CancelledError, ThreadPoolExecutor
from functools import partial

import pytest

import meridian
from meridian import ElectorConfig
from tests.polling import wait_until


def test_instances_share_elections_and_hand_them_over(client, path):
    leaders: dict[str, str] = {}
    violations = []

    def run_campaign(label, campaign):
        leadership = campaign.wait_for_leadership()
        if leaders.setdefault(campaign.election, label) != label:
            violations.append(f"{campaign.election} has two leaders")
        campaign.wait_for_stop()
        if client.get(leadership.path).token != leadership.token or not leadership.is_valid():
            violations.append(f"{campaign.election} was released before its work stopped")
        del leaders[campaign.election]

    def start_instance(label):
        return client.start_elector(ElectorConfig(path, list("abcd"), label=label), partial(run_campaign, label))

    first = start_instance("first")
    wait_until(lambda: len(leaders) == 4)
    with start_instance("second") as second:
        wait_until(lambda: "second" in list(leaders.values()))
        first.close()
        wait_until(lambda: leaders == dict.fromkeys("abcd", "second"))
        with pytest.raises(meridian.InvalidArgumentError):
            second.set_elections(["line\nbreak"])
        second.set_elections(["a", "e"])
        wait_until(lambda: leaders == dict.fromkeys("ae", "second"))
    assert not leaders
    assert not violations


@pytest.mark.parametrize("error_type", [KeyError, StopIteration, CancelledError, KeyboardInterrupt])
def test_failed_campaign_is_logged_and_repeated(client, path, caplog, error_type):
    tokens = []

    def run_campaign(campaign):
        tokens.append(campaign.wait_for_leadership().token)
        raise error_type("missing book")

    with client.start_elector(ElectorConfig(path, ["a"], label="worker"), run_campaign):
        wait_until(lambda: len(set(tokens)) >= 2)
    wait_until(lambda: "missing book" in caplog.text)


def test_client_close_does_not_release_an_election_whose_work_continues(server, client, path):
    terms, may_return = [], threading.Event()

    def run_campaign(campaign):
        terms.append(campaign.wait_for_leadership())
        may_return.wait()

    other = meridian.Client.connect(server.config)
    elector = other.start_elector(ElectorConfig(path, ["a"], label="worker", shutdown_timeout=3600), run_campaign)
    with ThreadPoolExecutor() as pool:
        termination = pool.submit(elector.wait_until_closed)
        wait_until(lambda: terms)
        with pytest.raises(meridian.UnavailableError):
            other.close()
    assert isinstance(termination.exception(), meridian.ShutdownTimeoutError | meridian.ClosedError)
    assert not terms[0].is_valid()
    assert client.get(terms[0].path).token == terms[0].token
    may_return.set()
