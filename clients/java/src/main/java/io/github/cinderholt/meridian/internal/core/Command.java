package io.github.cinderholt.meridian.internal.core;

import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/** A call on a namespace session. */
abstract class Command extends Call {
  final Request.Builder request;
  NamespaceSession namespaceSession;

  Command(NamespaceSession namespaceSession, Request.Builder request) {
    super(namespaceSession.channel);
    this.namespaceSession = namespaceSession;
    this.request = request;
  }

  /** Takes a response after which the namespace session is still valid. */
  abstract void handleOutcome(Response response);

  @Override
  protected Request.Builder buildRequest() {
    return namespaceSession.addressRequest(request);
  }

  @Override
  protected void handleResponse(Response response, long sentAt) {
    NamespaceSession addressed =
        namespaceSession; // An acquisition gets another one if this one ends.
    if (!addressed.checkDeadline()) {
      return;
    }
    boolean isAmbiguousExpiry =
        response.getStatus() == Status.STATUS_SESSION_EXPIRED
            && request.getIncarnation() != addressed.getIncarnation();
    if (isAmbiguousExpiry || addressed.hasEarlierIncarnation(response)) {
      scheduleRetry(MIN_RETRY_DELAY_MS);
      return;
    }
    addressed.applyResponse(response, sentAt);
    if (addressed.checkDeadline()) {
      handleOutcome(response);
    }
  }
}
