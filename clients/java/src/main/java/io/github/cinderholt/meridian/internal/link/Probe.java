package io.github.cinderholt.meridian.internal.link;

/**
 * A datagram without content. It leaves together with a write to the stream, so their answers show
 * which path is faster. Times are in ms.
 */
final class Probe {
  /** A confirmed path is probed again after this many datagrams, but within the intervals below. */
  private static final int DATAGRAMS_PER_PROBE = 256;

  private static final long MIN_INTERVAL_MS = 4000;

  /** Also keeps the stream within the idle timeouts of proxies. */
  static final long MAX_INTERVAL_MS = 20_000;

  /** The reply may take a quarter longer than the stream's answer, plus this. */
  private static final long TOLERANCE_MS = 2;

  private static final long NEVER = Long.MAX_VALUE;

  final long number;
  private final long sentAt;

  /** The end of that write in the sequence. */
  private final long streamSize;

  private long streamAnsweredAt = NEVER;

  Probe(long number, long sentAt, long streamSize) {
    this.number = number;
    this.sentAt = sentAt;
    this.streamSize = streamSize;
  }

  void recordFrame(long acknowledgedSize, long now) {
    if (acknowledgedSize >= streamSize) {
      streamAnsweredAt = Math.min(streamAnsweredAt, now);
    }
  }

  boolean isOutdated(long sentNumber, long now) {
    return now - sentAt >= MAX_INTERVAL_MS
        || now - sentAt >= MIN_INTERVAL_MS && sentNumber - number >= DATAGRAMS_PER_PROBE;
  }

  boolean isReplyLate(long now) {
    return streamAnsweredAt != NEVER
        && now - streamAnsweredAt > (streamAnsweredAt - sentAt) / 4 + TOLERANCE_MS;
  }
}
