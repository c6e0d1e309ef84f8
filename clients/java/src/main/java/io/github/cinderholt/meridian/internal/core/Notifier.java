package io.github.cinderholt.meridian.internal.core;

import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Runs notices that do not block, in order, on one thread. That thread lasts from the first use to
 * the client's close, so no notice depends on the start of a thread.
 */
public final class Notifier {
  private static final long IDLE_TIMEOUT_AFTER_CLOSE_MS = 100;

  private final Scheduler scheduler;
  private final ThreadPoolExecutor executor;
  private final Consumer<Runnable> enqueue;

  Notifier(Scheduler scheduler, String threadName) {
    this.scheduler = scheduler;
    executor =
        new ThreadPoolExecutor(
            1,
            1,
            IDLE_TIMEOUT_AFTER_CLOSE_MS,
            TimeUnit.MILLISECONDS,
            new LinkedBlockingQueue<>(),
            task -> Scheduler.createThread(threadName, task));
    enqueue = notice -> executor.execute(() -> runNotice(notice));
  }

  /**
   * Must precede {@link #postNotice}. Call it without the mutex, under which the error at the
   * process's thread limit would end all grants.
   */
  public void startThread() {
    executor.prestartCoreThread();
  }

  /** Queues {@code notice} once the mutex is released. */
  public void postNotice(Runnable notice) {
    scheduler.deferWakeup(() -> Watchdog.retryUntilMemoryIsFree(enqueue, notice));
  }

  /** Lets the thread end when it is idle. A later notice starts another. */
  void releaseThread() {
    executor.allowCoreThreadTimeOut(true);
  }

  private static void runNotice(Runnable notice) {
    try {
      notice.run();
    } catch (Throwable error) { // The executor would need a new thread.
      ErrorLog.logError("A listener has failed", error);
    }
  }
}
