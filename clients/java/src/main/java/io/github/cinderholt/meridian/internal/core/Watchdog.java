package io.github.cinderholt.meridian.internal.core;

import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/**
 * A thread that repairs a client after an error such as {@link OutOfMemoryError}, which can end any
 * update halfway, and with it any chain of timers. Its own loop allocates nothing.
 */
public final class Watchdog {
  private static final long INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(250);
  private static final long RETRY_DELAY_NANOS = TimeUnit.MILLISECONDS.toNanos(10);

  private final Scheduler scheduler;
  private final Consumer<Throwable> repair;
  private volatile boolean isStopped;

  /** {@code repair} runs under the mutex, and again if it fails. */
  public Watchdog(Scheduler scheduler, Consumer<Throwable> repair) {
    this.scheduler = scheduler;
    this.repair = repair;
  }

  /** Needs no mutex. The caller must create {@code action} before memory can run out. */
  public static <T> void retryUntilMemoryIsFree(Consumer<T> action, T argument) {
    while (true) {
      try {
        action.accept(argument);
        return;
      } catch (OutOfMemoryError error) {
        LockSupport.parkNanos(RETRY_DELAY_NANOS);
      }
    }
  }

  public void start() {
    Scheduler.createThread("watchdog", this::runChecks).start();
  }

  public void stop() {
    isStopped = true;
  }

  private void runChecks() {
    CallbackPool.addClient();
    try {
      checkUntilStopped();
    } finally {
      CallbackPool.removeClient();
    }
  }

  private void checkUntilStopped() {
    while (!isStopped) {
      Throwable failure = scheduler.takeFailure();
      try {
        if (failure != null) {
          scheduler.runLocked(() -> repairUnlessStopped(failure));
        }
      } catch (RuntimeException | Error error) {
        scheduler.recordFailure(failure);
      }
      scheduler.restartThreads();
      LockSupport.parkNanos(INTERVAL_NANOS);
    }
  }

  private void repairUnlessStopped(Throwable failure) {
    if (!isStopped) {
      repair.accept(failure);
    }
  }
}
