package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.LockState;
import io.github.cinderholt.meridian.PrefixUpdate;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import meridian.v1.Wire;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.PrefixPoll;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/** The watch of a prefix. It polls ahead of a slow reader, and merges the unread updates. */
public final class PrefixWatch extends WatchCall<PrefixUpdate> {
  /** With the gateway's wait of 1 s, the response still comes within the interruption timeout. */
  private static final long POLL_AHEAD_DELAY_MS = 500;

  /** Beyond this many unread bytes, the next poll waits for the application. */
  private static final int MAX_UNREAD_SIZE = 256 << 10;

  private final LockNames prefix;
  private String cursor = "";
  private Wire.PrefixUpdate pending;
  private long staleAt = Long.MAX_VALUE;
  private PrefixUpdate delivered;
  private Scheduler.Timer pollTimer;

  public PrefixWatch(LagMonitor monitor, String pathPrefix) {
    super(monitor);
    prefix = LockNames.parsePath(pathPrefix);
  }

  @Override
  protected Request.Builder buildRequest() {
    return prefix
        .createRequest(Operation.OPERATION_POLL_PREFIX)
        .clearName()
        .setPrefixPoll(PrefixPoll.newBuilder().setPrefix(prefix.name()).setCursor(cursor));
  }

  @Override
  boolean storeItem(Response response) {
    isRequested = false;
    park();
    if (response.hasPrefixUpdate()) {
      pending = mergeUpdates(pending, response.getPrefixUpdate());
      cursor = pending.getCursor();
      staleAt = BootClock.now() + INTERRUPTION_TIMEOUT_MS;
      Scheduler.Timer.cancel(pollTimer);
      pollTimer = scheduler.schedule(POLL_AHEAD_DELAY_MS, this::pollAhead);
    } else {
      staleAt = Long.MAX_VALUE;
      requestItems();
    }
    return response.hasPrefixUpdate();
  }

  @Override
  void checkAge() {
    isStale |= BootClock.now() >= staleAt;
  }

  @Override
  Optional<PrefixUpdate> takeItem() {
    if (pending != null) {
      checkAge();
      List<LockState> locks =
          pending.getLocksList().stream().map(state -> Read.convertState(state, false)).toList();
      delivered =
          new PrefixUpdate(
              pending.getRestart(), locks, pending.getComplete(), pending.getRevision(), isStale);
      pending = null;
    } else if (delivered != null && delivered.stale() != isStale) {
      delivered =
          new PrefixUpdate(false, List.of(), delivered.complete(), delivered.revision(), isStale);
    } else {
      return Optional.empty();
    }
    return Optional.of(delivered);
  }

  private void pollAhead() {
    if (!isFinished() && (pending == null || pending.getSerializedSize() < MAX_UNREAD_SIZE)) {
      requestItems();
    }
  }

  /** {@code earlier} may be null. */
  private static Wire.PrefixUpdate mergeUpdates(
      Wire.PrefixUpdate earlier, Wire.PrefixUpdate later) {
    if (earlier == null || later.getRestart()) {
      return later;
    }
    Map<String, Wire.LockState> states = new LinkedHashMap<>();
    earlier.getLocksList().forEach(state -> states.put(state.getName(), state));
    later.getLocksList().forEach(state -> states.put(state.getName(), state));
    return later.toBuilder()
        .setRestart(earlier.getRestart())
        .clearLocks()
        .addAllLocks(states.values())
        .build();
  }
}
