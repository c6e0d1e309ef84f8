package io.github.cinderholt.meridian.micrometer;

import io.github.cinderholt.meridian.internal.MetricsListener;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Tag;
import io.micrometer.core.instrument.Timer;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.ConcurrentHashMap;

/** Records a client's events as Micrometer metrics. Several clients may share one. */
public final class MicrometerListener extends MetricsListener {
  private static final Duration[] BUCKETS =
      BUCKET_SECONDS.stream()
          .map(seconds -> Duration.ofNanos(Math.round(seconds * 1e9)))
          .toArray(Duration[]::new);

  private record Series(Metric metric, Map<String, String> labels) {}

  private final MeterRegistry registry;
  private final Map<Series, Timer> timers = new ConcurrentHashMap<>();

  public MicrometerListener(MeterRegistry registry) {
    this.registry = Objects.requireNonNull(registry, "registry");
  }

  @Override
  protected void recordDuration(Metric metric, Map<String, String> labels, Duration value) {
    timers.computeIfAbsent(new Series(metric, labels), this::registerTimer).record(value);
  }

  @Override
  protected void addCount(Metric metric, Map<String, String> labels, long count) {
    Counter.builder(metric.name())
        .description(metric.description())
        .tags(createTags(labels))
        .register(registry)
        .increment(count);
  }

  private Timer registerTimer(Series series) {
    return Timer.builder(series.metric().name())
        .description(series.metric().description())
        .tags(createTags(series.labels()))
        .serviceLevelObjectives(BUCKETS)
        .register(registry);
  }

  private static List<Tag> createTags(Map<String, String> labels) {
    return labels.keySet().stream().map(key -> Tag.of(key, labels.get(key))).toList();
  }
}
