package io.github.cinderholt.meridian.locks;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.locks.internal.Hold;
import io.github.cinderholt.meridian.locks.internal.Interrupts;
import io.github.cinderholt.meridian.locks.internal.LockSource;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.Condition;
import java.util.concurrent.locks.Lock;

/**
 * A reentrant lock that belongs to a thread, and has a fencing token.
 *
 * <p>If the grant is about to expire, the holder's thread is interrupted. From then on, {@link
 * #getToken}, a re-entry and the last {@link #unlock} throw a {@link MeridianException}.
 */
public class FencedLock implements Lock {
  private static final byte[] NO_VALUE = {};

  private final LockSource source;
  private final LocalLocks localLocks;
  private final String path;
  private final boolean delaysRelease;

  /** The latest hold that was acquired through this view, if it delays its release. */
  private volatile Hold delayedHold;

  FencedLock(LockSource source, LocalLocks localLocks, String path) {
    this.source = source;
    this.localLocks = localLocks;
    this.path = path;
    delaysRelease = false;
  }

  /**
   * Creates another view of {@code original}.
   *
   * @param delaysRelease keeps the grant for the stop timeout after {@link #unlock}, for a caller
   *     that unlocks before it stops its work
   */
  protected FencedLock(FencedLock original, boolean delaysRelease) {
    source = original.source;
    localLocks = original.localLocks;
    path = original.path;
    this.delaysRelease = delaysRelease;
  }

  /** Returns {@code namespace/name}, which identifies the lock to a fence. */
  public final String getPath() {
    return path;
  }

  /**
   * Returns the token of the current thread's grant. A re-entry does not change it.
   *
   * @throws IllegalMonitorStateException if the current thread has not locked this lock
   */
  public final long getToken() {
    return getOwnEntry().hold.getToken();
  }

  /** Returns whether the current thread may work under this lock. It reads the clock. */
  public final boolean isHeldByCurrentThread() {
    LocalLocks.Entry entry = localLocks.findOwnEntry(path);
    return entry != null && entry.hold.getStopCause() == null;
  }

  /** Returns how often the current thread must call {@link #unlock}, also after a loss. */
  public final int getHoldCount() {
    LocalLocks.Entry entry = localLocks.findOwnEntry(path);
    return entry == null ? 0 : entry.mutex.getHoldCount();
  }

  @Override
  public final void lock() {
    Interrupts.callUninterruptibly(() -> tryLock(LockSource.UNLIMITED_NANOS, TimeUnit.NANOSECONDS));
  }

  @Override
  public final void lockInterruptibly() throws InterruptedException {
    tryLock(LockSource.UNLIMITED_NANOS, TimeUnit.NANOSECONDS);
  }

  /** Makes one attempt, which fails with {@code UNAVAILABLE} in an outage. */
  @Override
  public final boolean tryLock() {
    return Interrupts.callUninterruptibly(() -> tryLock(0, TimeUnit.NANOSECONDS));
  }

  /** Waits through outages. However short {@code time} is, a free lock has 1 s to be granted. */
  @Override
  public final boolean tryLock(long time, TimeUnit unit) throws InterruptedException {
    LocalLocks.Entry entry = localLocks.findOwnEntry(path);
    if (entry != null) {
      // After a result of false, a caller that polls would omit its last unlock.
      entry.hold.getToken();
      entry.mutex.lockInterruptibly();
      return true;
    }
    boolean isAcquired = false;
    entry = localLocks.addReference(path);
    try {
      isAcquired = acquire(entry, unit.toNanos(time));
      return isAcquired;
    } finally {
      if (!isAcquired) {
        leaveEntry(entry);
      }
    }
  }

  /**
   * Undoes one acquisition. The last call releases the lock, and then throws if it was lost.
   *
   * @throws IllegalMonitorStateException if the current thread has not locked this lock
   */
  @Override
  public final void unlock() {
    LocalLocks.Entry entry = getOwnEntry();
    if (entry.mutex.getHoldCount() > 1) {
      entry.mutex.unlock();
      return;
    }
    try {
      Hold hold = entry.hold;
      MeridianException stopCause = hold.detachThread();
      if (stopCause == null && !delaysRelease) {
        hold.release();
        return;
      }
      // After a loss, waiting for the release would use up the time that the caller has to stop.
      hold.scheduleRelease(delaysRelease ? hold.getStopTimeout() : Duration.ZERO);
      if (stopCause != null) {
        throw stopCause;
      }
    } finally {
      leaveEntry(entry);
    }
  }

  @Override
  public final Condition newCondition() {
    throw new UnsupportedOperationException("a FencedLock has no conditions");
  }

  @Override
  public final String toString() {
    return "FencedLock[" + path + "]";
  }

  /** Completes once this view neither holds a grant nor delays the release of one. */
  protected final CompletableFuture<Void> getDelayedRelease() {
    Hold hold = delayedHold;
    return hold == null ? CompletableFuture.completedFuture(null) : hold.getReleaseStart();
  }

  private boolean acquire(LocalLocks.Entry entry, long timeoutNanos) throws InterruptedException {
    long startedAt = System.nanoTime();
    if (!entry.mutex.tryLock(timeoutNanos, TimeUnit.NANOSECONDS)) {
      return false;
    }
    long waitedNanos =
        timeoutNanos == LockSource.UNLIMITED_NANOS ? 0 : System.nanoTime() - startedAt;
    Optional<Hold> hold =
        timeoutNanos <= 0
            ? source.tryAcquire(path, Duration.ZERO)
            : source.acquire(path, NO_VALUE, timeoutNanos - waitedNanos);
    entry.hold = hold.orElse(null);
    if (delaysRelease && hold.isPresent()) {
      delayedHold = entry.hold;
    }
    return hold.isPresent();
  }

  private void leaveEntry(LocalLocks.Entry entry) {
    if (entry.mutex.isHeldByCurrentThread()) {
      entry.mutex.unlock();
    }
    localLocks.removeReference(path);
  }

  private LocalLocks.Entry getOwnEntry() {
    LocalLocks.Entry entry = localLocks.findOwnEntry(path);
    if (entry == null) {
      throw new IllegalMonitorStateException("the current thread has not locked " + path);
    }
    return entry;
  }
}
