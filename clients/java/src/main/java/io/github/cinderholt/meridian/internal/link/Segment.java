package io.github.cinderholt.meridian.internal.link;

import java.nio.ByteBuffer;

/**
 * A part of one direction's sequence of bytes (docs/design/datagrams.md).
 *
 * @param flags {@link #RESPONSES_ARE_DUE} or {@link #REPEAT}
 * @param lostCount how many of the receiver's datagram numbers the sender has skipped
 * @param offset the position of {@code items} in the sender's sequence; in a probe's reply, the
 *     probe's number
 * @param acknowledgedSize the length of the other sequence that the sender has received
 */
record Segment(int flags, int lostCount, long offset, long acknowledgedSize, byte[] items) {
  static final int HEADER_SIZE = 22;

  /** More datagrams of the gateway may follow without a further request. */
  static final int RESPONSES_ARE_DUE = 1;

  /** Asks the gateway to send its retained bytes again. */
  static final int REPEAT = 2;

  /** The first byte of a segment cannot start a protobuf message. */
  static boolean isSegment(byte[] payload) {
    return payload.length >= HEADER_SIZE && payload[0] == 0;
  }

  static Segment parse(byte[] payload) {
    ByteBuffer fields = ByteBuffer.wrap(payload);
    byte[] items = new byte[payload.length - HEADER_SIZE];
    fields.get(HEADER_SIZE, items);
    return new Segment(payload[1], fields.getInt(2), fields.getLong(6), fields.getLong(14), items);
  }

  byte[] encode() {
    return ByteBuffer.allocate(HEADER_SIZE + items.length)
        .putShort((short) flags)
        .putInt(lostCount)
        .putLong(offset)
        .putLong(acknowledgedSize)
        .put(items)
        .array();
  }
}
