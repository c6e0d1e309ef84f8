package io.github.cinderholt.meridian;

import java.time.Duration;

/**
 * One grant of one lock.
 *
 * @param name the lock's name within its namespace
 * @param token the grant's fencing token
 * @param sessionId the ID of the holder's session in that namespace
 * @param label the label of the holder's session
 * @param identity the identity in the certificate of the holder's client
 * @param heldFor about how long the grant has lasted. Safety must not depend on it
 * @param shared whether the grant is shared
 * @param permits the lock's number of permits, or 0 if the grant is no permit
 * @param slot the slot of a permit
 */
public record HolderState(
    String name,
    long token,
    long sessionId,
    String label,
    String identity,
    Duration heldFor,
    boolean shared,
    int permits,
    int slot) {}
