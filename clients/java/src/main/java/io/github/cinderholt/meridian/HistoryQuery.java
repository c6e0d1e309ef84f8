package io.github.cinderholt.meridian;

import java.time.Instant;

/**
 * Selects the grants that were held at some time from {@code since} to {@code until}.
 *
 * @param path {@code NAMESPACE/NAME}, or {@code NAMESPACE/PREFIX}, where the prefix may be empty
 * @param prefix whether {@code path} has a prefix
 * @param since null for no bound
 * @param until null for no bound
 */
public record HistoryQuery(String path, boolean prefix, Instant since, Instant until) {
  /** Selects all grants of one lock. */
  public static HistoryQuery ofLock(String path) {
    return new HistoryQuery(path, false, null, null);
  }

  /** Selects all grants of the locks whose paths start with {@code pathPrefix}. */
  public static HistoryQuery ofPrefix(String pathPrefix) {
    return new HistoryQuery(pathPrefix, true, null, null);
  }

  /** Returns a copy with these bounds. */
  public HistoryQuery withPeriod(Instant since, Instant until) {
    return new HistoryQuery(path, prefix, since, until);
  }
}
