package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.ContentionReport;
import io.github.cinderholt.meridian.ContentionReport.LockContention;
import io.github.cinderholt.meridian.ContentionReport.TrafficSource;
import java.time.Duration;
import java.time.temporal.ChronoUnit;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import meridian.v1.Contention;
import meridian.v1.Contention.ContentionQuery;
import meridian.v1.Wire;

/** Measures a namespace's contention. It takes the mutex. */
public final class ContentionReads {
  private static final Duration MAX_INTERVAL = Duration.ofMinutes(1);

  /** How much longer than the interval the owner samples. */
  private static final int WINDOW_MARGIN_MS = 5000;

  private static final PagedListing.Kind<Contention.ContentionReport> PARTS =
      new PagedListing.Kind<>(
          Wire.ListKind.LIST_KIND_CONTENTION, page -> List.of(page.getContention()));
  private static final Comparator<LockContention> QUEUE_ORDER =
      Comparator.comparing(LockContention::waiterCount)
          .thenComparing(LockContention::totalWait)
          .thenComparing(LockContention::rejectionCount)
          .thenComparing(LockContention::grantCount)
          .reversed()
          .thenComparing(LockContention::name);

  private ContentionReads() {}

  /** Opens a sampling window, waits for {@code interval}, and joins the pages. */
  public static ContentionReport measureContention(
      ClientState client, String namespace, Duration interval, CallOptions options)
      throws InterruptedException {
    Arguments.check(
        interval.compareTo(Duration.ZERO) > 0 && interval.compareTo(MAX_INTERVAL) <= 0,
        "interval (%s) must be positive and at most %s",
        interval,
        MAX_INTERVAL);
    ContentionQuery.Builder query =
        ContentionQuery.newBuilder().setWindowMs((int) interval.toMillis() + WINDOW_MARGIN_MS);
    String cursor = listParts(client, namespace, query, options).readPage().get(0).getCursor();
    client.closed.await(interval.toNanos(), TimeUnit.NANOSECONDS);
    List<Contention.ContentionReport> parts =
        listParts(client, namespace, query.clear().setCursor(cursor), options).readAll();

    Map<String, Contention.LockContention> locks = new HashMap<>();
    for (Contention.ContentionReport part : parts) {
      part.getLocksList()
          .forEach(lock -> locks.merge(lock.getName(), lock, ContentionReads::joinLocks));
    }
    return new ContentionReport(
        convertDuration(parts.get(0).getIntervalUs()),
        locks.values().stream().map(ContentionReads::convertLock).sorted(QUEUE_ORDER).toList(),
        parts.get(0).getSourcesList().stream().map(ContentionReads::convertSource).toList());
  }

  private static PagedListing<Contention.ContentionReport> listParts(
      ClientState client, String namespace, ContentionQuery.Builder query, CallOptions options) {
    Wire.ListQuery list = Wire.ListQuery.newBuilder().setContention(query).build();
    return new PagedListing<>(client, PARTS, namespace, "", list, options);
  }

  private static Contention.LockContention joinLocks(
      Contention.LockContention known, Contention.LockContention later) {
    long maxWaitUs = Math.max(known.getMaxWaitUs(), later.getMaxWaitUs());
    return known.toBuilder().setMaxWaitUs(maxWaitUs).build();
  }

  private static LockContention convertLock(Contention.LockContention lock) {
    return new LockContention(
        lock.getName(),
        lock.getGrantCount(),
        lock.getRejectionCount(),
        lock.getWaiterCount(),
        lock.getWaitCount(),
        convertDuration(lock.getTotalWaitUs()),
        convertDuration(lock.getMaxWaitUs()),
        lock.getHoldCount(),
        convertDuration(lock.getTotalHoldUs()),
        convertDuration(lock.getMaxHoldUs()));
  }

  private static TrafficSource convertSource(Contention.TrafficSource source) {
    return new TrafficSource(
        source.getRegion(),
        source.getIdentity(),
        source.getGrantCount(),
        source.getRejectionCount());
  }

  private static Duration convertDuration(long microseconds) {
    return Duration.of(microseconds, ChronoUnit.MICROS);
  }
}
