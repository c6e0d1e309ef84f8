package io.github.cinderholt.meridian.locks.internal;

import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.fence.Claim;
import io.github.cinderholt.meridian.internal.core.HeldGrant;
import io.github.cinderholt.meridian.internal.core.Interrupters;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A grant, and the thread that works under it. Once only the stop timeout remains, the hold stops:
 * it interrupts the thread, and never reports success again, even if a late renewal arrives.
 */
public final class Hold {
  private static final System.Logger LOGGER = System.getLogger(Hold.class.getName());
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  private final Grant grant;
  private final Duration stopTimeout;
  private final AtomicReference<MeridianException> stopCause = new AtomicReference<>();
  private final CompletableFuture<Void> releaseStart = new CompletableFuture<>();

  /** Held during an interruption, so that none follows detachThread. */
  private final Object interruptionLock = new Object();

  private final Thread owner = Thread.currentThread();

  /** Completes once the work is over, even if the release is delayed. */
  private final CompletableFuture<Void> workEnd = new CompletableFuture<>();

  /** Null after the interruption, or after detachThread. */
  private volatile Thread thread = Thread.currentThread();

  /** Guarded by the monitor. */
  private Future<?> nextCheck;

  private Hold(Grant grant, Duration stopTimeout) {
    this.grant = grant;
    this.stopTimeout = stopTimeout;
  }

  static Hold start(Grant grant, Duration stopTimeout) {
    try {
      Interrupters.reserveWorker(Thread.currentThread());
    } catch (OutOfMemoryError error) {
      grant.releaseAsync();
      String format = "the grant of %s was released, because no interrupter thread can start: %s";
      throw new MeridianException(
          Code.RESOURCE_EXHAUSTED, format.formatted(grant.getPath(), error.getMessage()));
    }
    Hold hold = new Hold(grant, stopTimeout);
    if (grant instanceof HeldGrant held) {
      held.setWorkCheck(() -> !hold.workEnd.isDone() && hold.owner.isAlive());
    }
    hold.checkPeriodically();
    // A grant ends before its deadline if its session is closed or revoked.
    grant.addEndListener(hold::stop);
    return hold;
  }

  /** Runs {@code task}, which must not block, on the thread that all holds share. */
  public static Future<?> schedule(Duration delay, Runnable task) {
    return TIMER.schedule(task, TimeUnit.NANOSECONDS.convert(delay), TimeUnit.NANOSECONDS);
  }

  public Duration getStopTimeout() {
    return stopTimeout;
  }

  /** Returns the fencing token, or throws the cause of the stop. */
  public long getToken() {
    return getClaim().token();
  }

  /** Returns the token with its mode, or throws the cause of the stop. */
  public Claim getClaim() {
    MeridianException cause = getStopCause();
    if (cause != null) {
      throw cause;
    }
    return Claim.of(grant);
  }

  /** Returns why the work must stop, or null. It reads the clock, so it is right after a pause. */
  public MeridianException getStopCause() {
    if (stopCause.get() == null && grant.getRemaining().compareTo(stopTimeout) <= 0) {
      String format = "the grant of %s has ended, or has less than stopTimeout (%d ms) remaining";
      String detail = format.formatted(grant.getPath(), stopTimeout.toMillis());
      MeridianException loss = new MeridianException(Code.LOCK_LOST, detail);
      if (grant instanceof HeldGrant held) {
        held.reportLoss(loss, true); // The interrupted thread's unlock would count as a release.
      }
      stop(loss);
    }
    MeridianException cause = stopCause.get();
    if (cause == null) {
      return null;
    }
    if (Thread.currentThread() == thread) {
      deliverInterruption(); // A late one could abort the cleanup that the result starts.
    }
    return new MeridianException(cause);
  }

  /** Interrupts the thread, unless the hold has stopped before. It keeps the grant. */
  public void stop(MeridianException cause) {
    if (!stopCause.compareAndSet(null, cause) || thread == null) {
      return;
    }
    if (Thread.currentThread() == thread) {
      deliverInterruption();
    } else {
      Interrupters.startInterruption(owner, this::deliverInterruption);
    }
  }

  /** Prevents any later interruption, and returns the cause of an earlier stop, or null. */
  public MeridianException detachThread() {
    synchronized (interruptionLock) {
      clearThread();
    }
    synchronized (this) {
      if (nextCheck != null) {
        nextCheck.cancel(false);
      }
    }
    return getStopCause();
  }

  /** Completes when a release that {@link #scheduleRelease} has delayed starts. */
  public CompletableFuture<Void> getReleaseStart() {
    return releaseStart;
  }

  /** Waits at most {@code timeout} for the work's end, unless the work waits for this call. */
  public void waitForWork(Duration timeout) {
    if (owner != Thread.currentThread() && owner.isAlive()) {
      CompletableFuture<Void> end = workEnd.copy();
      Exits.completeOnExit(end, owner);
      end.completeOnTimeout(null, TimeUnit.NANOSECONDS.convert(timeout), TimeUnit.NANOSECONDS);
      end.join();
    }
  }

  /** Waits for the release, so that the next attempt finds the lock free. */
  public void release() {
    workEnd.complete(null);
    try {
      Interrupts.callUninterruptibly(
          () -> {
            grant.release();
            return null;
          });
    } catch (MeridianException error) {
      // The work has ended. The release continues in the background, or the grant expires.
      LOGGER.log(Level.DEBUG, "the release of " + grant.getPath() + " is unconfirmed", error);
    }
  }

  /** Releases the grant after {@code delay}, without blocking. */
  public void scheduleRelease(Duration delay) {
    workEnd.complete(null);
    schedule(
        delay,
        () -> {
          grant.releaseAsync();
          releaseStart.complete(null);
        });
  }

  private void deliverInterruption() {
    synchronized (interruptionLock) {
      if (thread != null) {
        thread.interrupt();
        clearThread();
      }
    }
  }

  /** The caller must hold interruptionLock. */
  private void clearThread() {
    if (thread != null) {
      thread = null;
      Interrupters.releaseWorker(owner);
    }
  }

  private synchronized void checkPeriodically() {
    if (thread != null && getStopCause() == null) {
      nextCheck = schedule(grant.getRemaining().minus(stopTimeout), this::checkPeriodically);
    }
  }

  private static ScheduledThreadPoolExecutor createTimer() {
    ScheduledThreadPoolExecutor timer =
        new ScheduledThreadPoolExecutor(
            1,
            task -> {
              Thread thread = new Thread(task, "meridian-hold-timer");
              thread.setDaemon(true);
              return thread;
            });
    timer.setRemoveOnCancelPolicy(true);
    timer.setKeepAliveTime(5, TimeUnit.SECONDS);
    timer.allowCoreThreadTimeOut(true);
    return timer;
  }
}
