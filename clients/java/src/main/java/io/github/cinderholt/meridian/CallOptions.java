package io.github.cinderholt.meridian;

import java.time.Duration;

/**
 * Options of a connection attempt, an acquisition or a read.
 *
 * @param timeout after which the call fails with {@code TIMEOUT}, or null for none
 * @param waitForAvailability retry instead of failing with {@code UNAVAILABLE} or {@code
 *     RESOURCE_EXHAUSTED}
 */
public record CallOptions(Duration timeout, boolean waitForAvailability) {
  /** No timeout, and a failure during an outage. */
  public static final CallOptions DEFAULT = new CallOptions(null, false);

  public static CallOptions ofTimeout(Duration timeout) {
    return new CallOptions(timeout, false);
  }

  public CallOptions withWaitForAvailability() {
    return new CallOptions(timeout, true);
  }
}
