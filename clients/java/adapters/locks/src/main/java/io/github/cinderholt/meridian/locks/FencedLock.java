package io.github.cinderholt.meridian.locks;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.fence.Claim;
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
  private final LockSource source;
  private final LocalLocks localLocks;
  private final String path;
  private final boolean isShared;
  private final boolean delaysRelease;

  /** The latest hold that was acquired through this view, if it delays its release. */
  private volatile Hold delayedHold;

  FencedLock(LockSource source, LocalLocks localLocks, String path, boolean isShared) {
    this.source = source;
    this.localLocks = localLocks;
    this.path = path;
    this.isShared = isShared;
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
    isShared = original.isShared;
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
    return getClaim().token();
  }

  /** Like {@link #getToken}, with the grant's mode. A fence needs this for a read lock. */
  public final Claim getClaim() {
    return getOwnEntry().getOwnHold().getClaim();
  }

  /** Returns whether the current thread may work under this lock. It reads the clock. */
  public final boolean isHeldByCurrentThread() {
    return getHoldCount() > 0 && getOwnEntry().getOwnHold().getStopCause() == null;
  }

  /** Returns how often the current thread must call {@link #unlock}, also after a loss. */
  public final int getHoldCount() {
    LocalLocks.Entry entry = localLocks.findOwnEntry(path);
    return entry == null ? 0 : entry.getOwnHoldCount(isShared);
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
      entry.getOwnHold().getToken();
      if (!isShared && entry.getOwnHoldCount(false) == 0) {
        throw new IllegalMonitorStateException(
            "the current thread must unlock the read lock of " + path + " before it writes");
      }
      entry.getLock(isShared).lockInterruptibly();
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
    if (entry.getOwnHoldCount(true) + entry.getOwnHoldCount(false) > 1) {
      entry.getLock(isShared).unlock();
      return;
    }
    try {
      Hold hold = entry.getOwnHold();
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
    if (!entry.getLock(isShared).tryLock(timeoutNanos, TimeUnit.NANOSECONDS)) {
      return false;
    }
    long waitedNanos =
        timeoutNanos == LockSource.UNLIMITED_NANOS ? 0 : System.nanoTime() - startedAt;
    CallOptions mode = isShared ? CallOptions.DEFAULT.withShared() : CallOptions.DEFAULT;
    Optional<Hold> hold =
        timeoutNanos <= 0
            ? source.tryAcquire(path, mode)
            : source.acquire(path, mode, timeoutNanos - waitedNanos);
    hold.ifPresent(started -> entry.holds.put(Thread.currentThread(), started));
    if (delaysRelease && hold.isPresent()) {
      delayedHold = hold.get();
    }
    return hold.isPresent();
  }

  private void leaveEntry(LocalLocks.Entry entry) {
    entry.holds.remove(Thread.currentThread());
    if (entry.getOwnHoldCount(isShared) > 0) {
      entry.getLock(isShared).unlock();
    }
    localLocks.removeReference(path);
  }

  private LocalLocks.Entry getOwnEntry() {
    LocalLocks.Entry entry = localLocks.findOwnEntry(path);
    if (entry == null || entry.getOwnHoldCount(isShared) == 0) {
      throw new IllegalMonitorStateException("the current thread has not locked " + path);
    }
    return entry;
  }
}
