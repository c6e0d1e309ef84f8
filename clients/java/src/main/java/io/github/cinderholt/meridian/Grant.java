package io.github.cinderholt.meridian;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** A held lock, several that were acquired together, or a won election. It belongs to no thread. */
public interface Grant extends Lease, AutoCloseable {
  /** Returns each lock's path, sorted, so that fencing them in this order cannot deadlock. */
  default List<String> getPaths() {
    return List.of(getPath());
  }

  /** Returns whether other shared grants may hold the same locks. */
  default boolean isShared() {
    return false;
  }

  /** Returns the lock's number of permits, or 0 if the grant is no permit. */
  default int getPermits() {
    return 0;
  }

  /** Returns a permit's slot, from 0, which no other valid grant of the lock has. Otherwise 0. */
  default int getSlot() {
    return 0;
  }

  /**
   * Returns why the grant ends: {@code LOCK_LOST} just before its deadline, {@code NOT_HELD} after
   * a release, or {@code CLOSED}. Its stages may block, so each may need a thread. Beyond 100
   * pending futures for each second of validity, this call starts that thread. With thousands of
   * grants, use {@link #addEndListener}.
   *
   * @throws MeridianException with {@code RESOURCE_EXHAUSTED} if the process has more such futures
   *     than can start before the next grant: 1,050 for each second of this grant's full validity
   */
  CompletableFuture<MeridianException> onEnd();

  /**
   * Calls {@code listener} once with the result of {@link #onEnd}. All listeners of a client share
   * one thread, so it must not block: pass blocking work to an executor.
   */
  default void addEndListener(Consumer<MeridianException> listener) {
    onEnd().thenAccept(listener);
  }

  /**
   * Ends the grant at once, and returns when the release is durable. A repeated call has the result
   * of the first. After {@code UNAVAILABLE} or an interruption, the release continues in the
   * background.
   */
  default void release() throws InterruptedException {
    releaseTo("");
  }

  /**
   * Releases to the waiter whose session has the label {@code successor}. If there is none, the
   * lock goes to the next waiter and the call fails with {@code FAILED_PRECONDITION}.
   */
  void releaseTo(String successor) throws InterruptedException;

  /** Like {@link #release}, without blocking. */
  default CompletableFuture<Void> releaseAsync() {
    return releaseToAsync("");
  }

  /** Like {@link #releaseTo}, without blocking. */
  CompletableFuture<Void> releaseToAsync(String successor);

  /**
   * Releases the grant, unless that was done before. It fails with {@code LOCK_LOST} if the grant
   * was lost. An interrupted thread does not wait.
   */
  @Override
  void close();
}
