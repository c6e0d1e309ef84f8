package io.github.cinderholt.meridian.locks.internal;

/** Adapts interruptible calls to interfaces that have no {@link InterruptedException}. */
public final class Interrupts {
  /** A call that may be repeated after an interruption. */
  @FunctionalInterface
  public interface Call<T> {
    T call() throws InterruptedException;
  }

  private Interrupts() {}

  /** Repeats {@code call} after each interruption, and keeps the thread's interrupt status. */
  public static <T> T callUninterruptibly(Call<T> call) {
    boolean wasInterrupted = Thread.interrupted();
    try {
      while (true) {
        try {
          return call.call();
        } catch (InterruptedException error) {
          wasInterrupted = true;
        }
      }
    } finally {
      if (wasInterrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }
}
