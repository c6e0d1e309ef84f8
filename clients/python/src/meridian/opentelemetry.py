"""Records a client's events as OpenTelemetry metrics and spans. It needs the extra "opentelemetry"."""

import threading

from opentelemetry import metrics, trace

from meridian.events import ClientEvent

_SCOPE_NAME = "meridian"
_NAMESPACE_KEY, _OUTCOME_KEY, _CAUSE_KEY = "meridian.namespace", "meridian.outcome", "meridian.cause"
_BUCKET_SECONDS = (0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1, 2.5, 5, 10, 30, 60, 300, 3600)
_MAX_NAMESPACE_LABELS = 100
_OTHER_NAMESPACES = "OTHER"
"""The label of any further namespace. It is no valid name."""
_EXPECTED_FAILURES = ("locked", "canceled", "closed")
"""The outcomes of failed acquisitions that are no errors."""


class OpenTelemetryListener:
    """A listener for Client.add_listener, which several clients may share. The providers default to the global ones."""

    def __init__(
        self, meter_provider: metrics.MeterProvider | None = None, tracer_provider: trace.TracerProvider | None = None
    ) -> None:
        meter = metrics.get_meter(_SCOPE_NAME, meter_provider=meter_provider)
        self._tracer = trace.get_tracer(_SCOPE_NAME, tracer_provider=tracer_provider)

        def create_histogram(name: str, description: str) -> metrics.Histogram:
            return meter.create_histogram(name, "s", description, explicit_bucket_boundaries_advisory=_BUCKET_SECONDS)

        def create_counter(name: str, description: str) -> metrics.Counter:
            return meter.create_counter(name, description=description)

        self._wait = create_histogram("meridian.client.acquire.duration", "The wait of an acquisition")
        self._hold = create_histogram("meridian.client.hold.duration", "The time from a grant to its end")
        self._remaining = create_histogram(
            "meridian.client.remaining_validity", "The lowest remaining validity at a renewal"
        )
        self._losses = create_counter("meridian.client.losses", "Grants that were lost")
        self._reconnections = create_counter("meridian.client.reconnections", "Connections that replaced another")
        self._dropped_events = create_counter("meridian.client.dropped_events", "Events that the listener missed")
        self._namespace_labels: set[str] = set()
        self._labels_lock = threading.Lock()

    def __call__(self, event: ClientEvent) -> None:
        match event.kind:
            case "acquisition":
                self._record_interval("meridian.acquire", self._wait, event, event.outcome)
            case "release":
                self._record_interval("meridian.hold", self._hold, event, event.outcome)
            case "loss":
                self._losses.add(1, {_NAMESPACE_KEY: self._get_namespace_label(event), _CAUSE_KEY: event.outcome})
                self._record_interval("meridian.hold", self._hold, event, "lost")
            case "renewal":
                self._remaining.record(event.duration, {_NAMESPACE_KEY: self._get_namespace_label(event)})
            case "reconnection":
                self._reconnections.add(1)
            case "overflow":
                self._dropped_events.add(event.dropped_count)

    def _record_interval(self, span_name: str, histogram: metrics.Histogram, event: ClientEvent, outcome: str) -> None:
        """Records a finished wait or hold, so a dropped event leaves no span open."""
        histogram.record(event.duration, {_NAMESPACE_KEY: self._get_namespace_label(event), _OUTCOME_KEY: outcome})
        end_time = round(event.time * 1e9)
        span = self._tracer.start_span(span_name, start_time=end_time - round(event.duration * 1e9))
        if span.is_recording():
            span.set_attributes({_NAMESPACE_KEY: event.namespace, _OUTCOME_KEY: outcome, "meridian.paths": event.paths})
            if event.token:  # Some backends round integers above 2^53.
                span.set_attribute("meridian.token", str(event.token))
            if event.kind == "loss":
                span.set_attribute(_CAUSE_KEY, event.outcome)
            if event.error and event.outcome not in _EXPECTED_FAILURES:
                span.set_status(trace.StatusCode.ERROR, str(event.error))
        span.end(end_time)

    def _get_namespace_label(self, event: ClientEvent) -> str:
        """Starts the counters at 0, because a rate cannot show the first value of a series."""
        if event.namespace in self._namespace_labels:
            return event.namespace
        with self._labels_lock:
            is_admitted = len(self._namespace_labels) < _MAX_NAMESPACE_LABELS and event.outcome != "not_found"
            label = event.namespace if is_admitted else _OTHER_NAMESPACES
            if label not in self._namespace_labels:
                self._namespace_labels.add(label)
                for cause in ("deadline", "revoked"):
                    self._losses.add(0, {_NAMESPACE_KEY: label, _CAUSE_KEY: cause})
                self._reconnections.add(0)
                self._dropped_events.add(0)
        return label
