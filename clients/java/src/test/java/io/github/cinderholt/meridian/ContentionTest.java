package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class ContentionTest extends ServerFixture {
  @Test
  void locksAreRankedByTheirQueues() throws InterruptedException {
    Session session = client.createSession();
    for (int waiterCount : List.of(1, 3, 2)) {
      session.acquire("test/ranked/" + waiterCount);
      for (int index = 0; index < waiterCount; index++) {
        session.acquireAsync(List.of("test/ranked/" + waiterCount), CallOptions.DEFAULT);
      }
    }
    assertTrue(session.tryAcquire("test/ranked/2").isEmpty()); // It follows the waiters.

    ContentionReport report = measureContention("test", 200);
    assertEquals(
        List.of("ranked/3 3", "ranked/2 2", "ranked/1 1"),
        report.locks().stream()
            .filter(lock -> lock.name().startsWith("ranked/"))
            .map(lock -> lock.name() + " " + lock.waiterCount())
            .toList());
    assertTrue(report.interval().toMillis() >= 100);
    assertFails(Code.INVALID_ARGUMENT, () -> measureContention("test", 0));
    assertFails(Code.NOT_FOUND, () -> measureContention("missing", 1));
  }

  private ContentionReport measureContention(String namespace, long intervalMs)
      throws InterruptedException {
    return client.measureContention(namespace, Duration.ofMillis(intervalMs), CallOptions.DEFAULT);
  }
}
