package io.github.cinderholt.meridian;

import io.github.cinderholt.meridian.internal.core.Arguments;
import java.time.Duration;
import java.util.Objects;

/**
 * Options of a connection attempt, an acquisition or a read.
 *
 * @param timeout after which the call fails with {@code TIMEOUT}, or null for none. With zero or
 *     less, an acquisition makes one attempt, and takes a free lock
 * @param waitForAvailability retry instead of failing with {@code UNAVAILABLE} or {@code
 *     RESOURCE_EXHAUSTED}
 * @param minHold an acquisition's locks are not granted again until this long, at most a day, after
 *     the grant. That outlasts a release, a crash of the holder and a takeover
 * @param shared an acquisition shares its locks with the others that have this option, and with no
 *     other. A validation requires that mode
 * @param permits unless 0, an acquisition of one lock takes one of this many permits, and fails
 *     with {@code FAILED_PRECONDITION} while a holder or waiter has another number. A validation
 *     requires that mode
 */
public record CallOptions(
    Duration timeout, boolean waitForAvailability, Duration minHold, boolean shared, int permits) {
  /** No timeout, and a failure during an outage. */
  public static final CallOptions DEFAULT = new CallOptions(null, false);

  public CallOptions {
    Objects.requireNonNull(minHold, "minHold");
    Arguments.checkRange("permits", permits, 0, Arguments.MAX_PERMITS);
    Arguments.check(!shared || permits == 0, "shared must not be set with permits (%s)", permits);
  }

  public CallOptions(Duration timeout, boolean waitForAvailability) {
    this(timeout, waitForAvailability, Duration.ZERO, false, 0);
  }

  public static CallOptions ofTimeout(Duration timeout) {
    return new CallOptions(timeout, false);
  }

  public CallOptions withWaitForAvailability() {
    return new CallOptions(timeout, true, minHold, shared, permits);
  }

  public CallOptions withMinHold(Duration duration) {
    return new CallOptions(timeout, waitForAvailability, duration, shared, permits);
  }

  public CallOptions withTimeout(Duration duration) {
    return new CallOptions(duration, waitForAvailability, minHold, shared, permits);
  }

  public CallOptions withShared() {
    return new CallOptions(timeout, waitForAvailability, minHold, true, permits);
  }

  /** {@code permitCount} is from 1 to 10,000. */
  public CallOptions withPermits(int permitCount) {
    Arguments.checkRange("permitCount", permitCount, 1, Arguments.MAX_PERMITS);
    return new CallOptions(timeout, waitForAvailability, minHold, shared, permitCount);
  }
}
