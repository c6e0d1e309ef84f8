package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.ClientEvent;
import io.github.cinderholt.meridian.ClientListener;
import io.github.cinderholt.meridian.ElectorConfig;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.SessionOptions;
import io.github.cinderholt.meridian.locks.FencedLock;
import io.github.cinderholt.meridian.locks.MeridianLocks;
import io.github.cinderholt.meridian.micrometer.MicrometerListener;
import io.github.cinderholt.meridian.opentelemetry.OpenTelemetryListener;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.opentelemetry.api.common.AttributeKey;
import io.opentelemetry.api.trace.Span;
import io.opentelemetry.context.Scope;
import io.opentelemetry.sdk.metrics.SdkMeterProvider;
import io.opentelemetry.sdk.metrics.data.LongPointData;
import io.opentelemetry.sdk.testing.exporter.InMemoryMetricReader;
import io.opentelemetry.sdk.testing.exporter.InMemorySpanExporter;
import io.opentelemetry.sdk.trace.SdkTracerProvider;
import io.opentelemetry.sdk.trace.data.SpanData;
import io.opentelemetry.sdk.trace.export.SimpleSpanProcessor;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;

class TelemetryTest extends ServerFixture {
  private static final Duration TTL = Duration.ofSeconds(4);
  private static final String DEADLINE_LOSSES =
      "losses_total{meridian_cause=\"deadline\",meridian_namespace=\"test\"}";

  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final InMemoryMetricReader metrics = InMemoryMetricReader.create();
  private final InMemorySpanExporter spans = InMemorySpanExporter.create();
  private final SdkTracerProvider tracers =
      SdkTracerProvider.builder().addSpanProcessor(SimpleSpanProcessor.create(spans)).build();

  @Test
  void outcomesAreCountedAndTracedDespiteThrowingListener() throws Exception {
    client.addListener(
        new ClientListener() {
          @Override
          public void handleEvent(ClientEvent event) {
            throw new AssertionError("expected by the test");
          }

          @Override
          public Object captureContext() {
            throw new AssertionError("expected by the test");
          }
        });
    addListeners(client);
    Span parent = tracers.get("test").spanBuilder("request").startSpan();
    try (Scope scope = parent.makeCurrent()) {
      try (Grant grant = session.acquire(path)) {
        assertTrue(session.tryAcquire(path).isEmpty());
        CallOptions options = CallOptions.DEFAULT.withTimeout(Duration.ofMillis(50));
        assertFails(Code.TIMEOUT, () -> session.acquire(List.of(path), options));
        assertFails(Code.NOT_FOUND, () -> session.acquire("missing/lock"));
      }
      session.acquire(path);
    }
    client.close();

    assertEquals(
        List.of(
            "meridian.acquire granted UNSET",
            "meridian.acquire locked UNSET",
            "meridian.acquire canceled UNSET",
            "meridian.acquire not_found ERROR",
            "meridian.hold released UNSET",
            "meridian.acquire granted UNSET",
            "meridian.hold closed UNSET"),
        waitForSpans(7));
    for (SpanData span : spans.getFinishedSpanItems()) {
      assertEquals(parent.getSpanContext(), span.getParentSpanContext());
    }
    waitForSample(formatSeries("acquire_duration_seconds_count", "test", "granted"), 2);
    waitForSample(formatSeries("acquire_duration_seconds_count", "OTHER", "not_found"), 1);
    waitForSample(formatSeries("hold_duration_seconds_sum", "test", "released"), 0.05);
    assertEquals(0, readSample(DEADLINE_LOSSES));
    assertFalse((registry.scrape() + metrics.collectAllMetrics()).contains(name));
  }

  @Test
  void cutOffHolderShowsItsLossDespiteBlockedListener() throws Exception {
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    try (Proxy proxy = new Proxy()) {
      proxy.client.addListener(event -> resumed.join());
      addListeners(proxy.client);
      Grant grant = proxy.client.createSession(SessionOptions.DEFAULT.withTtl(TTL)).acquire(path);
      Thread.sleep(TTL.plusSeconds(1).toMillis());
      assertTrue(grant.isValid());
      proxy.setCut(true);
      assertEquals(Code.LOCK_LOST, grant.onEnd().get().getCode());

      assertEquals("meridian.hold lost ERROR", waitForSpans(2).get(1));
      assertEquals(1, countLosses("deadline"));
      waitForSample(DEADLINE_LOSSES, 1);
      waitForSample("remaining_validity_seconds_bucket{meridian_namespace=\"test\",le=\"1.0\"}", 1);
      proxy.setCut(false);
      proxy.dropConnections();
      waitForSample("reconnections_total", 1);
      resumed.complete(null);
    }
  }

  @Test
  void stopTimeoutOfAnAdapterIsALoss() throws Exception {
    try (Proxy proxy = new Proxy()) {
      SessionOptions options = SessionOptions.DEFAULT.withTtl(TTL);
      MeridianLocks locks = new MeridianLocks(proxy.client.createSession(options), NAMESPACE);
      addListeners(proxy.client);
      FencedLock lock = locks.get(name);
      lock.lock();
      proxy.setCut(true);
      assertThrows(InterruptedException.class, () -> Thread.sleep(60_000));
      proxy.setCut(false);
      assertFails(Code.LOCK_LOST, lock::unlock);
    }
    assertEquals("meridian.hold lost ERROR", waitForSpans(2).get(1));
    assertEquals(1, countLosses("deadline"));
  }

  @Test
  void forcedReleaseOfAnElectorsTermIsOneLoss() throws Exception {
    addListeners(client);
    BlockingQueue<Long> tokens = new LinkedBlockingQueue<>();
    client.startElector(
        ElectorConfig.builder(path, "instance").elections(List.of("shard")).ttl(TTL).build(),
        campaign -> {
          tokens.add(campaign.awaitLeadership().getToken());
          campaign.awaitStop();
        });
    runCommand(ENDPOINT, "force-release", path + "/shard", "--token=" + tokens.take());
    waitUntil(() -> countLosses("revoked") > 0);
    client.close();
    assertEquals(1, countLosses("revoked"));
  }

  @Test
  void namespaceLabelsAreBounded() {
    ClientListener listener = new MicrometerListener(registry);
    ClientEvent.Kind kind = ClientEvent.Kind.RENEWAL;
    for (int index = 0; index < 150; index++) {
      listener.handleEvent(
          new ClientEvent(kind, Instant.now(), TTL, "", null, "n" + index, List.of(), 0, 0, null));
    }
    assertEquals(101, registry.find("meridian.client.remaining_validity").timers().size());
    assertEquals(50, readSample("remaining_validity_seconds_count{meridian_namespace=\"OTHER\"}"));
  }

  private void addListeners(MeridianClient observed) {
    observed.addListener(new MicrometerListener(registry));
    observed.addListener(
        new OpenTelemetryListener(
            SdkMeterProvider.builder().registerMetricReader(metrics).build(), tracers));
  }

  private static String formatSeries(String metric, String namespace, String outcome) {
    return "%s{meridian_namespace=\"%s\",meridian_outcome=\"%s\"}"
        .formatted(metric, namespace, outcome);
  }

  /** Returns -1 if the series does not exist. */
  private double readSample(String series) {
    String prefix = "meridian_client_" + series + " ";
    return registry
        .scrape()
        .lines()
        .filter(line -> line.startsWith(prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(prefix.length())))
        .findFirst()
        .orElse(-1);
  }

  private void waitForSample(String series, double minimum) throws Exception {
    waitUntil(() -> readSample(series) >= minimum);
  }

  private long countLosses(String cause) {
    return metrics.collectAllMetrics().stream()
        .filter(metric -> metric.getName().equals("meridian.client.losses"))
        .flatMap(metric -> metric.getLongSumData().getPoints().stream())
        .filter(point -> point.getAttributes().asMap().containsValue(cause))
        .mapToLong(LongPointData::getValue)
        .sum();
  }

  private List<String> waitForSpans(int count) throws Exception {
    waitUntil(() -> spans.getFinishedSpanItems().size() >= count);
    return spans.getFinishedSpanItems().stream().map(TelemetryTest::summarizeSpan).toList();
  }

  private static String summarizeSpan(SpanData span) {
    String outcome = span.getAttributes().get(AttributeKey.stringKey("meridian.outcome"));
    return span.getName() + " " + outcome + " " + span.getStatus().getStatusCode();
  }
}
