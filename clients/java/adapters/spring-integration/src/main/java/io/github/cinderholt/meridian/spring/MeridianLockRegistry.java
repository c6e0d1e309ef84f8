package io.github.cinderholt.meridian.spring;

import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.internal.core.Arguments;
import io.github.cinderholt.meridian.locks.MeridianLocks;
import io.github.cinderholt.meridian.locks.internal.LockSource;
import java.time.Duration;
import java.util.UUID;
import org.springframework.integration.support.leader.LockRegistryLeaderInitiator;
import org.springframework.integration.support.locks.LockRegistry;

/** The locks of one namespace. A lock that is not in use takes no memory. */
public class MeridianLockRegistry implements LockRegistry<FencedDistributedLock> {
  /** Covers the frames of a proxy or a decorator around this registry. */
  private static final int MAX_CALLER_DEPTH = 24;

  private final MeridianLocks locks;

  /** Uses a stop timeout of 500 ms. */
  public MeridianLockRegistry(Session session, String namespace) {
    this(session, namespace, LockSource.DEFAULT_STOP_TIMEOUT);
  }

  /** See {@link MeridianLocks#MeridianLocks(Session, String, Duration)}. */
  public MeridianLockRegistry(Session session, String namespace, Duration stopTimeout) {
    locks = new MeridianLocks(session, namespace, stopTimeout);
  }

  /** Takes a string, a number or a UUID. Another object's text could differ between processes. */
  @Override
  public FencedDistributedLock obtain(Object lockKey) {
    Arguments.check(
        lockKey instanceof CharSequence || lockKey instanceof Number || lockKey instanceof UUID,
        "lockKey (%s) must be a string, a number or a UUID",
        lockKey);
    return new FencedDistributedLock(locks.get(lockKey.toString()), isCalledByLeaderInitiator());
  }

  /**
   * On a stop or a yield, that initiator unlocks before it revokes the leadership, so its lock must
   * outlast the unlock. Only the call stack identifies it, and a delay for every lock would limit
   * each to two holders a second.
   */
  private static boolean isCalledByLeaderInitiator() {
    return StackWalker.getInstance(StackWalker.Option.RETAIN_CLASS_REFERENCE)
        .walk(
            frames ->
                frames
                    .limit(MAX_CALLER_DEPTH)
                    .anyMatch(
                        frame -> frame.getDeclaringClass() == LockRegistryLeaderInitiator.class));
  }
}
