package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.LockState;
import io.github.cinderholt.meridian.PrefixUpdate;
import java.util.List;
import java.util.Optional;
import meridian.v1.Wire;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.PrefixPoll;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/** The watch of a prefix. It polls only while the application has taken every update. */
public final class PrefixWatch extends WatchCall<PrefixUpdate> {
  private final LockNames prefix;
  private String cursor = "";
  private Wire.PrefixUpdate pending;
  private long staleAt = Long.MAX_VALUE;
  private PrefixUpdate delivered;

  public PrefixWatch(InactivityMonitor monitor, String pathPrefix) {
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
      pending = response.getPrefixUpdate();
      cursor = pending.getCursor();
      // No later change arrives until the application has taken this update, and reads again.
      staleAt = BootClock.now() + INTERRUPTION_TIMEOUT_MS;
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
}
