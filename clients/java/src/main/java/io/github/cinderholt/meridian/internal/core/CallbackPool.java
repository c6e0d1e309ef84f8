package io.github.cinderholt.meridian.internal.core;

import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs tasks that may block. It is unbounded, so that one task cannot delay another. Unlike a
 * cached thread pool, it queues tasks at the process's thread limit, and its workers start further
 * workers, so that a burst does not occupy the thread that renews. It needs no mutex.
 */
final class CallbackPool {
  private static final long IDLE_TIMEOUT_SECONDS = 60;
  private static final int MAX_STARTING_WORKERS = 16;
  private static final BlockingQueue<Runnable> TASKS = new LinkedBlockingQueue<>();
  private static final Consumer<Runnable> ADD_TASK = TASKS::add;

  /** Counts the workers that are starting or waiting for a task. */
  private static final AtomicInteger IDLE_COUNT = new AtomicInteger();

  private CallbackPool() {}

  static void execute(Runnable task) {
    Watchdog.retryUntilMemoryIsFree(ADD_TASK, task);
    startWorker(1);
  }

  /** Starts one worker if fewer than {@code minIdleCount} are idle, and a thread can start. */
  static void startWorker(int minIdleCount) {
    if (IDLE_COUNT.get() < minIdleCount) {
      IDLE_COUNT.incrementAndGet();
      try {
        Scheduler.createThread("callback", CallbackPool::runTasks).start();
      } catch (OutOfMemoryError error) {
        IDLE_COUNT.decrementAndGet();
      }
    }
  }

  private static void runTasks() {
    for (Runnable task = takeTask(); task != null; task = takeTask()) {
      // Two starts for each task let the number of threads that are starting grow in a burst.
      startWorker(1);
      startWorker(Math.min(TASKS.size(), MAX_STARTING_WORKERS));
      task.run();
      Thread.interrupted(); // The task may have set the status.
      IDLE_COUNT.incrementAndGet();
    }
    startWorker(Math.min(TASKS.size(), 1));
  }

  /** Returns null if the worker must end. */
  private static Runnable takeTask() {
    try {
      return TASKS.poll(IDLE_TIMEOUT_SECONDS, TimeUnit.SECONDS);
    } catch (InterruptedException error) {
      return null;
    } finally {
      IDLE_COUNT.decrementAndGet();
    }
  }
}
