package io.github.cinderholt.meridian.internal.link;

import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;

/**
 * A socket, used without the mutex. Closing it from any thread ends every blocked call, and never
 * blocks.
 */
interface Transport extends Closeable {
  /** One thread may read while another writes. */
  record Streams(InputStream input, OutputStream output) {}

  void connect() throws IOException;

  /**
   * Completes the TLS handshake, if there is one, and calls {@code beforeRead} when that waits for
   * the gateway.
   */
  Streams openStreams(Runnable beforeRead) throws IOException;

  /**
   * Returns whether a byte has arrived below the TLS layer, by which a gateway shows that it is
   * busy and not frozen.
   */
  boolean hasInput();
}
