package io.github.cinderholt.meridian;

import java.time.Duration;
import java.time.Instant;
import java.util.List;

/**
 * What a {@link ClientListener} receives. Components that do not apply to the kind are zero or
 * empty.
 *
 * @param time when the event happened, and so the end of a wait or hold
 * @param error null, except for a failed acquisition or a loss
 * @param context null, or what {@link ClientListener#captureContext} returned for the acquisition
 */
public record ClientEvent(
    Kind kind,
    Instant time,
    Duration duration,
    String outcome,
    MeridianException error,
    String namespace,
    List<String> paths,
    long token,
    long droppedCount,
    Object context) {

  /** Later releases may add kinds, which a listener must ignore. */
  public enum Kind {
    /**
     * The result of an acquisition or campaign. The duration is the wait. The outcome is "granted",
     * "canceled" (also for a timeout), or the error's code in lower case.
     */
    ACQUISITION,
    /** The voluntary end of a grant, with its hold time. The outcome is "released" or "closed". */
    RELEASE,
    /**
     * The loss of a grant, with its hold time. The outcome is "deadline" if no renewal arrived in
     * time, and otherwise "revoked".
     */
    LOSS,
    /** A namespace's sessions are due for renewal, with their lowest remaining validity. */
    RENEWAL,
    /** A new connection has replaced the previous one. */
    RECONNECTION,
    /** The listener has missed {@code droppedCount} events, because it was too slow. */
    OVERFLOW
  }
}
