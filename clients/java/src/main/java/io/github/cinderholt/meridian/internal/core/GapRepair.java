package io.github.cinderholt.meridian.internal.core;

import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;

/**
 * Repeats a namespace session's waiters after a lost notification. It sends them in slices, because
 * a change of leader shows a gap to all sessions at once.
 */
final class GapRepair {
  private static final long SLICE_INTERVAL_MS = 100;
  private static final int MIN_SLICE_SIZE = 32;
  private static final int SLICE_COUNT = 16;

  private final Channel channel;
  private final Map<Long, Acquisition> waiters;

  /** Keeps its order at a further gap, so that frequent gaps starve no waiter. */
  private final Set<Long> acquireIds = new LinkedHashSet<>();

  /** Is 0 unless a slice is scheduled. */
  private int sliceSize;

  GapRepair(Channel channel, Map<Long, Acquisition> waiters) {
    this.channel = channel;
    this.waiters = waiters;
  }

  /** Sends nothing during this frame, because flow control would delay answers to its offers. */
  void recordGap() {
    if (sliceSize == 0) {
      channel.getScheduler().schedule(0, () -> repeatWaiters(null));
    }
    acquireIds.addAll(waiters.keySet());
    sliceSize = Math.max(MIN_SLICE_SIZE, acquireIds.size() / SLICE_COUNT);
  }

  void removeWaiter(long acquireId) {
    acquireIds.remove(acquireId);
  }

  private void repeatWaiters(Call lastRepeated) {
    if (!channel.isConnected()) { // A new connection sends all waiters.
      acquireIds.clear();
    }
    Call awaited = lastRepeated != null && lastRepeated.isUnanswered() ? lastRepeated : sendSlice();
    if (awaited == null) {
      sliceSize = 0;
    } else {
      channel.getScheduler().schedule(SLICE_INTERVAL_MS, () -> repeatWaiters(awaited));
    }
  }

  /** Returns the last waiter of the slice if that is full, and else null. */
  private Call sendSlice() {
    int count = 0;
    for (Iterator<Long> iterator = acquireIds.iterator(); iterator.hasNext(); ) {
      Call waiter = waiters.get(iterator.next());
      iterator.remove();
      if (waiter != null) {
        waiter.transmit();
        if (++count == sliceSize) {
          return waiter;
        }
      }
    }
    return null;
  }
}
