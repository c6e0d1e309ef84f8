package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;

/** The grant of an acquisition. The methods of {@link Grant} take the mutex. */
public final class HeldGrant implements Grant, NamespaceSession.Dependent {
  /** How long a lock is kept after its grant has ended, unless the work is known to be over. */
  public static final Duration DEFAULT_STOP_TIMEOUT = Duration.ofMillis(500);

  private static final int MAX_QUEUED_PROCLAMATIONS = 1024;
  private static final MeridianException RELEASED =
      new MeridianException(Code.NOT_HELD, "the grant was released");

  private final NamespaceSession namespaceSession;
  private final Scheduler scheduler;
  private final LockNames names;
  private final long token;
  private final boolean isShared;
  private final int permits;
  private final int slot;
  private final Outcome<MeridianException> ended;

  /** Null without a listener. */
  private final Observation observation;

  /** Only the first is ever sent, so the retry of an older value cannot overwrite a newer one. */
  private final Queue<Proclamation> proclamations = new ArrayDeque<>(0);

  private volatile MeridianException endCause;
  private volatile boolean isNoticeCounted;
  private volatile boolean hasRepeatedStage;

  /** Counts the listeners and futures of the grant's end that have not started. */
  private final AtomicInteger unstartedNoticeCount = new AtomicInteger();

  private volatile long lastNoticeAt;
  private Outcome<Void> release;
  private Duration stopTimeout = DEFAULT_STOP_TIMEOUT;
  private volatile BooleanSupplier isWorkRunning = () -> false;

  /** Null unless the session's close has waited for this grant's release. */
  private Outcome<Void> closeDelay;

  HeldGrant(
      NamespaceSession namespaceSession,
      LockNames names,
      Request.Builder acquisition,
      Response granted,
      Observation observation) {
    this.observation = observation;
    this.namespaceSession = namespaceSession;
    this.names = names;
    token = granted.getToken();
    isShared = acquisition.getShared();
    permits = acquisition.getPermits();
    slot = granted.getSlot();
    scheduler = namespaceSession.channel.getScheduler();
    ended = new Outcome<>(scheduler);
    namespaceSession.dependents.add(this);
  }

  @Override
  public long getToken() {
    return token;
  }

  @Override
  public boolean isShared() {
    return isShared;
  }

  @Override
  public int getPermits() {
    return permits;
  }

  @Override
  public int getSlot() {
    return slot;
  }

  @Override
  public String getPath() {
    if (!names.additionalNames().isEmpty()) {
      throw new MeridianException(
          Code.FAILED_PRECONDITION,
          "a grant of several locks has no path; use each of getPaths() " + getPaths());
    }
    return names.namespace() + "/" + names.name();
  }

  @Override
  public List<String> getPaths() {
    return Stream.concat(Stream.of(names.name()), names.additionalNames().stream())
        .map(name -> names.namespace() + "/" + name)
        .sorted()
        .toList();
  }

  @Override
  public Duration getRemaining() {
    // A StackOverflowError under the mutex would end all of the client's grants.
    long remainingMs = namespaceSession.getRemainingMs();
    if (remainingMs > 0 && endCause == null && namespaceSession.getEndCause() == null) {
      return Duration.ofMillis(remainingMs);
    }
    return Duration.ofMillis(
        scheduler.callLocked(
            () -> checkValidity() == null ? namespaceSession.getRemainingMs() : 0));
  }

  /**
   * Returns the time until the protocol's deadline, without the margin of {@link #getRemaining}.
   */
  public long getTimeToDeadlineMs() {
    return namespaceSession.getRemainingMs() + NamespaceSession.EXPIRY_MARGIN_MS;
  }

  /** Returns false only if the namespace session is valid. Needs no mutex. */
  public boolean mayHaveExpired() {
    return namespaceSession.getEndCause() != null || namespaceSession.getRemainingMs() == 0;
  }

  /**
   * Makes the session's close keep its locks until this grant is released, for at most {@code
   * timeout}. The close still ends the grant at once. Takes the mutex.
   */
  public void setStopTimeout(Duration timeout) {
    scheduler.runLocked(() -> stopTimeout = timeout);
  }

  /**
   * Makes the session's close leave its locks to expire, if {@code isRunning} returns true at the
   * stop timeout. It is called under the mutex.
   */
  public void setWorkCheck(BooleanSupplier isRunning) {
    isWorkRunning = isRunning;
  }

  /**
   * Tells the client's listeners of a loss that leaves the grant valid, because an elector or an
   * adapter has ended the work. Takes the mutex.
   */
  public void reportLoss(MeridianException cause, boolean isAtDeadline) {
    if (observation != null) {
      scheduler.runLocked(
          () -> {
            if (checkValidity() == null) {
              observation.reportEnd(cause, isAtDeadline);
            }
          });
    }
  }

  /** Calls {@code listener} under the mutex. */
  public void addLockedEndListener(Consumer<MeridianException> listener) {
    ended.addListener((cause, error) -> listener.accept(cause));
  }

  @Override
  public void addEndListener(Consumer<MeridianException> listener) {
    Objects.requireNonNull(listener, "listener");
    Notifier listeners = scheduler.getListeners();
    listeners.startThread();
    unstartedNoticeCount.incrementAndGet();
    Consumer<MeridianException> postNotice =
        cause -> listeners.postNotice(() -> listener.accept(startNotice(cause)));
    scheduler.runLocked(() -> addLockedEndListener(postNotice));
  }

  @Override
  public CompletableFuture<MeridianException> onEnd() {
    if ((!isNoticeCounted || hasRepeatedStage) && isValid()) {
      namespaceSession.endStages.admitFuture();
    }
    CompletableFuture<MeridianException> notice = ended.toFuture();
    unstartedNoticeCount.incrementAndGet();
    if (isNoticeCounted) {
      return new RepeatedEndFuture(notice.thenApply(this::startNotice), this::countRepeatedStage);
    }
    isNoticeCounted = true;
    // A cancellation must not skip startNotice.
    return countNotice(notice).thenApply(this::startNotice).copy();
  }

  private <T> CompletableFuture<T> countNotice(CompletableFuture<T> notice) {
    CompletableFuture<T> counted = EndStages.countNotice(notice);
    if (isValid()) {
      namespaceSession.endStages.startThreads();
    }
    return counted;
  }

  private void countRepeatedStage(CompletableFuture<Void> settled) {
    hasRepeatedStage = true;
    countNotice(settled);
  }

  private MeridianException startNotice(MeridianException cause) {
    lastNoticeAt = BootClock.now();
    unstartedNoticeCount.decrementAndGet();
    return new MeridianException(cause);
  }

  @Override
  public void releaseTo(String successor) throws InterruptedException {
    scheduler.callLocked(() -> startRelease(successor)).await();
  }

  @Override
  public CompletableFuture<Void> releaseToAsync(String successor) {
    return scheduler.callLocked(() -> startRelease(successor)).toFuture();
  }

  @Override
  public void close() {
    Outcome<Void> started = scheduler.callLocked(() -> release == null ? startRelease("") : null);
    if (started != null) {
      started.awaitUnlessInterrupted();
    }
  }

  @Override
  public void proclaim(byte[] value) throws InterruptedException {
    scheduler.callLocked(() -> startProclamation(value)).await();
  }

  @Override
  public CompletableFuture<Void> proclaimAsync(byte[] value) {
    return scheduler.callLocked(() -> startProclamation(value)).toFuture();
  }

  @Override
  public void handleNamespaceSessionEnd(MeridianException cause) {
    end(cause);
  }

  @Override
  public void handleSessionClose(MeridianException cause) {
    end(cause);
  }

  @Override
  public Optional<Outcome<Void>> startCloseDelay() {
    if (!stopTimeout.isZero()) {
      closeDelay = new Outcome<>(scheduler);
      scheduleForClose(TimeUnit.MILLISECONDS.convert(stopTimeout), this::extendCloseDelay);
    }
    return Optional.ofNullable(closeDelay);
  }

  /** The stop timeout counts from the last notice, which can wait for a thread. */
  private void extendCloseDelay() {
    if (unstartedNoticeCount.get() > 0) {
      finishCloseDelay(true);
    } else {
      long elapsedMs = lastNoticeAt == 0 ? Long.MAX_VALUE : BootClock.now() - lastNoticeAt;
      long delayMs = Math.max(TimeUnit.MILLISECONDS.convert(stopTimeout) - elapsedMs, 0);
      scheduleForClose(delayMs, () -> finishCloseDelay(isWorkRunning.getAsBoolean()));
    }
  }

  private void finishCloseDelay(boolean mayBeWorking) {
    if (mayBeWorking) {
      namespaceSession.abandon(endCause);
    }
    closeDelay.succeed(null);
  }

  private void scheduleForClose(long delayMs, Runnable action) {
    Scheduler.Timer timer = scheduler.schedule(delayMs, action);
    closeDelay.addListener((value, error) -> Scheduler.Timer.cancel(timer));
  }

  /** Like {@link #releaseTo}, for callers that hold the mutex. */
  public Outcome<Void> startRelease(String successor) {
    if (closeDelay != null) {
      closeDelay.succeed(null);
    }
    if (release == null) {
      Request.Builder request = names.createRequest(Operation.OPERATION_RELEASE).setToken(token);
      Cleanup cleanup =
          new Cleanup(namespaceSession, request.setSuccessor(Arguments.checkLabel(successor)));
      release = cleanup.outcome;
      MeridianException cause = checkValidity();
      if (cause == null) {
        end(RELEASED);
        cleanup.start();
      } else {
        release.settle(cause);
      }
    }
    return release;
  }

  /** Ends a grant that the application will never get, with a CANCEL instead of the RELEASE. */
  void withdraw(Supplier<Outcome<Void>> startCancellation) {
    if (release == null) {
      release = startCancellation.get();
      if (endCause == null) {
        end(RELEASED);
      }
    }
    startRelease(""); // It only ends the delay of a close.
  }

  private Outcome<Void> startProclamation(byte[] value) {
    Request.Builder request =
        names.createRequest(Operation.OPERATION_PROCLAIM).clearAdditionalNames();
    Proclamation proclamation =
        new Proclamation(request.setToken(token).setValue(Arguments.copyValue(value)));
    MeridianException cause = checkValidity();
    if (cause != null) {
      proclamation.complete(cause);
    } else if (proclamations.size() >= MAX_QUEUED_PROCLAMATIONS) {
      String detail = "the grant has " + MAX_QUEUED_PROCLAMATIONS + " unfinished proclamations";
      proclamation.complete(new MeridianException(Code.RESOURCE_EXHAUSTED, detail));
    } else {
      proclamations.add(proclamation);
      if (proclamations.size() == 1) {
        proclamation.transmit();
      }
    }
    return proclamation.outcome;
  }

  private void finishProclamation(MeridianException error) {
    proclamations.remove().complete(error);
    if (!proclamations.isEmpty()) {
      proclamations.element().transmit();
    }
  }

  /** Returns why the grant has ended, or null. */
  public MeridianException checkValidity() {
    namespaceSession.checkDeadline();
    return endCause != null ? endCause : namespaceSession.getEndCause();
  }

  private void end(MeridianException cause) {
    endCause = cause;
    while (!proclamations.isEmpty()) {
      proclamations.remove().complete(cause);
    }
    if (observation != null) {
      observation.reportEnd(cause, namespaceSession.getRemainingMs() == 0);
    }
    ended.succeed(cause);
    namespaceSession.dependents.remove(this);
  }

  private final class Proclamation extends Command {
    private final Outcome<Void> outcome = new Outcome<>(scheduler);

    Proclamation(Request.Builder request) {
      super(HeldGrant.this.namespaceSession, request);
    }

    @Override
    void handleOutcome(Response response) {
      switch (response.getStatus()) {
        case STATUS_OK -> finishProclamation(null);
        case STATUS_NOT_HELD ->
            end(new MeridianException(Code.LOCK_LOST, "the token was rejected"));
        default -> finishProclamation(createResponseError(response));
      }
    }

    @Override
    protected void handleUnavailable(MeridianException error, boolean areSessionsLost) {
      finishProclamation(error);
    }

    void complete(MeridianException error) {
      finish();
      outcome.settle(error);
    }
  }
}
