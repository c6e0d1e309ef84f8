package io.github.cinderholt.meridian.internal.link;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;

/** The preface and the frames of a connection. */
final class Framing {
  private static final byte[] PREFACE = {'M', 'R', 'D', 'C', 0, 0, 0, 1};
  private static final int MAX_FRAME_SIZE = 1 << 20;

  private Framing() {}

  static void writePreface(OutputStream output) throws IOException {
    output.write(PREFACE);
  }

  static void readPreface(DataInputStream input) throws IOException {
    byte[] preface = new byte[PREFACE.length];
    input.readFully(preface);
    if (!Arrays.equals(preface, PREFACE)) {
      throw new IOException(
          "the preface " + HexFormat.of().formatHex(preface) + " is not that of a client port");
    }
  }

  /** Writes a frame for each of the payloads at once. {@code first} may be null. */
  static void writeFrames(OutputStream output, byte[] first, byte[] second) throws IOException {
    int firstSize = first == null ? 0 : Integer.BYTES + first.length;
    ByteBuffer frames = ByteBuffer.allocate(firstSize + Integer.BYTES + second.length);
    if (first != null) {
      frames.putInt(first.length).put(first);
    }
    output.write(frames.putInt(second.length).put(second).array());
  }

  /** Returns the payload of the next frame. */
  static byte[] readFrame(DataInputStream input) throws IOException {
    long size = Integer.toUnsignedLong(input.readInt());
    if (size > MAX_FRAME_SIZE) {
      throw new IOException("frame size (" + size + ") must not exceed " + MAX_FRAME_SIZE);
    }
    byte[] payload = new byte[(int) size];
    input.readFully(payload);
    return payload;
  }
}
