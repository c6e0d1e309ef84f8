package io.github.cinderholt.meridian;

import com.google.protobuf.ByteString;

/**
 * The state of a lock or an election.
 *
 * @param name the lock's name within its namespace
 * @param held whether the lock has a holder
 * @param token the holder's fencing token, or 0
 * @param value what the holder has published
 * @param label the label of the holder's session
 * @param waiterCount the length of the lock's queue
 * @param region the region that owns the namespace
 * @param revision orders the states of one namespace
 * @param stale only from a watch: this is the last known state, and the lock may have changed since
 */
public record LockState(
    String name,
    boolean held,
    long token,
    ByteString value,
    String label,
    int waiterCount,
    String region,
    long revision,
    boolean stale) {}
