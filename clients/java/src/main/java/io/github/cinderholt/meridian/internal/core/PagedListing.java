package io.github.cinderholt.meridian.internal.core;

import io.github.cinderholt.meridian.CallOptions;
import io.github.cinderholt.meridian.HolderState;
import io.github.cinderholt.meridian.Listing;
import io.github.cinderholt.meridian.LockState;
import io.github.cinderholt.meridian.SessionState;
import io.github.cinderholt.meridian.WaiterState;
import java.time.Duration;
import java.util.List;
import java.util.function.Function;
import meridian.v1.Wire;
import meridian.v1.Wire.ListKind;
import meridian.v1.Wire.ListPage;
import meridian.v1.Wire.Operation;
import meridian.v1.Wire.Request;

/** A sequence of LIST requests. Its methods take the mutex. */
public final class PagedListing<T> implements Listing<T> {
  /** What to list, and how to convert a page. */
  public record Kind<T>(ListKind wireKind, Function<ListPage, List<T>> decoder) {}

  public static final Kind<LockState> LOCKS =
      new Kind<>(
          ListKind.LIST_KIND_LOCKS,
          page ->
              page.getLocksList().stream().map(lock -> Read.convertState(lock, false)).toList());
  public static final Kind<HolderState> HOLDERS =
      new Kind<>(
          ListKind.LIST_KIND_HOLDERS,
          page -> page.getHoldersList().stream().map(Read::convertHolder).toList());
  public static final Kind<WaiterState> WAITERS =
      new Kind<>(
          ListKind.LIST_KIND_WAITERS,
          page -> page.getWaitersList().stream().map(PagedListing::convertWaiter).toList());
  public static final Kind<SessionState> SESSIONS =
      new Kind<>(
          ListKind.LIST_KIND_SESSIONS,
          page -> page.getSessionsList().stream().map(PagedListing::convertSession).toList());

  private static final int MAX_PAGE_SIZE = 1000;

  private final ClientState client;
  private final Kind<T> kind;
  private final CallOptions options;

  /** Null after the last page. */
  private Request nextRequest;

  public PagedListing(
      ClientState client, Kind<T> kind, String namespace, String prefix, CallOptions options) {
    this(client, kind, namespace, prefix, Wire.ListQuery.getDefaultInstance(), options);
  }

  /** Takes the other fields of the first query from {@code list}. */
  PagedListing(
      ClientState client,
      Kind<T> kind,
      String namespace,
      String prefix,
      Wire.ListQuery list,
      CallOptions options) {
    this.client = client;
    this.kind = kind;
    this.options = options;
    Request.Builder request = Request.newBuilder().setOperation(Operation.OPERATION_LIST);
    request
        .setNamespace(Arguments.checkText("namespace", namespace, LockNames.MAX_NAMESPACE_SIZE))
        .getListBuilder()
        .mergeFrom(list)
        .setKind(kind.wireKind)
        .setPrefix(Arguments.checkText("prefix", prefix, Arguments.MAX_NAME_SIZE))
        .setPageSize(MAX_PAGE_SIZE);
    nextRequest = request.build();
  }

  @Override
  public List<T> readPage() throws InterruptedException {
    List<T> items = List.of();
    // The server's pages may be empty before the last.
    while (items.isEmpty() && nextRequest != null) {
      ListPage page = client.getChannel().getScheduler().callLocked(this::startRead).await();
      Request.Builder request = nextRequest.toBuilder();
      request.getListBuilder().setPageToken(page.getNextPageToken());
      nextRequest = page.getNextPageToken().isEmpty() ? null : request.build();
      items = kind.decoder.apply(page);
    }
    return items;
  }

  private Outcome<ListPage> startRead() {
    client.checkAdmission();
    return Read.startList(client.getChannel(), nextRequest.toBuilder(), options);
  }

  private static WaiterState convertWaiter(Wire.WaiterState waiter) {
    return new WaiterState(
        waiter.getName(),
        waiter.getSessionId(),
        waiter.getLabel(),
        waiter.getRevision(),
        waiter.getSuspended(),
        waiter.getIdentity(),
        Duration.ofMillis(waiter.getWaitedMs()),
        waiter.getShared(),
        waiter.getPermits());
  }

  private static SessionState convertSession(Wire.SessionState session) {
    return new SessionState(
        session.getSessionId(),
        session.getLabel(),
        Duration.ofMillis(session.getTtlMs()),
        Duration.ofMillis(session.getExpiresInMs()),
        session.getLockCount(),
        session.getWaiterCount(),
        session.getDisconnected(),
        session.getRevoked(),
        Duration.ofMillis(session.getRequestedTtlMs()),
        session.getIdentity());
  }
}
