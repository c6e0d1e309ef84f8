package io.github.cinderholt.meridian.locks;

import java.util.concurrent.locks.ReadWriteLock;

/**
 * The shared and the exclusive {@link FencedLock} of one path. Each reading thread has its own
 * grant.
 *
 * <p>A writer may also take the read lock, and then keeps its exclusive grant until it has unlocked
 * both. A reader that tries to take the write lock would wait for itself, so it gets an {@link
 * IllegalMonitorStateException}.
 */
public final class FencedReadWriteLock implements ReadWriteLock {
  private final FencedLock readLock;
  private final FencedLock writeLock;

  FencedReadWriteLock(FencedLock readLock, FencedLock writeLock) {
    this.readLock = readLock;
    this.writeLock = writeLock;
  }

  @Override
  public FencedLock readLock() {
    return readLock;
  }

  @Override
  public FencedLock writeLock() {
    return writeLock;
  }
}
