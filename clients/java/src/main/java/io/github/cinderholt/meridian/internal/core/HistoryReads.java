package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.HistoryFollower;
import io.github.cinderholt.meridian.HistoryQuery;
import io.github.cinderholt.meridian.HistoryRecord;
import io.github.cinderholt.meridian.HistoryRecord.EndCause;
import io.github.cinderholt.meridian.HistoryRecord.GapCause;
import io.github.cinderholt.meridian.Listing;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.List;
import java.util.function.Function;
import meridian.v1.History;
import meridian.v1.Wire.ListKind;
import meridian.v1.Wire.ListPage;
import meridian.v1.Wire.ListQuery;

/** Reads of the history of a namespace's grants. */
public final class HistoryReads implements HistoryFollower {
  /** How long a follower waits after a page with the latest event. */
  private static final long POLL_INTERVAL_MILLISECONDS = 250;

  /** Far beyond any clock, and low enough to count in microseconds. */
  private static final Instant LATEST_TIME = Instant.parse("2200-01-01T00:00:00Z");

  private final Listing<Update> pages;
  private boolean isCurrent;

  /** Creates a follower. */
  public HistoryReads(ClientState client, HistoryQuery query, String cursor, CallOptions options) {
    pages =
        createListing(
            client,
            query,
            cursor,
            options.withWaitForAvailability(),
            page ->
                List.of(
                    new Update(convertPage(page), page.getNextPageToken(), page.getIsCurrent())));
  }

  /** Lists the grants and gaps that {@code query} selects. */
  public static Listing<HistoryRecord> listRecords(
      ClientState client, HistoryQuery query, CallOptions options) {
    return createListing(client, query, null, options, HistoryReads::convertPage);
  }

  @Override
  public Update readUpdate() throws InterruptedException {
    while (true) {
      boolean wasCurrent = isCurrent;
      if (wasCurrent) {
        Thread.sleep(POLL_INTERVAL_MILLISECONDS);
      }
      Update update = pages.readPage().get(0);
      isCurrent = update.current();
      if (!update.records().isEmpty() || (isCurrent && !wasCurrent)) {
        return update;
      }
    }
  }

  /** Follows the history unless {@code cursor} is null. */
  private static <T> Listing<T> createListing(
      ClientState client,
      HistoryQuery query,
      String cursor,
      CallOptions options,
      Function<ListPage, List<T>> decoder) {
    LockNames lock = LockNames.parsePath(query.path());
    if (!query.prefix()) {
      Arguments.checkName("name", lock.name());
    }
    ListQuery.Builder list = ListQuery.newBuilder().setPageToken(cursor == null ? "" : cursor);
    list.getHistoryBuilder()
        .setName(query.prefix() ? "" : lock.name())
        .setSinceUs(encodeTime(query.since(), 0))
        .setUntilUs(encodeTime(query.until(), 1))
        .setFollow(cursor != null);
    PagedListing.Kind<T> kind = new PagedListing.Kind<>(ListKind.LIST_KIND_HISTORY, decoder);
    String prefix = query.prefix() ? lock.name() : "";
    return new PagedListing<>(client, kind, lock.namespace(), prefix, list.build(), options);
  }

  private static long encodeTime(Instant time, long minimum) {
    if (time == null) {
      return 0;
    }
    if (!time.isAfter(Instant.EPOCH)) {
      return minimum;
    }
    return ChronoUnit.MICROS.between(Instant.EPOCH, time.isAfter(LATEST_TIME) ? LATEST_TIME : time);
  }

  private static Instant decodeTime(long microseconds) {
    return microseconds == 0 ? null : Instant.EPOCH.plus(microseconds, ChronoUnit.MICROS);
  }

  private static List<HistoryRecord> convertPage(ListPage page) {
    return page.getHistoryList().stream().map(HistoryReads::convertRecord).toList();
  }

  private static HistoryRecord convertRecord(History.HistoryRecord record) {
    return new HistoryRecord(
        record.getName(),
        record.getToken(),
        record.getIdentity(),
        record.getLabel(),
        record.getShared(),
        record.getPermits(),
        record.getSlot(),
        decodeTime(record.getGrantedAtUs()),
        record.getIsStartEstimated(),
        decodeTime(record.getEndedAtUs()),
        switch (record.getEndCause()) {
          case END_CAUSE_UNSPECIFIED -> null;
          case END_CAUSE_RELEASED -> EndCause.RELEASED;
          case END_CAUSE_CANCELED -> EndCause.CANCELED;
          case END_CAUSE_SESSION_CLOSED -> EndCause.SESSION_CLOSED;
          case END_CAUSE_EXPIRED -> EndCause.EXPIRED;
          case END_CAUSE_REVOKED -> EndCause.REVOKED;
          case END_CAUSE_UNKNOWN, UNRECOGNIZED -> EndCause.UNKNOWN;
        },
        switch (record.getGapCause()) {
          case GAP_CAUSE_UNSPECIFIED -> null;
          case GAP_CAUSE_NOT_ENABLED -> GapCause.NOT_ENABLED;
          case GAP_CAUSE_TAKEOVER -> GapCause.TAKEOVER;
          case GAP_CAUSE_NOT_REPLICATED -> GapCause.NOT_REPLICATED;
          case GAP_CAUSE_RETENTION -> GapCause.RETENTION;
          case GAP_CAUSE_SIZE_LIMIT -> GapCause.SIZE_LIMIT;
          case UNRECOGNIZED -> GapCause.UNKNOWN;
        });
  }
}
