package io.github.cinderholt.meridian.internal.core;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;

/**
 * The mutex and the timers of one client. Unless a method says otherwise, the internal packages
 * require the mutex. Neither I/O nor the application's code runs under it.
 */
public final class Scheduler {
  private final ReentrantLock mutex = new ReentrantLock();
  private final ScheduledThreadPoolExecutor timers =
      new ScheduledThreadPoolExecutor(1, task -> createThread("timer", task));
  private final Notifier listeners = new Notifier(this, "listener");
  private final Notifier waker = new Notifier(this, "waker");
  private List<Runnable> wakeups = List.of();
  private volatile Throwable failure;

  /** A scheduled action. */
  public static final class Timer {
    private Future<?> future;

    /** Prevents the action, even if it is already waiting for the mutex. Accepts null. */
    public static void cancel(Timer timer) {
      if (timer != null) {
        timer.future.cancel(false);
      }
    }
  }

  public Scheduler() {
    timers.setRemoveOnCancelPolicy(true);
    // The thread ends after the last timer, so an elector's timeouts outlast the client's close.
    timers.setKeepAliveTime(1, TimeUnit.SECONDS);
    timers.allowCoreThreadTimeOut(true);
  }

  /** Returns a daemon thread that has not started. */
  public static Thread createThread(String name, Runnable task) {
    Thread thread = new Thread(task, "meridian-" + name);
    thread.setDaemon(true);
    return thread;
  }

  /** Returns a random value between half of {@code delayMs} and {@code delayMs}. */
  public static long addJitter(long delayMs) {
    return ThreadLocalRandom.current().nextLong(delayMs / 2, delayMs + 1);
  }

  /** Runs {@code action} with the mutex. */
  public void runLocked(Runnable action) {
    callLocked(
        () -> {
          action.run();
          return null;
        });
  }

  /** Runs {@code action} with the mutex. */
  public <T> T callLocked(Supplier<T> action) {
    mutex.lock();
    try {
      return action.get();
    } catch (Error error) {
      recordFailure(error);
      throw error;
    } finally {
      releaseMutex();
    }
  }

  /** Runs {@code action} with the mutex after {@code delayMs}. */
  public Timer schedule(long delayMs, Runnable action) {
    Timer timer = new Timer();
    Runnable guardedAction =
        () -> {
          if (!timer.future.isCancelled()) {
            action.run();
          }
        };
    Runnable task = recordFailures(() -> runLocked(guardedAction));
    timer.future = timers.schedule(task, delayMs, TimeUnit.MILLISECONDS);
    return timer;
  }

  /** Returns what calls the application's listeners. Needs no mutex. */
  public Notifier getListeners() {
    return listeners;
  }

  /** Returns what wakes campaign threads. It runs no code of the application. Needs no mutex. */
  public Notifier getWaker() {
    return waker;
  }

  /** Lets the notifiers' threads end, after the client's close. */
  public void releaseThreads() {
    listeners.releaseThread();
    waker.releaseThread();
  }

  /** Returns a task that passes whatever {@code task} throws to the {@link Watchdog}. */
  public Runnable recordFailures(Runnable task) {
    return () -> {
      try {
        task.run();
      } catch (RuntimeException | Error error) {
        recordFailure(error);
      }
    };
  }

  /** Needs no mutex. */
  void recordFailure(Throwable error) {
    failure = error;
  }

  /** Returns null, or a failure since the last call. Needs no mutex. */
  Throwable takeFailure() {
    Throwable taken = failure;
    if (taken != null) {
      failure = null;
    }
    return taken;
  }

  /** Replaces the threads of timers and callbacks if they have ended. Needs no mutex. */
  void restartThreads() {
    try {
      CallbackPool.COMPLETIONS.reserveWorker();
      timers.prestartCoreThread();
    } catch (OutOfMemoryError error) {
      // The next call tries again.
    }
  }

  Condition createCondition() {
    return mutex.newCondition();
  }

  /**
   * Takes the mutex, and calls {@code source} at each signal of {@code changed} until it has a
   * result.
   */
  <T> Optional<T> awaitResult(Condition changed, long timeoutNanos, Supplier<Optional<T>> source)
      throws InterruptedException {
    mutex.lockInterruptibly();
    try {
      Optional<T> result = source.get();
      for (long remaining = timeoutNanos;
          result.isEmpty() && remaining > 0;
          result = source.get()) {
        remaining = changed.awaitNanos(remaining);
      }
      return result;
    } finally {
      releaseMutex();
    }
  }

  /** Runs {@code wakeup} after the release of the mutex, for which a woken thread would wait. */
  void deferWakeup(Runnable wakeup) {
    if (wakeups.isEmpty()) {
      wakeups = new ArrayList<>();
    }
    wakeups.add(wakeup);
  }

  private void releaseMutex() {
    List<Runnable> due = List.of();
    if (mutex.getHoldCount() == 1 && !wakeups.isEmpty()) {
      due = wakeups;
      wakeups = List.of(); // An allocation could fail, and leave the mutex locked.
    }
    mutex.unlock();
    due.forEach(Runnable::run);
  }
}
