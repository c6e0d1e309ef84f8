package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.shedlock.MeridianLockProvider;
import io.github.cinderholt.meridian.shedlock.MeridianLockProvider.Overrun;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import net.javacrumbs.shedlock.core.DefaultLockingTaskExecutor;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.LockExtender;
import net.javacrumbs.shedlock.core.LockProvider;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.support.LockException;
import org.junit.jupiter.api.Test;

class ShedLockTest extends ServerFixture {
  private static final Duration HOUR = Duration.ofHours(1);

  private MeridianLockProvider createProvider() {
    return new MeridianLockProvider(client.createSession(), NAMESPACE);
  }

  private LockConfiguration configure(Duration lockAtMostFor, Duration lockAtLeastFor) {
    return new LockConfiguration(Instant.now(), name, lockAtMostFor, lockAtLeastFor);
  }

  private Optional<SimpleLock> tryLock(LockProvider provider) {
    return provider.lock(configure(HOUR, Duration.ZERO));
  }

  @Test
  void skipsATaskUntilTheUnlock() throws Exception {
    MeridianLockProvider provider = createProvider();
    SimpleLock lock = provider.lock(configure(Duration.ZERO, Duration.ZERO)).orElseThrow();
    assertTrue(tryLock(provider).isEmpty());
    assertTrue(tryLock(createProvider()).isEmpty());
    assertEquals(client.get(provider.getPath(name)).token(), provider.getToken(name));
    lock.unlock();
    assertThrows(IllegalStateException.class, lock::unlock);
    assertFails(Code.NOT_HELD, () -> provider.getToken(name));
    assertTrue(tryLock(provider).isPresent());
  }

  @Test
  void lockAtLeastForOutlastsTheHolder() throws Exception {
    try (Proxy proxy = new Proxy()) {
      Session holder = proxy.client.createSession(Application.SHORT_TTL);
      SimpleLock lock =
          new MeridianLockProvider(holder, NAMESPACE).lock(configure(HOUR, HOUR)).orElseThrow();
      proxy.setCut(true);
      assertThrows(InterruptedException.class, () -> Thread.sleep(Long.MAX_VALUE));
      assertTrue(lock.extend(HOUR, HOUR).isEmpty());
      assertThrows(LockException.class, lock::unlock);
      waitUntil(() -> !client.get(path).held());
      assertTrue(tryLock(createProvider()).isEmpty());
    }
  }

  @Test
  void lockAtLeastForOutlastsTheUnlockAndEnds() throws Exception {
    MeridianLockProvider provider = createProvider();
    long startedAt = System.nanoTime();
    provider.lock(configure(HOUR, Duration.ofSeconds(3))).orElseThrow().unlock();
    waitUntil(() -> tryLock(provider).isPresent());
    assertTrue(System.nanoTime() - startedAt >= TimeUnit.SECONDS.toNanos(3));
  }

  /** The expected failure of docs/known-issues/lock-at-least-for-ends-before-the-next-run.md. */
  @Test
  void lockAtLeastForEndsBeforeTheNextRun() {
    Duration period = Duration.ofMinutes(15);
    createProvider().lock(configure(period, Duration.ofMinutes(14))).orElseThrow().unlock();
    String state = runCommand(ENDPOINT, "get", "--json", path);
    Matcher retention = Pattern.compile("\"retained_ms\": ?(\\d+)").matcher(state);
    assertTrue(retention.find(), state);
    assertThrows(
        AssertionError.class,
        () -> assertTrue(Long.parseLong(retention.group(1)) < period.toMillis()),
        "unexpected pass: make this an ordinary test, and delete its page in docs/known-issues");
  }

  @Test
  void extensionKeepsTheTokenAndProlongsLockAtLeastFor() throws Exception {
    MeridianLockProvider provider = createProvider();
    Runnable task =
        () -> {
          long token = provider.getToken(name);
          LockExtender.extendActiveLock(HOUR, HOUR);
          LockExtender.extendActiveLock(HOUR, Duration.ZERO); // This must not shorten the first.
          assertEquals(token, provider.getToken(name));
        };
    new DefaultLockingTaskExecutor(provider).executeWithLock(task, configure(HOUR, Duration.ZERO));
    assertTrue(client.get(path).held());
    assertTrue(tryLock(provider).isEmpty());
  }

  @Test
  void overrunCanInterruptAndRelease() throws Exception {
    MeridianLockProvider provider =
        new MeridianLockProvider(session, NAMESPACE, Duration.ZERO, Overrun.INTERRUPT_AND_RELEASE);
    SimpleLock lock = provider.lock(configure(Duration.ofMillis(50), Duration.ZERO)).orElseThrow();
    assertThrows(InterruptedException.class, () -> Thread.sleep(Long.MAX_VALUE));
    waitUntil(() -> !client.get(path).held());
    assertTrue(tryLock(provider).isEmpty(), "the task still runs in this process");
    assertFails(Code.LOCK_LOST, () -> provider.getToken(name));
    assertTrue(tryLock(createProvider()).isPresent());
    assertThrows(LockException.class, lock::unlock);
  }

  @Test
  void rejectsLockAtLeastForAboveTheLimit() {
    Duration week = Duration.ofDays(7);
    LockException error =
        assertThrows(LockException.class, () -> createProvider().lock(configure(week, week)));
    assertTrue(error.getMessage().contains("must be from zero to PT24H"), error.getMessage());
  }
}
