package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.ClientEvent;
import io.github.cinderholt.meridian.ClientEvent.Kind;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;

/** Reports one acquisition and its grant to the client's listeners. */
final class Observation {
  private final List<EventQueue> queues;
  private final Object[] contexts;
  private String namespace;
  private List<String> paths;
  private long token;
  private boolean hasEnded;

  /** The start of the wait, and later of the hold. */
  private long startedAtNanos;

  Observation(List<EventQueue> queues, boolean capturesContext) {
    this.queues = queues;
    contexts = new Object[queues.size()];
    for (int index = 0; capturesContext && index < contexts.length; index++) {
      contexts[index] = queues.get(index).captureContext();
    }
  }

  void start(String namespace, List<String> paths) {
    this.namespace = namespace;
    this.paths = List.copyOf(paths);
    startedAtNanos = System.nanoTime();
  }

  void reportGrant(long token) {
    this.token = token;
    postEvent(Kind.ACQUISITION, "granted", null);
  }

  void reportFailure(MeridianException error) {
    Code code = error.getCode();
    String outcome = code == Code.NOT_HELD ? "canceled" : code.name().toLowerCase(Locale.ROOT);
    postEvent(Kind.ACQUISITION, outcome, error);
  }

  /** Only the first call counts. */
  void reportEnd(MeridianException cause, boolean isPastDeadline) {
    if (hasEnded) {
      return;
    }
    hasEnded = true;
    switch (cause.getCode()) {
      case NOT_HELD -> postEvent(Kind.RELEASE, "released", null);
      case CLOSED -> postEvent(Kind.RELEASE, "closed", null);
      default -> postEvent(Kind.LOSS, isPastDeadline ? "deadline" : "revoked", cause);
    }
  }

  private void postEvent(Kind kind, String outcome, MeridianException error) {
    Instant time = Instant.now();
    long nowNanos = System.nanoTime();
    Duration duration = Duration.ofNanos(nowNanos - startedAtNanos);
    startedAtNanos = nowNanos;
    for (int index = 0; index < contexts.length; index++) {
      ClientEvent event =
          new ClientEvent(
              kind, time, duration, outcome, error, namespace, paths, token, 0, contexts[index]);
      queues.get(index).postEvent(event);
    }
  }
}
