package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import java.util.Set;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/**
 * A RELEASE, CANCEL or CLOSE_SESSION. It is sent until it is answered or the attachment ends, even
 * after its outcome has reported an error.
 */
final class Cleanup extends Command implements Attachment.Dependent {
  /** Their causes, such as a gateway's stale directory, may pass while the attachment lives. */
  private static final Set<Status> UNEXECUTED_STATUSES =
      Set.of(
          Status.STATUS_NOT_FOUND, Status.STATUS_PERMISSION_DENIED, Status.STATUS_INVALID_ARGUMENT);

  final Outcome<Void> outcome = new Outcome<>(scheduler);
  private MeridianException successorError;

  Cleanup(Attachment attachment, Request.Builder request) {
    super(attachment, request);
  }

  void start() {
    if (attachment.getEndCause() != null) {
      complete(attachment.getEndCause());
    } else {
      attachment.dependents.add(this);
      transmit();
    }
  }

  @Override
  void handleOutcome(Response response) {
    if (attachment.deferredCleanups.remove(this)) {
      attachment.deferredCleanups.forEach(Call::transmit);
      attachment.deferredCleanups.clear();
    }
    if (response.getStatus() == Status.STATUS_OK) {
      complete(successorError);
    } else if (UNEXECUTED_STATUSES.contains(response.getStatus())
        && request.getOperation() != Operation.OPERATION_CLOSE_SESSION) {
      park();
      attachment.rejectedCleanups.add(this);
      outcome.settle(createResponseError(response));
    } else if (!request.getSuccessor().isEmpty()) {
      // The lock is still held, but its grant cannot become valid again.
      successorError = createResponseError(response);
      request.clearSuccessor();
      transmit();
    } else {
      complete(createResponseError(response));
    }
  }

  @Override
  protected void handleUnavailable(MeridianException error, boolean areSessionsLost) {
    // During an outage every failed acquisition adds a cleanup, so the first retries for all.
    attachment.deferredCleanups.add(this);
    if (attachment.deferredCleanups.iterator().next() != this) {
      park();
    }
    outcome.settle(error);
  }

  @Override
  public void handleAttachmentEnd(MeridianException cause) {
    complete(cause);
  }

  private void complete(MeridianException error) {
    finish();
    attachment.rejectedCleanups.remove(this);
    attachment.dependents.remove(this);
    outcome.settle(error);
  }
}
