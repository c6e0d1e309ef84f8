package io.github.cinderholt.meridian;

/** Receives a client's events, for metrics and traces. The first exception is logged. */
@FunctionalInterface
public interface ClientListener {
  /**
   * Runs in order, on the listener's own thread, and may block or throw without affecting the
   * client. It follows the event shortly, so it cannot stop a holder in time: use {@link
   * Grant#addEndListener} for that.
   */
  void handleEvent(ClientEvent event);

  /**
   * Returns the value for {@link ClientEvent#context}, such as the current span. It runs on the
   * thread that starts an acquisition, and can delay only that call. An elector does not call it.
   */
  default Object captureContext() {
    return null;
  }
}
