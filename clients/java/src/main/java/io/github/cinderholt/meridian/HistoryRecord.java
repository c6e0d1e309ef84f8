package io.github.cinderholt.meridian;

import java.time.Instant;

/**
 * One grant of one lock, or a gap: a period from which grants may be missing.
 *
 * @param name the lock's name within its namespace
 * @param token the grant's fencing token, or 0 for a gap
 * @param identity the identity in the certificate of the holder's client
 * @param label the label of the holder's session
 * @param shared whether the grant is shared
 * @param permits the lock's number of permits, or 0 if the grant is no permit
 * @param slot the slot of a permit
 * @param grantedAt the start, or null for a gap that covers all earlier time
 * @param startEstimated whether the grant started in a gap, so that its start is computed
 * @param endedAt the end, or null while the grant is held
 * @param endCause null while the grant is held, and for a gap
 * @param gapCause null for a grant
 */
public record HistoryRecord(
    String name,
    long token,
    String identity,
    String label,
    boolean shared,
    int permits,
    int slot,
    Instant grantedAt,
    boolean startEstimated,
    Instant endedAt,
    EndCause endCause,
    GapCause gapCause) {

  /** Why a grant ended. */
  public enum EndCause {
    RELEASED,
    /** The client gave the acquisition up before its application had the grant. */
    CANCELED,
    SESSION_CLOSED,
    EXPIRED,
    /** An operator forced the release, or moved the election. */
    REVOKED,
    /** The grant ended in a gap, no later than {@code endedAt}. */
    UNKNOWN
  }

  /** Why grants may be missing. */
  public enum GapCause {
    NOT_ENABLED,
    /** A takeover or a recovery replaced the owner. */
    TAKEOVER,
    /** The owner's leader has neither recorded the period nor fetched it yet. */
    NOT_REPLICATED,
    RETENTION,
    SIZE_LIMIT,
    /** A cause that this release does not know. */
    UNKNOWN
  }

  /** Returns whether this is a gap. */
  public boolean isGap() {
    return token == 0;
  }
}
