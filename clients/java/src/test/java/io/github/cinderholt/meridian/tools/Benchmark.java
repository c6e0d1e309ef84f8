package io.github.cinderholt.meridian.tools;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianClient;
import io.github.cinderholt.meridian.Session;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/**
 * Times acquire and release in a closed loop, on the cluster that the MERIDIAN_ variables name. The
 * arguments are {@code --concurrency N [--large] [--one-lock] [--mode shared|permit]}. Each thread
 * has its own lock in us-east, or with {@code --one-lock} all use one. A wrong answer fails it.
 */
public final class Benchmark {
  private static final long WARMUP_SECONDS = 4;
  private static final long MEASURED_SECONDS = 2;

  private final long measurementStart =
      System.nanoTime() + TimeUnit.SECONDS.toNanos(WARMUP_SECONDS);
  private final long measurementEnd = measurementStart + TimeUnit.SECONDS.toNanos(MEASURED_SECONDS);
  private final Map<Object, Long> lastTokens = new ConcurrentHashMap<>();

  private Benchmark() {}

  public static void main(String[] arguments) throws InterruptedException, ExecutionException {
    List<Long> times = new ArrayList<>();
    ExecutorService pool = Executors.newCachedThreadPool();
    try (MeridianClient client = MeridianClient.connect()) {
      Session session = client.createSession();
      Benchmark benchmark = new Benchmark();
      boolean isLarge = List.of(arguments).contains("--large");
      String prefix =
          "us-east/benchmark/" + ProcessHandle.current().pid() + "x".repeat(isLarge ? 400 : 0);
      byte[] value = new byte[isLarge ? 4096 : 0];
      CallOptions options =
          List.of(arguments).contains("permit")
              ? CallOptions.DEFAULT.withPermits(Integer.parseInt(arguments[1]))
              : List.of(arguments).contains("shared")
                  ? CallOptions.DEFAULT.withShared()
                  : CallOptions.DEFAULT;
      List<Callable<List<Long>>> workers = new ArrayList<>();
      for (int index = 0; index < Integer.parseInt(arguments[1]); index++) {
        String path = prefix + "/" + (List.of(arguments).contains("--one-lock") ? 0 : index);
        workers.add(() -> benchmark.timeCycles(session, path, value, options));
      }
      for (Future<List<Long>> worker : pool.invokeAll(workers)) {
        times.addAll(worker.get());
      }
    } finally {
      pool.shutdown();
    }
    Collections.sort(times);
    System.out.printf(
        "%d operations/s; acquire + release: p50 %.2f ms, p99 %.2f ms%n",
        2 * times.size() / MEASURED_SECONDS,
        times.get(times.size() / 2) / 1e6,
        times.get((int) (times.size() * 0.99)) / 1e6);
  }

  private List<Long> timeCycles(Session session, String path, byte[] value, CallOptions options)
      throws InterruptedException {
    List<Long> times = new ArrayList<>();
    for (long start = System.nanoTime(); start < measurementEnd; start = System.nanoTime()) {
      try (Grant grant =
          options == CallOptions.DEFAULT
              ? session.campaign(path, value, options)
              : session.acquire(List.of(path), options)) {
        // Only one thread's readers, and only one slot's permits, follow each other.
        Object key = grant.isShared() ? Thread.currentThread() : List.of(path, grant.getSlot());
        long previous = Objects.requireNonNullElse(lastTokens.put(key, grant.getToken()), 0L);
        Thread.yield();
        if (previous >= grant.getToken()
            || lastTokens.get(key) != grant.getToken()
            || !grant.isValid()) {
          throw new AssertionError(
              "grant " + grant.getToken() + " of " + path + " is not exclusive");
        }
      }
      if (start >= measurementStart) {
        times.add(System.nanoTime() - start);
      }
    }
    return times;
  }
}
