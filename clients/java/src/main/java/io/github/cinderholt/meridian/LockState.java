package io.github.cinderholt.meridian;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.List;

/**
 * The state of a lock or an election. Of several holders, {@code token}, {@code label}, {@code
 * identity} and {@code heldFor} describe the oldest.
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
 * @param identity as in {@link HolderState}
 * @param heldFor as in {@link HolderState}
 * @param shared whether the holders are shared
 * @param permits the lock's number of permits, or 0 unless its holders have permits
 * @param holderCount the number of shared holders or of held permits. It is 0 for an exclusive one
 * @param newestToken the highest token of those holders
 * @param holders the oldest 16 of those holders, oldest first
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
    boolean stale,
    String identity,
    Duration heldFor,
    boolean shared,
    int permits,
    int holderCount,
    long newestToken,
    List<HolderState> holders) {
  /** Describes a lock that is free, or has an exclusive holder. */
  public LockState(
      String name,
      boolean held,
      long token,
      ByteString value,
      String label,
      int waiterCount,
      String region,
      long revision,
      boolean stale) {
    this(
        name,
        held,
        token,
        value,
        label,
        waiterCount,
        region,
        revision,
        stale,
        "",
        Duration.ZERO,
        false,
        0,
        0,
        0,
        List.of());
  }
}
