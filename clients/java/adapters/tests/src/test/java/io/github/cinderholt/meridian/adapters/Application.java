package io.github.cinderholt.meridian.adapters;

import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.SessionOptions;
import io.github.cinderholt.meridian.fence.RedisFence;
import io.github.cinderholt.meridian.fence.ValkeyServer;
import io.github.cinderholt.meridian.locks.FencedLock;
import io.github.cinderholt.meridian.locks.MeridianLocks;
import io.github.cinderholt.meridian.shedlock.MeridianLockProvider;
import io.github.cinderholt.meridian.spring.MeridianLeaderInitiator;
import io.github.cinderholt.meridian.spring.MeridianLockRegistry;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Scanner;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import net.javacrumbs.shedlock.core.LockProvider;
import net.javacrumbs.shedlock.spring.annotation.EnableSchedulerLock;
import net.javacrumbs.shedlock.spring.annotation.SchedulerLock;
import org.springframework.context.annotation.AnnotationConfigApplicationContext;
import org.springframework.context.annotation.Configuration;
import org.springframework.core.env.MapPropertySource;
import org.springframework.integration.leader.DefaultCandidate;
import org.springframework.integration.leader.event.OnGrantedEvent;
import org.springframework.integration.leader.event.OnRevokedEvent;
import org.springframework.integration.support.leader.LockRegistryLeaderInitiator;
import org.springframework.scheduling.annotation.EnableScheduling;
import org.springframework.scheduling.annotation.Scheduled;
import org.springframework.scheduling.concurrent.ThreadPoolTaskScheduler;
import redis.clients.jedis.Jedis;

/** A program that works for as long as an adapter lets it, and then competes for the lock again. */
enum Application {
  LOCK {
    @Override
    AutoCloseable start(Session session, String namespace, String name, Work work) {
      FencedLock lock = new MeridianLocks(session, namespace).get(name);
      FutureTask<Void> loop =
          new FutureTask<>(
              () -> {
                while (true) {
                  lock.lockInterruptibly();
                  work.runUntilInterrupted(lock.getToken());
                  try {
                    lock.unlock();
                    return null;
                  } catch (MeridianException lost) {
                    Thread.interrupted();
                  }
                }
              });
      new Thread(loop).start();
      return () -> loop.cancel(true);
    }
  },
  SPRING_INITIATOR {
    @Override
    AutoCloseable start(Session session, String namespace, String name, Work work) {
      MeridianLockRegistry registry = new MeridianLockRegistry(session, namespace);
      LockRegistryLeaderInitiator initiator =
          new LockRegistryLeaderInitiator(registry, new DefaultCandidate("id", name));
      // It exceeds the TTL, so the revocation cannot depend on the initiator's polling.
      initiator.setHeartBeatMillis(60_000);
      return startContext(() -> registry.obtain(name).getToken(), work, registry, initiator);
    }
  },
  MERIDIAN_INITIATOR {
    @Override
    AutoCloseable start(Session session, String namespace, String name, Work work) {
      MeridianLeaderInitiator initiator =
          new MeridianLeaderInitiator(session, namespace, new DefaultCandidate("id", name));
      return startContext(() -> initiator.getContext().getToken(), work, initiator);
    }
  },
  SHEDLOCK {
    @Override
    AutoCloseable start(Session session, String namespace, String name, Work work) {
      MeridianLockProvider provider = new MeridianLockProvider(session, namespace);
      AnnotationConfigApplicationContext context = new AnnotationConfigApplicationContext();
      context
          .getEnvironment()
          .getPropertySources()
          .addFirst(new MapPropertySource("test", Map.of("job", name)));
      context.registerBean(LockProvider.class, () -> provider);
      context.registerBean(
          Job.class, () -> new Job(() -> work.runUntilInterrupted(provider.getToken(name))));
      context.registerBean(
          ThreadPoolTaskScheduler.class,
          () -> {
            ThreadPoolTaskScheduler scheduler = new ThreadPoolTaskScheduler();
            scheduler.setAcceptTasksAfterContextClose(true); // A close then interrupts the job.
            scheduler.setErrorHandler(error -> {}); // Runs fail during a cut.
            return scheduler;
          });
      context.register(Scheduling.class);
      context.refresh();
      return context;
    }
  };

  /** Shortens the wait for an expiry. A fast namespace needs no such setting. */
  static final SessionOptions SHORT_TTL = SessionOptions.DEFAULT.withTtl(Duration.ofSeconds(4));

  /** Reports "start TOKEN" and "stop" to {@code events}. */
  record Work(Consumer<String> events) {
    /** The time that stopping takes. A release before the stop lets a successor start in it. */
    private static final long STOP_MS = 100;

    void start(long token) {
      events.accept("start " + token);
    }

    void stop() {
      new CompletableFuture<>().completeOnTimeout(null, STOP_MS, TimeUnit.MILLISECONDS).join();
      events.accept("stop");
    }

    void runUntilInterrupted(long token) {
      start(token);
      try {
        Thread.sleep(Long.MAX_VALUE);
      } catch (InterruptedException error) {
        stop();
      }
    }
  }

  /** Enables the annotations of {@link Job}. */
  @Configuration
  @EnableScheduling
  @EnableSchedulerLock(defaultLockAtMostFor = "1s")
  static class Scheduling {}

  /** A task that outlasts its lockAtMostFor. */
  static class Job {
    private final Runnable body;

    Job(Runnable body) {
      this.body = body;
    }

    @Scheduled(fixedDelay = 20)
    @SchedulerLock(name = "${job}")
    public void runBody() {
      body.run();
    }
  }

  abstract AutoCloseable start(Session session, String namespace, String name, Work work);

  /**
   * Takes an application, a namespace, a name and Valkey's port, and prints the events. For each
   * token on standard input it then writes, as a holder does that was paused after its last check.
   */
  public static void main(String[] arguments) throws Exception {
    Session session = MeridianClient.connect().createSession(SHORT_TTL);
    valueOf(arguments[0]).start(session, arguments[1], arguments[2], new Work(System.out::println));
    Scanner input = new Scanner(System.in);
    while (input.hasNextLong()) {
      try (Jedis jedis = ValkeyServer.connect(Integer.parseInt(arguments[3]))) {
        writeToken(jedis, arguments[1] + "/" + arguments[2], input.nextLong());
        System.out.println("written");
      } catch (MeridianException error) {
        System.out.println(error.getCode());
      }
    }
    System.exit(0);
  }

  /** Appends {@code token} to the list "ledger", behind a fence. */
  static void writeToken(Jedis jedis, String path, long token) {
    String script = "return redis.call('RPUSH', KEYS[1], ARGV[1])";
    new RedisFence(jedis::eval, jedis::configGet)
        .runScript(List.of(path), token, script, List.of("ledger"), List.of("" + token));
  }

  private static AutoCloseable startContext(LongSupplier token, Work work, Object... beans) {
    AnnotationConfigApplicationContext context = new AnnotationConfigApplicationContext();
    for (Object bean : beans) {
      context.registerBean(bean.getClass().getName(), Object.class, () -> bean);
    }
    context.addApplicationListener(
        event -> {
          if (event instanceof OnGrantedEvent) {
            work.start(token.getAsLong());
          } else if (event instanceof OnRevokedEvent) {
            work.stop();
          }
        });
    context.refresh();
    return context;
  }
}
