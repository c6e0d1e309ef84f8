package io.github.cinderholt.meridian.internal.link;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;
import meridian.v1.Wire.RequestFrame;

/** Sends the requests of a connection in order, on its stream or in datagrams. */
final class RequestWriter {
  /** A frame takes no further request once it has this size. */
  private static final int FLUSH_SIZE = 16 << 10;

  private final Sequence sequence;
  private final BlockingQueue<Request> queue = new LinkedBlockingQueue<>();

  /** Also counts the requests that the writer's thread has taken and not yet sent. */
  private final AtomicInteger unsentCount = new AtomicInteger();

  /** It is null while only the stream is in use. */
  private volatile DatagramPath datagrams;

  RequestWriter(Sequence sequence) {
    this.sequence = sequence;
  }

  void setDatagrams(DatagramPath datagrams) {
    this.datagrams = datagrams;
  }

  /** Returns whether a loss may still have to be detected. */
  boolean needsTimeoutCheck() {
    return unsentCount.get() > 0 || sequence.isTimerRunning();
  }

  /**
   * Requires the mutex. If no response is due, the caller sends a datagram itself, which saves
   * waking a thread. Otherwise more requests are likely to follow, and the writer joins them.
   */
  void addRequest(Request request) {
    if (datagrams == null
        || needsTimeoutCheck()
        || request.getSerializedSize() > Sequence.MAX_ITEMS_SIZE
        || isPing(request)
        || !datagrams.trySend(
            RequestFrame.newBuilder().addRequests(request).build().toByteArray())) {
      unsentCount.incrementAndGet();
      queue.add(request);
    }
  }

  /** Waits for requests, and sends them in one frame or datagram. */
  void writeNextFrame(OutputStream output) throws IOException, InterruptedException {
    RequestFrame.Builder frame = RequestFrame.newBuilder();
    int size = 0;
    boolean hasPing = false;
    for (Request request = queue.take();
        request != null;
        request = size < FLUSH_SIZE ? queue.poll() : null) {
      frame.addRequests(request);
      size += request.getSerializedSize();
      hasPing |= isPing(request);
    }
    byte[] items = frame.build().toByteArray();
    DatagramPath path = datagrams;
    if (path == null || hasPing || !path.trySend(items)) {
      Framing.writeFrames(output, sequence.beginStreamWrite(items.length), items);
      if (path != null) {
        path.sendDueProbe();
      }
    }
    unsentCount.addAndGet(-frame.getRequestsCount());
  }

  /** A PING takes the stream, so that it repairs losses, and none delays it. */
  private static boolean isPing(Request request) {
    return request.getOperation() == Operation.OPERATION_PING;
  }
}
