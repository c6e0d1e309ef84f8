package io.github.cinderholt.meridian;

import java.util.List;

/**
 * One step of the application's table of the held locks under a prefix.
 *
 * @param restart clear the table before applying {@code locks}
 * @param locks store each lock that is held, and delete each other one
 * @param complete after this update, the table equals the namespace's state at {@code revision}
 * @param revision never decreases
 * @param stale the table may lack changes; an update without it follows once the watch is current
 *     again
 */
public record PrefixUpdate(
    boolean restart, List<LockState> locks, boolean complete, long revision, boolean stale) {}
