package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import java.util.Set;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/**
 * A RELEASE, CANCEL or CLOSE_SESSION. It is sent until it is answered or the namespace session
 * ends, even after its outcome has reported an error.
 */
final class Cleanup extends Command implements NamespaceSession.Dependent {
  /**
   * Their causes, such as a gateway's stale directory, may pass while the namespace session lives.
   */
  private static final Set<Status> UNEXECUTED_STATUSES =
      Set.of(
          Status.STATUS_NOT_FOUND, Status.STATUS_PERMISSION_DENIED, Status.STATUS_INVALID_ARGUMENT);

  final Outcome<Void> outcome = new Outcome<>(scheduler);
  private MeridianException successorError;

  Cleanup(NamespaceSession namespaceSession, Request.Builder request) {
    super(namespaceSession, request);
  }

  void start() {
    if (namespaceSession.getEndCause() != null) {
      complete(namespaceSession.getEndCause());
    } else {
      namespaceSession.dependents.add(this);
      if (request.getOperation() == Operation.OPERATION_CLOSE_SESSION
          && !namespaceSession.holdCancellations.isEmpty()) {
        namespaceSession.waitingClose = this;
      } else {
        transmit();
      }
    }
  }

  @Override
  void handleOutcome(Response response) {
    if (namespaceSession.deferredCleanups.remove(this)) {
      namespaceSession.deferredCleanups.forEach(Call::transmit);
      namespaceSession.deferredCleanups.clear();
    }
    namespaceSession.holdCancellations.remove(this);
    Cleanup close = namespaceSession.waitingClose;
    if (close != null && namespaceSession.holdCancellations.isEmpty()) {
      namespaceSession.waitingClose = null;
      close.transmit();
    }
    if (response.getStatus() == Status.STATUS_OK) {
      complete(successorError);
    } else if (!request.getSuccessor().isEmpty()) {
      // The lock is still held, but its grant cannot become valid again.
      successorError = createResponseError(response);
      request.clearSuccessor();
      transmit();
    } else if (UNEXECUTED_STATUSES.contains(response.getStatus())
        && request.getOperation() != Operation.OPERATION_CLOSE_SESSION) {
      park();
      namespaceSession.rejectedCleanups.add(this);
      outcome.settle(createResponseError(response));
    } else {
      complete(createResponseError(response));
    }
  }

  @Override
  protected void handleUnavailable(MeridianException error, boolean areSessionsLost) {
    // During an outage every failed acquisition adds a cleanup, so the first retries for all.
    namespaceSession.deferredCleanups.add(this);
    if (namespaceSession.deferredCleanups.iterator().next() != this) {
      park();
    }
    outcome.settle(error);
    if (namespaceSession.waitingClose != null) {
      namespaceSession.waitingClose.outcome.settle(error);
    }
  }

  @Override
  public void handleNamespaceSessionEnd(MeridianException cause) {
    complete(cause);
  }

  private void complete(MeridianException error) {
    finish();
    namespaceSession.rejectedCleanups.remove(this);
    namespaceSession.dependents.remove(this);
    outcome.settle(error);
  }
}
