package io.github.cinderholt.meridian.spring;

import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.internal.core.Arguments;
import io.github.cinderholt.meridian.locks.MeridianLocks;
import io.github.cinderholt.meridian.locks.internal.LockSource;
import java.time.Duration;
import java.util.Collections;
import java.util.Set;
import java.util.UUID;
import java.util.WeakHashMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.springframework.context.SmartLifecycle;
import org.springframework.integration.support.leader.LockRegistryLeaderInitiator;
import org.springframework.integration.support.locks.LockRegistry;

/** The locks of one namespace. A lock that is not in use takes no memory. */
public class MeridianLockRegistry implements LockRegistry<FencedDistributedLock>, SmartLifecycle {
  private final MeridianLocks locks;
  private final Duration stopTimeout;

  /** The locks that Spring's initiators have obtained and still refer to. */
  private final Set<FencedDistributedLock> initiatorLocks =
      Collections.synchronizedSet(Collections.newSetFromMap(new WeakHashMap<>()));

  private volatile boolean isRunning;

  /** Uses a stop timeout of 500 ms. */
  public MeridianLockRegistry(Session session, String namespace) {
    this(session, namespace, LockSource.DEFAULT_STOP_TIMEOUT);
  }

  /** See {@link MeridianLocks#MeridianLocks(Session, String, Duration)}. */
  public MeridianLockRegistry(Session session, String namespace, Duration stopTimeout) {
    locks = new MeridianLocks(session, namespace, stopTimeout);
    this.stopTimeout = stopTimeout;
  }

  /** Takes a string, a number or a UUID. Another object's text could differ between processes. */
  @Override
  public FencedDistributedLock obtain(Object lockKey) {
    Arguments.check(
        lockKey instanceof CharSequence || lockKey instanceof Number || lockKey instanceof UUID,
        "lockKey (%s) must be a string, a number or a UUID",
        lockKey);
    boolean isForInitiator = isCalledByLeaderInitiator();
    FencedDistributedLock lock =
        new FencedDistributedLock(locks.get(lockKey.toString()), isForInitiator);
    if (isForInitiator) {
      initiatorLocks.add(lock);
    }
    return lock;
  }

  /** The registry stops last, because a context stops a bean's dependents before that bean. */
  @Override
  public int getPhase() {
    return Integer.MIN_VALUE;
  }

  @Override
  public boolean isRunning() {
    return isRunning;
  }

  @Override
  public void start() {
    isRunning = true;
  }

  /**
   * Waits until Spring's initiators have had the stop timeout to publish their revocations, which a
   * closed context would drop. Their own {@code stop} does not wait. The locks remain usable.
   */
  @Override
  public void stop() {
    isRunning = false;
    CompletableFuture<?>[] releases =
        Stream.of(initiatorLocks.toArray(new FencedDistributedLock[0]))
            .map(FencedDistributedLock::getInitiatorRelease)
            .toArray(CompletableFuture<?>[]::new);
    // One stop timeout is for the unlock. An initiator that is not a bean may still be running.
    CompletableFuture.allOf(releases)
        .completeOnTimeout(null, 2 * stopTimeout.toMillis(), TimeUnit.MILLISECONDS)
        .join();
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
                frames.anyMatch(
                    frame -> frame.getDeclaringClass() == LockRegistryLeaderInitiator.class));
  }
}
