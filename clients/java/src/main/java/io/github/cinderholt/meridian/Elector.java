package io.github.cinderholt.meridian;

import java.util.Collection;

/** A member of an election set. It campaigns again after a loss, and waits through outages. */
public interface Elector extends AutoCloseable {
  /**
   * Replaces the list, unless the planner rejects it. Terms of the remaining elections continue.
   * After an interruption, the elector keeps offering the list.
   */
  void setElections(Collection<String> elections) throws InterruptedException;

  /** Returns after {@link #close}, or throws the failure that has stopped the elector. */
  void awaitTermination() throws InterruptedException;

  /** Hands each election to its successor, and returns once every handler has. */
  @Override
  void close();
}
