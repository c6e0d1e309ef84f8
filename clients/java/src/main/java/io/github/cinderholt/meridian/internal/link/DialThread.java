package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.util.concurrent.Callable;
import java.util.function.Consumer;

/** Runs one search for a connection at a time, without the mutex. */
final class DialThread {
  private final Scheduler scheduler;

  /** That of the current search, or null. */
  private Thread thread;

  DialThread(Scheduler scheduler) {
    this.scheduler = scheduler;
  }

  boolean isRunning() {
    return thread != null;
  }

  /** Calls one of the handlers under the mutex, unless the search was canceled. */
  void start(
      Callable<Connection> search, Consumer<Connection> onSuccess, Consumer<Throwable> onFailure) {
    Runnable runSearch =
        () -> {
          try {
            Connection next = search.call();
            finishSearch(() -> onSuccess.accept(next), next::close);
          } catch (Exception | OutOfMemoryError error) {
            finishSearch(() -> onFailure.accept(error), () -> {});
          }
        };
    try {
      thread = Scheduler.createThread("dialer", scheduler.recordFailures(runSearch));
      thread.start();
    } catch (OutOfMemoryError error) { // The process may have reached its limit of threads.
      thread = null;
      onFailure.accept(error);
    }
  }

  /** Makes the current search fail if it lasts for {@code timeoutMs}. */
  void limitTime(long timeoutMs) {
    if (thread != null) {
      scheduler.schedule(timeoutMs, thread::interrupt);
    }
  }

  void cancel() {
    if (thread != null) {
      thread.interrupt();
      thread = null;
    }
  }

  private void finishSearch(Runnable ifCurrent, Runnable ifCanceled) {
    scheduler.runLocked(
        () -> {
          if (thread == Thread.currentThread()) {
            thread = null;
            ifCurrent.run();
          } else {
            ifCanceled.run();
          }
        });
  }
}
