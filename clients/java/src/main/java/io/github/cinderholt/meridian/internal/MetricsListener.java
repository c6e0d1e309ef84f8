package io.github.cinderholt.meridian.internal;

import io.github.cinderholt.meridian.ClientEvent;
import io.github.cinderholt.meridian.ClientEvent.Kind;
import io.github.cinderholt.meridian.ClientListener;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** Turns events into the metrics of docs/using/telemetry.md, for any metrics library. */
public abstract class MetricsListener implements ClientListener {
  protected static final String NAMESPACE_KEY = "meridian.namespace";
  protected static final String OUTCOME_KEY = "meridian.outcome";
  protected static final String CAUSE_KEY = "meridian.cause";
  protected static final List<Double> BUCKET_SECONDS =
      List.of(
          0.0005, 0.001, 0.0025, 0.005, 0.01, 0.025, 0.05, 0.1, 0.25, 0.5, 1.0, 2.5, 5.0, 10.0,
          30.0, 60.0, 300.0, 3600.0);

  private static final int MAX_NAMESPACE_LABELS = 100;

  /** The label of any further namespace. It is no valid name. */
  private static final String OTHER_NAMESPACES = "OTHER";

  private static final Metric WAIT =
      new Metric("meridian.client.acquire.duration", "The wait of an acquisition");
  private static final Metric HOLD =
      new Metric("meridian.client.hold.duration", "The time from a grant to its end");
  private static final Metric REMAINING =
      new Metric(
          "meridian.client.remaining_validity", "The lowest remaining validity at a renewal");
  private static final Metric LOSSES =
      new Metric("meridian.client.losses", "Grants that were lost");
  private static final Metric RECONNECTIONS =
      new Metric("meridian.client.reconnections", "Connections that replaced another");
  private static final Metric DROPPED_EVENTS =
      new Metric("meridian.client.dropped_events", "Events that the listener missed");

  /** A histogram or a counter. */
  protected record Metric(String name, String description) {}

  private final Set<String> namespaceLabels = new HashSet<>();

  protected abstract void recordDuration(Metric metric, Map<String, String> labels, Duration value);

  protected abstract void addCount(Metric metric, Map<String, String> labels, long count);

  /** Returns the value of {@link #OUTCOME_KEY}. */
  protected static String getOutcome(ClientEvent event) {
    return event.kind() == Kind.LOSS ? "lost" : event.outcome();
  }

  @Override
  public void handleEvent(ClientEvent event) {
    switch (event.kind()) {
      case ACQUISITION -> recordOutcome(WAIT, event);
      case RELEASE -> recordOutcome(HOLD, event);
      case LOSS -> {
        addLosses(getNamespaceLabel(event), event.outcome(), 1);
        recordOutcome(HOLD, event);
      }
      case RENEWAL ->
          recordDuration(
              REMAINING, Map.of(NAMESPACE_KEY, getNamespaceLabel(event)), event.duration());
      case RECONNECTION -> addCount(RECONNECTIONS, Map.of(), 1);
      case OVERFLOW -> addCount(DROPPED_EVENTS, Map.of(), event.droppedCount());
    }
  }

  private void recordOutcome(Metric metric, ClientEvent event) {
    Map<String, String> labels =
        Map.of(NAMESPACE_KEY, getNamespaceLabel(event), OUTCOME_KEY, getOutcome(event));
    recordDuration(metric, labels, event.duration());
  }

  private void addLosses(String namespaceLabel, String cause, long count) {
    addCount(LOSSES, Map.of(NAMESPACE_KEY, namespaceLabel, CAUSE_KEY, cause), count);
  }

  /** Starts the counters at 0, because a rate cannot show the first value of a series. */
  private synchronized String getNamespaceLabel(ClientEvent event) {
    if (namespaceLabels.contains(event.namespace())) {
      return event.namespace();
    }
    boolean isAdmitted =
        namespaceLabels.size() < MAX_NAMESPACE_LABELS && !event.outcome().equals("not_found");
    String label = isAdmitted ? event.namespace() : OTHER_NAMESPACES;
    if (namespaceLabels.add(label)) {
      addLosses(label, "deadline", 0);
      addLosses(label, "revoked", 0);
      addCount(RECONNECTIONS, Map.of(), 0);
      addCount(DROPPED_EVENTS, Map.of(), 0);
    }
    return label;
  }
}
