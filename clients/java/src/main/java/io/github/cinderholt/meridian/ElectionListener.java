package io.github.cinderholt.meridian;

/**
 * Receives the events of an elector's campaigns. All listeners of a client share one thread, so
 * none may block. That is why they learn of a loss in time however many terms end together.
 */
public interface ElectionListener {
  /**
   * Starts the preparation, which ends with {@link Candidacy#declareReady}. By default there is
   * none. An exception resigns, and {@link #onStop} follows.
   */
  default void onAssigned(Candidacy candidacy) {
    candidacy.declareReady();
  }

  /** Starts the work. An exception resigns, and {@link #onStop} follows. */
  void onElected(Candidacy candidacy, Lease leadership);

  /**
   * Stops the preparation or the work. Call {@link Candidacy#finish} once it has stopped, here or
   * on any thread. If the term is lost before that, during a handover, this is called again with
   * the new cause. An exception ends the term, which is then released at its deadline.
   */
  void onStop(Candidacy candidacy, MeridianException cause);
}
