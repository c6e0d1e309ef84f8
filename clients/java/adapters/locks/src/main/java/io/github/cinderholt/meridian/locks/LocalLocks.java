package io.github.cinderholt.meridian.locks;

import io.github.cinderholt.meridian.locks.internal.Hold;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.locks.ReentrantLock;

/**
 * A mutex for each path that is in use. It orders the memory accesses of this process's holders,
 * and keeps them apart even after one has lost its grant.
 */
final class LocalLocks {
  /** The state of one path. */
  static final class Entry {
    final ReentrantLock mutex = new ReentrantLock(true);

    /** Guarded by the mutex. */
    Hold hold;

    /** Counts the threads that hold or wait for the mutex. Guarded by the map. */
    private int referenceCount;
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

  /** Returns the entry if the current thread holds its mutex, or else null. */
  Entry findOwnEntry(String path) {
    Entry entry = entries.get(path);
    return entry != null && entry.mutex.isHeldByCurrentThread() ? entry : null;
  }
}
