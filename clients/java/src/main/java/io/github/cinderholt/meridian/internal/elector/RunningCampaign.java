package io.github.cinderholt.meridian.internal.elector;

import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.ErrorLog;
import io.github.cinderholt.meridian.internal.core.HeldGrant;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.util.Set;

/**
 * The elector's side of a campaign. It lasts until the application has returned and a revoked grant
 * has been released.
 */
abstract class RunningCampaign {
  /** Creates one kind of campaign. */
  @FunctionalInterface
  interface Factory {
    RunningCampaign createCampaign(SetMember member, Scheduler scheduler, String election);
  }

  final Scheduler scheduler;
  private final SetMember member;
  private final String election;
  private Outcome<Grant> acquisition;
  private volatile MeridianException stopCause;
  private volatile boolean isLost;
  private volatile Term term;
  private volatile boolean hasGrantEnded;
  private volatile boolean hasReturned;
  private boolean hasFailed;
  private boolean isRemoved;
  private boolean isReleaseScheduled;
  private String successor = "";

  RunningCampaign(SetMember member, Scheduler scheduler, String election) {
    this.member = member;
    this.scheduler = scheduler;
    this.election = election;
  }

  /** If this throws, the application never learns of the campaign. */
  abstract void start();

  abstract void handleTermStart(Term term);

  /** Runs just before {@code cause} becomes the stop cause, so that a failure here can recur. */
  abstract void prepareStopNotice(MeridianException cause);

  public final String getElection() {
    return election;
  }

  /** Returns null until the campaign leads. Needs no mutex. */
  final Term getTerm() {
    return term;
  }

  /** Reads the clock, and returns null until the campaign must stop. Call it without the mutex. */
  final MeridianException readStopCause() {
    if (term != null && !hasGrantEnded && !isLost() && term.grant.mayHaveExpired()) {
      scheduler.runLocked(this::checkGrant);
    }
    return stopCause;
  }

  final void startAcquisition() {
    if (acquisition == null && stopCause == null) {
      acquisition = member.acquireElection(election);
      acquisition.addListener(this::handleAcquisition);
    }
  }

  /** Reads the clock, and stops the campaign if its grant has ended. */
  void checkGrant() {
    MeridianException cause = term == null ? null : term.grant.checkValidity();
    if (cause != null) {
      handleGrantEnd(cause);
      if (isReleaseScheduled) { // A failure may have lost the timer.
        scheduler.schedule(0, this::releaseRevokedGrant);
      }
    }
  }

  /** Needs no mutex. If it returns true, the stop cause has ended the term. */
  final boolean isLost() {
    return isLost;
  }

  /** Returns whether the application, not the elector, has ended the campaign. */
  final boolean hasResigned() {
    return hasFailed || stopCause == null;
  }

  boolean isStopping() {
    return stopCause != null;
  }

  boolean hasStartedWork() {
    return term != null;
  }

  boolean hasReturned() {
    return hasReturned;
  }

  boolean hasGrantEnded() {
    return hasGrantEnded;
  }

  void setSuccessor(String successor) {
    this.successor = successor;
  }

  void requestStop(MeridianException cause) {
    if (stopCause == null) {
      replaceStopCause(cause);
    }
  }

  /** Stops the campaign after a failure of the application. */
  final void resign(MeridianException cause) {
    hasFailed = true;
    requestStop(cause);
  }

  void applyRevocations(Set<Long> revokedTokens) {
    if (term != null && revokedTokens.contains(term.getToken())) {
      revokeTerm(new MeridianException(Code.LOCK_LOST, "an operator has revoked the election"));
    }
  }

  /** Releases the grant at the last deadline that the application can have read. */
  final void revokeTerm(MeridianException cause) {
    if (term != null) {
      endTerm(cause, term.grant.getTimeToDeadlineMs());
    }
  }

  /** Follows an exception, which may have left a part of the work running. It is idempotent. */
  final void delayRelease() {
    if (term != null && term.grant.checkValidity() == null) {
      hasFailed = hasResigned();
      endTerm(
          new MeridianException(Code.NOT_HELD, "the handler has thrown an exception"),
          HeldGrant.DEFAULT_STOP_TIMEOUT.toMillis());
    }
  }

  private void endTerm(MeridianException cause, long releaseDelayMs) {
    if (!term.isRevoked()) {
      term.revoke(cause);
      scheduler.schedule(releaseDelayMs, this::releaseRevokedGrant);
      isReleaseScheduled = true;
      reportLoss(cause);
    }
  }

  void releaseGrant() {
    if (term != null && !term.isRevoked()) {
      term.grant.startRelease(successor);
    }
  }

  private void releaseRevokedGrant() {
    if (isReleaseScheduled) {
      term.grant.startRelease(successor);
      if (hasReturned) {
        finishCampaign();
      }
      isReleaseScheduled = false;
    }
  }

  /** It is idempotent. */
  final void handleReturn() {
    if (isRemoved) {
      return;
    }
    hasReturned = true;
    if (isReleaseScheduled) {
      member.reportChange();
    } else {
      finishCampaign();
    }
  }

  private void finishCampaign() {
    member.finishCampaign(this);
    isRemoved = true;
  }

  private void handleAcquisition(Grant grant, MeridianException error) {
    if (error != null) {
      requestStop(error);
      member.handleAcquisitionFailure(error);
      return;
    }
    term = new Term((HeldGrant) grant);
    term.grant.addLockedEndListener(this::handleGrantEnd);
    handleTermStart(term);
    member.reportChange();
  }

  private void handleGrantEnd(MeridianException cause) {
    if (hasGrantEnded) {
      return;
    }
    if (stopCause == null || cause.getCode() != Code.NOT_HELD) {
      reportLoss(cause);
    }
    hasGrantEnded = true;
    member.reportChange();
  }

  private void reportLoss(MeridianException cause) {
    replaceStopCause(cause);
    isLost = true;
  }

  private void replaceStopCause(MeridianException cause) {
    prepareStopNotice(cause);
    stopCause = cause;
    if (acquisition != null && term == null) {
      acquisition.withdraw();
    }
  }

  /** Needs no mutex. */
  final void logFailure(Throwable error) {
    ErrorLog.logError("The campaign for election " + election + " has failed", error);
  }
}
