package io.github.cinderholt.meridian;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.EndStages;
import io.github.cinderholt.meridian.testing.TestServer;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ClientTest extends ServerFixture {
  @Test
  void closingGrantReleasesItEvenOnInterruptedThread() throws Exception {
    Session session = client.createSession();
    try (Grant grant = session.acquire(path)) {
      assertEquals(grant.getToken(), client.getAsync(path, CallOptions.DEFAULT).get().token());
      assertTrue(session.tryAcquireAsync(List.of(path), CallOptions.DEFAULT).get().isEmpty());
      Thread.currentThread().interrupt();
    }
    assertTrue(Thread.interrupted());
    waitUntil(() -> !client.get(path).held());
  }

  @Test
  void timeoutOfZeroMakesOneAttempt() throws Exception {
    Session session = client.createSession();
    CallOptions options = CallOptions.ofTimeout(Duration.ZERO);
    session.tryAcquire(List.of(path), options).orElseThrow().close();
    assertEquals(session.acquire(path, Duration.ZERO).getToken(), client.get(path).token());
    assertFails(Code.TIMEOUT, () -> session.acquire(path, Duration.ofMillis(-1)));
    assertTrue(session.tryAcquire(List.of(path), options).isEmpty());
  }

  @Test
  void timeoutAndCancellationWithdrawAcquisitions() throws Exception {
    Session session = client.createSession();
    session.acquire(path);
    assertFails(Code.TIMEOUT, () -> session.acquire(path, Duration.ofMillis(20)));
    CompletableFuture<Grant> canceled = session.acquireAsync(List.of(path), CallOptions.DEFAULT);
    CompletableFuture<Grant> expiring = session.acquireAsync(List.of(path), CallOptions.DEFAULT);
    waitUntil(() -> client.get(path).waiterCount() == 2);
    canceled.cancel(false);
    expiring.orTimeout(1, TimeUnit.MILLISECONDS);
    waitUntil(() -> client.get(path).waiterCount() == 0);
  }

  @Test
  void anyCompletionWithdrawsBeforeDependentStagesRun() throws Exception {
    Session session = client.createSession();
    session.acquire(path);
    CompletableFuture<Grant> completed = session.acquireAsync(List.of(path), CallOptions.DEFAULT);
    CompletableFuture<Grant> expiring = session.acquireAsync(List.of(path), CallOptions.DEFAULT);
    waitUntil(() -> client.get(path).waiterCount() == 2);
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    expiring.whenComplete((grant, error) -> unblocked.join());
    try {
      completed.complete(null);
      expiring.orTimeout(1, TimeUnit.MILLISECONDS);
      waitUntil(() -> client.get(path).waiterCount() == 0);
    } finally {
      unblocked.complete(null);
    }
  }

  @Test
  void cancellationThatRacesGrantLeaksNoLock() throws Exception {
    Session session = client.createSession();
    for (int delayMicros = 0; delayMicros < 5000; delayMicros += 50) {
      session
          .acquireAsync(List.of(path), CallOptions.DEFAULT)
          .orTimeout(delayMicros, TimeUnit.MICROSECONDS)
          .thenAccept(Grant::close);
      try (Grant next = session.acquire(path)) {
        assertTrue(next.isValid());
      }
    }
  }

  @Test
  void blockedCallbackDelaysNoOtherCall() throws Exception {
    Session session = client.createSession();
    Grant grant = session.acquire(path);
    CompletableFuture<LockState> nested =
        grant.onEnd().thenApply(cause -> client.getAsync(path, CallOptions.DEFAULT).join());
    grant.releaseAsync().get();
    assertEquals("test", nested.get().region());
  }

  @Test
  void releaseWithInvalidSuccessorFreesLock() throws Exception {
    Grant grant = client.createSession().acquire(path);
    assertFails(Code.INVALID_ARGUMENT, () -> grant.releaseTo("line\n"));
    assertFalse(client.get(path).held());
  }

  @Test
  void lossIsReportedByClose() throws Exception {
    TestServer other = TestServer.start("orders");
    try (other;
        MeridianClient holder = MeridianClient.connect(other.getConfig())) {
      SessionOptions options = SessionOptions.DEFAULT.withTtl(Duration.ofSeconds(1));
      Grant grant = holder.createSession(options).acquire("orders/a");
      other.close();
      assertEquals(Code.LOCK_LOST, grant.onEnd().get().getCode());
      assertFalse(grant.isValid());
      assertFails(Code.LOCK_LOST, grant::close);
    }
  }

  @Test
  void closeEndsCallsAndFreesLocks() throws Exception {
    MeridianClient other = MeridianClient.connect(server.getConfig());
    Session session = other.createSession();
    Grant grant = session.acquire(path);
    Watch<LockState> watch = other.watch(path);
    assertEquals(grant.getToken(), watch.take().token());
    assertTrue(watch.poll(Duration.ofMillis(10)).isEmpty());
    other.close();
    assertFalse(client.get(path).held());
    assertEquals(Code.CLOSED, grant.onEnd().get().getCode());
    assertFails(Code.CLOSED, watch::take);
    assertFails(Code.CLOSED, () -> session.acquire(path));
    other.close();
  }

  @Test
  void prefixUpdateThatIsTakenLateIsStaleBeyondTheUnreadLimit() throws Exception {
    try (Session session = client.createSession();
        Watch<PrefixUpdate> watch = client.watchPrefix(path)) {
      for (int index = 0; index < 600; index++) {
        session.campaign(path + index, new byte[1000], CallOptions.DEFAULT);
      }
      Thread.sleep(3500);
      assertTrue(watch.take().stale());
      waitUntil(() -> !watch.take().stale());
    }
  }

  @Test
  void unreadPrefixUpdatesAreMerged() throws Exception {
    Session session = client.createSession();
    Grant kept = session.acquire(path + "/a");
    Grant released = session.acquire(path + "/b");
    try (Watch<PrefixUpdate> watch = client.watchPrefix(path)) {
      Thread.sleep(500);
      released.release();
      Grant added = session.acquire(path + "/c");
      Thread.sleep(3000);
      PrefixUpdate update = watch.take();
      assertTrue(update.restart() && update.complete());
      assertEquals(
          List.of(kept.getToken(), added.getToken()),
          update.locks().stream().filter(LockState::held).map(LockState::token).toList());
    }
  }

  @Test
  void prefixWatchThatIsReadOncePerSecondIsNotStale() throws Exception {
    try (Watch<PrefixUpdate> watch = client.watchPrefix(path)) {
      for (int index = 0; index < 3; index++) {
        Thread.sleep(1100);
        assertFalse(watch.poll(Duration.ZERO).map(PrefixUpdate::stale).orElse(false));
      }
    }
  }

  @Test
  void idlePrefixWatchHasChangeOrIsStaleAtTimeout() throws Exception {
    try (Watch<PrefixUpdate> watch = client.watchPrefix(path)) {
      boolean wasStale = watch.take().stale();
      client.createSession().acquire(path);
      Thread.sleep(2100);
      assertTrue(
          watch
              .poll(Duration.ZERO)
              .map(update -> update.stale() || !update.locks().isEmpty())
              .orElse(wasStale));
    }
  }

  @Test
  void tenThousandEndStagesMakeGrantsEndEarlier() throws Exception {
    try (Session session = client.createSession()) {
      IntStream.range(0, 10_000)
          .mapToObj(index -> session.acquireAsync(List.of(path + index), CallOptions.DEFAULT))
          .toList()
          .forEach(grant -> grant.join().onEnd());
      assertTrue(client.createSession().acquire(path).getRemaining().toMillis() <= 7000);
    }
    waitUntil(
        () -> {
          try (Session session = client.createSession()) {
            return session.acquire(path + "-later").getRemaining().toMillis() > 9000;
          }
        });
  }

  @Test
  void endStageThatCannotStartInTimeIsRejected() throws Exception {
    CompletableFuture<Void> notice = new CompletableFuture<>();
    try (Session session = client.createSession()) {
      final Grant counted = session.acquire(path + "-counted");
      final Grant released = session.acquire(path + "-released");
      final Grant grant = session.acquire(path);
      counted.onEnd();
      released.release();
      IntStream.range(0, 11_000).forEach(index -> EndStages.countNotice(notice));
      assertFails(Code.RESOURCE_EXHAUSTED, grant::onEnd);
      assertTrue(grant.isValid());
      assertFalse(counted.onEnd().isDone());
      assertEquals(Code.NOT_HELD, released.onEnd().get().getCode());
      notice.complete(null);
      assertFalse(grant.onEnd().isDone());
    } finally {
      notice.complete(null);
    }
  }

  @Test
  void manyEndNoticesShortenGrantsOnlyByTheirStartTime() throws Exception {
    try (Session session = client.createSession()) {
      IntStream.range(0, 2000)
          .mapToObj(index -> session.acquireAsync(List.of(path + index), CallOptions.DEFAULT))
          .toList()
          .forEach(grant -> grant.join().onEnd());
      long sentAt = System.nanoTime();
      Duration remaining = client.createSession().acquire(path).getRemaining();
      final long startTimeMs = 800;
      assertTrue(remaining.toMillis() <= 10_000 - startTimeMs);
      assertTrue(remaining.plusNanos(System.nanoTime() - sentAt).toMillis() > 9500 - startTimeMs);
    }
  }

  @Test
  void malformedInputIsRejected() {
    assertFails(Code.INVALID_ARGUMENT, () -> client.get(path + "\ud800"));
    assertFails(Code.INVALID_ARGUMENT, () -> ClientConfig.of("127.0.0.1:65536"));
    assertFails(Code.INVALID_ARGUMENT, ClientConfig::of);
    assertThrows(IOException.class, () -> TestServer.start("INVALID"));
  }

  @Test
  void missingFileIsNamed(@TempDir Path directory) {
    Path missing = directory.resolve("missing.pem");
    ClientConfig config =
        server.getConfig().withTls(new ClientConfig.TlsFiles(missing, missing, missing));
    String message =
        assertThrows(MeridianException.class, () -> MeridianClient.connect(config)).getMessage();
    assertTrue(message.contains("missing.pem"), message);
  }
}
