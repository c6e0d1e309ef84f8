package io.github.cinderholt.meridian.locks;

import io.github.cinderholt.meridian.locks.internal.Hold;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.locks.Lock;
import java.util.concurrent.locks.ReentrantReadWriteLock;

/**
 * A local lock for each path that is in use. It orders the memory accesses of this process's
 * holders, and keeps conflicting ones apart even after one has lost its grant.
 */
final class LocalLocks {
  /** The state of one path. */
  static final class Entry {
    private final ReentrantReadWriteLock lock = new ReentrantReadWriteLock(true);

    /** Each thread that holds the lock has one grant, which covers all of its re-entries. */
    final ConcurrentMap<Thread, Hold> holds = new ConcurrentHashMap<>(2);

    /** Counts the threads that hold or wait for the lock. Guarded by the map. */
    private int referenceCount;

    Lock getLock(boolean isShared) {
      return isShared ? lock.readLock() : lock.writeLock();
    }

    int getOwnHoldCount(boolean isShared) {
      return isShared ? lock.getReadHoldCount() : lock.getWriteHoldCount();
    }

    Hold getOwnHold() {
      return holds.get(Thread.currentThread());
    }
  }

  private final ConcurrentMap<String, Entry> entries = new ConcurrentHashMap<>();

  Entry addReference(String path) {
    return entries.compute(
        path,
        (key, existing) -> {
          Entry entry = existing == null ? new Entry() : existing;
          entry.referenceCount++;
          return entry;
        });
  }

  void removeReference(String path) {
    entries.compute(path, (key, entry) -> --entry.referenceCount == 0 ? null : entry);
  }

  /** Returns the entry if the current thread holds its lock in either mode, or else null. */
  Entry findOwnEntry(String path) {
    Entry entry = entries.get(path);
    return entry != null && entry.getOwnHold() != null ? entry : null;
  }
}
