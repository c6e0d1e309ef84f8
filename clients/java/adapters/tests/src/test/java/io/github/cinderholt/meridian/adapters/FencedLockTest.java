package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.SessionOptions;
import io.github.cinderholt.meridian.locks.FencedLock;
import io.github.cinderholt.meridian.locks.MeridianLocks;
import java.nio.channels.spi.AbstractInterruptibleChannel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FencedLockTest extends ServerFixture {
  private int unguardedCount;

  /** Like a FileChannel on a stalled disk: an interruption returns only after the write. */
  private static final class StalledChannel extends AbstractInterruptibleChannel {
    final CompletableFuture<Void> writeStart = new CompletableFuture<>();
    final CompletableFuture<Void> writeEnd = new CompletableFuture<>();

    void write() {
      begin();
      writeStart.complete(null);
      writeEnd.join();
    }

    @Override
    protected void implCloseChannel() {
      writeEnd.join();
    }
  }

  private FencedLock createLock() {
    return new MeridianLocks(session, NAMESPACE).get(name);
  }

  @Test
  void reentryKeepsTheTokenUntilTheLastUnlock() throws Exception {
    MeridianLocks locks = new MeridianLocks(session, NAMESPACE);
    FencedLock lock = locks.get(name);
    lock.lock();
    long token = lock.getToken();
    assertTrue(locks.get(name).tryLock());
    assertEquals(2, lock.getHoldCount());
    lock.unlock();
    assertEquals(token, lock.getToken());
    assertEquals(token, client.get(lock.getPath()).token());
    lock.unlock();
    assertFalse(client.get(path).held());
    assertFalse(lock.isHeldByCurrentThread());
    assertThrows(IllegalMonitorStateException.class, lock::unlock);
    assertThrows(IllegalMonitorStateException.class, lock::getToken);
  }

  @Test
  void belongsToOneThreadAndOneName() throws Exception {
    MeridianLocks locks = new MeridianLocks(session, NAMESPACE);
    FencedLock lock = locks.get(name + "Aa");
    lock.lock();
    startThread(
            () -> {
              assertFalse(lock.tryLock());
              assertFalse(lock.tryLock(20, TimeUnit.MILLISECONDS));
              assertThrows(IllegalMonitorStateException.class, lock::unlock);
              assertTrue(locks.get(name + "BB").tryLock()); // The names have one hash code.
              return null;
            })
        .get();
    assertTrue(lock.isHeldByCurrentThread());
  }

  @Test
  void excludesThreadsOfTwoInstancesWithIncreasingTokens() throws Exception {
    List<FencedLock> locks = List.of(createLock(), createLock());
    List<Long> tokens = new CopyOnWriteArrayList<>();
    List<Future<Void>> threads = new ArrayList<>();
    for (int index = 0; index < 6; index++) {
      FencedLock lock = locks.get(index % 2);
      threads.add(
          startThread(
              () -> {
                for (int round = 0; round < 20; round++) {
                  lock.lock();
                  int count = unguardedCount;
                  tokens.add(lock.getToken());
                  Thread.sleep(1);
                  unguardedCount = count + 1;
                  lock.unlock();
                }
                return null;
              }));
    }
    for (Future<Void> thread : threads) {
      thread.get();
    }
    assertEquals(120, unguardedCount);
    assertEquals(tokens.stream().distinct().sorted().toList(), tokens);
  }

  @ParameterizedTest
  @ValueSource(longs = {Long.MIN_VALUE, 0, 1, 50_000_000})
  void shortTimeoutTakesOnlyAFreeLock(long timeoutNanos) throws Exception {
    FencedLock lock = createLock();
    try (Grant other = session.acquire(path)) {
      assertFalse(lock.tryLock(timeoutNanos, TimeUnit.NANOSECONDS));
      assertEquals(0, lock.getHoldCount());
    }
    waitUntil(() -> !client.get(path).held());
    assertTrue(lock.tryLock(timeoutNanos, TimeUnit.NANOSECONDS));
  }

  @Test
  void lockAndUnlockKeepTheInterruptStatus() throws Exception {
    FencedLock lock = createLock();
    Grant other = session.acquire(path);
    Future<Boolean> waiter =
        startThread(
            () -> {
              Thread.currentThread().interrupt();
              lock.lock();
              lock.unlock();
              assertTrue(lock.tryLock());
              return Thread.interrupted();
            });
    waitUntil(() -> client.get(path).waiterCount() == 1);
    other.release();
    assertTrue(waiter.get());
  }

  @Test
  void interruptionWithdrawsTheWait() throws Exception {
    FencedLock lock = createLock();
    try (Grant other = session.acquire(path)) {
      Future<Boolean> waiter = startThread(() -> lock.tryLock(1, TimeUnit.DAYS));
      waitUntil(() -> client.get(path).waiterCount() == 1);
      waiter.cancel(true);
      waitUntil(() -> client.get(path).waiterCount() == 0);
    }
    assertTrue(lock.tryLock(1, TimeUnit.MINUTES));
  }

  @Test
  void lossIsFinalAndExcludesLocalThreadsUntilTheUnlock() throws Exception {
    FencedLock lock =
        new MeridianLocks(client.createSession(Application.SHORT_TTL), NAMESPACE).get(name);
    lock.lock();
    lock.lock();
    Future<?> revocation =
        startThread(
            () -> {
              runCommand(ENDPOINT, "force-release", path);
              return null;
            });
    assertThrows(InterruptedException.class, () -> Thread.sleep(Long.MAX_VALUE));
    assertFalse(lock.isHeldByCurrentThread());
    assertFails(Code.LOCK_LOST, lock::getToken);
    assertFails(Code.LOCK_LOST, lock::tryLock);
    revocation.get();
    assertFalse(startThread(lock::tryLock).get());
    lock.unlock();
    assertFails(Code.LOCK_LOST, lock::unlock);
    assertTrue(lock.tryLock(1, TimeUnit.MINUTES));
  }

  @Test
  void holderIsInterruptedWhileItsGrantIsStillValid() throws Exception {
    try (Proxy proxy = new Proxy()) {
      Session holder = proxy.client.createSession();
      FencedLock lock = new MeridianLocks(holder, NAMESPACE, Duration.ofSeconds(4)).get(name);
      Grant sibling = holder.acquire(path + "-sibling"); // It has the same deadline.
      lock.lock();
      proxy.setCut(true);
      assertThrows(InterruptedException.class, () -> Thread.sleep(Long.MAX_VALUE));
      assertTrue(sibling.isValid());
      assertFails(Code.LOCK_LOST, lock::unlock);
    }
  }

  @Test
  void unlockedThreadIsNotInterrupted() throws Exception {
    FencedLock lock = createLock();
    lock.lock();
    lock.unlock();
    // Listeners run in order, so the first grant's has run before this one.
    CompletableFuture<MeridianException> end = new CompletableFuture<>();
    session.acquire(path).addEndListener(end::complete);
    session.close();
    end.join();
    assertFalse(Thread.interrupted());
  }

  @Test
  void blockedInterruptionDelaysNoOtherHolder() throws Exception {
    MeridianLocks locks = new MeridianLocks(session, NAMESPACE);
    StalledChannel channel = new StalledChannel();
    startThread(
        () -> {
          locks.get(name + "-writer").lock();
          channel.write();
          return null;
        });
    channel.writeStart.join();
    try {
      locks.get(name).lock();
      startThread(Executors.callable(session::close));
      assertThrows(InterruptedException.class, () -> Thread.sleep(20_000));
    } finally {
      channel.writeEnd.complete(null);
    }
  }

  @Test
  void eachHoldingThreadHasAnInterrupterBeforeItsWorkStarts() throws Exception {
    MeridianLocks locks = new MeridianLocks(session, NAMESPACE);
    CompletableFuture<Void> unblocked = new CompletableFuture<>();
    List<CompletableFuture<Void>> starts = new ArrayList<>();
    try {
      for (int index = 0; index < 20; index++) {
        FencedLock lock = locks.get(name + index);
        CompletableFuture<Void> started = new CompletableFuture<>();
        starts.add(started);
        startThread(
            () -> {
              lock.lock();
              started.complete(null);
              unblocked.join();
              lock.unlock();
              return null;
            });
      }
      starts.forEach(CompletableFuture::join);
      assertTrue(countInterrupters() >= starts.size());
    } finally {
      unblocked.complete(null);
    }
    waitUntil(() -> countInterrupters() < starts.size());
  }

  private static long countInterrupters() {
    return Thread.getAllStackTraces().keySet().stream()
        .filter(thread -> thread.getName().equals("meridian-interrupter"))
        .count();
  }

  @Test
  void closeKeepsTheLockUntilTheUnlock() throws Exception {
    FencedLock lock = new MeridianLocks(session, NAMESPACE, Duration.ofSeconds(4)).get(name);
    lock.lock();
    Future<?> closure = startThread(Executors.callable(session::close));
    assertThrows(InterruptedException.class, () -> Thread.sleep(Long.MAX_VALUE));
    assertTrue(client.get(path).held());
    assertThrows(MeridianException.class, lock::unlock);
    closure.get();
    assertFalse(client.get(path).held());
  }

  @Test
  void closeWithZeroStopTimeoutKeepsTheLockOfARunningThread() throws Exception {
    FencedLock lock = new MeridianLocks(session, NAMESPACE, Duration.ZERO).get(name);
    lock.lock();
    Future<?> closure = startThread(Executors.callable(session::close));
    assertThrows(InterruptedException.class, () -> Thread.sleep(Long.MAX_VALUE));
    closure.get();
    assertTrue(client.get(path).held());
    assertThrows(MeridianException.class, lock::unlock);
  }

  @Test
  void closeFreesALockThatIsNeverUnlocked() throws Exception {
    // It exceeds the time after which a session without grants is idle, and sends no close.
    FencedLock lock = new MeridianLocks(session, NAMESPACE, Duration.ofSeconds(4)).get(name);
    assertTrue(startThread(lock::tryLock).get());
    session.close();
    assertFalse(client.get(path).held());
  }

  @Test
  void constructorRejectsAStopTimeoutThatDoesNotFit() {
    Duration stopTimeout = Duration.ofSeconds(2);
    new MeridianLocks(session, NAMESPACE, stopTimeout);
    String message =
        assertFails(
                Code.INVALID_ARGUMENT,
                () -> new MeridianLocks(session, FAST_NAMESPACE, stopTimeout))
            .getMessage();
    assertTrue(message.matches(".*stopTimeout \\(2000 ms\\) must be at most \\d+ ms.*"), message);
    Session shortSession = client.createSession(Application.SHORT_TTL);
    assertFails(
        Code.INVALID_ARGUMENT, () -> new MeridianLocks(shortSession, NAMESPACE, stopTimeout));
    assertFails(Code.NOT_FOUND, () -> new MeridianLocks(session, "missing"));
    assertFails(Code.INVALID_ARGUMENT, () -> new MeridianLocks(session, "test/prefix"));
    assertFails(Code.INVALID_ARGUMENT, () -> new MeridianLocks(session, NAMESPACE).get(""));
  }

  @Test
  void longTtlPermitsALongStopTimeout() {
    String namespace = "long." + name;
    runCommand(ENDPOINT, "namespace", "create", namespace, "--max-ttl=5m");
    Session holder = client.createSession(SessionOptions.DEFAULT.withTtl(Duration.ofMinutes(5)));
    FencedLock lock = new MeridianLocks(holder, namespace, Duration.ofMinutes(2)).get("lock");
    assertTrue(lock.tryLock());
    assertTrue(lock.isHeldByCurrentThread());
    lock.unlock();
    assertFails(
        Code.INVALID_ARGUMENT, () -> new MeridianLocks(holder, namespace, Duration.ofMinutes(3)));
  }

  @Test
  void grantThatDoesNotOutlastTheStopTimeoutIsReleased() throws Exception {
    runCommand(ENDPOINT, "namespace", "create", name);
    FencedLock lock = new MeridianLocks(session, name, Duration.ofSeconds(4)).get("lock");
    runCommand(ENDPOINT, "namespace", "set-policy", name, "fast");
    // The session keeps its deadline from the earlier policy.
    waitUntil(
        () -> {
          try (Grant grant = session.acquire(name + "/other")) {
            return grant.getRemaining().toMillis() < 4000;
          }
        });
    assertFails(Code.UNAVAILABLE, lock::tryLock);
    assertFalse(lock.tryLock(10, TimeUnit.MILLISECONDS));
    waitUntil(() -> !client.get(lock.getPath()).held());
  }
}
