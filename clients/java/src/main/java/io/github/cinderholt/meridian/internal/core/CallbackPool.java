package io.github.cinderholt.meridian.internal.core;

import java.util.Collections;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/**
 * Runs tasks that may block. It is unbounded, so that one task cannot delay another. Unlike a
 * cached thread pool, it queues tasks at the process's thread limit, and its workers start further
 * workers, so that a burst does not occupy the thread that renews. It needs no mutex.
 */
final class CallbackPool {
  /** Completes the application's futures, and so runs their dependent stages. */
  static final CallbackPool COMPLETIONS = new CallbackPool("callback");

  private static final long IDLE_TIMEOUT_MS = 60_000;

  /** An idle worker pins the class loader of an application that has closed its clients. */
  private static final long IDLE_TIMEOUT_WITHOUT_CLIENTS_MS = 100;

  /** Ends the worker that takes it, unless a client is open. */
  private static final Runnable EXIT = () -> {};

  /** Ends the worker that takes it. */
  private static final Runnable FORCED_EXIT = () -> {};

  private static final AtomicInteger CLIENT_COUNT = new AtomicInteger();
  private static final int MAX_STARTING_WORKERS = 16;

  private final String threadName;
  private final BlockingQueue<Runnable> tasks = new LinkedBlockingQueue<>();
  private final Consumer<Runnable> addTask = tasks::add;

  /** Counts the workers that are starting or waiting for a task. */
  private final AtomicInteger idleCount = new AtomicInteger();

  private final AtomicBoolean isWorkerReserved = new AtomicBoolean();

  /** This many idle workers outlast their idle timeouts. */
  private final AtomicInteger spareCount = new AtomicInteger();

  private volatile boolean hasReachedThreadLimit;

  private CallbackPool(String threadName) {
    this.threadName = threadName;
  }

  static void addClient() {
    CLIENT_COUNT.incrementAndGet();
  }

  static void removeClient() {
    if (CLIENT_COUNT.decrementAndGet() == 0) {
      COMPLETIONS.endIdleWorkers();
    }
  }

  void execute(Runnable task) {
    Watchdog.retryUntilMemoryIsFree(addTask, task);
    startWorker(1);
  }

  /** Starts a worker if none is idle, and makes the last one outlast its next idle timeout. */
  void reserveWorker() {
    isWorkerReserved.set(true);
    startWorker(1);
  }

  /**
   * Starts workers until {@code minCount} are idle, and keeps them. At the thread limit it ends
   * them instead, and keeps none from then on, because the application needs those threads.
   */
  void keepSpareWorkers(int minCount) {
    if (minCount <= 0 || hasReachedThreadLimit) {
      return;
    }
    spareCount.accumulateAndGet(minCount, Math::max);
    for (int count = idleCount.get(); count < minCount; count++) {
      if (!startWorker(minCount)) {
        hasReachedThreadLimit = true;
        spareCount.set(0);
        tasks.addAll(Collections.nCopies(Math.max(count - MAX_STARTING_WORKERS, 0), FORCED_EXIT));
        return;
      }
    }
  }

  /** Changes how many idle workers are kept, if any are. It starts none. */
  void adjustSpareCount(int delta) {
    spareCount.updateAndGet(count -> count > 0 ? count + delta : 0);
  }

  private void endIdleWorkers() {
    for (int count = idleCount.get(); count > 0; count--) {
      tasks.add(EXIT);
    }
  }

  /** Starts one worker if fewer than {@code minIdleCount} are idle. Returns false if that fails. */
  private boolean startWorker(int minIdleCount) {
    if (idleCount.get() < minIdleCount) {
      idleCount.incrementAndGet();
      try {
        Scheduler.createThread(threadName, this::runTasks).start();
      } catch (OutOfMemoryError error) {
        idleCount.decrementAndGet();
        return false;
      }
    }
    return true;
  }

  private void runTasks() {
    for (Runnable task = takeTask(); task != null; task = takeTask()) {
      // Two starts for each task let the number of threads that are starting grow in a burst.
      startWorker(1);
      startWorker(Math.min(tasks.size(), MAX_STARTING_WORKERS));
      task.run();
      Thread.interrupted(); // The task may have set the status.
      idleCount.incrementAndGet();
    }
    startWorker(Math.min(tasks.size(), 1));
  }

  /** Returns null if the worker must end. */
  private Runnable takeTask() {
    try {
      Runnable task;
      do {
        long timeoutMs = CLIENT_COUNT.get() > 0 ? IDLE_TIMEOUT_MS : IDLE_TIMEOUT_WITHOUT_CLIENTS_MS;
        task = tasks.poll(timeoutMs, TimeUnit.MILLISECONDS);
      } while (task == EXIT ? CLIENT_COUNT.get() > 0 : task == null && isIdleWorkerNeeded());
      return task == EXIT || task == FORCED_EXIT ? null : task;
    } catch (InterruptedException error) {
      return null;
    } finally {
      idleCount.decrementAndGet();
    }
  }

  private boolean isIdleWorkerNeeded() {
    int count = idleCount.get();
    return count <= spareCount.get() || count == 1 && isWorkerReserved.getAndSet(false);
  }
}
