package io.github.cinderholt.meridian.internal.core;

import java.util.HashSet;
import java.util.Set;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;

/** Marks a client's established watches stale when its connection is unresponsive. */
public final class InactivityMonitor {
  private static final long TICK_MS = 250;
  // The tick that has input is not counted, so these are at most 1.5 s and 3 s.
  private static final int PING_TICKS = 5;
  private static final int STALE_TICKS = 11;

  final Channel channel;
  private final Set<WatchCall<?>> watches = new HashSet<>();
  private boolean isRunning;
  private Scheduler.Timer timer;

  public InactivityMonitor(Channel channel) {
    this.channel = channel;
  }

  /** Replaces the timer, which a failure may have lost. */
  public void restartTimer() {
    Scheduler.Timer.cancel(timer);
    checkInactivity(-1, 0);
  }

  void addWatch(WatchCall<?> watch) {
    watches.add(watch);
    if (!isRunning) {
      checkInactivity(-1, 0);
    }
  }

  void removeWatch(WatchCall<?> watch) {
    watches.remove(watch);
  }

  private void checkInactivity(long previousResponseCount, int previousTicks) {
    isRunning = !watches.isEmpty();
    if (!isRunning) {
      return;
    }
    long responseCount = channel.getResponseCount();
    int unresponsiveTicks = responseCount == previousResponseCount ? previousTicks + 1 : 0;
    timer =
        channel
            .getScheduler()
            .schedule(TICK_MS, () -> checkInactivity(responseCount, unresponsiveTicks));
    if (unresponsiveTicks == PING_TICKS) {
      channel.sendRequest(Request.newBuilder().setOperation(Operation.OPERATION_PING), null);
    } else if (unresponsiveTicks == STALE_TICKS) {
      for (WatchCall<?> watch : watches) {
        watch.setStale(true);
        watch.transmit();
      }
    }
  }
}
