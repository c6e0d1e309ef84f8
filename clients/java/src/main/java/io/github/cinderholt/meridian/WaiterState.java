package io.github.cinderholt.meridian;

import java.time.Duration;

/**
 * A queued acquisition.
 *
 * @param name the lock's name within its namespace
 * @param sessionId the ID of the waiter's session in that namespace
 * @param label the label of the waiter's session
 * @param revision orders a queue; lower is earlier
 * @param suspended the waiter has not answered, and later waiters pass it until it does
 * @param identity the identity in the certificate of the waiter's client
 * @param waitedFor about how long it has waited
 * @param shared whether it waits for a shared grant
 * @param permits the number of permits that it has stated, or 0
 */
public record WaiterState(
    String name,
    long sessionId,
    String label,
    long revision,
    boolean suspended,
    String identity,
    Duration waitedFor,
    boolean shared,
    int permits) {}
