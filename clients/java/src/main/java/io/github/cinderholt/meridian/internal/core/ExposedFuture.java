package io.github.cinderholt.meridian.internal.core;

import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;

/**
 * The future of a call. If the application completes it, the call is withdrawn before any dependent
 * stage runs, since that may block.
 */
final class ExposedFuture<T> extends CompletableFuture<T> {
  private final Runnable withdrawal;

  /** Set by whichever comes first: the call's result, or the withdrawal. */
  private final AtomicBoolean isDecided = new AtomicBoolean();

  ExposedFuture(Runnable withdrawal) {
    this.withdrawal = withdrawal;
    whenComplete((value, error) -> withdrawCall()); // completeAsync calls no overridden method.
  }

  @Override
  public boolean complete(T value) {
    withdrawCall();
    return super.complete(value);
  }

  @Override
  public boolean completeExceptionally(Throwable error) {
    withdrawCall();
    return super.completeExceptionally(error);
  }

  @Override
  public boolean cancel(boolean mayInterruptIfRunning) {
    withdrawCall();
    return super.cancel(mayInterruptIfRunning);
  }

  void deliverResult(T value, Throwable error) {
    if (isDecided.compareAndSet(false, true)
        && !(error == null ? super.complete(value) : super.completeExceptionally(error))) {
      withdrawal.run();
    }
  }

  private void withdrawCall() {
    if (isDecided.compareAndSet(false, true)) {
      withdrawal.run();
    }
  }
}
