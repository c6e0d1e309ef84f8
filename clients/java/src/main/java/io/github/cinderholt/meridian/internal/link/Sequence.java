package io.github.cinderholt.meridian.internal.link;

import java.io.IOException;
import java.util.Arrays;

/**
 * Delivers the requests and responses of a connection in order and exactly once, over its stream
 * and datagrams, by the rules of docs/design/datagrams.md. It does no I/O. Times are in ms.
 */
final class Sequence {
  static final int MAX_DATAGRAM_SIZE = 1200;
  static final long RETRANSMISSION_TIMEOUT_MS = 100;

  /** Bounds the unacknowledged bytes in datagrams. */
  static final int MAX_ITEMS_SIZE =
      MAX_DATAGRAM_SIZE
          - DatagramSealer.HEADER_SIZE
          - Segment.HEADER_SIZE
          - DatagramSealer.TAG_SIZE;

  /** The part of the timeout after which both ends repeat their retained bytes in a datagram. */
  static final long REPEAT_DELAY_MS = 45;

  private static final long MIN_SUSPENSION_MS = 1000;
  private static final long MAX_BACKOFF_MS = 60_000;

  /** A loss causes no suspension if this many datagrams have arrived since the previous one. */
  private static final int ISOLATION_COUNT = 256;

  private static final long NEVER = Long.MAX_VALUE;
  private static final byte[] NO_ITEMS = {};

  /** It is null until the first probe. */
  private DatagramSealer sealer;

  private long sentSize;
  private long acknowledgedSize;
  private long receivedSize;

  /** The end of the sent bytes that is unacknowledged, and that only datagrams have carried. */
  private byte[] retained = NO_ITEMS;

  /** It is NEVER unless a datagram of either end may be lost. */
  private long deadline = NEVER;

  /** Set if the last answered probe was in time, and no timeout or suspension has followed it. */
  private boolean isConfirmed;

  /** Lasts from a repeat until a loss or a prompt segment, so a slow path gets no more traffic. */
  private boolean isRepeatSuppressed;

  private Probe probe = new Probe(0, 0, 0);

  private long nextProbeAt = Long.MIN_VALUE;
  private long probeDelayMs;
  private long suspendedUntil = Long.MIN_VALUE;
  private long suspensionMs;
  private long isolationNumber;
  private int peerLostCount;

  /** Enables probes. Only the first call has an effect, so that no nonce is repeated. */
  synchronized void offerSealer(DatagramSealer offered) {
    if (sealer == null) {
      sealer = offered;
    }
  }

  /** Keeps all output out of datagrams until a probe is answered. */
  synchronized void resetConfirmation() {
    isConfirmed = false;
  }

  /** Returns the datagram that carries {@code items}, or null if they need the stream. */
  synchronized byte[] encodeDatagram(byte[] items, long now) {
    if (!isConfirmed
        || probe.isOutdated(sealer.sentNumber, now)
        || sentSize - acknowledgedSize != retained.length
        || retained.length + items.length > MAX_ITEMS_SIZE) {
      return null;
    }
    retained = Arrays.copyOf(retained, retained.length + items.length);
    System.arraycopy(items, 0, retained, retained.length - items.length, items.length);
    sentSize += items.length;
    deadline = Math.min(deadline, now + RETRANSMISSION_TIMEOUT_MS);
    return sealer.seal(encodeSegment(retained, 0));
  }

  /** Returns a datagram that repairs a loss in either direction, or null if none is due. */
  synchronized byte[] takeRepeat(long now) {
    if (isRepeatSuppressed || now < getRepeatTime()) {
      return null;
    }
    isRepeatSuppressed = true;
    return sentSize - acknowledgedSize == retained.length
        ? sealer.seal(encodeSegment(retained, Segment.REPEAT))
        : null;
  }

  /**
   * Records a frame with {@code itemsSize} bytes on the stream. Returns the payload of the frame
   * that must precede it, or null.
   */
  synchronized byte[] beginStreamWrite(int itemsSize) {
    final byte[] segment =
        sealer != null && sealer.receivedNumber > 0 ? encodeSegment(retained, 0) : null;
    retained = NO_ITEMS;
    sentSize += itemsSize;
    return segment;
  }

  /** Returns the datagram to send beside a write to the stream, or null if none is due. */
  synchronized byte[] takeProbe(long now) {
    if (sealer == null
        || isConfirmed && !probe.isOutdated(sealer.sentNumber, now)
        || now < Math.max(nextProbeAt, suspendedUntil)) {
      return null;
    }
    probeDelayMs = Math.min(Math.max(2 * probeDelayMs, RETRANSMISSION_TIMEOUT_MS), MAX_BACKOFF_MS);
    nextProbeAt = now + probeDelayMs;
    probe = new Probe(sealer.sentNumber + 1, now, sentSize);
    return sealer.seal(encodeSegment(NO_ITEMS, 0));
  }

  synchronized boolean isTimerRunning() {
    return deadline != NEVER;
  }

  /** Returns whether the caller must send a PING on the stream, which repairs any loss. */
  synchronized boolean checkTimeout(long now) {
    if (now < deadline) {
      return false;
    }
    deadline = NEVER;
    isConfirmed = false;
    return true;
  }

  /** Takes the payload of a frame from the stream, and returns its new items. */
  synchronized byte[] receiveFrame(byte[] payload, long now) throws IOException {
    boolean isSegment = sealer != null && Segment.isSegment(payload);
    Segment segment =
        isSegment ? Segment.parse(payload) : new Segment(0, 0, receivedSize, 0, payload);
    // A gateway that has had no datagram acknowledges nothing.
    boolean isActive = sealer != null && sealer.receivedNumber > 0;
    probe.recordFrame(isActive ? segment.acknowledgedSize() : sentSize, now);
    return acceptSegment(segment, now);
  }

  /** Returns the new items of the first {@code size} bytes, which may be forged or repeated. */
  synchronized byte[] receiveDatagram(byte[] datagram, int size, long now) throws IOException {
    int lostCount = sealer.skippedCount + peerLostCount;
    byte[] plaintext = sealer.open(datagram, size);
    if (plaintext == null || !Segment.isSegment(plaintext)) {
      return NO_ITEMS;
    }
    Segment segment = Segment.parse(plaintext);
    peerLostCount = segment.lostCount();
    if (sealer.skippedCount + peerLostCount != lostCount) {
      recordLoss(now);
    }
    if (segment.items().length > 0) {
      return acceptSegment(segment, now);
    }
    if (segment.offset() == probe.number) {
      isConfirmed = now >= suspendedUntil && !probe.isReplyLate(now);
      if (isConfirmed) {
        nextProbeAt = now;
        probeDelayMs = 0;
      }
    }
    return NO_ITEMS;
  }

  private long getRepeatTime() {
    return deadline - RETRANSMISSION_TIMEOUT_MS + REPEAT_DELAY_MS;
  }

  private byte[] encodeSegment(byte[] items, int flags) {
    return new Segment(flags, sealer.skippedCount, sentSize - items.length, receivedSize, items)
        .encode();
  }

  /** Leaves a lossy path to TCP, which has congestion control. */
  private void recordLoss(long now) {
    if (sealer.receivedNumber >= isolationNumber) {
      suspensionMs = 0;
    } else if (now >= suspendedUntil) {
      suspensionMs = Math.min(Math.max(2 * suspensionMs, MIN_SUSPENSION_MS), MAX_BACKOFF_MS);
      suspendedUntil = now + suspensionMs;
      isConfirmed = false;
    }
    isolationNumber = sealer.receivedNumber + ISOLATION_COUNT;
    isRepeatSuppressed = false;
  }

  private byte[] acceptSegment(Segment segment, long now) throws IOException {
    if (Long.compareUnsigned(segment.offset(), receivedSize) > 0
        || Long.compareUnsigned(segment.acknowledgedSize(), sentSize) > 0) {
      throw new IOException(
          "a segment's offset (%d) and acknowledged size (%d) must not exceed %d and %d"
              .formatted(segment.offset(), segment.acknowledgedSize(), receivedSize, sentSize));
    }
    final boolean acknowledgesMore = segment.acknowledgedSize() > acknowledgedSize;
    acknowledgedSize = Math.max(acknowledgedSize, segment.acknowledgedSize());
    retained = dropPrefix(retained, retained.length - (sentSize - acknowledgedSize));
    byte[] items = dropPrefix(segment.items(), receivedSize - segment.offset());
    receivedSize += items.length;
    isRepeatSuppressed &= !isTimerRunning() || now >= getRepeatTime();

    boolean acknowledgesAll = segment.acknowledgedSize() == sentSize;
    if (acknowledgesAll && (segment.flags() & Segment.RESPONSES_ARE_DUE) == 0) {
      deadline = NEVER;
    } else if (isTimerRunning() && (acknowledgesMore || acknowledgesAll && items.length > 0)) {
      deadline = now + RETRANSMISSION_TIMEOUT_MS;
    }
    return items;
  }

  private static byte[] dropPrefix(byte[] bytes, long size) {
    return size <= 0
        ? bytes
        : Arrays.copyOfRange(bytes, (int) Math.min(size, bytes.length), bytes.length);
  }
}
