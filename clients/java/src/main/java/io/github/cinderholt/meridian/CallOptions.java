package io.github.cinderholt.meridian;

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
 */
public record CallOptions(Duration timeout, boolean waitForAvailability, Duration minHold) {
  /** No timeout, and a failure during an outage. */
  public static final CallOptions DEFAULT = new CallOptions(null, false);

  public CallOptions {
    Objects.requireNonNull(minHold, "minHold");
  }

  public CallOptions(Duration timeout, boolean waitForAvailability) {
    this(timeout, waitForAvailability, Duration.ZERO);
  }

  public static CallOptions ofTimeout(Duration timeout) {
    return new CallOptions(timeout, false);
  }

  public CallOptions withWaitForAvailability() {
    return new CallOptions(timeout, true, minHold);
  }

  public CallOptions withMinHold(Duration duration) {
    return new CallOptions(timeout, waitForAvailability, duration);
  }
}
