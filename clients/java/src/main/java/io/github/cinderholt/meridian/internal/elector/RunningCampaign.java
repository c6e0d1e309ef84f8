package io.github.cinderholt.meridian.internal.elector;

import io.github.cinderholt.meridian.Campaign;
import io.github.cinderholt.meridian.Elector;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.Lease;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.internal.core.HeldGrant;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;

/**
 * A campaign and its thread. It lasts until the handler has returned. The methods of {@link
 * Campaign} need no mutex.
 */
final class RunningCampaign implements Campaign {
  private static final System.Logger LOGGER = System.getLogger(Elector.class.getName());

  /** Starting thousands of threads under the mutex would delay renewals by seconds. */
  private static final ThreadPoolExecutor THREAD_STARTER =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          task -> Scheduler.createThread("campaign-starter", task));

  private final SetMember member;
  private final Scheduler scheduler;
  private final String election;
  private final Thread thread;
  private final CompletableFuture<MeridianException> stopCause = new CompletableFuture<>();
  private final Outcome<Lease> leadership;
  private Outcome<Grant> acquisition;
  private Term term;
  private boolean hasGrantEnded;
  private String successor = "";

  RunningCampaign(SetMember member, Scheduler scheduler, String election, Handler handler) {
    this.member = member;
    this.scheduler = scheduler;
    this.election = election;
    leadership = new Outcome<>(scheduler);
    thread = Scheduler.createThread("campaign-" + election, () -> runHandler(handler));
    Runnable start = this::startThread;
    try {
      THREAD_STARTER.execute(start);
    } catch (OutOfMemoryError error) {
      // The task stays queued if the starter's thread fails, and would run without its member.
      if (THREAD_STARTER.remove(start)) {
        throw error;
      }
    }
  }

  @Override
  public String getElection() {
    return election;
  }

  @Override
  public Lease awaitLeadership() throws InterruptedException {
    scheduler.runLocked(
        () -> {
          if (acquisition == null && !stopCause.isDone()) {
            acquisition = member.acquireElection(election);
            acquisition.addListener(this::handleAcquisition);
          }
        });
    return leadership.await();
  }

  @Override
  public Optional<MeridianException> getStopCause() {
    return Optional.ofNullable(stopCause.getNow(null));
  }

  @Override
  public MeridianException awaitStop() {
    MeridianException cause = stopCause.join();
    scheduler.runLocked(Thread::interrupted); // The mutex orders this after the interruption.
    return cause;
  }

  boolean hasStartedWork() {
    return term != null;
  }

  boolean hasGrantEnded() {
    return hasGrantEnded;
  }

  void setSuccessor(String successor) {
    this.successor = successor;
  }

  void requestStop(MeridianException cause) {
    if (stopCause.complete(cause)) {
      thread.interrupt();
      leadership.settle(cause);
      if (acquisition != null && term == null) {
        acquisition.withdraw();
      }
    }
  }

  /** Releases a revoked grant at the last deadline that the application can have read. */
  void applyRevocations(Set<Long> revokedTokens) {
    if (term != null && !term.isRevoked() && revokedTokens.contains(term.getToken())) {
      MeridianException cause =
          new MeridianException(Code.LOCK_LOST, "an operator has revoked the election");
      term.revoke(cause);
      HeldGrant grant = term.grant;
      scheduler.schedule(grant.getTimeToDeadlineMs(), () -> grant.startRelease(successor));
      requestStop(cause);
    }
  }

  void releaseGrant() {
    if (term != null && !term.isRevoked()) {
      term.grant.startRelease(successor);
    }
  }

  private void handleAcquisition(Grant grant, MeridianException error) {
    if (error != null) {
      requestStop(error);
      member.handleAcquisitionFailure(error);
      return;
    }
    term = new Term((HeldGrant) grant);
    term.grant.addEndListener(
        cause -> {
          hasGrantEnded = true;
          requestStop(cause);
          member.reportChange();
        });
    leadership.succeed(term);
    member.reportChange();
  }

  private void startThread() {
    try {
      thread.start();
    } catch (OutOfMemoryError error) { // The process has reached its limit of threads.
      logFailure(error);
      scheduler.runLocked(() -> member.finishCampaign(this));
    }
  }

  private void logFailure(Throwable error) {
    LOGGER.log(
        System.Logger.Level.ERROR, "The campaign for election " + election + " has failed", error);
  }

  private void runHandler(Handler handler) {
    try {
      if (!stopCause.isDone()) { // An interruption before the thread's start may have no effect.
        handler.runCampaign(this);
      }
    } catch (Exception error) {
      boolean isStop = error instanceof InterruptedException || error instanceof MeridianException;
      if (!isStop || !stopCause.isDone()) {
        logFailure(error);
      }
    } finally {
      scheduler.runLocked(() -> member.finishCampaign(this));
    }
  }
}
