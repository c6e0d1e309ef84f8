package io.github.cinderholt.meridian.internal.core;

import java.util.HashSet;
import java.util.Set;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/** Marks a client's watches stale while its connection is stalled or slow in either direction. */
public final class LagMonitor {
  private static final long CHECK_INTERVAL_MS = 250;
  // Ages of confirmedAt. With the check interval, they are at most 1 s and 3 s.
  private static final long PING_DELAY_MS = 750;
  private static final long MAX_LAG_MS = 2750;

  final Channel channel;
  private final Set<WatchCall<?>> watches = new HashSet<>();
  private boolean isRunning;
  private boolean isLagging;
  private long confirmedAt = Long.MIN_VALUE;
  private long pingedAt = Long.MIN_VALUE;
  private Scheduler.Timer timer;

  public LagMonitor(Channel channel) {
    this.channel = channel;
  }

  /** Replaces the timer, which a failure may have lost. */
  public void restartTimer() {
    Scheduler.Timer.cancel(timer);
    checkLag();
  }

  void addWatch(WatchCall<?> watch) {
    watches.add(watch);
    if (!isRunning) {
      checkLag();
    }
  }

  void removeWatch(WatchCall<?> watch) {
    watches.remove(watch);
  }

  boolean isLagging() {
    return isLagging;
  }

  /** The arrival time of pushed input proves no round trip, so this takes a request's send time. */
  void confirmRoundTrip(long sentAt) {
    confirmedAt = Math.max(confirmedAt, sentAt);
    updateLag();
  }

  private void updateLag() {
    boolean wasLagging = isLagging;
    isLagging = BootClock.now() >= confirmedAt + MAX_LAG_MS;
    if (isLagging == wasLagging) {
      return;
    }
    for (WatchCall<?> watch : watches) {
      if (isLagging || watch.isSubscribed) {
        watch.setStale(isLagging);
      }
    }
  }

  private void checkLag() {
    isRunning = !watches.isEmpty();
    if (!isRunning) {
      return;
    }
    timer = channel.getScheduler().schedule(CHECK_INTERVAL_MS, this::checkLag);
    updateLag();
    if (BootClock.now() >= Math.max(confirmedAt, pingedAt) + PING_DELAY_MS) {
      pingedAt = BootClock.now();
      channel.sendRequest(
          Request.newBuilder().setOperation(Operation.OPERATION_PING), this::handlePong);
    }
  }

  private void handlePong(Response response, long sentAt) {
    channel.removeHandler(response.getId());
    confirmRoundTrip(sentAt);
  }
}
