package io.github.cinderholt.meridian.internal.elector;

import io.github.cinderholt.meridian.Campaign;
import io.github.cinderholt.meridian.Lease;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.internal.core.Interrupters;
import io.github.cinderholt.meridian.internal.core.Outcome;
import io.github.cinderholt.meridian.internal.core.Scheduler;
import io.github.cinderholt.meridian.internal.core.Watchdog;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;

/** A campaign whose handler has a thread. The methods of {@link Campaign} need no mutex. */
final class ThreadCampaign extends RunningCampaign implements Campaign {
  /** Starting thousands of threads under the mutex would delay renewals by seconds. */
  private static final ThreadPoolExecutor THREAD_STARTER =
      new ThreadPoolExecutor(
          0,
          1,
          1,
          TimeUnit.SECONDS,
          new LinkedBlockingQueue<>(),
          task -> Scheduler.createThread("campaign-starter", task));

  /** How often awaitStop checks whether the term has started. */
  private static final long LEADERSHIP_POLL_INTERVAL_MS = 1000;

  private static final long WAIT_SLACK_DIVISOR = 10;

  /** The campaigns of the process that have lost their terms, and whose threads have not ended. */
  private static final Set<ThreadCampaign> LOST_CAMPAIGNS = ConcurrentHashMap.newKeySet();

  private static final int MAX_UNDELAYED_EXITS = 1000;
  private static final long EXIT_DELAY_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Thread thread;
  private final CountDownLatch stopRequested = new CountDownLatch(1);
  private final Object interruptionLock = new Object();
  private final AtomicBoolean isInterruptionPending = new AtomicBoolean();
  private final AtomicBoolean isStartDecided = new AtomicBoolean();
  private final Consumer<RunningCampaign> finish;
  private final Outcome<Lease> leadership;
  private volatile boolean isThreadAwaitingStop;

  /** Set during the handler's call, and after it unless it has returned normally. */
  private volatile boolean mayBeWorking;

  ThreadCampaign(SetMember member, Scheduler scheduler, String election, Handler handler) {
    super(member, scheduler, election);
    leadership = new Outcome<>(scheduler);
    thread = Scheduler.createThread("campaign-" + election, () -> runHandler(handler));
    finish =
        campaign -> {
          scheduler.runLocked(this::handleThreadEnd);
          LOST_CAMPAIGNS.remove(this);
          Interrupters.releaseWorker(thread);
        };
  }

  @Override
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
  public Lease awaitLeadership() throws InterruptedException {
    scheduler.runLocked(this::startAcquisition);
    try {
      takeInterruption();
      return leadership.await();
    } finally {
      takeInterruption();
    }
  }

  @Override
  public Optional<MeridianException> getStopCause() {
    MeridianException cause = readStopCause();
    takeInterruption();
    return Optional.ofNullable(cause);
  }

  @Override
  public MeridianException awaitStop() {
    boolean isOwnThread = Thread.currentThread() == thread;
    if (isOwnThread) {
      isThreadAwaitingStop = true;
    }
    try {
      while (readStopCause() == null) {
        awaitStopRequest();
      }
    } finally {
      if (isOwnThread) {
        isThreadAwaitingStop = false;
      }
    }
    if (isOwnThread) {
      synchronized (interruptionLock) {
        isInterruptionPending.set(false);
      }
    }
    Thread.interrupted();
    // If that has cleared the interruption for a loss, the mutex makes the loss visible. After a
    // loss, thousands of threads could queue for it.
    if (!isLost()) {
      scheduler.runLocked(() -> {});
    }
    return readStopCause();
  }

  @Override
  void handleTermStart(Term term) {
    leadership.succeed(term);
  }

  @Override
  void prepareStopNotice(MeridianException cause) {
    if (cause.getCode() == MeridianException.Code.LOCK_LOST && !hasReturned()) {
      LOST_CAMPAIGNS.add(this);
    }
    // Waking thousands of threads takes seconds, which the thread that renews does not have.
    scheduler.getWaker().postNotice(this::wakeThread);
    isInterruptionPending.set(true);
    leadership.settle(cause);
  }

  private void awaitStopRequest() {
    Term term = getTerm();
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

  private void wakeThread() {
    boolean needsInterruption = !isThreadAwaitingStop && !hasReturned();
    stopRequested.countDown();
    if (needsInterruption) {
      Interrupters.startInterruption(thread, this::deliverInterruption);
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
    if (isStopping() && Thread.currentThread() == thread) {
      deliverInterruption();
    }
  }

  private void startThread() {
    try {
      if (isStartDecided.compareAndSet(false, true)) {
        Interrupters.reserveWorker(thread);
        thread.start();
      }
    } catch (OutOfMemoryError error) { // The process has reached its limit of threads.
      Watchdog.retryUntilMemoryIsFree(finish, this);
      logFailure(error);
    }
  }

  private void runHandler(Handler handler) {
    try {
      if (!isStopping()) { // An interruption before the thread's start may have no effect.
        mayBeWorking = true;
        handler.runCampaign(this);
        mayBeWorking = false;
      }
    } catch (Exception error) {
      boolean isStop = error instanceof InterruptedException || error instanceof MeridianException;
      if (!isStop || !isStopping()) {
        logFailure(error);
      }
    } finally {
      delayExitInMassLoss();
      Watchdog.retryUntilMemoryIsFree(finish, this);
    }
  }

  private void handleThreadEnd() {
    if (mayBeWorking) {
      delayRelease();
    }
    handleReturn();
  }

  /**
   * The JVM scans all threads at each thread's exit. So the first threads to end would take the CPU
   * for seconds from those that have yet to learn of the loss.
   */
  private void delayExitInMassLoss() {
    if (isLost() && LOST_CAMPAIGNS.size() > MAX_UNDELAYED_EXITS) {
      long endsAt = System.nanoTime() + EXIT_DELAY_NANOS;
      for (long delay = EXIT_DELAY_NANOS; delay > 0; delay = endsAt - System.nanoTime()) {
        Thread.interrupted();
        LockSupport.parkNanos(delay);
      }
    }
  }
}
