package io.github.cinderholt.meridian.locks.internal;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** {@link System#exit} waits for the shutdown hooks, so a hook must not wait for its caller. */
public final class Exits {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(20);

  private Exits() {}

  /** Completes {@code future} as soon as {@code thread} is inside {@link System#exit}. */
  public static void completeOnExit(CompletableFuture<Void> future, Thread thread) {
    if (future.isDone()) {
      return;
    }
    if (Stream.of(thread.getStackTrace()).anyMatch(Exits::isExitCall)) {
      future.complete(null);
    } else {
      Hold.schedule(POLL_INTERVAL, () -> completeOnExit(future, thread));
    }
  }

  private static boolean isExitCall(StackTraceElement frame) {
    return frame.getClassName().equals("java.lang.Runtime") && frame.getMethodName().equals("exit");
  }
}
