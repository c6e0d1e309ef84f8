package io.github.cinderholt.meridian.internal.link;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertNotNull;
import static org.junit.jupiter.api.Assertions.assertNull;
import static org.junit.jupiter.api.Assertions.assertThrows;
import static org.junit.jupiter.api.Assertions.assertTrue;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import java.util.HexFormat;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SequenceTest {
  private static final byte[] SECRET = encode("path-id:0123456789abcdef0123456789abcdef");
  private static final long TIMEOUT_MS = Sequence.RETRANSMISSION_TIMEOUT_MS;

  private final Sequence sequence = new Sequence();
  private DatagramSealer client;
  private DatagramSealer gateway;

  private static byte[] encode(String text) {
    return text.getBytes(StandardCharsets.US_ASCII);
  }

  private byte[] sealResponses(boolean isDue, long offset, long acknowledgedSize, String items) {
    int flags = isDue ? Segment.RESPONSES_ARE_DUE : 0;
    return gateway.seal(new Segment(flags, 0, offset, acknowledgedSize, encode(items)).encode());
  }

  private String receive(byte[] datagram, long now) throws IOException {
    return new String(
        sequence.receiveDatagram(datagram, datagram.length, now), StandardCharsets.US_ASCII);
  }

  @BeforeEach
  void confirmPath() throws GeneralSecurityException, IOException {
    client = new DatagramSealer(SECRET, "client", "gateway");
    gateway = new DatagramSealer(SECRET, "gateway", "client");
    sequence.offerSealer(client);
    assertNull(sequence.encodeDatagram(encode("a"), 0));
    assertNotNull(sequence.takeProbe(0));
    assertNull(sequence.takeProbe(TIMEOUT_MS - 1));
    receive(sealResponses(false, client.sentNumber, 0, ""), 0);
  }

  /** The Go package multipath has the same vector. */
  @Test
  void datagramMatchesTheSpecification() throws GeneralSecurityException {
    byte[] segment = new Segment(0, 7, 5, 6, new byte[] {10, 2, 8, 9}).encode();
    assertEquals(
        "706174682d69643a000000000000000153a237dc13a30dbb5487d2dbf8355b4c"
            + "1840c71c58658f139cc79f3f1c1b32818a46ef7bd0abf98a3899",
        HexFormat.of().formatHex(new DatagramSealer(SECRET, "client", "gateway").seal(segment)));
  }

  /** The Go package multipath has the same vector. */
  @Test
  void keyChangesWithTheEpoch() {
    client.sentNumber = (1L << DatagramSealer.EPOCH_SHIFT) - 1;
    byte[] datagram = client.seal(new byte[Segment.HEADER_SIZE]);
    assertEquals(
        "706174682d69643a0000000000400000e8e58025f8c2b24d71163d4aaaf02a0f"
            + "cd9275f31bc6f86e9077ef76369cd31b4bb23a9081cf",
        HexFormat.of().formatHex(datagram));
    assertNotNull(gateway.open(datagram, datagram.length));
  }

  @Test
  void replayedReflectedAndModifiedDatagramsAreRejected() {
    byte[] datagram = client.seal(new byte[Segment.HEADER_SIZE]);
    assertNull(client.open(datagram, datagram.length));
    for (int index = 0; index < datagram.length; index++) {
      byte[] modified = datagram.clone();
      modified[index]++;
      assertNull(gateway.open(modified, modified.length));
      assertNull(gateway.open(datagram, index));
    }
    assertNotNull(gateway.open(datagram, datagram.length));
    assertNull(gateway.open(datagram, datagram.length));
  }

  @Test
  void unacknowledgedRequestsAreRepeatedOnBothPaths() throws IOException {
    sequence.encodeDatagram(encode("a"), 0);
    sequence.encodeDatagram(encode("b"), 1);
    assertEquals("A", receive(sealResponses(false, 0, 1, "A"), 2));
    byte[] datagram = sequence.encodeDatagram(encode("c"), 3);
    assertArrayEquals(encode("bc"), Segment.parse(gateway.open(datagram, datagram.length)).items());
    assertNull(sequence.encodeDatagram(new byte[Sequence.MAX_ITEMS_SIZE - 1], 3));

    Segment repeated = Segment.parse(sequence.beginStreamWrite(1));
    assertEquals(1, repeated.offset());
    assertArrayEquals(encode("bc"), repeated.items());
    assertNull(sequence.encodeDatagram(encode("e"), 4), "it could overtake the stream");
    assertEquals("B", receive(sealResponses(false, 0, 4, "AB"), 5));
    assertNotNull(sequence.encodeDatagram(encode("e"), 6));
  }

  @Test
  void timerRunsWhileResponsesAreDue() throws IOException {
    sequence.encodeDatagram(encode("a"), 0);
    receive(sealResponses(false, 0, 1, "A"), 1);
    assertFalse(sequence.isTimerRunning());

    sequence.encodeDatagram(encode("bc"), 2);
    receive(sealResponses(true, 1, 3, "B"), 3);
    assertFalse(sequence.checkTimeout(2 + TIMEOUT_MS));
    assertTrue(sequence.checkTimeout(3 + TIMEOUT_MS));
    assertNull(sequence.encodeDatagram(encode("d"), 3 + TIMEOUT_MS));
  }

  @Test
  void retainedBytesAreRepeatedOnceUntilALossIsSeen() throws IOException {
    final long delayMs = Sequence.REPEAT_DELAY_MS;
    sequence.encodeDatagram(encode("a"), 0);
    assertNull(sequence.takeRepeat(delayMs - 1));
    byte[] datagram = sequence.takeRepeat(delayMs);
    Segment repeated = Segment.parse(gateway.open(datagram, datagram.length));
    assertEquals(Segment.REPEAT, repeated.flags());
    assertArrayEquals(encode("a"), repeated.items());
    receive(sealResponses(false, 0, 1, "A"), delayMs + 1);

    sequence.encodeDatagram(encode("b"), 100);
    assertNull(sequence.takeRepeat(100 + delayMs));
    gateway.sentNumber++;
    receive(sealResponses(false, 1, 2, "B"), 100 + delayMs);
    sequence.encodeDatagram(encode("c"), 200);
    assertNotNull(sequence.takeRepeat(200 + delayMs));
  }

  @Test
  void pathIsLeftWhileItsRepliesAreLaterThanTheStream() throws IOException {
    long now = Probe.MAX_INTERVAL_MS;
    long sentSize = 0;
    for (long delayMs : new long[] {30, 30, 2}) {
      assertNull(sequence.encodeDatagram(encode("a"), now));
      sequence.beginStreamWrite(1);
      assertNotNull(sequence.takeProbe(now));
      receive(sealResponses(false, client.sentNumber - 1, 0, ""), now); // An earlier probe's reply.
      sequence.receiveFrame(new Segment(0, 0, 0, ++sentSize, new byte[0]).encode(), now + 1);
      receive(sealResponses(false, client.sentNumber, 0, ""), now + delayMs);
      now += 1000;
    }
    assertNotNull(sequence.encodeDatagram(encode("a"), now));
  }

  @Test
  void secondLossSuspendsThePath() throws IOException {
    for (int lossCount = 0; lossCount < 2; lossCount++) {
      assertNotNull(sequence.encodeDatagram(encode("a"), 0));
      gateway.sentNumber++;
      receive(sealResponses(false, 0, 0, ""), 0);
    }
    assertNull(sequence.encodeDatagram(encode("a"), 0));
    assertNull(sequence.takeProbe(999));
    assertNotNull(sequence.takeProbe(1000));
  }

  @Test
  void gapOrFalseAcknowledgementIsAnError() {
    assertThrows(IOException.class, () -> receive(sealResponses(false, 1, 0, "A"), 0));
    assertThrows(IOException.class, () -> receive(sealResponses(false, 0, -1, "A"), 0));
  }
}
