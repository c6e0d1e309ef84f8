package io.github.cinderholt.meridian;

import java.time.Duration;

/**
 * A session's state in one namespace.
 *
 * @param sessionId the session's ID in that namespace
 * @param label the session's label
 * @param ttl the longest validity of a renewal, which the namespace's lease can shorten
 * @param expiresIn the time until the server expires the session, unless it is renewed
 * @param lockCount how many locks the session holds
 * @param waiterCount how many of its acquisitions are queued
 * @param disconnected its waiters are skipped
 * @param revoked a forced release has stopped its renewals
 * @param requestedTtl the TTL with which it was opened
 * @param identity the identity in the certificate of the session's client
 */
public record SessionState(
    long sessionId,
    String label,
    Duration ttl,
    Duration expiresIn,
    int lockCount,
    int waiterCount,
    boolean disconnected,
    boolean revoked,
    Duration requestedTtl,
    String identity) {}
