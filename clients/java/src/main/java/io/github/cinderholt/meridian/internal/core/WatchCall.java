package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Watch;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/**
 * What both kinds of watch share: the section Watches of docs/design/protocol.md. The methods of
 * {@link Watch} take the mutex.
 */
public abstract class WatchCall<T> extends Call implements Watch<T> {
  static final long INTERRUPTION_TIMEOUT_MS = 2000;

  /** Whether a request should be in flight. */
  boolean isRequested;

  boolean isStale;

  /** Whether the gateway pushes each change of a lock, and has not reported it as stale. */
  boolean isSubscribed;

  private final LagMonitor monitor;
  private final Condition changed = scheduler.createCondition();
  private final Outcome<Void> establishment = new Outcome<>(scheduler);
  private boolean survivesOutage;

  private boolean waitForAvailability;
  private Scheduler.Timer interruptionTimer;
  private MeridianException endCause;

  WatchCall(LagMonitor monitor) {
    super(monitor.channel);
    this.monitor = monitor;
  }

  /**
   * Stores what {@code response} has for the application, and returns whether it has a state or an
   * update.
   */
  abstract boolean storeItem(Response response);

  /** Returns the stored item or, if only {@code isStale} has changed, a repetition of the last. */
  abstract Optional<T> takeItem();

  /** Sets {@code isStale} if the application's slow reads have left the watch behind. */
  void checkAge() {}

  public final Watch<T> start(CallOptions options) {
    waitForAvailability = options.waitForAvailability();
    survivesOutage = waitForAvailability;
    establishment
        .limitTime(options.timeout())
        .addListener(
            (value, error) -> {
              if (error != null) {
                handleFatalError(error);
              }
            });
    requestItems();
    return this;
  }

  @Override
  public final T take() throws InterruptedException {
    return scheduler.awaitResult(changed, Long.MAX_VALUE, this::takeOrRequestItem).orElseThrow();
  }

  @Override
  public final Optional<T> poll(Duration timeout) throws InterruptedException {
    return scheduler
        .awaitResult(changed, TimeUnit.NANOSECONDS.convert(timeout), this::takeOrRequestItem)
        .or(() -> scheduler.callLocked(this::takeItemAtTimeout));
  }

  @Override
  public final void close() {
    scheduler.runLocked(
        () -> handleFatalError(new MeridianException(Code.CLOSED, "the watch is closed")));
  }

  final void setStale(boolean isStale) {
    Scheduler.Timer.cancel(interruptionTimer);
    interruptionTimer = null;
    this.isStale = isStale;
    changed.signalAll();
  }

  final void requestItems() {
    if (!isRequested) {
      isRequested = true;
      super.transmit();
    }
  }

  @Override
  protected final void transmit() {
    if (isRequested) {
      recordInterruption();
      super.transmit();
    }
  }

  @Override
  final void scheduleRetry(long minDelayMs) {
    recordInterruption();
    super.scheduleRetry(minDelayMs);
  }

  @Override
  final void handleDisconnect() {
    recordInterruption();
    super.handleDisconnect();
  }

  @Override
  protected final void handleResponse(Response response, long sentAt) {
    if (response.getStatus() == Status.STATUS_OK) {
      monitor.confirmRoundTrip(sentAt);
      monitor.addWatch(this);
      setStale(response.getStale() || monitor.isLagging());
      if (storeItem(response)) {
        survivesOutage = true;
        establishment.succeed(null);
      }
    } else {
      handleFatalError(createResponseError(response));
    }
  }

  @Override
  protected final void handleUnavailable(MeridianException error, boolean areSessionsLost) {
    if (!survivesOutage) {
      handleFatalError(error);
    }
  }

  @Override
  final boolean waitsForAvailability() {
    return waitForAvailability;
  }

  @Override
  protected final void handleFatalError(MeridianException error) {
    if (!isFinished()) {
      finish();
      endCause = error;
      establishment.settle(error);
      monitor.removeWatch(this);
      changed.signalAll();
    }
  }

  private Optional<T> takeOrRequestItem() {
    if (endCause != null) {
      throw new MeridianException(endCause);
    }
    Optional<T> item = takeItem();
    if (item.isEmpty()) {
      requestItems();
    }
    return item;
  }

  /** An empty result tells the application that its last item is current. */
  private Optional<T> takeItemAtTimeout() {
    checkAge();
    return takeOrRequestItem();
  }

  private void recordInterruption() {
    isSubscribed = false;
    if (isRequested && interruptionTimer == null) {
      interruptionTimer = scheduler.schedule(INTERRUPTION_TIMEOUT_MS, () -> setStale(true));
    }
  }
}
