package io.github.cinderholt.meridian;

import java.util.Optional;

/** One instance's preparation, wait and term for one election. */
public interface Campaign {
  /** The application's part of a campaign. */
  @FunctionalInterface
  interface Handler {
    /**
     * Prepares, calls {@link Campaign#awaitLeadership}, and then works. The elector interrupts the
     * thread to stop it, and releases the election once this method has returned. Returning or
     * throwing unasked resigns. Calls for one election never overlap.
     */
    void runCampaign(Campaign campaign) throws Exception;
  }

  String getElection();

  /**
   * Declares this instance ready, and waits until it leads. The lease stays valid during a
   * handover, until the handler returns.
   */
  Lease awaitLeadership() throws InterruptedException;

  /**
   * Returns why the handler must return, once it must: {@code HANDOVER}, {@code LOCK_LOST}, or the
   * elector's end. It reads the clock, and the loss of the term replaces an earlier cause.
   */
  Optional<MeridianException> getStopCause();

  /**
   * Waits until the handler must return, clears the thread's interrupt status, and returns the
   * cause.
   */
  MeridianException awaitStop();
}
