package io.github.cinderholt.meridian.internal.core;

import com.google.protobuf.ByteString;
import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/**
 * One attempt to acquire locks. It restarts on a new namespace session if its namespace session
 * ends.
 */
final class Acquisition extends Command implements NamespaceSession.Dependent {
  /** Makes a group below format version 5 reject a CANCEL, which it would count as a renewal. */
  private static final long ANY_INCARNATION = Long.MAX_VALUE;

  private final Outcome<Grant> outcome = new Outcome<>(scheduler, this::withdraw);
  private final ClientSession session;
  private final LockNames names;
  private final boolean waitForAvailability;

  /** Null without a listener. */
  private final Observation observation;

  private HeldGrant grant;
  private boolean wasQueued;

  /** Set if the latest ACQUIRE was answered with QUEUED, so that no other can take effect. */
  private boolean isLastRequestQueued;

  private long restartUntil = Long.MAX_VALUE;

  /** Set while a restart cancels the transmissions there, which may hold the lock. */
  private NamespaceSession endedSession;

  Acquisition(
      ClientSession session, LockNames names, CallOptions options, Observation observation) {
    super(
        session.getNamespaceSession(names.namespace()),
        names.createRequest(Operation.OPERATION_ACQUIRE));
    this.session = session;
    this.names = names;
    this.observation = observation;
    waitForAvailability = options.waitForAvailability();
    request.setShared(options.shared()).setPermits(options.permits());
  }

  Outcome<Grant> start(boolean wait, ByteString value, int minHoldMs) {
    request.setAcquireId(channel.allocateId()).setWait(wait).setValue(value);
    request.setMinHoldMs(minHoldMs);
    joinNamespaceSession();
    long throttleMs = namespaceSession.throttledUntil - BootClock.now();
    if (throttleMs <= 0) {
      transmit();
    } else if (waitForAvailability) {
      scheduleRetry(throttleMs);
    } else {
      abandon(namespaceSession.throttleCause, false);
    }
    return outcome;
  }

  /** Requires a confirmed namespace session whose deadline was just checked. */
  void acceptGrant(Response granted) {
    finish();
    leaveNamespaceSession();
    grant = new HeldGrant(namespaceSession, names, request, granted, observation);
    if (observation != null) {
      observation.reportGrant(granted.getToken());
    }
    outcome.succeed(grant);
  }

  @Override
  protected Request.Builder buildRequest() {
    if (endedSession == null) {
      isLastRequestQueued = false;
      return super.buildRequest();
    }
    Request.Builder cancellation =
        endedSession.addressRequest(createCancellation().setExistingOnly(true));
    return request.getWait() && endedSession.hasLostLocks
        ? cancellation.setIncarnation(ANY_INCARNATION)
        : cancellation;
  }

  @Override
  protected void handleResponse(Response response, long sentAt) {
    if (endedSession == null) {
      super.handleResponse(response, sentAt);
    } else {
      endedSession = null;
      sendCount = 0;
      transmit();
    }
  }

  @Override
  void handleOutcome(Response response) {
    switch (response.getStatus()) {
      case STATUS_OK -> {
        if (namespaceSession.isNearlyExpired(response)) {
          transmit();
        } else {
          acceptGrant(response);
        }
      }
      case STATUS_QUEUED -> {
        wasQueued = true;
        isLastRequestQueued = true;
        park();
        namespaceSession.recordWaiter();
      }
      // LOCKED covers all transmissions, and any other status only the last. INVALID_ARGUMENT can
      // come from the owner, and then covers only the copy that a gateway happened to deliver.
      case STATUS_LOCKED -> abandon(createResponseError(response), false);
      case STATUS_INVALID_ARGUMENT -> abandon(createResponseError(response), true);
      default -> abandon(createResponseError(response), sendCount > 1);
    }
  }

  @Override
  protected void handleUnavailable(MeridianException error, boolean areSessionsLost) {
    wasQueued &= !areSessionsLost;
    int uncertainCount = sendCount;
    if (error.getCode() == Code.RESOURCE_EXHAUSTED) {
      uncertainCount--; // The last transmission has no effect.
      namespaceSession.throttledUntil =
          BootClock.now() + Scheduler.addJitter(error.getRetryAfter().toMillis());
      namespaceSession.throttleCause = error;
    }
    if (!waitForAvailability && !wasQueued) {
      abandon(error, uncertainCount > 0);
    }
  }

  @Override
  boolean waitsForAvailability() {
    return waitForAvailability;
  }

  @Override
  protected void handleFatalError(MeridianException error) {
    abandon(error, sendCount > 0);
  }

  @Override
  public void handleSessionClose(MeridianException cause) {
    // CLOSE_SESSION does the work of CANCEL, but keeps a minimum hold.
    abandon(cause, request.getMinHoldMs() > 0 && sendCount > 0);
  }

  @Override
  public void handleNamespaceSessionEnd(MeridianException cause) {
    boolean isPastDeadline = namespaceSession.getRemainingMs() == 0;
    if (isPastDeadline && sendCount > 0 && !isLastRequestQueued && endedSession == null) {
      endedSession = namespaceSession;
    }
    if (isPastDeadline && !mayRestartAfterExpiry()) {
      String detail = "the namespace's owner repeatedly did not answer within the session's TTL";
      abandon(new MeridianException(Code.UNAVAILABLE, detail), false);
      return;
    }
    leaveNamespaceSession();
    try {
      namespaceSession = session.getNamespaceSession(names.namespace());
    } catch (MeridianException closed) {
      abandon(closed, false);
      return;
    }
    sendCount = 0;
    joinNamespaceSession();
    scheduleRetry(MIN_RETRY_DELAY_MS);
  }

  /** No restart can succeed while the round trip exceeds the session's TTL. */
  private boolean mayRestartAfterExpiry() {
    if (wasQueued || waitForAvailability) {
      return true;
    }
    restartUntil = Math.min(restartUntil, BootClock.now() + UNAVAILABLE_TIMEOUT_MS);
    return BootClock.now() < restartUntil;
  }

  private Request.Builder createCancellation() {
    return names.createRequest(Operation.OPERATION_CANCEL).setAcquireId(request.getAcquireId());
  }

  private Outcome<Void> startCancellation() {
    Cleanup cleanup = new Cleanup(namespaceSession, createCancellation());
    if (request.getMinHoldMs() > 0) {
      namespaceSession.holdCancellations.add(cleanup);
    }
    cleanup.start();
    return cleanup.outcome;
  }

  private void withdraw() {
    if (grant != null && request.getMinHoldMs() > 0) {
      grant.withdraw(this::startCancellation); // A RELEASE would keep the hold.
    } else if (grant != null) {
      grant.startRelease("");
    } else if (!isFinished()) {
      handleFatalError(new MeridianException(Code.NOT_HELD, "the acquisition was withdrawn"));
    }
  }

  private void joinNamespaceSession() {
    namespaceSession.dependents.add(this);
    if (request.getWait()) {
      namespaceSession.waiters.put(request.getAcquireId(), this);
    }
  }

  private void leaveNamespaceSession() {
    namespaceSession.dependents.remove(this);
    namespaceSession.waiters.remove(request.getAcquireId());
  }

  /** {@code needsCancel} says that the server may have queued or granted the acquisition. */
  private void abandon(MeridianException error, boolean needsCancel) {
    finish();
    leaveNamespaceSession();
    if (needsCancel) {
      startCancellation();
    }
    if (observation != null) {
      observation.reportFailure(error);
    }
    outcome.settle(error);
  }
}
