package io.github.cinderholt.meridian.internal.core;

import java.util.Map;
import java.util.Queue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;

/**
 * Interrupts the threads that work under grants. An interruption waits for its target's operation
 * on a FileChannel, and at the process's thread limit no further worker could start. So the pool
 * has one worker for each target before that target's work starts. It needs no mutex.
 */
public final class Interrupters {
  private static final long IDLE_TIMEOUT_MS = 2000;

  private static final Map<Thread, Target> TARGETS = new ConcurrentHashMap<>();

  /** Has each target at most once, so that it occupies at most one worker. */
  private static final BlockingQueue<Target> READY_TARGETS = new LinkedBlockingQueue<>();

  /** Has one permit for each worker beyond the number of targets. */
  private static final Semaphore SPARE_WORKERS = new Semaphore(0);

  private Interrupters() {}

  /**
   * Reserves a worker for {@code thread} until {@link #releaseWorker}. The reservations for one
   * thread share it.
   *
   * @throws OutOfMemoryError if the process can start no thread
   */
  public static void reserveWorker(Thread thread) {
    TARGETS.compute(
        thread,
        (key, existing) -> {
          Target target = existing != null ? existing : new Target(thread);
          if (existing == null && !SPARE_WORKERS.tryAcquire()) {
            Scheduler.createThread("interrupter", Interrupters::runWorker).start();
          }
          target.reservationCount++;
          return target;
        });
  }

  public static void releaseWorker(Thread thread) {
    updateTarget(thread, target -> target.reservationCount--);
  }

  /**
   * Runs {@code interruption}, which must be idempotent, on the worker of {@code thread}. Without a
   * reservation that thread does no work, so the caller's thread runs it.
   */
  public static void startInterruption(Thread thread, Runnable interruption) {
    Consumer<Target> addInterruption = target -> target.interruptions.add(interruption);
    if (!updateTarget(thread, addInterruption)) {
      interruption.run();
    }
  }

  /** Returns whether {@code thread} is a target afterwards. */
  private static boolean updateTarget(Thread thread, Consumer<Target> update) {
    return TARGETS.computeIfPresent(thread, (key, target) -> target.applyUpdate(update)) != null;
  }

  private static void runWorker() {
    while (true) {
      Target target = pollTarget();
      if (target != null) {
        Watchdog.retryUntilMemoryIsFree(Target::runInterruptions, target);
      } else if (SPARE_WORKERS.tryAcquire()) {
        return;
      }
    }
  }

  private static Target pollTarget() {
    try {
      return READY_TARGETS.poll(IDLE_TIMEOUT_MS, TimeUnit.MILLISECONDS);
    } catch (InterruptedException | OutOfMemoryError error) {
      return null;
    }
  }

  /** Its mutable fields are guarded by its entry in {@link #TARGETS}. */
  private static final class Target {
    private final Thread thread;
    private final Queue<Runnable> interruptions = new ConcurrentLinkedQueue<>();
    private int reservationCount;
    private boolean isScheduled;

    Target(Thread thread) {
      this.thread = thread;
    }

    /** Returns null if the target no longer needs its worker. */
    Target applyUpdate(Consumer<Target> update) {
      Watchdog.retryUntilMemoryIsFree(update, this);
      if (!isScheduled && !interruptions.isEmpty()) {
        Watchdog.retryUntilMemoryIsFree(READY_TARGETS::add, this);
        isScheduled = true;
      }
      if (isScheduled || reservationCount > 0) {
        return this;
      }
      SPARE_WORKERS.release();
      return null;
    }

    void runInterruptions() {
      for (Runnable next = interruptions.poll(); next != null; next = interruptions.poll()) {
        next.run();
      }
      updateTarget(thread, target -> isScheduled = false);
    }
  }
}
