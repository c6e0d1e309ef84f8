package io.github.cinderholt.meridian.locks.internal;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.internal.core.Arguments;
import io.github.cinderholt.meridian.internal.core.HeldGrant;
import java.lang.System.Logger.Level;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.TimeUnit;

/** Acquires the locks of one namespace for an adapter. Each result outlasts the stop timeout. */
public final class LockSource {
  /** A longer one would take too much of the 2.5 s that a holder in a fast namespace can pause. */
  public static final Duration DEFAULT_STOP_TIMEOUT = HeldGrant.DEFAULT_STOP_TIMEOUT;

  /** A timeout that never elapses. */
  public static final long UNLIMITED_NANOS = Long.MAX_VALUE;

  private static final System.Logger LOGGER = System.getLogger(LockSource.class.getName());

  /** A shorter timeout could elapse before the grant of a free lock in another region arrives. */
  private static final Duration MIN_ATTEMPT_TIMEOUT = Duration.ofSeconds(1);

  private static final long SHORT_GRANT_RETRY_DELAY_MS = 250;
  private static final int MAX_PROBE_COUNT = 3;

  private interface GrantRequest {
    Grant waitForGrant(CallOptions options) throws InterruptedException;
  }

  private final Session session;
  private final String namespace;
  private final Duration stopTimeout;

  /** Acquires and releases an unused name, to check that {@code stopTimeout} fits its validity. */
  public LockSource(Session session, String namespace, Duration stopTimeout) {
    Arguments.check(!namespace.contains("/"), "namespace (%s) must not contain \"/\"", namespace);
    Arguments.check(
        !stopTimeout.isNegative(), "stopTimeout (%s) must not be negative", stopTimeout);
    this.session = Objects.requireNonNull(session, "session");
    this.namespace = namespace;
    this.stopTimeout = stopTimeout;
    checkStopTimeout();
  }

  public String getPath(String name) {
    Arguments.checkName("name", Arguments.checkText("name", name, Arguments.MAX_NAME_SIZE));
    return namespace + "/" + name;
  }

  /** Makes one attempt, which fails with {@code UNAVAILABLE} in an outage. */
  public Optional<Hold> tryAcquire(String path, Duration minHold) throws InterruptedException {
    return tryAcquire(path, CallOptions.DEFAULT.withMinHold(minHold));
  }

  /** Like {@link #tryAcquire(String, Duration)}, in the mode of {@code options}. */
  public Optional<Hold> tryAcquire(String path, CallOptions options) throws InterruptedException {
    Optional<Grant> grant = session.tryAcquire(List.of(path), options);
    return grant.isEmpty()
        ? Optional.empty()
        : Optional.of(startHold(grant.get()).orElseThrow(() -> createShortGrantError(path)));
  }

  /** Waits in the queue and through outages. Observers of the lock see {@code value}. */
  public Optional<Hold> acquire(String path, byte[] value, long timeoutNanos)
      throws InterruptedException {
    return waitForHold(
        path, CallOptions.DEFAULT, timeoutNanos, options -> session.campaign(path, value, options));
  }

  /** Waits in the queue and through outages, in the mode of {@code mode}. */
  public Optional<Hold> acquire(String path, CallOptions mode, long timeoutNanos)
      throws InterruptedException {
    return waitForHold(
        path, mode, timeoutNanos, options -> session.acquire(List.of(path), options));
  }

  private Optional<Hold> waitForHold(
      String path, CallOptions mode, long timeoutNanos, GrantRequest request)
      throws InterruptedException {
    CallOptions waiting = mode.withWaitForAvailability();
    long startedAt = System.nanoTime();
    try {
      if (timeoutNanos < MIN_ATTEMPT_TIMEOUT.toNanos()) {
        CallOptions options = waiting.withTimeout(MIN_ATTEMPT_TIMEOUT);
        Optional<Hold> hold = session.tryAcquire(List.of(path), options).flatMap(this::startHold);
        if (hold.isPresent()) {
          return hold;
        }
      }
      while (true) {
        Duration timeout = Duration.ofNanos(timeoutNanos).minusNanos(System.nanoTime() - startedAt);
        if (timeout.isNegative()) {
          return Optional.empty();
        }
        CallOptions options =
            timeoutNanos == UNLIMITED_NANOS ? waiting : waiting.withTimeout(timeout);
        Optional<Hold> hold = startHold(request.waitForGrant(options));
        if (hold.isPresent()) {
          return hold;
        }
        LOGGER.log(Level.WARNING, createShortGrantError(path).getMessage());
        TimeUnit.MILLISECONDS.sleep(SHORT_GRANT_RETRY_DELAY_MS);
      }
    } catch (MeridianException error) {
      if (error.getCode() != Code.TIMEOUT) {
        throw error;
      }
      return Optional.empty();
    }
  }

  /** The namespace's policy can change, and an isolated owner's grants become shorter. */
  private Optional<Hold> startHold(Grant grant) {
    // This precedes the check, so that a concurrent close either fails the check or waits.
    if (grant instanceof HeldGrant held) {
      // With zero, the close would not check whether the holder's thread still runs.
      held.setStopTimeout(stopTimeout.isZero() ? Duration.ofMillis(1) : stopTimeout);
    }
    if (grant.getRemaining().compareTo(stopTimeout) > 0) {
      return Optional.of(Hold.start(grant, stopTimeout));
    }
    grant.releaseAsync();
    return Optional.empty();
  }

  private MeridianException createShortGrantError(String path) {
    String format = "the grant of %s was released, because it did not outlast stopTimeout (%d ms)";
    return new MeridianException(Code.UNAVAILABLE, format.formatted(path, stopTimeout.toMillis()));
  }

  /** A renewal is due after at most a third of the validity, so half leaves it time to arrive. */
  private void checkStopTimeout() {
    Duration limit = Duration.ZERO;
    for (int probeCount = 0; probeCount < MAX_PROBE_COUNT; probeCount++) {
      Optional<Duration> validity = Interrupts.callUninterruptibly(this::measureValidity);
      if (validity.isEmpty()) {
        return;
      }
      limit = validity.get().dividedBy(2);
      if (stopTimeout.compareTo(limit) <= 0) {
        return;
      }
    }
    throw new MeridianException(
        Code.INVALID_ARGUMENT,
        ("stopTimeout (%d ms) must be at most %d ms, half of a grant's validity in namespace %s;"
                + " or else the session's TTL and the namespace's lease must both exceed %d ms")
            .formatted(
                stopTimeout.toMillis(), limit.toMillis(), namespace, 2 * stopTimeout.toMillis()));
  }

  /** Returns an empty result in an outage, which must not prevent an application's start. */
  private Optional<Duration> measureValidity() throws InterruptedException {
    try {
      Grant grant =
          session.tryAcquire(getPath("validity-probe/" + UUID.randomUUID())).orElseThrow();
      Duration validity = grant.getRemaining();
      grant.releaseAsync();
      return Optional.of(validity);
    } catch (MeridianException error) {
      if (error.getCode() != Code.UNAVAILABLE && error.getCode() != Code.RESOURCE_EXHAUSTED) {
        throw error;
      }
      LOGGER.log(Level.WARNING, "stopTimeout is checked only at each grant: " + error.getMessage());
      return Optional.empty();
    }
  }
}
