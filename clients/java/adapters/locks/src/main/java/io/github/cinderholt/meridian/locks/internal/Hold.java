package io.github.cinderholt.meridian.locks.internal;

import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A grant, and the thread that works under it. Once only the stop timeout remains, the hold stops:
 * it interrupts the thread, and never reports success again, even if a late renewal arrives.
 */
public final class Hold {
  private static final System.Logger LOGGER = System.getLogger(Hold.class.getName());
  private static final ScheduledThreadPoolExecutor TIMER = createTimer();

  private final Grant grant;
  private final Duration stopTimeout;

  // The monitor guards these, so that no interruption follows detachThread.
  private Thread thread = Thread.currentThread();
  private MeridianException stopCause;
  private Future<?> nextCheck;

  private Hold(Grant grant, Duration stopTimeout) {
    this.grant = grant;
    this.stopTimeout = stopTimeout;
  }

  static Hold start(Grant grant, Duration stopTimeout) {
    Hold hold = new Hold(grant, stopTimeout);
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
    MeridianException cause = getStopCause();
    if (cause != null) {
      throw cause;
    }
    return grant.getToken();
  }

  /** Returns why the work must stop, or null. It reads the clock, so it is right after a pause. */
  public synchronized MeridianException getStopCause() {
    if (stopCause == null && grant.getRemaining().compareTo(stopTimeout) <= 0) {
      String format = "the grant of %s has ended, or has less than stopTimeout (%d ms) remaining";
      String detail = format.formatted(grant.getPath(), stopTimeout.toMillis());
      stop(new MeridianException(Code.LOCK_LOST, detail));
    }
    return stopCause == null ? null : new MeridianException(stopCause);
  }

  /** Interrupts the thread, unless the hold has stopped before. It keeps the grant. */
  public synchronized void stop(MeridianException cause) {
    if (stopCause == null) {
      stopCause = cause;
      if (thread != null) {
        thread.interrupt();
      }
    }
  }

  /** Prevents any later interruption, and returns the cause of an earlier stop, or null. */
  public synchronized MeridianException detachThread() {
    thread = null;
    if (nextCheck != null) {
      nextCheck.cancel(false);
    }
    return getStopCause();
  }

  /** Waits for the release, so that the next attempt finds the lock free. */
  public void release() {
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
    schedule(delay, grant::releaseAsync);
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
