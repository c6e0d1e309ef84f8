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
import io.github.cinderholt.meridian.internal.core.Watchdog;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * A campaign and its thread. It lasts until the handler has returned and a revoked grant has been
 * released. The methods of {@link Campaign} need no mutex.
 */
final class RunningCampaign implements Campaign {
  private static final System.Logger LOGGER = System.getLogger(Elector.class.getName());

  /** Starting thousands of threads under the mutex would delay renewals by seconds. */
  private static final ThreadPoolExecutor THREAD_STARTER =
      createExecutor("campaign-starter", Integer.MAX_VALUE);

  /** The application's log may block. */
  private static final ThreadPoolExecutor LOG_WRITER = createExecutor("log", 16_384);

  /** How often awaitStop checks whether the term has started. */
  private static final long LEADERSHIP_POLL_INTERVAL_MS = 1000;

  private static final long WAIT_SLACK_DIVISOR = 10;

  private final SetMember member;
  private final Scheduler scheduler;
  private final String election;
  private final Thread thread;
  private final CountDownLatch stopRequested = new CountDownLatch(1);
  private final Object interruptionLock = new Object();
  private final AtomicBoolean isInterruptionPending = new AtomicBoolean();
  private final AtomicBoolean isStartDecided = new AtomicBoolean();
  private final Consumer<RunningCampaign> finish;
  private final Outcome<Lease> leadership;
  private Outcome<Grant> acquisition;
  private volatile MeridianException stopCause;
  private volatile Term term;
  private volatile boolean hasGrantEnded;
  private boolean hasReturned;
  private boolean isReleaseScheduled;
  private String successor = "";

  RunningCampaign(SetMember member, Scheduler scheduler, String election, Handler handler) {
    this.member = member;
    this.scheduler = scheduler;
    this.election = election;
    leadership = new Outcome<>(scheduler);
    finish = campaign -> scheduler.runLocked(campaign::handleReturn);
    thread = Scheduler.createThread("campaign-" + election, () -> runHandler(handler));
  }

  /** If this throws, the handler never runs. */
  void start() {
    Runnable start = this::startThread;
    try {
      THREAD_STARTER.execute(start);
    } catch (OutOfMemoryError error) {
      // The task stays queued if the starter's thread fails, and would run without its member.
      if (isStartDecided.compareAndSet(false, true)) {
        THREAD_STARTER.remove(start);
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
          if (acquisition == null && stopCause == null) {
            acquisition = member.acquireElection(election);
            acquisition.addListener(this::handleAcquisition);
          }
        });
    try {
      takeInterruption();
      return leadership.await();
    } finally {
      takeInterruption();
    }
  }

  @Override
  public Optional<MeridianException> getStopCause() {
    if (term != null && !hasGrantEnded && !isLost() && term.grant.mayHaveExpired()) {
      scheduler.runLocked(this::checkGrant);
    }
    MeridianException cause = stopCause;
    takeInterruption();
    return Optional.ofNullable(cause);
  }

  @Override
  public MeridianException awaitStop() {
    while (getStopCause().isEmpty()) {
      long waitMs = term == null ? LEADERSHIP_POLL_INTERVAL_MS : term.getRemaining().toMillis();
      try {
        // Thousands of threads can share a deadline, and would starve the timer that ends their
        // grants. So they wake after it, but well before the next term.
        long slackMs = Scheduler.addJitter(waitMs / WAIT_SLACK_DIVISOR);
        stopRequested.await(waitMs + slackMs + 1, TimeUnit.MILLISECONDS);
      } catch (InterruptedException error) {
        // Only a stop cause ends the wait.
      }
    }
    // After a loss, thousands of threads could queue for the mutex.
    if (!isLost()) {
      scheduler.runLocked(() -> {}); // This orders the rest after the request of the interruption.
    }
    takeInterruption();
    Thread.interrupted();
    return stopCause;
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

  /** Needs no mutex. If it returns true, the interruption for the loss has been requested. */
  private boolean isLost() {
    MeridianException cause = stopCause;
    return cause != null && cause.getCode() == Code.LOCK_LOST;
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

  /** Releases a revoked grant at the last deadline that the application can have read. */
  void applyRevocations(Set<Long> revokedTokens) {
    if (term != null && !term.isRevoked() && revokedTokens.contains(term.getToken())) {
      MeridianException cause =
          new MeridianException(Code.LOCK_LOST, "an operator has revoked the election");
      term.revoke(cause);
      scheduler.schedule(term.grant.getTimeToDeadlineMs(), this::releaseRevokedGrant);
      isReleaseScheduled = true;
      replaceStopCause(cause);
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
        member.finishCampaign(this);
      }
      isReleaseScheduled = false;
    }
  }

  private void handleReturn() {
    hasReturned = true;
    if (isReleaseScheduled) {
      member.reportChange();
    } else {
      member.finishCampaign(this);
    }
  }

  private void handleAcquisition(Grant grant, MeridianException error) {
    if (error != null) {
      requestStop(error);
      member.handleAcquisitionFailure(error);
      return;
    }
    term = new Term((HeldGrant) grant);
    term.grant.addEndListener(this::handleGrantEnd);
    term.grant.reserveWakeupTime();
    leadership.succeed(term);
    member.reportChange();
  }

  private void handleGrantEnd(MeridianException cause) {
    if (hasGrantEnded) {
      return;
    }
    if (stopCause == null || cause.getCode() != Code.NOT_HELD) {
      replaceStopCause(cause);
    }
    hasGrantEnded = true;
    member.reportChange();
  }

  private void replaceStopCause(MeridianException cause) {
    // An interruption waits for the thread's current operation on a FileChannel.
    scheduler.deferInterruption(this::deliverInterruption);
    isInterruptionPending.set(true);
    stopCause = cause;
    stopRequested.countDown();
    leadership.settle(cause);
    if (acquisition != null && term == null) {
      acquisition.withdraw();
    }
  }

  private void deliverInterruption() {
    synchronized (interruptionLock) {
      if (isInterruptionPending.getAndSet(false)) {
        thread.interrupt();
      }
    }
  }

  /** Keeps a late interruption out of the cleanup of a handler that has seen its stop cause. */
  private void takeInterruption() {
    if (stopCause != null && Thread.currentThread() == thread) {
      deliverInterruption();
    }
  }

  /** Returns an executor with one thread, which discards tasks beyond {@code capacity}. */
  private static ThreadPoolExecutor createExecutor(String name, int capacity) {
    return new ThreadPoolExecutor(
        0,
        1,
        1,
        TimeUnit.SECONDS,
        new LinkedBlockingQueue<>(capacity),
        task -> Scheduler.createThread(name, task),
        new ThreadPoolExecutor.DiscardPolicy());
  }

  private void startThread() {
    try {
      if (isStartDecided.compareAndSet(false, true)) {
        thread.start();
      }
    } catch (OutOfMemoryError error) { // The process has reached its limit of threads.
      Watchdog.retryUntilMemoryIsFree(finish, this);
      logFailure(error);
    }
  }

  private void logFailure(Throwable error) {
    String message = "The campaign for election " + election + " has failed";
    try {
      LOG_WRITER.execute(() -> LOGGER.log(System.Logger.Level.ERROR, message, error));
    } catch (OutOfMemoryError threadError) {
      // At the limit of threads, the record stays queued until the next one.
    }
  }

  private void runHandler(Handler handler) {
    try {
      if (stopCause == null) { // An interruption before the thread's start may have no effect.
        handler.runCampaign(this);
      }
    } catch (Exception error) {
      boolean isStop = error instanceof InterruptedException || error instanceof MeridianException;
      if (!isStop || stopCause == null) {
        logFailure(error);
      }
    } finally {
      Watchdog.retryUntilMemoryIsFree(finish, this);
    }
  }
}
