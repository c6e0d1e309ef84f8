package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * The result of a further {@code onEnd} call on one grant. It needs a thread of its own only if it
 * has a stage, so a caller that polls or waits does not use up the limit of {@link EndStages}.
 */
final class RepeatedEndFuture extends CompletableFuture<MeridianException> {
  /** Completes before the stages start, or after a cancellation. */
  private final CompletableFuture<Void> settled = new CompletableFuture<>();

  private final AtomicBoolean hasStage = new AtomicBoolean();
  private final Consumer<CompletableFuture<Void>> countStage;

  RepeatedEndFuture(
      CompletableFuture<MeridianException> notice, Consumer<CompletableFuture<Void>> countStage) {
    this.countStage = countStage;
    notice.thenAccept(
        cause -> {
          settled.complete(null);
          complete(cause);
        });
  }

  /** Each method that adds a stage calls it. */
  @Override
  public <U> CompletableFuture<U> newIncompleteFuture() {
    if (!hasStage.getAndSet(true)) {
      whenComplete((cause, error) -> settled.complete(null));
      countStage.accept(settled);
    }
    return new CompletableFuture<>();
  }
}
