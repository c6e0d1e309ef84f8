package io.github.cinderholt.meridian.adapters;

import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.shedlock.MeridianLockProvider;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import net.javacrumbs.shedlock.core.LockConfiguration;
import net.javacrumbs.shedlock.core.LockProvider;
import net.javacrumbs.shedlock.core.SimpleLock;
import net.javacrumbs.shedlock.spring.annotation.EnableSchedulerLock;
import net.javacrumbs.shedlock.support.LockException;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Bean;
import org.springframework.core.env.MapPropertySource;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;

/** A task runs on one host at a time during a shutdown, and once after a delay. */
class ShedLockReleaseTest extends ServerFixture {
  private static final Duration HOUR = Duration.ofHours(1);

  static class Scheduler {
    @Bean
    ThreadPoolTaskScheduler taskScheduler() {
      ThreadPoolTaskScheduler scheduler = new ThreadPoolTaskScheduler();
      scheduler.setWaitForTasksToCompleteOnShutdown(true);
      scheduler.setAwaitTerminationSeconds(60);
      return scheduler;
    }
  }

  @EnableScheduling
  @EnableSchedulerLock(defaultLockAtMostFor = "10m")
  static class Locking {
    @Bean
    MeridianClient client() throws InterruptedException {
      return MeridianClient.connect(SERVER.getConfig());
    }

    @Bean
    LockProvider lockProvider(MeridianClient client) {
      return new MeridianLockProvider(client.createSession(), NAMESPACE);
    }
  }

  private LockConfiguration configure(Duration lockAtMostFor, Duration lockAtLeastFor) {
    return new LockConfiguration(Instant.now(), name, lockAtMostFor, lockAtLeastFor);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void taskKeepsItsLockThroughAGracefulShutdown(boolean isSchedulerFirst) throws Exception {
    BlockingQueue<String> events = new LinkedBlockingQueue<>();
    CompletableFuture<Void> mayFinish = new CompletableFuture<>();
    Runnable task =
        () -> {
          events.add("start");
          mayFinish.join();
          events.add("interrupted " + Thread.interrupted());
        };
    AnnotationConfigApplicationContext context = new AnnotationConfigApplicationContext();
    context
        .getEnvironment()
        .getPropertySources()
        .addFirst(new MapPropertySource("test", Map.of("job", name)));
    context.register(isSchedulerFirst ? Scheduler.class : Locking.class);
    context.register(isSchedulerFirst ? Locking.class : Scheduler.class);
    context.registerBean(Application.Job.class, () -> new Application.Job(task));
    context.refresh();
    assertEquals("start", events.take());
    Future<?> closure = startThread(Executors.callable(context::close));
    Thread.sleep(1500); // Three stop timeouts.
    boolean wasHeld = client.get(path).held();
    mayFinish.complete(null);
    closure.get();
    assertTrue(wasHeld);
    assertEquals("interrupted false", events.take());
    assertFalse(client.get(path).held());
  }

  @Test
  void lockOfATaskThatOutlastsBothClosesIsLeftToExpire() throws Exception {
    MeridianLockProvider provider = new MeridianLockProvider(session, NAMESPACE);
    SimpleLock lock = provider.lock(configure(Duration.ofMillis(50), Duration.ZERO)).orElseThrow();
    startThread(Executors.callable(provider::close)).get();
    assertTrue(provider.lock(configure(HOUR, Duration.ZERO)).isEmpty());
    Future<?> closure = startThread(Executors.callable(session::close));
    assertThrows(InterruptedException.class, () -> Thread.sleep(Long.MAX_VALUE));
    closure.get();
    assertTrue(client.get(path).held());
    assertThrows(LockException.class, lock::unlock);
  }

  @Test
  void taskCanCloseItsOwnProvider() {
    MeridianLockProvider provider = new MeridianLockProvider(session, NAMESPACE);
    SimpleLock lock = provider.lock(configure(HOUR, Duration.ZERO)).orElseThrow();
    provider.close();
    lock.unlock();
    assertTrue(provider.lock(configure(HOUR, Duration.ZERO)).isEmpty());
  }

  @Test
  void attemptThatOutlastsLockAtLeastForSkipsItsRun() throws Exception {
    Duration lockAtLeastFor = Duration.ofMillis(200);
    try (Proxy proxy = new Proxy()) {
      MeridianLockProvider delayed =
          new MeridianLockProvider(proxy.client.createSession(), NAMESPACE);
      proxy.setCut(true);
      Future<?> attempt = startThread(() -> delayed.lock(configure(HOUR, lockAtLeastFor)));
      Thread.sleep(1500);
      proxy.setCut(false);
      Throwable error = assertThrows(ExecutionException.class, attempt::get).getCause();
      assertEquals(LockException.class, error.getClass());
      assertTrue(error.getMessage().contains("lockAtLeastFor (PT0.2S)"), error.getMessage());
      waitUntil(() -> !client.get(path).held());
    }
  }
}
