package io.github.cinderholt.meridian.internal.link;

import java.io.DataInputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import meridian.v1.Wire.RequestFrame;
import meridian.v1.Wire.ResponseFrame;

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

  static void writeFrame(OutputStream output, RequestFrame frame) throws IOException {
    byte[] payload = frame.toByteArray();
    output.write(
        ByteBuffer.allocate(Integer.BYTES + payload.length)
            .putInt(payload.length)
            .put(payload)
            .array());
  }

  static ResponseFrame readFrame(DataInputStream input) throws IOException {
    long size = Integer.toUnsignedLong(input.readInt());
    if (size > MAX_FRAME_SIZE) {
      throw new IOException("frame size (" + size + ") must not exceed " + MAX_FRAME_SIZE);
    }
    byte[] payload = new byte[(int) size];
    input.readFully(payload);
    return ResponseFrame.parseFrom(payload);
  }
}
