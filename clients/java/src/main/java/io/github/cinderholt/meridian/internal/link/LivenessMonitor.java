package io.github.cinderholt.meridian.internal.link;

import io.github.cinderholt.meridian.internal.core.BootClock;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.io.IOException;

/**
 * Pings a connection, and marks it suspect while an answer is overdue. Its timeouts count ticks
 * instead of elapsed time, so a garbage collection pause is not attributed to the gateway. It ticks
 * only while a response is due.
 */
final class LivenessMonitor {
  private static final long TICK_MS = 50;
  private static final int PING_TICKS = 2;

  /**
   * How long a PING may be unanswered. After a slow answer, the gateway gets twice its delay for a
   * while.
   */
  private static final int MIN_TIMEOUT_TICKS = 3;

  /** Replaces that least timeout for the activation of a standby, which costs no handshake. */
  private static final int STANDBY_TIMEOUT_TICKS = 1;

  /** After such an activation has started, a dial still waits for the rest of the least timeout. */
  static final long DIAL_DELAY_MS = (MIN_TIMEOUT_TICKS - STANDBY_TIMEOUT_TICKS) * TICK_MS;

  private static final int MAX_TIMEOUT_TICKS = 40;
  private static final int SUSPECT_TICKS = 80;
  private static final long BUSY_DURATION_MS = 5000;
  private static final long IDLE_PING_INTERVAL_MS = 2000;

  /** How long pushed input can replace the answer to a request. A PING is sent after half of it. */
  private static final int ANSWER_TIMEOUT_TICKS = 60;

  /** The methods of a {@link Connection} that its monitor calls. */
  interface MonitoredConnection {
    boolean needsTimeoutCheck();

    boolean checkDatagramTimeout();

    boolean hasReadyStandby();

    void sendPing();

    void reportStateChange();

    void close(IOException cause);
  }

  private final MonitoredConnection connection;
  private final Scheduler scheduler;
  private Scheduler.Timer timer;

  /** Estimates the responses due. */
  private int unansweredCount;

  /** Counts from the first input after the last answer. It is -1 until then. */
  private int pushedTicks = -1;

  private long maxAnsweredId;
  private int unresponsiveTicks;
  private int ticksSinceRequest;
  private int timeoutTicks = MIN_TIMEOUT_TICKS;
  private long busyUntil;
  private boolean isIdle;
  private boolean isSuspect;

  LivenessMonitor(MonitoredConnection connection, Scheduler scheduler) {
    this.connection = connection;
    this.scheduler = scheduler;
    startIdleTimer();
  }

  boolean isSuspect() {
    return isSuspect;
  }

  void stop() {
    Scheduler.Timer.cancel(timer);
  }

  void recordRequest() {
    unansweredCount++;
    ticksSinceRequest = 0;
    if (isIdle) {
      stop();
      isIdle = false;
      timer = scheduler.schedule(TICK_MS, this::handleTick);
    }
  }

  /** The answer to a PING covers the earlier requests, because some are never answered. */
  void recordResponse(long id, boolean isPong) {
    if (!isPong && id <= maxAnsweredId) {
      pushedTicks = Math.max(pushedTicks, 0);
      return;
    }
    boolean wasInputIgnored = pushedTicks >= ANSWER_TIMEOUT_TICKS;
    pushedTicks = -1;
    if (wasInputIgnored) {
      acceptInput();
    }
    maxAnsweredId = Math.max(maxAnsweredId, id);
    unansweredCount = isPong ? 0 : Math.max(0, unansweredCount - 1);
  }

  /** A part of a frame is no answer: renewals wait behind it, and another gateway may be faster. */
  void recordInput() {
    pushedTicks = Math.max(pushedTicks, 0);
    if (pushedTicks < ANSWER_TIMEOUT_TICKS) {
      acceptInput();
    }
  }

  private void acceptInput() {
    int doubledDelayTicks = Math.min(2 * (unresponsiveTicks - PING_TICKS + 1), MAX_TIMEOUT_TICKS);
    if (doubledDelayTicks > MIN_TIMEOUT_TICKS
        && (doubledDelayTicks >= timeoutTicks || BootClock.now() >= busyUntil)) {
      timeoutTicks = doubledDelayTicks;
      busyUntil = BootClock.now() + BUSY_DURATION_MS;
    }
    unresponsiveTicks = isIdle ? 0 : -1; // The current tick does not count.
    if (isSuspect) {
      isSuspect = false;
      connection.reportStateChange();
    }
  }

  private void startIdleTimer() {
    isIdle = true;
    unresponsiveTicks = 0;
    timer = scheduler.schedule(IDLE_PING_INTERVAL_MS, connection::sendPing);
  }

  private void handleTick() {
    if (unansweredCount == 0 && !connection.needsTimeoutCheck()) {
      startIdleTimer();
      return;
    }
    timer = scheduler.schedule(TICK_MS, this::handleTick);
    unresponsiveTicks++;
    ticksSinceRequest++;
    if (pushedTicks >= 0 && ++pushedTicks == ANSWER_TIMEOUT_TICKS / 2) {
      connection.sendPing();
    }
    if (unresponsiveTicks == PING_TICKS && BootClock.now() >= busyUntil) {
      timeoutTicks = connection.hasReadyStandby() ? STANDBY_TIMEOUT_TICKS : MIN_TIMEOUT_TICKS;
    }
    if (connection.checkDatagramTimeout()
        || unresponsiveTicks == PING_TICKS
        || ticksSinceRequest * TICK_MS >= IDLE_PING_INTERVAL_MS) {
      connection.sendPing();
    }
    int overdueTicks = unresponsiveTicks - PING_TICKS - timeoutTicks;
    if (overdueTicks == 0) {
      isSuspect = true;
      connection.reportStateChange();
    } else if (overdueTicks == SUSPECT_TICKS) {
      connection.close(new IOException("no response for " + unresponsiveTicks * TICK_MS + " ms"));
    }
  }
}
