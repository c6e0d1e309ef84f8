package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** It has a server of its own, which it stops. */
class MassLossTest extends ServerFixture {
  @Test
  void noThreadEndsBeforeTheLastIsInterrupted() throws Exception {
    List<String> elections = IntStream.range(0, 1200).mapToObj(String::valueOf).toList();
    Queue<Thread> threads = new ConcurrentLinkedQueue<>();
    AtomicInteger stoppedCount = new AtomicInteger();
    CompletableFuture<Long> endedCount = new CompletableFuture<>();
    client.startElector(
        ElectorConfig.builder(path, "worker")
            .elections(elections)
            .maxHandlerCount(elections.size())
            .ttl(Duration.ofSeconds(5))
            .build(),
        campaign -> {
          campaign.awaitLeadership();
          threads.add(Thread.currentThread());
          try {
            Thread.sleep(Long.MAX_VALUE);
          } finally {
            if (stoppedCount.incrementAndGet() == elections.size()) {
              endedCount.complete(threads.stream().filter(thread -> !thread.isAlive()).count());
            }
          }
        });
    waitUntil(() -> threads.size() == elections.size());
    server.close();
    assertEquals(0, endedCount.get());
    waitUntil(() -> threads.stream().noneMatch(Thread::isAlive));
  }
}
