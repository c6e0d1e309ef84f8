package io.github.cinderholt.meridian;

import java.time.Duration;
import java.util.Optional;

/**
 * The changes of a lock or a prefix, until it is closed. A slow consumer skips to the latest state.
 */
public interface Watch<T> extends AutoCloseable {
  /**
   * Waits for the next item. Once any thread has closed the watch, it fails with {@code CLOSED}.
   */
  T take() throws InterruptedException;

  /** Like {@link #take}, but returns an empty result after {@code timeout}. */
  Optional<T> poll(Duration timeout) throws InterruptedException;

  @Override
  void close();
}
