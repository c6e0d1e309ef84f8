package io.github.cinderholt.meridian;

import java.util.Optional;

/** One campaign of an {@link ElectionListener}. Any thread may call it, and no method blocks. */
public interface Candidacy {
  String getElection();

  /**
   * Returns why the work must stop, once it must. It reads the clock, so it can precede {@link
   * ElectionListener#onStop}.
   */
  Optional<MeridianException> getStopCause();

  /** Lets this instance wait for the election. {@link ElectionListener#onElected} follows. */
  void declareReady();

  /**
   * Declares that the work has stopped, which releases the election. Before {@link
   * ElectionListener#onStop}, it resigns.
   */
  void finish();
}
