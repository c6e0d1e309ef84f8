package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.ClientEvent;
import io.github.cinderholt.meridian.ClientEvent.Kind;
import io.github.cinderholt.meridian.ClientListener;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CopyOnWriteArrayList;

/** The listeners of one client. It needs no mutex. */
public final class Telemetry {
  private static final long FLUSH_TIMEOUT_MS = 1000;

  private final List<EventQueue> queues = new CopyOnWriteArrayList<>();
  private volatile boolean isClosed;

  static ClientEvent createEvent(Kind kind, String namespace, Duration duration, long dropped) {
    return new ClientEvent(
        kind, Instant.now(), duration, "", null, namespace, List.of(), 0, dropped, null);
  }

  /** Starts a thread, so the caller must not hold the mutex. */
  public synchronized void addListener(ClientListener listener) {
    Objects.requireNonNull(listener, "listener");
    if (!isClosed) {
      queues.add(new EventQueue(listener));
    }
  }

  /** Waits briefly for the remaining events, so the caller must not hold the mutex. */
  public void close() {
    synchronized (this) {
      isClosed = true;
    }
    long deadline = BootClock.now() + FLUSH_TIMEOUT_MS;
    for (EventQueue queue : queues) {
      try {
        queue.close(deadline);
      } catch (InterruptedException error) {
        Thread.currentThread().interrupt();
      }
    }
  }

  /**
   * Returns null without a listener. With {@code capturesContext} it runs the application's code,
   * so the caller must not hold the mutex.
   */
  Observation createObservation(boolean capturesContext) {
    return queues.isEmpty() ? null : new Observation(List.copyOf(queues), capturesContext);
  }

  /** Requires that all of {@code due} have {@code namespace}. */
  void reportRenewal(String namespace, List<NamespaceSession> due) {
    if (!queues.isEmpty()) {
      due.stream()
          .mapToLong(NamespaceSession::getRemainingMs)
          .min()
          .ifPresent(lowestMs -> postEvent(Kind.RENEWAL, namespace, Duration.ofMillis(lowestMs)));
    }
  }

  void reportReconnection() {
    postEvent(Kind.RECONNECTION, "", Duration.ZERO);
  }

  private void postEvent(Kind kind, String namespace, Duration duration) {
    queues.forEach(queue -> queue.postEvent(createEvent(kind, namespace, duration, 0)));
  }
}
