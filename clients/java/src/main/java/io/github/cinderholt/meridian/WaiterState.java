package io.github.cinderholt.meridian;

/**
 * A queued acquisition.
 *
 * @param name the lock's name within its namespace
 * @param sessionId the ID of the waiter's session in that namespace
 * @param label the label of the waiter's session
 * @param revision orders a queue; lower is earlier
 * @param suspended the waiter has not answered, and later waiters pass it until it does
 */
public record WaiterState(
    String name, long sessionId, String label, long revision, boolean suspended) {}
