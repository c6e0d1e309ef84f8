package io.github.cinderholt.meridian;

import io.github.cinderholt.meridian.internal.core.Arguments;
import java.time.Duration;
import java.util.concurrent.TimeUnit;

/**
 * Options of a session.
 *
 * @param ttl how long locks outlive the last renewal, from 1 s to the namespace's maximum TTL
 * @param label names the session for operators, and as the successor of a release
 * @param releaseOnExit lets a host agent free the locks when this process exits; it declares that
 *     no other process, such as a child, works under them
 */
public record SessionOptions(Duration ttl, String label, boolean releaseOnExit) {
  /** A TTL of 10 s, no label, and no release on exit. */
  public static final SessionOptions DEFAULT =
      new SessionOptions(Duration.ofSeconds(10), "", false);

  private static final long MIN_TTL_MS = 1000;
  private static final long MAX_TTL_MS = 86_400_000;

  public SessionOptions {
    Arguments.checkRange("ttl in ms", TimeUnit.MILLISECONDS.convert(ttl), MIN_TTL_MS, MAX_TTL_MS);
    Arguments.checkLabel(label);
  }

  public SessionOptions withTtl(Duration ttl) {
    return new SessionOptions(ttl, label, releaseOnExit);
  }

  public SessionOptions withLabel(String label) {
    return new SessionOptions(ttl, label, releaseOnExit);
  }

  public SessionOptions withReleaseOnExit() {
    return new SessionOptions(ttl, label, true);
  }

  public SessionOptions withoutReleaseOnExit() {
    return new SessionOptions(ttl, label, false);
  }
}
