package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.EndStages;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class EndStageThreadsTest extends ServerFixture {
  @Test
  void massLossNeedsBoundedNumberOfThreadStarts() throws Exception {
    final int grantCount = 1600;
    Set<Thread> stageThreads = ConcurrentHashMap.newKeySet();
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    Session session = client.createSession();
    List<Grant> grants =
        IntStream.range(0, grantCount)
            .mapToObj(index -> session.acquireAsync(List.of(path + index), CallOptions.DEFAULT))
            .toList()
            .stream()
            .map(CompletableFuture::join)
            .toList();
    try {
      for (Grant grant : grants) {
        grant
            .onEnd()
            .thenRun(
                () -> {
                  stageThreads.add(Thread.currentThread());
                  unblocked.join();
                });
      }
      final Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();
      session.close();
      waitUntil(() -> stageThreads.size() == grantCount);
      stageThreads.removeAll(earlierThreads);
      // The default validity allows 1,000 starts. Other completions can occupy a few workers.
      assertTrue(stageThreads.size() <= 1050, stageThreads.size() + " threads had to start");
    } finally {
      unblocked.complete(null);
    }
  }

  @Test
  void repeatedFuturesCountOnceTheyHaveStages() throws Exception {
    final int maxCount = 10_500;
    CompletableFuture<Void> otherNotice = new CompletableFuture<>();
    try (Session session = client.createSession()) {
      Grant grant = session.acquire(path);
      IntStream.range(0, 2 * maxCount).forEach(index -> grant.onEnd());
      CompletableFuture<MeridianException> canceled = grant.onEnd();
      canceled.thenRun(() -> {});
      assertFails(
          Code.RESOURCE_EXHAUSTED,
          () -> {
            for (int index = 0; index < maxCount; index++) {
              EndStages.countNotice(otherNotice);
              grant.onEnd();
            }
          });
      canceled.cancel(false);
      CompletableFuture<MeridianException> last = grant.onEnd();
      otherNotice.complete(null);
      CompletableFuture<Code> code = last.thenApply(MeridianException::getCode);
      grant.release();
      assertEquals(Code.NOT_HELD, code.get());
    } finally {
      otherNotice.complete(null);
    }
  }
}
