package io.github.cinderholt.meridian.opentelemetry;

import io.github.cinderholt.meridian.ClientEvent;
import io.github.cinderholt.meridian.ClientEvent.Kind;
import io.github.cinderholt.meridian.internal.MetricsListener;
import io.opentelemetry.api.OpenTelemetry;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.common.Attributes;
import io.opentelemetry.api.common.AttributesBuilder;
import io.opentelemetry.api.metrics.DoubleHistogram;
import io.opentelemetry.api.metrics.Meter;
import io.opentelemetry.api.metrics.MeterProvider;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.api.trace.StatusCode;
import io.opentelemetry.api.trace.Tracer;
import io.opentelemetry.api.trace.TracerProvider;
import io.opentelemetry.context.Context;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;

/** Records a client's events as OpenTelemetry metrics and spans. Several clients may share one. */
public final class OpenTelemetryListener extends MetricsListener {
  private static final String SCOPE_NAME = "meridian";
  private static final AttributeKey<List<String>> PATHS_KEY =
      AttributeKey.stringArrayKey("meridian.paths");

  /** The outcomes of failed acquisitions that are no errors. */
  private static final Set<String> EXPECTED_FAILURES = Set.of("locked", "canceled", "closed");

  private final Meter meter;
  private final Tracer tracer;
  private final Map<Metric, DoubleHistogram> histograms = new ConcurrentHashMap<>();

  public OpenTelemetryListener(OpenTelemetry openTelemetry) {
    this(openTelemetry.getMeterProvider(), openTelemetry.getTracerProvider());
  }

  /** {@link MeterProvider#noop} or {@link TracerProvider#noop} turns that signal off. */
  public OpenTelemetryListener(MeterProvider meters, TracerProvider tracers) {
    meter = meters.get(SCOPE_NAME);
    tracer = tracers.get(SCOPE_NAME);
  }

  @Override
  public Object captureContext() {
    return Context.current();
  }

  @Override
  public void handleEvent(ClientEvent event) {
    super.handleEvent(event);
    if (event.kind() == Kind.ACQUISITION) {
      recordSpan("meridian.acquire", event);
    } else if (event.kind() == Kind.RELEASE || event.kind() == Kind.LOSS) {
      recordSpan("meridian.hold", event);
    }
  }

  @Override
  protected void recordDuration(Metric metric, Map<String, String> labels, Duration value) {
    histograms
        .computeIfAbsent(metric, this::createHistogram)
        .record(value.toNanos() / 1e9, createAttributes(labels));
  }

  @Override
  protected void addCount(Metric metric, Map<String, String> labels, long count) {
    meter
        .counterBuilder(metric.name())
        .setDescription(metric.description())
        .build()
        .add(count, createAttributes(labels));
  }

  /** Records a finished wait or hold, so a dropped event leaves no span open. */
  private void recordSpan(String name, ClientEvent event) {
    Span span =
        tracer
            .spanBuilder(name)
            .setParent(event.context() instanceof Context parent ? parent : Context.root())
            .setStartTimestamp(event.time().minus(event.duration()))
            .startSpan();
    span.setAttribute(NAMESPACE_KEY, event.namespace()).setAttribute(PATHS_KEY, event.paths());
    span.setAttribute(OUTCOME_KEY, getOutcome(event));
    if (event.token() != 0) { // Some backends round integers above 2^53.
      span.setAttribute("meridian.token", Long.toString(event.token()));
    }
    if (event.kind() == Kind.LOSS) {
      span.setAttribute(CAUSE_KEY, event.outcome());
    }
    if (event.error() != null && !EXPECTED_FAILURES.contains(event.outcome())) {
      span.setStatus(StatusCode.ERROR, event.error().getMessage());
    }
    span.end(event.time());
  }

  private DoubleHistogram createHistogram(Metric metric) {
    return meter
        .histogramBuilder(metric.name())
        .setDescription(metric.description())
        .setUnit("s")
        .setExplicitBucketBoundariesAdvice(BUCKET_SECONDS)
        .build();
  }

  private static Attributes createAttributes(Map<String, String> labels) {
    AttributesBuilder attributes = Attributes.builder();
    labels.forEach(attributes::put);
    return attributes.build();
  }
}
