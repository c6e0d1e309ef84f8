package io.github.cinderholt.meridian;

import java.util.concurrent.atomic.AtomicInteger;

/** Makes the creation of threads fail in the current thread and its later descendants. */
public final class ThreadLimit extends InheritableThreadLocal<Boolean> implements AutoCloseable {
  private final AtomicInteger failureCount = new AtomicInteger();
  private volatile boolean isReached;

  public ThreadLimit() {
    set(true);
  }

  public void setReached(boolean isReached) {
    this.isReached = isReached;
  }

  public int getFailureCount() {
    return failureCount.get();
  }

  @Override
  public void close() {
    isReached = false;
    remove();
  }

  @Override
  protected Boolean childValue(Boolean parentValue) {
    if (isReached) {
      failureCount.incrementAndGet();
      throw new OutOfMemoryError("unable to create native thread");
    }
    return parentValue;
  }
}
