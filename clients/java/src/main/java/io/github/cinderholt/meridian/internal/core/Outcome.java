package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.MeridianException;
import io.github.cinderholt.meridian.MeridianException.Code;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;

/** The result of a call. It completes under the mutex, and reaches the application outside it. */
public final class Outcome<T> {
  private final CompletableFuture<T> future = new CompletableFuture<>();

  /** As stages of the future, they could run on a thread that waits for it, without the mutex. */
  private final List<BiConsumer<T, MeridianException>> listeners = new ArrayList<>();

  private final Scheduler scheduler;
  private final Runnable withdrawal;
  private boolean isComplete;
  private T result;
  private MeridianException failure;

  /** Creates the outcome of a call that continues if its caller stops waiting. */
  public Outcome(Scheduler scheduler) {
    this(scheduler, () -> {});
  }

  /**
   * {@code withdrawal} must be idempotent. It runs if the caller will not get a value, even if
   * there is one.
   */
  public Outcome(Scheduler scheduler, Runnable withdrawal) {
    this.scheduler = scheduler;
    this.withdrawal = withdrawal;
  }

  /**
   * Returns an outcome that completes after all {@code parts}, with the failure of one if any
   * fails.
   */
  public static Outcome<Void> combine(Scheduler scheduler, List<Outcome<Void>> parts) {
    Outcome<Void> combined = new Outcome<>(scheduler);
    List<MeridianException> errors = new ArrayList<>();
    BiConsumer<Void, MeridianException> addPart =
        (value, error) -> {
          errors.add(error);
          if (errors.size() > parts.size()) {
            combined.settle(errors.stream().filter(Objects::nonNull).findFirst().orElse(null));
          }
        };
    parts.forEach(part -> part.addListener(addPart));
    addPart.accept(null, null); // This also completes an empty list.
    return combined;
  }

  public void succeed(T value) {
    complete(value, null);
  }

  /**
   * Fails with {@code error} or, if that is null, succeeds without a value. Only the first result
   * counts.
   */
  public void settle(MeridianException error) {
    complete(null, error);
  }

  /** Calls {@code listener} under the mutex. */
  public void addListener(BiConsumer<T, MeridianException> listener) {
    if (isComplete) {
      listener.accept(result, failure);
    } else {
      listeners.add(listener);
    }
  }

  /** Withdraws the call, and fails, after {@code timeout} unless that is null. */
  public Outcome<T> limitTime(Duration timeout) {
    if (timeout != null) {
      Scheduler.Timer timer =
          scheduler.schedule(
              TimeUnit.MILLISECONDS.convert(timeout),
              () -> {
                settle(new MeridianException(Code.TIMEOUT, "no result within " + timeout));
                withdraw();
              });
      addListener((value, error) -> Scheduler.Timer.cancel(timer));
    }
    return this;
  }

  public void withdraw() {
    withdrawal.run();
  }

  /** Waits for the result. The caller must not hold the mutex. */
  public T await() throws InterruptedException {
    try {
      return future.get();
    } catch (ExecutionException error) {
      throw new MeridianException((MeridianException) error.getCause());
    } catch (InterruptedException error) {
      scheduler.runLocked(withdrawal);
      throw error;
    }
  }

  /**
   * Like {@link #await}, but returns early and keeps the interrupt status if the thread is
   * interrupted.
   */
  public void awaitUnlessInterrupted() {
    try {
      await();
    } catch (InterruptedException error) {
      Thread.currentThread().interrupt();
    }
  }

  /** Like {@link #await}, but ignores interruptions and keeps the interrupt status. */
  public void awaitUninterruptibly() {
    try {
      future.join();
    } catch (CompletionException error) {
      throw new MeridianException((MeridianException) error.getCause());
    }
  }

  /** Returns a future for the application. Completing it in any other way withdraws the call. */
  public CompletableFuture<T> toFuture() {
    ExposedFuture<T> exposed = new ExposedFuture<>(() -> scheduler.runLocked(withdrawal));
    Runnable delivery = () -> exposed.deliverResult(result, failure);
    future.whenComplete((value, error) -> CallbackPool.COMPLETIONS.execute(delivery));
    return exposed;
  }

  private void complete(T value, MeridianException error) {
    if (!isComplete) {
      scheduler.deferWakeup(
          error == null ? () -> future.complete(value) : () -> future.completeExceptionally(error));
      isComplete = true;
      result = value;
      failure = error;
      listeners.forEach(listener -> listener.accept(value, error));
    }
  }
}
