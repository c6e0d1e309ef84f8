package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.LockState;
import java.util.Optional;
import meridian.v1.Wire;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/** The watch of one lock. */
public final class LockWatch extends WatchCall<LockState> {
  private final LockNames names;
  private Wire.LockState latest;
  private LockState delivered;

  public LockWatch(LagMonitor monitor, String path) {
    super(monitor);
    names = LockNames.parsePath(path);
  }

  @Override
  protected Request.Builder buildRequest() {
    return names.createRequest(Operation.OPERATION_WATCH);
  }

  @Override
  void handleSuperseded(long id) {
    channel.sendRequest(
        Request.newBuilder().setOperation(Operation.OPERATION_UNWATCH).setWatchId(id), null);
  }

  @Override
  boolean storeItem(Response response) {
    isSubscribed = !response.getStale();
    Wire.LockState state = response.getState();
    if (response.hasState() && (latest == null || state.getRevision() >= latest.getRevision())) {
      latest = state;
    }
    return response.hasState();
  }

  @Override
  Optional<LockState> takeItem() {
    if (latest == null
        || delivered != null
            && delivered.stale() == isStale
            && delivered.held() == latest.getHeld()
            && delivered.token() == latest.getToken()
            && delivered.holderCount() == latest.getHolderCount()
            && delivered.newestToken() == latest.getNewestToken()
            && delivered.value().equals(latest.getValue())) {
      return Optional.empty();
    }
    delivered = Read.convertState(latest, isStale);
    return Optional.of(delivered);
  }
}
