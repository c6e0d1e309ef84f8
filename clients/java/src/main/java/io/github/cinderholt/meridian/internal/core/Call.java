package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.stream.Stream;
import meridian.v1.Wire.ErrorReason;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.Response;
import meridian.v1.Wire.Status;

/** The retry state of one operation. Only the response to its latest transmission is used. */
public abstract class Call {
  /**
   * How long a call waits for a connection, or restarts on namespace sessions that expire, before
   * it fails.
   */
  static final long UNAVAILABLE_TIMEOUT_MS = 3000;

  static final long MIN_RETRY_DELAY_MS = 3;

  /**
   * Exceeds the time in which a gateway answers or rejects a request, because a retry discards the
   * earlier response.
   */
  private static final long RESPONSE_TIMEOUT_MS = 12_000;

  /**
   * Bounds the wait for EVENT_AVAILABLE, so that a call also learns of other changes, such as a
   * lost right.
   */
  private static final long MAX_SUSPENSION_MS = 30_000;

  private static final long MAX_RETRY_AFTER_MS = 3000;
  private static final long MAX_RETRY_DELAY_MS = 100;

  protected final Channel channel;
  protected final Scheduler scheduler;
  int sendCount;
  private long requestId;
  private long backoffMs;
  private Scheduler.Timer timer;
  private boolean awaitsResponse;
  private boolean isFinished;

  /** The element of {@link Channel#suspendedCalls} that has this call, or null. */
  private Set<Call> suspension;

  protected Call(Channel channel) {
    this.channel = channel;
    scheduler = channel.getScheduler();
  }

  /** Converts a response whose status is not OK. */
  protected static MeridianException createResponseError(Response response) {
    String status = response.getStatus().name();
    Code code =
        Stream.of(Code.values())
            .filter(each -> status.equals("STATUS_" + each))
            .findAny()
            .orElse(Code.UNKNOWN);
    return new MeridianException(
        code, response.getMessage(), Duration.ofMillis(getRetryAfterMs(response)));
  }

  /** Returns whether the connection's identity has changed since the namespace session opened. */
  protected static boolean isForeignSession(Response response) {
    return getErrorReason(response) == ErrorReason.ERROR_REASON_FOREIGN_SESSION;
  }

  /** Reads the message only for a server of release 0.6.0, which sets no reason. */
  static ErrorReason getErrorReason(Response response) {
    if (response.getReason() != ErrorReason.ERROR_REASON_UNSPECIFIED) {
      return response.getReason();
    }
    if (response.getStatus() == Status.STATUS_PERMISSION_DENIED
        && response.getMessage().contains("was opened by another identity")) {
      return ErrorReason.ERROR_REASON_FOREIGN_SESSION;
    }
    if (response.getStatus() == Status.STATUS_INVALID_ARGUMENT
        && response.getMessage().contains("exceeds the delegation duration")) {
      return ErrorReason.ERROR_REASON_TTL_TOO_LONG;
    }
    return ErrorReason.ERROR_REASON_UNSPECIFIED;
  }

  private static long getRetryAfterMs(Response response) {
    return Integer.toUnsignedLong(response.getRetryAfterMs());
  }

  protected abstract Request.Builder buildRequest();

  /** Takes a response that calls for no retry. */
  protected abstract void handleResponse(Response response, long sentAt);

  /**
   * Takes UNAVAILABLE or RESOURCE_EXHAUSTED. A retry follows unless it finishes or parks the call.
   */
  protected void handleUnavailable(MeridianException error, boolean areSessionsLost) {}

  /** Takes an error that waiting cannot remove. By default the call continues. */
  protected void handleFatalError(MeridianException error) {}

  /** Returns whether the call outlasts a failure of TLS authentication. */
  boolean waitsForAvailability() {
    return true;
  }

  /** Takes the ID of a transmission on the current connection whose responses are now ignored. */
  void handleSuperseded(long id) {}

  public final boolean isFinished() {
    return isFinished;
  }

  final boolean isUnanswered() {
    return awaitsResponse;
  }

  /** Sends the request under a new ID, or waits for a connection. */
  protected void transmit() {
    if (isFinished) {
      return;
    }
    park();
    channel.calls.add(this);
    if (channel.isConnected()) {
      sendCount++;
      requestId = channel.sendRequest(buildRequest(), this::classifyResponse);
    }
    startTimeout();
  }

  void handleDisconnect() {
    if (awaitsResponse) {
      startTimeout();
    }
  }

  /** Stops retries and ignores responses until the next transmission or connection. */
  protected void park() {
    stopTimer();
    if (channel.removeHandler(requestId)) {
      handleSuperseded(requestId);
    }
  }

  protected void finish() {
    isFinished = true;
    park();
    channel.calls.remove(this);
  }

  /** Transmits again after {@code minDelayMs}, plus a backoff from the second retry on. */
  void scheduleRetry(long minDelayMs) {
    long delayMs = Math.min(minDelayMs, MAX_RETRY_AFTER_MS) + Scheduler.addJitter(backoffMs);
    backoffMs = Math.min(2 * backoffMs + MIN_RETRY_DELAY_MS, MAX_RETRY_DELAY_MS);
    if (delayMs == 0) {
      transmit();
    } else {
      park();
      timer = scheduler.schedule(delayMs, this::transmit);
    }
  }

  /** Postpones the retry until the gateway announces that {@code namespace} is available. */
  private void suspend(String namespace) {
    stopTimer();
    timer = scheduler.schedule(Scheduler.addJitter(MAX_SUSPENSION_MS), this::transmit);
    backoffMs = 0;
    suspension = channel.suspendedCalls.computeIfAbsent(namespace, key -> new LinkedHashSet<>());
    suspension.add(this);
  }

  private void startTimeout() {
    stopTimer();
    awaitsResponse = channel.isConnected();
    timer =
        scheduler.schedule(
            awaitsResponse ? RESPONSE_TIMEOUT_MS : UNAVAILABLE_TIMEOUT_MS, this::handleTimeout);
  }

  private void stopTimer() {
    Scheduler.Timer.cancel(timer);
    timer = null;
    awaitsResponse = false;
    if (suspension != null) {
      suspension.remove(this);
      suspension = null;
    }
  }

  private void handleTimeout() {
    transmit();
    if (!channel.isConnected()) {
      handleUnavailable(channel.createDisconnectedError(), false);
    }
  }

  private void classifyResponse(Response response, long sentAt) {
    switch (response.getStatus()) {
      case STATUS_RETRY -> scheduleRetry(getRetryAfterMs(response));
      case STATUS_UNAVAILABLE, STATUS_RESOURCE_EXHAUSTED -> {
        scheduleRetry(Math.max(getRetryAfterMs(response), MIN_RETRY_DELAY_MS));
        if (response.getAnnouncesAvailability()) {
          suspend(response.getNamespace());
        }
        handleUnavailable(createResponseError(response), response.getSessionsLost());
      }
      default -> {
        stopTimer();
        backoffMs = 0;
        handleResponse(response, sentAt);
      }
    }
  }
}
