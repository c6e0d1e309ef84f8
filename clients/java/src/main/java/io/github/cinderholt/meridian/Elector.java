package io.github.cinderholt.meridian;

import java.util.Collection;

/** A member of an election set. It campaigns again after a loss, and waits through outages. */
public interface Elector extends AutoCloseable {
  /**
   * Replaces the list at once, and waits for the planner's answer. Terms of the remaining elections
   * continue.
   */
  void setElections(Collection<String> elections) throws InterruptedException;

  /** Returns after {@link #close}, or throws the failure that has stopped the elector. */
  void awaitTermination() throws InterruptedException;

  /** Hands each election to its successor, and returns once every handler has. */
  @Override
  void close();
}
