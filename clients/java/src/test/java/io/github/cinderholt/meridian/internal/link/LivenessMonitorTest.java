package io.github.cinderholt.meridian.internal.link;

import static org.junit.jupiter.api.Assertions.assertEquals;

import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.io.IOException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class LivenessMonitorTest {
  /** Has no input, and counts the ticks until it is suspect. */
  private static final class SilentConnection implements LivenessMonitor.MonitoredConnection {
    private final CompletableFuture<Integer> suspectTick = new CompletableFuture<>();
    private final boolean hasStandby;
    private int tickCount;

    SilentConnection(boolean hasStandby) {
      this.hasStandby = hasStandby;
    }

    @Override
    public boolean needsTimeoutCheck() {
      return false;
    }

    @Override
    public boolean checkDatagramTimeout() {
      tickCount++;
      return false;
    }

    @Override
    public boolean hasReadyStandby() {
      return hasStandby;
    }

    @Override
    public void sendPing() {}

    @Override
    public void reportStateChange() {
      suspectTick.complete(tickCount);
    }

    @Override
    public void close(IOException cause) {
      suspectTick.completeExceptionally(cause);
    }
  }

  private static int countTicksUntilSuspect(boolean hasStandby) throws Exception {
    Scheduler scheduler = new Scheduler();
    SilentConnection connection = new SilentConnection(hasStandby);
    LivenessMonitor monitor =
        scheduler.callLocked(() -> new LivenessMonitor(connection, scheduler));
    scheduler.runLocked(monitor::recordRequest);
    try {
      return connection.suspectTick.get(1, TimeUnit.MINUTES);
    } finally {
      scheduler.runLocked(monitor::stop);
    }
  }

  @Test
  void connectionIsSuspectEarlyOnlyWithReadyStandby() throws Exception {
    assertEquals(5, countTicksUntilSuspect(false));
    assertEquals(3, countTicksUntilSuspect(true));
  }
}
