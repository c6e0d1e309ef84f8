package io.github.cinderholt.meridian.locks;

import io.github.cinderholt.meridian.Session;
import io.github.cinderholt.meridian.locks.internal.LockSource;
import java.time.Duration;

/**
 * The {@link FencedLock}s of one namespace. Share one instance, because a thread can re-enter only
 * the locks that it has acquired through the same instance.
 */
public final class MeridianLocks {
  private final LockSource source;
  private final LocalLocks localLocks = new LocalLocks();

  /** Uses a stop timeout of 500 ms. */
  public MeridianLocks(Session session, String namespace) {
    this(session, namespace, LockSource.DEFAULT_STOP_TIMEOUT);
  }

  /**
   * Fails with {@code INVALID_ARGUMENT} if {@code stopTimeout} exceeds half of a grant's validity.
   *
   * @param stopTimeout the time that a holder needs to stop. It is interrupted that long before its
   *     grant's deadline
   */
  public MeridianLocks(Session session, String namespace, Duration stopTimeout) {
    source = new LockSource(session, namespace, stopTimeout);
  }

  /** Returns the lock {@code namespace/name}. All results for one name are interchangeable. */
  public FencedLock get(String name) {
    return new FencedLock(source, localLocks, source.getPath(name), false);
  }

  /** Returns the same lock in both modes. Its write lock is interchangeable with {@link #get}'s. */
  public FencedReadWriteLock getReadWriteLock(String name) {
    return new FencedReadWriteLock(
        new FencedLock(source, localLocks, source.getPath(name), true), get(name));
  }
}
