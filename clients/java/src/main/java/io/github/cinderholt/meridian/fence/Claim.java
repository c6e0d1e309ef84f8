package io.github.cinderholt.meridian.fence;

import io.github.cinderholt.meridian.Grant;
import io.github.cinderholt.meridian.internal.core.Arguments;

/**
 * What a holder presents to a resource: the token and the mode of its grant.
 *
 * <p>Two claims conflict unless both are shared, or both are permits with the same {@code permits}
 * and different slots. A fence rejects a claim exactly if it has accepted a conflicting one with a
 * higher token. The fence's calls check the values.
 *
 * @param permits the lock's number of permits, or 0 if the grant is no permit
 */
public record Claim(long token, boolean shared, int permits, int slot) {
  /** Returns the claim of {@code grant}. */
  public static Claim of(Grant grant) {
    return new Claim(grant.getToken(), grant.isShared(), grant.getPermits(), grant.getSlot());
  }

  /** Returns the claim of the exclusive grant that has {@code token}. */
  public static Claim ofExclusive(long token) {
    return new Claim(token, false, 0, 0);
  }

  void validate() {
    Arguments.checkRange("token", token, 1, Long.MAX_VALUE);
    Arguments.checkRange("permits", permits, 0, shared ? 0 : Arguments.MAX_PERMITS);
    Arguments.checkRange("slot", slot, 0, Math.max(permits, 1) - 1);
  }
}
