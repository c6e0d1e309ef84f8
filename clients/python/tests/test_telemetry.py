import asyncio
import os
import queue
import re
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import pytest
from opentelemetry.sdk.metrics import MeterProvider
from opentelemetry.sdk.metrics.export import InMemoryMetricReader
from opentelemetry.sdk.trace import TracerProvider
from opentelemetry.sdk.trace.export import SimpleSpanProcessor
from opentelemetry.sdk.trace.export.in_memory_span_exporter import InMemorySpanExporter

import meridian
from meridian import aio
from meridian._core.telemetry import MAX_QUEUED_EVENTS, EventQueue
from meridian.opentelemetry import OpenTelemetryListener
from tests.polling import wait_until
from tests.proxy import Proxy


class Recorder:
    def __init__(self):
        self.metrics, self.spans, self.tracers = InMemoryMetricReader(), InMemorySpanExporter(), TracerProvider()
        self.tracers.add_span_processor(SimpleSpanProcessor(self.spans))
        self.listener = OpenTelemetryListener(MeterProvider([self.metrics]), self.tracers)

    def read_points(self, name):
        """Returns a metric's points by their label values, sorted by key and joined with spaces."""
        data = self.metrics.get_metrics_data()
        return {
            " ".join(str(value) for _, value in sorted((point.attributes or {}).items())): point
            for metric in (data.resource_metrics[0].scope_metrics[0].metrics if data else ())
            if metric.name == f"meridian.client.{name}"
            for point in metric.data.data_points
        }

    def count_losses(self):
        return {labels: point.value for labels, point in self.read_points("losses").items() if point.value}

    def summarize_spans(self):
        spans = self.spans.get_finished_spans()
        return [f"{span.name} {span.attributes['meridian.outcome']!s} {span.status.status_code.name}" for span in spans]


def test_outcomes_are_counted_and_traced_despite_raising_listener(client, path):
    recorder, session = Recorder(), client.create_session()
    client.add_listener(lambda _: sys.exit("expected by the test"))
    client.add_listener(recorder.listener)
    with TracerProvider().get_tracer("test").start_as_current_span("request") as parent:
        with session.acquire(path):
            with pytest.raises(meridian.LockedError):
                session.try_acquire(path)
            with pytest.raises(TimeoutError):
                session.acquire(path, timeout=0.06)
            with pytest.raises(meridian.NotFoundError):
                session.acquire("missing/lock")
        session.acquire(path)
    client.close()

    wait_until(lambda: len(recorder.summarize_spans()) >= 7)
    assert recorder.summarize_spans() == [
        "meridian.acquire granted UNSET",
        "meridian.acquire locked UNSET",
        "meridian.acquire canceled UNSET",
        "meridian.acquire not_found ERROR",
        "meridian.hold released UNSET",
        "meridian.acquire granted UNSET",
        "meridian.hold closed UNSET",
    ]
    assert [span.parent for span in recorder.spans.get_finished_spans()] == [parent.get_span_context()] * 7
    counts = {labels: point.count for labels, point in recorder.read_points("acquire.duration").items()}
    assert counts == {"test granted": 2, "test locked": 1, "test canceled": 1, "OTHER not_found": 1}
    assert recorder.read_points("hold.duration")["test released"].sum >= 0.05
    assert recorder.read_points("losses")["deadline test"].value == 0


def test_cut_off_holder_shows_its_loss_despite_blocked_listener(server, path):
    recorder, resumed = Recorder(), threading.Event()

    async def lose_lock(proxy):
        async with await aio.Client.connect(proxy.config) as client:
            client.add_listener(lambda _: resumed.wait())
            client.add_listener(recorder.listener)
            grant = await client.create_session(ttl=3).acquire(path)
            await asyncio.sleep(3.2)
            assert grant.is_valid()
            proxy.is_passing.clear()
            assert isinstance(await grant.wait_until_ended(), meridian.LockLostError)
            proxy.is_passing.set()
            proxy.drop_connections()
            await asyncio.to_thread(wait_until, lambda: recorder.read_points("reconnections")[""].value > 0)
            resumed.set()

    with Proxy(server.config) as proxy:
        asyncio.run(lose_lock(proxy))
    wait_until(lambda: recorder.summarize_spans()[1:] == ["meridian.hold lost ERROR"])
    assert recorder.count_losses() == {"deadline test": 1}
    assert recorder.read_points("remaining_validity")["test"].min < 1


def test_forced_release_of_an_electors_term_is_one_loss(server, client, path):
    recorder, tokens = Recorder(), queue.SimpleQueue[int]()

    def run_campaign(campaign):
        tokens.put(campaign.wait_for_leadership().token)
        campaign.wait_for_stop()

    client.add_listener(recorder.listener)
    client.start_elector(meridian.ElectorConfig(path, ["shard"], label="instance", ttl=3), run_campaign)
    command = [os.environ.get("MERIDIAN_BINARY", "meridian"), "force-release", f"{path}/shard"]
    subprocess.run([*command, f"--token={tokens.get()}", f"--endpoints={server.config.endpoints[0]}"], check=True)
    wait_until(recorder.count_losses)
    client.close()
    assert recorder.count_losses() == {"revoked test": 1}


def test_slow_listener_misses_other_events_before_losses():
    counts, blocked, resumed = Counter[str](), threading.Event(), threading.Event()

    def count_event(event):
        blocked.set()
        resumed.wait()
        counts[event.kind] += event.dropped_count or 1

    event_queue = EventQueue(count_event)
    event_queue.post_event(meridian.ClientEvent("renewal", 0))
    blocked.wait()
    for event in (meridian.ClientEvent("release", 0), meridian.ClientEvent("loss", 0)):
        for _ in range(MAX_QUEUED_EVENTS + 3):
            event_queue.post_event(event)
    resumed.set()
    event_queue.close()
    event_queue.thread.join()
    assert counts == {"renewal": 1, "release": MAX_QUEUED_EVENTS, "loss": MAX_QUEUED_EVENTS, "overflow": 6}


def test_namespace_labels_are_bounded():
    recorder = Recorder()
    for index in range(150):
        recorder.listener(meridian.ClientEvent("renewal", time.time(), 1, f"n{index}"))
    points = recorder.read_points("remaining_validity")
    assert (len(points), points["OTHER"].count) == (101, 50)


def test_async_listener_is_rejected(client):
    with pytest.raises(meridian.InvalidArgumentError, match="not async"):
        client.add_listener(asyncio.sleep)


def test_example_prints_spans_and_metrics(server):
    page = (Path(__file__).parents[3] / "docs/using/telemetry.md").read_text()
    (program,) = re.findall(r"```python\n(.*?)```", page, re.DOTALL)
    environment = os.environ | {"MERIDIAN_ENDPOINTS": server.config.endpoints[0]}
    command = [sys.executable, "-c", program.replace("us-east/", "test/")]
    output = subprocess.run(command, env=environment, check=True, capture_output=True, text=True).stdout
    assert '"meridian.hold"' in output
    assert '"meridian.client.hold.duration"' in output
