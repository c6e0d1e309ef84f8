package io.github.cinderholt.meridian.internal.core;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.github.cinderholt.meridian.ClientEvent.Kind;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import org.junit.jupiter.api.Test;

class EventQueueTest {
  @Test
  void slowListenerMissesOtherEventsBeforeLosses() throws InterruptedException {
    Map<Kind, Long> counts = new ConcurrentHashMap<>();
    CompletableFuture<Void> blocked = new CompletableFuture<>();
    CompletableFuture<Void> resumed = new CompletableFuture<>();
    EventQueue queue =
        new EventQueue(
            event -> {
              blocked.complete(null);
              resumed.join();
              counts.merge(event.kind(), Math.max(event.droppedCount(), 1), Long::sum);
            });
    queue.postEvent(Telemetry.createEvent(Kind.RENEWAL, "", Duration.ZERO, 0));
    blocked.join();
    long limit = EventQueue.MAX_QUEUED_EVENTS;
    for (Kind kind : List.of(Kind.RELEASE, Kind.LOSS)) {
      for (int index = 0; index < limit + 3; index++) {
        queue.postEvent(Telemetry.createEvent(kind, "", Duration.ZERO, 0));
      }
    }
    resumed.complete(null);
    queue.close(BootClock.now() + 60_000);
    assertEquals(
        Map.of(Kind.RENEWAL, 1L, Kind.RELEASE, limit, Kind.LOSS, limit, Kind.OVERFLOW, 6L), counts);
  }
}
